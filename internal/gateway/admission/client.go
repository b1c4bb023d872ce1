package admission

import (
	"context"
	"hash/fnv"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/base/fairshare"
)

// client identifies the origin of a request. Both values affect only the order and the refusal of requests.
type client struct {
	addressHash uint64
	// burstKey is that of an HTTP/2 connection or of a proxy's client, and otherwise 0.
	burstKey uint64
}

type clientKey struct{}

func hashHost(host string) uint64 {
	digest := fnv.New64a()
	_, _ = digest.Write([]byte(host)) // It never fails.
	return digest.Sum64()
}

// WithClient returns the context of a connection from address. If isMultiplexed, its concurrent reads form bursts.
func WithClient(ctx context.Context, address net.Addr, isMultiplexed bool) context.Context {
	host, _, _ := net.SplitHostPort(address.String()) // Addresses without a port count as one client.
	origin := client{addressHash: hashHost(host)}
	if isMultiplexed {
		origin.burstKey = rand.Uint64()
	}
	return context.WithValue(ctx, clientKey{}, origin)
}

// WithForwardedClient returns request's context, with the client that a proxy on a private network names last in X-Forwarded-For.
func WithForwardedClient(request *http.Request) context.Context {
	values := request.Header["X-Forwarded-For"]
	if len(values) == 0 {
		return request.Context()
	}
	if proxy, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !proxy.Addr().IsLoopback() && !proxy.Addr().IsPrivate() {
		return request.Context()
	}
	last := values[len(values)-1]
	hash := hashHost(strings.TrimSpace(last[strings.LastIndexByte(last, ',')+1:]))
	return context.WithValue(request.Context(), clientKey{}, client{addressHash: hash, burstKey: hash})
}

func getClient(ctx context.Context) client {
	origin, _ := ctx.Value(clientKey{}).(client)
	return origin
}

// IdentifyClient returns the client of WithClient or WithForwardedClient, and zero for any other context.
func IdentifyClient(ctx context.Context) fairshare.Client {
	return fairshare.Client(getClient(ctx).addressHash)
}
