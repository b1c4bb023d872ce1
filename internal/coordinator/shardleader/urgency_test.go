package shardleader

import (
	"context"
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
