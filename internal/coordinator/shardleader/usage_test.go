package shardleader

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// usageReport is what the dashboard learns of a shard.
type usageReport struct {
	peers     map[uint64]peerTotals
	lostFiles int64
	volumes   []*wire.VolumeAtRisk
}

// recountUsage visits every file of every holder. Only the maintenance goroutine may call it.
func recountUsage(m *maintenance) usageReport {
	report := usageReport{peers: map[uint64]peerTotals{}}
	for _, state := range m.index.volumes {
		volume := state.assessed
		risk := &wire.VolumeAtRisk{VolumeId: volume.ID, ReachableCopies: int64(len(volume.Holders))}
		holdsRisk, holdsAny := map[uint64]bool{}, map[uint64]bool{}
		for generation := range volume.Live.All() {
			copyCount := 0
			for state.reachable.listAtLeast(copyCount + 1).Contains(generation) {
				copyCount++
			}
			if copyCount >= m.Settings.GetUrgentFloor() {
				continue
			}
			risk.FileCount, risk.ReachableCopies = risk.FileCount+1, min(risk.ReachableCopies, int64(copyCount))
			for _, holder := range volume.Holders {
				if totals := report.peers[holder.PeerID]; holder.HasFile(generation) {
					if totals.filesAtRisk++; copyCount == 0 {
						totals.unreachableFiles++
					}
					report.peers[holder.PeerID], holdsRisk[holder.PeerID], holdsAny[generation] = totals, true, true
				}
			}
			if !holdsAny[generation] {
				report.lostFiles++
			}
		}
		for _, holder := range volume.Holders {
			if totals, files := report.peers[holder.PeerID], volume.ListCopies(&holder); !files.IsEmpty() {
				totals.storedBytes += estimateBytes(volume, files)
				report.peers[holder.PeerID] = totals
			}
			if holdsRisk[holder.PeerID] {
				risk.PeerIds = append(risk.PeerIds, holder.PeerID)
			}
		}
		if risk.FileCount > 0 {
			report.volumes = append(report.volumes, risk)
		}
	}
	report.volumes = wire.SelectVolumesAtRisk(report.volumes)
	return report
}

// requireUsageEqualsRecount returns the recount.
func (s *simulation) requireUsageEqualsRecount() (expected usageReport) {
	s.t.Helper()
	m, actual := s.leader.Load().maintenance, usageReport{peers: map[uint64]peerTotals{}}
	s.require(m.runner.inspectState(s.t.Context(), func() {
		m.applyChanges()
		expected, actual.lostFiles, actual.volumes = recountUsage(m), m.usage.lostFiles, m.usage.listWorstVolumes()
		for peerID, peer := range m.index.peers {
			if int(peer.Index) < len(m.usage.peers) && m.usage.peers[peer.Index] != (peerTotals{}) {
				actual.peers[peerID] = m.usage.peers[peer.Index]
			}
		}
	}))
	isEqual := func(a, b *wire.VolumeAtRisk) bool { return proto.Equal(a, b) }
	if !maps.Equal(actual.peers, expected.peers) || actual.lostFiles != expected.lostFiles || !slices.EqualFunc(actual.volumes, expected.volumes, isEqual) {
		s.t.Fatalf("the totals are %v; the recount is %v", actual, expected)
	}
	return expected
}

func TestUsageTotalsEqualRecount(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const peerCount = 12
			runSimulation(t, layout{peerCount, 6, 4, 2}, func(s *simulation) {
				random := rand.New(rand.NewPCG(seed, 0))
				files := slices.Concat(s.uploadFiles(40, volumeFileSize), s.uploadFiles(60, volumeFileSize/10))
				var hasListedVolumes, hasLostFiles bool
				for range 80 {
					peerID, file := 1+random.Uint64N(peerCount), files[random.IntN(len(files))]
					switch random.IntN(10) {
					case 0, 1, 2:
						s.setOnline(false, peerID, 1+random.Uint64N(peerCount))
					case 3, 4:
						s.setOnline(true, peerID, 1+random.Uint64N(peerCount), 1+random.Uint64N(peerCount))
					case 5:
						s.loseFile(true, file, s.listDiskCopies(file)...)
					case 6:
						s.loseCopies(true, peerID)
					case 7:
						_ = s.deleteFile(file) // A repeated delete fails.
					case 8:
						if added, err := s.storeFile(fmt.Appendf(nil, "%032d", random.Uint32()), smallFileSize, 3); err == nil {
							files = append(files, added)
						}
					case 9:
						s.stopLeader()
						s.startLeader()
					}
					time.Sleep(time.Duration(random.Int64N(int64(policyHour))))
					recount := s.requireUsageEqualsRecount()
					hasListedVolumes, hasLostFiles = hasListedVolumes || len(recount.volumes) > 1, hasLostFiles || recount.lostFiles > 0
				}
				if !hasListedVolumes || !hasLostFiles {
					s.t.Errorf("volumes at risk occurred: %t, and lost files: %t; expected both", hasListedVolumes, hasLostFiles)
				}
			})
		})
	}
}

// The leader answers with its volumes taken away, so it can have visited only those that it lists.
func TestUsageVisitsOnlyListedVolumes(t *testing.T) {
	for _, volumeCount := range []int{2 * wire.MaxVolumesAtRisk, 20 * wire.MaxVolumesAtRisk} {
		t.Run(fmt.Sprint(volumeCount), func(t *testing.T) {
			runSimulation(t, layout{6, 6, 3, 1}, func(s *simulation) {
				s.uploadFiles(volumeCount, volumeFileSize)
				s.setOnline(false, 1, 2, 3, 4, 5, 6)
				time.Sleep(policyHour)
				expected, leader := s.requireUsageEqualsRecount(), s.leader.Load()
				index := leader.maintenance.index
				s.require(leader.maintenance.runner.inspectState(s.t.Context(), func() {
					index.volumes, index.volumeList = nil, nil
					for _, peer := range index.peers {
						peer.volumes = nil
					}
				}))
				usage, err := leader.GetUsage(s.t.Context(), &wire.ShardUsageRequest{})
				s.require(err)
				sum := NewPeerUsageSum(s.peerTable)
				s.require(sum.AddShard(s.t.Context(), leader))
				s.require(sum.AddShard(s.t.Context(), leader))
				peers := sum.Encode()
				if len(usage.VolumesAtRisk) != wire.MaxVolumesAtRisk || len(peers.PeerIds) != len(expected.peers) {
					s.t.Fatalf("the usage has %d volumes and %d peers; expected %d and %d",
						len(usage.VolumesAtRisk), len(peers.PeerIds), wire.MaxVolumesAtRisk, len(expected.peers))
				}
				for position, peerID := range peers.PeerIds {
					once := expected.peers[peerID]
					doubled := peerTotals{2 * once.storedBytes, 2 * once.filesAtRisk, 2 * once.unreachableFiles}
					if actual := (peerTotals{peers.StoredBytes[position], peers.FilesAtRisk[position], peers.UnreachableFiles[position]}); actual != doubled {
						s.t.Errorf("peer %d has the sum %v; expected %v", peerID, actual, doubled)
					}
				}
			})
		})
	}
}
