package wire

// MinTimeZoneMinutes and MaxTimeZoneMinutes bound the UTC offset that a peer declares.
const (
	MinTimeZoneMinutes = -12 * 60
	MaxTimeZoneMinutes = 14 * 60
)
