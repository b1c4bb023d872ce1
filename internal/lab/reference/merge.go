package reference

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/lab/usage"
)

// add merges another host's measurement, apart from BusyShare.
func (m *measurement) add(other *measurement) error {
	if other.Load != nil {
		m.Load.Add(other.Load)
	}
	m.Statuses, m.Usage = append(m.Statuses, other.Statuses...), usage.Merge(m.Usage, other.Usage)
	m.InterGatewayBytes += other.InterGatewayBytes
	m.UplinkBytes += other.UplinkBytes
	m.PooledUplinks.Add(&other.PooledUplinks)
	m.KilledShardCount += other.KilledShardCount
	maps.Copy(m.Homes, other.Homes)
	maps.Copy(m.GatewayCores, other.GatewayCores)
	for name, value := range other.Counters {
		m.Counters[name] += value
	}
	if m.Churn != nil && other.Churn != nil {
		return m.Churn.Merge(other.Churn)
	}
	m.Churn = cmp.Or(m.Churn, other.Churn)
	return nil
}

func (h *host) buildPhaseReport(ctx context.Context, phase *Phase, plan *workload.Plan, measurements []*measurement) (*PhaseReport, error) {
	total, busyShares := newMeasurement(), map[role]float64{}
	total.Load = workload.NewResult(plan)
	for hostIndex, m := range measurements {
		if err := total.add(m); err != nil {
			return nil, err
		}
		for _, r := range []role{roleCoordinator, roleGateway, roleLoad, rolePeer} {
			if _, hasRole := h.options.getSlice(hostIndex, r); hasRole {
				busyShares[r] = max(busyShares[r], m.BusyShare)
			}
		}
	}
	load := total.Load
	report := &PhaseReport{
		Name: phase.Name, Causes: load.Causes, Latencies: map[string]Latency{}, ViolationExamples: load.Violations,
		Attribution: load.Attribution, Unfinished: load.Unfinished, FailedChecks: load.FailedChecks, KilledShardCount: total.KilledShardCount,
		GatewayCores:             summarizeCores(total.GatewayCores, 0, plan.Duration),
		StalledShare:             stats.DivideOrZero(load.StalledTime.Seconds(), (load.StalledTime + load.PlayedTime).Seconds()),
		ReadBytes:                load.ReceivedBytes,
		ByteHitRate:              max(0, stats.DivideOrZero(float64(load.ReceivedBytes)-total.Counters[fetchedBytesCounter], float64(load.ReceivedBytes))),
		LocalByteHitRate:         stats.DivideOrZero(load.HitBytes, load.HitBytes+load.MissBytes),
		PeerBytesPerByte:         stats.DivideOrZero(total.UplinkBytes, load.ReceivedBytes),
		InterGatewayBytesPerByte: stats.DivideOrZero(total.InterGatewayBytes, load.ReceivedBytes),
		GatewaySecondsPerGB:      stats.DivideOrZero(total.Usage[string(roleGateway)].MeanCores*plan.Duration.Seconds(), float64(load.ReceivedBytes)/1e9),

		Households: summarizeHouseholds(total), Storage: summarizeStatuses(total.Statuses),
		Churn: total.Churn, Usage: total.Usage, BusyShares: busyShares, Counters: total.Counters,
	}
	for name, encodings := range load.Histograms {
		histogram := stats.NewHistogram(3)
		if err := histogram.MergeEncoded(encodings...); err != nil {
			return nil, err
		}
		percentiles := histogram.ComputePercentiles()
		report.Latencies[name] = Latency{percentiles.P50, percentiles.P99, percentiles.Max}
	}
	report.addPeriods(plan, load.Seconds)
	// The bytes of reads that were unfinished are in time in the same proportion as the others.
	inTimeShare := stats.DivideOrZero(report.InTimeBytes, report.InTimeBytes+report.MissedBytes)
	report.GoodBytesPerCPUSecond = stats.DivideOrZero(1e9*inTimeShare, report.GatewaySecondsPerGB)
	if phase.hasEvent() {
		start, end := plan.EventStart/time.Second, plan.EventEnd/time.Second
		baseline := summarizePeriod(load.Seconds[:start], Latency{}).MissRate
		report.SettlingSeconds, report.RecoverySeconds = new(findRecovery(load.Seconds[start:end], baseline)), new(findRecovery(load.Seconds[end:], baseline))
	}
	report.MissExamples = h.describeMisses(ctx, phase, total)
	if phase.Kind == kindScan {
		roofline, err := h.computeScanRoofline(ctx, phase, plan)
		if err != nil {
			return nil, err
		}
		report.Roofline, roofline.AchievedShare = roofline, stats.DivideOrZero(float64(report.InTimeCount), roofline.ReadCount)
	}
	return report, nil
}

