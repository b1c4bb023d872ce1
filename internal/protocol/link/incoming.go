package link

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
)

// reservedRequestSlots is the number of requests beyond Options.MaxConcurrentRequests that are admitted for methods
// which have no request in progress.
const reservedRequestSlots = 8

// admission counts a connection's incoming calls.
type admission struct {
	count, size   int
	countByMethod map[uint16]int
}

func (a *admission) admit(request *envelope, options *Options) error {
	size := request.getSize()
	if options.Handler == nil {
		return newUnknownMethodError(request.method)
	}
	if err := checkMessageSize("request", size, options.MaxMessageSize); err != nil {
		return err
	}
	excess := a.count - options.MaxConcurrentRequests
	if request.isReserved {
		excess -= reservedCallLimit
	}
	if excess >= reservedRequestSlots || excess >= 0 && a.countByMethod[request.method] > 0 {
		return Errorf(CodeOverloaded, "%d requests are in progress; the limit is %d", a.count, options.MaxConcurrentRequests)
	}
	if size > maxSmallMessageSize && a.size+size > options.MaxRequestBytes {
		return Errorf(CodeOverloaded, "%d request bytes are in progress; the limit is %d", a.size, options.MaxRequestBytes)
	}
	a.count++
	a.size += size
	a.countByMethod[request.method]++
	return nil
}

func (a *admission) release(request *envelope) {
	a.count--
	a.size -= request.getSize()
	if a.countByMethod[request.method]--; a.countByMethod[request.method] == 0 {
		delete(a.countByMethod, request.method)
	}
}

// incomingCall is a request from its first frame until its response is sent or it is cancelled. The connection's
// mutex guards it. A cancelled call leaves Conn.incoming at once, but stays admitted while its handler runs.
type incomingCall struct {
	request  envelope
	response message
	// cancelHandler is set while the handler runs.
	cancelHandler context.CancelFunc
	isCancelled   bool
}

// beginIncoming registers a request. The result is nil when the request is rejected and its bytes are to be discarded.
func (c *Conn) beginIncoming(request envelope) (*incomingCall, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return nil, c.err
	}
	if c.incoming[request.callID] != nil {
		return nil, newFrameError("call ID %d is already in use", request.callID)
	}
	c.lastIncomingCallID = request.callID
	if err := c.admission.admit(&request, &c.options); err != nil {
		defer c.startWriterLocked()
		return nil, c.queueUrgentResponseLocked(request.callID, GetCode(err), []byte(err.Error()))
	}
	call := &incomingCall{request: request}
	c.incoming[request.callID] = call
	return call, nil
}

func (c *Conn) startHandler(call *incomingCall, header, payload []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if call.isCancelled {
		return
	}
	ctx, cancel := context.WithCancel(c.handlerContext)
	if call.request.isReserved {
		ctx = context.WithValue(ctx, reservedCallKey{}, true)
	}
	call.cancelHandler = cancel
	c.tasks.Add(1)
	go c.serveCall(ctx, cancel, call, header, payload)
}

func (c *Conn) serveCall(ctx context.Context, cancel context.CancelFunc, call *incomingCall, header, payload []byte) {
	defer c.tasks.Done()
	goroutine.GrowStack()
	response, err := runHandler(ctx, c.options.Handler, Request{
		Method:     call.request.method,
		Target:     call.request.target,
		Background: call.request.isBackground,
		IsReserved: call.request.isReserved,
		Header:     header,
		Payload:    payload,
		isReceived: true,
	})
	cancel()
	if c.finishHandler(call, response, err) {
		c.runWriter()
	}
}

// finishHandler reports whether the calling goroutine must run the writer.
func (c *Conn) finishHandler(call *incomingCall, response Response, err error) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	call.cancelHandler = nil
	if call.isCancelled {
		c.admission.release(&call.request)
		response.borrowed.release()
		return false
	}
	c.queueResponseLocked(call, response, err)
	return c.claimWriterLocked()
}

func (c *Conn) queueResponseLocked(call *incomingCall, response Response, err error) {
	if err != nil {
		response.Header = []byte(truncateErrorText(err.Error()))
		response.Payload = []byte(truncateErrorText(GetRedirect(err)))
	}
	call.response = message{
		kind:     frameResponse,
		envelope: envelope{callID: call.request.callID, code: GetCode(err), isBackground: call.request.isBackground},
		incoming: call,
		payload:  outgoingPayload{isPooled: response.isPooled, borrowed: response.borrowed},
		schedule: response.schedule,
	}
	// A forwarded response has the share only if the peer has given it one.
	if call.request.isReserved && (call.request.target == 0 || response.IsReserved) {
		call.response.isBackground, call.response.isReserved, call.response.schedule = true, true, schedule{}
	}
	call.response.setBody(response.Header, response.Payload)
	c.queue.push(&call.response)
}

func (c *Conn) finishMessageLocked(sent *message) {
	if call := sent.incoming; call != nil {
		delete(c.incoming, call.request.callID)
		c.admission.release(&call.request)
	}
}

func (c *Conn) cancelIncoming(callID uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if call := c.incoming[callID]; call != nil {
		c.cancelIncomingLocked(call)
	}
}

func (c *Conn) cancelIncomingLocked(call *incomingCall) {
	call.isCancelled = true
	delete(c.incoming, call.request.callID)
	if call.cancelHandler != nil {
		call.cancelHandler()
		return
	}
	c.admission.release(&call.request)
	if call.response.isQueued {
		c.queue.remove(&call.response) // A partly sent message implies a running writer, which sends any abort frame.
	}
}
