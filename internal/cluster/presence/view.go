// Package presence merges the gateways' lists of connected peers into one view, and routes calls to peers.
//
// A peer's home gateways are its top-ranked one, and the next in another site. It is Online while any observed gateway
// lists it, and Offline only when a home gateway is observed, is settled and lacks it, or when a settled gateway has
// reported the end of its last link. Both need some settled gateway that lists a peer. Every other case is Unknown, so a failure of the archive's
// own machines never looks like a mass departure. partition.go has the rules for peers that vanish with gateways,
// and unsettled.go the limit of that time.
//
// All methods are safe for concurrent use. Reading the view takes no lock.
package presence

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// State is what is known about a peer's reachability.
type State uint8

// The states of a peer.
const (
	Unknown State = iota
	Offline
	Online
)

// String returns the state's lower-case name.
func (s State) String() string {
	switch s {
	case Unknown:
		return "unknown"
	case Offline:
		return "offline"
	case Online:
		return "online"
	}
	return fmt.Sprintf("State(%d)", uint8(s))
}

// peerLink is a peer's connection to one gateway.
type peerLink struct {
	gateway  *gateway
	presence *wire.PeerPresence
	route    *RouteMonitor
}

// View is the merged presence of every gateway.
type View struct {
	getCaller      func(address string) link.Caller
	onChange       func(peerID uint64)
	localAddress   string
	getDirectRoute DirectRouteFunc
	load           loadMonitor
	// routeProbeCount is the number of routes whose probe is unanswered.
	routeProbeCount atomic.Int64
	// ctx ends the probes of routes when the view is closed.
	ctx    context.Context
	cancel context.CancelFunc

	// links maps the ID of each online peer to an immutable []peerLink, oldest connection first.
	links    sync.Map
	arrivals arrivalLog
	// departures maps the IDs of peers without links to a departure.
	departures        sync.Map
	gateways          atomic.Pointer[[]*gateway] // sorted by address
	heartbeatInterval atomic.Int64
	coordinator       atomic.Pointer[wire.WatchingCoordinator]
	directory         atomic.Pointer[wire.Directory] // nil in a gateway's view
	// hasSettledLinks is set while a settled gateway lists a peer. Gateways that no peer reaches prove no absence.
	hasSettledLinks atomic.Bool
	// hasOverdueLinks is the same for an overdue gateway.
	hasOverdueLinks    atomic.Bool
	observationVersion atomic.Uint64

	// updateMutex serializes the watchers' updates. It guards the counts and each gateway's peerIDs.
	updateMutex                 sync.Mutex
	linkCount, settledLinkCount int
	updateTime                  time.Time

	// configurationMutex serializes SetGateways and Close.
	configurationMutex sync.Mutex
	isClosed           bool
}

// NewView returns a view without gateways. onChange, which may be nil, is called after a gateway adds, changes or
// removes a peer. It must not block, may be called concurrently, and may call the view's read methods.
func NewView(pool *link.Pool, onChange func(peerID uint64)) *View {
	return newView(pool.Get, onChange)
}

// DirectRouteFunc returns the route over a gateway's own link to a peer, or nil if there is none. isOverdue means
// that the link has missed a heartbeat.
type DirectRouteFunc func(peerID uint64) (route *RouteMonitor, isOverdue bool)

// NewGatewayView returns the view of the gateway at localAddress. It watches that gateway through localCaller, and
// calls that gateway's own peers through getDirectRoute. onChange is as in NewView.
func NewGatewayView(pool *link.Pool, localAddress string, localCaller link.Caller, getDirectRoute DirectRouteFunc, onChange func(peerID uint64)) *View {
	view := newView(func(address string) link.Caller {
		if address == localAddress {
			return localCaller
		}
		return pool.Get(address)
	}, onChange)
	view.localAddress, view.getDirectRoute = localAddress, getDirectRoute
	return view
}

func newView(getCaller func(address string) link.Caller, onChange func(peerID uint64)) *View {
	view := &View{getCaller: getCaller, onChange: onChange}
	view.getDirectRoute = func(uint64) (*RouteMonitor, bool) { return nil, false }
	view.ctx, view.cancel = context.WithCancel(context.Background())
	view.load.wake = make(chan struct{}, 1)
	view.gateways.Store(new([]*gateway))
	return view
}

