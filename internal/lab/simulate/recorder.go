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
	// hourTotals covers the current hour so far, and runTotals the hours before it.
	hourTotals, runTotals totals
	// The read rates are sums over peers and hours.
	readRate, excessReadRate float64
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

func (s *simulation) countVolumes() (count int) {
	for _, current := range s.shards {
		count += len(current.volumes)
	}
	return count
}

// convertTotals returns the unreachable share of file-time, and the repair as a share of the stored bytes.
func (s *simulation) convertTotals(sum *totals) (unavailablePPM, repairPercent float64) {
	return 1e6 * stats.DivideOrZero(sum.unavailableSeconds, sum.storedSeconds),
		100 * stats.DivideOrZero(sum.repairBytes, float64(s.countVolumes())*float64(s.options.VolumeBytes))
}

func (s *simulation) recordStep() {
	var sum totals
	for _, current := range s.shards {
		sum.add(&current.totals)
		current.totals = totals{}
	}
	s.recorder.hourTotals.add(&sum)
	unavailablePPM, repairPercent := s.convertTotals(&sum)
	length := s.options.Scenario.getOutageLength()
	if s.options.Scenario.OutageShare > 0 {
		length += day // These peers return over several hours.
	}
	for index := range s.recorder.outages {
		outage := &s.recorder.outages[index]
		if elapsed := s.now - convertDays(outage.StartDay); elapsed > 0 && elapsed <= length {
			outage.UnavailablePPM += unavailablePPM * float64(s.options.Step) / float64(length)
			outage.PeakUnavailablePPM = max(outage.PeakUnavailablePPM, unavailablePPM)
			outage.RepairPercent += repairPercent
			outage.currentHourPPM += unavailablePPM * s.options.Step.Hours()
			outage.WorstHourUnavailablePPM = max(outage.WorstHourUnavailablePPM, outage.currentHourPPM)
			if s.now%time.Hour == 0 {
				outage.currentHourPPM = 0
			}
			if unavailablePPM > recoveredPPM {
				outage.RecoverySeconds = elapsed.Seconds()
			}
		}
	}
}

func (s *simulation) recordHour() {
	hour := HourReport{Hour: int(s.now/time.Hour) - 1, OnlinePeers: s.population.CountOnline()}
	r, volumeCount := &s.recorder, s.countVolumes()
	hour.totals, r.hourTotals = r.hourTotals, totals{}
	r.runTotals.add(&hour.totals)
	hour.UnavailablePPM, hour.RepairPercent = s.convertTotals(&hour.totals)
	hour.LowUplinkPPM = 1e6 * stats.DivideOrZero(hour.totals.lowUplinkSeconds, hour.totals.storedSeconds)
	if o := &s.options; o.RooflineDay > 0 && hour.Hour/24 == o.RooflineDay || o.RooflineIntervalHours > 0 && hour.Hour%o.RooflineIntervalHours == 0 {
		s.measureUplinks(&hour)
	}
	var stableBytes, reportedStableBytes, countedBytes float64
	for index := range s.peers {
		p := &s.peers[index]
		if s.population.Classify(policy.PeerIndex(index)) == policy.StateExpired {
			continue
		}
		countedBytes += float64(p.usedBytes)
		hour.readRate += p.readRate
		r.excessReadRate += max(p.readRate-p.uplink, 0)
		if p.isStable {
			stableBytes += float64(p.usedBytes)
			hour.stableReadRate += p.readRate
		}
		if p.isReportedStable {
			reportedStableBytes += float64(p.usedBytes)
		}
	}
	r.readRate += hour.readRate
	hour.StoredBytes, hour.CapacityBytes = s.storedBytes, s.population.GetCapacity().LimitBytes
	hour.StableStorageShare, hour.ReportedStableStorageShare = stats.DivideOrZero(stableBytes, countedBytes), stats.DivideOrZero(reportedStableBytes, countedBytes)
	hour.countedCopies, hour.volumeCount = countedBytes/float64(s.options.VolumeBytes), float64(volumeCount)
	for _, current := range s.shards {
		for _, counters := range current.counters {
			if int(counters.reachableCount) < current.settings.Floor {
				hour.belowFloorCount++
			}
			if counters.reachableCount < policy.RequiredGroupCount {
				hour.belowThreeCount++
			}
		}
		hour.countedCopies -= float64(len(current.transfers))
	}
	hour.BelowFloorPercent = 100 * stats.DivideOrZero(hour.belowFloorCount, int64(volumeCount))
	if s.now%day == 0 || s.now == s.end {
		s.runShards((*shard).auditCopyCounts)
		hour.copyHistogram = s.sampleCopyCounts()
	}
	r.hours = append(r.hours, hour)
}

func (s *simulation) countFilesPerVolume() int64 {
	return max(s.options.VolumeBytes/archive.MeanFileSize, 1)
}

// auditCopyCounts recounts every volume's copies. Those of rejoining holders do not count until they are reconciled.
func (h *shard) auditCopyCounts() {
	rejoiningCounts := map[int32]int{}
	for _, holder := range h.rejoining {
		rejoiningCounts[holder.volumeID]++
	}
	for id := range int32(len(h.volumes)) {
		h.maxCountedCopies = max(h.maxCountedCopies, h.countCopies(id)-rejoiningCounts[id])
	}
}

func (s *simulation) buildReport() *Report {
	sum, volumeCount, refusedCount := &s.recorder.runTotals, s.countVolumes(), 0
	r := &s.recorder
	report := &Report{
		Policy: s.options.Settings.Name, Members: s.memberCount, Days: (s.end - s.start).Hours() / 24,
		Shards: len(s.shards), Volumes: volumeCount, StoredBytes: int64(volumeCount) * s.options.VolumeBytes,
		PeriodReport:     s.summarizePeriod(r.hours),
		LastQuarter:      s.summarizePeriod(r.hours[len(r.hours)*3/4:]),
		RepairBytes:      int64(sum.repairBytes),
		WrittenBytes:     int64(sum.repairBytes+sum.extraBytes) + int64(sum.initialCopies)*s.options.VolumeBytes,
		StartedRepairs:   sum.startedRepairs,
		CompletedRepairs: sum.completedRepairs,
		ExcessReadShare:  stats.DivideOrZero(r.excessReadRate, r.readRate),
		Outages:          r.outages, Hours: r.hours,
	}
	report.CopiesWrittenPerFile = stats.DivideOrZero(report.WrittenBytes, report.StoredBytes)
	filesPerVolume := s.countFilesPerVolume()
	for _, current := range s.shards {
		refusedCount += current.refusedCount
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
	report.MeanInitialCopies = stats.DivideOrZero(sum.initialCopies, sum.uploadedVolumes)
	report.UploadsRefusedPercent = 100 * stats.DivideOrZero(refusedCount, refusedCount+volumeCount)
	return report
}
