package shardleader

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/testutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// moveFileAfterBackup returns a file that moved from formerIDs to holderIDs, and the shard's state before that.
func (s *simulation) moveFileAfterBackup() (file *simulatedFile, backup []byte, formerIDs, holderIDs []uint64) {
	file = s.uploadFiles(1, volumeFileSize)[0]
	formerIDs = s.listDiskCopies(file)
	s.stopLeader()
	backup = slices.Clone(s.group.batch.Repr())
	s.startLeader()
	s.moveAllCopies(file)
	s.setLeaving(false, formerIDs...)
	if holderIDs = s.listDiskCopies(file); len(formerIDs) != 3 || len(holderIDs) != 3 {
		s.t.Fatalf("the file moved from %v to %v; expected 3 peers each", formerIDs, holderIDs)
	}
	return file, backup, formerIDs, holderIDs
}

// rollBackShard replaces the shard's state with backup while offlineIDs are offline, and reports the lost position.
func (s *simulation) rollBackShard(backup []byte, offlineIDs []uint64) {
	position := s.leader.Load().GetPosition()
	s.stopLeader()
	s.setOnline(false, offlineIDs...)
	saved := s.db.NewBatch()
	s.require(saved.SetRepr(backup))
	s.group = &memoryGroup{shard: catalog.NewShard(), batch: s.db.NewIndexedBatch()}
	s.require(s.group.batch.Apply(saved, nil))
	s.require(s.group.shard.Load(s.group.batch))
	s.configureTerm = func(_ context.Context, config *Config) {
		config.ListGateways = func() []string { return []string{"gateway"} }
	}
	s.startLeader()
	s.reportPosition("gateway", position)
	if !s.group.shard.GetMeta().History.GetMayLackFiles() {
		s.t.Fatal("the shard recorded no rollback")
	}
}

// recoverCopies records the copies of holderIDs, as holdfast recover does.
func (s *simulation) recoverCopies(file *simulatedFile, holderIDs []uint64) {
	request := &wire.RecoverVolumeRequest{VolumeId: file.volumeID}
	for _, peerID := range holderIDs {
		request.Copies = append(request.Copies, &wire.PeerCopies{PeerId: peerID, Generations: []byte(seqset.Of(file.generation))})
	}
	_, err := s.leader.Load().RecoverVolume(s.t.Context(), request)
	s.require(err)
}

func TestEmptyRestoredSlotsJustifyNoEviction(t *testing.T) {
	var symptom error
	runSimulation(t, layout{24, 6, 3, 1}, func(s *simulation) {
		file, backup, formerIDs, holderIDs := s.moveFileAfterBackup()
		s.rollBackShard(backup, holderIDs)
		time.Sleep(policyHour) // The clock is virtual.
		if recorded := s.listRecordedCopies(file); len(recorded) != 0 {
			s.t.Fatalf("the catalog lists copies on %v; expected the inventories to show none", recorded)
		}
		s.setOnline(false, formerIDs...)
		s.setOnline(true, holderIDs...)
		s.recoverCopies(file, holderIDs)
		time.Sleep(policyHour)
		switch copies := s.listDiskCopies(file); len(copies) {
		case 0:
			s.t.Fatal("the file has no copy")
		case 1, 2:
			symptom = fmt.Errorf("only the peers %v have copies; expected 3", copies)
		}
	})
	testutil.ExpectFailure(t, "empty slots of a backup's holders cause the eviction of copies", symptom)
}

func TestHoldersThatLeftAfterBackupBlockNoRepair(t *testing.T) {
	var symptom error
	runSimulation(t, layout{24, 6, 3, 1}, func(s *simulation) {
		file, backup, formerIDs, holderIDs := s.moveFileAfterBackup()
		s.rollBackShard(backup, formerIDs)
		s.loseCopies(true, holderIDs[0])
		s.recoverCopies(file, holderIDs[1:])
		time.Sleep(policyDay) // The clock is virtual.
		if copies := s.listReadableCopies(file); len(copies) < 2 {
			s.t.Fatalf("readable copies are on %v; expected at least 2", copies)
		} else if len(copies) == 2 {
			symptom = fmt.Errorf("only the peers %v have copies; expected a third within the limit of 4", copies)
		}
		time.Sleep(4 * policyDay)
		s.requireReadable(3, file)
	})
	testutil.ExpectFailure(t, "holders that left after the backup keep their slots until they expire", symptom)
}
