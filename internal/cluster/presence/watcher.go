package presence

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	watchRetryInterval = 100 * time.Millisecond
	// A watch may last one heartbeat interval plus the larger of two intervals and minWatchMargin.
	minWatchMargin = time.Second
	// snapshotTimeout applies to a lost gateway, whose snapshot may be megabytes long.
	snapshotTimeout = 30 * time.Second
)

// observation is the view's knowledge of one gateway.
type observation uint32

const (
	// observationPending lasts until the first watch succeeds or fails.
	observationPending observation = iota
	observationLost
	observationUnsettled
	observationSettled
)

// gateway is one watched gateway.
type gateway struct {
	address string
	id      owner.GatewayID
	// siteID is equal for the gateways of one site, and 0 without a site.
	siteID atomic.Uint64
	// caller bypasses monitor, which probes for as long as a call is open.
	caller       link.Caller
	monitor      *liveness.Monitor
	ownerMonitor *ownerMonitor
	// minRoundTrip is the shortest call of wire.GetLoad, or 0 before the first.
	minRoundTrip atomic.Int64
	observation  atomic.Uint32
	peerIDs      map[uint64]struct{}
	cancel       context.CancelFunc
	done         chan struct{}
	// settledTime is that of the last response in which the gateway was settled, or nil.
	settledTime atomic.Pointer[time.Time]
	// partition is nil unless peers may be cut off together with this gateway.
	partition atomic.Pointer[partition]
	// isLongLost is set once the gateway no longer explains a peer's absence. View.updateMutex guards the next four fields.
	isLongLost    atomic.Bool
	lossTime      time.Time
	unsettledTime time.Duration
	isRefusing    bool
	wasReached    bool
	// stalledRoutes maps peer IDs to the stalled *RouteMonitor through this gateway, listed or not.
	stalledRoutes sync.Map
}

func (g *gateway) getObservation() observation { return observation(g.observation.Load()) }

func (g *gateway) stopWatcher() {
	g.cancel()
	<-g.done
	g.monitor.Close()
}

func (v *View) startWatcher(address string) *gateway {
	ctx, cancel := context.WithCancel(context.Background())
	caller := v.getCaller(address)
	g := &gateway{
		address: address,
		id:      owner.ComputeGatewayID(address),
		caller:  caller,
		monitor: liveness.NewMonitor(caller),
		peerIDs: make(map[uint64]struct{}),
		cancel:  cancel,
		done:    make(chan struct{}),
	}
	g.ownerMonitor = &ownerMonitor{view: v, gateway: g, calls: map[*ownerCall]struct{}{}}
	go v.watchGateway(ctx, g)
	return g
}

func (v *View) watchGateway(ctx context.Context, g *gateway) {
	defer close(g.done)
	request := &wire.WatchPresenceRequest{}
	for {
		interval := time.Duration(v.heartbeatInterval.Load())
		timeout := interval + max(2*interval, minWatchMargin)
		// The fixed timeout of an update bounds the age of the view. A snapshot replaces nothing, so it may take any time.
		withTimeout := context.WithTimeout
		if g.getObservation() == observationLost {
			timeout, withTimeout = max(timeout, snapshotTimeout), link.WithProgressTimeout
		}
		request.Coordinator = v.coordinator.Load()
		callCtx, cancel := withTimeout(ctx, timeout)
		response, err := wire.WatchPresence.Call(callCtx, g.caller, request)
		cancel()
		if err == nil {
			next := observationUnsettled
			if response.Settled {
				next = observationSettled
			}
			v.applyUpdate(g, next, response)
			request = &wire.WatchPresenceRequest{Incarnation: response.Incarnation, Cursor: response.Cursor}
			continue
		}
		v.applyUpdate(g, observationLost, &wire.WatchPresenceResponse{Snapshot: true})
		v.noteFailure(g, errors.Is(err, syscall.ECONNREFUSED))
		g.monitor.ReportFailure()
		request = &wire.WatchPresenceRequest{}
		if !syncutil.Sleep(ctx, watchRetryInterval) {
			return
		}
	}
}

func (v *View) applyUpdate(g *gateway, next observation, response *wire.WatchPresenceResponse) {
	changedPeerIDs := v.updateLinks(g, next, response)
	if v.onChange != nil {
		for _, peerID := range changedPeerIDs {
			v.onChange(peerID)
		}
	}
}

