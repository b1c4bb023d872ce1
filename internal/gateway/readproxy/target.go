package readproxy

import (
	"context"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	searchTimeout = 500 * time.Millisecond
	// targetLifetime bounds the time for which new requests go to a gateway that has become silent.
	targetLifetime = time.Second
	// failureLifetime bounds the rate of searches while no gateway is confirmed.
	failureLifetime = 100 * time.Millisecond
)

// targetFinder selects the confirmed gateway that serves one endpoint's reads.
type targetFinder struct {
	config   Config
	endpoint Endpoint

	// mutex is held during a search, so that concurrent requests share it.
	mutex     sync.Mutex
	address   string
	expiresAt time.Time
}

// findTarget returns a link address, or "" if no suitable gateway answers.
func (f *targetFinder) findTarget() string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !time.Now().Before(f.expiresAt) {
		lifetime := targetLifetime
		if f.address = f.searchGateways(); f.address == "" {
			lifetime = failureLifetime
		}
		f.expiresAt = time.Now().Add(lifetime)
	}
	return f.address
}

func (f *targetFinder) forgetTarget() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.address != "" {
		f.expiresAt = time.Time{}
	}
}

// searchGateways returns the suitable gateway that answers first. It ignores stop records, because the directory may be old.
func (f *targetFinder) searchGateways() (found string) {
	ctx, cancel := context.WithTimeout(context.Background(), searchTimeout)
	defer cancel()
	var first sync.Once
	var calls sync.WaitGroup
	for _, address := range f.config.GetDirectory().GetGatewayAddresses() {
		if address == f.config.Address {
			continue
		}
		calls.Go(func() {
			if other, err := wire.GetGatewayIdentity.Call(ctx, f.config.GetGateway(address), &wire.Empty{}); err == nil && f.isSuitable(other) {
				first.Do(func() { found = address })
				cancel()
			}
		})
	}
	calls.Wait()
	return found
}

// isSuitable excludes a gateway that has missed an accepted loss, because it has the credentials of the replaced epoch.
func (f *targetFinder) isSuitable(other *wire.GatewayIdentity) bool {
	return other.IsConfirmed && other.AllowsPublicRead == f.config.PublicRead && (f.endpoint != EndpointS3 || other.ServesS3) &&
		other.EpochTimeMs >= f.config.GetDirectory().GetEpochTimeMs()
}
