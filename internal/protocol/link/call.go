// Package link carries unary calls in both directions over one multiplexed TLS connection.
//
// Messages are cut into frames, so a message never waits for a much larger one, and foreground traffic precedes
// background traffic. A call never blocks past its context, whatever the remote side does. ../README.md specifies
// the wire format and the limits. All exported types are safe for concurrent use.
//
// Buffer ownership: the bytes that a handler receives or a call returns belong to the receiver. A caller may reuse
// its request's bytes once the call returns, and may pass a response's payload to bufferpool.Put. A handler must not
// modify the bytes that it has returned. A handler that returns a Conn's Response unchanged gives up its payload.
package link

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/protobuf/proto"
)

// MaxMessageSize is the largest total length of a message's header and payload.
const MaxMessageSize = 16 << 20

// Request is the message that starts a call.
type Request struct {
	Method uint16
	// Target is the ID of the peer to which a gateway forwards the request; 0 addresses the receiver.
	Target uint64
	// Background makes the request and its response yield to foreground traffic.
	Background bool
	// IsReserved gives the response a guaranteed share of its sender's uplink, and with Background the request too.
	// Releases up to 67e65ec4 ignore it.
	IsReserved bool
	// Header is an encoded protobuf message. Payload is bulk data, which is never parsed.
	Header, Payload []byte
	// Interrupt, once closed, ends a call on a Conn or a Pool as its context would, but with ErrInterrupted. Many calls
	// can share it without the allocations of a context. It may be nil, and is not sent.
	Interrupt <-chan struct{}

	// isReceived marks a request that a Conn has read. It has its own buffer and goroutine, so Mux needs neither.
	isReceived bool
}

// Response is the message that completes a successful call.
type Response struct {
	Header, Payload []byte
	// IsReserved reports that the handler's side honoured Request.IsReserved. A Conn sets it.
	IsReserved bool

	// isPooled lets a Conn recycle the payload after sending it.
	isPooled bool
	// borrowed follows Payload. runHandler releases it after an error.
	borrowed BorrowedPayload
	schedule schedule
}

// Caller executes calls.
type Caller interface {
	// Call returns when the response arrives or ctx ends. In the latter case unsent frames are dropped and the
	// handler's context is cancelled. Call does not retain the request's bytes.
	Call(ctx context.Context, request Request) (Response, error)
}

// CallerFunc adapts a function to Caller.
type CallerFunc func(ctx context.Context, request Request) (Response, error)

// Call calls f.
func (f CallerFunc) Call(ctx context.Context, request Request) (Response, error) {
	return f(ctx, request)
}

// WithBackground returns a Caller whose calls have background priority.
func WithBackground(c Caller) Caller {
	return CallerFunc(func(ctx context.Context, request Request) (Response, error) {
		request.Background = true
		return c.Call(ctx, request)
	})
}

// Method binds a method ID to its header types. Req and Resp are protobuf struct types, not pointers.
type Method[Req, Resp any] struct {
	ID   uint16
	Name string
}

// Call executes a call that has no payloads.
func (m Method[Req, Resp]) Call(ctx context.Context, c Caller, request *Req) (*Resp, error) {
	response, _, err := m.CallWithPayload(ctx, c, request, nil)
	return response, err
}

// CallWithPayload executes a call and returns the response's header and payload.
func (m Method[Req, Resp]) CallWithPayload(ctx context.Context, c Caller, request *Req, payload []byte) (*Resp, []byte, error) {
	header, err := encodeHeader(request)
	if err != nil {
		return nil, nil, Errorf(CodeInvalid, "encode %s request: %w", m.Name, err)
	}
	reply, err := c.Call(ctx, Request{Method: m.ID, Header: header, Payload: payload})
	if err != nil {
		return nil, nil, err
	}
	response := new(Resp)
	if err := decodeHeader(reply.Header, response); err != nil {
		return nil, nil, Errorf(CodeInvalid, "malformed %s response header: %w", m.Name, err)
	}
	return response, reply.Payload, nil
}

// Handle registers a handler that has no payloads. A nil response is sent as an empty one.
func (m Method[Req, Resp]) Handle(mux *Mux, handler func(context.Context, *Req) (*Resp, error)) {
	m.HandleWithPayload(mux, func(ctx context.Context, request *Req, _ []byte) (*Resp, []byte, error) {
		response, err := handler(ctx, request)
		return response, nil, err
	})
}

// HandleWithPayload registers a handler, and replaces any previous handler of the method.
func (m Method[Req, Resp]) HandleWithPayload(mux *Mux, handler func(context.Context, *Req, []byte) (*Resp, []byte, error)) {
	mux.register(m.ID, m.adaptHandler(mux.getCallCounter(m.Name), handler, Response{}))
}

// HandleWithPooledPayload is HandleWithPayload for a handler that keeps no reference to the payload that it returns.
// The payload goes to bufferpool.Put once it is sent.
func (m Method[Req, Resp]) HandleWithPooledPayload(mux *Mux, handler func(context.Context, *Req, []byte) (*Resp, []byte, error)) {
	mux.register(m.ID, m.adaptHandler(mux.getCallCounter(m.Name), handler, Response{isPooled: true}))
}

func (m Method[Req, Resp]) adaptHandler(callCount *atomic.Uint64, handler func(context.Context, *Req, []byte) (*Resp, []byte, error), template Response) CallerFunc {
	return func(ctx context.Context, message Request) (Response, error) {
		request := new(Req)
		if err := decodeHeader(message.Header, request); err != nil {
			return Response{}, Errorf(CodeInvalid, "malformed %s request header: %w", m.Name, err)
		}
		response, payload, err := handler(ctx, request, message.Payload)
		if !errors.Is(err, ErrWouldBlock) {
			callCount.Add(1)
		}
		if err != nil {
			return Response{}, err
		}
		header, err := encodeHeader(response)
		if err != nil {
			return Response{}, Errorf(CodeInternal, "encode %s response: %w", m.Name, err)
		}
		return Response{
			Header: header, Payload: payload, isPooled: template.isPooled,
			schedule: parseSchedule(request),
		}, nil
	}
}

// encodeHeader and decodeHeader skip the protobuf runtime for an empty header, because its tables are rarely in the
// CPU's cache of a mostly idle process.
func encodeHeader[T any](header *T) ([]byte, error) {
	if header == nil {
		return nil, nil
	}
	return proto.Marshal(any(header).(proto.Message))
}

// decodeHeader requires a new header.
func decodeHeader[T any](encoded []byte, header *T) error {
	if len(encoded) == 0 {
		return nil
	}
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, any(header).(proto.Message))
}
