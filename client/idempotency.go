package client

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
)

type idempotencyContextKey struct{}

// ReplacesHeader lists the only versions of an object, a file or a bucket that a change may replace. A gateway
// refuses any other with status 428 and the current version. So a request that a proxy delivers after its client gave up
// destroys no later write. It lacks the prefix X-Holdfast-, with which earlier releases would refuse it.
const ReplacesHeader = "Holdfast-Replaces"

const (
	// noVersion is a value of ReplacesHeader that matches nothing.
	noVersion = "none"
	// maxVersionCount is the number of versions that a change names, of which a move needs two. If other writers have
	// replaced them in time, it omits ReplacesHeader, because it might never pass.
	maxVersionCount = 4
	// maxRenewalCount bounds the versions that differ from a named one only in their time. The change then fails.
	maxRenewalCount = 16
)

// changeState is shared by the attempts of one change, which do not overlap.
type changeState struct {
	idempotencyKey string
	version        string
	versionCount   int
	renewalCount   int
}

// withIdempotencyKey returns a context whose requests are attempts of one change, of which the archive applies only one.
func withIdempotencyKey(ctx context.Context) context.Context {
	if getChangeState(ctx) != nil {
		return ctx
	}
	return context.WithValue(ctx, idempotencyContextKey{}, &changeState{idempotencyKey: rand.Text(), version: noVersion})
}

// getChangeState returns nil for a read.
func getChangeState(ctx context.Context) *changeState {
	change, _ := ctx.Value(idempotencyContextKey{}).(*changeState)
	return change
}

func setIdempotencyKey(request *http.Request) {
	if change := getChangeState(request.Context()); change != nil && request.Method != http.MethodGet {
		// With the canonical spelling, net/http would repeat the request by itself, beyond Options.MaxAttempts.
		request.Header["idempotency-key"] = []string{change.idempotencyKey}
		if versions := change.formatVersions(); versions != "" {
			request.Header.Set(ReplacesHeader, versions)
		}
	}
}

// formatVersions returns the value of ReplacesHeader, or "" if the change omits it.
func (c *changeState) formatVersions() string {
	if c.versionCount > maxVersionCount {
		return ""
	}
	return c.version
}

// adoptVersion reports whether err asks for a repetition of the request with another ReplacesHeader.
func (c *changeState) adoptVersion(err error) bool {
	response, ok := errors.AsType[*Error](err)
	if c == nil || !ok || response.Version == "" || c.versionCount > maxVersionCount {
		return false
	}
	state, _, _ := strings.Cut(response.Version, ".")
	named := strings.Split(c.version, ", ")
	// A renewed version replaces the expired one.
	others := slices.DeleteFunc(slices.Clone(named), func(version string) bool { return strings.HasPrefix(version, state+".") })
	switch {
	case len(others) == len(named):
		c.versionCount++
	case c.renewalCount == maxRenewalCount:
		return false
	default:
		c.renewalCount++
	}
	c.version = strings.Join(append(others, response.Version), ", ")
	return true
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
