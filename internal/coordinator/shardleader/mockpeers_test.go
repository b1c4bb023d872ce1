package shardleader

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/copyproof"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/coordinator/changeset"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/pendingcopy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// mockBatchTime is the real time for which the mock gateway works on one batch.
const mockBatchTime = 120 * time.Millisecond

const mockBootID = 1

type generationKey struct{ volumeID, generation uint64 }

// mockPack is one volume on a mock peer's disk, with the fences of the peer protocol.
type mockPack struct {
	files, removed seqset.Set
	// marked is the files that the peer takes for damaged, and badChunks has the index of the bad chunk of those that are.
	marked           seqset.Set
	badChunks        map[uint64]int
	lastRevokedToken int64
	// staged is keyed by placement.
	staged map[uint32]seqset.Set
	// placement is the highest one that has written or activated since the last drop.
	placement, droppedPlacement uint32
	// Both map a generation to the highest placement that wrote it, or that removed it as a surplus copy.
	writerPlacements, evictedPlacements map[uint64]uint32
}

func newMockPack() *mockPack {
	return &mockPack{
		badChunks: map[uint64]int{}, staged: map[uint32]seqset.Set{}, writerPlacements: map[uint64]uint32{}, evictedPlacements: map[uint64]uint32{},
	}
}

func (p *mockPack) isFenced(placement uint32, generation uint64) bool {
	return placement <= max(p.droppedPlacement, p.evictedPlacements[generation]) || p.removed.Contains(generation)
}

// writeFile reports whether a generation was stored. It replaces the lower ones among its file's generations.
func (p *mockPack) writeFile(placement uint32, generation uint64, fileGenerations seqset.Set) bool {
	higher := fileGenerations.Subtract(seqset.Range(0, generation+1))
	if p.isFenced(placement, generation) || !p.files.Intersect(higher).IsEmpty() {
		return false
	}
	p.removeGenerations(fileGenerations.Intersect(seqset.Range(0, generation)))
	p.files, p.placement = p.files.Union(seqset.Of(generation)), max(p.placement, placement)
	p.marked = p.marked.Subtract(seqset.Of(generation))
	delete(p.badChunks, generation)
	p.writerPlacements[generation] = max(p.writerPlacements[generation], placement)
	return true
}

// removeFile removes a file's generations up to the given one. If surplusPlacement is not 0, a higher placement keeps
// its copy of that generation, and may write it again.
func (p *mockPack) removeFile(surplusPlacement uint32, generation uint64, fileGenerations seqset.Set) {
	p.removeGenerations(fileGenerations.Intersect(seqset.Range(0, generation)))
	switch {
	case surplusPlacement == 0:
		p.removeGenerations(seqset.Of(generation))
	case p.writerPlacements[generation] <= surplusPlacement:
		p.files = p.files.Subtract(seqset.Of(generation))
		p.evictedPlacements[generation] = max(p.evictedPlacements[generation], surplusPlacement)
	}
}

func (p *mockPack) removeGenerations(generations seqset.Set) {
	p.files, p.removed = p.files.Subtract(generations), p.removed.Union(generations)
}

func (p *mockPack) dropPlacement(placement uint32, expectedAbsent seqset.Set) error {
	switch {
	case p.placement > placement:
		return link.Errorf(link.CodeFenced, "placement is %d; the volume has placement %d", placement, p.placement)
	case placement <= p.droppedPlacement:
		return nil
	case !p.files.Intersect(expectedAbsent).IsEmpty():
		return link.Errorf(link.CodeConflict, "the volume has a copy of a generation in expected_absent")
	}
	p.files, p.placement, p.droppedPlacement = "", 0, placement
	maps.DeleteFunc(p.staged, func(stagedPlacement uint32, _ seqset.Set) bool { return stagedPlacement <= placement })
	return nil
}

