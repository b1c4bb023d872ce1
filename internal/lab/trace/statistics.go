package trace

import (
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

const (
	hoursPerDay = 24
	month       = 30 * day
	// stableAvailability is the fraction of its membership for which a stable peer is online.
	stableAvailability = 0.95
	// permanentAbsence is the absence before the trace's end that counts as a permanent departure.
	permanentAbsence = 7 * day
)

// Statistics summarizes a trace. Shares are fractions of 1. A peer is a member from its first session until the
// trace's end or, if it departs permanently, until the end of its last session.
type Statistics struct {
	PeerCount    int     `json:"peer_count"`
	SessionCount int     `json:"session_count"`
	WipeCount    int     `json:"wipe_count"`
	Days         float64 `json:"days"`

	MeanMembers float64 `json:"mean_members"`
	MeanOnline  float64 `json:"mean_online"`

	MedianSessionHours float64 `json:"median_session_hours"`
	MeanSessionHours   float64 `json:"mean_session_hours"`
	MedianAbsenceHours float64 `json:"median_absence_hours"`

	// NightlyDropShare is (maximum - minimum) / maximum of the mean online count at the start of each hour of the day.
	NightlyDropShare float64 `json:"nightly_drop_share"`
	// PeakHourDropShare is the largest relative fall of that count in one hour, which starts at PeakDropHour.
	PeakHourDropShare float64 `json:"peak_hour_drop_share"`
	PeakDropHour      int     `json:"peak_drop_hour"`

	// StablePeerShare is the share of members that are online for at least 95% of their membership.
	StablePeerShare float64 `json:"stable_peer_share"`
	// MonthlyTurnover is the number of permanent departures per member in 30 days.
	MonthlyTurnover float64 `json:"monthly_turnover"`

	MissingTimeZoneShare float64 `json:"missing_time_zone_share"`
	MissingISPShare      float64 `json:"missing_isp_share"`
}

// ComputeStatistics returns the trace's statistics. A value that the trace is too short to define is 0.
func (t *Trace) ComputeStatistics() Statistics {
	result := Statistics{PeerCount: len(t.Peers), Days: t.Duration.Hours() / hoursPerDay}
	var sessionHours, absenceHours []float64
	var onlineHours, memberHours, stableHours, exposedHours, departureCount, missingZoneCount, missingISPCount float64
	for index := range t.Peers {
		peer := &t.Peers[index]
		if !peer.HasTimeZone {
			missingZoneCount++
		}
		if peer.ISP == "" {
			missingISPCount++
		}
		if len(peer.Sessions) == 0 {
			continue
		}
		peerOnlineHours := 0.0
		for position, session := range peer.Sessions {
			hours := (session.End - session.Start).Hours()
			sessionHours, peerOnlineHours = append(sessionHours, hours), peerOnlineHours+hours
			if position > 0 {
				absenceHours = append(absenceHours, (session.Start - peer.Sessions[position-1].End).Hours())
			}
			if session.Wiped {
				result.WipeCount++
			}
		}
		joinTime, leaveTime := peer.Sessions[0].Start, t.Duration
		if lastEnd := peer.Sessions[len(peer.Sessions)-1].End; lastEnd < t.Duration-permanentAbsence {
			leaveTime = lastEnd
			departureCount++
		}
		hours := (leaveTime - joinTime).Hours()
		onlineHours, memberHours = onlineHours+peerOnlineHours, memberHours+hours
		exposedHours += max((min(leaveTime, t.Duration-permanentAbsence) - joinTime).Hours(), 0)
		if peerOnlineHours >= stableAvailability*hours {
			stableHours += hours
		}
	}
	result.SessionCount = len(sessionHours)
	result.MeanMembers = stats.DivideOrZero(memberHours, t.Duration.Hours())
	result.MeanOnline = stats.DivideOrZero(onlineHours, t.Duration.Hours())
	result.MedianSessionHours, result.MedianAbsenceHours = computeMedian(sessionHours), computeMedian(absenceHours)
	result.MeanSessionHours = stats.DivideOrZero(onlineHours, float64(len(sessionHours)))
	result.StablePeerShare = stats.DivideOrZero(stableHours, memberHours)
	result.MonthlyTurnover = stats.DivideOrZero(departureCount*month.Hours(), exposedHours)
	result.MissingTimeZoneShare = stats.DivideOrZero(missingZoneCount, float64(len(t.Peers)))
	result.MissingISPShare = stats.DivideOrZero(missingISPCount, float64(len(t.Peers)))
	t.computeDailyCycle(&result)
	return result
}

// computeDailyCycle sets the statistics that depend on the hour of the day, from the trace's whole days.
func (t *Trace) computeDailyCycle(result *Statistics) {
	var onlineCounts [hoursPerDay]float64
	end := t.Duration.Truncate(day)
	for index := range t.Peers {
		for _, session := range t.Peers[index].Sessions {
			for hour := int((session.Start + time.Hour - 1) / time.Hour); time.Duration(hour)*time.Hour < min(session.End, end); hour++ {
				onlineCounts[hour%hoursPerDay]++
			}
		}
	}
	maximum := slices.Max(onlineCounts[:])
	result.NightlyDropShare = stats.DivideOrZero(maximum-slices.Min(onlineCounts[:]), maximum)
	for hour := range hoursPerDay {
		drop := onlineCounts[hour] - onlineCounts[(hour+1)%hoursPerDay]
		if share := stats.DivideOrZero(drop, onlineCounts[hour]); share > result.PeakHourDropShare {
			result.PeakHourDropShare, result.PeakDropHour = share, hour
		}
	}
}

// computeMedian sorts values in place.
func computeMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}
