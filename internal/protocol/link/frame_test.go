package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// inputSocket reads prepared bytes and discards writes.
type inputSocket struct {
	net.Conn
	input io.Reader
}

func (s inputSocket) Read(p []byte) (int, error)     { return s.input.Read(p) }
func (inputSocket) Write(p []byte) (int, error)      { return len(p), nil }
func (inputSocket) Close() error                     { return nil }
func (inputSocket) LocalAddr() net.Addr              { return nil }
func (inputSocket) RemoteAddr() net.Addr             { return nil }
func (inputSocket) SetWriteDeadline(time.Time) error { return nil }

// decodeFrames runs a connection until input ends or is malformed.
func decodeFrames(input []byte, options Options) *Conn {
	transport := newTransport(inputSocket{input: bytes.NewReader(input)})
	conn := newConn(transport, transport, options)
	conn.run()
	return conn
}

// TestQueueRoundTrip checks that under any budgets and removals, exactly the finished messages arrive, intact.
func TestQueueRoundTrip(t *testing.T) {
	source := generateBytes(1, 1<<19)
	rapid.Check(t, func(t *rapid.T) {
		var queue sendQueue
		var messages []*message
		var stream []byte
		expected := make(map[uint64][]byte)
		fill := func(budget int, allowBulk bool) {
			next := new(batch)
			queue.fill(next, budget, allowBulk, func(m *message) { expected[m.target] = source[m.callID:][:m.getSize()] })
			if next.size >= budget+1<<10 {
				t.Fatalf("batch has %d bytes with a budget of %d", next.size, budget)
			}
			stream = append(stream, slices.Concat(slices.Collect(next.listParts)...)...)
		}
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				size := rapid.IntRange(0, 1<<rapid.IntRange(0, 18).Draw(t, "sizeBits")).Draw(t, "size")
				data, split := source[len(messages):][:size], rapid.IntRange(0, size).Draw(t, "headerSize")
				m := newTestMessage(uint32(len(messages)), rapid.Bool().Draw(t, "isBackground"), nil)
				m.target = uint64(m.callID)
				m.setBody(data[:split], data[split:])
				queue.push(m)
				messages = append(messages, m)
			},
			"remove": func(t *rapid.T) {
				if index := rapid.IntRange(0, len(messages)).Draw(t, "index"); index < len(messages) && messages[index].isQueued {
					queue.remove(messages[index])
				}
			},
			"fill": func(t *rapid.T) {
				fill(rapid.IntRange(1, maxBatchSize).Draw(t, "budget"), rapid.Bool().Draw(t, "allowBulk"))
			},
		})
		for queue.getDemand() != (demand{}) {
			fill(maxBatchSize, true)
		}

		var mu sync.Mutex
		received := make(map[uint64][]byte)
		conn := decodeFrames(stream, Options{Handler: CallerFunc(func(_ context.Context, request Request) (Response, error) {
			mu.Lock()
			defer mu.Unlock()
			received[request.Target] = slices.Concat(request.Header, request.Payload)
			return Response{}, nil
		})})
		if !errors.Is(conn.Err(), io.EOF) || !maps.EqualFunc(received, expected, bytes.Equal) {
			t.Fatalf("received %d of %d messages, or different bytes; error %v", len(received), len(expected), conn.Err())
		}
	})
}

func TestQueueOrder(t *testing.T) {
	var queue sendQueue
	queue.push(newTestMessage(5, true, make([]byte, 1<<20)))
	queue.push(newTestMessage(3, false, make([]byte, 1<<20)))
	queue.push(newTestMessage(4, false, make([]byte, 1<<20)))
	queue.push(newTestMessage(2, false, make([]byte, 16<<10)))
	queue.push(newTestMessage(1, true, make([]byte, 10)))
	var order []uint32
	for queue.getDemand() != (demand{}) {
		queue.fill(new(batch), minBatchSize, true, func(m *message) { order = append(order, m.callID) })
	}
	if expected := []uint32{1, 2, 3, 4, 5}; !slices.Equal(order, expected) {
		t.Errorf("messages finished in order %v; expected %v", order, expected)
	}
}

func TestLaneBoundaries(t *testing.T) {
	for size, expected := range map[uint32]uint8{0: 0, 256: 0, 257: 1, 1024: 1, 1025: 2, 4 << 20: 7, 4<<20 + 1: 8, MaxMessageSize: 8} {
		if lane := (&envelope{payloadSize: size}).getLane(); lane != expected {
			t.Errorf("size %d has lane %d; expected %d", size, lane, expected)
		}
	}
}

func listMalformedInputs() map[string][]byte {
	start := func(callID uint32, size, dataSize int) []byte {
		return newTestMessage(callID, false, make([]byte, size)).appendFrame(nil, dataSize)
	}
	return map[string][]byte{
		"unknown type":        {99, 0, 0, 0},
		"unknown lane":        {byte(frameData), laneCount, 0, 0},
		"data without start":  {byte(frameData), 1, 0, 0},
		"abort without start": {byte(frameAbort), 1, 0, 0},
		"short envelope":      {byte(frameRequest), 0, 0, 1, 0},
		"size overflow":       appendEnvelope(appendFrameHeader(nil, frameRequest, 0, envelopeSize), &envelope{headerSize: 1 << 31, payloadSize: 1 << 31}),
		"incorrect lane":      appendEnvelope(appendFrameHeader(nil, frameRequest, 1, envelopeSize), &envelope{payloadSize: 5000}),
		"split small message": start(1, 10, 5),
		"occupied lane":       slices.Concat(start(1, 1000, 5), start(2, 1000, 5)),
		"duplicate call ID":   slices.Concat(start(1, 1000, 5), start(1, 5000, 5)),
		"excess data":         appendFrameHeader(start(1, 1000, 5), frameData, 1, 996),
	}
}

func TestMalformedFrameClosesConnection(t *testing.T) {
	for name, input := range listMalformedInputs() {
		if err := decodeFrames(input, Options{Handler: echoHandler}).Err(); !strings.Contains(err.Error(), "malformed frame") {
			t.Errorf("%s: connection closed with %v", name, err)
		}
	}
}

func FuzzFrame(f *testing.F) {
	for _, input := range listMalformedInputs() {
		f.Add(input)
	}
	m := newTestMessage(1, false, make([]byte, 300))
	f.Add(append(m.appendFrame(m.appendFrame(nil, 100), 200), byte(frameCancel), 0, 0, 4, 0, 0, 0, 1, byte(framePing), 0, 0, 0))
	f.Add(slices.Concat(newTestMessage(1, false, nil).appendFrame(nil, 0), []byte{byte(frameCancel), 0, 0, 4, 0, 0, 0, 1}))
	f.Fuzz(func(t *testing.T, input []byte) {
		uplink := NewUplink(0)
		mux := NewMux()
		mux.register(0, echoHandler)
		mux.registerInline(0, func(ctx context.Context, request Request) (Response, error) {
			if len(request.Header)%2 == 1 {
				return Response{}, ErrWouldBlock
			}
			return echoHandler(ctx, request)
		})
		conn := decodeFrames(input, Options{Handler: mux, MaxMessageSize: 1 << 16, MaxConcurrentRequests: 4, Uplink: uplink})
		if conn.admission.count != 0 || conn.admission.size != 0 || len(conn.incoming) != 0 || uplink.GetQueuedBytes() != 0 {
			t.Errorf("closed connection has admission %+v and %d queued bytes", conn.admission, uplink.GetQueuedBytes())
		}
	})
}