// mockPeer is a peer's disk and connection. The fields are guarded by mockNetwork.mutex.
type mockPeer struct {
	pendingCopies pendingcopy.Table

	// freeBytes is nil unless the peer reports it.
	freeBytes *int64
	usedBytes int64

	id, connectionID, inventoryVersion uint64
	spec                               *wire.PeerSpec
	isOnline, hasExpired               bool
	lastSeen                           time.Time
	// isPartitioned makes the view report an offline peer as unknown.
	isPartitioned bool
	packs         map[uint64]*mockPack

	// readCode, if not zero, fails every read. claims are listed in inventories in addition to the disk's contents.
	readCode                       link.Code
	claims                         map[uint64]seqset.Set
	refusesRequests, refusesWrites bool
	// isFull refuses writes for lack of space. The peer reports that it accepts unless isNotAccepting is set.
	isFull, isNotAccepting bool
	// maxRemovedFiles, if not 0, refuses a removal request with more entries, for lack of space.
	maxRemovedFiles                    int
	lacksFencingTokens, lacksContactID bool
	// ignoresRevocations is the behaviour of the third and fourth releases.
	ignoresRevocations bool
	// hasUnlinkedPacks makes the peer read from deleted files, which only a proof notices.
	hasUnlinkedPacks bool
	// answersProofs permits proofs of more than one byte. It is off by default, because most tests have files that are too large to be proved part by part.
	answersProofs bool
	// checksChunks fails the proof of a bad chunk, as after damage that the checksums show.
	checksChunks bool
	// uplink, if not 0, is the bytes per second that the peer reports, and at which it is a source.
	uplink      int64
	hidesUplink bool
	// queueTime is added to each batch from the peer, for the transfers of other shards.
	queueTime time.Duration
	// downlink, if not 0, is the bytes per second at which the peer is a destination.
	downlink int64
	// hidesCopies makes the peer deny its copies in every answer, although it keeps them and applies requests.
	hidesCopies bool
	// deniedAt maps a file ID to the last time at which hidesCopies denied it to the probe before a removal.
	deniedAt sync.Map
	// hasReadErrors makes the peer omit its copies from its listings, and mark those as incomplete.
	hasReadErrors bool
	// keepsClaims fails each removal that names a generation in claims, once the real copies are removed.
	keepsClaims bool
	// blockedMethods are never answered. blocksCopies does the same to batches whose first source is this peer.
	blockedMethods []uint16
	blocksCopies   bool
	// onReleasePoll, if not nil, makes the peer ask for the release of all volumes.
	onReleasePoll func(waitReason string)
}

func (p *mockPeer) getPack(volumeID uint64) *mockPack {
	if p.packs[volumeID] == nil {
		p.packs[volumeID] = newMockPack()
	}
	return p.packs[volumeID]
}

// listGenerations returns the generations of a volume that the peer reports.
func (p *mockPeer) listGenerations(volumeID uint64) seqset.Set {
	if p.hidesCopies || p.hasReadErrors {
		return p.claims[volumeID]
	}
	return p.getPack(volumeID).files.Subtract(p.getPack(volumeID).marked).Union(p.claims[volumeID])
}

// getContactID changes with each outage, and is 0 for a peer of an earlier release.
func (p *mockPeer) getContactID() uint64 {
	if p.lacksContactID {
		return 0
	}
	return mockBootID + 1 + p.connectionID
}

// acceptsBootID is the peer's check of wire.AppendRequest.BootId.
func (p *mockPeer) acceptsBootID(bootID uint64) bool {
	return bootID == 0 || bootID == mockBootID || bootID == p.getContactID()
}

func (p *mockPeer) getReportedUplink() int64 {
	if p.hidesUplink {
		return 0
	}
	return p.uplink
}

// listDamaged returns the generations of a volume that the peer reports as damaged.
func (p *mockPeer) listDamaged(volumeID uint64) seqset.Set {
	if p.hidesCopies {
		return ""
	}
	return p.getPack(volumeID).files.Intersect(p.getPack(volumeID).marked)
}

// diskObserver is called with mockNetwork.mutex held.
type diskObserver interface {
	// observeRequest follows each request that may have changed a peer's disk.
	observeRequest(peer *mockPeer)
	// observeRead follows a read that returned a generation's bytes.
	observeRead(peer *mockPeer, key generationKey)
	// observeReservation precedes a write that the leader has permitted.
	observeReservation(peerID uint64, key generationKey, placement uint32)
}

