package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	defaultMaxConcurrentRequests = 8192
	defaultMaxRequestBytes       = 1 << 30
	// maxOutgoingCalls bounds a connection's calls in progress; more fail with CodeOverloaded.
	maxOutgoingCalls = 1 << 16
	// maxControlBytes bounds the control frames that wait for a remote side that does not read.
	maxControlBytes = 1 << 20

	// The keepalive counts timer ticks instead of comparing times, so that a process that was itself suspended
	// reads what arrived in the meantime before it closes anything.
	silentTicksBeforePing  = 2
	silentTicksBeforeClose = 6
)

// Options configure one side of a connection. The zero value makes calls and serves none.
type Options struct {
	// Handler executes incoming requests, each in its own goroutine. A *Mux may also have inline handlers.
	Handler Caller
	// MaxMessageSize lowers the size limit of incoming messages. A larger one fails its call with CodeInvalid.
	MaxMessageSize int
	// MaxConcurrentRequests bounds the incoming requests whose response is not yet sent; the default is 8192. More
	// fail with CodeOverloaded, except that a method with no request in progress may use one of eight reserved
	// slots, so that a backlog of reads does not exclude a heartbeat.
	MaxConcurrentRequests int
	// MaxRequestBytes bounds the total size of those requests; the default is 1 GiB.
	MaxRequestBytes int
	// IdleTimeout closes the connection when nothing is received for this long in spite of pings; 0 disables both.
	IdleTimeout time.Duration
	// Uplink limits the rate of sending; nil is unlimited.
	Uplink *Uplink
	// Traffic, if set, counts the bytes of a connection that Dial opens.
	Traffic *TrafficCounter
	// SendDelay holds every write for this long after the handshake, to test with a wide-area round trip.
	SendDelay time.Duration
	// OnOpen, if set, is called before the first frame is read. It must not block.
	OnOpen func(*Conn)
	// TakeOver, if set by the accept function of Serve, receives the connection after its handshake, for another protocol.
	TakeOver func(net.Conn)
	// DialSocket, if set, replaces the direct TCP connection of Dial.
	DialSocket func(ctx context.Context, address string) (net.Conn, error)
}

// Conn is a connection on which both sides make calls.
type Conn struct {
	stream    net.Conn // The plaintext side of transport.
	transport *transport
	options   Options
	// handlerContext carries the connection for GetConn. Handlers are cancelled through incoming.
	handlerContext context.Context
	done           chan struct{}
	// tasks counts the writer and the handlers. It is incremented under mu, while err is nil.
	tasks sync.WaitGroup
	// responseProgress is nil until the first call under WithProgressTimeout.
	responseProgress atomic.Pointer[responseProgress]

	mu         sync.Mutex
	err        error
	queue      sendQueue
	outgoing   map[uint32]*outgoingCall
	lastCallID uint32
	incoming   map[uint32]*incomingCall
	admission  admission
	// markers is nil unless the connection has an adaptive Uplink. Its keys are call IDs.
	markers            map[uint32]marker
	lastIncomingCallID uint32

	isWriting bool
	// The goroutine that has set isWriting owns batchSize and isBatchFull.
	batchSize   int
	isBatchFull bool
	share       uplinkShare

	keepalive       *time.Timer
	silentTicks     int
	lastTickReceive int64
}

type outgoingCall struct {
	request message
	result  callResult
	done    chan struct{}
}

type connKey struct{}

// GetConn returns the connection of the request that a handler's context belongs to; nil for an in-process call.
func GetConn(ctx context.Context) *Conn {
	conn, _ := ctx.Value(connKey{}).(*Conn)
	return conn
}

