package coordinator

import (
	"context"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/base/memorybudget"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// The file indexes take at most one part in indexDivisor of the memory. An entry takes indexedFileBytes in a map that has just grown.
	indexDivisor       = 3
	indexedFileBytes   = 66
	indexSweepInterval = time.Second
	// typicalHolderCount sizes buffers.
	typicalHolderCount = 12
)

// ChooseIndexedFiles returns the default of Config.IndexedFiles.
func ChooseIndexedFiles(budget memorybudget.Budget) int64 {
	return budget.GetShare(indexDivisor) / indexedFileBytes
}

// lookUpFile answers from the local replica when it is confirmed and has the file, and otherwise from the catalog's current state.
func (c *coordinator) lookUpFile(ctx context.Context, request *wire.LookupRequest) (*wire.LookupResponse, error) {
	group := c.getShardGroup(request.Shard)
	if group == nil {
		return nil, c.makeRedirect(request.Shard)
	}
	if !request.Linearizable && group.IsConfirmed() {
		if response, err := c.readLocation(group, request.FileId); err == nil && response.Found {
			return response, nil
		}
	}
	if err := group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	response, err := c.readLocation(group, request.FileId)
	if err != nil || response.Found || request.AcceptsUnconfirmedAbsence {
		return response, err
	}
	leader := c.getLeader(request.Shard)
	if leader == nil {
		return nil, c.makeRedirect(request.Shard)
	}
	if err := checkShardOfRequest(request, request.Shard, leader.Settings.ShardCount); err != nil {
		return nil, err
	}
	if err := leader.ConfirmFileAbsence(request.FileId); err != nil {
		return nil, err
	}
	// A delete by hash covers such copies too.
	if !request.PrecedesDelete {
		if err := leader.CheckLateCopies(request.FileId); err != nil {
			return nil, err
		}
	}
	// A recovery may have recorded the file, and ended, since the first read.
	return c.readLocation(group, request.FileId)
}

// getShardGroup returns this coordinator's replica of a shard, or nil.
func (c *coordinator) getShardGroup(shard uint32) *consensus.Group {
	if groupID := wire.GetShardGroup(shard); groupID != wire.RootGroup {
		return c.host.GetGroup(groupID)
	}
	return nil
}

func (c *coordinator) readLocation(group *consensus.Group, fileID []byte) (*wire.LookupResponse, error) {
	shard := group.StateMachine().(*catalog.Shard)
	// The count is read first, so that the record is at least as new.
	response := &wire.LookupResponse{DeleteCount: shard.GetMeta().GetDeleteCount()}
	current := c.getPeerTable()
	return response, group.View(func(reader pebble.Reader) error {
		file, err := catalog.ReadFile(reader, fileID)
		if err == nil && file.State == catalogpb.FileRecord_STATE_DELETED {
			response.Deleted = &wire.FileVersion{VolumeId: file.VolumeId, Generation: file.Generation}
		}
		if err == nil && file.State == catalogpb.FileRecord_STATE_PENDING {
			response.Pending = &wire.FileVersion{VolumeId: file.VolumeId, Generation: file.Generation}
		}
		if err != nil || file.State != catalogpb.FileRecord_STATE_COMMITTED {
			return err
		}
		volume := shard.GetVolume(file.VolumeId)
		if volume == nil {
			// The commit is not published yet, so no client has been told of it.
			return nil
		}
		found := describeFile(catalog.LiveFile{Volume: volume, Generation: file.Generation}, current, nil)
		response.Found, response.VolumeId, response.ReferenceVersion = true, volume.ID, file.ReferenceVersion
		response.File = &wire.FileEntry{FileId: fileID, Generation: file.Generation, SealedSize: file.SealedSize}
		response.PeerIds, response.OtherPeerIds = found.Holders[:found.RecordedCount], found.Holders[found.RecordedCount:]
		response.StableHolders = found.StableHolders
		response.IsBlocked, err = catalog.IsFileSuspended(reader, shard.GetMeta(), fileID)
		return err
	})
}

// lookUpBatch answers from the confirmed local replicas. It does not find the files of other shards.
func (c *coordinator) lookUpBatch(_ context.Context, request *wire.LookupBatchRequest) (*wire.LookupBatchResponse, error) {
	return c.answerBatch(request, c.findFile)
}

