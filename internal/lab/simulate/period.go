package simulate

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// PeriodReport summarizes consecutive hours. Means are weighted by the archive's size, and extremes omit the fill.
type PeriodReport struct {
	UnavailablePPM          float64 `json:"unavailable_ppm"`
	WorstHourUnavailablePPM float64 `json:"worst_hour_unavailable_ppm"`
	LowUplinkPPM            float64 `json:"low_uplink_ppm"`
	WorstHourLowUplinkPPM   float64 `json:"worst_hour_low_uplink_ppm"`

	// The next four cover the hours whose roofline was measured.
	UsableUplinkShare          float64 `json:"usable_uplink_share,omitempty"`
	WorstHourUsableUplinkShare float64 `json:"worst_hour_usable_uplink_share,omitempty"`
	LateReadPPM                float64 `json:"late_read_ppm,omitempty"`
	WorstHourLateReadPPM       float64 `json:"worst_hour_late_read_ppm,omitempty"`

	UploadPercentPerDay float64 `json:"upload_percent_per_day"`
	RepairPercentPerDay float64 `json:"repair_percent_per_day"`
	// WrittenRepairPercentPerDay adds what gateways wrote to extra destinations.
	WrittenRepairPercentPerDay float64         `json:"written_repair_percent_per_day"`
	PeakRepairPercentPerHour   float64         `json:"peak_repair_percent_per_hour"`
	RepairBreakdown            RepairBreakdown `json:"repair_breakdown_percent_per_day"`
	// RepairLowerBound is the rate at which Floor copies of each file are destroyed, in percent of stored bytes per day.
	RepairLowerBound float64 `json:"repair_lower_bound_percent_per_day"`

	// These count the copies that exist in hindsight, once a day. CopyCountShares[i] is the share of files with i copies.
	ExpectedLossPPM    float64   `json:"expected_loss_ppm"`
	LowCopyShare       float64   `json:"low_copy_share"`
	MeanExistingCopies float64   `json:"mean_existing_copies"`
	CopyCountShares    []float64 `json:"copy_count_shares"`

	// These count the copies that the policy sees as reachable, once an hour.
	BelowFloorFileHours int64   `json:"below_floor_file_hours"`
	BelowThreeFileHours int64   `json:"below_three_file_hours"`
	BelowFloorShare     float64 `json:"below_floor_share"`
	BelowThreeShare     float64 `json:"below_three_share"`

	// OnlineShare is the mean number of online peers divided by the number of members.
	OnlineShare          float64 `json:"online_share"`
	EveningHour          int     `json:"evening_hour"`
	EveningRepairPercent float64 `json:"evening_repair_percent"`

	MeanCountedCopies              float64 `json:"mean_counted_copies"`
	StablePeerStorageShare         float64 `json:"stable_peer_storage_share"`
	ReportedStablePeerStorageShare float64 `json:"reported_stable_peer_storage_share"`
	StablePeerReadShare            float64 `json:"stable_peer_read_share"`
}

