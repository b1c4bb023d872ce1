package simulate

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

var (
	hostileSeedCount = flag.Uint64("seeds", 12, "number of seeds of the hostile churn test")
	firstHostileSeed = flag.Uint64("first-seed", 0, "first seed of the hostile churn test")
)

const (
	// maxLastCopyWait is the time that a file may spend with one copy, beyond what its source needs to send its last copies.
	maxLastCopyWait = 10 * time.Minute
	// planningInterval is the longest time for which a shard leader postpones a plan.
	planningInterval = time.Second
)

type volumeKey struct {
	shard int
	id    int32
}

// lastCopy identifies a volume's last copy. If the volume gains a holder and loses it again, its source has another to send.
type lastCopy struct {
	volumeKey
	latestHolder policy.PeerIndex
}

// lastCopyWait is a period in which a volume has had one online holder, a possible destination and a free slot.
type lastCopyWait struct {
	source policy.PeerIndex
	start  time.Duration
	// lastCopies has all of the source's last copies in that period. wastedBytes is what it sent of them to peers that then departed.
	lastCopies  map[lastCopy]bool
	wastedBytes float64
}

// lastCopyOracle knows the true sessions, disks and uplinks. It asks the policy nothing.
type lastCopyOracle struct {
	*simulation
	waits     map[volumeKey]*lastCopyWait
	waitCount int
}

func (s *simulation) isOnline(index policy.PeerIndex) bool { return s.peers[index].isOnline }

// countOnlineComputers returns the true number for a volume.
func (h *shard) countOnlineComputers(id int32) int {
	if len(h.simulation.options.ComputerIDs) == 0 {
		return int(h.counters[id].onlineCount)
	}
	return h.simulation.countComputers(h.volumes[id].holders, h.simulation.isOnline)
}

// countPossibleCopies returns the volume's free slots, or 0 without a destination on a further computer that keeps keptFreeShare.
func countPossibleCopies(s *simulation, holders []policy.PeerIndex, keptFreeShare float64) int {
	settings := s.options.Settings
	freeCount := settings.Target + settings.Spare
	for _, holder := range holders {
		if p := &s.peers[holder]; p.isOnline || s.now-p.onlineUntil < settings.DepartureTimeout+s.options.DetectionDelay {
			freeCount--
		}
	}
	for index := range policy.PeerIndex(len(s.peers)) {
		isSibling := func(holder policy.PeerIndex) bool { return s.isOnline(holder) && s.isSameComputer(holder, index) }
		if s.isOnline(index) && hasRoom(s, index, keptFreeShare) && !slices.ContainsFunc(holders, isSibling) {
			return freeCount
		}
	}
	return 0
}

// checkWaits fails if a volume has waited too long. A volume is lost only through its last copy, so that covers the losses too.
func (o *lastCopyOracle) checkWaits() error {
	waits, bySource := map[volumeKey]*lastCopyWait{}, map[policy.PeerIndex][]lastCopy{}
	for _, h := range o.shards {
		for id := range int32(len(h.counters)) {
			if h.countOnlineComputers(id) != 1 {
				continue
			}
			if holders := h.volumes[id].holders; countPossibleCopies(o.simulation, holders, 0) > 0 {
				source := o.findSlowestDrive(holders[slices.IndexFunc(holders, o.isOnline)])
				bySource[source] = append(bySource[source], lastCopy{volumeKey{h.index, id}, holders[len(holders)-1]})
			}
		}
	}
	for source, lastCopies := range bySource {
		for _, current := range lastCopies {
			wait := o.waits[current.volumeKey]
			if wait == nil || wait.source != source || o.peers[source].onlineSince > wait.start {
				wait = &lastCopyWait{source: source, start: o.now, lastCopies: map[lastCopy]bool{}}
				o.waitCount++
			}
			waits[current.volumeKey] = wait
			for _, other := range lastCopies {
				wait.lastCopies[other] = true
			}
			sendTime := o.computeSendTime(source, float64(len(wait.lastCopies))*float64(o.options.VolumeBytes)+wait.wastedBytes)
			if o.now-wait.start > maxLastCopyWait+sendTime {
				return fmt.Errorf("at %v, volume %d of shard %d has had its only online copy on peer %d for %v; that peer needs %v for its %d last copies",
					o.now, current.id, current.shard, source, o.now-wait.start, sendTime.Round(time.Second), len(wait.lastCopies))
			}
		}
	}
	o.waits = waits
	return nil
}

// findSlowestDrive returns the online peer that stands for a peer's computer.
func (o *lastCopyOracle) findSlowestDrive(index policy.PeerIndex) policy.PeerIndex {
	for other := policy.PeerIndex(0); o.peers[index].computerID != 0 && int(other) < len(o.peers); other++ {
		if o.isOnline(other) && o.isSameComputer(index, other) && o.peers[other].uplink < o.peers[index].uplink {
			index = other
		}
	}
	return index
}

// computeSendTime allows for the half of the uplink that readers may take.
func (o *lastCopyOracle) computeSendTime(source policy.PeerIndex, bytes float64) time.Duration {
	if o.options.ReadBytesPerSecond > 0 {
		bytes *= 2
	}
	return time.Duration(bytes / o.peers[source].uplink * float64(time.Second))
}

