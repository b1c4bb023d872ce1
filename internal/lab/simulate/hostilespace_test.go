package simulate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

// drawHostileResources gives about half of the seeds each of saturating readers, full disks and shared computers.
func drawHostileResources(random *rand.Rand, source *trace.Trace, options *Options) {
	options.MaxExtraDestinations = []int{0, policy.MaxExtraDestinations}[random.IntN(2)]
	if random.IntN(2) == 0 {
		options.ReadBytesPerSecond = 100e6 // That is four times the fastest uplink.
	}
	if random.IntN(2) == 0 {
		// The first uploads alone would fill from a third to all of the first peers' disks, and as many follow.
		firstCount := 0
		for _, p := range source.Peers {
			if len(p.Sessions) > 0 && p.Sessions[0].Start < day {
				firstCount++
			}
		}
		archiveBytes := float64(options.PreloadedVolumeCount) * float64(options.VolumeBytes)
		meanBytes := archiveBytes * float64(options.Settings.Target) / float64(max(firstCount, 1)) * (1 + 2*random.Float64())
		spread := []float64{0, 0.8}[random.IntN(2)]
		for index := range source.Peers {
			source.Peers[index].CapacityBytes = int64(meanBytes * (1 + spread*(2*random.Float64()-1)))
		}
		options.GrowthBytesPerPeerDay = int64(archiveBytes / float64(max(countMembers(source), 1)) / hostileDuration.Hours() * 24)
	}
	if random.IntN(2) == 0 {
		shareComputers(random, source, options)
	}
}

// shareComputers makes computers of up to seven peers. Each has the sessions of its first peer, or one drive fails by itself.
func shareComputers(random *rand.Rand, source *trace.Trace, options *Options) {
	options.ComputerIDs = map[string]uint64{}
	for first := 0; first < len(source.Peers); first += 1 + random.IntN(8) {
		host := &source.Peers[first]
		for end := min(first+random.IntN(7), len(source.Peers)-1); first < end; first++ {
			drive := &source.Peers[first+1]
			options.ComputerIDs[host.ID] = uint64(end + 1)
			options.ComputerIDs[drive.ID], drive.TimeZoneMinutes, drive.ISP = uint64(end+1), host.TimeZoneMinutes, host.ISP
			if random.IntN(4) > 0 {
				drive.Sessions = slices.Clone(host.Sessions)
			}
		}
	}
}

// hasRoom reports whether a volume leaves keptFreeShare of a peer's disk.
func hasRoom(s *simulation, index policy.PeerIndex, keptFreeShare float64) bool {
	capacity := s.trace.Peers[index].CapacityBytes
	return float64(capacity-s.peers[index].usedBytes-s.options.VolumeBytes) > keptFreeShare*float64(capacity)
}

// uploadOracle checks the manual's capacity from the trace and the disks alone.
type uploadOracle struct {
	*simulation
	// volumeCounts has each shard's, and fullCount the sum of their refusals for space, at the last check.
	volumeCounts []int
	fullCount    int
}

// countFittingCopies returns how many copies of storedBytes fit on the peers that joined before joinTime and were online within
// maxAbsence, and how many of those could hold them all.
func (o *uploadOracle) countFittingCopies(storedBytes int64, joinTime, maxAbsence time.Duration) (copyCount float64, largeCount int) {
	for index, p := range o.trace.Peers {
		if state := &o.peers[index]; state.nextSession > 0 && p.Sessions[0].Start <= joinTime && o.now-state.onlineUntil < maxAbsence {
			share := 0.925 * float64(p.CapacityBytes) / float64(storedBytes)
			if copyCount += min(share, 1); share >= 1 {
				largeCount++
			}
		}
	}
	return copyCount, largeCount
}

// checkUploads checks the uploads and refusals since the last call. An upload may be accepted by an hour-old capacity.
func (o *uploadOracle) checkUploads() error {
	settings, isAccepted, fullCount := o.options.Settings, false, 0
	o.volumeCounts = append(o.volumeCounts, make([]int, len(o.shards)-len(o.volumeCounts))...)
	for _, h := range o.shards {
		for id := o.volumeCounts[h.index]; id < len(h.volumes); id++ {
			isAccepted = true
			if holders := h.volumes[id].holders; len(holders) < settings.Target && o.hasUploadCandidate(holders) {
				return fmt.Errorf("at %v, an upload got %d copies, although another peer has room", o.now, len(holders))
			}
		}
		o.volumeCounts[h.index], fullCount = len(h.volumes), fullCount+h.fullCount
	}
	storedBytes := int64(o.countVolumes()) * o.options.VolumeBytes
	if isAccepted {
		copyCount, largeCount := o.countFittingCopies(storedBytes, o.now, settings.DepartureTimeout+2*time.Hour)
		// With fewer than three recent peers, only their own space limits the uploads.
		recentCount, _ := o.countFittingCopies(1, o.now-time.Hour, 23*time.Hour)
		if 0.7*copyCount < float64(settings.Target) && largeCount < policy.RequiredGroupCount && recentCount >= policy.RequiredGroupCount {
			return fmt.Errorf("at %v, an upload was accepted although 70%% of the peers can hold only %.1f copies", o.now, 0.7*copyCount)
		}
	}
	if fullCount > o.fullCount {
		copyCount, _ := o.countFittingCopies(storedBytes+o.options.VolumeBytes, o.now, 23*time.Hour)
		if 0.7*copyCount > float64(settings.Target+settings.Spare) {
			return fmt.Errorf("at %v, an upload was refused for space although 70%% of the peers can hold %.1f copies", o.now, 0.7*copyCount)
		}
	}
	o.fullCount = fullCount
	return nil
}

func (o *uploadOracle) hasUploadCandidate(holders []policy.PeerIndex) bool {
	for index := range policy.PeerIndex(len(o.peers)) {
		if o.peers[index].isSeenOnline && hasRoom(o.simulation, index, 0.1) && !slices.Contains(holders, index) {
			return true
		}
	}
	return false
}
