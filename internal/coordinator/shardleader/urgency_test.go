package shardleader

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// busySourceNetwork has sources that send only last copies while isBusy is set.
type busySourceNetwork struct {
	Network
	isBusy        *atomic.Bool
	deferredCount *atomic.Int64
	// queueTime is how long any other batch waits until it is deferred.
	queueTime time.Duration
}

func (n busySourceNetwork) RouteToGateway(peerID uint64) (link.Caller, error) {
	gateway, err := n.Network.RouteToGateway(peerID)
	mux := link.NewMux()
	wire.CopyFiles.Handle(mux, func(ctx context.Context, request *wire.CopyFilesRequest) (*wire.CopyFilesResponse, error) {
		if !n.isBusy.Load() || request.IsLastCopy || !request.IsDeferrable {
			return wire.CopyFiles.Call(ctx, gateway, request)
		}
		n.deferredCount.Add(1)
		if !syncutil.Sleep(ctx, n.queueTime) {
			return nil, ctx.Err()
		}
		return &wire.CopyFilesResponse{IsDeferred: true, Failure: "deferred", UnsentGenerations: []byte(wire.ListGenerations(request.Files))}, nil
	})
	return mux, err
}

// startRepairOnBusySource returns a file with two online holders, whose repair waits.
func (s *simulation) startRepairOnBusySource(queueTime time.Duration) (network busySourceNetwork, file *simulatedFile) {
	network = busySourceNetwork{isBusy: &atomic.Bool{}, deferredCount: &atomic.Int64{}, queueTime: queueTime}
	s.configureTerm = func(_ context.Context, config *Config) {
		network.Network = config.Network
		config.Network = network
	}
	s.stopLeader()
	s.startLeader()
	file = s.uploadFiles(1, volumeFileSize)[0]
	network.isBusy.Store(true)
	s.setOnline(false, s.listDiskCopies(file)[2:]...)
	s.waitForCondition("a repair waits", policyDay, func() bool { return network.deferredCount.Load() > 0 })
	return network, file
}

func TestWaitingRepairIsPreemptedWhenItsFileBecomesLastCopy(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 4}, func(s *simulation) {
		_, file := s.startRepairOnBusySource(time.Hour)
		s.setOnline(false, s.listReadableCopies(file)[0])
		s.waitForCondition("the last copy is copied", 5*time.Second, func() bool { return len(s.listReadableCopies(file)) == 2 })
	})
}

func TestDeferredBatchesAreNoFailuresOfDestination(t *testing.T) {
	runSimulation(t, layout{5, 5, 4, 4}, func(s *simulation) {
		network, file := s.startRepairOnBusySource(time.Second)
		s.waitForCondition("the batch is repeated without a backoff", 31*time.Second, func() bool { return network.deferredCount.Load() >= 30 })
		network.isBusy.Store(false)
		s.waitForCondition("the file is copied", 3*time.Second, func() bool { return len(s.listReadableCopies(file)) == 3 })
	})
}

func TestLastCopyDoesNotWaitForRepairThatLeftItsHolder(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 4}, func(s *simulation) {
		const uplink, largeFileSize = 1 << 20, 1 << 30
		otherIDs := s.ListOnlinePeers()[4:]
		s.editPeers(func(peer *mockPeer) { peer.uplink = uplink }, s.ListOnlinePeers()...)
		s.setOnline(false, otherIDs...)
		time.Sleep(time.Second)
		large, small := s.uploadFiles(1, largeFileSize)[0], s.uploadFiles(1, volumeFileSize)[0]
		s.setOnline(true, otherIDs...)
		loseFile := func(file *simulatedFile, peerIDs ...uint64) {
			s.editPeers(func(peer *mockPeer) {
				peer.getPack(file.volumeID).files, peer.inventoryVersion = "", peer.inventoryVersion+1
			}, peerIDs...)
		}
		var sourceID atomic.Uint64
		s.withLock(func() {
			s.onBatch = func(request *wire.CopyFilesRequest) { sourceID.CompareAndSwap(0, request.SourcePeerIds[0]) }
		})
		loseFile(large, s.listDiskCopies(large)[2:]...)
		s.waitForCondition("the large file is being copied", policyDay, func() bool { return sourceID.Load() != 0 })
		loseFile(large, sourceID.Load())
		loseFile(small, slices.DeleteFunc(s.listDiskCopies(small), func(peerID uint64) bool { return peerID == sourceID.Load() })...)
		s.waitForCondition("the small file has a second copy", time.Minute, func() bool { return len(s.listReadableCopies(small)) >= 2 })
	})
}
