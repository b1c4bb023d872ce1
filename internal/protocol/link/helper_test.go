package link

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
)

const testTimeout = 30 * time.Second

var testAuthority = identity.NewAuthority(crypt.Key{1})

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var echoHandler = CallerFunc(func(_ context.Context, request Request) (Response, error) {
	return Response{Header: request.Header, Payload: request.Payload}, nil
})

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// waitUntil requires condition within testTimeout. That must stay below lateOffset and writeTimeout, whose expiry
// releases the slots and bytes that a bug has leaked.
func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	start := time.Now()
	testutil.WaitUntil(t, description, func() bool {
		if time.Since(start) > testTimeout {
			t.Fatalf("timed out after %v waiting until %s", testTimeout, description)
		}
		return condition()
	})
}

func requireCode(t testing.TB, err error, expected Code) {
	t.Helper()
	if GetCode(err) != expected {
		t.Fatalf("error %v has code %v; expected %v", err, GetCode(err), expected)
	}
}

func listenOn(t testing.TB, address string) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func serveOn(t testing.TB, listener net.Listener, accept func(tls.ConnectionState) (Options, error)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- Serve(ctx, listener, testAuthority.NewServerTLS(), accept) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("Serve returned %v", err)
		}
	})
	t.Cleanup(stop)
	return stop
}

func acceptWith(options Options) func(tls.ConnectionState) (Options, error) {
	return func(tls.ConnectionState) (Options, error) { return options, nil }
}

func startServer(t testing.TB, options Options) (address string) {
	listener := listenOn(t, "127.0.0.1:0")
	serveOn(t, listener, acceptWith(options))
	return listener.Addr().String()
}

func dialServer(t testing.TB, address string, options Options) *Conn {
	t.Helper()
	conn, err := Dial(t.Context(), address, testAuthority.NewClientTLS(), options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func connectPair(t testing.TB, clientOptions, serverOptions Options) (client, server *Conn) {
	opened := make(chan *Conn, 1)
	serverOptions.OnOpen = func(conn *Conn) { opened <- conn }
	client = dialServer(t, startServer(t, serverOptions), clientOptions)
	return client, <-opened
}

// startPipeConn returns a connection without TLS over an unbuffered pipe, and the pipe's other end.
func startPipeConn(t testing.TB, options Options) (*Conn, net.Conn) {
	local, remote := net.Pipe()
	t.Cleanup(func() { _ = remote.Close() })
	return startPlainConn(t, local, options), remote
}

func startPlainConn(t testing.TB, socket net.Conn, options Options) *Conn {
	transport := newTransport(socket)
	conn := newConn(transport, transport, options)
	var reader sync.WaitGroup
	reader.Go(conn.run)
	t.Cleanup(func() {
		_ = conn.Close()
		reader.Wait()
	})
	return conn
}

func countAdmitted(conn *Conn) int {
	conn.mu.Lock()
	defer conn.mu.Unlock()
	return conn.admission.count
}

func newTestMessage(callID uint32, isBackground bool, payload []byte) *message {
	m := &message{kind: frameRequest, envelope: envelope{callID: callID, isBackground: isBackground}}
	m.setBody(nil, payload)
	return m
}

func newSilentSocket(t testing.TB) net.Conn {
	local, remote := net.Pipe()
	t.Cleanup(func() { _ = remote.Close() })
	return local
}
