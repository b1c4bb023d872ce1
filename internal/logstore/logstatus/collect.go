// Package logstatus describes the catalog's groups and their log stores from the coordinators' views. It needs no
// quorum, so it works while the catalog is stopped.
package logstatus

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const callTimeout = 2 * time.Second

// Views has each coordinator's answer by address. That of a silent one is nil.
type Views map[string]*logstorepb.StatusResponse

// CollectViews asks the coordinators at addresses, and any others that they name.
func CollectViews(ctx context.Context, getCoordinator func(address string) link.Caller, addresses []string) Views {
	views := Views{}
	for len(addresses) > 0 {
		addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
		responses := make([]*logstorepb.StatusResponse, len(addresses))
		var calls sync.WaitGroup
		for index, address := range addresses {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, callTimeout)
				defer cancel()
				responses[index], _ = logstore.StatusMethod.Call(ctx, getCoordinator(address), &logstorepb.StatusRequest{})
			})
		}
		calls.Wait()
		var named []string
		for index, response := range responses {
			views[addresses[index]], named = response, append(named, response.GetCoordinatorAddresses()...)
		}
		addresses = slices.DeleteFunc(named, func(address string) bool {
			_, wasAsked := views[address]
			return wasAsked
		})
	}
	return views
}
