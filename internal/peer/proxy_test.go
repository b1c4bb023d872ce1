package peer

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
)

// proxiedAddress is reachable only through the test's proxy. A loopback address would be exempt from the proxy.
const proxiedAddress = "0.0.0.0:0"

// startProxy returns the address of a proxy that connects user:secret to targetAddress.
func startProxy(t *testing.T, targetAddress string) string {
	for _, name := range []string{"HTTPS_PROXY", "ALL_PROXY", "NO_PROXY"} {
		t.Setenv(name, "")
		t.Setenv(strings.ToLower(name), "")
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodConnect || request.Host != proxiedAddress || request.Header.Get("Proxy-Authorization") != "Basic dXNlcjpzZWNyZXQ=" {
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		target, err := new(net.Dialer).DialContext(request.Context(), "tcp", targetAddress)
		if err != nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		defer target.Close()
		client, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		var upstream sync.WaitGroup
		upstream.Go(func() { _, _ = io.Copy(target, client); _ = target.Close() })
		_, _ = io.Copy(client, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), target))
		_ = client.Close()
		upstream.Wait()
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestPeerEnrollsAndLinksThroughProxy(t *testing.T) {
	for _, variable := range []string{"HTTPS_PROXY", "all_proxy"} {
		t.Run(variable, func(t *testing.T) {
			c := newFakeCluster(t, 1)
			address := c.addresses[0]
			c.addresses = []string{proxiedAddress}
			t.Setenv(variable, "http://user:secret@"+startProxy(t, address))
			invitation, _ := c.authority.NewInvitation(identity.InvitationOptions{GatewayAddresses: c.addresses})
			startPeer(t, t.TempDir(), invitation)
			c.waitForLinks(address)
		})
	}
}

func TestProxyErrorNamesCauseButNotPassword(t *testing.T) {
	address := startProxy(t, "")
	for scheme, expected := range map[string]string{"http": "407 Proxy Authentication Required", "ftp": "expected http, https or socks5"} {
		t.Setenv("HTTPS_PROXY", scheme+"://user:mistyped@"+address)
		_, err := dialGateway(t.Context(), proxiedAddress)
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "mistyped") {
			t.Errorf("the error is %v; expected %q and no password", err, expected)
		}
	}
}
