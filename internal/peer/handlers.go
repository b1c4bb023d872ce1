package peer

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Requests beyond these limits fail with CodeOverloaded.
const (
	maxRequestsPerLink     = 1024
	maxRequestBytesPerLink = 128 << 20
	maxQueuedReadBytes     = 64 << 20
)

// maxInventoryWait is below the leaders' timeout. A peer that starts without a checkpoint then asks them to try again.
const maxInventoryWait = 15 * time.Second

// newMux returns the handlers of every peer method but Ping, which belongs to a link.
func (d *daemon) newMux() *link.Mux {
	mux := link.NewMux()
	wire.Read.HandleWithPooledPayload(mux, d.handleRead)
	wire.Read.HandleInline(mux, d.handleCachedRead)
	wire.Prove.Handle(mux, func(_ context.Context, request *wire.ProveRequest) (*wire.ProveResponse, error) {
		digest, err := d.store.Prove(request)
		return &wire.ProveResponse{Digest: digest}, err
	})
	wire.Append.HandleWithPayload(mux, d.handleAppend)
	wire.ResumeWrite.Handle(mux, func(_ context.Context, request *wire.ResumeWriteRequest) (*wire.ResumeWriteResponse, error) {
		parts, err := d.store.ResumeWrite(request)
		return &wire.ResumeWriteResponse{ReceivedParts: []byte(parts)}, err
	})
	wire.AppendFiles.HandleWithPayload(mux, d.handleAppendFiles)
	wire.AnnounceCommits.Handle(mux, d.pendingCopies.HandleAnnouncement)
	wire.Remove.Handle(mux, func(_ context.Context, request *wire.RemoveRequest) (*wire.Empty, error) {
		return nil, d.removals.runRemoval(d.bootID, request.VolumeId, request.FencingToken, func() error { return d.store.Remove(request) })
	})
	wire.Activate.Handle(mux, func(_ context.Context, request *wire.PlacementRequest) (*wire.VolumeInventory, error) {
		if err := checkFencingToken(d.bootID, request.FencingToken, time.Now()); err != nil {
			return nil, err
		}
		return d.store.Activate(request.VolumeId, request.Placement)
	})
	wire.DiscardStaged.Handle(mux, func(_ context.Context, request *wire.PlacementRequest) (*wire.Empty, error) {
		return nil, d.store.DiscardStaged(request)
	})
	wire.DropVolume.Handle(mux, func(_ context.Context, request *wire.DropVolumeRequest) (*wire.Empty, error) {
		return nil, d.removals.runRemoval(d.bootID, request.VolumeId, request.FencingToken, func() error { return d.store.DropVolume(request) })
	})
	wire.PollReleases.Handle(mux, d.handlePollReleases)
	wire.ReadPosition.Handle(mux, d.handleReadPosition)
	wire.StorePosition.Handle(mux, d.handleStorePosition)
	wire.StorePosition.HandleInline(mux, d.handleIdleStorePosition)
	wire.Inventory.Handle(mux, d.handleInventory)
	wire.ListVolumes.Handle(mux, func(context.Context, *wire.Empty) (*wire.ListVolumesResponse, error) {
		return &wire.ListVolumesResponse{VolumeIds: d.store.ListVolumeIDs()}, nil
	})
	wire.ListFiles.Handle(mux, func(_ context.Context, request *wire.ListFilesRequest) (*wire.ListFilesResponse, error) {
		return d.store.ListFiles(request)
	})
	wire.ListDamagedCopies.Handle(mux, func(_ context.Context, request *wire.DamagedCopiesRequest) (*wire.DamagedCopiesResponse, error) {
		if request.RevokesFencingTokens {
			d.removals.revokeTokens(d.bootID, request.VolumeId)
		}
		return &wire.DamagedCopiesResponse{
			Generations: []byte(d.store.ListDamagedCopies(request.VolumeId)), FencingToken: makeFencingToken(d.bootID, time.Now()),
			HasRevokedFencingTokens: request.RevokesFencingTokens, ContactId: d.contact.getID(),
		}, nil
	})
	wire.Locate.Handle(mux, func(_ context.Context, request *wire.LocateRequest) (*wire.LocateResponse, error) {
		files, err := d.store.Locate(request.FileIds)
		d.pendingCopies.MarkFiles(files)
		return &wire.LocateResponse{Files: files}, err
	})
	wire.Locate.HandleInline(mux, func(request *wire.LocateRequest) (*wire.LocateResponse, []byte, error) {
		if len(request.FileIds) > 0 {
			return nil, nil, link.ErrWouldBlock
		}
		return nil, nil, nil // An empty request is a gateway's probe.
	})
	return mux
}

// admitRead admits the read of a last copy whatever clients have queued.
func (d *daemon) admitRead(isLastCopy bool) error {
	syncutil.Notify(d.activityWakeup)
	if queuedBytes := d.uplink.Load().GetQueuedBytes(); queuedBytes > maxQueuedReadBytes && !isLastCopy {
		return link.Errorf(link.CodeOverloaded, "%d bytes wait for the uplink; the limit is %d", queuedBytes, maxQueuedReadBytes)
	}
	return nil
}

