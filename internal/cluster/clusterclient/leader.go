package clusterclient

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
	// maxUnreachableRounds is the number of consecutive rounds without a voter's response that fails a call. The
	// second round distinguishes a broken connection from a refused one.
	maxUnreachableRounds = 2
)

// group is a link.Caller for the leader of one Raft group.
type group struct {
	client *Client
	id     uint32
	// leader is the member that answered last, or nil.
	leader atomic.Pointer[member]
}

// GetLeader returns a caller for a group's leader. A call follows redirects and tries the other members until ctx
// ends, or until no voter is reachable; it then returns CodeUnavailable. A member's response other than
// CodeNotLeader is final. A member that redirects to a leader without a connection is asked to forward the call.
func (c *Client) GetLeader(groupID uint32) link.Caller { return c.getGroup(groupID) }

// GetLeaderAddress returns the address of a group's presumed leader, or "" while no member has answered.
func (c *Client) GetLeaderAddress(groupID uint32) string {
	if leader := c.getGroup(groupID).leader.Load(); leader != nil {
		return leader.address
	}
	return ""
}

// SetPresumedLeader records that the coordinator at address has answered as a group's leader.
func (c *Client) SetPresumedLeader(groupID uint32, address string) {
	if c.GetLeaderAddress(groupID) != address {
		c.getGroup(groupID).leader.Store(c.getMember(address))
	}
}

// ListReplicas returns a caller for each of a group's voters, the presumed leader first.
func (c *Client) ListReplicas(groupID uint32) []link.Caller {
	g := c.getGroup(groupID)
	voters := g.listVoters()
	replicas := make([]link.Caller, 0, len(voters)+1)
	leader := g.getPresumedLeader(voters)
	if leader != nil {
		replicas = append(replicas, leader)
	}
	for _, address := range voters {
		if leader == nil || address != leader.address {
			replicas = append(replicas, c.getMember(address))
		}
	}
	return replicas
}

func (c *Client) getGroup(groupID uint32) *group {
	value, ok := c.groups.Load(groupID)
	if !ok {
		value, _ = c.groups.LoadOrStore(groupID, &group{client: c, id: groupID})
	}
	return value.(*group)
}

// listVoters returns the group's intended voters. Without a directory, every configured coordinator counts as one.
func (g *group) listVoters() []string {
	directory := g.client.GetDirectory()
	switch {
	case directory == nil:
		return g.client.options.CoordinatorAddresses
	case int64(g.id) >= int64(len(directory.Groups)):
		return nil
	}
	return directory.Groups[g.id].Voters
}

// getPresumedLeader returns the member that answered last, or nil if it is neither in voters nor another coordinator of
// the directory. A released coordinator that starts from an old disk can answer as the leader of an outdated group.
func (g *group) getPresumedLeader(voters []string) *member {
	leader := g.leader.Load()
	if leader == nil || slices.Contains(voters, leader.address) {
		return leader
	}
	if directory := g.client.GetDirectory(); directory != nil && !slices.Contains(directory.ListCoordinators(), leader.address) {
		return nil
	}
	return leader
}

// result is the outcome of one call to one member.
type result struct {
	response link.Response
	err      error
}

func (r result) isFinal() bool {
	return liveness.IsResponse(r.err) && link.GetCode(r.err) != link.CodeNotLeader
}

// Call implements link.Caller.
func (g *group) Call(ctx context.Context, request link.Request) (link.Response, error) {
	if g.client.ctx.Err() != nil {
		return link.Response{}, errClosed
	}
	if voters := g.listVoters(); len(voters) == 0 {
		return link.Response{}, link.Errorf(link.CodeInvalid, "group %d has no known members", g.id)
	}
	// disconnected has the addresses of the members whose latest attempt had no connection, or lost it.
	disconnected := map[string]bool{}
	attempt := func(m *member) result {
		r := g.callWithHedge(ctx, m, request)
		disconnected[m.address] = link.IsTransportError(r.err)
		if leaderAddress := link.GetRedirect(r.err); !r.isFinal() && disconnected[leaderAddress] {
			if forwarded := g.callThroughFollower(ctx, m.CallUntilStall, leaderAddress, request); forwarded.isFinal() {
				return forwarded
			}
		}
		return r
	}
	unreachableRounds := 0
	for round := 0; ; round++ {
		last, isReachable := g.runRound(ctx, round, attempt)
		if last.isFinal() {
			return last.response, last.err
		}
		if unreachableRounds++; isReachable {
			unreachableRounds = 0
		}
		if unreachableRounds == maxUnreachableRounds {
			return link.Response{}, link.Errorf(link.CodeUnavailable, "no member of group %d is reachable: %v", g.id, last.err)
		}
		if !syncutil.Sleep(ctx, computeRetryDelay(round)) || g.client.ctx.Err() != nil {
			return link.Response{}, link.Errorf(link.CodeUnavailable, "no leader of group %d responded: %v", g.id, last.err)
		}
	}
}

