package shardleader

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// runWithSurplusDeadGenerations calls run with a file whose three slots are on offline peers. The expired peers deadHolderIDs,
// which are in ascending order, have its earlier generation.
func runWithSurplusDeadGenerations(t *testing.T, size int64, run func(s *simulation, file *simulatedFile, deadHolderIDs []uint64)) {
	runSimulation(t, layout{12, 12, 3, 0}, func(s *simulation) {
		first := s.uploadFiles(1, size)[0]
		deadHolderIDs := s.listDiskCopies(first)
		for _, peerID := range deadHolderIDs {
			s.setOnline(false, peerID)
			time.Sleep(departureTimeout + policyDay)
		}
		s.require(s.deleteFile(first))
		time.Sleep(policyHour)
		file, err := s.storeFile(first.id, size, 3)
		s.require(err)
		s.require(s.commitFile(file))
		s.setOnline(false, s.listDiskCopies(file)...)
		time.Sleep(time.Second)
		run(s, file, deadHolderIDs)
	})
}

func (s *simulation) requireOnlineContentHolders(file *simulatedFile, expected ...uint64) {
	s.t.Helper()
	onlineIDs := s.ListOnlinePeers()
	actual := slices.DeleteFunc(s.listContentHolders(file), func(peerID uint64) bool { return !slices.Contains(onlineIDs, peerID) })
	if !slices.Equal(actual, expected) {
		s.t.Fatalf("the online peers %v have the content; expected %v", actual, expected)
	}
}

func TestLastDeadGenerationOverLimitKeepsWritableSlot(t *testing.T) {
	runWithSurplusDeadGenerations(t, volumeFileSize, func(s *simulation, file *simulatedFile, deadHolderIDs []uint64) {
		s.setOnline(true, deadHolderIDs...)
		time.Sleep(reconcileTimeout)
		s.requireOnlineContentHolders(file, deadHolderIDs[0])
		if !s.getHolder(file, deadHolderIDs[0]).CanStore(file.generation) {
			s.t.Errorf("the slot of peer %d, whose bytes are needed, is evicted", deadHolderIDs[0])
		}
		time.Sleep(departureTimeout + policyDay)
		s.requireReadable(3, file)
	})
}

func TestDeadGenerationsFitLimitInAnyOrderOfReturn(t *testing.T) {
	runWithSurplusDeadGenerations(t, volumeFileSize, func(s *simulation, file *simulatedFile, deadHolderIDs []uint64) {
		for _, peerID := range slices.Backward(deadHolderIDs) {
			s.setOnline(true, peerID)
			time.Sleep(reconcileTimeout)
			s.requireOnlineContentHolders(file, peerID)
		}
	})
}

func TestDamagedDeadGenerationJustifiesNoRemoval(t *testing.T) {
	runWithSurplusDeadGenerations(t, volumeFileSize, func(s *simulation, file *simulatedFile, deadHolderIDs []uint64) {
		s.editPeers(func(peer *mockPeer) { peer.readCode = link.CodeCorrupt }, deadHolderIDs[:2]...)
		s.setOnline(true, deadHolderIDs...)
		time.Sleep(policyDay)
		if stored := s.listContentHolders(file); !slices.Contains(stored, deadHolderIDs[2]) {
			s.t.Errorf("peers %v have the content; expected peer %d to keep the only intact reachable bytes", stored, deadHolderIDs[2])
		}
	})
}

// The read-back outlasts evidenceLifetime, so proofs of the dead generation must renew it.
func TestSlowDeadGenerationJustifiesRemoval(t *testing.T) {
	const fileSize, readTime = maxBatchBytes, 2 * evidenceLifetime
	runWithSurplusDeadGenerations(t, fileSize, func(s *simulation, file *simulatedFile, deadHolderIDs []uint64) {
		s.editPeers(func(peer *mockPeer) { peer.answersProofs, peer.uplink = true, fileSize/int64(readTime/time.Second) }, deadHolderIDs...)
		s.setOnline(true, deadHolderIDs[:2]...)
		time.Sleep(readTime + reconcileTimeout)
		s.requireOnlineContentHolders(file, deadHolderIDs[0])
	})
}

func TestClaimOfLiveGenerationIsNotReadFromDeadOne(t *testing.T) {
	runWithSurplusDeadGenerations(t, volumeFileSize, func(s *simulation, file *simulatedFile, deadHolderIDs []uint64) {
		s.editPeers(func(peer *mockPeer) { peer.claims = map[uint64]seqset.Set{file.volumeID: seqset.Of(file.generation)} }, deadHolderIDs[1])
		s.setOnline(true, deadHolderIDs[1])
		time.Sleep(reconcileTimeout)
		s.requireAccurateCatalog(file)
		s.setOnline(true, deadHolderIDs[0])
		time.Sleep(reconcileTimeout)
		s.requireOnlineContentHolders(file, deadHolderIDs[0])
	})
}