// SetCoordinator makes each later watch name the coordinator at address. A gateway that knows that coordinator to be
// replaced refuses the watch, so the view has no route through it.
func (v *View) SetCoordinator(address string, directory *wire.Directory) {
	v.directory.Store(directory)
	v.coordinator.Store(&wire.WatchingCoordinator{
		Address: address, Epoch: directory.Epoch, EpochTimeMs: directory.EpochTimeMs, DirectoryVersion: directory.Version,
	})
}

// SetGateways replaces the set of watched gateways.
func (v *View) SetGateways(addresses []string, heartbeatInterval time.Duration) {
	v.configurationMutex.Lock()
	defer v.configurationMutex.Unlock()
	if !v.isClosed {
		v.heartbeatInterval.Store(int64(heartbeatInterval))
		v.replaceGateways(addresses)
	}
}

// Close stops watching. Every peer is Unknown afterwards.
func (v *View) Close() {
	v.configurationMutex.Lock()
	defer v.configurationMutex.Unlock()
	v.isClosed = true
	v.cancel()
	v.replaceGateways(nil)
}

func (v *View) replaceGateways(addresses []string) {
	previous := *v.gateways.Load()
	var gateways []*gateway
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		if index := slices.IndexFunc(previous, func(g *gateway) bool { return g.address == address }); index >= 0 {
			gateways = append(gateways, previous[index])
		} else {
			gateways = append(gateways, v.startWatcher(address))
			if len(previous) > 0 { // It had no peer before its registration.
				gateways[len(gateways)-1].settledTime.Store(new(time.Now()))
			}
		}
	}
	if slices.Equal(gateways, previous) {
		return
	}
	v.gateways.Store(&gateways)
	v.selectNeighbours(gateways)
	for _, removed := range previous {
		if !slices.Contains(gateways, removed) {
			removed.stopWatcher()
		}
	}
	v.observationVersion.Add(1)
}

// GetPeer returns the peer's state and, when it is Online, the presence of its newest connection, which the caller
// must not modify. A changed ConnectionId means that the peer gained or lost a connection.
func (v *View) GetPeer(peerID uint64) (State, *wire.PeerPresence) {
	for {
		// The links and the observations are separate reads, so an update between them requires a retry.
		version := v.observationVersion.Load()
		if links := v.getLinks(peerID); len(links) > 0 {
			return Online, links[len(links)-1].presence
		}
		if state := v.classifyAbsentPeer(peerID); v.observationVersion.Load() == version && len(v.getLinks(peerID)) == 0 {
			return state, nil
		}
	}
}

func (v *View) classifyAbsentPeer(peerID uint64) State {
	state := Unknown
	if !v.hasSettledLinks.Load() && !v.hasOverdueLinks.Load() || v.IsBehindPartition(peerID) {
		return state
	}
	homes := selectHomeGateways(peerID, *v.gateways.Load())
	if v.hasDeparted(peerID) || v.hasOutlastedHomes(homes) {
		state = Offline
	}
	for _, home := range homes {
		if home == nil {
			break
		}
		switch home.getObservation() {
		case observationPending:
			return Unknown
		case observationSettled:
			state = Offline
		case observationLost, observationUnsettled:
		}
	}
	return state
}

// GetObservationVersion returns a number that changes whenever peers may have moved between Offline and Unknown
// without a call of onChange. Callers then read all peers again.
func (v *View) GetObservationVersion() uint64 { return v.observationVersion.Load() }

// ListOnlinePeers returns the IDs of the Online peers in ascending order.
func (v *View) ListOnlinePeers() []uint64 {
	var peerIDs []uint64
	for peerID := range v.links.Range {
		peerIDs = append(peerIDs, peerID.(uint64))
	}
	slices.Sort(peerIDs)
	return slices.Compact(peerIDs)
}

// GetGateway returns the address of a gateway that is linked to the peer, a responsive one if possible.
func (v *View) GetGateway(peerID uint64) (address string, ok bool) {
	var best *RouteMonitor
	for _, candidate := range v.getLinks(peerID) {
		if best == nil || candidate.route.isPreferredTo(best) {
			best = candidate.route
		}
	}
	if best == nil {
		return "", false
	}
	return best.relay.address, true
}

func (v *View) getLinks(peerID uint64) []peerLink {
	value, _ := v.links.Load(peerID)
	links, _ := value.([]peerLink)
	return links
}
