package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// visitorRoundTrip is charged for each round trip that a redirect adds. A visitor's link has no other delay.
const visitorRoundTrip = 40 * time.Millisecond

// errRedirectFailed is final, because a browser shows an error instead of asking the balancer again.
var errRedirectFailed = errors.New("the request failed after a redirect")

// handshakeDelayKey is the context key of the time.Duration that a request waits if it needs a new connection.
type handshakeDelayKey struct{}

func addHandshakeDelay(dialer *net.Dialer) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if delay, hasDelay := ctx.Value(handshakeDelayKey{}).(time.Duration); hasDelay {
			syncutil.Sleep(ctx, delay)
		}
		return dialer.DialContext(ctx, network, address)
	}
}

// followRedirect closes redirect, and reads its location as the Fetch standard says. A second redirect is a miss.
func (r *phaseRun) followRedirect(c *connection, redirect *http.Response, read Request, body *receiver, destination io.Writer) error {
	ctx := redirect.Request.Context()
	_, _ = io.Copy(io.Discard, redirect.Body) // Only the reuse of the connection depends on it.
	_ = redirect.Body.Close()
	request, err := buildRedirectedRequest(redirect)
	if err == nil {
		body.route.GatewayIndex, err = r.findGateway(ctx, request.URL.Host)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errRedirectFailed, err)
	}
	body.route.IsRedirected, body.usedFaultyGateway = true, body.usedFaultyGateway || r.plan.FaultyGateways[body.route.GatewayIndex]
	body.isConnected.Store(false)
	syncutil.Sleep(ctx, visitorRoundTrip)
	sentAt := time.Since(r.origin)
	response, err := c.transport.RoundTrip(request)
	if err == nil {
		if err = checkCrossOriginAccess(response); err == nil {
			err = r.receiveResponse(response, sentAt, read, body, destination)
		} else {
			_ = response.Body.Close() // The refusal is the result.
		}
	}
	if err != nil && ctx.Err() == nil && classifyError(err) == causeConnection {
		return fmt.Errorf("%w: %w", errRedirectFailed, err)
	}
	return err
}

func buildRedirectedRequest(redirect *http.Response) (*http.Request, error) {
	location, err := redirect.Location()
	if err != nil {
		return nil, err
	}
	original, handshakeDelay := redirect.Request, visitorRoundTrip
	if location.Scheme == "https" {
		handshakeDelay *= 2
	}
	request := original.Clone(context.WithValue(original.Context(), handshakeDelayKey{}, handshakeDelay))
	request.URL, request.Host = location, ""
	request.Header.Del("Authorization")
	if request.Header.Set("Sec-Fetch-Site", "cross-site"); request.Header.Get("Sec-Fetch-Mode") == "cors" {
		request.Header.Set("Origin", original.URL.Scheme+"://"+original.URL.Host)
	}
	return request, nil
}

func checkCrossOriginAccess(response *http.Response) error {
	origin, allowed := response.Request.Header.Get("Origin"), response.Header.Get("Access-Control-Allow-Origin")
	if origin != "" && allowed != origin && allowed != "*" {
		return fmt.Errorf("Access-Control-Allow-Origin is %q; expected %q", allowed, origin)
	}
	return nil
}

// findGateway returns the index of the gateway that serves its health check at host.
func (c *Client) findGateway(ctx context.Context, host string) (int, error) {
	for index := range c.options.GatewayCount {
		if request, err := c.store.NewHealthRequest(ctx, index); err == nil && request.URL.Host == host {
			return index, nil
		}
	}
	return 0, fmt.Errorf("the location's host is %q; expected a gateway", host)
}
