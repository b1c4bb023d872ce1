package coordinator

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	membershipInterval = 100 * time.Millisecond
	readinessTimeout   = 500 * time.Millisecond
	// A leader yields to a voter that has reached more gateways throughout isolationTimeout and a heartbeat interval, by
	// which the watches of one gateway can differ. So a gateway that stops or returns moves no leadership.
	isolationTimeout = 3 * time.Second
)

// countWindow has the samples of a count in a recent period.
type countWindow struct {
	times  []time.Time
	counts []uint32
}

// addSample returns the least and the greatest count since the last sample that is older than period.
func (w *countWindow) addSample(count uint32, period time.Duration) (least, greatest uint32) {
	w.times, w.counts = append(w.times, time.Now()), append(w.counts, count)
	for len(w.times) > 1 && time.Since(w.times[1]) > period {
		w.times, w.counts = w.times[1:], w.counts[1:]
	}
	return slices.Min(w.counts), slices.Max(w.counts)
}

// applyMemberships gives each replica its intended membership until ctx ends. A coordinator that is still replaying uptime
// history, is cut off from gateways, or would wait for the peers' positions, cannot serve as leader, so it is not preferred as one.
func (c *coordinator) applyMemberships(ctx context.Context) error {
	var lostGateways countWindow
	var pacer transferPacer
	// permittedIDs are the groups that may leave this coordinator although it can lead them.
	var permittedIDs []uint32
	for syncutil.Sleep(ctx, syncutil.GetTimeToTick(membershipInterval)) {
		_, root := c.getConfirmedRoot()
		ownCount, reportedCount := lostGateways.addSample(c.view.CountLostGateways(), isolationTimeout+root.Directory.GetSettings().GetHeartbeatInterval())
		c.unreachedGatewayCount.Store(reportedCount)
		statuses := map[string]*wire.CoordinatorStatus{c.config.AdvertiseAddress: {HasPeerTable: c.getPeerTable() != nil, UnreachedGatewayCount: &ownCount}}
		var waitingIDs []uint32
		for _, group := range c.host.ListGroups() {
			if int(group.ID()) >= len(root.Directory.GetGroups()) {
				continue
			}
			// The directory names the former coordinators until holdfast restore has replaced them.
			if group.GetStatus().IsRestored && !slices.Contains(root.Directory.ListCoordinators(), c.config.AdvertiseAddress) {
				continue
			}
			members := root.Directory.Groups[group.ID()]
			// getUnreachedCount returns math.MaxUint32 for a coordinator that cannot lead at all.
			getUnreachedCount := func(address string) uint32 {
				// Only a leader acts on the preference, so only a leader asks.
				if _, isKnown := statuses[address]; !isKnown && group.GetStatus().IsLeader {
					statuses[address] = c.askForStatus(ctx, address)
				}
				if status := statuses[address]; canLead(status) {
					return status.GetUnreachedGatewayCount()
				}
				return math.MaxUint32
			}
			leastCount := getUnreachedCount(c.config.AdvertiseAddress)
			for _, address := range members.Voters {
				if leastCount > 0 {
					leastCount = min(leastCount, getUnreachedCount(address))
				}
			}
			isReady := func(address string) bool { return getUnreachedCount(address) <= min(leastCount, math.MaxUint32-1) }
			voters := preferReady(members.Voters, c.config.AdvertiseAddress, isReady)
			if index := slices.Index(voters, c.config.AdvertiseAddress); index > 0 && isReady(c.config.AdvertiseAddress) && group.GetStatus().IsLeader {
				if waitingIDs = append(waitingIDs, group.ID()); !slices.Contains(permittedIDs, group.ID()) {
					voters = slices.Concat(voters[index:], voters[:index])
				}
			}
			group.SetMembers(voters, members.Learners)
		}
		permittedIDs = pacer.selectGroups(waitingIDs, time.Now(), c.view.CountReachablePeers)
	}
	return nil
}

// canLead takes nil for a coordinator that does not answer.
func canLead(status *wire.CoordinatorStatus) bool {
	return status.GetHasPeerTable() && !status.AwaitsPositions
}

// askForStatus returns nil for a coordinator that does not answer.
func (c *coordinator) askForStatus(ctx context.Context, address string) *wire.CoordinatorStatus {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	status, err := wire.GetCoordinatorStatus.Call(ctx, c.pool.Get(address), &wire.Empty{})
	if err != nil {
		return nil
	}
	return status
}

// preferReady moves the preferred leader to the front: the first voter if it is ready, else this coordinator, which
// avoids a transfer, else any other that is ready. It checks no more voters than it must.
func preferReady(voters []string, ownAddress string, isReady func(address string) bool) []string {
	for _, address := range slices.Concat([]string{voters[0], ownAddress}, voters) {
		if index := slices.Index(voters, address); index >= 0 && isReady(address) {
			return slices.Concat(voters[index:], voters[:index])
		}
	}
	return voters
}
