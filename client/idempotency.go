package client

import (
	"context"
	"crypto/rand"
	"net"
	"net/http"
)

type idempotencyContextKey struct{}

// withIdempotencyKey returns a context whose requests are attempts of one change, of which the archive applies only one.
func withIdempotencyKey(ctx context.Context) context.Context {
	if ctx.Value(idempotencyContextKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, idempotencyContextKey{}, rand.Text())
}

func setIdempotencyKey(request *http.Request) {
	if key, hasKey := request.Context().Value(idempotencyContextKey{}).(string); hasKey && request.Method != http.MethodGet {
		// With the canonical spelling, net/http would repeat the request by itself, beyond Options.MaxAttempts.
		request.Header["idempotency-key"] = []string{key}
	}
}

// dialWithoutLinger returns a connection whose close discards unsent bytes. The kernel would otherwise deliver an
// abandoned request once the network is back, even after the process has exited.
func dialWithoutLinger(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // It fails only for a connection that is closed already.
	}
	return conn, err
}
