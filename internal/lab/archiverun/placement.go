package archiverun

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/computed"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

const (
	placementStep = time.Hour
	// observationTime precedes the first upload, so that the policy has a history.
	observationTime = 20 * time.Hour
)

// placer runs the policy through the warm-up, with the archive's true sizes and instant transfers.
type placer struct {
	settings    policy.Settings
	population  *policy.Population
	peers       []trace.Peer
	volumeBytes int64
	// isOnline and isWiped are indexed by peer. isWiped is set for the step in which a peer returns with an empty disk.
	isOnline, isWiped []bool
	shards            []*placedShard
}

type placedShard struct {
	*placer
	planner *policy.Planner
	holders [][]policy.PeerIndex
	// volumeCounts is indexed by peer.
	volumeCounts []int64
}

// placeVolumes uploads the plan's volumes at a steady rate until the warm-up ends, and repairs them each hour.
func placeVolumes(ctx context.Context, plan *Plan, peers []trace.Peer) (computed.Holders, error) {
	p, replayOptions := newPlacer(plan, peers), plan.makeReplayOptions()
	end := replayOptions.GetWarmupDuration()
	events := (&trace.Trace{Peers: peers, Duration: end + time.Hour}).ListEvents()
	for now := time.Duration(0); now < end; {
		now = min(now+placementStep, end)
		clear(p.isWiped)
		for ; len(events) > 0 && events[0].Time <= now; events = events[1:] {
			p.applyEvent(events[0])
		}
		p.population.Advance(now)
		p.reportSpace()
		uploadedShare := float64(max(now-observationTime, 0)) / float64(end-observationTime)
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(runtime.GOMAXPROCS(0))
		for _, shard := range p.shards {
			group.Go(func() error {
				shard.repairVolumes()
				return shard.addVolumes(groupContext, int(uploadedShare*float64(plan.VolumesPerShard)))
			})
		}
		if err := group.Wait(); err != nil {
			return nil, fmt.Errorf("place volumes at trace time %v: %w", now, err)
		}
	}
	return p.listHolders(), nil
}

func newPlacer(plan *Plan, peers []trace.Peer) *placer {
	p := &placer{
		settings: peertable.ConvertSettings(plan.Settings), peers: peers,
		volumeBytes: int64(plan.FileCount) * archive.MeanFileSize / int64(plan.countVolumes()),
		isOnline:    make([]bool, len(peers)), isWiped: make([]bool, len(peers)),
	}
	p.population = policy.NewPopulation(p.settings)
	for _, peer := range peers {
		p.population.AddPeer(policy.PeerSpec{
			TimeZoneMinutes: peer.TimeZoneMinutes, HasTimeZone: peer.HasTimeZone, Network: peer.ISP,
			CapacityBytes: peer.CapacityBytes, MeasuredUplinkBytesPerSecond: peer.UplinkBytesPerSecond,
		})
	}
	for shard := range uint64(plan.Settings.ShardCount) {
		planner := policy.NewPlanner(p.population, plan.Seed<<16+shard, int(plan.Settings.ShardCount))
		p.shards = append(p.shards, &placedShard{placer: p, planner: planner, volumeCounts: make([]int64, len(peers))})
	}
	return p
}

func (p *placer) applyEvent(event trace.Event) {
	presence := policy.Offline
	if event.Online {
		presence = policy.Online
	}
	p.population.Observe(policy.PeerIndex(event.Peer), presence, event.Time)
	p.isOnline[event.Peer], p.isWiped[event.Peer] = event.Online, p.isWiped[event.Peer] || event.Wiped
}

func (p *placer) reportSpace() {
	for index, peer := range p.peers {
		var usedBytes int64
		for _, shard := range p.shards {
			usedBytes += shard.volumeCounts[index] * p.volumeBytes
		}
		p.population.SetSpace(policy.PeerIndex(index), usedBytes, max(peer.CapacityBytes-usedBytes, 0))
	}
}

func (p *placer) listHolders() computed.Holders {
	holders := make(computed.Holders, len(p.shards))
	for index, shard := range p.shards {
		for _, volumeHolders := range shard.holders {
			peerIndexes := make([]uint32, len(volumeHolders))
			for position, holder := range volumeHolders {
				peerIndexes[position] = uint32(holder)
			}
			holders[index] = append(holders[index], peerIndexes)
		}
	}
	return holders
}

func (s *placedShard) addLoad(holder policy.PeerIndex, volumeCount int64) {
	s.volumeCounts[holder] += volumeCount
	s.planner.AddLoad(holder, volumeCount*s.volumeBytes)
}

func (s *placedShard) addVolumes(ctx context.Context, totalCount int) error {
	for len(s.holders) < totalCount {
		holders, err := s.planner.SelectHolders(s.volumeBytes)
		if err != nil {
			return err
		}
		for _, holder := range holders {
			s.addLoad(holder, 1)
		}
		s.holders = append(s.holders, holders)
	}
	return ctx.Err()
}

// removeHolder removes the first holder of a volume that isRemoved, and reports whether there was one.
func (s *placedShard) removeHolder(volumeIndex uint64, isRemoved func(policy.PeerIndex) bool) bool {
	position := slices.IndexFunc(s.holders[volumeIndex], isRemoved)
	if position >= 0 {
		s.addLoad(s.holders[volumeIndex][position], -1)
		s.holders[volumeIndex] = slices.Delete(s.holders[volumeIndex], position, position+1)
	}
	return position >= 0
}

// appendIfBelowFloor skips a volume that no online peer has.
func (s *placedShard) appendIfBelowFloor(candidates []policy.Volume, volumeIndex uint64) []policy.Volume {
	onlineCount := 0
	for _, holder := range s.holders[volumeIndex] {
		if s.isOnline[holder] {
			onlineCount++
		}
	}
	if onlineCount == 0 || onlineCount >= s.settings.Floor {
		return candidates
	}
	return append(candidates, policy.Volume{ID: volumeIndex, Bytes: s.volumeBytes, Holders: s.holders[volumeIndex]})
}

// repairVolumes carries out the planner's transfers until it has no further one.
func (s *placedShard) repairVolumes() {
	var candidates []policy.Volume
	for volumeIndex := range uint64(len(s.holders)) {
		for s.removeHolder(volumeIndex, func(holder policy.PeerIndex) bool { return s.isWiped[holder] }) {
		}
		candidates = s.appendIfBelowFloor(candidates, volumeIndex)
	}
	for transfers := s.planner.PlanRepairs(candidates); len(transfers) > 0; transfers = s.planner.PlanRepairs(candidates) {
		for _, transfer := range transfers {
			s.planner.FinishTransfer(transfer)
			if len(s.holders[transfer.VolumeID]) >= s.settings.Target+s.settings.Spare {
				s.removeHolder(transfer.VolumeID, func(holder policy.PeerIndex) bool { return s.population.Classify(holder) == policy.StateExpired })
			}
			s.holders[transfer.VolumeID] = append(s.holders[transfer.VolumeID], transfer.Destination)
			s.addLoad(transfer.Destination, 1)
		}
		previous := candidates
		candidates = candidates[:0]
		for _, volume := range previous {
			if volume.IsDue {
				candidates = s.appendIfBelowFloor(candidates, volume.ID)
			}
		}
	}
}
