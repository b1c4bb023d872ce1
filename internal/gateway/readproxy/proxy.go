// Package readproxy passes the reads of a gateway that is not confirmed to one that is.
//
// The confirmed gateway authenticates and answers each request as if it had received it directly. Requests travel as HTTP/1.1
// over a TLS connection to its link address, so they need neither a route to its public addresses nor its public certificate.
// All exported types are safe for concurrent use.
package readproxy

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/base/tcpdial"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// ServerName is the TLS server name of a connection that carries proxied reads.
	ServerName = "read-proxy.holdfast.invalid"

	endpointHeader      = "Holdfast-Proxied-Endpoint"
	clientAddressHeader = "Holdfast-Proxied-Client"

	dialTimeout        = 2 * time.Second
	idleTimeout        = 30 * time.Second
	maxIdleConnections = 256

	// maxAttempts bounds the gateways to which one request goes.
	maxAttempts = 4
	// maxRefusals bounds those that answer 503. One may be cut off from the peers, but after two the cause is probably common to all.
	maxRefusals = 2
)

// Endpoint names one of a gateway's HTTP servers.
type Endpoint string

// The values of Endpoint.
const (
	EndpointAPI Endpoint = "api"
	EndpointS3  Endpoint = "s3"
)

var errTargetUnavailable = errors.New("the confirmed gateway answered 503")

// Config configures a Proxy.
type Config struct {
	// Address is this gateway's link address, and PublicRead its setting, which the other gateway must share.
	Address    string
	PublicRead bool
	// TLS authenticates this gateway as a server of the cluster.
	TLS *tls.Config
	// IsConfirmed reports whether this gateway serves every shard itself.
	IsConfirmed func() bool
	// GetDirectory may return an old directory, or nil.
	GetDirectory func() *wire.Directory
	GetGateway   func(address string) link.Caller
	Logger       *slog.Logger
}

// Proxy is the side of the gateway that is not confirmed.
type Proxy struct {
	config    Config
	transport *http.Transport
}

// New returns a Proxy. The caller must call Close.
func New(config Config) *Proxy {
	tlsConfig := config.TLS.Clone()
	tlsConfig.ServerName, tlsConfig.NextProtos = ServerName, []string{link.ProtocolName}
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		socket, err := tcpdial.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		conn := tls.Client(socket, tlsConfig)
		if err := conn.HandshakeContext(ctx); err != nil {
			_ = socket.Close()
			return nil, err
		}
		return conn, nil
	}
	return &Proxy{config: config, transport: &http.Transport{
		DialContext: dial, DisableCompression: true, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: idleTimeout,
	}}
}

// Close closes the idle connections.
func (p *Proxy) Close() { p.transport.CloseIdleConnections() }

// Wrap returns a handler that proxies the reads for which isProxied is true while this gateway is not confirmed. local
// serves all other requests, and those that no confirmed gateway has answered.
func (p *Proxy) Wrap(endpoint Endpoint, local http.Handler, isProxied func(*http.Request) bool) http.Handler {
	targets := &targetFinder{config: p.config, endpoint: endpoint}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if p.tryPreparedGateway(writer, request, targets) {
			return
		}
		if p.config.IsConfirmed() || !isRead(request) || !isProxied(request) || !p.tryTargets(writer, request, targets) {
			local.ServeHTTP(writer, request)
		}
	})
}

// tryTargets passes a request to one gateway after another, and reports whether one has answered it.
func (p *Proxy) tryTargets(writer http.ResponseWriter, request *http.Request, targets *targetFinder) bool {
	var addresses []string
	for refusalCount := 0; len(addresses) < maxAttempts && refusalCount < maxRefusals && request.Context().Err() == nil; {
		address := targets.findTarget(request.Context(), addresses)
		if address == "" {
			break
		}
		addresses = append(addresses, address)
		switch err := p.forwardRequest(writer, request, &attempt{targets: targets, addresses: addresses}); {
		case err == nil:
			return true
		case errors.Is(err, errTargetUnavailable):
			refusalCount++
		}
	}
	return false
}

func isRead(request *http.Request) bool {
	return request.ContentLength == 0 && (request.Method == http.MethodGet || request.Method == http.MethodHead || request.Method == http.MethodOptions)
}

// forwardRequest writes no response if it returns an error.
func (p *Proxy) forwardRequest(writer http.ResponseWriter, request *http.Request, current *attempt) (failure error) {
	ctx, cancel := context.WithCancel(request.Context())
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() {
		current.waitForSilence(ctx)
		cancel()
	})
	proxy := httputil.ReverseProxy{
		Transport: p.transport,
		Rewrite: func(proxied *httputil.ProxyRequest) {
			rewriteRequest(proxied, current.getAddress(), current.targets.endpoint)
		},
		ModifyResponse: func(response *http.Response) error {
			if current.isDecided.Swap(true) {
				return context.Canceled
			}
			response.Body = watchedBody{response.Body, current}
			return p.prepareResponse(response)
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) { failure = err },
		ErrorLog:     slog.NewLogLogger(p.config.Logger.Handler(), slog.LevelDebug),
	}
	proxy.ServeHTTP(pacedWriter{writer, httpbody.NewWriter(writer, httpbody.DefaultStallTimeout)}, request.WithContext(ctx))
	return failure
}

func (p *Proxy) prepareResponse(response *http.Response) error {
	// This gateway may have confirmed the file's shard.
	if response.StatusCode == http.StatusServiceUnavailable {
		return errTargetUnavailable
	}
	// Clients take this header for the ID of the gateway that they dialed.
	if response.Header[owner.GatewayHeader] != nil {
		response.Header.Set(owner.GatewayHeader, owner.ComputeGatewayID(p.config.Address).String())
	}
	// The download page shows its progress while it arrives.
	if response.ContentLength >= 0 || strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
		return nil
	}
	// Otherwise only pages of listings lack a length, without which the client could not detect a truncation.
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return err
}

// rewriteRequest keeps the host, the query and every end-to-end header, because a signature may cover them.
func rewriteRequest(proxied *httputil.ProxyRequest, address string, endpoint Endpoint) {
	in, out := proxied.In, proxied.Out
	out.URL.Scheme, out.URL.Host, out.URL.RawQuery = "http", address, in.URL.RawQuery
	for _, name := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
		if values := in.Header[name]; values != nil {
			out.Header[name] = values
		}
	}
	out.Header.Add("Via", "1.1 holdfast")
	out.Header.Set(endpointHeader, string(endpoint))
	out.Header.Set(clientAddressHeader, in.RemoteAddr)
}

// pacedWriter applies the minimum rate of every other response.
type pacedWriter struct {
	http.ResponseWriter
	body *httpbody.Writer
}

func (w pacedWriter) WriteHeader(status int)         { w.body.WriteHeader(status) }
func (w pacedWriter) Write(data []byte) (int, error) { return w.body.Write(data) }
func (w pacedWriter) Unwrap() http.ResponseWriter    { return w.ResponseWriter }
