// Package hub is a gateway's link side. It enrols peers, holds their connections, publishes their presence, and
// forwards other servers' calls to them. It asks the peers of other gateways for data links, so that file bytes need no relay.
//
// A peer has at most one session on a hub, and hubs that reach each other keep those of only one process.
// A hub that may have missed its peers through its own fault starts a new
// unsettled incarnation before it reports any of them offline, so that watchers treat them as unknown.
//
// All methods are safe for concurrent use. GetPeer, IsLocal and the choice of a route take no lock.
package hub

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/cputime"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Config configures a Hub.
type Config struct {
	Authority *identity.Authority
	// Pool dials the other gateways.
	Pool *link.Pool
	// AdvertiseAddress is this gateway's address in the directory.
	AdvertiseAddress string
	// ServerMux, which may be nil, receives the servers' requests that the hub does not serve.
	ServerMux *link.Mux
	// PeerSendDelay is link.Options.SendDelay for the links of peers.
	PeerSendDelay time.Duration
	// IsDirectoryConfirmed reports whether the directory is known not to come from an old disk. nil means that it is.
	IsDirectoryConfirmed func() bool
	// IsHealthy, which may be nil, reports whether this gateway could take the requests of a slow one.
	IsHealthy func() bool
	// IsRefusingReads reports whether this gateway is overloaded. nil means that it never is.
	IsRefusingReads func() bool
	// UseInvitation counts a peer against a limited invitation. It returns CodeDenied if that admits no further peer.
	UseInvitation func(ctx context.Context, invitationID, peerID uint64) error
	// ServerProtocols has, by TLS server name, the functions that take over the servers' connections of other protocols.
	ServerProtocols map[string]func(net.Conn)
	// LastSeenPath, if not empty, names a file that keeps the peers' last visits across restarts.
	LastSeenPath string
	// ReadCPUSample defaults to cputime.ReadSample.
	ReadCPUSample func() cputime.Sample
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Hub holds a gateway's connections to peers.
type Hub struct {
	config    Config
	timeouts  timeouts
	view      *presence.View
	log       *changeLog
	serverMux *link.Mux
	sessions  sync.Map // peer ID to *session
	dataLinks *dataLinkTable
	metrics   metrics
	// pendingCount is the number of connections that wait for a Hello.
	pendingCount atomic.Int64
	// segmentReadCount is the number of running calls of wire.ReadSegment.
	segmentReadCount atomic.Int64

	settings atomic.Pointer[settings]
	// settingsMutex serializes SetDirectory.
	settingsMutex sync.Mutex
	// hasSettings is closed by the first SetDirectory. settingsChanged is signalled by each.
	hasSettings     chan struct{}
	settingsChanged chan struct{}

	// mutex orders the changes of sessions and their publication, and guards the fields below.
	mutex        sync.Mutex
	sessionCount int
	observer     observer
	// serveCtx is Serve's context. Nothing is published after it ends.
	serveCtx  context.Context
	waitGroup sync.WaitGroup
}

// timeouts are the durations that do not depend on the heartbeat interval.
type timeouts struct {
	// hello is the time from accepting a connection to its Hello.
	hello time.Duration
	// reconnect is the time allowed for a peer's dial, handshake and Hello.
	reconnect time.Duration
	// directory is the time from the start of Serve after which enrolled peers are admitted without a directory.
	directory time.Duration
}

var defaultTimeouts = timeouts{hello: 30 * time.Second, reconnect: 2 * time.Second, directory: 2 * time.Second}

// settings is the part of the directory that a hub uses. It is immutable.
type settings struct {
	// directory is nil for a gateway that has an empty disk and reaches no coordinator.
	directory              *wire.Directory
	gatewayAddresses       []string
	heartbeatInterval      time.Duration
	isRegistered           bool
	isTrial                bool
	mayHaveOutdatedGateway bool
	revokedPeerIDs         map[uint64]bool
	revokedInvitationIDs   map[uint64]bool
	closedInvitationIDs    map[uint64]bool
}

// listPeerGateways returns the gateways that a peer stores. A restored directory may list only gateways that no longer
// exist, so this one is included before it has registered. An empty result leaves the peer's lists unchanged.
func (h *Hub) listPeerGateways(current *settings, peerID uint64) (listed, ordered []string) {
	if current.directory == nil {
		return nil, nil
	}
	addresses := current.gatewayAddresses
	if !slices.Contains(addresses, h.config.AdvertiseAddress) {
		addresses = append(slices.Clone(addresses), h.config.AdvertiseAddress)
	}
	return current.directory.OrderGateways(peerID, addresses)
}

// New returns a hub. It accepts peers once Serve has been called, and either SetDirectory too or a timeout has passed.
func New(config Config) *Hub {
	if config.ReadCPUSample == nil {
		config.ReadCPUSample = cputime.ReadSample
	}
	if config.IsRefusingReads == nil {
		config.IsRefusingReads = func() bool { return false }
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.ServerMux == nil {
		config.ServerMux = link.NewMux()
	}
	h := &Hub{
		config:          config,
		timeouts:        defaultTimeouts,
		log:             newChangeLog(changeLogCapacity),
		serverMux:       link.NewMux(),
		dataLinks:       newDataLinkTable(),
		metrics:         newMetrics(),
		hasSettings:     make(chan struct{}),
		settingsChanged: make(chan struct{}, 1),
	}
	if config.LastSeenPath != "" {
		h.loadLastSeen()
	}
	wire.WatchPresence.Handle(h.serverMux, h.watchPresence)
	wire.GetLastSeen.Handle(h.serverMux, h.log.getLastSeen)
	wire.ListInvitedPeers.Handle(config.ServerMux, h.listInvitedPeers)
	wire.ClaimIdentity.Handle(config.ServerMux, h.handleClaim)
	wire.HandleProgramVersion(config.ServerMux)
	h.view = presence.NewGatewayView(config.Pool, config.AdvertiseAddress, h.serverMux, h.getDirectRoute, h.handlePresenceChange)
	return h
}

// Serve accepts connections until ctx ends, and returns after closing them. It may be called once.
func (h *Hub) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.mutex.Lock()
	h.serveCtx = ctx
	h.mutex.Unlock()
	h.waitGroup.Go(func() { h.superviseSessions(ctx) })
	h.waitGroup.Go(func() {
		// After the loss of every server, a restore reads the peers' packs before a directory exists.
		if syncutil.Sleep(ctx, h.timeouts.directory) {
			h.SetDirectory(nil)
		}
	})
	if h.config.LastSeenPath != "" {
		h.waitGroup.Go(func() { h.saveLastSeen(ctx) })
	}
	h.dataLinks.setContext(ctx)
	h.waitGroup.Go(func() { h.maintainDataLinks(ctx) })
	h.waitGroup.Go(func() { h.view.MonitorLoad(ctx, h.arePeersLate, h.config.ReadCPUSample, h.config.IsRefusingReads) })

	err := link.Serve(ctx, noKeepaliveListener{listener}, queueHandshakes(h.config.Authority.NewServerTLS()), h.acceptConnection)

	h.mutex.Lock()
	cancel()
	h.mutex.Unlock()
	h.waitGroup.Wait()
	h.view.Close()
	return err
}

// SetDirectory applies a new directory, and disconnects the peers that it revokes. nil has no effect after an earlier call.
func (h *Hub) SetDirectory(directory *wire.Directory) {
	next := &settings{
		directory:              directory,
		gatewayAddresses:       directory.GetGatewayAddresses(),
		heartbeatInterval:      directory.GetSettings().GetHeartbeatInterval(),
		isRegistered:           slices.Contains(directory.GetGatewayAddresses(), h.config.AdvertiseAddress),
		isTrial:                directory.GetSettings().GetIsTrial(),
		mayHaveOutdatedGateway: directory.MayHaveOutdatedGateway(),
		revokedPeerIDs:         makeSet(directory.GetRevokedPeerIds()),
		revokedInvitationIDs:   makeSet(directory.GetRevokedInvitationIds()),
		closedInvitationIDs:    makeSet(directory.GetClosedInvitationIds()),
	}
	if next.heartbeatInterval <= 0 {
		next.heartbeatInterval = wire.NewDefaultSettings().GetHeartbeatInterval()
	}
	if len(next.gatewayAddresses) == 0 {
		next.gatewayAddresses = []string{h.config.AdvertiseAddress}
	}
	h.settingsMutex.Lock()
	defer h.settingsMutex.Unlock()
	if directory == nil && h.settings.Load() != nil {
		return
	}

	h.mutex.Lock()
	previous := h.settings.Swap(next)
	if previous == nil || previous.isRegistered != next.isRegistered {
		h.startIncarnation(time.Now())
	}
	h.mutex.Unlock()
	if previous == nil {
		close(h.hasSettings)
	}
	syncutil.Notify(h.settingsChanged)

	h.view.SetGateways(next.gatewayAddresses, next.heartbeatInterval)
	h.view.SetSites(directory)
	for s := range h.iterateSessions {
		if err := next.checkRevocation(s.principal.PeerID, s.principal.InvitationID); err != nil {
			h.closeSession(s, "revoked")
		} else if previous != nil && previous.isTrial != next.isTrial {
			h.closeSession(s, "the trial setting changes the computer's ID")
		}
	}
	h.closeRevokedDataLinks(next)
}

func makeSet(ids []uint64) map[uint64]bool {
	set := make(map[uint64]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}

func (s *settings) checkRevocation(peerID, invitationID uint64) error {
	switch {
	case s.revokedPeerIDs[peerID]:
		return link.Errorf(link.CodeDenied, "peer %016x is revoked; contact the archive's operator", peerID)
	case s.revokedInvitationIDs[invitationID]:
		return newRevokedInvitationError(invitationID)
	}
	return nil
}

func (h *Hub) waitForSettings(ctx context.Context) (*settings, error) {
	select {
	case <-h.hasSettings:
		return h.settings.Load(), nil
	case <-ctx.Done():
		return nil, link.Errorf(link.CodeUnavailable, "gateway %s has no directory yet", h.config.AdvertiseAddress)
	}
}

// GetPeer returns the peer's state on any gateway and, when it is online, its presence, which must not be modified.
func (h *Hub) GetPeer(peerID uint64) (presence.State, *wire.PeerPresence) {
	if local := h.getLocalPresence(peerID); local.GetOnline() {
		return presence.Online, local
	}
	return h.view.GetPeer(peerID)
}

// IsLocal returns whether the peer is online on this gateway, or has a data link to it.
func (h *Hub) IsLocal(peerID uint64) bool {
	return h.getLocalPresence(peerID).GetOnline() || h.dataLinks.getLink(peerID) != nil
}

// GetIdleTime returns the time since this gateway last received a byte from the peer; ok is false without a link.
func (h *Hub) GetIdleTime(peerID uint64) (idleTime time.Duration, ok bool) {
	c := h.getPeerConn(peerID)
	if c == nil {
		return 0, false
	}
	return c.conn.GetIdleTime(), true
}

// ListOnlinePeers returns the IDs of the peers that are online on any gateway, in ascending order.
func (h *Hub) ListOnlinePeers() []uint64 { return h.appendLocalPeers(h.view.ListOnlinePeers()) }

// ListLatestArrivals returns the online peers that connected last, at any gateway.
func (h *Hub) ListLatestArrivals() []uint64 { return h.view.ListLatestArrivals() }

func (h *Hub) appendLocalPeers(peerIDs []uint64) []uint64 {
	for s := range h.iterateSessions {
		if s.presence.Load().Online {
			peerIDs = append(peerIDs, s.principal.PeerID)
		}
	}
	slices.Sort(peerIDs)
	return slices.Compact(peerIDs)
}

func (h *Hub) getLocalPresence(peerID uint64) *wire.PeerPresence {
	if s := h.getSession(peerID); s != nil {
		return s.presence.Load()
	}
	return nil
}

func (h *Hub) getSession(peerID uint64) *session {
	value, _ := h.sessions.Load(peerID)
	s, _ := value.(*session)
	return s
}

func (h *Hub) iterateSessions(yield func(*session) bool) {
	h.sessions.Range(func(_, value any) bool { return yield(value.(*session)) })
}
