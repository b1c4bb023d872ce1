package admission

import (
	"context"
	"hash/fnv"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"
)

const (
	// Demand is halved every shareHalfLife.
	shareHalfLife = 2 * time.Second
	// Clients share shareSlotCount counters.
	shareSlotCount = 1024
)

type clientKey struct{}

// WithClient returns a context whose requests count for the client at address.
func WithClient(ctx context.Context, address net.Addr) context.Context {
	host, _, _ := net.SplitHostPort(address.String()) // Addresses without a port count as one client.
	return withHost(ctx, host)
}

// WithForwardedClient returns request's context, with the client that a proxy on a private network names last in X-Forwarded-For.
// The value affects only priorities.
func WithForwardedClient(request *http.Request) context.Context {
	values := request.Header["X-Forwarded-For"]
	if len(values) == 0 {
		return request.Context()
	}
	if proxy, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !proxy.Addr().IsLoopback() && !proxy.Addr().IsPrivate() {
		return request.Context()
	}
	last := values[len(values)-1]
	return withHost(request.Context(), strings.TrimSpace(last[strings.LastIndexByte(last, ',')+1:]))
}

func withHost(ctx context.Context, host string) context.Context {
	digest := fnv.New32a()
	_, _ = digest.Write([]byte(host)) // It never fails.
	return context.WithValue(ctx, clientKey{}, digest.Sum32())
}

// GetClientID returns the client of WithClient, or 0. Every gateway computes the same ID.
func GetClientID(ctx context.Context) uint32 {
	clientID, _ := ctx.Value(clientKey{}).(uint32)
	return clientID
}

// Shares compares the recent demand of clients, in constant memory. The zero value is ready.
type Shares struct {
	mutex        sync.Mutex
	demands      [shareSlotCount]int64
	total, count int64
	halvedAt     time.Time
}

// AddDemand records a request, and reports whether its client asks for less than half of the mean of the active ones.
func (s *Shares) AddDemand(clientID uint32, amount int64) (isLight bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shift := time.Since(s.halvedAt) / shareHalfLife; shift > 0 {
		s.halvedAt, s.total, s.count = time.Now(), 0, 0
		for index := range s.demands {
			s.demands[index] >>= shift
			s.total, s.count = s.total+s.demands[index], s.count+min(s.demands[index], 1)
		}
	}
	demand := &s.demands[clientID%shareSlotCount]
	if *demand == 0 {
		s.count++
	}
	*demand, s.total = *demand+amount+1, s.total+amount+1
	return 2**demand*s.count < s.total
}
