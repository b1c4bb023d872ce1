package namesim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/pendingcopy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const peerCount = wire.AcknowledgementGroups

// mockPeer is always online. It lists only the copies that it was not told to remove, but serves all bytes that it ever had,
// so only the catalog and the gateways keep deleted content from clients.
type mockPeer struct {
	mux           *link.Mux
	presence      *wire.PeerPresence
	pendingCopies pendingcopy.Table
	// sealedBytes is keyed by file ID, and volumes by volume ID and then by file ID.
	sealedBytes map[string][]byte
	volumes     map[uint64]map[string]*wire.FileEntry
}

func newMockPeer(index int) *mockPeer {
	p := &mockPeer{mux: link.NewMux(), sealedBytes: map[string][]byte{}, volumes: map[uint64]map[string]*wire.FileEntry{}}
	p.presence = &wire.PeerPresence{
		PeerId: uint64(index + 1), Online: true, BootId: 1, Health: &wire.PeerHealth{Serving: true, Accepting: true},
		Spec: &wire.PeerSpec{TimeZoneMinutes: new(int32(index * 360)), Network: fmt.Sprint("network", index)},
	}
	wire.Ping.Handle(p.mux, func(context.Context, *wire.PingRequest) (*wire.PeerHealth, error) { return p.presence.Health, nil })
	wire.AnnounceCommits.Handle(p.mux, p.pendingCopies.HandleAnnouncement)
	wire.Append.HandleWithPayload(p.mux, func(_ context.Context, request *wire.AppendRequest, payload []byte) (*wire.AppendResponse, []byte, error) {
		p.storeCopy(request.VolumeId, request.IsPending, request.File, payload)
		return &wire.AppendResponse{Complete: true}, nil, nil
	})
	wire.AppendFiles.HandleWithPayload(p.mux, p.appendFiles)
	wire.Read.HandleWithPayload(p.mux, func(_ context.Context, request *wire.ReadRequest, _ []byte) (*wire.ReadResponse, []byte, error) {
		sealed, err := p.readRange(request.FileId, request.Offset, request.Length)
		return nil, sealed, err
	})
	wire.Prove.Handle(p.mux, func(_ context.Context, request *wire.ProveRequest) (*wire.ProveResponse, error) {
		sealed, err := p.readRange(request.File.FileId, request.Offset, request.Length)
		return &wire.ProveResponse{Digest: wire.ComputeProof(request.Nonce, sealed)}, err
	})
	wire.Remove.Handle(p.mux, func(_ context.Context, request *wire.RemoveRequest) (*wire.Empty, error) {
		for _, file := range request.Files {
			if p.volumes[request.VolumeId][string(file.FileId)].GetGeneration() <= file.Generation {
				delete(p.volumes[request.VolumeId], string(file.FileId))
			}
		}
		return nil, nil
	})
	wire.DropVolume.Handle(p.mux, func(_ context.Context, request *wire.DropVolumeRequest) (*wire.Empty, error) {
		delete(p.volumes, request.VolumeId)
		return nil, nil
	})
	wire.Inventory.Handle(p.mux, p.listInventory)
	wire.Locate.Handle(p.mux, p.locateFiles)
	wire.ListDamagedCopies.Handle(p.mux, func(context.Context, *wire.DamagedCopiesRequest) (*wire.DamagedCopiesResponse, error) {
		return nil, nil
	})
	return p
}

func (p *mockPeer) storeCopy(volumeID uint64, isPending bool, file *wire.FileEntry, sealed []byte) {
	p.pendingCopies.RecordAppend(volumeID, isPending, file)
	if p.volumes[volumeID] == nil {
		p.volumes[volumeID] = map[string]*wire.FileEntry{}
	}
	if p.sealedBytes[string(file.FileId)] = sealed; p.volumes[volumeID][string(file.FileId)].GetGeneration() < file.Generation {
		p.volumes[volumeID][string(file.FileId)] = file
	}
}

func (p *mockPeer) appendFiles(_ context.Context, request *wire.AppendFilesRequest, payload []byte) (*wire.AppendFilesResponse, []byte, error) {
	response := &wire.AppendFilesResponse{}
	for _, file := range request.Files {
		p.storeCopy(request.VolumeId, request.IsPending, file, payload[:file.SealedSize])
		response.Statuses, payload = append(response.Statuses, wire.EncodeStatus(nil)), payload[file.SealedSize:]
	}
	return response, nil, nil
}

func (p *mockPeer) readRange(fileID []byte, offset, length int64) ([]byte, error) {
	sealed := p.sealedBytes[string(fileID)]
	if sealed == nil {
		return nil, link.Errorf(link.CodeNotFound, "the file is not stored")
	}
	return sealed[offset:min(offset+length, int64(len(sealed)))], nil
}

func (p *mockPeer) listInventory(_ context.Context, request *wire.InventoryRequest) (*wire.InventoryResponse, error) {
	response := &wire.InventoryResponse{}
	for _, volumeID := range slices.Sorted(maps.Keys(p.volumes)) {
		var generations []uint64
		for _, file := range p.volumes[volumeID] {
			generations = append(generations, file.Generation)
		}
		if len(generations) > 0 && wire.GetVolumeShard(volumeID) == request.Shard {
			response.Volumes = append(response.Volumes, &wire.VolumeInventory{VolumeId: volumeID, Generations: []byte(seqset.Of(generations...))})
		}
	}
	response.PendingVolumes = p.pendingCopies.ListVolumes(response.Volumes)
	return response, nil
}

func (p *mockPeer) locateFiles(_ context.Context, request *wire.LocateRequest) (*wire.LocateResponse, error) {
	response := &wire.LocateResponse{}
	for volumeID, files := range p.volumes {
		for _, fileID := range request.FileIds {
			if file := files[string(fileID)]; file != nil {
				response.Files = append(response.Files, &wire.LocatedFile{VolumeId: volumeID, File: file})
			}
		}
	}
	p.pendingCopies.MarkFiles(response.Files)
	return response, nil
}

// peerSet has the peer with ID i+1 at index i. It implements gateway.Peers and peertable.Source.
type peerSet []*mockPeer

func newPeerSet() (peers peerSet) {
	for index := range peerCount {
		peers = append(peers, newMockPeer(index))
	}
	return peers
}

func (p peerSet) GetPeer(peerID uint64) (presence.State, *wire.PeerPresence) {
	return presence.Online, p[peerID-1].presence
}

func (p peerSet) ListOnlinePeers() (peerIDs []uint64) {
	for _, peer := range p {
		peerIDs = append(peerIDs, peer.presence.PeerId)
	}
	return peerIDs
}

func (p peerSet) Route(peerID uint64) link.Caller           { return p[peerID-1].mux }
func (p peerSet) RouteData(peerID uint64) link.Caller       { return p.Route(peerID) }
func (peerSet) IsLocal(uint64) bool                         { return true }
func (peerSet) GetIdleTime(uint64) (time.Duration, bool)    { return 0, true }
func (peerSet) ConfirmSilence(context.Context, uint64) bool { return false }
func (peerSet) ListLatestArrivals() []uint64                { return nil }
func (peerSet) IsBehindPartition(uint64) bool               { return false }
func (peerSet) GetGatewaySilence() time.Duration            { return 0 }
func (peerSet) ResumePartition(map[uint64]time.Time)        {}
func (peerSet) GetObservationVersion() uint64               { return 1 }
