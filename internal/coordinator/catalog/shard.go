package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Shard is the state machine of one catalog shard. File records stay on disk; volumes are also held in memory.
type Shard struct {
	// The changes of the current batch, which readers do not see before Publish.
	nextMeta *catalogpb.ShardMeta
	batch    *cachedBatch
	// nextVolumes has nil for a purged volume.
	nextVolumes       map[uint64]*Volume
	nextPurgedVolumes seqset.Set
	hasBucketChange   bool
	storedBytes       storedBytes

	mutex         sync.RWMutex
	meta          *catalogpb.ShardMeta
	volumes       volumeTable
	purgedVolumes seqset.Set
	volumeLog     volumeLog
	deadCopies    deadCopyIndex
	onChange      func(id uint64, volume *Volume)
	// bucketTableVersion is no part of the replicated state.
	bucketTableVersion uint64
}

// Result is the outcome of a shard command.
type Result struct {
	// Err is the reason for which the command was rejected. A rejected command changes nothing.
	Err error
	// File is the record after an upload command.
	File *catalogpb.FileRecord
	// Changed reports that a commit created the file, or that a reference to remove existed.
	Changed bool
	// Placement is the number of an added holder.
	Placement uint32
	// Generations are those that AdoptFiles or ForgetFiles changed.
	Generations []uint64
	// Name is the outcome of a command on the name tables.
	Name *wire.NameResult
	// Batch has the results of a CommandBatch.
	Batch []Result

	hasChangedGateways bool
}

// NeedsSync has a change of the directory's gateways synced, because a cold start awaits those of the applied state.
func (r Result) NeedsSync() bool { return r.hasChangedGateways }

func reject(code link.Code, format string, args ...any) Result {
	return Result{Err: link.Errorf(code, format, args...)}
}

// NewShard returns a shard without state, to be filled by Load.
func NewShard() *Shard { return &Shard{nextVolumes: map[uint64]*Volume{}, deadCopies: deadCopyIndex{}} }

// SeedShard writes the initial state of a new shard.
func SeedShard(batch *pebble.Batch, shard uint32, directory *wire.Directory) error {
	t := transaction{batch: batch}
	t.write(makeKey(prefixMeta), &catalogpb.ShardMeta{
		FormatVersion: FormatVersion, Shard: shard, Epoch: directory.Epoch, CatalogVersion: directory.CatalogVersion,
		CopyLimit: uint32(directory.Settings.GetCopyLimit()), NextVolumeCounter: 1,
	})
	return t.err
}

// Load replaces the state in memory with that on disk.
func (s *Shard) Load(reader pebble.Reader) error {
	meta := &catalogpb.ShardMeta{}
	if found, err := readRecord(reader, makeKey(prefixMeta), meta); !found {
		return err
	}
	if err := checkFormatVersion(meta.FormatVersion); err != nil {
		return err
	}
	if meta.CatalogVersion > wire.CurrentCatalogVersion {
		return newCatalogVersionError(meta.CatalogVersion)
	}
	volumes, deadCopies, liveBytes := map[uint64]storedVolume{}, deadCopyIndex{}, int64(0)
	err := scanRecords(reader, prefixVolume, func(key []byte, record *catalogpb.VolumeRecord) error {
		id := binary.BigEndian.Uint64(key[1:])
		volumes[id], liveBytes = encodeRecord(record), liveBytes+record.LiveBytes
		deadCopies.putVolume(id, decodeVolume(id, record))
		return nil
	})
	if err != nil {
		return err
	}
	purged, err := readPurgedVolumes(reader)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.meta, s.volumes.byID, s.purgedVolumes, s.nextPurgedVolumes = meta, volumes, purged, purged
	s.storedBytes.reset(liveBytes)
	s.volumeLog, s.deadCopies = newVolumeLog(), deadCopies
	s.renewBucketTableVersion()
	return nil
}

// Apply executes an encoded catalogpb.ShardCommand and returns a Result.
func (s *Shard) Apply(batch *pebble.Batch, data []byte) (any, error) {
	command := &catalogpb.ShardCommand{}
	if err := proto.Unmarshal(data, command); err != nil {
		return nil, fmt.Errorf("decode shard command: %w", err)
	}
	if s.nextMeta == nil {
		s.nextMeta, s.batch = proto.CloneOf(s.meta), newCachedBatch(batch)
	}
	t := &shardTransaction{transaction: transaction{batch: s.batch}, shard: s, meta: s.nextMeta}
	result := t.applyCommand(command)
	t.countChange()
	t.flush()
	return result, t.err
}

