package catalog

// The progress of fsck --verify. A job covers the copies that were on record when it listed their volume, so uploads and
// repairs cannot keep it from ending.

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	prefixVerification = 'n' // volume ID -> wire.VolumeVerification of the latest job

	// maxListedVerifications is the number of volumes that one BeginVerification lists. It is an apply rule.
	maxListedVerifications = 2048
)

func (t *shardTransaction) applyVerificationCommand(command *wire.VerificationCommand) Result {
	if !t.hasCatalogVersion4() {
		return reject(link.CodeUnavailable, "the upgrade of shard %d to catalog version %d has not finished", t.meta.Shard, wire.CatalogVersion4)
	}
	if begin := command.GetBegin(); begin != nil && command.JobId > t.meta.Verification.GetId() {
		t.fail(t.batch.DeleteRange(makeKey(prefixVerification), makeKey(prefixVerification+1), nil))
		t.meta.Verification = &wire.VerificationJob{Id: command.JobId, WaitMs: begin.WaitMs}
	}
	job := t.meta.Verification
	if job == nil || command.JobId != job.Id {
		return Result{Err: NewReplacedJobError(command.JobId, job)}
	}
	switch command := command.Command.(type) {
	case *wire.VerificationCommand_Begin:
		t.listVerifiedVolumes(job)
	case *wire.VerificationCommand_End:
		if job.IsRunning() {
			job.EndedMs, job.IsCancelled = command.End.TimeMs, command.End.IsCancelled
		}
	case *wire.VerificationCommand_Record:
		return t.recordVerification(command.Record)
	}
	return Result{}
}

// NewReplacedJobError reports that a request names another job than a shard's latest, which may be nil.
func NewReplacedJobError(jobID int64, latest *wire.VerificationJob) error {
	return link.Errorf(link.CodeAborted, "job_id is %d, but the shard's latest verification is %d", jobID, latest.GetId())
}

func (t *shardTransaction) listVerifiedVolumes(job *wire.VerificationJob) {
	if job.IsListed {
		return
	}
	volumeIDs, err := ListVolumeIDs(t.batch, job.NextVolumeId, maxListedVerifications)
	t.fail(err)
	for _, volumeID := range volumeIDs {
		if volume := t.getVolume(volumeID); volume != nil && !volume.Live.IsEmpty() {
			record := &wire.VolumeVerification{Files: []byte(volume.Live)}
			for _, holder := range volume.Holders {
				if holder.HasCopies() {
					record.Holders = append(record.Holders, &wire.HolderVerification{PeerId: holder.PeerID, Pending: []byte(volume.ListCopies(&holder))})
				}
			}
			t.write(makeKey(prefixVerification, volumeID), record)
		}
		job.NextVolumeId = volumeID + 1
	}
	job.IsListed = len(volumeIDs) < maxListedVerifications
}

// recordVerification is idempotent. A copy that was found bad stays so, and one that was verified is never unread.
func (t *shardTransaction) recordVerification(command *wire.RecordVerification) Result {
	results := command.GetResults()
	for _, set := range [][]byte{results.GetVerified(), results.GetBad(), results.GetUnread(), results.GetFailed()} {
		if _, err := seqset.Parse(set); err != nil {
			return reject(link.CodeInvalid, "results: %v", err)
		}
	}
	record, key := &wire.VolumeVerification{}, makeKey(prefixVerification, command.VolumeId)
	t.read(key, record)
	holder := record.FindHolder(results.GetPeerId())
	if holder == nil {
		return Result{}
	}
	unite := func(recorded, added []byte) seqset.Set { return seqset.Set(recorded).Union(seqset.Set(added)) }
	bad := unite(holder.Bad, results.Bad)
	verified := unite(holder.Verified, results.Verified).Subtract(bad)
	unread := unite(holder.Unread, results.Unread).Subtract(bad).Subtract(verified)
	pending := seqset.Set(holder.Pending).Subtract(bad).Subtract(verified).Subtract(unread)
	holder.Pending, holder.Verified, holder.Bad, holder.Unread = []byte(pending), []byte(verified), []byte(bad), []byte(unread)
	holder.Failed, holder.IsVisited = []byte(unite(holder.Failed, results.Failed).Intersect(pending)), holder.IsVisited || results.IsVisited
	t.write(key, record)
	return Result{}
}

// ReadVerification returns a volume's record in the latest job, which is empty if the job does not cover the volume.
func ReadVerification(reader pebble.Reader, volumeID uint64) (*wire.VolumeVerification, error) {
	record := &wire.VolumeVerification{}
	_, err := readRecord(reader, makeKey(prefixVerification, volumeID), record)
	return record, err
}

// ScanVerifications visits the records of the latest job.
func ScanVerifications(reader pebble.Reader, visit func(volumeID uint64, record *wire.VolumeVerification)) error {
	return scanRecords(reader, prefixVerification, func(key []byte, record *wire.VolumeVerification) error {
		visit(binary.BigEndian.Uint64(key[1:]), record)
		return nil
	})
}

// ListRemainingCopies returns those of a job's copies that a peer still has on record.
func (v *Volume) ListRemainingCopies(peerID uint64, copies []byte) seqset.Set {
	if holder := v.FindPeer(peerID); holder != nil && len(copies) > 0 {
		return v.ListCopies(holder).Intersect(seqset.Set(copies))
	}
	return ""
}

// CheckVerificationJob returns an error unless jobID is the latest job on disk.
func CheckVerificationJob(reader pebble.Reader, jobID int64) error {
	meta := &catalogpb.ShardMeta{}
	if _, err := readRecord(reader, makeKey(prefixMeta), meta); err != nil || meta.Verification.GetId() == jobID {
		return err
	}
	return NewReplacedJobError(jobID, meta.Verification)
}
