package link

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

type textMessage = wrapperspb.StringValue

var testMethod = Method[textMessage, textMessage]{ID: 7, Name: "Test"}

func TestConcurrentCallsWithCancellation(t *testing.T) {
	const seed = 1
	uplink := NewUplink(500e6)
	client, server := connectPair(t, Options{Handler: echoHandler, Uplink: uplink}, Options{Handler: echoHandler})
	source := generateBytes(seed, 2<<20)
	var workers sync.WaitGroup
	for worker := range uint64(16) {
		workers.Go(func() {
			random, conn := rand.New(rand.NewPCG(seed, worker)), []*Conn{client, server}[worker%2]
			for range 100 {
				expected := source[random.IntN(1<<20):][:random.IntN(1<<random.IntN(21))]
				data, split := bytes.Clone(expected), random.IntN(len(expected)+1)
				timeout := []time.Duration{testTimeout, time.Duration(random.IntN(2000)) * time.Microsecond}[random.IntN(2)]
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				response, err := conn.Call(ctx, Request{Header: data[:split], Payload: data[split:], Background: random.IntN(2) == 0})
				cancel()
				clear(data) // The race detector reports a retained request.
				if timeout != testTimeout && errors.Is(err, context.DeadlineExceeded) {
					continue
				}
				if err != nil || !bytes.Equal(response.Header, expected[:split]) || !bytes.Equal(response.Payload, expected[split:]) {
					t.Errorf("seed %d: incorrect echo of %d bytes, error %v", seed, len(expected), err)
					return
				}
			}
		})
	}
	workers.Wait()
	waitUntil(t, "every slot and queued byte is released", func() bool {
		return countAdmitted(client) == 0 && countAdmitted(server) == 0 && uplink.GetQueuedBytes() == 0
	})
}

func TestMethodsBehaveEquallyInProcessAndRemotely(t *testing.T) {
	mux := NewMux()
	started, cancelled := make(chan struct{}), make(chan struct{})
	testMethod.HandleWithPayload(mux, func(ctx context.Context, request *textMessage, payload []byte) (*textMessage, []byte, error) {
		switch request.Value {
		case "redirect":
			return nil, nil, fmt.Errorf("propose: %w", &Error{Code: CodeNotLeader, Message: "follower", Redirect: "leader:1"})
		case "panic":
			panic("test panic")
		case "oversized":
			return nil, make([]byte, MaxMessageSize+1), nil
		case "block":
			started <- struct{}{}
			<-ctx.Done()
			cancelled <- struct{}{}
			return nil, nil, ctx.Err()
		}
		payload[0]++
		return wrapperspb.String(fmt.Sprint(GetConn(ctx) != nil)), payload, nil
	})
	handler := CallerFunc(func(ctx context.Context, request Request) (Response, error) {
		if request.Target == 0 {
			return mux.Call(ctx, request)
		}
		return Response{Payload: fmt.Append(nil, request.Target, request.Background)}, nil
	})
	client, _ := connectPair(t, Options{}, Options{Handler: handler})

	for name, caller := range map[string]Caller{"in-process": handler, "remote": client} {
		t.Run(name, func(t *testing.T) {
			ctx := t.Context()
			for value, expected := range map[string]Code{"panic": CodeInternal, "oversized": CodeInvalid} {
				_, err := testMethod.Call(ctx, caller, wrapperspb.String(value))
				requireCode(t, err, expected)
			}
			for _, request := range []Request{{Method: 8}, {Method: 7, Header: []byte{0xff}}, {Method: 7, Payload: make([]byte, MaxMessageSize+1)}} {
				_, err := caller.Call(ctx, request)
				requireCode(t, err, CodeInvalid)
			}
			_, err := testMethod.Call(ctx, caller, wrapperspb.String("redirect"))
			requireCode(t, err, CodeNotLeader)
			if err.Error() != "propose: follower" || GetRedirect(err) != "leader:1" || IsTransportError(err) {
				t.Errorf("unexpected error %#v", err)
			}

			sent := []byte{1}
			response, received, err := testMethod.CallWithPayload(ctx, caller, nil, sent)
			testutil.RequireNoError(t, err)
			if sent[0] != 1 || received[0] != 2 || response.Value != fmt.Sprint(name == "remote") {
				t.Errorf("sent %v, received %v, handler has a connection: %s", sent, received, response.Value)
			}
			forwarded, err := WithBackground(caller).Call(ctx, Request{Target: 9})
			if err != nil || string(forwarded.Payload) != "9 true" {
				t.Errorf("forwarder returned %q, %v", forwarded.Payload, err)
			}

			ctx, cancel := context.WithCancel(ctx)
			go func() { <-started; cancel() }()
			_, err = testMethod.Call(ctx, caller, wrapperspb.String("block"))
			requireCode(t, err, CodeUnavailable)
			<-cancelled
		})
	}
}

func TestSizeLimitsFailOnlyTheCall(t *testing.T) {
	client, _ := connectPair(t, Options{MaxMessageSize: 100_000}, Options{Handler: echoHandler, MaxMessageSize: 300_000, MaxRequestBytes: 200_000})
	for _, test := range []struct {
		size     int
		expected Code
	}{{MaxMessageSize, CodeInvalid}, {200_001, CodeOverloaded}, {100_001, CodeInvalid}, {100_000, CodeOK}} {
		_, err := client.Call(t.Context(), Request{Payload: make([]byte, test.size)})
		requireCode(t, err, test.expected)
	}
}