type noObserver struct{}

func (noObserver) observeRequest(*mockPeer)                         {}
func (noObserver) observeRead(*mockPeer, generationKey)             {}
func (noObserver) observeReservation(uint64, generationKey, uint32) {}

// mockNetwork stands for the gateways and the peers. It implements Network and peertable.Source.
type mockNetwork struct {
	// gatewayLossTime is zero unless a gateway is silent.
	gatewayLossTime time.Time
	changedPeers    *changeset.Set[uint64, struct{}]
	reportCopies    func([]*wire.CopyReport)

	mutex sync.Mutex
	// peers[i] has the ID i+1.
	peers              []*mockPeer
	isUnobserved       bool
	observationVersion uint64
	// fileEntries has every generation that the leader has issued, and fileGenerations the same by file ID and volume.
	fileEntries     map[generationKey]*wire.FileEntry
	fileGenerations map[string]map[uint64]seqset.Set
	observer        diskObserver
	// copiedBytes were written to destinations, and verifiedBytes only read.
	copiedBytes, verifiedBytes int64
	// onDrop is called with the mutex held before a volume is dropped.
	onDrop func(peer *mockPeer, volumeID uint64)
	// onRemove is called with the mutex held before files are removed. Its error fails the request.
	onRemove func(peer *mockPeer) error
	// onFence is called with the mutex held before empty slots are fenced.
	onFence func(peer *mockPeer)
	// onInventory is called with the mutex held after a peer has listed its volumes.
	onInventory func(peer *mockPeer)
	// onBatch is called with the mutex held when a gateway begins to copy files.
	onBatch func(*wire.CopyFilesRequest)
	// ignoresExtraDestinations is the behaviour of the gateways of the first five releases.
	ignoresExtraDestinations bool
	// sentBytes is what sources were asked to send for destinations, in cancelled batches too.
	sentBytes int64
	// resumableBytes is what the gateway reports for each batch that fails.
	resumableBytes int64
	// onCopy is called with the mutex held after a disk has gained a copy.
	onCopy func(peer *mockPeer, file *simulatedFile)
}

func newMockNetwork(reportCopies func([]*wire.CopyReport)) *mockNetwork {
	return &mockNetwork{
		changedPeers: changeset.New[uint64, struct{}](), reportCopies: reportCopies, observer: noObserver{},
		fileEntries: map[generationKey]*wire.FileEntry{}, fileGenerations: map[string]map[uint64]seqset.Set{},
	}
}

// registerFile records the file that a generation belongs to. The mutex must be held, as for the next seven methods.
func (n *mockNetwork) registerFile(volumeID uint64, file *wire.FileEntry) {
	fileID := string(file.FileId)
	if n.fileGenerations[fileID] == nil {
		n.fileGenerations[fileID] = map[uint64]seqset.Set{}
	}
	n.fileGenerations[fileID][volumeID] = n.fileGenerations[fileID][volumeID].Union(seqset.Of(file.Generation))
	n.fileEntries[generationKey{volumeID, file.Generation}] = file
}

// getFileEntry invents a file for a generation that was never issued.
func (n *mockNetwork) getFileEntry(volumeID, generation uint64) *wire.FileEntry {
	if file := n.fileEntries[generationKey{volumeID, generation}]; file != nil {
		return file
	}
	fileID := sha256.Sum256(fmt.Append(nil, volumeID, generation))
	return &wire.FileEntry{FileId: fileID[:], Generation: generation, SealedSize: smallFileSize}
}

// listFileGenerations returns a generation and the volume's other generations of the same file.
func (n *mockNetwork) listFileGenerations(volumeID, generation uint64) seqset.Set {
	return n.fileGenerations[string(n.getFileEntry(volumeID, generation).FileId)][volumeID].Union(seqset.Of(generation))
}

