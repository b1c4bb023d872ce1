package hub

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxDataLinks bounds the memory of data links. They also get at most half of the file descriptors that sessions leave.
	maxDataLinks = 100_000
	// A sweep frees 1/evictionDivisor of the limit, from links that have been idle for minEvictionIdleTime.
	evictionDivisor     = 16
	minEvictionIdleTime = 5 * time.Second
	// Sweeps are minSweepInterval apart near the limit, and otherwise maxSweepInterval.
	minSweepInterval = 500 * time.Millisecond
	maxSweepInterval = 10 * time.Second
)

// dataLinkTable holds the connections that peers have dialed at this gateway's request. They have no heartbeats and
// are not part of presence. See journal/gateway-topology.md.
type dataLinkTable struct {
	links sync.Map // peer ID to *peerConn
	// nearlyFull is signalled when a sweep must evict links.
	nearlyFull chan struct{}

	// mutex orders the changes of links, and guards the fields below.
	mutex                             sync.Mutex
	linkCount, limit, descriptorLimit int
	// smallCallCounts has the number of small calls to each peer without a link, since countsClearedAt.
	smallCallCounts map[uint64]int
	countsClearedAt time.Time
	// dials has each peer's dial that is in progress, or that failed and must not be repeated yet.
	dials map[uint64]*dial
	// ctx is that of Serve, and nil before it.
	ctx   context.Context
	tasks sync.WaitGroup
}

func newDataLinkTable() *dataLinkTable {
	t := &dataLinkTable{nearlyFull: make(chan struct{}, 1), dials: map[uint64]*dial{}, smallCallCounts: map[uint64]int{}}
	t.descriptorLimit, t.countsClearedAt = int(min(fsutil.GetDescriptorLimit(), 2*maxDataLinks+maxSessions)), time.Now()
	t.setSessionCount(0)
	return t
}

func (t *dataLinkTable) setSessionCount(sessionCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.limit = min(max(t.descriptorLimit-sessionCount, 0)/2, maxDataLinks)
}

func (t *dataLinkTable) getLink(peerID uint64) *peerConn {
	value, _ := t.links.Load(peerID)
	if l, ok := value.(*peerConn); ok && l.conn.Err() == nil {
		return l
	}
	return nil
}

func (t *dataLinkTable) iterateLinks(yield func(*peerConn) bool) {
	t.links.Range(func(_, value any) bool { return yield(value.(*peerConn)) })
}

// closeLink makes the link's calls in progress continue on another route.
func (t *dataLinkTable) closeLink(l *peerConn) {
	t.mutex.Lock()
	if t.links.CompareAndDelete(l.principal.PeerID, l) {
		t.linkCount--
	}
	t.mutex.Unlock()
	_ = l.conn.Close()
}

// admitDataLink serves OpenDataLink. Only the process that holds the peer's home links can know the link's ID.
func (p *peerHandler) admitDataLink(ctx context.Context, request *wire.OpenDataLinkRequest) (*wire.Empty, error) {
	h, t, peerID := p.hub, p.hub.dataLinks, p.principal.PeerID
	_, details := h.GetPeer(peerID)
	l := newPeerConn(link.GetConn(ctx), p.principal, request.BootId, details.GetSpec())
	l.route = h.view.NewDirectRoute(peerID, l, func() {
		h.metrics.stalledDataLinks.Inc()
		t.closeLink(l)
	})

	t.mutex.Lock()
	defer t.mutex.Unlock()
	pending := t.dials[peerID]
	if pending == nil || pending.linkID != request.LinkId {
		return nil, link.Errorf(link.CodeDenied, "link_id %016x was not requested from peer %016x", request.LinkId, peerID)
	}
	// Checked under the mutex, so that SetDirectory either sees the link or is seen here.
	if err := h.settings.Load().checkRevocation(peerID, p.principal.InvitationID); err != nil {
		return nil, err
	}
	if _, replacesClosedLink := t.links.Load(peerID); !replacesClosedLink {
		if t.linkCount >= t.limit {
			return nil, link.Errorf(link.CodeDenied, "gateway %s has its limit of %d data links", h.config.AdvertiseAddress, t.limit)
		}
		t.linkCount++
	}
	t.links.Store(peerID, l)
	delete(t.dials, peerID)
	pending.endWait()
	h.metrics.dials.WithLabelValues("linked").Inc()
	if t.linkCount >= t.limit-t.limit/(2*evictionDivisor) {
		syncutil.Notify(t.nearlyFull)
	}
	return nil, nil
}

// closeRevokedDataLinks must follow the publication of current.
func (h *Hub) closeRevokedDataLinks(current *settings) {
	t := h.dataLinks
	t.mutex.Lock()
	links := slices.Collect(t.iterateLinks)
	t.mutex.Unlock()
	for _, l := range links {
		if current.checkRevocation(l.principal.PeerID, l.principal.InvitationID) != nil {
			t.closeLink(l)
		}
	}
}

// closeObsoleteDataLink closes the link of a peer that has departed or restarted. A peer whose home gateways have
// failed is Unknown, and keeps its link.
func (h *Hub) closeObsoleteDataLink(peerID uint64) {
	l := h.dataLinks.getLink(peerID)
	if l == nil {
		return
	}
	if state, details := h.GetPeer(peerID); state == presence.Offline || state == presence.Online && details.BootId != l.bootID {
		h.dataLinks.closeLink(l)
	}
}

// setContext allows dials until ctx ends.
func (t *dataLinkTable) setContext(ctx context.Context) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ctx = ctx
}

// maintainDataLinks sweeps the table until ctx ends, and then waits for the dials in progress.
func (h *Hub) maintainDataLinks(ctx context.Context) {
	t := h.dataLinks
	for syncutil.Sleep(ctx, minSweepInterval) {
		select {
		case <-ctx.Done():
		case <-t.nearlyFull:
		case <-time.After(maxSweepInterval - minSweepInterval):
		}
		h.mutex.Lock()
		sessionCount := h.sessionCount
		h.mutex.Unlock()
		t.setSessionCount(sessionCount)
		h.sweepDataLinks()
		h.sweepDials()
	}
	t.setContext(ctx) // Its lock orders the last dial's start before the wait.
	t.tasks.Wait()
}

// sweepDataLinks removes closed, obsolete and expired links, and the least recently used ones near the limit.
func (h *Hub) sweepDataLinks() {
	type idleLink struct {
		*peerConn
		idleTime time.Duration
	}
	t := h.dataLinks
	var open []idleLink
	for l := range t.iterateLinks {
		h.closeObsoleteDataLink(l.principal.PeerID) // A peer becomes Offline without a notification when a gateway settles.
		if idleTime := l.conn.GetIdleTime(); l.conn.Err() != nil || idleTime >= wire.DataLinkIdleTimeout {
			t.closeLink(l)
		} else {
			open = append(open, idleLink{l, idleTime})
		}
	}
	t.mutex.Lock()
	excessCount := len(open) - t.limit + max(t.limit/evictionDivisor, 1)
	t.mutex.Unlock()
	if excessCount <= 0 {
		return
	}
	slices.SortFunc(open, func(a, b idleLink) int { return cmp.Compare(b.idleTime, a.idleTime) })
	for _, l := range open[:excessCount] {
		if l.idleTime >= minEvictionIdleTime {
			t.closeLink(l.peerConn)
		}
	}
}
