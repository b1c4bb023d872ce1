package shardleader

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// positionNetwork has every peer answer ReadPosition with sealedPosition.
type positionNetwork struct {
	Network
	sealedPosition []byte
}

func (n positionNetwork) Route(peerID uint64) link.Caller {
	mux := link.NewMux()
	wire.ReadPosition.Handle(mux, func(context.Context, *wire.PeerPosition) (*wire.PeerPosition, error) {
		return &wire.PeerPosition{Sealed: n.sealedPosition}, nil
	})
	return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if request.Method == wire.ReadPosition.ID {
			return mux.Call(ctx, request)
		}
		return n.Network.Route(peerID).Call(ctx, request)
	})
}

// leaveAfterLostHistory restores a backup from before two rollbacks, whose position witness ("gateway", "peer" or "") reports.
// A holder of the lost history then begins to leave.
func (s *simulation) leaveAfterLostHistory(witness string) (_ *simulatedFile, leavingID uint64, restoreTimeMs int64) {
	restoreShard := func(epoch uint32) {
		s.require(catalog.RestoreShard(s.group.batch, epoch, time.Date(2027, time.January, 1, int(epoch), 0, 0, 0, time.UTC)))
		s.require(s.group.shard.Load(s.group.batch))
	}
	file := s.uploadFiles(1, volumeFileSize)[0]
	formerIDs := s.listDiskCopies(file)
	s.stopLeader()
	backup := s.db.NewBatch()
	s.require(backup.SetRepr(slices.Clone(s.group.batch.Repr())))
	restoreShard(2)
	restoreShard(3)
	s.startLeader()
	s.moveAllCopies(file)
	s.setLeaving(false, formerIDs...)
	holderIDs, lostPosition := s.listDiskCopies(file), s.leader.Load().GetPosition()
	s.stopLeader()

	s.group = &memoryGroup{shard: catalog.NewShard(), batch: s.db.NewIndexedBatch()}
	s.require(s.group.batch.Apply(backup, nil))
	restoreShard(4)
	rollbackTimeMs := s.group.shard.GetMeta().History.RollbackTimeMs
	if witness == "peer" {
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Key = &crypt.Key{1}
			config.Network = positionNetwork{config.Network, sealPosition(config.Key, 0, &wire.TimedPosition{Position: lostPosition, TimeMs: rollbackTimeMs - 1})}
		}
	}
	if s.startLeader(); witness == "gateway" {
		s.reportPosition("gateway", lostPosition)
	}
	s.recoverCopies(file, holderIDs)
	s.setLeaving(true, holderIDs[0])
	return file, holderIDs[0], rollbackTimeMs
}

func TestCopyOfLostHistoryIsDroppedAfterRestore(t *testing.T) {
	for _, witness := range []string{"gateway", "peer"} {
		t.Run(witness, func(t *testing.T) {
			runSimulation(t, layout{peerCount: 24, groupCount: 6, target: 3, spare: 1}, func(s *simulation) {
				file, leavingID, rollbackTimeMs := s.leaveAfterLostHistory(witness)
				s.waitForCondition("the leaving peer has no copy", policyHour, func() bool { return !slices.Contains(s.listDiskCopies(file), leavingID) })
				s.requireReadable(3, file)
				if actual := s.group.shard.GetMeta().History.RollbackTimeMs; actual != rollbackTimeMs {
					s.t.Errorf("rollback_time_ms is %d; expected that of the restore, %d", actual, rollbackTimeMs)
				}
			})
		})
	}
}

func TestCopyOfLostHistoryWithoutWitnessIsDropped(t *testing.T) {
	var symptom error
	runSimulation(t, layout{peerCount: 24, groupCount: 6, target: 3, spare: 1}, func(s *simulation) {
		file, leavingID, _ := s.leaveAfterLostHistory("")
		if time.Sleep(policyHour); slices.Contains(s.listDiskCopies(file), leavingID) {
			symptom = errors.New("the leaving peer keeps its copy")
		}
	})
	testutil.ExpectFailure(t, "placement numbers go back without a witness", symptom)
}
