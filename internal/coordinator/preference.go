package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/syncutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	steerInterval    = 100 * time.Millisecond
	readinessTimeout = 500 * time.Millisecond
)

// steerGroups gives each replica its intended membership until ctx ends. A coordinator that is still replaying uptime
// history cannot serve as leader, so it is not preferred as one.
func (c *coordinator) steerGroups(ctx context.Context) error {
	for syncutil.Sleep(ctx, steerInterval) {
		_, root := c.getRoot()
		isReady := map[string]bool{c.config.AdvertiseAddress: c.getRoster() != nil}
		for _, group := range c.host.ListGroups() {
			if int(group.ID()) >= len(root.Directory.GetGroups()) {
				continue
			}
			members := root.Directory.Groups[group.ID()]
			if group.GetStatus().IsLeader && !isReady[members.Voters[0]] {
				c.checkReadiness(ctx, members.Voters, isReady)
			}
			group.SetMembers(preferReady(members.Voters, c.config.AdvertiseAddress, isReady), members.Learners)
		}
	}
	return nil
}

// checkReadiness asks the coordinators that isReady lacks whether they have a roster.
func (c *coordinator) checkReadiness(ctx context.Context, addresses []string, isReady map[string]bool) {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	statuses := make([]*wire.CoordinatorStatus, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		if _, isKnown := isReady[address]; !isKnown {
			// A coordinator that does not answer is not ready.
			calls.Go(func() { statuses[index], _ = wire.GetCoordinatorStatus.Call(ctx, c.pool.Get(address), &wire.Empty{}) })
		}
	}
	calls.Wait()
	for index, address := range addresses {
		isReady[address] = isReady[address] || statuses[index].GetHasRoster()
	}
}

// preferReady moves the preferred leader to the front: the first voter if it is ready, else this coordinator, which
// avoids a transfer, else any other that is ready.
func preferReady(voters []string, ownAddress string, isReady map[string]bool) []string {
	for _, address := range slices.Concat([]string{voters[0], ownAddress}, voters) {
		if index := slices.Index(voters, address); index >= 0 && isReady[address] {
			return slices.Concat(voters[index:], voters[:index])
		}
	}
	return voters
}
