package shardleader

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/changeset"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/presence"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// mockBatchTime is the real time for which the mock gateway works on one batch.
const mockBatchTime = 120 * time.Millisecond

// mockPack is one volume on a mock peer's disk.
type mockPack struct {
	files, staged, removed seqset.Set
	droppedPlacement       uint32
	// evictedPlacements maps a generation to the highest placement that removed it as a surplus copy.
	evictedPlacements map[uint64]uint32
}

// mockPeer is a peer's disk and connection. The fields are guarded by mockNetwork.mutex.
type mockPeer struct {
	id, connectionID, inventoryVersion uint64
	spec                               *wire.PeerSpec
	isOnline, hasExpired               bool
	lastSeen                           time.Time
	packs                              map[uint64]*mockPack

	// readCode, if not zero, fails every read. claims are listed in inventories in addition to the disk's contents.
	readCode                     link.Code
	claims                       map[uint64]seqset.Set
	refusesOrders, refusesWrites bool
	// blockedMethods are never answered. blocksCopies does the same to batches whose first source is this peer.
	blockedMethods []uint16
	blocksCopies   bool
	// onReleasePoll, if not nil, makes the peer ask for the release of all volumes.
	onReleasePoll func(waitReason string)
}

func (p *mockPeer) getPack(volumeID uint64) *mockPack {
	if p.packs[volumeID] == nil {
		p.packs[volumeID] = &mockPack{evictedPlacements: map[uint64]uint32{}}
	}
	return p.packs[volumeID]
}

// mockNetwork stands for the gateways and the peers. It implements Network and roster.Source.
type mockNetwork struct {
	changedPeers *changeset.Set[uint64, struct{}]
	reportCopies func([]*wire.CopyReport)

	mutex sync.Mutex
	// peers[i] has the ID i+1.
	peers              []*mockPeer
	isUnobserved       bool
	observationVersion uint64
	// copiedBytes were written to destinations, and verifiedBytes only read.
	copiedBytes, verifiedBytes int64
	// onDrop is called with the mutex held before a volume is dropped.
	onDrop func(peer *mockPeer, volumeID uint64)
	// onCopy is called with the mutex held after a disk has gained a copy.
	onCopy func(peer *mockPeer, file *simulatedFile)
}

// appendFile reports whether a peer accepted a write. The mutex must be held.
func (n *mockNetwork) appendFile(peerID, volumeID uint64, placement uint32, generation uint64, isStaged bool) bool {
	peer := n.peers[peerID-1]
	switch pack := peer.getPack(volumeID); {
	case !peer.isOnline || peer.refusesWrites || placement <= max(pack.droppedPlacement, pack.evictedPlacements[generation]) || pack.removed.Contains(generation):
		return false
	case isStaged:
		pack.staged = pack.staged.Union(seqset.Of(generation))
	default:
		n.addCopies(peer, volumeID, seqset.Of(generation))
	}
	return true
}

func (n *mockNetwork) addCopies(peer *mockPeer, volumeID uint64, generations seqset.Set) {
	pack := peer.getPack(volumeID)
	added := generations.Subtract(pack.files)
	pack.files = pack.files.Union(added)
	for generation := range added.All() {
		n.onCopy(peer, &simulatedFile{volumeID: volumeID, generation: generation})
	}
}

func (n *mockNetwork) withLock(visit func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	visit()
}

// editPeers changes peers and announces the change.
func (n *mockNetwork) editPeers(edit func(*mockPeer), peerIDs ...uint64) {
	for _, peerID := range peerIDs {
		n.withLock(func() { edit(n.peers[peerID-1]) })
	}
	for _, peerID := range peerIDs {
		n.changedPeers.Put(peerID, struct{}{})
	}
}

func (n *mockNetwork) setOnline(isOnline bool, peerIDs ...uint64) {
	n.editPeers(func(peer *mockPeer) {
		if peer.isOnline != isOnline {
			peer.hasExpired = peer.hasExpired || isOnline && time.Since(peer.lastSeen) >= 3*policyDay
			peer.isOnline, peer.lastSeen = isOnline, time.Now()
			peer.connectionID++
		}
	}, peerIDs...)
}

func (n *mockNetwork) setUnobserved(isUnobserved bool) {
	n.withLock(func() { n.isUnobserved, n.observationVersion = isUnobserved, n.observationVersion+1 })
}

