package peer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"

	"github.com/selwyn-commons/holdfast/internal/base/tcpdial"
)

const maxProxyResponseBytes = 64 << 10

// dialGateway opens a socket to a gateway, through the proxy of HTTPS_PROXY or ALL_PROXY unless the address is in
// NO_PROXY or is a loopback address.
func dialGateway(ctx context.Context, address string) (net.Conn, error) {
	config := httpproxy.FromEnvironment()
	config.HTTPSProxy = cmp.Or(config.HTTPSProxy, os.Getenv("ALL_PROXY"), os.Getenv("all_proxy"))
	proxyURL, err := config.ProxyFunc()(&url.URL{Scheme: "https", Host: address})
	if err != nil {
		return nil, err
	}
	if proxyURL == nil {
		return tcpdial.Dial(ctx, address)
	}
	socket, err := dialThroughProxy(ctx, proxyURL, address)
	if err != nil {
		return nil, fmt.Errorf("proxy %s (set NO_PROXY to connect directly): %w", proxyURL.Host, err)
	}
	return socket, nil
}

func dialThroughProxy(ctx context.Context, proxyURL *url.URL, address string) (net.Conn, error) {
	var dialer proxy.ContextDialer
	var defaultPort string
	switch proxyURL.Scheme {
	case "http":
		dialer, defaultPort = new(net.Dialer), "80"
	case "https":
		dialer, defaultPort = new(tls.Dialer), "443"
	case "socks5", "socks5h":
		socks, err := proxy.FromURL(proxyURL, proxy.Direct)
		if err != nil {
			return nil, err
		}
		return socks.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
	default:
		return nil, fmt.Errorf("scheme is %q; expected http, https or socks5", proxyURL.Scheme)
	}
	socket, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(proxyURL.Hostname(), cmp.Or(proxyURL.Port(), defaultPort)))
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	if err = requestTunnel(socket, proxyURL.User, address); !stop() || err != nil {
		_ = socket.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return socket, nil
}

func requestTunnel(socket net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(socket); err != nil {
		return err
	}
	// The buffer holds nothing after the header, because a TLS server sends only after its client.
	reader := bufio.NewReader(io.LimitReader(socket, maxProxyResponseBytes))
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // The body is the tunnel.
	if err == nil && response.StatusCode/100 != 2 {
		return fmt.Errorf("CONNECT was answered with %q", response.Status)
	}
	return err
}
