package shardleader

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// unauditedFileSize is too large for random audits to come before the step that a test examines.
const unauditedFileSize = 1 << 40

// markDamaged makes a peer take its copy for damaged, as after a failed read by its scrub.
func (s *simulation) markDamaged(file *simulatedFile, peerID uint64) {
	s.editPeers(func(peer *mockPeer) {
		pack := peer.getPack(file.volumeID)
		pack.marked = pack.marked.Union(seqset.Of(file.generation))
		peer.inventoryVersion++
	}, peerID)
}

// damageChunk changes a chunk of a peer's copy without the peer's knowledge.
func (s *simulation) damageChunk(file *simulatedFile, peerID uint64, chunkIndex int) {
	s.editPeers(func(peer *mockPeer) { peer.getPack(file.volumeID).badChunks[file.generation] = chunkIndex }, peerID)
}

func (s *simulation) setLeaving(isLeaving bool, peerIDs ...uint64) {
	s.editPeers(func(peer *mockPeer) {
		if peer.onReleasePoll = nil; isLeaving {
			peer.onReleasePoll = func(string) {}
		}
	}, peerIDs...)
}

func (s *simulation) setBlockedMethods(peerID uint64, methods ...uint16) {
	s.editPeers(func(peer *mockPeer) { peer.blockedMethods = methods }, peerID)
}

func (s *simulation) getHolder(file *simulatedFile, peerID uint64) *catalog.Holder {
	return s.group.shard.GetVolume(file.volumeID).FindPeer(peerID)
}

// listIntactDiskCopies returns the peers that have a file without a bad chunk.
func (s *simulation) listIntactDiskCopies(file *simulatedFile) []uint64 {
	return s.listPeers(func(peer *mockPeer) bool {
		_, isBad := peer.getPack(file.volumeID).badChunks[file.generation]
		return peer.hasFile(file) && !isBad
	})
}

func TestHolderWithMarkedCopyIsNotDroppedAsEmpty(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 4}, func(s *simulation) {
		file := s.uploadFiles(1, unauditedFileSize)[0]
		time.Sleep(5 * time.Second) // The first audits pass.
		s.setOnline(false, 3)
		s.setRefusesWrites(true, 1, 2)
		s.damageChunk(file, 2, 0)
		s.markDamaged(file, 1)
		time.Sleep(policyDay)
		if intact := s.listIntactDiskCopies(file); !slices.Contains(intact, 1) {
			s.t.Fatalf("intact copies are on %v; expected peer 1 to keep the only reachable one", intact)
		}
	})
}

func TestLeavingPeerKeepsMarkedLastCopy(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 4}, func(s *simulation) {
		files := s.uploadFiles(2, smallFileSize)
		s.setOnline(false, 2, 3)
		for _, file := range files {
			s.markDamaged(file, 1)
		}
		time.Sleep(time.Second)
		s.setLeaving(true, 1)
		time.Sleep(policyDay)
		s.requireReadable(1, files...)
	})
}

func TestLeavingPeerDropsDamagedCopyBesideVerifiedOnes(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
		files := s.uploadFiles(2, smallFileSize)
		s.damageChunk(files[0], 1, 0)
		s.markDamaged(files[0], 1)
		s.setLeaving(true, 1)
		s.waitForCondition("the holder is dropped", policyDay, func() bool { return s.getHolder(files[0], 1) == nil })
		s.requireDiskCopies(files[0], 2, 3, 4)
	})
}

// beginMissedDrop leaves peer 1 offline, with a committed drop that it has not received.
func (s *simulation) beginMissedDrop(file *simulatedFile) {
	s.setBlockedMethods(1, wire.DropVolume.ID)
	s.setLeaving(true, 1)
	s.waitForCondition("the drop is committed", policyDay, func() bool { return s.getHolder(file, 1).Dropping })
	time.Sleep(time.Second)
	s.setOnline(false, 1)
	s.setBlockedMethods(1)
	time.Sleep(policyDay)
}

func TestRepeatedDropKeepsLastCopy(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		s.beginMissedDrop(file)
		s.loseCopies(true, 2, 3, 4)
		s.setOnline(true, 1)
		time.Sleep(2 * policyDay)
		s.requireReadable(3, file)
	})
}

