package gateway

import (
	"maps"
	"sync"
	"time"
)

// maxLatePeers bounds the list that each upload sends to its leader.
const maxLatePeers = 64

// latePeerSet holds the peers that have not answered a probe. Heartbeats need several intervals to find out, and until
// then every file that is written to such a peer's volume has to be completed later from other holders' uplinks.
type latePeerSet struct {
	mutex sync.Mutex
	peers map[uint64]*peerState
}

func (s *latePeerSet) addPeer(peer *peerState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.peers == nil {
		s.peers = map[uint64]*peerState{}
	}
	s.peers[peer.id] = peer
}

// listLatePeers returns the IDs of peers that are silent although they are reported online.
func (s *latePeerSet) listLatePeers(now time.Time) (peerIDs []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.peers, func(_ uint64, peer *peerState) bool {
		silence := peer.getSilence(now)
		if silence > peer.scheduler.getProbeDelay() && len(peerIDs) < maxLatePeers {
			peerIDs = append(peerIDs, peer.id)
		}
		return silence == 0 || silence > probeTimeout+reprobeInterval || peer.isOffline()
	})
	return peerIDs
}
