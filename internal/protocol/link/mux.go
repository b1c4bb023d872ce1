package link

import (
	"bytes"
	"context"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
)

// Mux routes requests to handlers by method ID. Handlers may be registered while it serves.
type Mux struct {
	mu                       sync.RWMutex
	handlers, inlineHandlers map[uint16]CallerFunc
	// callCounts maps a method's name to an *atomic.Uint64.
	callCounts sync.Map
}

// NewMux returns a Mux without handlers.
func NewMux() *Mux {
	return &Mux{handlers: make(map[uint16]CallerFunc), inlineHandlers: make(map[uint16]CallerFunc)}
}

func (m *Mux) register(method uint16, handler CallerFunc) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.handlers[method] = handler
}

func (m *Mux) registerInline(method uint16, handler CallerFunc) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inlineHandlers[method] = handler
}

func (m *Mux) getCallCounter(methodName string) *atomic.Uint64 {
	counter, _ := m.callCounts.LoadOrStore(methodName, &atomic.Uint64{})
	return counter.(*atomic.Uint64)
}

// CountCalls returns the number of calls that each method's handlers have finished, by the method's name.
func (m *Mux) CountCalls() map[string]uint64 {
	counts := map[string]uint64{}
	for name, counter := range m.callCounts.Range {
		counts[name.(string)] = counter.(*atomic.Uint64).Load()
	}
	return counts
}

func (m *Mux) getInlineHandler(method uint16) CallerFunc {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.inlineHandlers[method]
}

// Call runs the request's handler. An in-process call has the ownership and cancellation rules of a remote one.
func (m *Mux) Call(ctx context.Context, request Request) (Response, error) {
	m.mu.RLock()
	handler := m.handlers[request.Method]
	m.mu.RUnlock()
	switch {
	case request.Target != 0:
		return Response{}, Errorf(CodeInvalid, "request has target %016x, but this process does not forward", request.Target)
	case handler == nil:
		return Response{}, newUnknownMethodError(request.Method)
	case request.isReceived:
		return handler(ctx, request)
	}
	return callInProcess(ctx, handler, request)
}

type callResult struct {
	response Response
	err      error
}

func callInProcess(ctx context.Context, handler Caller, request Request) (Response, error) {
	if ctx.Err() != nil {
		return Response{}, newContextError(ctx)
	}
	if err := checkMessageSize("request", len(request.Header)+len(request.Payload), MaxMessageSize); err != nil {
		return Response{}, err
	}
	request.Header, request.Payload = bytes.Clone(request.Header), bytes.Clone(request.Payload)
	results := make(chan callResult, 1)
	go func() {
		response, err := runHandler(ctx, handler, request)
		response.Payload = slices.Concat(append([][]byte{response.Payload}, response.borrowed.Parts...)...)
		response.borrowed.release()
		response.borrowed = BorrowedPayload{}
		results <- callResult{response, err}
	}()
	select {
	case result := <-results:
		return result.response, result.err
	case <-ctx.Done():
		return Response{}, newContextError(ctx)
	}
}

// runHandler converts a handler's panic or oversized response to an error.
func runHandler(ctx context.Context, handler Caller, request Request) (response Response, err error) {
	defer func() {
		if value := recover(); value != nil {
			slog.Error("handler panicked", "method", request.Method, "panic", value, "stack", string(debug.Stack()))
			response, err = Response{}, Errorf(CodeInternal, "handler of method %d panicked", request.Method)
		}
	}()
	if response, err = handler.Call(ctx, request); err == nil {
		err = checkMessageSize("response", len(response.Header)+response.ComputePayloadSize(), MaxMessageSize)
	}
	if err != nil {
		response.borrowed.release()
		return Response{}, err
	}
	return response, nil
}

func checkMessageSize(kind string, size, limit int) error {
	if size > limit {
		return Errorf(CodeInvalid, "%s has %d bytes; the limit is %d", kind, size, limit)
	}
	return nil
}

func newUnknownMethodError(method uint16) error {
	return Errorf(CodeInvalid, "unknown method %d; the two sides may run different versions or roles", method)
}