func TestRepeatedDropNeedsFloorAgainAndFencesEarlierOrder(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		placement := s.getHolder(file, 1).Placement
		s.beginMissedDrop(file)
		s.setOnline(false, 2)
		s.setOnline(true, 1)
		time.Sleep(policyDay)
		request := &wire.DropVolumeRequest{VolumeId: file.volumeID, Placement: placement}
		if _, err := wire.DropVolume.Call(s.t.Context(), s.Route(1), request); link.GetCode(err) != link.CodeFenced {
			s.t.Errorf("the delayed request returned %v; expected %v", err, link.CodeFenced)
		}
		s.requireDiskCopies(file, 1, 2, 3, 4)
		s.requireAccurateCatalog(file)
		s.setOnline(true, 2)
		s.waitForCondition("the holder is dropped", policyDay, func() bool { return s.getHolder(file, 1) == nil })
	})
}

func TestRepeatedEvictionKeepsLastCopy(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		returning := s.listDiskCopies(file)[0]
		s.setOnline(false, returning)
		time.Sleep(4 * policyDay)
		holders := s.listDiskCopies(file)
		// The evicted holder departs between the commit and its order.
		var evicted uint64
		s.withLock(func() {
			s.onRemove = func(peer *mockPeer) error {
				evicted, s.onRemove = peer.id, nil
				peer.isOnline, peer.lastSeen = false, time.Now()
				s.changedPeers.Put(peer.id, struct{}{})
				return link.Errorf(link.CodeUnavailable, "peer %d is offline", peer.id)
			}
		})
		s.setOnline(true, returning)
		s.waitForCondition("a request is sent", policyHour, func() (isSent bool) {
			s.withLock(func() { isSent = evicted != 0 })
			return isSent
		})
		s.setOnline(false, holders...)
		time.Sleep(time.Second)
		s.loseCopies(true, slices.DeleteFunc(slices.Clone(holders), func(peerID uint64) bool { return peerID == evicted })...)
		s.requireDiskCopies(file, evicted)
		s.setOnline(true, holders...)
		time.Sleep(2 * policyDay)
		s.requireReadable(3, file)
		s.requireAccurateCatalog(file)
	})
}

// One evicted copy keeps the file readable, so the others must not stay over the limit.
func TestOnlyOneEvictedCopyStaysAfterOtherHoldersLeave(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		returning := s.listDiskCopies(file)[:2]
		s.setOnline(false, returning...)
		time.Sleep(4 * policyDay)
		s.withLock(func() {
			s.onRemove = func(peer *mockPeer) error { return link.Errorf(link.CodeUnavailable, "peer %d is busy", peer.id) }
		})
		s.setOnline(true, returning...)
		isEvicted := func(peerID uint64) bool { return s.getHolder(file, peerID).Unremoved.Contains(file.generation) }
		var holders, kept []uint64
		s.waitForCondition("two copies are evicted", policyHour, func() bool {
			holders = s.listDiskCopies(file)
			kept = slices.DeleteFunc(slices.Clone(holders), isEvicted)
			return len(holders)-len(kept) >= 2
		})
		s.setOnline(false, kept...)
		time.Sleep(time.Second)
		s.withLock(func() { s.onRemove = nil })
		time.Sleep(policyDay)
		if reachableCount := len(s.listDiskCopies(file)) - len(kept); reachableCount == 0 {
			s.t.Fatal("no reachable copy is left")
		} else if copyCount := reachableCount + len(kept); reachableCount > 1 && copyCount > s.settings.GetCopyLimit() {
			s.t.Errorf("the file has %d copies, of which %d are reachable; the limit is %d", copyCount, reachableCount, s.settings.GetCopyLimit())
		}
	})
}

func TestWipedHolderIsDroppedWithoutReadingOthers(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
		file := s.uploadFiles(1, unauditedFileSize)[0]
		s.loseCopies(true, 1)
		s.waitForCondition("the holder is dropped", policyHour, func() bool { return s.getHolder(file, 1) == nil })
		s.withLock(func() {
			if s.verifiedBytes >= unauditedFileSize {
				s.t.Errorf("%d bytes were read back; expected only audits", s.verifiedBytes)
			}
		})
	})
}

