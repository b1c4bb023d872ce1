package hub

import (
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// serverHandler serves one connection of a gateway, a coordinator or an operator.
type serverHandler struct {
	hub *Hub
	// activeCallCount is that of wire.GatewayLoad.
	activeCallCount atomic.Int64
}

func (s *serverHandler) Call(ctx context.Context, request link.Request) (link.Response, error) {
	h := s.hub
	switch {
	case request.Target != 0:
		return h.forwardRequest(ctx, request)
	case request.Method == wire.Probe.ID:
		return link.Response{}, nil
	case request.Method == wire.GetLoad.ID:
		load := h.view.GetLoad(s.activeCallCount.Load())
		load.HasCapacity = !h.config.IsRefusingReads() && load.SlowMs == 0 && (h.config.IsHealthy == nil || h.config.IsHealthy())
		load.Delayed = load.Delayed || !load.HasCapacity
		header, err := proto.Marshal(load)
		return link.Response{Header: header, Payload: request.Payload}, err
	case request.Method == wire.WatchPresence.ID, request.Method == wire.GetLastSeen.ID:
		return h.serverMux.Call(ctx, request)
	case request.Method == wire.ReadSegment.ID:
		h.segmentReadCount.Add(1)
		defer h.segmentReadCount.Add(-1)
	}
	s.activeCallCount.Add(1)
	defer s.activeCallCount.Add(-1)
	response, err := h.config.ServerMux.Call(ctx, request)
	if payloadBytes := len(request.Payload) + response.ComputePayloadSize(); payloadBytes > 0 {
		h.metrics.servedBytes.Add(float64(payloadBytes))
		h.view.RecordActivity()
	}
	return response, err
}
