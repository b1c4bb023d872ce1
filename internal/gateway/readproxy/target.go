package readproxy

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	searchTimeout = 500 * time.Millisecond
	// searchInterval bounds the rate of searches, which run only while reads are being proxied.
	searchInterval = 250 * time.Millisecond
)

// targetFinder tracks the confirmed gateways that can serve one endpoint's reads. Concurrent requests share its searches.
type targetFinder struct {
	config   Config
	endpoint Endpoint

	// mutex also guards the fields of every search.
	mutex  sync.Mutex
	latest *search
}

// search is one query of all other gateways.
type search struct {
	startedAt time.Time
	// addresses are those of the suitable gateways, in the order of their answers.
	addresses    []string
	pendingCount int
	// changed is closed and replaced when a call ends.
	changed chan struct{}
}

// findTarget returns the link address of a suitable gateway outside excluded, or "" if none answers.
func (f *targetFinder) findTarget(ctx context.Context, excluded []string) string {
	return f.findAddress(ctx, func(address string) bool { return !slices.Contains(excluded, address) })
}

// isResponsive reports whether the gateway at address still answers as a suitable one.
func (f *targetFinder) isResponsive(ctx context.Context, address string) bool {
	return f.findAddress(ctx, func(other string) bool { return other == address }) != ""
}

// findAddress returns at the first matching answer, so a silent gateway delays no request that another can serve.
func (f *targetFinder) findAddress(ctx context.Context, isMatch func(address string) bool) string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.latest == nil || f.latest.pendingCount == 0 && time.Since(f.latest.startedAt) >= searchInterval {
		f.latest = f.startSearch()
	}
	for current := f.latest; ; {
		if index := slices.IndexFunc(current.addresses, isMatch); index >= 0 {
			return current.addresses[index]
		}
		if current.pendingCount == 0 || ctx.Err() != nil {
			return ""
		}
		changed := current.changed
		f.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		f.mutex.Lock()
	}
}

// startSearch needs the mutex. It ignores stop records, because the directory may be old.
func (f *targetFinder) startSearch() *search {
	started := &search{startedAt: time.Now(), changed: make(chan struct{})}
	for _, address := range f.config.GetDirectory().GetGatewayAddresses() {
		if address != f.config.Address {
			started.pendingCount++
			go f.queryGateway(started, address)
		}
	}
	return started
}

// queryGateway ends within searchTimeout.
func (f *targetFinder) queryGateway(current *search, address string) {
	ctx, cancel := context.WithTimeout(context.Background(), searchTimeout)
	defer cancel()
	other, err := wire.GetGatewayIdentity.Call(ctx, f.config.GetGateway(address), &wire.Empty{})
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if current.pendingCount--; err == nil && f.isSuitable(other) {
		current.addresses = append(current.addresses, address)
	}
	close(current.changed)
	current.changed = make(chan struct{})
}

// isSuitable excludes a gateway that has missed an accepted loss, because it has the credentials of the replaced epoch.
func (f *targetFinder) isSuitable(other *wire.GatewayIdentity) bool {
	return other.IsConfirmed && other.AllowsPublicRead == f.config.PublicRead && (f.endpoint != EndpointS3 || other.ServesS3) &&
		other.EpochTimeMs >= f.config.GetDirectory().GetEpochTimeMs()
}
