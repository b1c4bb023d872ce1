package catalog

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// RestoreRoot gives the root state in an indexed batch, which may be empty, the directory of a new epoch.
func RestoreRoot(batch *pebble.Batch, directory *wire.Directory) error {
	t, meta := transaction{batch: batch}, &catalogpb.RootMeta{}
	if t.read(makeKey(prefixMeta), meta); meta.FormatVersion > wire.CurrentCatalogVersion {
		return newCatalogVersionError(meta.FormatVersion)
	}
	// A version that no history has used makes the coordinators discard the forecasts of the lost one.
	meta.FormatVersion, meta.HistoryVersion = max(meta.FormatVersion, directory.CatalogVersion), uint64(directory.EpochTimeMs)
	t.write(makeKey(prefixMeta), meta)
	t.write(makeKey(prefixDirectory), directory)
	return t.err
}

// RestoreShard moves the shard state in an indexed batch, from a backup or from SeedShard, to a new epoch.
func RestoreShard(batch *pebble.Batch, epoch uint32, restoreTime time.Time) error {
	return restoreShard(batch, epoch, restoreTime, (*shardTransaction).dropCharges)
}

// RestoreShardWithCharges is RestoreShard for an epoch whose shards are all from one backup, which has the cause of each of its changes.
func RestoreShardWithCharges(batch *pebble.Batch, epoch uint32, restoreTime time.Time) error {
	return restoreShard(batch, epoch, restoreTime, func(t *shardTransaction) { t.meta.ChargeEpoch = t.getChargeEpoch() })
}

func restoreShard(batch *pebble.Batch, epoch uint32, restoreTime time.Time, restoreCharges func(*shardTransaction)) error {
	t := openRestoreTransaction(batch)
	if err := checkFormatVersion(t.meta.FormatVersion); err != nil {
		return err
	}
	restoreCharges(t)
	t.meta.Epoch = epoch
	t.recordLossWithLineage(restoreTime)
	err := scanRecords(batch, prefixVolume, func(key []byte, record *catalogpb.VolumeRecord) error {
		volume := decodeVolume(binary.BigEndian.Uint64(key[1:]), record)
		t.restoreVolume(volume)
		t.write(key, volume.encode())
		return t.err
	})
	if err != nil {
		return err
	}
	t.flush()
	return t.err
}

// RestoreBuckets replaces the records of buckets, by name, in an indexed batch.
func RestoreBuckets(batch *pebble.Batch, buckets map[string]*wire.BucketRecord) error {
	t := transaction{batch: batch}
	for bucket, record := range buckets {
		t.write(wire.MakeNameKey(wire.NameTable_NAME_TABLE_BUCKETS, bucket), record)
	}
	return t.err
}

// recordLoss precedes restoreVolume for each volume.
func (t *shardTransaction) recordLoss(now time.Time) {
	if !t.hasCatalogVersion4() {
		t.forgetHashDeletes()
	}
	t.raiseCatalogVersion(wire.CatalogVersion4)
	t.meta.UpgradePosition = nil
	t.meta.RestoreTimeMs = max(now.UnixMilli(), t.meta.History.GetRollbackTimeMs()+1)
	t.meta.History = &wire.ShardHistory{ChangeCount: t.meta.History.GetChangeCount(), RollbackTimeMs: t.meta.RestoreTimeMs, MayLackFiles: true}
	t.clearRecoveryTables()
	t.resumeInheritedTakedowns()
	// The next fsck --verify must not take the lost history's results for its own.
	if job := t.meta.Verification; job.IsRunning() {
		job.EndedMs, job.IsCancelled = t.meta.RestoreTimeMs, true
	}
	t.skipLostNumbers(now)
}

// acceptLoss is RestoreShard within the epoch.
func (t *shardTransaction) acceptLoss(command *catalogpb.AcceptLoss) Result {
	now := time.UnixMilli(command.TimeMs)
	if command.Ballot <= t.meta.TrustedBallot {
		return Result{}
	}
	if err := CheckRestoreTime(now); err != nil {
		return reject(link.CodeInvalid, "%v", err)
	}
	t.meta.TrustedBallot = command.Ballot
	t.forgetUndoneMoves()
	if t.hasCatalogVersion5() {
		t.recordLossWithLineage(now)
	} else {
		t.recordLoss(now)
	}
	volumeIDs, err := ListVolumeIDs(t.batch, 0, math.MaxInt)
	t.fail(err)
	for _, volumeID := range volumeIDs {
		t.restoreVolume(t.editVolume(volumeID))
	}
	if t.meta.Shard == 0 {
		t.closePublicBuckets()
	}
	return Result{Changed: true}
}

// lossVersionStep exceeds the directory's lost versions, because gateways never return to a lower one.
const lossVersionStep = 1 << 20

func (t *rootTransaction) acceptLoss(command *catalogpb.AcceptLoss) Result {
	if command.Ballot <= t.meta.TrustedBallot {
		return Result{}
	}
	next := proto.CloneOf(t.directory)
	next.SuspendCredentials()
	next.Version, t.meta.TrustedBallot = next.Version+lossVersionStep, command.Ballot
	return t.replaceDirectory(next)
}

