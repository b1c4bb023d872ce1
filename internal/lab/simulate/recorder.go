package simulate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

const (
	stablePeerShare = archive.StablePeerPercent / 100.0
	// An outage has recovered when at most recoveredPPM of the files are unreachable.
	recoveredPPM = 100
	// eveningHourCount covers the hour of the largest daily departure, and the hour after it.
	eveningHourCount = 2
)

// recorder accumulates what the shards' totals do not.
type recorder struct {
	ranking []policy.PeerIndex
	hours   []HourReport
	outages []OutageReport
	// These are the totals at the end of the previous step and of the previous hour.
	stepTotals, hourTotals totals
	// The read rates are sums over peers and hours.
	readRate, stableReadRate, excessReadRate float64
	countedCopies, countedVolumes            int
}

// rankPeers returns the peers in descending order of their online time after the warm-up.
func (s *simulation) rankPeers() []policy.PeerIndex {
	uptimes, ranking := make([]time.Duration, len(s.peers)), make([]policy.PeerIndex, len(s.peers))
	for index, p := range s.trace.Peers {
		ranking[index] = policy.PeerIndex(index)
		for _, session := range p.Sessions {
			uptimes[index] += max(session.End-max(session.Start, s.start), 0)
		}
	}
	slices.SortStableFunc(ranking, func(a, b policy.PeerIndex) int { return cmp.Compare(uptimes[b], uptimes[a]) })
	return ranking
}

// markStablePeers marks the highest-ranked 5% of the peers that have joined and have not expired.
func (s *simulation) markStablePeers() {
	current := slices.DeleteFunc(slices.Clone(s.recorder.ranking), func(index policy.PeerIndex) bool {
		s.peers[index].isStable = false
		return s.peers[index].nextSession == 0 || s.population.Classify(index) == policy.StateExpired
	})
	for _, index := range current[:int(math.Round(stablePeerShare*float64(len(current))))] {
		s.peers[index].isStable = true
	}
}

func (s *simulation) prepareOutageReports(peerCount int) {
	for _, startDay := range s.options.Scenario.OutageDays {
		s.recorder.outages = append(s.recorder.outages, OutageReport{StartDay: startDay, PeerCount: peerCount})
	}
}

func (s *simulation) sumTotals() (sum totals, volumeCount int) {
	for _, current := range s.shards {
		sum.add(&current.totals)
		volumeCount += len(current.volumes)
	}
	return sum, volumeCount
}

// measureSince returns the unreachable share of file-time, and the repair as a share of the stored bytes.
func (s *simulation) measureSince(previous *totals) (unavailablePPM, repairPercent float64) {
	sum, volumeCount := s.sumTotals()
	unavailablePPM = 1e6 * stats.DivideOrZero(sum.unavailableSeconds-previous.unavailableSeconds, sum.storedSeconds-previous.storedSeconds)
	repairPercent = 100 * stats.DivideOrZero(sum.repairBytes-previous.repairBytes, float64(volumeCount)*float64(s.options.VolumeBytes))
	*previous = sum
	return unavailablePPM, repairPercent
}

func (s *simulation) recordStep() {
	unavailablePPM, repairPercent := s.measureSince(&s.recorder.stepTotals)
	length := s.options.Scenario.getOutageLength()
	for index := range s.recorder.outages {
		outage := &s.recorder.outages[index]
		if elapsed := s.now - convertDays(outage.StartDay); elapsed > 0 && elapsed <= length {
			outage.UnavailablePPM += unavailablePPM * float64(s.options.Step) / float64(length)
			outage.PeakUnavailablePPM = max(outage.PeakUnavailablePPM, unavailablePPM)
			outage.RepairPercent += repairPercent
			if unavailablePPM > recoveredPPM {
				outage.RecoverySeconds = elapsed.Seconds()
			}
		}
	}
}