func TestKeptDeadGenerationIsRemovedAsSoonAsFileReachesFloor(t *testing.T) {
	runSimulation(t, layout{9, 9, 8, 4}, func(s *simulation) {
		first := s.uploadFiles(1, volumeFileSize)[0]
		keepingID := s.listDiskCopies(first)[0]
		s.setOnline(false, keepingID)
		time.Sleep(time.Second)
		s.require(s.deleteFile(first))
		time.Sleep(policyHour)
		s.editPeers(func(peer *mockPeer) { peer.blocksCopies = true }, s.ListOnlinePeers()...)
		file := s.uploadAgain(first, 3)
		s.setOnline(true, keepingID)
		time.Sleep(20 * time.Second) // The next attempt of the removal is over 10 s away.
		s.requireDiskCopies(first, keepingID)
		s.withLock(func() {
			for _, peer := range s.peers {
				peer.blocksCopies = false
			}
		})
		for _, holder := range s.group.shard.GetVolume(file.volumeID).Holders {
			if holder.Undelivered.Contains(file.generation) && holder.PeerID != keepingID {
				s.withLock(func() { s.appendFile(holder.PeerID, file.volumeID, holder.Placement, file.generation, false) })
				s.reportCopies([]*wire.CopyReport{{
					Kind: wire.CopyReport_KIND_STORED, VolumeId: file.volumeID, Generation: file.generation, PeerId: holder.PeerID, Placement: holder.Placement,
				}})
			}
		}
		s.requireReadable(int(s.settings.Floor), file)
		s.waitForCondition("the dead generation is removed", time.Second, func() bool { return len(s.listDiskCopies(first)) == 0 })
	})
}

func TestFalseDeadGenerationHidesNoTrueOne(t *testing.T) {
	runWithSurplusDeadGenerations(t, volumeFileSize, func(s *simulation, deleted *simulatedFile, deadHolderIDs []uint64) {
		holderIDs := s.listDiskCopies(deleted)
		s.setOnline(true, holderIDs...)
		time.Sleep(time.Second)
		s.require(s.deleteFile(deleted))
		time.Sleep(policyHour)
		file := s.uploadAgain(deleted, 3)
		s.setOnline(false, s.listDiskCopies(file)...)
		s.editPeers(func(peer *mockPeer) {
			peer.claims = map[uint64]seqset.Set{file.volumeID: seqset.Of(deleted.generation)}
		}, deadHolderIDs[0])
		s.setOnline(true, deadHolderIDs[:2]...)
		time.Sleep(reconcileTimeout)
		s.requireOnlineContentHolders(file, deadHolderIDs[0])
	})
}

// The middle peer must keep the evicted bytes of one file. That must not exempt it from the eviction of another.
func TestHolderThatKeepsOneFileLosesSurplusOfAnother(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 0}, func(s *simulation) {
		deleted := s.uploadFiles(2, smallFileSize)
		deadHolderIDs := s.listDiskCopies(deleted[0])
		for _, peerID := range deadHolderIDs {
			s.setOnline(false, peerID)
			time.Sleep(departureTimeout + policyDay)
		}
		var files []*simulatedFile
		for _, previous := range deleted {
			s.require(s.deleteFile(previous))
			time.Sleep(policyHour)
			file, err := s.storeFile(previous.id, smallFileSize, 3)
			s.require(err)
			s.require(s.commitFile(file))
			files = append(files, file)
		}
		s.setOnline(false, slices.Concat(s.listDiskCopies(files[0]), s.listDiskCopies(files[1]))...)
		s.setOnline(true, deadHolderIDs[1])
		time.Sleep(reconcileTimeout)
		s.require(s.leader.Load().maintenance.reconciler.slots.evictEmptySlots(s.t.Context(), files[0].volumeID, s.getHolder(files[0], deadHolderIDs[1]).Placement, seqset.Of(files[0].generation)))
		s.editPeers(func(peer *mockPeer) { peer.getPack(files[0].volumeID).badChunks[deleted[0].generation] = 0 }, deadHolderIDs[0])
		s.setOnline(true, deadHolderIDs[0])
		time.Sleep(reconcileTimeout)
		s.requireDiskCopies(deleted[1], deadHolderIDs[0], deadHolderIDs[2])
		if stored := s.listDiskCopies(deleted[0]); !slices.Contains(stored, deadHolderIDs[1]) {
			s.t.Errorf("peers %v have the first file; expected peer %d to keep its only intact reachable bytes", stored, deadHolderIDs[1])
		}
	})
}

// delayingNetwork calls onRemove for each request that removes files. If that returns an error, only deliver sends the request.
type delayingNetwork struct {
	Network
	onRemove func(peerID uint64, deliver func()) error
}

