package consensus

import (
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

const (
	storesUnprobed    = consensuspb.StoreAccess_STORE_ACCESS_UNSPECIFIED
	storesReachable   = consensuspb.StoreAccess_STORE_ACCESS_REACHABLE
	storesUnreachable = consensuspb.StoreAccess_STORE_ACCESS_UNREACHABLE

	// storeSilenceTimeout exceeds the interval at which the replicator calls an idle store.
	storeSilenceTimeout = 1500 * time.Millisecond
	storeProbeInterval  = 500 * time.Millisecond
	// storeTransferDelay lets the leader reconnect to stores that have just restarted, so that they move no leadership.
	storeTransferDelay = time.Second
)

// storeProbe finds out whether a replica reaches a write quorum of its group's stores. A probe needs no disk, so slow stores
// move no leadership.
type storeProbe struct {
	access    consensuspb.StoreAccess
	isRunning bool
	nextTime  time.Time
}

// needsStoreProbe is false throughout a healthy group.
func (r *replica) needsStoreProbe() bool {
	if r.gate != nil {
		return !recovery.HasWriteQuorum(r.log.getLastMembership(), func(store string) bool {
			return time.Since(r.gate.progress[store].HeardAt) < storeSilenceTimeout
		})
	}
	leader := r.contacts[r.softState.Lead]
	return r.storeProbe.access == storesUnreachable || leader != nil && leader.storeAccess == storesUnreachable
}

// checkStoreAccess runs once per heartbeat.
func (r *replica) checkStoreAccess() {
	if !r.needsStoreProbe() {
		r.storeProbe.access = storesUnprobed
		return
	}
	if r.storeProbe.isRunning || time.Now().Before(r.storeProbe.nextTime) {
		return
	}
	r.storeProbe.isRunning = true
	membership := r.log.getLastMembership()
	r.goroutines.Go(func() {
		access := r.probeStores(membership)
		// An error here means that the replica has stopped.
		_ = r.callInLoop(r.ctx, func(r *replica) error {
			r.storeProbe = storeProbe{access: access, nextTime: time.Now().Add(storeProbeInterval)}
			return nil
		})
	})
}

// probeStores runs outside the Raft loop.
func (g *Group) probeStores(membership *logstorepb.Configuration) consensuspb.StoreAccess {
	var calls sync.WaitGroup
	replies := map[string]*recovery.Reply{}
	for _, address := range recovery.ListStores(membership) {
		reply := &recovery.Reply{}
		replies[address] = reply
		calls.Go(func() {
			*reply = g.makeCall(g.ctx, recovery.Call{Address: address, Report: &logstorepb.ReportRequest{GroupIds: []uint32{g.id}}})
		})
	}
	calls.Wait()
	if recovery.HasWriteQuorum(membership, func(store string) bool { return replies[store].Err == nil }) {
		return storesReachable
	}
	return storesUnreachable
}

// listVotersReachingStores returns the successors of a leader that does not reach its stores.
func (r *replica) listVotersReachingStores() (voters []string) {
	for _, address := range r.log.getRaftMembership().Voters {
		if voter := r.getContact(address); voter.storeAccess == storesReachable && time.Since(voter.storeAccessSince) > storeTransferDelay {
			voters = append(voters, address)
		}
	}
	return voters
}
