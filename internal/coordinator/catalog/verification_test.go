package catalog

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *testShard) beginVerification(jobID int64) error {
	return s.execute(&wire.VerificationCommand{JobId: jobID, Command: &wire.VerificationCommand_Begin{Begin: &wire.BeginVerification{}}}).Err
}

func TestLateVerificationCommandsChangeNoLaterJob(t *testing.T) {
	shard := openShardWithFeed(t)
	volumeID := wire.MakeVolumeID(0, 1, 1)
	generation := []byte(seqset.Of(shard.upload(makeFileID(1), volumeID, "").Generation))
	recordResults := func(jobID int64, results *wire.HolderVerification) error {
		return shard.execute(&wire.VerificationCommand{JobId: jobID, Command: &wire.VerificationCommand_Record{Record: &wire.RecordVerification{VolumeId: volumeID, Results: results}}}).Err
	}
	requireSuccess(t, shard.beginVerification(1))
	requireSuccess(t, recordResults(1, &wire.HolderVerification{PeerId: 1, Verified: generation}))
	requireSuccess(t, shard.beginVerification(2))
	requireSuccess(t, recordResults(2, &wire.HolderVerification{PeerId: 2, Bad: generation}))
	for _, err := range []error{shard.beginVerification(1), recordResults(1, &wire.HolderVerification{PeerId: 1, Verified: generation})} {
		if link.GetCode(err) != link.CodeAborted {
			t.Errorf("a command of the earlier job returned %v; expected CodeAborted", err)
		}
	}
	requireSuccess(t, shard.beginVerification(2))
	requireSuccess(t, recordResults(2, &wire.HolderVerification{PeerId: 2, Verified: generation}))
	record, err := ReadVerification(shard.db, volumeID)
	requireSuccess(t, err)
	if first, second := record.FindHolder(1), record.FindHolder(2); len(first.Pending) == 0 || len(second.Bad) == 0 || len(first.Verified)+len(second.Verified) > 0 {
		t.Errorf("the record is {%v}; expected a pending copy on peer 1 and a bad one on peer 2", record)
	}
}

func TestVerificationListsVolumesInPages(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	file := &wire.FileEntry{FileId: makeFileID(1), Generation: 1, SealedSize: 100}
	bulk := BulkShard{
		Directory: &wire.Directory{Epoch: 1, CatalogVersion: wire.CatalogVersion4, Settings: wire.NewDefaultSettings()}, VolumeCount: maxListedVerifications + 1,
		ListHolders: func(uint64) []uint64 { return []uint64{1, 2, 3} }, ListVolumeFiles: func(uint64) []*wire.FileEntry { return []*wire.FileEntry{file} },
	}
	requireSuccess(t, bulk.WriteRecords(func(key, value []byte) error { return shard.db.Set(key, value, nil) }))
	requireSuccess(t, shard.Load(shard.db))
	for _, expected := range []int{maxListedVerifications, maxListedVerifications + 1} {
		requireSuccess(t, shard.beginVerification(1))
		count := 0
		requireSuccess(t, ScanVerifications(shard.db, func(uint64, *wire.VolumeVerification) { count++ }))
		if job := shard.GetMeta().Verification; count != expected || job.IsListed != (expected > maxListedVerifications) {
			t.Fatalf("the job {%v} has %d volumes; expected %d", job, count, expected)
		}
	}
}

func TestAcceptedLossCancelsVerification(t *testing.T) {
	shard := openShardWithFeed(t)
	requireSuccess(t, shard.beginVerification(1))
	batch := shard.db.NewIndexedBatch()
	requireSuccess(t, RestoreShard(batch, 2, time.Now()))
	requireSuccess(t, batch.Commit(nil))
	requireSuccess(t, shard.Load(shard.db))
	if job := shard.GetMeta().Verification; job.IsRunning() || !job.IsCancelled {
		t.Errorf("the job is {%v}; expected a cancelled one", job)
	}
}
