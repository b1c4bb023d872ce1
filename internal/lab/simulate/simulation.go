package simulate

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

const (
	// The archive uploads fillShare of its bytes during the fill, and the rest evenly until the trace ends. The fill
	// lasts maxFillDuration, or a quarter of the time after the warm-up if that is shorter.
	fillShare       = 0.9
	maxFillDuration = 7 * day
	// minRepairShare is the share of a saturated uplink that is idle between bursts of reads.
	minRepairShare = 0.02
	// lastCopyShare is the share of its source's uplink that a last copy gets, whatever readers do.
	lastCopyShare = 0.8
	// A read needs requiredUplinkUnits of uplinkUnit bytes per second, which is 4 Mbit/s, to meet its deadline.
	uplinkUnit, requiredUplinkUnits = 125, 4000
	// uplinkErrorSigma is the log-normal error of a measured uplink.
	uplinkErrorSigma = 0.1
	// A last session is a permanent departure if the trace continues for minPermanentAbsence.
	minPermanentAbsence = 14 * day
)

// peer is a peer's true state. Shards only read it.
type peer struct {
	// These delimit the current session, or the last one.
	onlineSince, onlineUntil time.Duration
	// leftAt is the time of the permanent departure, or 0.
	leftAt time.Duration
	// These are in bytes per second.
	uplink, readRate, idleRate float64
	budget                     trafficBudget
	// usedBytes includes staged transfers.
	usedBytes   int64
	computerID  uint64
	nextSession int32
	// uplinkUnits is the uplink, from 1 to requiredUplinkUnits.
	uplinkUnits       int32
	hasMeasuredUplink bool
	isOnline          bool
	isSeenOnline      bool
	// isStable is decided in hindsight, and isReportedStable by what a coordinator knows.
	isStable, isReportedStable bool
	exceededQuota              bool
}

// change is a transition of a peer, either a true one or one that the policy has observed.
type change struct {
	time                time.Duration
	peer                policy.PeerIndex
	isOnline            bool
	isWiped, wasExpired bool
}

type simulation struct {
	options    Options
	trace      *trace.Trace
	population *policy.Population
	peers      []peer
	shards     []*shard
	random     *rand.Rand

	// Uploads begin at start. All times are whole hours.
	start, fillEnd, end time.Duration
	now                 time.Duration
	memberCount         int
	finalVolumeCount    int
	stepCount           int
	// storedBytes is the size of all volumes, without their copies.
	storedBytes       int64
	capacityUpdatedAt time.Duration

	events []trace.Event
	// undetected holds the departures that the policy has yet to observe, in order of time.
	undetected []change
	// trueChanges and seenChanges are those of the current step.
	trueChanges, seenChanges []change

	cappedPeers      []policy.PeerIndex
	budgetsUpdatedAt time.Duration

	// transferQueue is reused between steps.
	transferQueue []queuedTransfer

	router   readRouter
	recorder recorder
}

