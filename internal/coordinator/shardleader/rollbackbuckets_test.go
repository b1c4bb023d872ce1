package shardleader

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *simulation) createPublicBucket() {
	s.leader.Load().waitForTerm()
	record := &wire.BucketRecord{State: wire.BucketRecord_STATE_ACTIVE, Version: 1, Settings: &wire.BucketSettings{PublicRead: true}}
	s.require(s.applyNameCommand(&wire.NameCommand{Command: &wire.NameCommand_SetBucket{SetBucket: &wire.SetBucket{Bucket: "family", Record: record}}}))
}

func (s *simulation) checkClosedBucket() error {
	page, err := s.leader.Load().ScanNames(s.t.Context(), &wire.ScanNamesRequest{Prefix: []byte{byte(wire.NameTable_NAME_TABLE_BUCKETS)}, Limit: 1})
	s.require(err)
	record := &wire.BucketRecord{}
	if s.require(proto.Unmarshal(page.Values[0], record)); record.Settings.GetPublicRead() {
		return errors.New("the bucket is public after a rollback")
	}
	return nil
}

func TestSecondRollbackWithoutPositionClosesPublicBuckets(t *testing.T) {
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		history := s.leader.Load().history
		s.require(history.recordRollback(history.waitForTerm(), nil))
		s.createPublicBucket()
		s.require(history.recordRollback(history.waitForTerm(), nil))
		s.require(s.checkClosedBucket())
	})
}

func TestRollbackThatEarlierReleaseRecordedClosesPublicBuckets(t *testing.T) {
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		s.createPublicBucket()
		// An earlier release does not set ClosesPublicBuckets.
		command := &wire.HistoryCommand{Command: &wire.HistoryCommand_BeginRollback{BeginRollback: &wire.BeginRollback{}}}
		s.require(s.leader.Load().proposeHistory(s.t.Context(), command))
		s.stopLeader()
		s.startLeader()
		leader := s.leader.Load()
		_, err := leader.FinishRecovery(leader.waitForTerm(), &wire.RecoveryProgress{RollbackTimeMs: s.group.shard.GetMeta().History.RollbackTimeMs})
		s.require(err)
		testutil.ExpectFailure(s.t, "a leader of an earlier release records a rollback and closes no bucket", s.checkClosedBucket())
	})
}

func TestLateRecoveryKeepsReopenedBucketPublic(t *testing.T) {
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		other := s.uploadFiles(1, smallFileSize)[0]
		s.stopLeader()
		time.Sleep(time.Minute)
		s.startLeader()
		leader := s.leader.Load()
		s.require(leader.history.recordRollback(leader.waitForTerm(), nil))
		progress := &wire.RecoveryProgress{RollbackTimeMs: s.group.shard.GetMeta().History.RollbackTimeMs, AreNamesRecovered: true, AreFilesRecovered: true}
		s.require(leader.proposeHistory(s.t.Context(), &wire.HistoryCommand{Command: &wire.HistoryCommand_RecordProgress{RecordProgress: progress}}))
		s.createPublicBucket()
		response, err := leader.RecoverVolume(s.t.Context(), &wire.RecoverVolumeRequest{
			VolumeId: other.volumeID + 1,
			Files:    []*wire.FileEntry{{FileId: bytes.Repeat([]byte{7}, len(other.id)), Generation: 1, SealedSize: smallFileSize}},
			Copies:   []*wire.PeerCopies{{PeerId: s.listDiskCopies(other)[0], Generations: []byte(seqset.Of(1))}},
		})
		if s.require(err); response.RecoveredCount != 1 {
			s.t.Fatalf("%d files were recovered; expected 1", response.RecoveredCount)
		}
		var symptom error
		if s.checkClosedBucket() == nil {
			symptom = errors.New("the reopened bucket is closed")
		}
		testutil.ExpectFailure(s.t, "a file that is found after a recovery counts as another rollback", symptom)
	})
}