// updateLinks applies a response and returns the IDs of the changed peers. Readers take no lock, so whatever makes a
// missing peer Unknown is stored before the links change, and whatever makes it Offline is stored after.
func (v *View) updateLinks(g *gateway, next observation, response *wire.WatchPresenceResponse) []uint64 {
	v.updateMutex.Lock()
	defer v.updateMutex.Unlock()
	v.advanceUnsettledTimes()
	previous, hadSettledLinks := g.getObservation(), v.hasSettledLinks.Load()

	changes := make(map[uint64]*wire.PeerPresence, len(response.Peers))
	if response.Snapshot {
		for peerID := range g.peerIDs {
			changes[peerID] = nil
		}
	}
	for _, presence := range response.Peers {
		changes[presence.PeerId] = presence
	}
	if v.linkCount -= len(g.peerIDs); previous == observationSettled {
		v.settledLinkCount -= len(g.peerIDs)
	}
	for peerID, presence := range changes {
		if presence.GetOnline() {
			g.peerIDs[peerID] = struct{}{}
		} else {
			delete(g.peerIDs, peerID)
		}
	}
	if v.linkCount += len(g.peerIDs); next == observationSettled {
		v.settledLinkCount += len(g.peerIDs)
		g.settledTime.Store(new(time.Now()))
	}

	if previous == observationLost && next != previous && time.Since(g.lossTime) >= maxPartitionDuration {
		g.unsettledTime = 0 // Its peers need time to return to it.
	}
	g.wasReached = g.wasReached || next != observationLost
	if next == observationLost && previous != next {
		if g.lossTime, g.isRefusing = time.Now(), false; previous != observationPending {
			v.openPartitionWindow(g)
		}
	}
	if previous == observationSettled {
		if next != previous {
			v.forgetUnconfirmedDepartures(g, next)
		}
		g.observation.Store(uint32(next))
	}
	if v.settledLinkCount == 0 {
		v.hasSettledLinks.Store(false)
	}
	v.setOverdueLinks(v.hasOverdueLinks.Load() && v.findOverdueLinks())
	changedPeerIDs := make([]uint64, 0, len(changes))
	for peerID, presence := range changes {
		links := v.getLinks(peerID)
		hadLink := len(links) > 0
		if len(links) == 1 && links[0].gateway == g && !presence.GetOnline() {
			v.addToPartitions(peerID)
		}
		if v.setLink(peerID, g, presence); len(v.getLinks(peerID)) > 0 {
			v.departures.Delete(peerID)
		} else if hadLink && !response.Snapshot && next == observationSettled {
			v.departures.Store(peerID, departure{g, time.Now()})
		}
		changedPeerIDs = append(changedPeerIDs, peerID)
	}
	if next != previous || hadSettledLinks != (v.settledLinkCount > 0) {
		// The first increment makes a GetPeer that read the old links retry. The second notifies callers.
		v.observationVersion.Add(1)
		g.observation.Store(uint32(next))
		v.hasSettledLinks.Store(v.settledLinkCount > 0)
		v.observationVersion.Add(1)
	}
	v.reviewLostGateways()
	return changedPeerIDs
}

// setLink replaces the peer's link to g, or removes it when presence is nil or offline.
func (v *View) setLink(peerID uint64, g *gateway, presence *wire.PeerPresence) {
	links := slices.Clone(v.getLinks(peerID))
	index := slices.IndexFunc(links, func(l peerLink) bool { return l.gateway == g })
	if index >= 0 && presence.GetOnline() && links[index].presence.ConnectionId == presence.ConnectionId {
		links[index].presence = presence
	} else {
		if index >= 0 {
			links = slices.Delete(links, index, index+1)
		}
		if presence.GetOnline() {
			links = append(links, peerLink{gateway: g, presence: presence, route: v.getOrCreateRelayedRoute(peerID, g)})
		}
	}
	if len(links) == 0 {
		v.links.Delete(peerID)
	} else if _, wasOnline := v.links.Swap(peerID, links); !wasOnline {
		v.arrivals.recordArrival(peerID)
	}
}
