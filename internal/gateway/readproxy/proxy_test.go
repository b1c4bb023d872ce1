package readproxy

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpserver"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// testProxy is an unconfirmed gateway whose directory lists one other.
type testProxy struct {
	url         string
	isConfirmed atomic.Bool
	front       *httpserver.Server
	target      *Server
}

// startProxy serves confirmed on the other gateway, which describes itself as other. The local handler answers 418.
func startProxy(t *testing.T, other *wire.GatewayIdentity, confirmed http.HandlerFunc) *testProxy {
	return startProxyWithConfig(t, httpserver.Config{}, other, confirmed)
}

func startProxyWithConfig(t *testing.T, frontConfig httpserver.Config, other *wire.GatewayIdentity, confirmed http.HandlerFunc) *testProxy {
	authority, logger := identity.NewAuthority(crypt.Key{1}), slog.New(slog.DiscardHandler)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	server, mux := NewServer(logger), link.NewMux()
	server.Handle(EndpointS3, confirmed)
	wire.GetGatewayIdentity.Handle(mux, func(context.Context, *wire.Empty) (*wire.GatewayIdentity, error) { return other, nil })
	var serving errgroup.Group
	serving.Go(server.Serve)
	serving.Go(func() error {
		return link.Serve(t.Context(), listener, authority.NewServerTLS(), func(tls.ConnectionState) (link.Options, error) {
			return link.Options{TakeOver: server.AddConnection}, nil
		})
	})
	p := &testProxy{}
	proxy := New(Config{
		Address: "own", TLS: authority.NewClientTLS(), IsConfirmed: p.isConfirmed.Load, GetGateway: func(string) link.Caller { return mux }, Logger: logger,
		GetDirectory: func() *wire.Directory {
			return &wire.Directory{EpochTimeMs: 5, GatewayAddresses: []string{"own", listener.Addr().String()}}
		},
	})
	local := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusTeapot) })
	frontConfig.Handler = proxy.Wrap(EndpointS3, local, func(request *http.Request) bool { return request.URL.Path != "/local" })
	front := httpserver.New(frontConfig)
	p.front, p.target = front, server
	frontListener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	serving.Go(func() error { return front.Serve(frontListener) })
	p.url = "http://" + frontListener.Addr().String()
	t.Cleanup(func() {
		err := front.Shutdown(context.Background())
		proxy.Close()
		testutil.RequireNoError(t, errors.Join(err, server.Shutdown(context.Background()), serving.Wait()))
	})
	return p
}

func (p *testProxy) sendRequest(t *testing.T, method, target string) (status int, header http.Header, body string, err error) {
	request, err := http.NewRequestWithContext(t.Context(), method, p.url+target, nil)
	testutil.RequireNoError(t, err)
	request.Host, request.Header = "archive.example", http.Header{"Authorization": {"signature"}, clientAddressHeader: {"192.0.2.1:1"}}
	response, err := (&http.Transport{DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
	if err != nil {
		return 0, nil, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, response.Header, string(content), err
}

func describeSuitableGateway() *wire.GatewayIdentity {
	return &wire.GatewayIdentity{IsConfirmed: true, ServesS3: true, EpochTimeMs: 5}
}

func TestOnlyReadsOfUnconfirmedGatewayAreProxiedUnchanged(t *testing.T) {
	p := startProxy(t, describeSuitableGateway(), func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(owner.GatewayHeader, "other")
		host, _, _ := net.SplitHostPort(request.RemoteAddr)
		fmt.Fprint(writer, []string{request.Host, request.RequestURI, request.Header.Get("Authorization"), request.Header.Get("Accept-Encoding") + host})
	})
	const target = "/bucket//a%2Fb/../c%2B?z=1;2&a"
	status, header, body, err := p.sendRequest(t, http.MethodGet, target)
	if expected := "[archive.example " + target + " signature 127.0.0.1]"; body != expected || header.Get(owner.GatewayHeader) != owner.ComputeGatewayID("own").String() {
		t.Errorf("the response is %d %v %q (%v); expected this gateway's ID and %q", status, header, body, err, expected)
	}
	expectLocalAnswer := func(method, target string) {
		t.Helper()
		if status, _, _, err := p.sendRequest(t, method, target); status != http.StatusTeapot {
			t.Errorf("%s %s has status %d (%v); expected the local answer", method, target, status, err)
		}
	}
	expectLocalAnswer(http.MethodDelete, target)
	expectLocalAnswer(http.MethodGet, "/local")
	p.isConfirmed.Store(true)
	expectLocalAnswer(http.MethodGet, target)
}

func TestReadIsAnsweredLocallyWithoutSuitableGateway(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*wire.GatewayIdentity)
		status int
	}{
		"unconfirmed":   {func(other *wire.GatewayIdentity) { other.IsConfirmed = false }, http.StatusOK},
		"public reads":  {func(other *wire.GatewayIdentity) { other.AllowsPublicRead = true }, http.StatusOK},
		"no S3":         {func(other *wire.GatewayIdentity) { other.ServesS3 = false }, http.StatusOK},
		"earlier epoch": {func(other *wire.GatewayIdentity) { other.EpochTimeMs-- }, http.StatusOK},
		"unavailable":   {func(*wire.GatewayIdentity) {}, http.StatusServiceUnavailable},
	} {
		other := describeSuitableGateway()
		test.change(other)
		p := startProxy(t, other, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(test.status) })
		if status, _, _, err := p.sendRequest(t, http.MethodGet, "/"); status != http.StatusTeapot {
			t.Errorf("%s: the status is %d (%v); expected the local answer", name, status, err)
		}
	}
}

func TestTruncatedResponseDoesNotLookComplete(t *testing.T) {
	for _, header := range []http.Header{{"Content-Length": {"10"}}, {}} {
		p := startProxy(t, describeSuitableGateway(), func(writer http.ResponseWriter, _ *http.Request) {
			maps.Copy(writer.Header(), header)
			fmt.Fprint(writer, "half")
			_ = http.NewResponseController(writer).Flush()
			panic(http.ErrAbortHandler)
		})
		if status, _, body, err := p.sendRequest(t, http.MethodGet, "/"); status == http.StatusOK && err == nil {
			t.Errorf("with the header %v, the body %q ended without an error", header, body)
		}
	}
}