// appendFile reports whether a peer accepted a write.
func (n *mockNetwork) appendFile(peerID, volumeID uint64, placement uint32, generation uint64, isStaged bool) bool {
	peer := n.peers[peerID-1]
	switch pack := peer.getPack(volumeID); {
	case !peer.isOnline || peer.refusesWrites || peer.isFull || pack.isFenced(placement, generation):
		return false
	case isStaged:
		pack.staged[placement] = pack.staged[placement].Union(seqset.Of(generation))
		return true
	}
	return n.addCopy(peer, volumeID, placement, generation)
}

func (n *mockNetwork) addCopy(peer *mockPeer, volumeID uint64, placement uint32, generation uint64) bool {
	pack := peer.getPack(volumeID)
	isNew := !pack.files.Contains(generation)
	if !pack.writeFile(placement, generation, n.listFileGenerations(volumeID, generation)) {
		return false
	}
	if isNew && n.onCopy != nil {
		n.onCopy(peer, &simulatedFile{volumeID: volumeID, generation: generation})
	}
	n.observer.observeRequest(peer)
	return true
}

func (n *mockNetwork) fenceFiles(peer *mockPeer, request *wire.RemoveRequest) {
	if n.onFence != nil {
		n.onFence(peer)
	}
	pack := peer.getPack(request.VolumeId)
	for _, file := range request.FencedFiles {
		if generations := n.listFileGenerations(request.VolumeId, file.Generation); pack.files.Intersect(generations).IsEmpty() {
			pack.removeFile(request.Placement, file.Generation, generations)
		}
	}
}

func (n *mockNetwork) activateFiles(peer *mockPeer, volumeID uint64, placement uint32) error {
	pack := peer.getPack(volumeID)
	if placement <= pack.droppedPlacement {
		return link.Errorf(link.CodeFenced, "placement %d was dropped", placement)
	}
	for generation := range pack.staged[placement].All() {
		n.addCopy(peer, volumeID, placement, generation)
	}
	if delete(pack.staged, placement); !pack.files.IsEmpty() {
		pack.placement = max(pack.placement, placement)
	}
	return nil
}

// readCopy reads a file by its ID, so any of its generations serves. damage is what a gateway would report, or nil.
func (n *mockNetwork) readCopy(peerID, volumeID, generation uint64) (isRead bool, damage *wire.CopyReport) {
	peer := n.peers[peerID-1]
	damage = &wire.CopyReport{Kind: wire.CopyReport_KIND_MISSING, VolumeId: volumeID, Generation: generation, PeerId: peerID}
	switch {
	case !peer.isOnline || peer.readCode == link.CodeInternal:
		return false, nil
	case peer.readCode == link.CodeCorrupt:
		damage.Kind = wire.CopyReport_KIND_CORRUPT
	case peer.readCode != link.CodeNotFound && !peer.hidesCopies:
		for stored := range peer.getPack(volumeID).files.Intersect(n.listFileGenerations(volumeID, generation)).All() {
			if _, isBad := peer.getPack(volumeID).badChunks[stored]; isBad {
				damage.Kind = wire.CopyReport_KIND_CORRUPT
				return false, damage
			}
			n.observer.observeRead(peer, generationKey{volumeID, stored})
			return true, nil
		}
	}
	return false, damage
}

// canCombineChunks reports whether two of the peers have a generation with different bad chunks.
func (n *mockNetwork) canCombineChunks(peerIDs []uint64, volumeID, generation uint64) bool {
	indexes := map[int]bool{}
	for _, peerID := range peerIDs {
		peer := n.peers[peerID-1]
		if index, isBad := peer.getPack(volumeID).badChunks[generation]; isBad && peer.isOnline && peer.getPack(volumeID).files.Contains(generation) {
			indexes[index] = true
		}
	}
	return len(indexes) > 1
}

func (n *mockNetwork) withLock(visit func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	visit()
}