func computeRetryDelay(round int) time.Duration {
	return min(minRetryDelay<<min(round, 8), maxRetryDelay)
}

// runRound tries each member at most once until a result is final: the presumed leader, then the voters, with
// redirects taking priority. Every fourth round adds the other coordinators, one of which leads while the group is
// being moved. isReachable reports whether a voter responded.
func (g *group) runRound(ctx context.Context, round int, attempt func(*member) result) (last result, isReachable bool) {
	voters := g.listVoters()
	var coordinators []string
	if round%4 == 1 {
		coordinators = g.client.GetDirectory().ListCoordinators()
	}
	var buffer [8]string
	tried := buffer[:0]
	for next := g.getPresumedLeader(voters); ; {
		if next != nil {
			if last = attempt(next); last.isFinal() {
				return last, true
			}
			tried = append(tried, next.address)
			isReachable = isReachable || liveness.IsResponse(last.err) && slices.Contains(voters, next.address)
			if ctx.Err() != nil {
				return last, true
			}
		}
		address, ok := findUntried(tried, []string{link.GetRedirect(last.err)}, voters, coordinators)
		if !ok {
			if last.err == nil {
				last.err = errNoMember
			}
			return last, isReachable
		}
		next = g.client.getMember(address)
	}
}

// errNoMember is not final, so the round continues.
var errNoMember = link.Errorf(link.CodeNotLeader, "no member is responsive")

func findUntried(tried []string, addressLists ...[]string) (string, bool) {
	for _, addresses := range addressLists {
		for _, address := range addresses {
			if address != "" && !slices.Contains(tried, address) {
				return address, true
			}
		}
	}
	return "", false
}

// callMember records m as the leader if its result is final, unless another call has recorded one meanwhile.
func (g *group) callMember(m *member, call func() (link.Response, error)) (r result) {
	presumed := g.leader.Load()
	if r.response, r.err = call(); r.isFinal() && presumed != m {
		g.leader.CompareAndSwap(presumed, m)
	}
	return r
}

// callWithHedge calls primary and, while primary is unresponsive, the other members too. The first final result
// wins. The primary call is never cancelled on suspicion alone, so a slow leader does not execute it twice.
func (g *group) callWithHedge(ctx context.Context, primary *member, request link.Request) result {
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	hedgeResult := make(chan result, 1)
	stop := primary.AfterStall(func() {
		hedgeResult <- g.runHedge(callCtx, primary, request)
		cancel()
	})
	r := g.callMember(primary, func() (link.Response, error) { return primary.Call(callCtx, request) })
	if stop() {
		return r
	}
	cancel()
	if hedged := <-hedgeResult; !r.isFinal() && hedged.isFinal() {
		return hedged
	}
	return r
}

// runHedge polls the responsive members other than primary until one returns a final result or ctx ends. They
// forward the call to an unresponsive leader, unless that is primary, which may be executing it.
func (g *group) runHedge(ctx context.Context, primary *member, request link.Request) result {
	attempt := func(m *member) result {
		if m == primary || !m.IsResponsive() {
			return result{err: errNoMember}
		}
		r := g.callMember(m, func() (link.Response, error) { return m.CallUntilStall(ctx, request) })
		if address := link.GetRedirect(r.err); !r.isFinal() && address != "" && address != primary.address && !g.client.getMember(address).IsResponsive() {
			if forwarded := g.callThroughFollower(ctx, m.CallUntilStall, address, request); forwarded.isFinal() {
				return forwarded
			}
		}
		return r
	}
	for round := 0; ; round++ {
		if !primary.IsResponsive() {
			if last, _ := g.runRound(ctx, round, attempt); last.isFinal() {
				return last
			}
		}
		if !syncutil.Sleep(ctx, computeRetryDelay(round)) {
			return result{err: ctx.Err()}
		}
	}
}
