package shardleader

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
)

// maxLoadingDelay bounds the time for which a new leader's requests wait for maintenance, which takes 20 µs for each volume.
// Until that is done, the few new volumes are placed with part of the peers' loads.
const maxLoadingDelay = 100 * time.Millisecond

// startLoading runs watchChanges in a goroutine, and returns a channel that is closed after it.
func (m *maintenance) startLoading() <-chan struct{} {
	// Requests rely on a row for every holder.
	for _, peerID := range m.listHoldersWithoutRow() {
		m.PeerTable.AddPeer(peerID)
	}
	isLoaded := make(chan struct{})
	go func() {
		defer close(isLoaded)
		m.Logger.Debug("loading the volumes")
		m.watchChanges()
	}()
	select {
	case <-isLoaded:
	case <-time.After(maxLoadingDelay):
	}
	return isLoaded
}

func (m *maintenance) listHoldersWithoutRow() (peerIDs []uint64) {
	hasRow := map[uint64]bool{}
	m.PeerTable.Read(func(table *peertable.Table) {
		for index := range table.Peers {
			hasRow[table.Peers[index].ID] = true
		}
	})
	m.Shard.VisitHolders(func(peerID uint64) {
		if !hasRow[peerID] {
			hasRow[peerID], peerIDs = true, append(peerIDs, peerID)
		}
	})
	return peerIDs
}
