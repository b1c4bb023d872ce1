package locate

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/batch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	askedGatewayCount = 3
	// exchangeTimeout bounds how long a read without a lease waits for other gateways.
	exchangeTimeout = 250 * time.Millisecond
	// After a failed call, a gateway is not asked for exchangeBackoffFactor times that call's duration, or minExchangeBackoff.
	exchangeBackoffFactor = 8
	minExchangeBackoff    = 100 * time.Millisecond
)

// tombstoneExchange asks other gateways for the deletes that this one has missed since its lease ended. No promise depends on
// it. It shortens the time for which a gateway that is cut off serves a file whose delete is pending, or awaited only leases.
type tombstoneExchange struct {
	batch.Batcher[crypt.FileID, struct{}]
	resolver *Resolver
	// retryTimes maps the address of a gateway that failed to the time.Time from which it is asked again.
	retryTimes sync.Map
}

func newTombstoneExchange(r *Resolver) *tombstoneExchange {
	e := &tombstoneExchange{resolver: r}
	e.Call, e.Go, e.MaxSize, e.MaxDelay = e.askGateways, r.config.StartGoroutine, wire.MaxLookupBatchSize, lookupHedgeDelay
	return e
}

// copyTombstones adds the tombstones of a file that other gateways had at some time after the call.
func (e *tombstoneExchange) copyTombstones(id crypt.FileID) { e.Load(e.resolver.ctx, id) }

func (e *tombstoneExchange) askGateways(ids []crypt.FileID) []struct{} {
	r := e.resolver
	request := &wire.FindTombstonesRequest{Epoch: r.registration.Epoch}
	for _, id := range ids {
		request.FileIds = append(request.FileIds, id[:])
	}
	ctx, cancel := context.WithTimeout(r.ctx, exchangeTimeout)
	defer cancel()
	startedAt := time.Now()
	addresses := slices.DeleteFunc(r.config.Cluster.GetDirectory().ListAwaitedGateways(), func(address string) bool {
		retryTime, hasFailed := e.retryTimes.Load(address)
		return address == r.config.Address || hasFailed && startedAt.Before(retryTime.(time.Time))
	})
	var calls sync.WaitGroup
	for offset := range min(uint64(len(addresses)), askedGatewayCount) {
		// The incarnation's ID is random, so the gateways ask different ones.
		address := addresses[(r.registration.IncarnationID/2+offset)%uint64(len(addresses))]
		calls.Go(func() {
			response, err := wire.FindTombstones.Call(ctx, r.config.GetGateway(address), request)
			if err != nil || r.addTombstones(response.Tombstones) != nil {
				e.retryTimes.Store(address, time.Now().Add(max(exchangeBackoffFactor*time.Since(startedAt), minExchangeBackoff)))
			}
		})
	}
	calls.Wait()
	return make([]struct{}, len(ids))
}

// FindTombstones serves wire.FindTombstones.
func (r *Resolver) FindTombstones(request *wire.FindTombstonesRequest) (*wire.FindTombstonesResponse, error) {
	if err := r.checkEpoch(request.Epoch); err != nil {
		return nil, err
	}
	response := &wire.FindTombstonesResponse{}
	for _, encodedID := range request.FileIds {
		id, err := crypt.ParseFileID(encodedID)
		if err != nil {
			return nil, link.Errorf(link.CodeInvalid, "%w", err)
		}
		response.Tombstones = r.getShard(id).tombstones.appendMessages(response.Tombstones, id)
	}
	return response, nil
}