func (s *simulation) recordHour() {
	hour := HourReport{Hour: int(s.now/time.Hour) - 1, OnlinePeers: s.population.CountOnline()}
	hour.UnavailablePPM, hour.RepairPercent = s.measureSince(&s.recorder.hourTotals)
	if s.options.RooflineDay > 0 && hour.Hour/24 == s.options.RooflineDay {
		s.measureRoofline(&hour)
	}
	var stableBytes, countedBytes float64
	for index := range s.peers {
		if p := &s.peers[index]; s.population.Classify(policy.PeerIndex(index)) != policy.StateExpired {
			countedBytes += float64(p.usedBytes)
			if p.isStable {
				stableBytes += float64(p.usedBytes)
			}
		}
	}
	hour.StableStorageShare = stats.DivideOrZero(stableBytes, countedBytes)
	_, volumeCount := s.sumTotals()
	belowFloorCount := 0
	for _, current := range s.shards {
		for _, id := range current.repairQueue {
			if int(current.counters[id].reachableCount) < current.settings.Floor {
				belowFloorCount++
			}
		}
		s.recorder.countedCopies -= len(current.transfers)
	}
	hour.BelowFloorPercent = 100 * stats.DivideOrZero(belowFloorCount, volumeCount)
	s.recorder.countedCopies += int(math.Round(countedBytes / float64(s.options.VolumeBytes)))
	s.recorder.countedVolumes += volumeCount
	s.recorder.hours = append(s.recorder.hours, hour)
	if s.now%day == 0 || s.now == s.end {
		s.runShards((*shard).auditCopyCounts)
	}
}

// auditCopyCounts recounts every volume's copies. Those of rejoining holders do not count until they are reconciled.
func (h *shard) auditCopyCounts() {
	rejoiningCounts := map[int32]int{}
	for _, volumeID := range h.rejoining {
		rejoiningCounts[volumeID]++
	}
	for id := range int32(len(h.volumes)) {
		h.maxCountedCopies = max(h.maxCountedCopies, h.countCopies(id)-rejoiningCounts[id])
	}
}

func (s *simulation) buildReport() *Report {
	sum, volumeCount := s.sumTotals()
	r, volumeBytes := &s.recorder, float64(s.options.VolumeBytes)
	report := &Report{
		Policy: s.options.Settings.Name, Members: s.memberCount, Days: (s.end - s.start).Hours() / 24,
		Shards: len(s.shards), Volumes: volumeCount, StoredBytes: int64(volumeCount) * s.options.VolumeBytes,
		UnavailablePPM:        1e6 * stats.DivideOrZero(sum.unavailableSeconds, sum.storedSeconds),
		RepairPercentPerDay:   100 * stats.DivideOrZero(sum.repairBytes/volumeBytes, sum.storedSeconds/day.Seconds()),
		RepairBytes:           int64(sum.repairBytes),
		WrittenBytes:          int64(sum.repairBytes) + int64(sum.initialCopies)*s.options.VolumeBytes,
		StartedRepairs:        sum.startedRepairs,
		CompletedRepairs:      sum.completedRepairs,
		MeanCountedCopies:     stats.DivideOrZero(r.countedCopies, r.countedVolumes),
		UploadsRefusedPercent: 100 * stats.DivideOrZero(sum.refusedVolumes, sum.refusedVolumes+volumeCount),
		StablePeerReadShare:   stats.DivideOrZero(r.stableReadRate, r.readRate),
		ExcessReadShare:       stats.DivideOrZero(r.excessReadRate, r.readRate),
		Outages:               r.outages, Hours: r.hours,
	}
	report.CopiesWrittenPerFile = stats.DivideOrZero(report.WrittenBytes, report.StoredBytes)
	filesPerVolume := max(s.options.VolumeBytes/archive.MeanFileSize, 1)
	for _, current := range s.shards {
		report.MaxCountedCopies = max(report.MaxCountedCopies, current.maxCountedCopies)
		report.OverLimitFiles += int64(len(current.overLimitVolumes)) * filesPerVolume
		for id := range int32(len(current.volumes)) {
			if current.countCopies(id) == 0 {
				report.LostFiles += filesPerVolume
			}
		}
	}
	for index := range s.peers {
		if s.peers[index].exceededQuota {
			report.PeersOverQuota++
		}
	}
	// During the fill, one volume is too large a share of the archive for an hourly maximum to mean anything.
	report.summarizeHours(r.hours[(s.fillEnd-s.start)/time.Hour:])
	return report
}

func (r *Report) summarizeHours(hours []HourReport) {
	var departureCounts, repairPercents, sampleCounts [24]float64
	for index, hour := range hours {
		r.WorstHourUnavailablePPM = max(r.WorstHourUnavailablePPM, hour.UnavailablePPM)
		r.PeakRepairPercentPerHour = max(r.PeakRepairPercentPerHour, hour.RepairPercent)
		r.StablePeerStorageShare = max(r.StablePeerStorageShare, hour.StableStorageShare)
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
