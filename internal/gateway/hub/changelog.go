package hub

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// changeLogCapacity is the number of changes by which a watcher may lag before it gets a snapshot.
	changeLogCapacity = 1 << 14
	// batchDelay lets changes accumulate before a watch is answered.
	batchDelay = 20 * time.Millisecond
	// maxDepartures is the number of departed peers that are remembered at least; twice as many are at most.
	maxDepartures = 1 << 18
)

// changeLog is the set of online peers and a ring of its latest changes.
type changeLog struct {
	mutex       sync.RWMutex
	incarnation uint64
	isSettled   bool
	online      map[uint64]*wire.PeerPresence
	// departures holds when peers were last online. When it is full, it replaces olderDepartures.
	departures, olderDepartures map[uint64]time.Time
	// cursor counts the changes. Change i is entries[i%len(entries)]: a peer's presence, or nil for settling.
	cursor  uint64
	entries []*wire.PeerPresence
	// changed is closed and replaced by every change.
	changed chan struct{}
}

func newChangeLog(capacity int) *changeLog {
	log := &changeLog{
		online:     make(map[uint64]*wire.PeerPresence),
		departures: make(map[uint64]time.Time),
		entries:    make([]*wire.PeerPresence, capacity),
		changed:    make(chan struct{}),
	}
	log.startIncarnation()
	return log
}

func (l *changeLog) startIncarnation() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.incarnation, l.isSettled = rand.Uint64()|1, false
	l.appendEntry(nil)
}

func (l *changeLog) markSettled() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isSettled {
		l.isSettled = true
		l.appendEntry(nil)
	}
}

func (l *changeLog) append(presence *wire.PeerPresence) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case presence.Online:
		l.online[presence.PeerId] = presence
		l.appendEntry(presence)
	case l.online[presence.PeerId] != nil:
		delete(l.online, presence.PeerId)
		if len(l.departures) >= maxDepartures {
			l.olderDepartures, l.departures = l.departures, make(map[uint64]time.Time)
		}
		l.departures[presence.PeerId] = time.Now()
		l.appendEntry(&wire.PeerPresence{PeerId: presence.PeerId})
	}
}

func (l *changeLog) appendEntry(presence *wire.PeerPresence) {
	l.entries[l.cursor%uint64(len(l.entries))] = presence
	l.cursor++
	close(l.changed)
	l.changed = make(chan struct{})
}

func (l *changeLog) countOnlinePeers() int {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return len(l.online)
}

// getChangeSignal returns a channel that the next change closes, or nil when the watcher is not up to date.
func (l *changeLog) getChangeSignal(request *wire.WatchPresenceRequest) <-chan struct{} {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if request.Incarnation != l.incarnation || request.Cursor != l.cursor {
		return nil
	}
	return l.changed
}

// readChanges returns the last change of each peer since the request's cursor, or a snapshot if the ring lacks some.
func (l *changeLog) readChanges(request *wire.WatchPresenceRequest) *wire.WatchPresenceResponse {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	response := &wire.WatchPresenceResponse{Incarnation: l.incarnation, Cursor: l.cursor, Settled: l.isSettled}
	capacity := uint64(len(l.entries))
	if request.Incarnation != l.incarnation || request.Cursor > l.cursor || l.cursor-request.Cursor > capacity {
		response.Snapshot = true
		response.Peers = make([]*wire.PeerPresence, 0, len(l.online))
		for _, presence := range l.online {
			response.Peers = append(response.Peers, presence)
		}
		return response
	}
	isListed := make(map[uint64]bool)
	for cursor := l.cursor; cursor > request.Cursor; cursor-- {
		if presence := l.entries[(cursor-1)%capacity]; presence != nil && !isListed[presence.PeerId] {
			isListed[presence.PeerId] = true
			response.Peers = append(response.Peers, presence)
		}
	}
	return response
}

// getLastSeen serves GetLastSeen.
func (l *changeLog) getLastSeen(_ context.Context, request *wire.LastSeenRequest) (*wire.LastSeenResponse, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	response := &wire.LastSeenResponse{AbsencesMs: map[uint64]int64{}}
	for _, peerID := range request.PeerIds {
		departedAt, hasDeparted := l.departures[peerID]
		if !hasDeparted {
			departedAt, hasDeparted = l.olderDepartures[peerID]
		}
		if l.online[peerID] != nil {
			response.AbsencesMs[peerID] = 0
		} else if hasDeparted {
			response.AbsencesMs[peerID] = time.Since(departedAt).Milliseconds()
		}
	}
	return response, nil
}

// watchPresence serves WatchPresence.
func (h *Hub) watchPresence(ctx context.Context, request *wire.WatchPresenceRequest) (*wire.WatchPresenceResponse, error) {
	if changed := h.log.getChangeSignal(request); changed != nil {
		maxWait := time.Second
		if settings := h.settings.Load(); settings != nil {
			maxWait = settings.heartbeatInterval
		}
		timer := time.NewTimer(maxWait)
		defer timer.Stop()
		select {
		case <-changed:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	if request.Incarnation != 0 && !syncutil.Sleep(ctx, batchDelay) {
		return nil, ctx.Err()
	}
	// A gateway that has just resumed must not repeat that it is settled.
	h.mutex.Lock()
	if h.serveCtx != nil && h.serveCtx.Err() == nil {
		h.checkSuspension(time.Now())
	}
	h.mutex.Unlock()
	// The directory may have changed during the wait.
	if settings := h.settings.Load(); settings != nil {
		if err := checkWatchingCoordinator(request.Coordinator, settings.directory); err != nil {
			return nil, err
		}
	}
	return h.log.readChanges(request), nil
}

// checkWatchingCoordinator fails if directory is later than the coordinator's, and excludes it. Such a coordinator can
// lead outdated shards from an old disk. On the peers it would overwrite its successor's positions with those of a
// history that no client has seen. coordinator may be nil.
func checkWatchingCoordinator(coordinator *wire.WatchingCoordinator, directory *wire.Directory) error {
	switch {
	case coordinator == nil:
	case coordinator.Epoch != directory.Epoch:
		if coordinator.EpochTimeMs < directory.EpochTimeMs {
			return link.Errorf(link.CodeConflict, "coordinator %s has epoch %d, which a restore replaced with epoch %d",
				coordinator.Address, coordinator.Epoch, directory.Epoch)
		}
	case coordinator.DirectoryVersion < directory.Version && !slices.Contains(directory.ListCoordinators(), coordinator.Address):
		return link.Errorf(link.CodeConflict, "coordinator %s has directory version %d, and version %d no longer lists it",
			coordinator.Address, coordinator.DirectoryVersion, directory.Version)
	}
	return nil
}
