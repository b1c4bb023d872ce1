package shardleader

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// removalObservingNetwork calls afterRemoval between a peer's answer to a removal request and its receipt.
type removalObservingNetwork struct {
	Network
	afterRemoval func(peerID uint64)
}

func (n removalObservingNetwork) Route(peerID uint64) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		response, err := n.Network.Route(peerID).Call(ctx, request)
		if err == nil && request.Method == wire.Remove.ID {
			n.afterRemoval(peerID)
		}
		return response, err
	})
}

func TestRemovalThatOldDiskUndoesBeforeItsCommitIsRepeated(t *testing.T) {
	runSimulation(t, layout{12, 6, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(2, smallFileSize)[0]
		var restoredPeerIDs sync.Map
		restoreDisk := func(peerID uint64) {
			if _, isRestored := restoredPeerIDs.Swap(peerID, true); isRestored {
				return
			}
			s.editPeers(func(peer *mockPeer) {
				pack := peer.getPack(file.volumeID)
				pack.files, pack.removed = pack.files.Union(seqset.Of(file.generation)), ""
				peer.connectionID++
			}, peerID)
			time.Sleep(time.Second)
		}
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = removalObservingNetwork{config.Network, restoreDisk}
		}
		s.stopLeader()
		s.startLeader()
		s.require(s.deleteFile(file))
		time.Sleep(inventoryInterval / 4)
		s.requireDiskCopies(file)
	})
}