// editPeers changes peers and announces the change. edit gets a copy of the spec, because the leader shares the announced one.
func (n *mockNetwork) editPeers(edit func(*mockPeer), peerIDs ...uint64) {
	for _, peerID := range peerIDs {
		n.withLock(func() {
			peer := n.peers[peerID-1]
			peer.spec = proto.CloneOf(peer.spec)
			edit(peer)
		})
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
			PeerId: peerID, Online: true, BootId: mockBootID, ConnectionId: peer.connectionID, Spec: peer.spec,
			Health: &wire.PeerHealth{
				Serving: true, Accepting: peer.onReleasePoll == nil && !peer.isNotAccepting, Releasing: peer.onReleasePoll != nil,
				InventoryVersion: peer.inventoryVersion, MeasuredUplinkBytesPerSecond: peer.getReportedUplink(),
				FreeBytes: peer.freeBytes, UsedBytes: peer.usedBytes,
			},
		}
	case peer.isPartitioned:
		return presence.Unknown, nil
	}
	return presence.Offline, nil
}

func (n *mockNetwork) IsBehindPartition(peerID uint64) (isPartitioned bool) {
	n.withLock(func() { isPartitioned = n.peers[peerID-1].isPartitioned })
	return isPartitioned
}

func (n *mockNetwork) GetGatewaySilence() (silence time.Duration) {
	n.withLock(func() {
		if !n.gatewayLossTime.IsZero() {
			silence = time.Since(n.gatewayLossTime)
		}
	})
	return silence
}

func (n *mockNetwork) ResumePartition(map[uint64]time.Time) {}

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

func (*mockNetwork) IsServingClients(context.Context, uint64) bool { return false }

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
		if delay := n.computeReadTime(peerID, request); delay > 0 && !syncutil.Sleep(ctx, delay) {
			return link.Response{}, ctx.Err()
		}
		n.mutex.Lock()
		defer n.mutex.Unlock()
		peer := n.peers[peerID-1]
		if !peer.isOnline || n.isUnobserved || peer.refusesRequests && request.Method != wire.Inventory.ID {
			return link.Response{}, link.Errorf(link.CodeUnavailable, "peer %d did not answer", peerID)
		}
		defer n.observer.observeRequest(peer)
		return n.newPeerMux(peer).Call(context.WithoutCancel(ctx), request)
	})
}

// computeReadTime returns the time for which a request occupies the peer's uplink.
func (n *mockNetwork) computeReadTime(peerID uint64, request link.Request) (duration time.Duration) {
	read := &wire.ReadRequest{}
	n.withLock(func() {
		if uplink := n.peers[peerID-1].uplink; uplink > 0 && request.Method == wire.Read.ID && proto.Unmarshal(request.Header, read) == nil {
			duration = time.Duration(read.Length) * time.Second / time.Duration(uplink)
		}
	})
	return duration
}

func checkMockToken(token int64) error {
	if token != 0 && time.Since(time.UnixMilli(token)) > wire.FencingTokenLifetime {
		return link.Errorf(link.CodeAborted, "fencing_token has expired")
	}
	return nil
}

func (p *mockPeer) checkRemovalToken(volumeID uint64, token int64) error {
	if pack := p.packs[volumeID]; pack != nil && token != 0 && token <= pack.lastRevokedToken {
		return link.Errorf(link.CodeAborted, "fencing_token was revoked")
	}
	return checkMockToken(token)
}