func TestReleaseEndsWhileFilesAreDeleted(t *testing.T) {
	runSimulation(t, layout{8, 8, 3, 4}, func(s *simulation) {
		files := s.uploadFiles(multiBatchFileCount, tinyFileSize)
		leaving := s.listDiskCopies(files[0])[0]
		s.setLeaving(true, leaving)
		for ; s.getHolder(files[0], leaving) != nil; files = files[1:] {
			if len(files) == multiBatchFileCount/2 {
				s.t.Fatalf("peer %d is still a holder", leaving)
			}
			s.require(s.deleteFile(files[0]))
			time.Sleep(mockBatchTime / 2)
		}
		s.requireReadable(3, files...)
	})
}

func TestTwoLeavingHoldersShareOneSpareSlot(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 1}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		leaving := s.listDiskCopies(file)[:2]
		s.setLeaving(true, leaving...)
		s.waitForCondition("both holders are dropped", policyDay, func() bool {
			s.requireReadable(3, file)
			return s.getHolder(file, leaving[0]) == nil && s.getHolder(file, leaving[1]) == nil
		})
	})
}

// The uplinks need a minute for one copy.
func TestExcessOfLargeFileEndsWithoutReadBackOnlyIfProofsAgree(t *testing.T) {
	const fileSize = 16 << 20
	for name, isDamaged := range map[string]bool{"equal copies": false, "one intact copy": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{12, 12, 3, 0}, func(s *simulation) {
				file := s.uploadFiles(1, fileSize)[0]
				returning := s.listDiskCopies(file)[0]
				s.setOnline(false, returning)
				time.Sleep(4 * policyDay)
				others := s.listReadableCopies(file)
				s.editPeers(func(peer *mockPeer) { peer.answersProofs, peer.uplink = true, fileSize/60 }, s.listDiskCopies(file)...)
				timeout := 5 * time.Second
				if isDamaged {
					// The returning copy is preferred as the remaining one, and differs from the other in its last part.
					s.damageChunk(file, returning, fileSize/crypt.SealedChunkSize)
					s.setOnline(false, others[1:]...)
					timeout = 3 * time.Minute
				}
				s.setOnline(true, returning)
				s.waitForCondition("the excess ends", timeout, func() bool { return len(s.listDiskCopies(file)) == 3 })
				if isDamaged {
					s.requireDiskCopies(file, others...)
				}
			})
		})
	}
}

// suspendingNetwork holds back the first request that removes bytes, as the socket buffer of a suspended process does.
type suspendingNetwork struct {
	Network
	simulation *simulation
	orders     chan suspendedRequest
}

type suspendedRequest struct {
	peerID  uint64
	request link.Request
}

func (n suspendingNetwork) Route(peerID uint64) link.Caller {
	return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		removal := &wire.RemoveRequest{}
		if request.Method == wire.DropVolume.ID || request.Method == wire.Remove.ID && proto.Unmarshal(request.Header, removal) == nil && removal.Surplus {
			request.Header = slices.Clone(request.Header)
			select {
			case n.orders <- suspendedRequest{peerID, request}:
				n.simulation.setOnline(false, peerID)
				return link.Response{}, link.Errorf(link.CodeUnavailable, "peer %d is suspended", peerID)
			default:
			}
		}
		return n.Network.Route(peerID).Call(ctx, request)
	})
}

