package namesim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	redirectDelay = 50 * time.Millisecond
	// lateHandlerTimeout ends the handler of a delayed request, which has not seen its caller's cancellation.
	lateHandlerTimeout = 10 * time.Second
)

var errConnectionLost = link.Errorf(link.CodeUnavailable, "the connection was lost")

// sender is the process that makes a call. It sends and receives nothing once ctx has ended.
type sender struct {
	name string
	ctx  context.Context
	// gateway is nil for a leader.
	gateway *gatewayProcess
}

func (s *simulation) drawLatency() time.Duration {
	return drawDuration(s.latencyRandom, 100*time.Microsecond, 3*time.Millisecond)
}

// transmit delivers a request to receiver, and its response to the caller, as far as fault permits.
func (s *simulation) transmit(ctx context.Context, from sender, receiver link.Caller, request link.Request, fault callFault) (link.Response, error) {
	if from.ctx.Err() != nil || ctx.Err() != nil {
		return link.Response{}, errConnectionLost
	}
	fmt.Fprintln(s.digest, time.Now().UnixNano(), from.name, request.Method, string(request.Header))
	type result struct {
		response link.Response
		err      error
	}
	results := make(chan result, 1)
	request.Header, request.Payload = slices.Clone(request.Header), slices.Clone(request.Payload)
	s.goroutines.Go(func() {
		handlerContext := ctx
		if fault.requestDelay > 0 {
			var cancel context.CancelFunc
			handlerContext, cancel = context.WithTimeout(s.ctx, fault.requestDelay+lateHandlerTimeout)
			defer cancel()
		}
		if !s.sleep(s.drawLatency() + fault.requestDelay) {
			return
		}
		response, err := receiver.Call(handlerContext, request)
		if fault.afterCall != nil {
			fault.afterCall()
		}
		if s.sleep(s.drawLatency() + fault.responseDelay) {
			results <- result{response, err}
		}
	})
	if fault.afterSend != nil {
		fault.afterSend()
	}
	if fault.breaksConnection {
		s.sleep(s.drawLatency() * 4)
		return link.Response{}, errConnectionLost
	}
	select {
	case arrived := <-results:
		if from.ctx.Err() == nil {
			return arrived.response, arrived.err
		}
	case <-ctx.Done():
		return link.Response{}, link.Errorf(link.CodeUnavailable, "%w", ctx.Err())
	case <-from.ctx.Done():
	}
	return link.Response{}, errConnectionLost
}

// transmitWithFault draws the call's fault.
func (s *simulation) transmitWithFault(ctx context.Context, from sender, receiverName string, receiver link.Caller, request link.Request) (link.Response, error) {
	describeCall := func() string {
		return fmt.Sprintf("%s from %s to %s", describeRequest(request), from.name, receiverName)
	}
	if from.ctx.Err() != nil {
		return link.Response{}, errConnectionLost
	}
	if s.tracesCalls {
		s.tracef("    call %s", describeCall())
	}
	return s.transmit(ctx, from, receiver, request, s.drawCallFault(from, describeCall))
}

// leaderCaller repeats a call after a redirect or a lost connection, as package clusterclient does.
type leaderCaller struct {
	simulation *simulation
	from       sender
	shard      uint32
}

func (c leaderCaller) Call(ctx context.Context, request link.Request) (link.Response, error) {
	for s := c.simulation; ; {
		// The receiver is chosen now, so a delayed request can reach a former leader.
		if r := s.coordinator.replicas[c.shard]; r.mux != nil {
			response, err := s.transmitWithFault(ctx, c.from, formatShardName(c.shard), link.CallerFunc(r.serveCall), request)
			if err != errConnectionLost && link.GetCode(err) != link.CodeNotLeader { //nolint:errorlint // A handler's error may wrap it.
				return response, err
			}
		}
		if c.from.ctx.Err() != nil || !syncutil.Sleep(ctx, redirectDelay) {
			return link.Response{}, link.Errorf(link.CodeUnavailable, "no leader of shard %d responded", c.shard)
		}
	}
}

func (r *replica) serveCall(ctx context.Context, request link.Request) (link.Response, error) {
	if _, isKnown := requestDescribers[request.Method]; !isKnown {
		panic(fmt.Sprintf("method %d has no handler in registerHandlers", request.Method))
	}
	if r.term.Err() != nil {
		return link.Response{}, errNotLeader
	}
	return r.mux.Call(ctx, request)
}

// connectToGateway returns a caller for whichever process has a gateway's address when a request arrives.
func (s *simulation) connectToGateway(from sender, index int) link.Caller {
	receiver := link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		g := s.gateways[index]
		if g == nil || g.ctx.Err() != nil {
			return link.Response{}, errConnectionLost
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(g.ctx, cancel)()
		return g.mux.Call(ctx, request)
	})
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		return s.transmitWithFault(ctx, from, formatGatewayAddress(index), receiver, request)
	})
}

// requestDescribers is keyed by method ID.
var requestDescribers = map[uint16]func(header []byte) string{}

func init() {
	describeMethod(wire.ConfirmDelete)
	describeMethod(wire.FindTombstones)
	describeMethod(wire.CopyFiles)
	describeMethod(wire.ReleaseReferences)
}

// describeMethod lets the trace name a method's calls, with the commands that they carry.
func describeMethod[Request, Response any](method link.Method[Request, Response]) {
	requestDescribers[method.ID] = func(header []byte) string {
		request := any(new(Request)).(proto.Message)
		if proto.Unmarshal(header, request) != nil {
			return method.Name
		}
		return strings.Join(append([]string{method.Name}, listOneofNames(request.ProtoReflect())...), "/")
	}
}

func describeRequest(request link.Request) string {
	if describe := requestDescribers[request.Method]; describe != nil {
		return describe(request.Header)
	}
	return fmt.Sprint("method ", request.Method)
}

// listOneofNames returns the names of the outermost alternatives that are set in message.
func listOneofNames(message protoreflect.Message) (fieldNames []string) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.ContainingOneof() != nil:
			fieldNames = append(fieldNames, string(field.Name()))
		case field.IsList():
			for index := range value.List().Len() {
				fieldNames = append(fieldNames, listOneofNames(value.List().Get(index).Message())...)
			}
		default:
			fieldNames = append(fieldNames, listOneofNames(value.Message())...)
		}
		return true
	})
	return fieldNames
}
