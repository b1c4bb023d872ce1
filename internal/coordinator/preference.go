package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/syncutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	membershipInterval = 100 * time.Millisecond
	readinessTimeout   = 500 * time.Millisecond
	// A coordinator that has reached no gateway for isolationTimeout yields to one that has reached them for as long.
	// So gateways that all stop and return move no leadership.
	isolationTimeout = 3 * time.Second
)

// applyMemberships gives each replica its intended membership until ctx ends. A coordinator that is still replaying uptime
// history, or reaches no gateway, cannot serve as leader, so it is not preferred as one.
func (c *coordinator) applyMemberships(ctx context.Context) error {
	for contactTime := time.Now(); syncutil.Sleep(ctx, syncutil.GetTimeToTick(membershipInterval)); {
		if now := time.Now(); c.view.IsIsolated() {
			c.isolationTime.Store(&now)
		} else {
			contactTime = now
		}
		_, root := c.getConfirmedRoot()
		statuses := map[string]*wire.CoordinatorStatus{
			c.config.AdvertiseAddress: {HasRoster: c.getRoster() != nil, WasIsolated: time.Since(contactTime) > isolationTimeout},
		}
		for _, group := range c.host.ListGroups() {
			if int(group.ID()) >= len(root.Directory.GetGroups()) {
				continue
			}
			members := root.Directory.Groups[group.ID()]
			hasRoster := func(address string) bool {
				// Only a leader acts on the preference, so only a leader asks.
				if _, isKnown := statuses[address]; !isKnown && group.GetStatus().IsLeader {
					statuses[address] = c.askForStatus(ctx, address)
				}
				return statuses[address].GetHasRoster()
			}
			isReady := func(address string) bool { return hasRoster(address) && !statuses[address].WasIsolated }
			if !isReady(c.config.AdvertiseAddress) && !slices.ContainsFunc(members.Voters, isReady) {
				isReady = hasRoster
			}
			group.SetMembers(preferReady(members.Voters, c.config.AdvertiseAddress, isReady), members.Learners)
		}
	}
	return nil
}

func (c *coordinator) wasIsolated() bool {
	isolationTime := c.isolationTime.Load()
	return isolationTime != nil && time.Since(*isolationTime) < isolationTimeout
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