func TestOrderThatWaitedAtSuspendedPeerKeepsLastCopy(t *testing.T) {
	for name, isRelease := range map[string]bool{"drop": true, "eviction": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{12, 12, 4, 0}, func(s *simulation) {
				orders := make(chan suspendedRequest)
				s.configureTerm = func(_ context.Context, config *Config) { config.Network = suspendingNetwork{config.Network, s, orders} }
				s.stopLeader()
				s.startLeader()
				file := s.uploadFiles(1, volumeFileSize)[0]
				if holders := s.listDiskCopies(file); isRelease {
					s.setLeaving(true, holders[0])
				} else {
					s.setOnline(false, holders[:2]...)
					time.Sleep(4 * policyDay)
					s.setOnline(true, holders[:2]...)
				}
				order := <-orders
				s.loseCopies(true, s.listPeers(func(peer *mockPeer) bool { return peer.id != order.peerID })...)
				time.Sleep(time.Minute)
				s.setOnline(true, order.peerID)
				if _, err := s.Route(order.peerID).Call(s.t.Context(), order.request); link.GetCode(err) != link.CodeAborted {
					s.t.Fatalf("the delayed request returned %v; expected %v", err, link.CodeAborted)
				}
				time.Sleep(2 * policyDay)
				s.requireReadable(3, file)
			})
		})
	}
}

// Each half of the volume takes longer than evidenceLifetime to read.
func TestReleaseEndsAfterInterruptedVerification(t *testing.T) {
	for _, answersProofs := range []bool{true, false} {
		t.Run(fmt.Sprint("answersProofs=", answersProofs), func(t *testing.T) {
			runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
				const fileSize, readTime = maxBatchBytes, 4 * evidenceLifetime / 3
				s.settings.MaxVolumeBytes = 1 << 30
				s.uploadFiles(1, 1<<30) // Volumes grow with the stored bytes.
				time.Sleep(time.Second)
				files := s.uploadFiles(2, fileSize)
				if files[0].volumeID != files[1].volumeID {
					s.t.Fatal("the files are in different volumes")
				}
				s.editPeers(func(peer *mockPeer) {
					peer.answersProofs, peer.uplink = answersProofs, fileSize/int64(readTime/time.Second)
				}, 2, 3, 4)
				s.setLeaving(true, 1)
				time.Sleep(readTime + 5*time.Second)
				s.setOnline(false, 2, 3, 4)
				time.Sleep(readTime)
				s.setOnline(true, 2, 3, 4)
				s.waitForCondition("the holder is dropped", 3*readTime, func() bool { return s.getHolder(files[0], 1) == nil })
				s.requireReadable(3, files...)
			})
		})
	}
}

func TestHolderThatFailsOrdersCausesFewReads(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 0}, func(s *simulation) {
		const fileSize = 256 << 20
		file := s.uploadFiles(1, fileSize)[0]
		holders := s.listDiskCopies(file)
		s.setOnline(false, holders[0])
		time.Sleep(4 * policyDay)
		s.withLock(func() {
			s.onRemove = func(*mockPeer) error { return link.Errorf(link.CodeInternal, "the disk is read-only") }
		})
		s.setOnline(true, holders[0])
		time.Sleep(time.Minute)
		s.withLock(func() { s.verifiedBytes = 0 })
		time.Sleep(20 * time.Minute)
		s.withLock(func() {
			if readCount := s.verifiedBytes / fileSize; readCount > 6 {
				s.t.Errorf("the file was read %d times in 20 minutes; expected at most twice for each of 3 holders", readCount)
			}
		})
	})
}

func TestReadBackFromDeletedPacksPermitsNoRemoval(t *testing.T) {
	for name, isRelease := range map[string]bool{"drop": true, "eviction": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{12, 12, 4, 0}, func(s *simulation) {
				file := s.uploadFiles(1, volumeFileSize)[0]
				holders := s.listDiskCopies(file)
				last := holders[0]
				if !isRelease {
					s.setOnline(false, holders[:2]...)
					time.Sleep(4 * policyDay)
					last = holders[2]
				}
				s.editPeers(func(peer *mockPeer) { peer.answersProofs, peer.hasUnlinkedPacks = true, peer.id != last }, s.listDiskCopies(file)...)
				// The leaving holder is also the one that an eviction prefers.
				s.setLeaving(true, last)
				s.setOnline(true, holders...)
				time.Sleep(policyDay)
				if copies := s.listDiskCopies(file); !slices.Contains(copies, last) {
					s.t.Fatalf("copies are on %v; expected peer %d to keep the only one that outlasts a restart", copies, last)
				}
			})
		})
	}
}
