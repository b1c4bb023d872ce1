package peer

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Store is the part of pack.Store that the daemon uses, and that type documents the methods. Config.WrapStore supplies another.
type Store interface {
	Read(request *wire.ReadRequest) ([]byte, error)
	ReadCached(request *wire.ReadRequest) (data []byte, ok bool)
	Prove(request *wire.ProveRequest) ([]byte, error)
	Locate(encodedIDs [][]byte) ([]*wire.LocatedFile, error)

	Append(request *wire.AppendRequest, payload []byte) (isComplete bool, err error)
	AppendFiles(request *wire.AppendFilesRequest, payload []byte) (fileErrors []error, err error)
	ResumeWrite(request *wire.ResumeWriteRequest) (receivedParts seqset.Set, err error)
	Activate(volumeID uint64, placement uint32) (*wire.VolumeInventory, error)
	DiscardStaged(request *wire.PlacementRequest) error
	Remove(request *wire.RemoveRequest) error
	DropVolume(request *wire.DropVolumeRequest) error

	WaitForShard(ctx context.Context, shard uint32) error
	ListInventory(shard uint32) []*wire.VolumeInventory
	ListDamagedVolumes(shard uint32) []*wire.VolumeInventory
	ListStagedPlacements(shard uint32) []*wire.PlacementRequest
	HasUnavailablePack(shard uint32) bool
	ListDamagedCopies(volumeID uint64) seqset.Set
	ListFiles(request *wire.ListFilesRequest) (*wire.ListFilesResponse, error)
	ListVolumeIDs() []uint64
	ListUsage() []pack.VolumeUsage
	HasExtents(volumeID uint64) bool

	GetHealth() *wire.PeerHealth
	IsIdle() bool
	Loaded() <-chan struct{}
	Replaced() <-chan struct{}
	SetQuota(quotaBytes int64)
	SetKeptFreeBytes(keptFreeBytes int64)
	Close()
}

func openStore(config Config, options pack.Options) (Store, error) {
	store, err := pack.Open(config.DataDirectory, options)
	if err != nil {
		return nil, err
	}
	if config.WrapStore != nil {
		return config.WrapStore(store), nil
	}
	return store, nil
}