func (n *mockNetwork) getCopiedBytes() (bytes int64) {
	n.withLock(func() { bytes = n.copiedBytes })
	return bytes
}

func (n *mockNetwork) GetPeer(peerID uint64) (presence.State, *wire.PeerPresence) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch peer := n.peers[peerID-1]; {
	case n.isUnobserved:
		return presence.Unknown, nil
	case peer.isOnline:
		return presence.Online, &wire.PeerPresence{
			PeerId: peerID, Online: true, BootId: 1, ConnectionId: peer.connectionID, Spec: peer.spec,
			Health: &wire.PeerHealth{Serving: true, Accepting: peer.onReleasePoll == nil, Releasing: peer.onReleasePoll != nil, InventoryVersion: peer.inventoryVersion},
		}
	}
	return presence.Offline, nil
}

func (n *mockNetwork) GetObservationVersion() (version uint64) {
	n.withLock(func() { version = n.observationVersion })
	return version
}

func (n *mockNetwork) ListOnlinePeers() []uint64 {
	return n.listPeers(func(peer *mockPeer) bool { return peer.isOnline })
}

func (n *mockNetwork) listPeers(isIncluded func(*mockPeer) bool) (peerIDs []uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, peer := range n.peers {
		if isIncluded(peer) {
			peerIDs = append(peerIDs, peer.id)
		}
	}
	return peerIDs
}

func (n *mockNetwork) ConfirmAbsence(_ context.Context, peerID uint64, absence time.Duration) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if peer := n.peers[peerID-1]; peer.isOnline || time.Since(peer.lastSeen) < absence {
		return errors.New("the peer was seen within the departure timeout")
	}
	return nil
}

type callerFunc func(context.Context, link.Request) (link.Response, error)

func (f callerFunc) Call(ctx context.Context, request link.Request) (link.Response, error) {
	return f(ctx, request)
}

// blockIf waits until ctx ends if the peer satisfies isBlocking, and reports whether it did.
func (n *mockNetwork) blockIf(ctx context.Context, peerID uint64, isBlocking func(*mockPeer) bool) (hasBlocked bool) {
	if n.withLock(func() { hasBlocked = isBlocking(n.peers[peerID-1]) }); hasBlocked {
		<-ctx.Done()
	}
	return hasBlocked
}

func (n *mockNetwork) Route(peerID uint64) link.Caller {
	return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if n.blockIf(ctx, peerID, func(peer *mockPeer) bool { return slices.Contains(peer.blockedMethods, request.Method) }) {
			return link.Response{}, ctx.Err()
		}
		n.mutex.Lock()
		defer n.mutex.Unlock()
		peer := n.peers[peerID-1]
		if !peer.isOnline || n.isUnobserved || peer.refusesOrders && request.Method != wire.Inventory.ID {
			return link.Response{}, link.Errorf(link.CodeUnavailable, "peer %d did not answer", peerID)
		}
		return n.newPeerMux(peer).Call(context.WithoutCancel(ctx), request)
	})
}