func (p *PhaseReport) addPeriods(plan *workload.Plan, seconds []workload.Counts) {
	p.Period = summarizePeriod(seconds, p.Latencies[workload.LatencyPhoto])
	for part := range slices.Chunk(seconds, len(seconds)/plan.PeriodCount) {
		name := workload.FormatPeriodName(len(p.Periods))
		p.Periods = append(p.Periods, summarizePeriod(part, p.Latencies[name]))
		delete(p.Latencies, name)
	}
	p.WorstPeriod = slices.MaxFunc(p.Periods, func(a, b Period) int { return cmp.Compare(a.MissRate, b.MissRate) })
	for _, counts := range seconds {
		p.ReadsBySecond, p.MissesBySecond = append(p.ReadsBySecond, counts.ReadCount), append(p.MissesBySecond, counts.MissCount)
	}
}

func summarizePeriod(seconds []workload.Counts, photo Latency) Period {
	var c workload.Counts
	for _, counts := range seconds {
		c.Add(counts)
	}
	computeRate := func(total int64) float64 { return stats.DivideOrZero(total, int64(len(seconds))) }
	return Period{
		Counts: c, Photo: photo, MissRate: stats.DivideOrZero(c.MissCount, c.ReadCount), OfferedBytesPerSecond: computeRate(c.OfferedBytes),
		GoodBytesPerSecond: computeRate(c.InTimeBytes), GoodReadsPerSecond: computeRate(c.InTimeCount), GoodUploadsPerSecond: computeRate(c.AcknowledgedCount),
	}
}

// findRecovery returns the end of the last second whose misses exceed the baseline rate by 1% of its reads plus three
// standard deviations.
func findRecovery(seconds []workload.Counts, baselineMissRate float64) int {
	for index, counts := range slices.Backward(seconds) {
		if expected := baselineMissRate * float64(counts.ReadCount); float64(counts.MissCount) > expected+3*math.Sqrt(expected)+0.01*float64(counts.ReadCount) {
			return index + 1
		}
	}
	return 0
}

func summarizeHouseholds(m *measurement) Households {
	const delayTarget = 30 * time.Millisecond
	households := Households{Count: len(m.Homes), DelayP95: m.PooledUplinks.GetDelayQuantile(0.95).Milliseconds()}
	var delays []time.Duration
	for _, home := range m.Homes {
		delays = append(delays, home.DelayP95)
		households.MeanUtilization += home.Utilization / float64(len(m.Homes))
		if home.DelayP95 > delayTarget {
			households.DelayedCount++
		}
	}
	percentiles := stats.ComputePercentiles(delays)
	households.MedianHomeDelay, households.WorstHomeDelay = int64(math.Round(percentiles.P50)), int64(math.Round(percentiles.Max))
	return households
}