func (t *shardTransaction) applyCommand(command *catalogpb.ShardCommand) (result Result) {
	switch command := command.Command.(type) {
	case *catalogpb.ShardCommand_BeginUpload:
		result = t.beginUpload(command.BeginUpload)
	case *catalogpb.ShardCommand_CommitUpload:
		result = t.commitUploadOnce(command.CommitUpload)
	case *catalogpb.ShardCommand_AbortUpload:
		t.abortUpload(command.AbortUpload)
	case *catalogpb.ShardCommand_RemoveReference:
		result = t.removeReferenceOnce(command.RemoveReference)
	case *catalogpb.ShardCommand_AddHolder:
		result = t.addHolder(command.AddHolder)
	case *catalogpb.ShardCommand_ChangeHolder:
		result = t.changeHolder(command.ChangeHolder)
	case *catalogpb.ShardCommand_EvictCopies:
		result = t.evictCopies(command.EvictCopies)
	case *catalogpb.ShardCommand_PurgeRecords:
		t.purgeRecords(command.PurgeRecords)
	case *catalogpb.ShardCommand_RaiseCopyLimit:
		t.meta.CopyLimit = max(t.meta.CopyLimit, command.RaiseCopyLimit)
	case *catalogpb.ShardCommand_RaiseTarget:
		t.raiseTarget(command.RaiseTarget)
	case *catalogpb.ShardCommand_RaiseCatalogVersion:
		t.raiseCatalogVersion(command.RaiseCatalogVersion)
	case *catalogpb.ShardCommand_AcceptLoss:
		result = t.acceptLoss(command.AcceptLoss)
	case *catalogpb.ShardCommand_ClosePublicBuckets:
		t.closePublicBuckets()
	case *catalogpb.ShardCommand_AdoptFiles:
		result = t.adoptFiles(command.AdoptFiles)
	case *catalogpb.ShardCommand_ForgetFiles:
		result = t.forgetFiles(command.ForgetFiles)
	case *catalogpb.ShardCommand_AcknowledgeFile:
		result = t.acknowledgeFile(command.AcknowledgeFile)
	case *catalogpb.ShardCommand_UpdateCopies:
		t.updateCopies(command.UpdateCopies)
	case *catalogpb.ShardCommand_RecoverVolume:
		result = t.recoverVolume(command.RecoverVolume)
	case *catalogpb.ShardCommand_History:
		result = t.applyHistoryCommand(command.History)
	case *catalogpb.ShardCommand_Name:
		result = t.applyNameCommand(command.Name)
		t.finishShareUses(result.Name)
	case *catalogpb.ShardCommand_Verification:
		result = t.applyVerificationCommand(command.Verification)
	case *catalogpb.ShardCommand_Batch:
		result.Batch = make([]Result, len(command.Batch.Commands))
		for index, inner := range command.Batch.Commands {
			result.Batch[index] = t.applyCommand(inner)
		}
	default:
		t.fail(errors.New("shard command has an unknown type; upgrade this coordinator"))
	}
	return result
}

// Publish makes the batch's changes visible.
func (s *Shard) Publish() {
	if s.nextMeta == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.meta, s.nextMeta, s.batch, s.purgedVolumes = s.nextMeta, nil, nil, s.nextPurgedVolumes
	for id, volume := range s.nextVolumes {
		s.storedBytes.putVolume(id, s.volumes.getVolume(id), volume)
		s.volumes.putVolume(id, volume)
		s.deadCopies.putVolume(id, volume)
		if s.volumeLog.addChange(id); s.onChange != nil {
			s.onChange(id, volume)
		}
	}
	clear(s.nextVolumes)
	if s.hasBucketChange {
		s.renewBucketTableVersion()
	}
}

// GetMeta returns the shard's settings and counters, or nil while the replica is empty.
func (s *Shard) GetMeta() *catalogpb.ShardMeta {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.meta
}

// GetVolume returns a volume, or nil. During WatchVolumes, each version has one address.
func (s *Shard) GetVolume(id uint64) *Volume {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.volumes.getVolume(id)
}

// WatchVolumes returns every volume and calls onChange with each later version of one, nil once purged, until stop is called.
// There is one watcher at a time. onChange must neither block nor call the Shard.
func (s *Shard) WatchVolumes(onChange func(id uint64, volume *Volume)) (volumes []*Volume, stop func()) {
	s.setWatched(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.onChange = onChange
	for id := range s.volumes.byID {
		volumes = append(volumes, s.volumes.getVolume(id))
	}
	return volumes, func() {
		s.mutex.Lock()
		s.onChange = nil
		s.mutex.Unlock()
		s.setWatched(false)
	}
}

// shardTransaction executes one command.
type shardTransaction struct {
	transaction
	shard *Shard
	meta  *catalogpb.ShardMeta
	// editedVolumes are written when the command ends.
	editedVolumes map[uint64]*Volume
	// shareUses has the shares that the current name command has touched, by reference.
	shareUses map[string]shareUse
}

// getVolume returns the current version of a volume, which the caller must not modify, or nil.
func (t *shardTransaction) getVolume(id uint64) *Volume {
	if volume, isChanged := t.shard.nextVolumes[id]; isChanged {
		return volume
	}
	return t.shard.GetVolume(id)
}

// editVolume returns a modifiable version of a volume, and creates it if it does not exist.
func (t *shardTransaction) editVolume(id uint64) *Volume {
	volume := t.shard.nextVolumes[id]
	if volume == nil {
		volume = &Volume{ID: id}
		if published := t.shard.GetVolume(id); published != nil {
			volume = published.clone()
		}
		t.shard.nextVolumes[id] = volume
	}
	if t.editedVolumes == nil {
		t.editedVolumes = map[uint64]*Volume{}
	}
	volume.Version++
	t.skipEarlierPlacements(volume)
	t.editedVolumes[id] = volume
	return volume
}

func (t *shardTransaction) flush() {
	for id, volume := range t.editedVolumes {
		t.write(makeKey(prefixVolume, id), volume.encode())
	}
	t.write(makeKey(prefixMeta), t.meta)
}
