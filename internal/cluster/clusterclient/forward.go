package clusterclient

import (
	"context"
	"math"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var errNotForwarded = link.Errorf(link.CodeNotLeader, "the leader did not respond to a forwarded call")

// GetCoordinator returns a caller for one coordinator. Without a connection to it, a call goes through another voter of
// a group, which succeeds while the coordinator is a voter of that group. It may execute a call more than once.
func (c *Client) GetCoordinator(groupID uint32, address string) link.Caller {
	g := c.getGroup(groupID)
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		response, err := c.getMember(address).Call(ctx, request)
		if !link.IsTransportError(err) {
			return response, err
		}
		for _, isResponsive := range []bool{true, false} {
			for _, voter := range g.listVoters() {
				if follower := c.getMember(voter); voter != address && follower.IsResponsive() == isResponsive {
					if forwarded := g.forwardCall(ctx, follower.Call, &wire.ForwardToLeaderRequest{LeaderAddress: address, MayBeFollower: true}, request); forwarded.isFinal() {
						return forwarded.response, forwarded.err
					}
				}
			}
		}
		return response, err
	})
}

// callThroughFollower asks follower to forward request to the leader at leaderAddress. Only the leader's own response
// can be final, so a follower that fails does not end the call.
func (g *group) callThroughFollower(ctx context.Context, follower link.CallerFunc, leaderAddress string, request link.Request) result {
	return g.forwardCall(ctx, follower, &wire.ForwardToLeaderRequest{LeaderAddress: leaderAddress}, request)
}

// forwardCall puts request into envelope, which names the receiver, and sends that to follower.
func (g *group) forwardCall(ctx context.Context, follower link.CallerFunc, envelope *wire.ForwardToLeaderRequest, request link.Request) result {
	envelope.Group, envelope.Method, envelope.Header, envelope.IsBackground = g.id, uint32(request.Method), request.Header, request.Background
	var caller link.Caller = follower
	if request.Background {
		caller = link.WithBackground(caller)
	}
	return g.callMember(g.client.getMember(envelope.LeaderAddress), func() (link.Response, error) {
		response, payload, err := wire.ForwardToLeader.CallWithPayload(ctx, caller, envelope, request.Payload)
		switch {
		case err != nil:
			return link.Response{}, errNotForwarded
		case response.ErrorCode != 0:
			code := link.Code(min(response.ErrorCode, math.MaxUint8))
			return link.Response{}, &link.Error{Code: code, Message: string(response.ErrorMessage), Redirect: response.ErrorRedirect}
		}
		return link.Response{Header: response.Header, Payload: payload}, nil
	})
}
