package health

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
	peers map[uint64]*Peer
}

func (s *latePeerSet) addPeer(peer *Peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.peers == nil {
		s.peers = map[uint64]*Peer{}
	}
	s.peers[peer.ID] = peer
}

// ListLatePeers returns the IDs of peers that are backlogged, or silent although they are reported online.
func (t *Table) ListLatePeers(now time.Time) (peerIDs []uint64) {
	s := &t.latePeers
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.peers, func(_ uint64, peer *Peer) bool {
		silence, isBacklogged := peer.getSilence(now), peer.isBacklogged(now)
		if (isBacklogged || silence > peer.GetProbeDelay()) && len(peerIDs) < maxLatePeers {
			peerIDs = append(peerIDs, peer.ID)
		}
		return !isBacklogged && (silence == 0 || silence > probeTimeout+reprobeInterval) || peer.isOffline()
	})
	return peerIDs
}
