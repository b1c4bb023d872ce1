package shardleader

import (
	"context"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// damageListingNetwork makes the mock peers list their damaged copies in inventories, and in pages that ask for them.
type damageListingNetwork struct {
	Network
	simulation *simulation
}

func (n damageListingNetwork) Route(peerID uint64) link.Caller {
	s, route, mux := n.simulation, n.Network.Route(peerID), link.NewMux()
	wire.Inventory.Handle(mux, func(ctx context.Context, request *wire.InventoryRequest) (*wire.InventoryResponse, error) {
		response, err := wire.Inventory.Call(ctx, route, request)
		if err != nil {
			return nil, err
		}
		s.withLock(func() {
			for volumeID := range s.peers[peerID-1].packs {
				damaged := s.peers[peerID-1].listDamaged(volumeID)
				response.DamagedVolumes = append(response.DamagedVolumes, &wire.VolumeInventory{VolumeId: volumeID, Generations: []byte(damaged)})
			}
		})
		return response, nil
	})
	wire.ListFiles.Handle(mux, func(ctx context.Context, request *wire.ListFilesRequest) (*wire.ListFilesResponse, error) {
		response, err := wire.ListFiles.Call(ctx, route, request)
		if err != nil || !request.IncludesDamaged {
			return response, err
		}
		s.withLock(func() {
			for generation := range s.peers[peerID-1].listDamaged(request.VolumeId).All() {
				response.Files = append(response.Files, s.getFileEntry(request.VolumeId, generation))
			}
		})
		return response, nil
	})
	return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if request.Method == wire.Inventory.ID || request.Method == wire.ListFiles.ID {
			return mux.Call(ctx, request)
		}
		return route.Call(ctx, request)
	})
}

func TestDamagedBytesWithoutSlotEndWithTheirFile(t *testing.T) {
	runSimulation(t, layout{6, 6, 3, 4}, func(s *simulation) {
		s.configureTerm = func(_ context.Context, config *Config) { config.Network = damageListingNetwork{config.Network, s} }
		s.stopLeader()
		s.startLeader()
		files := s.uploadFiles(2, smallFileSize)
		deleted, kept := files[0], files[1]
		peerID := s.listPeers(func(peer *mockPeer) bool { return !peer.hasFile(deleted) && !peer.hasFile(kept) })[0]
		s.editPeers(func(peer *mockPeer) {
			for _, file := range files {
				pack := peer.getPack(file.volumeID)
				pack.files = pack.files.Union(seqset.Of(file.generation))
				pack.marked = pack.files
			}
		}, peerID)
		s.require(s.deleteFile(deleted))
		time.Sleep(2 * inventoryInterval)
		if deletedCopies, keptCopies := s.listDiskCopies(deleted), s.listDiskCopies(kept); len(deletedCopies) != 0 || len(keptCopies) != 4 {
			s.t.Fatalf("the deleted file is on %v and the other on %v; expected 0 and 4 peers", deletedCopies, keptCopies)
		}
	})
}
