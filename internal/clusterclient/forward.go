package clusterclient

import (
	"context"
	"math"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

var errNotForwarded = link.Errorf(link.CodeNotLeader, "the leader did not respond to a forwarded call")

// callThroughFollower asks follower to forward request to the leader at leaderAddress. Only the leader's own response
// can be final, so a follower that fails, or is of an earlier release, does not end the call.
func (g *group) callThroughFollower(ctx context.Context, follower *member, leaderAddress string, request link.Request) result {
	var caller link.Caller = link.CallerFunc(follower.CallUntilStall)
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
