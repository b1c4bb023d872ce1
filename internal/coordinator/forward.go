package coordinator

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// leaderCheckInterval bounds the time by which a call that was forwarded to a paused leader outlasts the next election.
const leaderCheckInterval = 20 * time.Millisecond

// forwardToLeader sends a call unchanged to the leader that this replica follows. All servers have the same permissions,
// and a gateway names itself in the header, so the leader treats the call as a direct one.
func (c *coordinator) forwardToLeader(ctx context.Context, request *wire.ForwardToLeaderRequest, payload []byte) (*wire.ForwardToLeaderResponse, []byte, error) {
	if request.Method > math.MaxUint16 || request.Method == uint32(wire.ForwardToLeader.ID) {
		return nil, nil, link.Errorf(link.CodeInvalid, "method %d cannot be forwarded", request.Method)
	}
	group := c.host.GetGroup(request.Group)
	isFollowing := func() bool {
		status := group.GetStatus()
		return request.LeaderAddress != "" && status.Leader == request.LeaderAddress || request.MayBeFollower && slices.Contains(status.Voters, request.LeaderAddress)
	}
	if group == nil || !isFollowing() {
		return nil, nil, link.Errorf(link.CodeNotLeader, "coordinator %s does not follow %q in group %d", c.config.AdvertiseAddress, request.LeaderAddress, request.Group)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for syncutil.Sleep(ctx, leaderCheckInterval) {
			if !isFollowing() {
				cancel()
			}
		}
	}()
	forwarded := link.Request{Method: uint16(request.Method), Background: request.IsBackground, Header: request.Header, Payload: payload}
	response, err := c.forwardingPool.Get(request.LeaderAddress).Call(ctx, forwarded)
	if link.IsTransportError(err) {
		// A leader that accepts no new connection may keep Raft's, and therefore its leadership.
		response, err = c.pool.Get(request.LeaderAddress).Call(ctx, forwarded)
	}
	switch {
	case err == nil:
		return &wire.ForwardToLeaderResponse{Header: response.Header}, response.Payload, nil
	case liveness.IsResponse(err):
		return &wire.ForwardToLeaderResponse{ErrorCode: uint32(link.GetCode(err)), ErrorMessage: []byte(err.Error()), ErrorRedirect: link.GetRedirect(err)}, nil, nil
	}
	return nil, nil, err
}