// newConn returns a connection whose owner must call run.
func newConn(stream net.Conn, transport *transport, options Options) *Conn {
	options.MaxMessageSize = min(cmp.Or(options.MaxMessageSize, MaxMessageSize), MaxMessageSize)
	options.MaxConcurrentRequests = cmp.Or(options.MaxConcurrentRequests, defaultMaxConcurrentRequests)
	options.MaxRequestBytes = cmp.Or(options.MaxRequestBytes, defaultMaxRequestBytes)
	c := &Conn{
		stream:    stream,
		transport: transport,
		options:   options,
		done:      make(chan struct{}),
		queue:     sendQueue{uplink: options.Uplink},
		outgoing:  make(map[uint32]*outgoingCall),
		incoming:  make(map[uint32]*incomingCall),
		admission: admission{countByMethod: make(map[uint16]int)},
		batchSize: initialBatchSize,
	}
	c.handlerContext = context.WithValue(context.Background(), connKey{}, c)
	transport.isBatching = true
	if options.IdleTimeout > 0 {
		c.mu.Lock()
		c.keepalive = time.AfterFunc(options.IdleTimeout/silentTicksBeforeClose, c.checkKeepalive)
		c.mu.Unlock()
	}
	if options.SendDelay > 0 {
		c.startSendDelay()
	}
	if options.Uplink != nil {
		c.mu.Lock()
		c.attachUplinkLocked(options.Uplink)
		c.mu.Unlock()
	}
	if options.OnOpen != nil {
		options.OnOpen(c)
	}
	return c
}

func (c *Conn) attachUplinkLocked(uplink *Uplink) {
	c.options.Uplink, c.share.wake = uplink, make(chan struct{}, 1)
	if uplink.isAdaptive {
		c.markers = make(map[uint32]marker)
		uplink.attach(c)
		c.sendProbeLocked() // The first sample of the path precedes any data.
	}
}

// run reads frames until the connection closes, then waits for the writer and the handlers.
func (c *Conn) run() {
	reader := frameReader{conn: c, lastPong: readClock()}
	reader.mux, _ = c.options.Handler.(*Mux)
	c.transport.beforeReceive = reader.prepareReceive
	var err error
	for err == nil {
		err = reader.readFrame()
	}
	c.fail(err)
	if c.markers != nil {
		c.options.Uplink.detach(c)
	}
	c.tasks.Wait()
}

// Call implements Caller.
func (c *Conn) Call(ctx context.Context, request Request) (Response, error) {
	if ctx.Err() != nil {
		return Response{}, newContextError(ctx)
	}
	if err := checkMessageSize("request", len(request.Header)+len(request.Payload), MaxMessageSize); err != nil {
		return Response{}, err
	}
	if watchdog, ok := ctx.Value(watchdogKey{}).(*progressWatchdog); ok {
		defer watchdog.watchCall(c)()
	}
	call := &outgoingCall{done: make(chan struct{})}
	call.request = message{
		kind:     frameRequest,
		envelope: envelope{method: request.Method, target: request.Target, isBackground: request.Background, isReserved: request.IsReserved},
	}
	isWriter, shouldYield, err := c.startCall(call, request)
	if err != nil {
		return Response{}, err
	}
	if shouldYield {
		runtime.Gosched()
	}
	if isWriter {
		c.writeInline(maxCallerWriteBytes)
	}
	select {
	case <-call.done:
	case <-ctx.Done():
		c.abandonCall(call.request.callID, newContextError(ctx))
	case <-request.Interrupt:
		c.abandonCall(call.request.callID, ErrInterrupted)
	}
	return call.result.response, call.result.err
}

// startCall queues a request, and reports whether the caller must write it.
func (c *Conn) startCall(call *outgoingCall, request Request) (isWriter, shouldYield bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return false, false, c.err
	}
	if len(c.outgoing) >= maxOutgoingCalls {
		return false, false, Errorf(CodeOverloaded, "connection to %v already has %d calls in progress", c.RemoteAddr(), maxOutgoingCalls)
	}
	call.request.callID = c.allocateCallIDLocked()
	call.request.setBody(request.Header, request.Payload)
	c.outgoing[call.request.callID] = call
	c.queue.push(&call.request)
	isWriter = c.claimWriterLocked()
	return isWriter, isWriter && c.canGrowBatchLocked(), nil
}

func (c *Conn) allocateCallIDLocked() uint32 {
	for {
		c.lastCallID++
		if _, isMarker := c.markers[c.lastCallID]; !isMarker && c.outgoing[c.lastCallID] == nil {
			return c.lastCallID
		}
	}
}

// abandonCall fails a call that has no result yet, and tells the remote side if it has received the request.
func (c *Conn) abandonCall(callID uint32, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if call := c.outgoing[callID]; call != nil && !call.request.isQueued {
		c.queue.control = appendFrameHeader(c.queue.control, frameCancel, 0, cancelBodySize)
		c.queue.control = binary.BigEndian.AppendUint32(c.queue.control, callID)
	}
	c.finishCallLocked(callID, callResult{err: err})
}