func (n delayingNetwork) Route(peerID uint64) link.Caller {
	route := n.Network.Route(peerID)
	return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if removal := new(wire.RemoveRequest); request.Method == wire.Remove.ID && proto.Unmarshal(request.Header, removal) == nil && len(removal.Files) > 0 {
			request.Header = slices.Clone(request.Header)
			if err := n.onRemove(peerID, func() { _, _ = route.Call(context.WithoutCancel(ctx), request) }); err != nil {
				return link.Response{}, err
			}
		}
		return route.Call(ctx, request)
	})
}

// The request for the lower peer ID is justified by recorded copies, which are lost before that request arrives.
func TestBytesWithRemovalInFlightJustifyNoRemoval(t *testing.T) {
	for _, ignoresRevocations := range []bool{false, true} {
		t.Run(fmt.Sprint("ignoresRevocations=", ignoresRevocations), func(t *testing.T) {
			runSimulation(t, layout{12, 12, 3, 0}, func(s *simulation) {
				deliveries, isDelaying := map[uint64]func(){}, false
				s.configureTerm = func(_ context.Context, config *Config) {
					config.Network = delayingNetwork{config.Network, func(peerID uint64, deliver func()) (err error) {
						s.withLock(func() {
							if isDelaying {
								deliveries[peerID], err = deliver, link.Errorf(link.CodeUnavailable, "the route to peer %d failed", peerID)
							}
						})
						return err
					}}
				}
				s.stopLeader()
				s.startLeader()
				file := s.uploadFiles(1, volumeFileSize)[0]
				returning := s.listDiskCopies(file)[:2]
				s.setOnline(false, returning...)
				time.Sleep(4 * policyDay)
				s.withLock(func() { isDelaying = true })
				s.setOnline(true, returning...)
				var evicted []uint64
				s.waitForCondition("two removals are in flight", policyHour, func() bool {
					evicted = s.listPeers(func(peer *mockPeer) bool { return deliveries[peer.id] != nil && peer.hasFile(file) })
					return len(evicted) >= 2
				})
				lost := slices.DeleteFunc(s.listDiskCopies(file), func(peerID uint64) bool { return slices.Contains(evicted, peerID) })
				s.loseCopies(false, lost...)
				s.setOnline(false, lost...)
				s.editPeers(func(peer *mockPeer) { peer.refusesWrites, peer.ignoresRevocations = true, ignoresRevocations }, s.ListOnlinePeers()...)
				time.Sleep(time.Second)
				var deliver func()
				s.withLock(func() { isDelaying, deliver = false, deliveries[evicted[0]] })
				time.Sleep(wire.FencingTokenLifetime / 2)
				deliver()
				s.requireReadable(1, file)
				if !ignoresRevocations {
					s.requireDiskCopies(file, evicted[0])
				}
			})
		})
	}
}

// The request for the lower peer ID is sent while the content is deleted, and arrives after its next upload has lost all holders.
func TestDelayedRemovalOfDeletedContentKeepsLastBytes(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 0}, func(s *simulation) {
		var delayedPeerID uint64
		var deliver func()
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = delayingNetwork{config.Network, func(peerID uint64, send func()) (err error) {
				s.withLock(func() {
					if peerID == delayedPeerID {
						deliver, err = send, link.Errorf(link.CodeUnavailable, "the route to peer %d failed", peerID)
					}
				})
				return err
			}}
		}
		s.stopLeader()
		s.startLeader()
		first := s.uploadFiles(2, smallFileSize)[0]
		deadHolderIDs := s.listDiskCopies(first)
		for _, peerID := range deadHolderIDs {
			s.setOnline(false, peerID)
			time.Sleep(departureTimeout + policyDay)
		}
		s.require(s.deleteFile(first))
		time.Sleep(policyHour)
		s.withLock(func() { delayedPeerID = deadHolderIDs[0] })
		s.setOnline(true, deadHolderIDs[0])
		s.waitForCondition("a removal is in flight", policyHour, func() (isDelayed bool) {
			s.withLock(func() { isDelayed = deliver != nil })
			return isDelayed
		})
		s.setOnline(false, deadHolderIDs[0])
		time.Sleep(departureTimeout + policyDay)
		s.withLock(func() { delayedPeerID = 0 })

		file, err := s.storeFile(first.id, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(file))
		s.setOnline(false, s.listDiskCopies(file)...)
		time.Sleep(time.Second)
		s.setOnline(true, deadHolderIDs...)
		time.Sleep(reconcileTimeout)
		s.requireOnlineContentHolders(file, deadHolderIDs[0])
		deliver()
		s.requireOnlineContentHolders(file, deadHolderIDs[0])
	})
}