func summarizeStatuses(statuses []client.Status) Storage {
	storage := Storage{SampleCount: len(statuses)}
	for index, status := range statuses {
		// Increments are summed, because a leader change resets the counters.
		previous := statuses[max(index-1, 0)]
		storage.RepairBytes += max(status.RepairBytesTotal-previous.RepairBytesTotal, 0)
		storage.CompletionBytes += max(status.CompletionBytesTotal-previous.CompletionBytesTotal, 0)
		storage.WrittenBytes += max(status.WrittenBytesTotal-previous.WrittenBytesTotal, 0)
		storage.CopiesPerFile = status.MeanCountedCopies
		storage.WorstUnreachableShare = max(storage.WorstUnreachableShare, stats.DivideOrZero(status.UnreachableFiles, status.FileCount))
		if index == 0 || status.PeersOnline < storage.MinOnlineCount {
			storage.MinOnlineCount = status.PeersOnline
		}
	}
	return storage
}

// describeMisses takes the holders' states from the trace, not from the system.
func (h *host) describeMisses(ctx context.Context, phase *Phase, m *measurement) (examples []MissExample) {
	const recentInterval = 20 * time.Second
	findOnline := func(seconds float64) map[int]bool {
		if phase.Kind != kindEvening {
			return h.population.findOnlineAtStart(phase)
		}
		return h.population.findOnline(phase.getEveningStart() + time.Duration(seconds*phase.getTimeScale()*float64(time.Second)))
	}
	misses := m.Load.Misses
	rand.Shuffle(len(misses), func(i, j int) { misses[i], misses[j] = misses[j], misses[i] })
	for _, miss := range misses[:min(len(misses), workload.MaxExampleCount)] {
		example, before, online := MissExample{Miss: miss}, findOnline(miss.Seconds-recentInterval.Seconds()), findOnline(miss.Seconds+miss.LatencySeconds)
		start := time.Duration(miss.Seconds * float64(time.Second))
		example.GatewayCores = summarizeCores(m.GatewayCores, start, start+time.Duration(min(miss.LatencySeconds, miss.DeadlineSeconds)*float64(time.Second)))
		holders, err := h.system.listHolders(ctx, h.files[miss.Rank])
		if err != nil {
			example.Holders = []string{err.Error()}
		}
		for _, index := range holders {
			state, holder := "offline", h.population.members[index]
			if online[index] && !before[index] {
				state = "just arrived"
			} else if online[index] {
				state = "online"
			} else if before[index] {
				state = "just left"
			}
			text := fmt.Sprintf("%s: %s, %.1f Mbit/s, %d ms, %g%% loss", holder.Spec.Name, state,
				float64(holder.link.UplinkBytesPerSecond)*8/1e6, holder.link.RoundTrip.Milliseconds(), 100*holder.link.LossRate)
			if holder.monthlyTrafficBytes > 0 {
				text += ", capped"
			}
			if home, isMeasured := m.Homes[index]; isMeasured {
				text += fmt.Sprintf(", %.0f%% used", 100*home.Utilization)
			}
			example.Holders = append(example.Holders, text)
		}
		examples = append(examples, example)
	}
	return examples
}

// computeScanRoofline uses the holders after the phase, so that copies from repair only raise the bound.
func (h *host) computeScanRoofline(ctx context.Context, phase *Phase, plan *workload.Plan) (*Roofline, error) {
	var files []workload.File
	for index := range h.options.LoadHostCount {
		for read := range plan.ListReads(h.files, partition.Slice{Index: index, Count: h.options.LoadHostCount}) {
			for _, part := range read.SplitReads() {
				if plan.IsMeasured(part) {
					files = append(files, part.File)
				}
			}
		}
	}
	demands := make([]demand, len(files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(queryConcurrency)
	for index, file := range files {
		group.Go(func() error {
			return waitUntil(ctx, "the holders are listed", func(ctx context.Context) error {
				holders, err := h.system.listHolders(ctx, file)
				demands[index] = demand{file.Size, holders}
				return err
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	links := map[int]homelink.Link{}
	for index := range h.population.findOnlineAtStart(phase) {
		links[index] = h.population.members[index].link
	}
	return computeRoofline(demands, links, plan.Duration), nil
}