// finishCallLocked delivers a call's only result. The queue no longer refers to the request's bytes afterwards.
func (c *Conn) finishCallLocked(callID uint32, result callResult) {
	call := c.outgoing[callID]
	if call == nil {
		return
	}
	delete(c.outgoing, callID)
	if call.request.isQueued {
		c.queue.remove(&call.request)
	}
	call.result = result
	close(call.done)
	if len(c.queue.control) > 0 {
		c.startWriterLocked()
	}
}

func (c *Conn) checkKeepalive() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return
	}
	c.silentTicks++
	if lastReceive := c.transport.lastReceive.Load(); lastReceive != c.lastTickReceive {
		c.lastTickReceive, c.silentTicks = lastReceive, 0
	}
	if c.silentTicks >= silentTicksBeforeClose {
		c.transport.discardUnsent()
		c.failLocked(idleError(c.options.IdleTimeout))
		return
	}
	if c.silentTicks >= silentTicksBeforePing {
		c.sendEmptyFrameLocked(framePing)
	}
	c.keepalive.Reset(c.options.IdleTimeout / silentTicksBeforeClose)
}

type idleError time.Duration

func (e idleError) Error() string { return "received nothing for " + time.Duration(e).String() }

// sendEmptyFrameLocked queues a ping or a pong. Any waiting control frame replaces a pong, which bounds the answers
// to a flood of pings.
func (c *Conn) sendEmptyFrameLocked(kind frameType) {
	if c.err == nil && (kind == framePing || len(c.queue.control) == 0) {
		c.queue.control = appendFrameHeader(c.queue.control, kind, 0, 0)
		c.startWriterLocked()
	}
}

// Close closes the connection at once: calls in progress fail, handlers are cancelled and unsent responses are
// dropped. It does not wait for handlers, so a handler may call it. The result is always nil.
func (c *Conn) Close() error {
	c.fail(net.ErrClosed)
	return nil
}

func (c *Conn) fail(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failLocked(cause)
}

func (c *Conn) failLocked(cause error) {
	if c.err != nil {
		return
	}
	err := newTransportError("connection to %v closed: %w", c.RemoteAddr(), cause)
	if refusal, ok := cause.(*refusalError); ok { //nolint:errorlint // The reader returns it unwrapped.
		err.Code = refusal.code
	}
	c.err = err
	close(c.done)
	if c.keepalive != nil {
		c.keepalive.Stop()
	}
	c.queue.clear()
	for callID := range c.outgoing {
		c.finishCallLocked(callID, callResult{err: err})
	}
	for _, call := range c.incoming {
		c.cancelIncomingLocked(call)
	}
	// A TLS close alert could block on a paused remote side, and the framing already detects truncation.
	_ = c.transport.Close()
}

// Done returns a channel that is closed when the connection closes.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Err returns why the connection closed, or nil while it is open.
func (c *Conn) Err() error {
	select {
	case <-c.done:
		return c.err
	default:
		return nil
	}
}

// RemoteAddr returns the address of the remote side.
func (c *Conn) RemoteAddr() net.Addr { return c.transport.RemoteAddr() }

// GetTLSState returns the result of the handshake.
func (c *Conn) GetTLSState() tls.ConnectionState { return c.stream.(*tls.Conn).ConnectionState() }

// Ping returns nil once any further byte is received, so it needs no round trip while the remote side is sending.
// The calls between two receipts share one ping frame.
func (c *Conn) Ping(ctx context.Context) error {
	c.mu.Lock()
	received := c.transport.nextReceive.Load()
	if received == nil {
		received = new(make(chan struct{}))
		c.transport.nextReceive.Store(received)
		c.sendEmptyFrameLocked(framePing)
	}
	c.mu.Unlock()
	select {
	case <-*received:
		return nil
	case <-c.done:
		return c.err
	case <-ctx.Done():
		return newContextError(ctx)
	}
}

// GetIdleTime returns the time since the last byte was received.
func (c *Conn) GetIdleTime() time.Duration {
	return time.Duration(readClock() - c.transport.lastReceive.Load())
}

// GetReceivedBytes returns the TCP payload that the connection has read.
func (c *Conn) GetReceivedBytes() int64 { return c.transport.receivedBytes.Load() }