func (n *mockNetwork) newPeerMux(peer *mockPeer) *link.Mux {
	mux := link.NewMux()
	wire.Ping.Handle(mux, func(context.Context, *wire.PingRequest) (*wire.PeerHealth, error) { return nil, nil })
	wire.Read.Handle(mux, func(context.Context, *wire.ReadRequest) (*wire.ReadResponse, error) { return nil, nil })
	wire.Inventory.Handle(mux, func(context.Context, *wire.InventoryRequest) (*wire.InventoryResponse, error) {
		response := &wire.InventoryResponse{}
		for volumeID := range peer.claims {
			peer.getPack(volumeID)
		}
		for volumeID, pack := range peer.packs {
			if files := pack.files.Union(peer.claims[volumeID]); !files.IsEmpty() {
				response.Volumes = append(response.Volumes, &wire.VolumeInventory{VolumeId: volumeID, Generations: []byte(files)})
			}
		}
		return response, nil
	})
	wire.Remove.Handle(mux, func(_ context.Context, request *wire.RemoveRequest) (*wire.Empty, error) {
		pack := peer.getPack(request.VolumeId)
		for _, file := range request.Files {
			if request.Surplus && request.Placement != 0 {
				pack.files, pack.evictedPlacements[file.Generation] = pack.files.Subtract(seqset.Of(file.Generation)), request.Placement
			} else {
				pack.removed = pack.removed.Union(seqset.Of(file.Generation))
			}
		}
		pack.files, pack.staged = pack.files.Subtract(pack.removed), pack.staged.Subtract(pack.removed)
		return &wire.Empty{}, nil
	})
	wire.Activate.Handle(mux, func(_ context.Context, request *wire.PlacementRequest) (*wire.VolumeInventory, error) {
		pack := peer.getPack(request.VolumeId)
		if request.Placement <= pack.droppedPlacement {
			return nil, link.Errorf(link.CodeFenced, "placement %d was dropped", request.Placement)
		}
		n.addCopies(peer, request.VolumeId, pack.staged)
		pack.staged = ""
		return &wire.VolumeInventory{Generations: []byte(pack.files)}, nil
	})
	wire.PollReleases.Handle(mux, func(_ context.Context, request *wire.PollReleasesRequest) (*wire.PollReleasesResponse, error) {
		if peer.onReleasePoll != nil {
			peer.onReleasePoll(request.WaitReason)
		}
		return &wire.PollReleasesResponse{AllVolumes: peer.onReleasePoll != nil}, nil
	})
	wire.DiscardStaged.Handle(mux, func(_ context.Context, request *wire.PlacementRequest) (*wire.Empty, error) {
		peer.getPack(request.VolumeId).staged = ""
		return &wire.Empty{}, nil
	})
	wire.DropVolume.Handle(mux, func(_ context.Context, request *wire.DropVolumeRequest) (*wire.Empty, error) {
		if n.onDrop != nil {
			n.onDrop(peer, request.VolumeId)
		}
		pack := peer.getPack(request.VolumeId)
		if !pack.files.Intersect(seqset.Set(request.ExpectedAbsent)).IsEmpty() {
			return nil, link.Errorf(link.CodeConflict, "peer %d has an unexpected copy", peer.id)
		}
		pack.files, pack.staged, pack.droppedPlacement = "", "", request.Placement
		return &wire.Empty{}, nil
	})
	return mux
}

func (n *mockNetwork) RouteToGateway(peerID uint64) (link.Caller, error) {
	if state, _ := n.GetPeer(peerID); state != presence.Online {
		return nil, link.Errorf(link.CodeUnavailable, "peer %d is offline", peerID)
	}
	mux := link.NewMux()
	wire.CopyFiles.Handle(mux, n.copyFiles)
	return mux, nil
}

func (n *mockNetwork) copyFiles(ctx context.Context, request *wire.CopyFilesRequest) (*wire.CopyFilesResponse, error) {
	if n.blockIf(ctx, request.SourcePeerIds[0], func(peer *mockPeer) bool { return peer.blocksCopies }) {
		return nil, ctx.Err()
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(mockBatchTime):
	}
	response := &wire.CopyFilesResponse{}
	var reports []*wire.CopyReport
	var copied []uint64
	n.mutex.Lock()
	for _, file := range request.Files {
		isRead := slices.ContainsFunc(request.SourcePeerIds, func(peerID uint64) bool {
			peer := n.peers[peerID-1]
			report := &wire.CopyReport{VolumeId: request.VolumeId, Generation: file.Generation, PeerId: peerID}
			switch {
			case !peer.isOnline || peer.readCode == link.CodeInternal:
				return false
			case peer.readCode == link.CodeCorrupt:
				report.Kind = wire.CopyReport_KIND_CORRUPT
			case peer.readCode == link.CodeNotFound || !peer.getPack(request.VolumeId).files.Contains(file.Generation):
				report.Kind = wire.CopyReport_KIND_MISSING
			default:
				return true
			}
			reports = append(reports, report)
			return false
		})
		switch destinationID := request.DestinationPeerId; {
		case isRead && destinationID == 0:
			n.verifiedBytes += file.SealedSize
		case isRead && n.appendFile(destinationID, request.VolumeId, request.Placement, file.Generation, request.Staged):
			n.copiedBytes += file.SealedSize
		default:
			response.Failure = "a source or the destination failed"
			continue
		}
		response.TransferredBytes += file.SealedSize
		copied = append(copied, file.Generation)
	}
	n.mutex.Unlock()
	if len(reports) > 0 {
		n.reportCopies(reports)
	}
	response.Generations = []byte(seqset.Of(copied...))
	return response, nil
}