// lookUpBatchInline answers a batch whose files are all in memory.
func (c *coordinator) lookUpBatchInline(request *wire.LookupBatchRequest) (*wire.LookupBatchResponse, []byte, error) {
	response, err := c.answerBatch(request, func(index *catalog.FileIndex, _ uint32, id *crypt.FileID) (catalog.LiveFile, error) {
		if index != nil {
			if file := index.FindInMemory(id); file.Volume != nil {
				return file, nil
			}
		}
		return catalog.LiveFile{}, link.ErrWouldBlock
	})
	return response, nil, err
}

// fileFinder finds a file of a shard, whose index is nil unless this coordinator leads it.
type fileFinder func(index *catalog.FileIndex, shard uint32, id *crypt.FileID) (catalog.LiveFile, error)

func (c *coordinator) answerBatch(request *wire.LookupBatchRequest, findFile fileFinder) (*wire.LookupBatchResponse, error) {
	fileCount, err := request.CountFiles()
	if err != nil {
		return nil, link.Errorf(link.CodeInvalid, "%v", err)
	}
	c.mutex.RLock()
	current, indexes := c.peerTable, c.indexes
	c.mutex.RUnlock()
	response := wire.NewLookupBatchResponse(fileCount, typicalHolderCount)
	var holders [typicalHolderCount]uint64
	for index := range fileCount {
		id := request.GetFileID(index)
		shard := wire.GetFileShard(*id, request.ShardCount)
		file, err := findFile(indexes[shard], shard, id)
		if err != nil {
			return nil, err
		}
		found := describeFile(file, current, holders[:0])
		response.AddLocation(&found)
	}
	return response, nil
}

func (c *coordinator) findFile(index *catalog.FileIndex, shard uint32, id *crypt.FileID) (catalog.LiveFile, error) {
	if index != nil {
		return index.Find(id)
	}
	if group := c.getShardGroup(shard); group != nil && group.IsConfirmed() {
		return group.StateMachine().(*catalog.Shard).FindFile(group, id)
	}
	return catalog.LiveFile{}, nil
}

// describeFile returns a file's location, whose holders it appends to the empty slice buffer. current may be nil.
func describeFile(file catalog.LiveFile, current *loadedPeerTable, buffer []uint64) wire.Location {
	volume := file.Volume
	if volume == nil {
		return wire.Location{}
	}
	found := wire.Location{VolumeID: volume.ID, Generation: file.Generation, SealedSize: file.SealedSize, DeleteCount: file.DeleteCount}
	isPending := volume.Pending.Contains(file.Generation)
	for index := range volume.Holders {
		holder := &volume.Holders[index]
		buffer = append(buffer, holder.PeerID)
		if holder.HasFile(file.Generation) && !isPending {
			buffer[index], buffer[found.RecordedCount] = buffer[found.RecordedCount], holder.PeerID
			if current != nil && current.IsStable(holder.PeerID) {
				found.StableHolders |= 1 << found.RecordedCount
			}
			found.RecordedCount++
		}
	}
	found.Holders = buffer
	return found
}

// maintainIndex keeps a shard's files in memory until ctx ends. Gateways ask the leader first, so only it has an index.
func (c *coordinator) maintainIndex(ctx context.Context, group *consensus.Group) {
	shard, start := wire.GetGroupShard(group.ID()), time.Now()
	index := catalog.NewFileIndex(group.StateMachine().(*catalog.Shard), group, &c.indexBudget)
	c.setIndex(shard, index)
	defer index.Close()
	defer c.setIndex(shard, nil)
	err := index.Fill(ctx, catalog.BackgroundViewer{Database: group, Class: c.background, Kind: background.Indexing})
	c.config.Logger.Info("indexed files", "shard", shard, "files", index.CountFiles(), "duration", time.Since(start).Round(time.Millisecond))
	for err == nil && syncutil.Sleep(ctx, syncutil.GetTimeToTick(indexSweepInterval)) {
		err = index.RemoveDeleted()
	}
	if err != nil && ctx.Err() == nil {
		c.config.Logger.Error("the file index failed; lookups read the database", "shard", shard, "error", err)
	}
}

func (c *coordinator) setIndex(shard uint32, index *catalog.FileIndex) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	indexes := map[uint32]*catalog.FileIndex{}
	maps.Copy(indexes, c.indexes)
	indexes[shard], c.indexes = index, indexes
}
