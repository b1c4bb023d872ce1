package simulate

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/policy"
)

// volume is one volume's record. Its counters are separate, because every arrival and departure updates them.
type volume struct {
	holders []policy.PeerIndex
	// belowFloorSince is valid while needsRepair is set.
	belowFloorSince time.Duration
	isTransferring  bool
	backoff         policy.RepairBackoff
	// maxCopyCount is the largest number of copies that have existed at once.
	maxCopyCount int16
}

type volumeCounters struct {
	// onlineCount is the true number of online holders, and reachableCount the number of computers that the policy sees.
	onlineCount, reachableCount int16
	// onlineUplinkUnits is the sum of the online holders' uplinkUnits.
	onlineUplinkUnits int32
	// needsRepair is set from startBelow reachable copies to stopAt. isQueued is set while the volume is in repairQueue.
	needsRepair, isQueued bool
	// dueStep is the step at which the policy must see the volume again, if no holder changes before it.
	dueStep int32
}

type loadChange struct {
	peer        policy.PeerIndex
	volumeCount int32
}

// totals are sums over a period.
type totals struct {
	// These are integrals of numbers of volumes over seconds.
	storedSeconds, unavailableSeconds, lowUplinkSeconds float64
	// repairBytes is what sources sent, and extraBytes what gateways wrote of that to extra destinations.
	repairBytes, extraBytes float64
	// breakdown is in bytes.
	breakdown                        RepairBreakdown
	uploadedVolumes, initialCopies   int
	startedRepairs, completedRepairs int
}

func (t *totals) add(other *totals) {
	t.storedSeconds += other.storedSeconds
	t.unavailableSeconds += other.unavailableSeconds
	t.lowUplinkSeconds += other.lowUplinkSeconds
	t.repairBytes += other.repairBytes
	t.extraBytes += other.extraBytes
	t.breakdown.addScaled(&other.breakdown, 1)
	t.uploadedVolumes += other.uploadedVolumes
	t.initialCopies += other.initialCopies
	t.startedRepairs += other.startedRepairs
	t.completedRepairs += other.completedRepairs
}

// shard does what a shard leader does, for volumes whose files all have the same holders.
type shard struct {
	simulation *simulation
	index      int
	planner    *policy.Planner
	random     *rand.Rand
	settings   policy.Settings
	// The policy sees a volume from when it has fewer than startBelow reachable copies until it has stopAt.
	startBelow, stopAt int16

	volumes       []volume
	counters      []volumeCounters
	volumesByPeer [][]int32
	repairQueue   []int32
	transfers     []transfer
	rejoining     []rejoiningHolder
	loadChanges   []loadChange
	// waitingByStep lists the volumes by their dueStep. Entries for an earlier dueStep are not removed.
	waitingByStep map[int32][]int32

	unavailableCount, lowUplinkCount, refusedCount int
	integratedUntil                                time.Duration
	maxCountedCopies                               int
	// fullCount is the part of refusedCount whose cause was the capacity.
	fullCount int
	// overLimitVolumes holds the volumes that were over the limit with one reachable copy.
	overLimitVolumes map[int32]bool
	// totals covers the time since the previous step was recorded.
	totals totals

	// candidates and plans are those of the current step.
	candidates []policy.Volume
	plans      []policy.Transfer
}

func newShard(s *simulation, index int) *shard {
	shardCount := s.options.ShardCount
	startBelow, stopAt := s.options.Settings.GetRepairRange()
	h := &shard{
		simulation: s, index: index, settings: s.options.Settings, startBelow: int16(startBelow), stopAt: int16(stopAt),
		planner:       policy.NewPlanner(s.population, s.options.Seed*uint64(shardCount)+uint64(index), shardCount),
		random:        rand.New(rand.NewPCG(s.options.Seed, uint64(index))),
		volumesByPeer: make([][]int32, len(s.peers)), overLimitVolumes: map[int32]bool{}, integratedUntil: s.start,
		waitingByStep: map[int32][]int32{},
	}
	h.planner.DisablePlanLimit()
	return h
}

// applyChanges ends the transfers of the last step, and applies the current one's arrivals and departures.
func (h *shard) applyChanges() {
	s := h.simulation
	h.completeTransfers()
	for _, current := range s.trueChanges {
		h.applyTrueChange(current)
	}
	h.integrateTotals(s.now)
	for _, current := range s.seenChanges {
		h.applySeenChange(current)
	}
	for _, current := range s.trueChanges {
		if current.isWiped {
			h.removeWipedHolder(current.peer)
		}
	}
	for _, current := range s.seenChanges {
		if current.isOnline && (current.wasExpired || h.settings.Name == policy.NameEager) {
			h.reconcileHolder(current.peer)
		}
	}
	h.cancelTransfers()
	h.rejoinHolders()
}

func (h *shard) integrateTotals(now time.Duration) {
	seconds := (now - h.integratedUntil).Seconds()
	h.totals.storedSeconds += seconds * float64(len(h.volumes))
	h.totals.unavailableSeconds += seconds * float64(h.unavailableCount)
	h.totals.lowUplinkSeconds += seconds * float64(h.lowUplinkCount)
	h.integratedUntil = now
}

// getDelta returns the change in the number of online holders of the peer's volumes.
func (c change) getDelta() int16 {
	if c.isOnline {
		return 1
	}
	return -1
}