// makeReadResponse returns nil, which needs no encoding, while nothing is queued.
func (d *daemon) makeReadResponse() *wire.ReadResponse {
	if queuedBytes := d.uplink.Load().GetQueuedBytes(); queuedBytes > 0 {
		return &wire.ReadResponse{QueuedBytes: queuedBytes, DeferredBytes: min(d.uplink.Load().GetDeferredBytes(), queuedBytes)}
	}
	return nil
}

func (d *daemon) handleRead(ctx context.Context, request *wire.ReadRequest, _ []byte) (*wire.ReadResponse, []byte, error) {
	if err := d.admitRead(link.IsReservedCall(ctx)); err != nil {
		return nil, nil, err
	}
	data, err := d.store.Read(request)
	return d.makeReadResponse(), data, err
}

func (d *daemon) handleCachedRead(request *wire.ReadRequest) (*wire.ReadResponse, []byte, error) {
	if err := d.admitRead(false); err != nil {
		return nil, nil, err
	}
	data, ok := d.store.ReadCached(request)
	if !ok {
		return nil, nil, link.ErrWouldBlock
	}
	return d.makeReadResponse(), data, nil
}

func (d *daemon) admitAppend(volumeID uint64) error {
	syncutil.Notify(d.activityWakeup)
	if d.settings.Load().Leaving {
		return link.Errorf(link.CodeFull, "peer is leaving and takes no copy of volume %016x", volumeID)
	}
	if d.getRestriction() >= restrictionReadOnly {
		return link.Errorf(link.CodeFull, "peer is at its traffic limit and takes no copy of volume %016x", volumeID)
	}
	return nil
}

func (d *daemon) handleAppend(_ context.Context, request *wire.AppendRequest, payload []byte) (*wire.AppendResponse, []byte, error) {
	if request.BootId != 0 && request.BootId != d.bootID && request.BootId != d.contact.getID() {
		return nil, nil, link.Errorf(link.CodeAborted, "boot_id is %016x, but the peer has restarted or had an outage", request.BootId)
	}
	if err := d.admitAppend(request.VolumeId); err != nil {
		return nil, nil, err
	}
	d.pendingCopies.RecordAppend(request.VolumeId, request.IsPending, request.File)
	isComplete, err := d.store.Append(request, payload)
	bufferpool.Put(payload)
	response := &wire.AppendResponse{Complete: isComplete}
	if isComplete && request.Challenge != nil {
		response.Digest = d.answerChallenge(request.VolumeId, request.File, request.Challenge)
	}
	return response, nil, err
}

// answerChallenge returns nil after an error. The gateway then asks with wire.Prove, which reports the cause.
func (d *daemon) answerChallenge(volumeID uint64, file *wire.FileEntry, challenge *wire.Challenge) []byte {
	digest, _ := d.store.Prove(&wire.ProveRequest{VolumeId: volumeID, File: file, Offset: challenge.Offset, Length: challenge.Length, Nonce: challenge.Nonce})
	return digest
}

func (d *daemon) handleAppendFiles(_ context.Context, request *wire.AppendFilesRequest, payload []byte) (*wire.AppendFilesResponse, []byte, error) {
	if err := d.admitAppend(request.VolumeId); err != nil {
		return nil, nil, err
	}
	d.pendingCopies.RecordAppend(request.VolumeId, request.IsPending, request.Files...)
	fileErrors, err := d.store.AppendFiles(request, payload)
	bufferpool.Put(payload)
	response := &wire.AppendFilesResponse{Statuses: make([]*wire.ItemStatus, len(fileErrors))}
	for index, fileErr := range fileErrors {
		response.Statuses[index] = wire.EncodeStatus(fileErr)
		if index < len(request.Challenges) {
			response.Digests = append(response.Digests, d.answerChallenge(request.VolumeId, request.Files[index], request.Challenges[index]))
		}
	}
	return response, nil, err
}

// handleInventory refuses while the disk fails, because a leader would write off copies that may be only unreadable.
func (d *daemon) handleInventory(ctx context.Context, request *wire.InventoryRequest) (*wire.InventoryResponse, error) {
	if !d.store.GetHealth().Serving {
		return nil, link.Errorf(link.CodeUnavailable, "disk of data directory %s is stalled or failing", d.directory)
	}
	ctx, cancel := context.WithTimeout(ctx, maxInventoryWait)
	defer cancel()
	if err := d.store.WaitForShard(ctx, request.Shard); err != nil {
		return nil, err
	}
	// A pack can fail or recover during the listing.
	wasIncomplete := d.store.HasUnavailablePack(request.Shard)
	response := &wire.InventoryResponse{Volumes: d.store.ListInventory(request.Shard), DamagedVolumes: d.store.ListDamagedVolumes(request.Shard)}
	response.StagedPlacements, response.PendingVolumes = d.store.ListStagedPlacements(request.Shard), d.pendingCopies.ListVolumes(response.Volumes)
	if response.IsIncomplete = wasIncomplete || d.store.HasUnavailablePack(request.Shard); !response.IsIncomplete {
		d.pendingCopies.ForgetAbsentCopies(request.Shard, response.Volumes)
	}
	return response, nil
}