func (s *simulation) summarizePeriod(hours []HourReport) (r PeriodReport) {
	var sum totals
	var belowFloorCount, belowThreeCount int64
	var readRate, stableReadRate, countedCopies, volumeCount, rooflineCount float64
	for _, hour := range hours {
		sum.add(&hour.totals)
		readRate, stableReadRate = readRate+hour.readRate, stableReadRate+hour.stableReadRate
		countedCopies, volumeCount = countedCopies+hour.countedCopies, volumeCount+hour.volumeCount
		belowFloorCount, belowThreeCount = belowFloorCount+hour.belowFloorCount, belowThreeCount+hour.belowThreeCount
		r.OnlineShare += stats.DivideOrZero(hour.OnlinePeers, s.memberCount*len(hours))
	}
	r.BelowFloorFileHours, r.BelowFloorShare = belowFloorCount*s.countFilesPerVolume(), stats.DivideOrZero(float64(belowFloorCount), volumeCount)
	r.BelowThreeFileHours, r.BelowThreeShare = belowThreeCount*s.countFilesPerVolume(), stats.DivideOrZero(float64(belowThreeCount), volumeCount)
	r.summarizeDurability(hours)
	r.summarizeEvening(s.omitFill(hours))
	for _, hour := range s.omitFill(hours) {
		r.WorstHourUnavailablePPM = max(r.WorstHourUnavailablePPM, hour.UnavailablePPM)
		r.WorstHourLowUplinkPPM = max(r.WorstHourLowUplinkPPM, hour.LowUplinkPPM)
		r.PeakRepairPercentPerHour = max(r.PeakRepairPercentPerHour, hour.RepairPercent)
		r.StablePeerStorageShare = max(r.StablePeerStorageShare, hour.StableStorageShare)
		r.ReportedStablePeerStorageShare = max(r.ReportedStablePeerStorageShare, hour.ReportedStableStorageShare)
		if hour.OnlineUplinkBytesPerSecond == 0 {
			continue
		}
		share := hour.RooflineBytesPerSecond / hour.OnlineUplinkBytesPerSecond
		if rooflineCount++; rooflineCount == 1 || share < r.WorstHourUsableUplinkShare {
			r.WorstHourUsableUplinkShare = share
		}
		r.UsableUplinkShare += (share - r.UsableUplinkShare) / rooflineCount
		r.LateReadPPM += (hour.LateReadPPM - r.LateReadPPM) / rooflineCount
		r.WorstHourLateReadPPM = max(r.WorstHourLateReadPPM, hour.LateReadPPM)
	}
	r.UnavailablePPM = 1e6 * stats.DivideOrZero(sum.unavailableSeconds, sum.storedSeconds)
	r.LowUplinkPPM = 1e6 * stats.DivideOrZero(sum.lowUplinkSeconds, sum.storedSeconds)
	percentPerByte := stats.DivideOrZero(100*day.Seconds(), sum.storedSeconds*float64(s.options.VolumeBytes))
	r.UploadPercentPerDay = percentPerByte * float64(sum.uploadedVolumes) * float64(s.options.VolumeBytes)
	r.RepairPercentPerDay = percentPerByte * sum.repairBytes
	r.WrittenRepairPercentPerDay = percentPerByte * (sum.repairBytes + sum.extraBytes)
	r.RepairBreakdown.addScaled(&sum.breakdown, percentPerByte)
	r.MeanCountedCopies, r.StablePeerReadShare = stats.DivideOrZero(countedCopies, volumeCount), stats.DivideOrZero(stableReadRate, readRate)
	r.RepairLowerBound = stats.DivideOrZero(r.RepairBreakdown.Destroyed*float64(s.options.Settings.Floor), r.MeanCountedCopies)
	return r
}

// omitFill returns the hours after the fill, during which one volume is too large a share of the archive for an hourly
// maximum to mean anything.
func (s *simulation) omitFill(hours []HourReport) []HourReport {
	return hours[min(max(int(s.fillEnd.Hours())-hours[0].Hour, 0), len(hours)):]
}

func (r *PeriodReport) summarizeEvening(hours []HourReport) {
	var departureCounts, repairPercents, sampleCounts [24]float64
	for index, hour := range hours {
		departureCounts[hour.Hour%24] += float64(hours[max(index-1, 0)].OnlinePeers - hour.OnlinePeers)
		repairPercents[hour.Hour%24] += hour.RepairPercent
		sampleCounts[hour.Hour%24]++
	}
	r.EveningHour = slices.Index(departureCounts[:], slices.Max(departureCounts[:]))
	for offset := range eveningHourCount {
		hour := (r.EveningHour + offset) % 24
		r.EveningRepairPercent += stats.DivideOrZero(repairPercents[hour], sampleCounts[hour])
	}
}
