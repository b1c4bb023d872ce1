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
)

// applyMemberships gives each replica its intended membership until ctx ends. A coordinator that is still replaying uptime
// history cannot serve as leader, so it is not preferred as one.
func (c *coordinator) applyMemberships(ctx context.Context) error {
	for syncutil.Sleep(ctx, syncutil.GetTimeToTick(membershipInterval)) {
		_, root := c.getConfirmedRoot()
		readiness := map[string]bool{c.config.AdvertiseAddress: c.getRoster() != nil}
		for _, group := range c.host.ListGroups() {
			if int(group.ID()) >= len(root.Directory.GetGroups()) {
				continue
			}
			members := root.Directory.Groups[group.ID()]
			isReady := func(address string) bool {
				// Only a leader acts on the preference, so only a leader asks.
				if _, isKnown := readiness[address]; !isKnown && group.GetStatus().IsLeader {
					readiness[address] = c.checkReadiness(ctx, address)
				}
				return readiness[address]
			}
			group.SetMembers(preferReady(members.Voters, c.config.AdvertiseAddress, isReady), members.Learners)
		}
	}
	return nil
}

// checkReadiness asks a coordinator whether it has a roster. One that does not answer is not ready.
func (c *coordinator) checkReadiness(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	status, err := wire.GetCoordinatorStatus.Call(ctx, c.pool.Get(address), &wire.Empty{})
	return err == nil && status.HasRoster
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
