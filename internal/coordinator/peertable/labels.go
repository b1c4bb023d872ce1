package peertable

import (
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// labelsByPeer holds learned labels by peer ID. Each checkpoint repeats them, so they outlast the observations of their outages.
type labelsByPeer map[uint64][]policy.LearnedLabel

func (t *Table) listLearnedLabels() labelsByPeer {
	labels := labelsByPeer{}
	for _, peer := range t.Peers {
		labels[peer.ID] = t.Population.ListLearnedLabels(peer.Index)
	}
	return labels
}

func listObservedPeers(observation *wire.Observation) []uint64 {
	return slices.Concat(observation.OnlinePeerIds, observation.OfflinePeerIds, observation.UnknownPeerIds)
}

// addToObservation adds the labels of the observed peers, unless l is nil.
func (l labelsByPeer) addToObservation(observation *wire.Observation) *wire.Observation {
	observation.HasLearnedLabels = l != nil
	records := map[policy.LearnedLabel]*wire.LearnedLabel{}
	for _, peerID := range listObservedPeers(observation) {
		for _, label := range l[peerID] {
			if records[label] == nil {
				records[label] = &wire.LearnedLabel{Kind: uint32(label.Kind), Name: label.Name, PolicyMs: label.Time.Milliseconds()}
				observation.LearnedLabels = append(observation.LearnedLabels, records[label])
			}
			records[label].PeerIds = append(records[label].PeerIds, peerID)
		}
	}
	return observation
}

// MergeLabels gives the table what a replay of the history has learned. The table may have missed an outage, or a part of one.
func (r *PeerTable) MergeLabels(history History) error {
	recorded, err := history.replayToEnd()
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.mergeRecordedPeers(&recorded.table)
	return nil
}

// mergeRecordedPeers adds the peers and declarations that the table lacks, and merges all learned labels. It requires mutex.
func (r *PeerTable) mergeRecordedPeers(recorded *Table) {
	for _, peer := range recorded.Peers {
		if own := r.table.Find(peer.ID); own.Index < 0 || own.Spec == nil && peer.Spec != nil {
			r.publish(r.putPeer(peer.ID, peer.Spec))
			r.refresh(peer.ID, false)
		}
		r.table.Population.MergeLearnedLabels(r.table.indexes[peer.ID], recorded.Population.ListLearnedLabels(peer.Index))
	}
}

// restoreLearnedLabels merges the labels that were recorded with the observed peers, which must be in the table.
func (t *Table) restoreLearnedLabels(observation *wire.Observation) {
	if !observation.HasLearnedLabels {
		return
	}
	labels := labelsByPeer{}
	for _, record := range observation.LearnedLabels {
		label := policy.LearnedLabel{Kind: policy.LabelKind(record.Kind), Name: record.Name, Time: time.Duration(record.PolicyMs) * time.Millisecond}
		for _, peerID := range record.PeerIds {
			labels[peerID] = append(labels[peerID], label)
		}
	}
	for _, peerID := range listObservedPeers(observation) {
		t.Population.MergeLearnedLabels(t.indexes[peerID], labels[peerID])
	}
}