// closePublicBuckets ends anonymous reads, because the lost history may have ended them.
func (t *shardTransaction) closePublicBuckets() {
	t.fail(scanRecords(t.batch, byte(wire.NameTable_NAME_TABLE_BUCKETS), func(key []byte, record *wire.BucketRecord) error {
		if record.ClosePublicRead() {
			t.writeBucket(string(key[1:]), record)
		}
		return nil
	}))
}

// pinFile gives a committed file a hash reference, because it may have references that the backup lacks.
func (t *shardTransaction) pinFile(fileID []byte) {
	if file := t.readFile(fileID); file.State == catalogpb.FileRecord_STATE_COMMITTED {
		file.HasHashReference = true
		t.write(makeFileKey(fileID), file)
	}
}

// restoreVolume cancels the work that was in progress in the rolled-back state, whose outcome only the peers know.
func (t *shardTransaction) restoreVolume(volume *Volume) {
	released := volume.Pending
	for index := range volume.Holders {
		holder := &volume.Holders[index]
		holder.Unremoved = holder.Unremoved.Subtract(volume.Live.Union(volume.Pending)) // An evicted copy may be needed by now.
		released = released.Union(holder.Unremoved)
	}
	for generation := range released.All() {
		fileID := t.readManifestEntry(volume.ID, generation).FileId
		if file := t.readFile(fileID); file.VolumeId == volume.ID && file.Generation == generation {
			t.markUnfinished(fileID, file)
		}
	}
	volume.Unknown, volume.Pending, volume.Inherited = volume.Unknown.Union(volume.Pending), "", volume.Live
	t.skipEarlierNumbers(volume)
	volume.Holders = slices.DeleteFunc(volume.Holders, func(holder Holder) bool { return holder.State == HolderStaged })
	for index := range volume.Holders {
		// The peer may have dropped the old placement, or received a later one.
		volume.LastPlacement++
		volume.Holders[index].Placement, volume.Holders[index].Dropping = volume.LastPlacement, false
	}
}

// ListUnknownGenerations returns the generations of a volume, which need not exist, that only a lost history can have issued.
func (s *Shard) ListUnknownGenerations(volumeID uint64) seqset.Set {
	meta := s.GetMeta()
	// Every generation of a purged volume is dead, although it has no record either.
	if !isRecoverable(meta, volumeID) || s.IsVolumePurged(volumeID) && s.GetVolume(volumeID) == nil {
		return ""
	}
	volume := cmp.Or(s.GetVolume(volumeID), &Volume{})
	return volume.listUnrecorded(meta.GenerationBase)
}

// isRecoverable reports whether a lost history may have written to a volume.
func isRecoverable(meta *catalogpb.ShardMeta, volumeID uint64) bool {
	isCurrent := IsOfCurrentTerm(meta, volumeID) || meta.History == nil && wire.GetVolumeTag(volumeID) == meta.Epoch
	return meta.GenerationBase > 0 && wire.GetVolumeShard(volumeID) == meta.Shard && !isCurrent
}

// ListVolumeIDs returns the IDs of at most limit volumes, in ascending order from firstID.
func ListVolumeIDs(reader pebble.Reader, firstID uint64, limit int) (volumeIDs []uint64, err error) {
	iterator, err := pebbleutil.NewIterator(reader, &pebble.IterOptions{LowerBound: makeKey(prefixVolume, firstID), UpperBound: makeKey(prefixVolume + 1)})
	if err != nil {
		return nil, err
	}
	for iterator.First(); iterator.Valid() && len(volumeIDs) < limit; iterator.Next() {
		volumeIDs = append(volumeIDs, binary.BigEndian.Uint64(iterator.Key()[1:]))
	}
	return volumeIDs, iterator.Close()
}

// ListRestoredFiles returns the live generations of volume that were issued before the last rollback in meta.
func ListRestoredFiles(meta *catalogpb.ShardMeta, volume *Volume) seqset.Set {
	// An upload of known content removes a generation from Inherited, but leaves its slots.
	files := volume.Inherited
	if timeMs := meta.History.GetRollbackTimeMs(); timeMs != 0 {
		files = files.Union(seqset.Range(0, computeGenerationBase(time.UnixMilli(timeMs))+1))
	}
	return files.Intersect(volume.Live)
}

// pinIfInherited gives a hash reference to a file from before a rollback. Uploading known content or copying a name
// leaves no trace on the peers, so any such file may have references that the shard has lost.
func (t *shardTransaction) pinIfInherited(file *catalogpb.FileRecord) (isPinned bool) {
	isPinned = t.meta.History != nil && t.getVolume(file.VolumeId).Inherited.Contains(file.Generation)
	file.HasHashReference = file.HasHashReference || isPinned
	return isPinned
}

// resumeCredentials applies a request to the credentials that an accepted loss has suspended.
func resumeCredentials(directory *wire.Directory, request *wire.UpdateDirectoryRequest) {
	directory.SuspendedCredentials = slices.DeleteFunc(directory.SuspendedCredentials, func(credential *wire.Credential) bool {
		switch {
		case credential.AccessKey == request.RemoveAccessKey:
			directory.RevokedAccessKeys = append(directory.RevokedAccessKeys, credential.AccessKey)
		case slices.Contains(request.ResumeAccessKeys, credential.AccessKey):
			directory.Credentials = append(directory.Credentials, credential)
		default:
			return false
		}
		return true
	})
}
