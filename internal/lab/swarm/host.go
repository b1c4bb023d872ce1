package swarm

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"net/rpc"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/fdtable"
	"github.com/selwyn-commons/holdfast/internal/lab/computed"
	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// hostGCPercent is that of a peer's own process.
const hostGCPercent = 50

// StartRequest describes a peer to its host.
type StartRequest struct {
	// Spec is an encoded wire.PeerSpec, because gob omits a time zone of 0.
	Spec                          []byte
	DataDirectory, InvitationFile string
	SendDelay                     time.Duration
	// NewDisk, unless nil, replaces the peer's computed copies. Otherwise it keeps those of its last run, if any.
	NewDisk *DiskRequest
}

// DiskRequest describes a peer's computed copies. Index is the same for all peers.
type DiskRequest struct {
	Index      computed.IndexConfig
	Placements []computed.Placement
}

// Exit describes a peer that ended by itself.
type Exit struct{ PeerName, Reason string }

// Host is the net/rpc service of a host process.
type Host struct {
	sourceAddress netip.Addr
	logger        *slog.Logger
	peers         sync.Map // name to the latest *hostedPeer
	exits         chan Exit

	diskMutex sync.Mutex
	// index is nil until the first DiskRequest, and then stays open.
	index *computed.Index
	disks map[string]*computed.Disk
}

type hostedPeer struct {
	network *network
	cancel  context.CancelFunc
	done    chan struct{}
}

// Serve runs peers for the Swarm that started this process, which ends it. The peers dial from sourceAddress.
func Serve(sourceAddress netip.Addr) error {
	debug.SetGCPercent(hostGCPercent)
	fdtable.Reserve()
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	server := rpc.NewServer()
	host := &Host{sourceAddress: sourceAddress, logger: logger, exits: make(chan Exit), disks: map[string]*computed.Disk{}}
	if err := server.Register(host); err != nil {
		return err
	}
	server.ServeConn(openParentConnection())
	return nil
}

// LowerPriority makes the host yield the cores to the servers.
func (h *Host) LowerPriority(_ int, _ *struct{}) error { return lowerPriority() }

// StartPeer starts a peer that is not running, and does not wait for it to connect.
func (h *Host) StartPeer(request StartRequest, _ *struct{}) error {
	spec := &wire.PeerSpec{}
	if err := proto.Unmarshal(request.Spec, spec); err != nil {
		return err
	}
	invitation, err := os.ReadFile(request.InvitationFile)
	if err != nil {
		return err
	}
	disk, err := h.prepareDisk(spec.Name, request.NewDisk)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	started := &hostedPeer{network: &network{sourceAddress: h.sourceAddress}, cancel: cancel, done: make(chan struct{})}
	h.peers.Store(spec.Name, started)
	config := peer.Config{
		DataDirectory: request.DataDirectory, Invitation: strings.TrimSpace(string(invitation)), Logger: h.logger.With("peer", spec.Name),
		SharedProcess: true, ComputerName: spec.Name, IgnoresDiskSize: true, SendDelay: request.SendDelay, DialSocket: started.network.dial,
		SkipsUplinkMeasurement: true,
		UpdateSettings: func(settings *peer.Settings) {
			settings.Name, settings.Network, settings.QuotaBytes = spec.Name, spec.Network, spec.QuotaBytes
			settings.TimeZoneMinutes, settings.FollowsLocalTimeZone = spec.TimeZoneMinutes, false
			settings.UplinkBytesPerSecond = spec.UplinkBytesPerSecond
		},
	}
	if disk != nil {
		config.WrapStore = func(packs *pack.Store) peer.Store { return computed.NewStore(packs, disk, config.Logger) }
	}
	go func() {
		err := peer.Run(ctx, config)
		close(started.done)
		if ctx.Err() == nil {
			h.exits <- Exit{PeerName: spec.Name, Reason: fmt.Sprint("peer.Run returned ", err)}
		}
	}()
	return nil
}

// prepareDisk returns nil for a peer without computed copies.
func (h *Host) prepareDisk(name string, request *DiskRequest) (disk *computed.Disk, err error) {
	h.diskMutex.Lock()
	defer h.diskMutex.Unlock()
	if request != nil && h.index == nil {
		if h.index, err = computed.OpenIndex(request.Index); err != nil {
			return nil, err
		}
	}
	if request != nil {
		h.disks[name], err = computed.NewDisk(h.index, request.Placements)
	}
	return h.disks[name], err
}

func (h *Host) getPeer(name string) *hostedPeer {
	found, _ := h.peers.Load(name)
	return found.(*hostedPeer) // Only StartPeer's caller has the name.
}

// KillPeer closes the peer's connections without a further byte, and waits until it has released its data directory.
func (h *Host) KillPeer(name string, _ *struct{}) error {
	p := h.getPeer(name)
	err := p.network.disconnect()
	p.network.closeDetachedSockets()
	p.cancel()
	<-p.done
	return err
}

// PausePeer leaves the peer's connections open but silent, as SIGSTOP does.
func (h *Host) PausePeer(name string, _ *struct{}) error { return h.getPeer(name).network.disconnect() }

// ResumePeer closes the silent connections, and lets the peer dial again.
func (h *Host) ResumePeer(name string, _ *struct{}) error {
	h.getPeer(name).network.reconnect()
	return nil
}

// WaitForExit returns the next peer that ends by itself.
func (h *Host) WaitForExit(_ int, exit *Exit) error {
	*exit = <-h.exits
	return nil
}
