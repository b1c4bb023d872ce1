package shardleader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestDestinationThatMissedItsDiscardGetsItAtItsReturn(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 1}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		volume := s.group.shard.GetVolume(file.volumeID)
		peerID := s.listPeers(func(peer *mockPeer) bool { return volume.FindPeer(peer.id) == nil })[0]
		s.setOnline(false, peerID)
		// Only the first placement can have ended. The second is unknown to this leader.
		s.editPeers(func(peer *mockPeer) {
			for _, placement := range []uint32{volume.LastPlacement, volume.LastPlacement + 1} {
				peer.getPack(file.volumeID).staged[placement] = volume.Live
			}
		}, peerID)
		time.Sleep(time.Minute)
		s.setOnline(true, peerID)
		time.Sleep(time.Minute)
		s.editPeers(func(peer *mockPeer) {
			if staged := peer.getPack(file.volumeID).staged; len(staged) != 1 || staged[volume.LastPlacement+1].IsEmpty() {
				s.t.Errorf("the staged placements are %v; expected only %d", staged, volume.LastPlacement+1)
			}
		}, peerID)
	})
}

func TestTakedownListsOfflineDestinationOfInterruptedRepair(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 1}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		volume := s.group.shard.GetVolume(file.volumeID)
		peerID := s.listPeers(func(peer *mockPeer) bool { return volume.FindPeer(peer.id) == nil })[0]
		s.setOnline(false, peerID)
		// The peer has missed the discard of a placement that has ended.
		s.editPeers(func(peer *mockPeer) { peer.getPack(file.volumeID).staged[volume.LastPlacement] = volume.Live }, peerID)
		takedown := &wire.Takedown{FileId: file.id, Number: 1, Stage: wire.Takedown_STAGE_STARTED, FileShard: s.group.shard.GetMeta().Shard}
		response, err := s.leader.Load().SyncTakedown(s.t.Context(), &wire.SyncTakedownRequest{BlockedFileId: file.id, Command: &wire.SetTakedown{Takedown: takedown, IsRequested: true}})
		s.require(err)
		var symptom error
		if !response.MayHaveUnrecordedHolders && !slices.ContainsFunc(response.PendingCopies, func(pending *wire.Copy) bool { return pending.PeerId == peerID }) {
			symptom = fmt.Errorf("the pending copies %v omit peer %d", response.PendingCopies, peerID)
		}
		testutil.ExpectFailure(s.t, "a takedown's receipt omits the destination of an interrupted repair", symptom)
	})
}

func TestTakedownRemovesUnrecordedCopies(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 1}, func(s *simulation) {
		s.uploadFiles(1, smallFileSize)
		backup := s.saveShard()
		lost := s.uploadFiles(2, smallFileSize)
		absentID := s.listDiskCopies(lost[0])[0]
		s.acceptLoss(backup, absentID)
		time.Sleep(time.Minute)
		leader := s.leader.Load()
		takedown := &wire.Takedown{FileId: lost[0].id, Number: 1, Stage: wire.Takedown_STAGE_STARTED, FileShard: s.group.shard.GetMeta().Shard}
		response, err := leader.SyncTakedown(s.t.Context(), &wire.SyncTakedownRequest{BlockedFileId: lost[0].id, Command: &wire.SetTakedown{Takedown: takedown, IsRequested: true}})
		s.require(err)
		if time.Sleep(time.Second); !response.MayHaveUnrecordedHolders || !slices.Equal(s.listDiskCopies(lost[0]), []uint64{absentID}) {
			s.t.Fatalf("peers %v have copies, and the response is %v; expected only peer %d, and may_have_unrecorded_holders", s.listDiskCopies(lost[0]), response, absentID)
		}
		s.setOnline(true, absentID)
		time.Sleep(time.Minute)
		s.requireDiskCopies(lost[0])
		s.requireReadable(3, lost[1])
	})
}

// A gateway of the fourth release sends a client's takedown with a deadline, and without is_requested.
func TestTakedownAtEarlierGatewayAfterLossRemovesCopies(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 1}, func(s *simulation) {
		s.uploadFiles(1, smallFileSize)
		backup := s.saveShard()
		files := s.uploadFiles(1, smallFileSize)
		s.acceptLoss(backup)
		time.Sleep(time.Minute)
		leader := s.leader.Load()
		for _, file := range append(files, s.uploadFiles(1, smallFileSize)...) {
			names, err := leader.GetNames(s.t.Context(), &wire.GetNamesRequest{})
			s.require(err)
			deadline := names.LeaderTime
			deadline.ElapsedMs += time.Minute.Milliseconds()
			takedown := &wire.Takedown{FileId: file.id, Number: 1, Stage: wire.Takedown_STAGE_STARTED, FileShard: s.group.shard.GetMeta().Shard}
			response, err := leader.SyncTakedown(s.t.Context(), &wire.SyncTakedownRequest{BlockedFileId: file.id, Command: &wire.SetTakedown{Takedown: takedown}, Deadline: deadline})
			s.require(err)
			if time.Sleep(time.Minute); !response.Record.Takedown.IsBlocking() || len(s.listDiskCopies(file)) > 0 {
				s.t.Errorf("the takedown has %v, and peers %v have copies; expected a block and no copy", response.Record.Takedown.Stage, s.listDiskCopies(file))
			}
		}
	})
}

// A gateway of the fourth release repeats a takedown that any shard has with neither a deadline nor is_requested, like a resumption,
// or with only a read. Both must fail, so that its client repeats the takedown at an upgraded gateway.
func TestRepeatedTakedownAtEarlierGatewayAfterLossRemovesCopies(t *testing.T) {
	for name, isRecorded := range map[string]bool{"recorded file": true, "unrecorded file": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{24, 6, 3, 1}, func(s *simulation) {
				file := s.uploadFiles(1, smallFileSize)[0]
				backup := s.saveShard()
				if !isRecorded {
					file = s.uploadFiles(1, smallFileSize)[0]
				}
				s.acceptLoss(backup)
				time.Sleep(time.Minute)
				takedown := &wire.Takedown{FileId: file.id, Number: 1, Stage: wire.Takedown_STAGE_COMPLETE, FileShard: s.group.shard.GetMeta().Shard}
				syncTakedown := func(command *wire.SetTakedown, isUpgraded bool) (*wire.SyncTakedownResponse, error) {
					return s.leader.Load().SyncTakedown(s.t.Context(), &wire.SyncTakedownRequest{BlockedFileId: file.id, Command: command, SupportsInheritedTakedowns: isUpgraded})
				}
				requireRefusal := func(command *wire.SetTakedown) {
					if response, err := syncTakedown(command, false); link.GetCode(err) != link.CodeUnavailable {
						s.t.Fatalf("the earlier gateway's command {%v} returned {%v} and %v; expected CodeUnavailable", command, response, err)
					}
				}
				requireRefusal(&wire.SetTakedown{Takedown: takedown})
				_, err := syncTakedown(&wire.SetTakedown{Takedown: takedown}, true)
				s.require(err)
				requireRefusal(nil)
				_, err = syncTakedown(&wire.SetTakedown{Takedown: takedown, IsRequested: true}, true)
				s.require(err)
				response, err := syncTakedown(nil, false)
				s.require(err)
				if time.Sleep(time.Minute); !response.Record.Takedown.IsBlocking() || len(s.listDiskCopies(file)) > 0 {
					s.t.Errorf("the takedown has %v, and peers %v have copies; expected a block and no copy", response.Record.Takedown.Stage, s.listDiskCopies(file))
				}
			})
		})
	}
}