// runTransfers returns the time for which it has run them. That ends with the first last copy, because a shard leader then plans again.
func (o *lastCopyOracle) runTransfers() (length time.Duration) {
	var lastCopyTransfers []*transfer
	length = o.options.Step - o.now%o.options.Step
	for _, h := range o.shards {
		for index := range h.transfers {
			if t := &h.transfers[index]; o.waits[volumeKey{h.index, int32(t.plan.VolumeID)}] != nil {
				lastCopyTransfers = append(lastCopyTransfers, t)
				length = min(length, o.computeSendTime(t.source, t.remainingBytes).Truncate(planningInterval)+planningInterval)
			}
		}
	}
	o.advanceTransfers(length)
	for _, t := range lastCopyTransfers {
		if destination := &o.peers[t.plan.Destination]; t.remainingBytes > 0 && destination.isOnline && destination.onlineUntil <= o.now+length {
			for _, wait := range o.waits {
				if o.isSameComputer(wait.source, t.source) {
					wait.wastedBytes += float64(t.plan.Bytes) - t.remainingBytes
				}
			}
		}
	}
	return length
}

// twoCopyOracle checks the manual's bounds on the wait with two copies, from the trace alone.
type twoCopyOracle struct {
	*simulation
	// overdueTimes has the time since which each volume has been beyond a bound, while its shard had no transfer.
	overdueTimes map[volumeKey]time.Duration
	// longestAbsences has each peer's two longest absences, longest first.
	longestAbsences map[policy.PeerIndex][2]time.Duration
}

func (o *twoCopyOracle) recordAbsences() {
	for _, current := range o.trueChanges {
		sessions := o.trace.Peers[current.peer].Sessions[:o.peers[current.peer].nextSession]
		if index := slices.IndexFunc(sessions, func(session trace.Session) bool { return session.Start == current.time }); current.isOnline && index > 0 {
			longest, absence := o.longestAbsences[current.peer], current.time-sessions[index-1].End
			o.longestAbsences[current.peer] = [2]time.Duration{max(longest[0], absence), max(longest[1], min(longest[0], absence))}
		}
	}
}

func (o *twoCopyOracle) mayWait(holders []policy.PeerIndex) bool {
	ordinaryCount := o.countComputers(holders, func(holder policy.PeerIndex) bool {
		return o.isOnline(holder) || o.now-o.peers[holder].onlineUntil < o.longestAbsences[holder][1]*3/2
	})
	hasRecentDeparture := slices.ContainsFunc(holders, func(holder policy.PeerIndex) bool {
		return !o.isOnline(holder) && o.now-o.peers[holder].onlineUntil < 12*time.Hour
	})
	return hasRecentDeparture && ordinaryCount >= o.options.Settings.Floor
}

func (o *twoCopyOracle) checkWaits() error {
	o.recordAbsences()
	overdueTimes := map[volumeKey]time.Duration{}
	for _, h := range o.shards {
		for id := 0; id < len(h.counters) && len(h.transfers) == 0; id++ {
			// The last slot is reserved for a last copy.
			if holders := h.volumes[id].holders; h.countOnlineComputers(int32(id)) != 2 || o.mayWait(holders) ||
				countPossibleCopies(o.simulation, holders, 0.05) < 2 {
				continue
			}
			key := volumeKey{h.index, int32(id)}
			if overdueTimes[key] = cmp.Or(o.overdueTimes[key], o.now); o.now-overdueTimes[key] > maxLastCopyWait {
				return fmt.Errorf("at %v, volume %d of idle shard %d has waited with two online copies for %v beyond its bound", o.now, id, h.index, o.now-overdueTimes[key])
			}
		}
	}
	o.overdueTimes = overdueTimes
	return nil
}

func runHostileSeed(t *testing.T, seed uint64, drawsResources bool) {
	random := rand.New(rand.NewPCG(seed, 0))
	source, uploadTime := generateHostileTrace(random)
	options := NewDefaultOptions()
	options.Seed, options.WarmupDays, options.IsSerial, options.ReadBytesPerSecond = seed, uploadTime.Hours()/24, true, 0
	options.ShardCount, options.PreloadedVolumeCount = []int{1, 4, 84, 84}[random.IntN(4)], 84+random.IntN(400)
	options.VolumeBytes = 1 << (20 + 2*random.IntN(5))
	if drawsResources {
		drawHostileResources(random, source, &options)
	}
	s, err := newSimulation(source, options)
	testutil.RequireNoError(t, err)
	uploads := uploadOracle{simulation: s}
	oracle, twoCopies := lastCopyOracle{simulation: s}, twoCopyOracle{simulation: s, longestAbsences: map[policy.PeerIndex][2]time.Duration{}}
	for s.now < s.start {
		s.advanceTo(s.now + time.Hour)
		twoCopies.recordAbsences()
	}
	for s.now < s.end {
		s.advanceTo(s.now + oracle.runTransfers())
		testutil.RequireNoError(t, uploads.checkUploads())
		testutil.RequireNoError(t, oracle.checkWaits())
		testutil.RequireNoError(t, twoCopies.checkWaits())
	}
	t.Logf("%d peers, %d shards, volumes of %d bytes, %d waits with one copy, %d refusals for space",
		len(source.Peers), options.ShardCount, options.VolumeBytes, oracle.waitCount, uploads.fullCount)
}

// The source of a repair returns with an empty disk, and then has last copies while a slow peer continues that repair.
func TestLastCopyDoesNotWaitForTransferOfAnotherSource(t *testing.T) {
	t.Parallel()
	runHostileSeed(t, 100196, false)
}

func TestWaitsAreBoundedUnderHostileChurn(t *testing.T) {
	t.Parallel()
	for seed := *firstHostileSeed; seed < *firstHostileSeed+*hostileSeedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			runHostileSeed(t, seed, true)
		})
	}
}