func (h *shard) applyTrueChange(current change) {
	h.integrateTotals(current.time)
	s, volumeIDs := h.simulation, h.volumesByPeer[current.peer]
	h.adjustOnlineCounts(current.peer, current.getDelta(), volumeIDs...)
	if current.isWiped || !current.isOnline && current.time == s.peers[current.peer].leftAt {
		h.totals.breakdown.Destroyed += float64(len(volumeIDs)) * float64(s.options.VolumeBytes)
	}
}

// adjustOnlineCounts adds or removes one online holder of each volume.
func (h *shard) adjustOnlineCounts(index policy.PeerIndex, delta int16, volumeIDs ...int32) {
	uplinkDelta := int32(delta) * h.simulation.peers[index].uplinkUnits
	for _, id := range volumeIDs {
		counters := &h.counters[id]
		h.adjustShortageCounts(counters, -1)
		counters.onlineCount += delta
		counters.onlineUplinkUnits += uplinkDelta
		h.adjustShortageCounts(counters, 1)
	}
}

func (h *shard) adjustShortageCounts(counters *volumeCounters, delta int) {
	if counters.onlineUplinkUnits < requiredUplinkUnits {
		if h.lowUplinkCount += delta; counters.onlineCount == 0 {
			h.unavailableCount += delta
		}
	}
}

func (h *shard) applySeenChange(current change) {
	for _, id := range h.volumesByPeer[current.peer] {
		h.adjustReachableCount(id, current.getDelta())
	}
}

func (h *shard) adjustReachableCount(id int32, delta int16) {
	counters := &h.counters[id]
	if counters.reachableCount += delta; len(h.simulation.options.ComputerIDs) > 0 {
		counters.reachableCount = int16(h.simulation.countComputers(h.volumes[id].holders, h.simulation.isSeenOnline))
	}
	if counters.reachableCount < h.startBelow && !counters.needsRepair {
		counters.needsRepair, h.volumes[id].belowFloorSince = true, h.simulation.now
	}
	h.queueVolume(id)
}

// queueVolume has the next planning round consider the volume, if it needs repair.
func (h *shard) queueVolume(id int32) {
	if counters := &h.counters[id]; counters.needsRepair && !counters.isQueued {
		counters.isQueued, h.repairQueue = true, append(h.repairQueue, id)
	}
}

func (h *shard) addLoad(index policy.PeerIndex, volumeCount int32) {
	h.planner.AddLoad(index, int64(volumeCount)*h.simulation.options.VolumeBytes)
	h.loadChanges = append(h.loadChanges, loadChange{index, volumeCount})
}

func (h *shard) linkHolder(id int32, index policy.PeerIndex) {
	h.volumes[id].holders = append(h.volumes[id].holders, index)
	h.volumesByPeer[index] = append(h.volumesByPeer[index], id)
}

func (h *shard) removeHolder(id int32, index policy.PeerIndex) {
	h.volumes[id].holders = slices.DeleteFunc(h.volumes[id].holders, func(other policy.PeerIndex) bool { return other == index })
	h.volumesByPeer[index] = slices.DeleteFunc(h.volumesByPeer[index], func(other int32) bool { return other == id })
	h.addLoad(index, -1)
	p := &h.simulation.peers[index]
	if p.isOnline {
		h.adjustOnlineCounts(index, -1, id)
	}
	if p.isSeenOnline {
		h.adjustReachableCount(id, -1)
	}
}

func (h *shard) removeWipedHolder(index policy.PeerIndex) {
	for _, id := range slices.Clone(h.volumesByPeer[index]) {
		h.removeHolder(id, index)
	}
}

// uploadVolumes creates this shard's part of the volumes that are due. A refused volume is not retried.
func (h *shard) uploadVolumes() {
	s := h.simulation
	dueCount := (s.countDueVolumes() + len(s.shards) - 1 - h.index) / len(s.shards)
	for len(h.volumes)+h.refusedCount < dueCount {
		if s.isFull() {
			h.fullCount += dueCount - len(h.volumes) - h.refusedCount
			h.refusedCount = dueCount - len(h.volumes)
			return
		}
		holders, err := h.planner.SelectHolders(s.options.VolumeBytes)
		if err != nil {
			h.refusedCount++
			continue
		}
		id := int32(len(h.volumes))
		h.volumes, h.counters = append(h.volumes, volume{}), append(h.counters, volumeCounters{})
		h.unavailableCount++
		h.lowUplinkCount++
		for _, index := range holders {
			h.linkHolder(id, index)
			h.addLoad(index, 1)
			if s.peers[index].isOnline {
				h.adjustOnlineCounts(index, 1, id)
			}
		}
		h.adjustReachableCount(id, int16(len(holders)))
		h.recordCopyCount(id)
		h.mergeLoads()
		s.storedBytes += s.options.VolumeBytes
		h.totals.uploadedVolumes++
		h.totals.initialCopies += len(holders)
		h.maxCountedCopies = max(h.maxCountedCopies, len(holders))
	}
}

// countCopies returns the number of the volume's copies on online and departed peers.
func (h *shard) countCopies(id int32) (count int) {
	for _, index := range h.volumes[id].holders {
		if h.simulation.population.Classify(index) != policy.StateExpired {
			count++
		}
	}
	return count
}
