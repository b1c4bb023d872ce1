package replay

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	observationInterval = time.Minute
	// maxObservationPeers and maxImportBytes keep each request under ImportHistory's limit of 1 MiB.
	maxObservationPeers = 1000
	maxImportBytes      = 512 << 10
)

// computePolicyOrigin returns the policy time of trace time 0: the first Monday 00:00 UTC after now.
// It is in the future so that the history follows anything that the cluster observed before its clock was set.
func computePolicyOrigin(now time.Time) time.Time {
	origin := now.UTC().Truncate(day).Add(day)
	for origin.Weekday() != time.Monday {
		origin = origin.Add(day)
	}
	return origin
}

// buildHistory returns what an observer that polls every observationInterval records up to the window's start.
// peerIDs is parallel to p.peers. A peer is first mentioned when it is first seen online.
func (p *plan) buildHistory(origin time.Time, peerIDs []uint64) []*wire.Observation {
	type change struct {
		peerIndex       int
		online, isFirst bool
	}
	computePollIndex := func(traceTime time.Duration) int {
		return int((traceTime + observationInterval - 1) / observationInterval)
	}
	changesByPoll := make([][]change, computePollIndex(p.start)+1)
	for peerIndex, peer := range p.peers {
		isFirst := true
		for _, session := range peer.history {
			startPoll, endPoll := computePollIndex(session.Start), computePollIndex(session.End)
			hasEnded := session.End <= p.start
			if hasEnded && startPoll == endPoll {
				continue
			}
			changes := changesByPoll[startPoll]
			if last := len(changes) - 1; last >= 0 && changes[last].peerIndex == peerIndex {
				changesByPoll[startPoll] = changes[:last] // The absence fell between two polls.
			} else {
				changesByPoll[startPoll] = append(changes, change{peerIndex: peerIndex, online: true, isFirst: isFirst})
			}
			isFirst = false
			if hasEnded {
				changesByPoll[endPoll] = append(changesByPoll[endPoll], change{peerIndex: peerIndex})
			}
		}
	}
	var observations []*wire.Observation
	for pollIndex, changes := range changesByPoll {
		policyTime := origin.Add(min(time.Duration(pollIndex)*observationInterval, p.start))
		observation := &wire.Observation{PolicyMs: policyTime.UnixMilli()}
		for index, c := range changes {
			if index > 0 && index%maxObservationPeers == 0 {
				observations = append(observations, observation)
				observation = &wire.Observation{PolicyMs: policyTime.UnixMilli()}
			}
			peerID := peerIDs[c.peerIndex]
			if c.isFirst {
				observation.Peers = append(observation.Peers, &wire.PeerRecord{PeerId: peerID, Spec: p.peers[c.peerIndex].spec})
			}
			if c.online {
				observation.OnlinePeerIds = append(observation.OnlinePeerIds, peerID)
			} else {
				observation.OfflinePeerIds = append(observation.OfflinePeerIds, peerID)
			}
		}
		observations = append(observations, observation)
	}
	return observations
}

// splitHistory returns at least one request; the last is marked.
func splitHistory(observations []*wire.Observation) []*wire.ImportHistoryRequest {
	const fieldOverheadBytes = 8
	request, requestBytes := &wire.ImportHistoryRequest{}, 0
	requests := []*wire.ImportHistoryRequest{request}
	for _, observation := range observations {
		size := proto.Size(observation) + fieldOverheadBytes
		if requestBytes > 0 && requestBytes+size > maxImportBytes {
			request, requestBytes = &wire.ImportHistoryRequest{}, 0
			requests = append(requests, request)
		}
		request.Observations = append(request.Observations, observation)
		requestBytes += size
	}
	request.Last = true
	return requests
}