// Run simulates the trace. It returns early only if ctx ends.
func Run(ctx context.Context, source *trace.Trace, options Options) (*Report, error) {
	s, err := newSimulation(source, options)
	if err != nil {
		return nil, err
	}
	for s.now < s.end {
		s.runStep()
		if s.now%time.Hour != 0 {
			continue
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if s.now%(10*day) == 0 {
			options.Logger.Info("simulating", "day", int(s.now/day), "days", int(s.end/day))
		}
	}
	return s.buildReport(), nil
}

func newSimulation(source *trace.Trace, options Options) (*simulation, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	modified, outagePeerCount, err := options.Scenario.apply(source, options.Seed)
	if err != nil {
		return nil, err
	}
	s := &simulation{
		options: options, trace: modified, population: policy.NewPopulation(options.getPolicySettings()),
		random: rand.New(rand.NewPCG(options.Seed, 0x7265_6164)), memberCount: countMembers(source),
		// The last sessions of a recorded trace end with its last probe round, which is not a departure.
		start: convertDays(options.WarmupDays).Round(time.Hour), end: (source.Duration - time.Hour).Truncate(time.Hour),
	}
	if options.EndDay > 0 && options.EndDay <= int(s.end/day) {
		s.end = time.Duration(options.EndDay) * day
	}
	if s.end-s.start < 2*time.Hour {
		return nil, fmt.Errorf("warm-up days is %v; expected at least 3 hours less than the trace's %.2f days", options.WarmupDays, source.Duration.Hours()/24)
	}
	s.fillEnd = s.start + max(min(maxFillDuration, (s.end-s.start)/4).Truncate(time.Hour), time.Hour)
	volumeCount := math.Ceil(float64(s.memberCount) * float64(options.BytesPerPeer) / float64(options.VolumeBytes))
	if options.PreloadedVolumeCount > 0 {
		volumeCount, s.fillEnd = float64(options.PreloadedVolumeCount), s.start
	}
	if volumeCount > maxVolumeCount {
		return nil, fmt.Errorf("%d members of %d bytes need %.0f volumes; expected at most %d", s.memberCount, options.BytesPerPeer, volumeCount, maxVolumeCount)
	}
	s.finalVolumeCount, s.events = int(volumeCount), modified.ListEvents()
	for _, p := range modified.Peers {
		if index := s.population.AddPeer(s.convertPeer(len(s.peers))); p.MonthlyTrafficBytes > 0 {
			s.cappedPeers = append(s.cappedPeers, index)
		}
		state := peer{uplink: float64(max(p.UplinkBytesPerSecond, 1)), budget: trafficBudget{sustainedRate: float64(computeSustainedRate(p.MonthlyTrafficBytes))}}
		if count := len(p.Sessions); count > 0 && p.Sessions[count-1].End+minPermanentAbsence <= source.Duration {
			state.leftAt = p.Sessions[count-1].End
		}
		state.computerID = options.ComputerIDs[p.ID]
		state.idleRate, state.uplinkUnits = state.uplink, computeUplinkUnits(state.uplink)
		s.peers = append(s.peers, state)
		s.reportSpace(policy.PeerIndex(len(s.peers) - 1))
	}
	s.router = readRouter{weights: make([]float64, len(s.peers)), demands: make([]float64, len(s.peers))}
	if options.ShardCount == 0 {
		s.options.ShardCount = min(max(s.memberCount/1000, 4), 32)
	}
	for index := range s.options.ShardCount {
		s.shards = append(s.shards, newShard(s, index))
	}
	s.recorder.ranking = s.rankPeers()
	s.prepareOutageReports(outagePeerCount)
	return s, nil
}

func (s *simulation) convertPeer(index int) policy.PeerSpec {
	p := &s.trace.Peers[index]
	return policy.PeerSpec{
		ComputerID:      s.options.ComputerIDs[p.ID],
		TimeZoneMinutes: p.TimeZoneMinutes, HasTimeZone: p.HasTimeZone, Network: p.ISP, CapacityBytes: p.CapacityBytes,
		UplinkBytesPerSecond: computeSustainedRate(p.MonthlyTrafficBytes),
	}
}

func computeUplinkUnits(uplink float64) int32 {
	return int32(min(max(uplink/uplinkUnit, 1), requiredUplinkUnits))
}

// reportUplinks gives the policy the measurement of each online peer that has none yet.
func (s *simulation) reportUplinks() {
	for index := range s.peers {
		if p := &s.peers[index]; p.isOnline && !p.hasMeasuredUplink {
			spec := s.convertPeer(index)
			spec.MeasuredUplinkBytesPerSecond = int64(math.Ceil(p.uplink * math.Exp(uplinkErrorSigma*s.random.NormFloat64())))
			s.population.UpdatePeer(policy.PeerIndex(index), spec)
			p.hasMeasuredUplink = true
		}
	}
}

// countMembers returns the largest number of peers that are between their first and last sessions at one time.
func countMembers(source *trace.Trace) (largest int) {
	var starts, ends []time.Duration
	for _, p := range source.Peers {
		if len(p.Sessions) > 0 {
			starts, ends = append(starts, p.Sessions[0].Start), append(ends, p.Sessions[len(p.Sessions)-1].End)
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	for index, start := range starts {
		endedCount, _ := slices.BinarySearch(ends, start+1)
		largest = max(largest, index+1-endedCount)
	}
	return largest
}

// runStep advances by one step, lets each shard react, and then runs the transfers through the next step.
func (s *simulation) runStep() {
	s.advanceTo(s.now + s.options.Step)
	s.advanceTransfers(s.options.Step)
}

// advanceTo applies the trace up to now, and lets each shard react.
func (s *simulation) advanceTo(now time.Duration) {
	s.now = now
	s.applyEvents()
	if s.now%time.Hour == 0 {
		s.reportUplinks()
		s.updateCapacity()
	}
	if s.now <= s.start {
		return
	}
	s.runShards((*shard).applyChanges)
	s.runShardsInTurn((*shard).mergeLoads)
	s.runShardsInTurn((*shard).uploadVolumes)
	s.runShards((*shard).planRepairs)
	s.runShardsInTurn((*shard).startRepairs)
	s.stepCount++
	s.updateBudgets()
	s.recordStep()
	if s.now%time.Hour == 0 {
		s.markStablePeers()
		s.markReportedStablePeers()
		s.sampleReads()
		s.recordHour()
	}
}

// runShards calls function for every shard, and returns when all calls have returned.
func (s *simulation) runShards(function func(*shard)) {
	if s.options.IsSerial || runtime.GOMAXPROCS(0) == 1 {
		for _, current := range s.shards {
			function(current)
		}
		return
	}
	var group sync.WaitGroup
	for _, current := range s.shards[1:] {
		group.Go(func() { function(current) })
	}
	function(s.shards[0])
	group.Wait()
}

// runShardsInTurn is runShards for a function that changes the disks. The first shard rotates, so that none gets all free space.
func (s *simulation) runShardsInTurn(function func(*shard)) {
	for offset := range s.shards {
		function(s.shards[(offset+s.stepCount)%len(s.shards)])
	}
}

// applyEvents applies the trace up to now to the peers and to the policy's population.
func (s *simulation) applyEvents() {
	s.trueChanges, s.seenChanges = s.trueChanges[:0], s.seenChanges[:0]
	for ; len(s.events) > 0 && s.events[0].Time <= s.now; s.events = s.events[1:] {
		event := s.events[0]
		s.detectDepartures(event.Time)
		p, current := &s.peers[event.Peer], change{time: event.Time, peer: policy.PeerIndex(event.Peer), isOnline: event.Online, isWiped: event.Wiped}
		p.isOnline, s.trueChanges = event.Online, append(s.trueChanges, current)
		if !event.Online {
			if share := s.options.InstantDetectionShare; share > 0 && s.random.Float64() < share {
				s.observeDeparture(current, event.Time)
			} else {
				s.undetected = append(s.undetected, current)
			}
			continue
		}
		p.onlineSince, p.onlineUntil = event.Time, s.trace.Peers[event.Peer].Sessions[p.nextSession].End
		p.nextSession++
		if event.Wiped && p.usedBytes > 0 {
			s.population.Advance(event.Time)
			s.population.NoteLostDisk(current.peer)
		}
		if !p.isSeenOnline {
			s.population.Advance(event.Time)
			current.wasExpired = s.population.Classify(current.peer) == policy.StateExpired
			s.population.Observe(current.peer, policy.Online, event.Time)
			p.isSeenOnline, s.seenChanges = true, append(s.seenChanges, current)
		}
	}
	s.detectDepartures(s.now)
	s.population.Advance(s.now)
}

// detectDepartures reports to the policy each absence that has lasted for the detection delay by now.
func (s *simulation) detectDepartures(now time.Duration) {
	for ; len(s.undetected) > 0 && s.undetected[0].time+s.options.DetectionDelay <= now; s.undetected = s.undetected[1:] {
		departure := s.undetected[0]
		if p := &s.peers[departure.peer]; !p.isOnline && p.onlineUntil == departure.time {
			s.observeDeparture(departure, departure.time+s.options.DetectionDelay)
		}
	}
}

func (s *simulation) observeDeparture(departure change, now time.Duration) {
	s.population.Observe(departure.peer, policy.Offline, now)
	s.peers[departure.peer].isSeenOnline, s.seenChanges = false, append(s.seenChanges, departure)
}

// countDueVolumes returns the number of volumes that clients have tried to upload by now.
func (s *simulation) countDueVolumes() int {
	growth := float64(s.memberCount) * float64(s.options.GrowthBytesPerPeerDay) * max(float64(s.now-s.fillEnd), 0) / float64(day)
	return s.countArchiveVolumes() + int(min(growth/float64(s.options.VolumeBytes), maxVolumeCount))
}

// countArchiveVolumes is countDueVolumes without GrowthBytesPerPeerDay.
func (s *simulation) countArchiveVolumes() int {
	if s.fillEnd == s.start {
		return s.finalVolumeCount
	}
	share := fillShare * min(float64(s.now-s.start)/float64(s.fillEnd-s.start), 1)
	share += (1 - fillShare) * max(float64(s.now-s.fillEnd), 0) / float64(s.end-s.fillEnd)
	return int(math.Round(share * float64(s.finalVolumeCount)))
}

// computeRepairRate returns the bytes per second that reads leave to the transfer of a volume with reachableCount copies.
func (p *peer) computeRepairRate(reachableCount int16) float64 {
	if reachableCount <= 1 {
		return max(p.uplink-p.readRate, lastCopyShare*p.uplink)
	}
	return max(p.uplink-p.readRate, minRepairShare*p.uplink)
}

// queuedTransfer is a transfer in its source's order.
type queuedTransfer struct {
	*transfer
	owner          *shard
	reachableCount int16
}

// advanceTransfers runs the transfers for length. Those from one source get what reads leave of its uplink in the
// order of its gateway: fewest reachable copies first, and then the earliest.
func (s *simulation) advanceTransfers(length time.Duration) {
	s.transferQueue = s.transferQueue[:0]
	for _, current := range s.shards {
		for index := range current.transfers {
			t := &current.transfers[index]
			s.transferQueue = append(s.transferQueue, queuedTransfer{t, current, current.counters[t.plan.VolumeID].reachableCount})
		}
	}
	slices.SortStableFunc(s.transferQueue, func(a, b queuedTransfer) int {
		return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.reachableCount, b.reachableCount), cmp.Compare(a.startTime, b.startTime))
	})
	var busySeconds float64
	for index, t := range s.transferQueue {
		if index == 0 || t.source != s.transferQueue[index-1].source {
			busySeconds = 0
		}
		source := &s.peers[t.source]
		rate := source.computeRepairRate(t.reachableCount)
		end := min(s.now+length, source.onlineUntil, s.peers[t.plan.Destination].onlineUntil)
		sentBytes := min(rate*max((end-s.now).Seconds()-busySeconds, 0), t.remainingBytes)
		busySeconds += sentBytes / rate
		t.remainingBytes -= sentBytes
		source.budget.spentBytes += sentBytes
		t.owner.totals.repairBytes += sentBytes
		t.owner.totals.extraBytes += sentBytes * float64(len(t.extras))
	}
}