func TestConcurrencyLimitAdmitsOtherMethods(t *testing.T) {
	client, server := connectPair(t, Options{}, Options{MaxConcurrentRequests: 2, Handler: CallerFunc(func(ctx context.Context, request Request) (Response, error) {
		if request.Method == 1 {
			<-ctx.Done()
		}
		return Response{}, nil
	})})
	results := make(chan error, 2)
	for range 2 {
		go func() {
			_, err := client.Call(t.Context(), Request{Method: 1})
			results <- err
		}()
	}
	waitUntil(t, "both calls are admitted", func() bool { return countAdmitted(server) == 2 })
	_, err := client.Call(t.Context(), Request{Method: 1})
	requireCode(t, err, CodeOverloaded)
	_, err = client.Call(t.Context(), Request{Method: 2})
	testutil.RequireNoError(t, err)

	testutil.RequireNoError(t, server.Close())
	for range 2 {
		if err := <-results; !IsTransportError(err) {
			t.Errorf("call on a closed connection returned %v", err)
		}
	}
	waitUntil(t, "the handlers are cancelled", func() bool { return countAdmitted(server) == 0 })
}

func TestPausedRemoteBlocksNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := startPipeConn(t, Options{})
		for range 3 {
			start := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := conn.Call(ctx, Request{Payload: make([]byte, 1<<20)})
			cancel()
			if !errors.Is(err, context.DeadlineExceeded) || time.Since(start) != time.Second {
				t.Fatalf("call returned %v after %v", err, time.Since(start))
			}
		}
		<-conn.Done() // The write timeout.
	})
}

func TestRemoteThatNeverReadsIsDisconnected(t *testing.T) {
	conn, remote := startPipeConn(t, Options{})
	for callID := uint32(0); conn.Err() == nil; callID++ {
		_, _ = remote.Write(newTestMessage(callID, false, nil).appendFrame(nil, 0))
	}
	if !strings.Contains(conn.Err().Error(), "has not read") {
		t.Errorf("connection closed with %v", conn.Err())
	}
}

func TestKeepalive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent, _ := startPipeConn(t, Options{IdleTimeout: 3 * time.Second})
		answered, remote := startPipeConn(t, Options{IdleTimeout: 3 * time.Second})
		startPlainConn(t, remote, Options{})
		time.Sleep(4 * time.Second)
		if _, isIdle := errors.AsType[idleError](silent.Err()); !isIdle {
			t.Errorf("silent connection has error %v", silent.Err())
		}
		time.Sleep(time.Hour)
		if answered.Err() != nil || answered.GetIdleTime() > 2*time.Second {
			t.Errorf("answered connection has error %v and idle time %v", answered.Err(), answered.GetIdleTime())
		}
	})
}

func TestPingsShareOneFrameAndEndWithAnyByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, remote := startPipeConn(t, Options{})
		results := make(chan error, 3)
		for range cap(results) {
			go func() { results <- conn.Ping(t.Context()) }()
		}
		testutil.RequireNoError(t, remote.SetReadDeadline(time.Now().Add(time.Second)))
		sent, _ := io.ReadAll(remote) // It ends with the deadline.
		if expected := appendFrameHeader(nil, framePing, 0, 0); !bytes.Equal(sent, expected) || len(results) > 0 {
			t.Fatalf("sent %x, and %d pings returned; expected %x and none", sent, len(results), expected)
		}
		_, err := remote.Write([]byte{byte(frameResponse)})
		testutil.RequireNoError(t, err)
		for range cap(results) {
			testutil.RequireNoError(t, <-results)
		}
	})
}

func TestReceiverReportsProgressWithinFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, remote := startPipeConn(t, Options{Handler: echoHandler})
		frame := newTestMessage(1, false, make([]byte, 4000)).appendFrame(nil, 4000)
		testutil.RequireNoError(t, remote.SetReadDeadline(time.Now().Add(testTimeout)))
		for offset := 0; offset < 3000; offset += 1000 {
			time.Sleep(progressInterval + time.Millisecond)
			_, err := remote.Write(frame[offset : offset+1000])
			testutil.RequireNoError(t, err)
			received := make([]byte, frameHeaderSize)
			if _, err := io.ReadFull(remote, received); err != nil || frameType(received[0]) != framePong {
				t.Fatalf("after the bytes from offset %d, received %x and %v; expected a pong", offset, received, err)
			}
		}
	})
}

func TestRefusalReachesClient(t *testing.T) {
	listener := listenOn(t, "127.0.0.1:0")
	serveOn(t, listener, func(tls.ConnectionState) (Options, error) { return Options{}, errors.New("peer is revoked") })
	_, err := dialServer(t, listener.Addr().String(), Options{}).Call(t.Context(), Request{})
	requireCode(t, err, CodeDenied)
	if !strings.Contains(err.Error(), "peer is revoked") {
		t.Errorf("error %q lacks the reason", err)
	}
}

func TestOtherProtocolVersionIsRefused(t *testing.T) {
	config := testAuthority.NewClientTLS()
	config.NextProtos = []string{"holdfast/2"}
	if stream, err := tls.Dial("tcp", startServer(t, Options{}), config); err == nil {
		_ = stream.Close()
		t.Error("handshake succeeded")
	}
}

func TestHandshakeTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := acceptConn(t.Context(), newSilentSocket(t), testAuthority.NewServerTLS(), acceptWith(Options{}))
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("handshake returned %v", err)
		}
	})
}
