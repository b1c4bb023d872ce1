package client

// Capacity says how much more the peers can store safely. Sizes are those of the encrypted files, without their copies.
type Capacity struct {
	// LimitBytes is the size beyond which uploads are refused, and RoomBytes what is left of it.
	LimitBytes int64 `json:"limit_bytes"`
	RoomBytes  int64 `json:"room_bytes"`
	// IsFull is set if a file of the mean size no longer fits.
	IsFull bool `json:"is_full"`
	// CopyCount is the mean number of copies that a file needs on peers as available as these.
	CopyCount float64 `json:"copy_count"`
	// RepairableLoss is the largest share of the peers, from 0 to 1, after whose loss the others have space for those copies.
	RepairableLoss float64 `json:"repairable_loss"`
	// GrowthBytesPerDay is that of the last week. It is nil during a gateway's first hour.
	GrowthBytesPerDay *float64 `json:"growth_bytes_per_day"`
	// DaysLeft is the time in which that growth uses RoomBytes. It is nil unless the growth is positive.
	DaysLeft *float64 `json:"days_left"`
}