func (n *mockNetwork) newPeerMux(peer *mockPeer) *link.Mux {
	mux := link.NewMux()
	wire.Ping.Handle(mux, func(context.Context, *wire.PingRequest) (*wire.PeerHealth, error) { return nil, nil })
	wire.Read.Handle(mux, func(_ context.Context, request *wire.ReadRequest) (*wire.ReadResponse, error) {
		if peer.hidesCopies {
			peer.deniedAt.Store(string(request.FileId), time.Now())
		}
		if peer.hidesCopies || peer.getPack(request.VolumeId).files.Intersect(n.fileGenerations[string(request.FileId)][request.VolumeId]).IsEmpty() {
			return nil, link.Errorf(link.CodeNotFound, "the file is not stored")
		}
		return nil, nil
	})
	if !peer.spec.IsOutdated {
		wire.ListDamagedCopies.Handle(mux, func(_ context.Context, request *wire.DamagedCopiesRequest) (*wire.DamagedCopiesResponse, error) {
			if peer.lacksFencingTokens {
				return &wire.DamagedCopiesResponse{}, nil
			}
			response := &wire.DamagedCopiesResponse{Generations: []byte(peer.listDamaged(request.VolumeId)), FencingToken: time.Now().UnixMilli()}
			response.ContactId = peer.getContactID()
			if request.RevokesFencingTokens && !peer.ignoresRevocations {
				peer.getPack(request.VolumeId).lastRevokedToken, response.HasRevokedFencingTokens = response.FencingToken, true
			}
			return response, nil
		})
	}
	wire.Prove.Handle(mux, func(_ context.Context, request *wire.ProveRequest) (*wire.ProveResponse, error) {
		if request.Length > 1 && !peer.answersProofs || peer.spec.IsOutdated {
			return nil, link.Errorf(link.CodeInvalid, "the peer gives no proof")
		}
		pack, generation := peer.getPack(request.VolumeId), request.File.Generation
		if !pack.files.Contains(generation) || peer.hasUnlinkedPacks {
			return nil, link.Errorf(link.CodeNotFound, "the file is not stored")
		}
		index, isBad := pack.badChunks[generation]
		badOffset := int64(index) * crypt.SealedChunkSize
		isBad = isBad && request.Offset < badOffset+crypt.SealedChunkSize && badOffset < request.Offset+request.Length
		if isBad && peer.checksChunks {
			return nil, link.Errorf(link.CodeCorrupt, "chunk %d is damaged", index)
		}
		// A proof of a whole file reads it.
		if request.Length > 1 && request.Length == request.File.SealedSize && !isBad {
			if isRead, _ := n.readCopy(peer.id, request.VolumeId, generation); !isRead {
				return nil, link.Errorf(link.CodeInternal, "generation %d was not read", generation)
			}
		}
		return &wire.ProveResponse{Digest: wire.ComputeProof(request.Nonce, fmt.Append(nil, generation, request.Offset, isBad))}, nil
	})
	wire.AnnounceCommits.Handle(mux, peer.pendingCopies.HandleAnnouncement)
	wire.Inventory.Handle(mux, func(context.Context, *wire.InventoryRequest) (*wire.InventoryResponse, error) {
		response := &wire.InventoryResponse{IsIncomplete: peer.hasReadErrors}
		for volumeID := range peer.claims {
			peer.getPack(volumeID)
		}
		for _, volumeID := range slices.Sorted(maps.Keys(peer.packs)) {
			if files := peer.listGenerations(volumeID); !files.IsEmpty() {
				response.Volumes = append(response.Volumes, &wire.VolumeInventory{VolumeId: volumeID, Generations: []byte(files)})
			}
			for _, placement := range slices.Sorted(maps.Keys(peer.packs[volumeID].staged)) {
				response.StagedPlacements = append(response.StagedPlacements, &wire.PlacementRequest{VolumeId: volumeID, Placement: placement})
			}
		}
		response.PendingVolumes = peer.pendingCopies.ListVolumes(response.Volumes)
		if n.onInventory != nil {
			n.onInventory(peer)
		}
		return response, nil
	})
	wire.ListFiles.Handle(mux, func(_ context.Context, request *wire.ListFilesRequest) (*wire.ListFilesResponse, error) {
		listEntries := func(generations seqset.Set) (files []*wire.FileEntry) {
			for generation := range generations.Subtract(seqset.Range(0, request.AfterGeneration+1)).All() {
				files = append(files, n.getFileEntry(request.VolumeId, generation))
			}
			return files
		}
		listed := peer.listGenerations(request.VolumeId)
		removed := peer.getPack(request.VolumeId).removed.Subtract(listed)
		return &wire.ListFilesResponse{Files: listEntries(listed), RemovedFiles: listEntries(removed), IsIncomplete: peer.hasReadErrors}, nil
	})
	wire.Remove.Handle(mux, func(_ context.Context, request *wire.RemoveRequest) (_ *wire.Empty, err error) {
		if err := peer.checkRemovalToken(request.VolumeId, request.FencingToken); err != nil {
			return nil, err
		}
		if peer.maxRemovedFiles > 0 && len(request.Files) > peer.maxRemovedFiles {
			return nil, link.Errorf(link.CodeFull, "the disk has no room for %d tombstones", len(request.Files))
		}
		if n.onRemove != nil && len(request.Files) > 0 {
			if err := n.onRemove(peer); err != nil {
				return nil, err
			}
		}
		if len(request.FencedFiles) > 0 && !peer.spec.IsOutdated {
			n.fenceFiles(peer, request)
		}
		var surplusPlacement uint32
		if request.Surplus {
			surplusPlacement = request.Placement
		}
		for _, file := range request.Files {
			peer.getPack(request.VolumeId).removeFile(surplusPlacement, file.Generation, n.fileGenerations[string(file.FileId)][request.VolumeId])
			if peer.keepsClaims && peer.claims[request.VolumeId].Contains(file.Generation) {
				err = link.Errorf(link.CodeInternal, "generation %d was not removed", file.Generation)
			}
		}
		return &wire.Empty{}, err
	})
	wire.Activate.Handle(mux, func(_ context.Context, request *wire.PlacementRequest) (*wire.VolumeInventory, error) {
		if err := checkMockToken(request.FencingToken); err != nil {
			return nil, err
		}
		err := n.activateFiles(peer, request.VolumeId, request.Placement)
		return &wire.VolumeInventory{Generations: []byte(peer.listGenerations(request.VolumeId))}, err
	})
	wire.PollReleases.Handle(mux, func(_ context.Context, request *wire.PollReleasesRequest) (*wire.PollReleasesResponse, error) {
		if peer.onReleasePoll != nil {
			peer.onReleasePoll(request.WaitReason)
		}
		return &wire.PollReleasesResponse{AllVolumes: peer.onReleasePoll != nil}, nil
	})
	wire.DiscardStaged.Handle(mux, func(_ context.Context, request *wire.PlacementRequest) (*wire.Empty, error) {
		delete(peer.getPack(request.VolumeId).staged, request.Placement)
		return &wire.Empty{}, nil
	})
	wire.DropVolume.Handle(mux, func(_ context.Context, request *wire.DropVolumeRequest) (*wire.Empty, error) {
		if err := peer.checkRemovalToken(request.VolumeId, request.FencingToken); err != nil {
			return nil, err
		}
		if n.onDrop != nil {
			n.onDrop(peer, request.VolumeId)
		}
		expectedAbsent := seqset.Set(request.ExpectedAbsent).Intersect(peer.listGenerations(request.VolumeId).Union(peer.listDamaged(request.VolumeId)))
		return &wire.Empty{}, peer.getPack(request.VolumeId).dropPlacement(request.Placement, expectedAbsent)
	})
	return mux
}

