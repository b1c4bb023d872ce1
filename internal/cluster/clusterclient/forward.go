package clusterclient

import (
	"context"
	"math"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/cluster/liveness"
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
		if forwarded := g.callThroughAnyVoter(ctx, address, request); forwarded.isFinal() {
			return forwarded.response, forwarded.err
		}
		return response, err
	})
}

// GetPolledCoordinator is GetCoordinator for long polls, which would make the coordinator's monitor probe it continuously. Only with
// mayForward does a call go through another coordinator.
func (c *Client) GetPolledCoordinator(address string, mayForward bool) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (response link.Response, err error) {
		m := c.getMember(address)
		if err = errNotForwarded; !mayForward || !m.IsProbeLate() {
			if response, err = c.options.Pool.Get(address).Call(ctx, request); liveness.IsResponse(err) {
				return response, err
			}
			m.ReportFailure()
		}
		groupID := slices.IndexFunc(c.GetDirectory().GetGroups(), func(members *wire.GroupMembers) bool { return slices.Contains(members.Voters, address) })
		if mayForward && groupID >= 0 && ctx.Err() == nil {
			// The call shows nothing about the group's leader, so it gets a group of its own.
			if forwarded := (&group{client: c, id: uint32(groupID)}).callThroughAnyVoter(ctx, address, request); forwarded.isFinal() {
				return forwarded.response, forwarded.err
			}
		}
		return response, err
	})
}

// callThroughAnyVoter tries the responsive voters first.
func (g *group) callThroughAnyVoter(ctx context.Context, address string, request link.Request) result {
	for _, isResponsive := range []bool{true, false} {
		for _, voter := range g.listVoters() {
			if follower := g.client.getMember(voter); voter != address && follower.IsResponsive() == isResponsive {
				if forwarded := g.forwardCall(ctx, follower.Call, &wire.ForwardToLeaderRequest{LeaderAddress: address, MayBeFollower: true}, request); forwarded.isFinal() {
					return forwarded
				}
			}
		}
	}
	return result{err: errNotForwarded}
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
