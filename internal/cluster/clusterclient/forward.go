package clusterclient

import (
	"context"
	"math"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var errNotForwarded = link.Errorf(link.CodeNotLeader, "the leader did not respond to a forwarded call")

// GetCoordinator returns a caller for one coordinator. Without a connection to it, a call goes through another voter of
// a group, which succeeds only while the coordinator leads that group. It may execute a call more than once.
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
					if forwarded := g.callThroughFollower(ctx, follower.Call, address, request); forwarded.isFinal() {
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
	var caller link.Caller = follower
	if request.Background {
		caller = link.WithBackground(caller)
	}
	return g.callMember(g.client.getMember(leaderAddress), func() (link.Response, error) {
		response, payload, err := wire.ForwardToLeader.CallWithPayload(ctx, caller, &wire.ForwardToLeaderRequest{
			Group: g.id, LeaderAddress: leaderAddress, Method: uint32(request.Method), Header: request.Header, IsBackground: request.Background,
		}, request.Payload)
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
