package coordinator

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	capacityPollInterval = time.Second
	// A gateway that misses polls counts for capacityLifetime.
	capacityLifetime = 10 * time.Second
	// fixedTransferCapacity is that of a gateway of the first five releases, which has 128 parts of buffers.
	fixedTransferCapacity = 128
)

// capacityTable has the number of transfers that each gateway can carry, for the leaders of all shards of this process.
// It polls the gateways only while a leader asks. It is safe for concurrent use.
type capacityTable struct {
	findGateway gatewayFinder

	mutex sync.Mutex
	// reports is keyed by address.
	reports  map[string]capacityReport
	polledAt time.Time
}

type capacityReport struct {
	transferCount int
	// polledAt is that of the poll that the gateway answered.
	polledAt time.Time
}

func newCapacityTable(findGateway gatewayFinder) *capacityTable {
	return &capacityTable{findGateway: findGateway, reports: map[string]capacityReport{}}
}

// getTotal returns the sum of the latest reports, without a wait for a poll. It is 0 until the first one has an answer.
func (t *capacityTable) getTotal() (transferCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := time.Now(); now.Sub(t.polledAt) >= capacityPollInterval {
		t.polledAt = now
		go t.pollGateways(now) // findGateway has a timeout.
	}
	for _, report := range t.reports {
		transferCount += report.transferCount
	}
	return transferCount
}

func (t *capacityTable) pollGateways(start time.Time) {
	t.findGateway(context.Background(), func(ctx context.Context, address string, gateway link.Caller) bool {
		response, err := wire.GetCopyCapacity.Call(ctx, gateway, &wire.Empty{})
		if link.GetCode(err) == link.CodeInvalid {
			response, err = &wire.CopyCapacity{TransferCount: fixedTransferCapacity}, nil
		}
		if err == nil {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.reports[address] = capacityReport{int(response.TransferCount), start}
		}
		return false
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.reports, func(_ string, report capacityReport) bool { return start.Sub(report.polledAt) > capacityLifetime })
}