func (n *mockNetwork) RouteToGateway(peerID uint64) (link.Caller, error) {
	if state, _ := n.GetPeer(peerID); state != presence.Online {
		return nil, link.Errorf(link.CodeUnavailable, "peer %d is offline", peerID)
	}
	mux := link.NewMux()
	wire.CopyFiles.Handle(mux, n.copyToDestinations)
	wire.DropSurplusHolder.Handle(mux, copyproof.Dropper{Route: n.Route}.DropSurplusHolder)
	return mux, nil
}

// mockAbandonmentTime is how long a gateway observes a slow destination.
const mockAbandonmentTime = 30 * time.Second

func (n *mockNetwork) isAbandoned(request *wire.CopyFilesRequest) (isAbandoned bool) {
	if request.AbandonsSlowDestination {
		n.withLock(func() {
			downlink, uplink := n.peers[request.DestinationPeerId-1].downlink, n.peers[request.SourcePeerIds[0]-1].uplink
			isSlow := downlink > 0 && downlink < wire.PartSize/4 && (uplink == 0 || uplink > 3*downlink)
			isAbandoned = isSlow && sumSealedSizes(request.Files) > downlink*int64(mockAbandonmentTime/time.Second)
		})
	}
	return isAbandoned
}

func (n *mockNetwork) copyFiles(ctx context.Context, request *wire.CopyFilesRequest) (*wire.CopyFilesResponse, error) {
	if request.DestinationPeerId != 0 {
		n.withLock(func() {
			if n.onBatch != nil {
				n.onBatch(request)
			}
			for _, file := range request.Files {
				n.observer.observeReservation(request.DestinationPeerId, generationKey{request.VolumeId, file.Generation}, request.Placement)
			}
		})
	}
	if n.blockIf(ctx, request.SourcePeerIds[0], func(peer *mockPeer) bool { return peer.blocksCopies }) {
		return nil, ctx.Err()
	}
	if n.isAbandoned(request) {
		if !syncutil.Sleep(ctx, mockAbandonmentTime) {
			return nil, ctx.Err()
		}
		return &wire.CopyFilesResponse{Failure: "the destination is slow", IsDestinationFull: true, TransferredBytes: wire.PartSize}, nil
	}
	duration := mockBatchTime
	n.withLock(func() {
		duration += n.peers[request.SourcePeerIds[0]-1].queueTime
		for _, file := range request.Files {
			if destinationID := request.DestinationPeerId; destinationID != 0 && n.peers[destinationID-1].downlink > 0 {
				duration += time.Duration(file.SealedSize) * time.Second / time.Duration(n.peers[destinationID-1].downlink)
			}
			if uplink := n.peers[request.SourcePeerIds[0]-1].uplink; uplink > 0 && !request.SamplesChunk {
				duration += time.Duration(file.SealedSize) * time.Second / time.Duration(uplink)
			} else if uplink > 0 {
				duration += time.Duration(min(file.SealedSize, crypt.SealedChunkSize)) * time.Second / time.Duration(uplink)
			}
		}
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(duration):
	}
	response := &wire.CopyFilesResponse{}
	var reports []*wire.CopyReport
	var copied []uint64
	n.mutex.Lock()
	for _, file := range request.Files {
		isRead := slices.ContainsFunc(request.SourcePeerIds, func(peerID uint64) bool {
			isRead, damage := n.readCopy(peerID, request.VolumeId, file.Generation)
			if damage != nil {
				reports = append(reports, damage)
			}
			return isRead
		}) || n.canCombineChunks(request.SourcePeerIds, request.VolumeId, file.Generation)
		switch destinationID := request.DestinationPeerId; {
		case isRead && destinationID == 0 && request.SamplesChunk:
			n.verifiedBytes += min(file.SealedSize, crypt.SealedChunkSize)
		case isRead && destinationID == 0:
			n.verifiedBytes += file.SealedSize
		case isRead && n.peers[destinationID-1].acceptsBootID(request.DestinationBootId) &&
			n.appendFile(destinationID, request.VolumeId, request.Placement, file.Generation, request.Staged):
			n.copiedBytes += file.SealedSize
		default:
			response.Failure, response.ResumableBytes = "a source or the destination failed", n.resumableBytes
			if !isRead {
				response.UnsentGenerations = []byte(seqset.Set(response.UnsentGenerations).Union(seqset.Of(file.Generation)))
			}
			if isRead {
				response.TransferredBytes += file.SealedSize
				response.IsDestinationFull = n.peers[destinationID-1].isOnline && n.peers[destinationID-1].isFull
			}
			continue
		}
		response.TransferredBytes += file.SealedSize
		copied = append(copied, file.Generation)
	}
	reportCopies := n.reportCopies
	n.mutex.Unlock()
	if len(reports) > 0 {
		reportCopies(reports)
	}
	response.Generations = []byte(seqset.Of(copied...))
	for _, report := range reports {
		if request.DestinationPeerId == 0 && report.PeerId == request.SourcePeerIds[0] && !slices.Contains(copied, report.Generation) {
			response.DamagedGenerations = []byte(seqset.Set(response.DamagedGenerations).Union(seqset.Of(report.Generation)))
		}
	}
	return response, nil
}
