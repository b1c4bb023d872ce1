package link

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

type sizeMessage = wrapperspb.Int64Value

var fetchMethod = Method[sizeMessage, sizeMessage]{ID: 9, Name: "Fetch"}

// TestPooledResponsesWithCancellation mixes inline and ordinary handlers. A payload that is recycled while a batch still
// refers to it is overwritten by another handler, which the comparison or the race detector reports.
func TestPooledResponsesWithCancellation(t *testing.T) {
	const seed = 1
	source := generateBytes(seed, 1<<20)
	getExpected := func(size int64) []byte { return source[size%1000:][:size] }
	var inlineCount, ordinaryCount atomic.Int64
	serve := func(count *atomic.Int64, request *sizeMessage) (*sizeMessage, []byte, error) {
		count.Add(1)
		return request, append(bufferpool.Get(int(request.Value))[:0], getExpected(request.Value)...), nil
	}
	mux := NewMux()
	fetchMethod.HandleWithPooledPayload(mux, func(_ context.Context, request *sizeMessage, _ []byte) (*sizeMessage, []byte, error) {
		return serve(&ordinaryCount, request)
	})
	fetchMethod.HandleInline(mux, func(request *sizeMessage) (*sizeMessage, []byte, error) {
		if request.Value%3 == 0 {
			return nil, nil, ErrWouldBlock
		}
		return serve(&inlineCount, request)
	})
	for _, uplink := range []*Uplink{NewUplink(0), NewUplink(200e6)} {
		client, server := connectPair(t, Options{}, Options{Handler: mux, Uplink: uplink})
		var workers sync.WaitGroup
		for worker := range uint64(16) {
			workers.Go(func() {
				random := rand.New(rand.NewPCG(seed, worker))
				for range 150 {
					size := random.Int64N(1 << random.IntN(20))
					timeout := []time.Duration{testTimeout, time.Duration(random.IntN(2000)) * time.Microsecond}[random.IntN(2)]
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					response, payload, err := fetchMethod.CallWithPayload(ctx, client, wrapperspb.Int64(size), nil)
					cancel()
					if timeout != testTimeout && errors.Is(err, context.DeadlineExceeded) {
						continue
					}
					if err != nil || response.Value != size || !bytes.Equal(payload, getExpected(size)) {
						t.Errorf("seed %d: incorrect response of %d bytes, error %v", seed, size, err)
						return
					}
					bufferpool.Put(payload)
				}
			})
		}
		workers.Wait()
		waitUntil(t, "every slot and queued byte is released", func() bool { return countAdmitted(server) == 0 && uplink.GetQueuedBytes() == 0 })
	}
	if inlineCount.Load() == 0 || ordinaryCount.Load() == 0 {
		t.Errorf("%d calls were served inline and %d were not; expected some of each", inlineCount.Load(), ordinaryCount.Load())
	}
}

func TestInlineHandlerFailsOnlyItsCall(t *testing.T) {
	mux := NewMux()
	testMethod.HandleInline(mux, func(request *textMessage) (*textMessage, []byte, error) {
		if request.Value == "panic" {
			panic("test panic")
		}
		return nil, nil, Errorf(CodeNotFound, "no %s", request.Value)
	})
	client, _ := connectPair(t, Options{}, Options{Handler: mux})
	_, err := testMethod.Call(t.Context(), client, wrapperspb.String("panic"))
	requireCode(t, err, CodeInternal)
	_, err = testMethod.Call(t.Context(), client, wrapperspb.String("file"))
	requireCode(t, err, CodeNotFound)
	_, err = client.Call(t.Context(), Request{Method: testMethod.ID, Target: 1})
	requireCode(t, err, CodeInvalid)
}

// connectRawClient returns a server's connection and the client's TLS stream, from which nothing reads.
func connectRawClient(t *testing.T, options Options) (*Conn, *tls.Conn) {
	opened := make(chan *Conn, 1)
	options.OnOpen = func(conn *Conn) { opened <- conn }
	stream, err := tls.Dial("tcp", startServer(t, options), prepareConfig(testAuthority.NewClientTLS()))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = stream.NetConn().Close() })
	return <-opened, stream
}

func TestFullSocketBlocksNoCaller(t *testing.T) {
	conn, _ := connectRawClient(t, Options{})
	payload := make([]byte, 60<<10) // One batch, which its caller writes.
	waitUntil(t, "a request stays queued", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		lastSend := conn.transport.lastSend.Load()
		if _, err := conn.Call(ctx, Request{Payload: payload}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("call returned %v", err)
		}
		conn.mu.Lock()
		defer conn.mu.Unlock()
		return conn.isWriting && conn.transport.lastSend.Load() == lastSend && readClock()-lastSend > int64(100*time.Millisecond)
	})
}

func TestFullSocketDoesNotBlockReader(t *testing.T) {
	const requestCount = 64
	mux := NewMux()
	var servedCount atomic.Int64
	fetchMethod.HandleInline(mux, func(*sizeMessage) (*sizeMessage, []byte, error) {
		servedCount.Add(1)
		return nil, bufferpool.Get(1 << 20), nil
	})
	conn, stream := connectRawClient(t, Options{Handler: mux})
	var requests, cancels []byte
	for callID := range byte(requestCount) {
		request := newTestMessage(uint32(callID), false, nil)
		request.method = fetchMethod.ID
		requests, cancels = request.appendFrame(requests, 0), append(cancels, byte(frameCancel), 0, 0, 4, 0, 0, 0, callID)
	}
	_, err := stream.Write(requests)
	testutil.RequireNoError(t, err)
	waitUntil(t, "every request is served", func() bool { return servedCount.Load() == requestCount })
	_, err = stream.Write(cancels)
	testutil.RequireNoError(t, err)
	waitUntil(t, "every response is dropped", func() bool { return countAdmitted(conn) == 0 })
}

func TestRecordsBetweenBatchesAreBoundedAndKeepTheirOrder(t *testing.T) {
	transport := newTransport(newSilentSocket(t))
	transport.isBatching = true
	_, err := transport.Write([]byte("update,"))
	testutil.RequireNoError(t, err)
	if _, err := transport.Write(make([]byte, maxPendingRecordBytes)); !errors.Is(err, errTooManyRecords) {
		t.Errorf("write past the limit returned %v", err)
	}
	next := new(batch)
	next.appendBytes([]byte("batch"))
	testutil.RequireNoError(t, transport.startBatch(transport, next))
	if actual := string(transport.unsent); actual != "update,batch" {
		t.Errorf("unsent bytes are %q", actual)
	}
}
