package peertable

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// recordInterval is the policy time between observations, bounded in real time by the two values below.
	recordInterval    = time.Minute
	minRecordInterval = 100 * time.Millisecond
	maxRecordInterval = 5 * time.Second
	// checkpointInterval is the policy time between observations of every peer, which let older history be pruned.
	checkpointInterval = 24 * time.Hour
	// maxPeersPerObservation keeps a Raft entry under about a megabyte.
	maxPeersPerObservation = 4096
)

// Record passes the peer table's changes to commit as observations, until ctx ends or commit fails.
// lastObservation is the end of the stored history; the time since then is recorded as unknown.
func (r *PeerTable) Record(ctx context.Context, lastObservation time.Duration, commit func(*wire.Observation) error) error {
	changes, cancel := r.Subscribe()
	defer cancel()
	recorder := recorder{commit: commit, specs: map[uint64]*wire.PeerSpec{}}
	unobserved := changes.Take()
	for peerID, peer := range unobserved {
		unobserved[peerID] = &Peer{ID: peerID, Spec: peer.Spec, State: policy.StateUnknown}
	}
	if err := recorder.record(lastObservation, unobserved, nil); err != nil {
		return err
	}
	// The history is stored in time order, and the previous leader's clock may have been ahead of this one.
	var clockOffset time.Duration
	r.Read(func(table *Table) { clockOffset = max(0, lastObservation-table.Now) })
	for nextCheckpoint := time.Duration(0); ; {
		var now time.Duration
		var peers map[uint64]*Peer
		var labels labelsByPeer
		r.Read(func(table *Table) {
			if now = table.Now; now >= nextCheckpoint {
				nextCheckpoint, labels = now+checkpointInterval, table.listLearnedLabels()
				for _, peer := range table.sharedRows {
					changes.Put(peer.ID, peer)
				}
			}
			peers, recorder.expiryDelay = changes.Take(), table.Population.GetExpiryDelay()
		})
		if err := recorder.record(now+clockOffset, peers, labels); err != nil {
			return err
		}
		if !syncutil.Sleep(ctx, max(minRecordInterval, r.ConvertToRealTime(recordInterval, maxRecordInterval))) {
			return ctx.Err()
		}
	}
}

type recorder struct {
	commit func(*wire.Observation) error
	// specs holds the declarations that were already committed.
	specs map[uint64]*wire.PeerSpec
	// expiryDelay is that of the next observation.
	expiryDelay time.Duration
}

// record commits the states of peers, and their labels unless those are nil.
// It commits an empty observation too, which extends the observed time.
func (r *recorder) record(now time.Duration, peers map[uint64]*Peer, labels labelsByPeer) error {
	observation, peerCount := &wire.Observation{PolicyMs: now.Milliseconds(), ExpiryDelayMs: r.expiryDelay.Milliseconds()}, 0
	for _, peer := range peers {
		if peer.Spec != r.specs[peer.ID] {
			r.specs[peer.ID] = peer.Spec
			observation.Peers = append(observation.Peers, &wire.PeerRecord{PeerId: peer.ID, Spec: peer.Spec})
		}
		switch peer.State {
		case policy.StateOnline:
			observation.OnlinePeerIds = append(observation.OnlinePeerIds, peer.ID)
		case policy.StateUnknown:
			observation.UnknownPeerIds = append(observation.UnknownPeerIds, peer.ID)
		case policy.StateDeparted, policy.StateExpired:
			observation.OfflinePeerIds = append(observation.OfflinePeerIds, peer.ID)
		}
		if peerCount++; peerCount%maxPeersPerObservation == 0 {
			if err := r.commit(labels.addToObservation(observation)); err != nil {
				return err
			}
			observation = &wire.Observation{PolicyMs: now.Milliseconds()}
		}
	}
	return r.commit(labels.addToObservation(observation))
}
