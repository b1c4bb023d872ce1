package shardleader

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/cluster/copyproof"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// listPageTimeout covers one page of a listing at minServingRate.
const listPageTimeout = 3 * peerCallTimeout

// peerClient asks peers what they store. It changes nothing.
type peerClient struct {
	*shardAccess
}

// fetchInventory returns a peer's generations in the volumes of this shard, which usually take a few bytes each.
func (c *peerClient) fetchInventory(ctx context.Context, peerID uint64) (*wire.InventoryResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	response, err := wire.Inventory.Call(ctx, c.Network.Route(peerID), &wire.InventoryRequest{Shard: c.Shard.GetMeta().Shard})
	if err != nil {
		return nil, fmt.Errorf("inventory of peer %016x: %w", peerID, err)
	}
	return response, nil
}

// checkNoUnknownCopies fails if a holder has a generation that the catalog has no record of. Dropping the holder would
// destroy a file that was acknowledged in a lost history.
func (c *peerClient) checkNoUnknownCopies(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	postponable, err := c.listPostponableGenerations(volume.ID, volume.ListDead().Subtract(holder.Unremoved))
	unknown := c.Shard.ListUnknownGenerations(volume.ID).Union(postponable)
	if err != nil || unknown.IsEmpty() {
		return err
	}
	response, err := c.fetchInventory(ctx, holder.PeerID)
	if err != nil {
		return err
	}
	key := holderKey{volume.ID, holder.PeerID}
	// The inventory does not say which volume it omits, so the holder's other packs do not delay this drop.
	if response.IsIncomplete {
		if err := c.checkListingIsComplete(ctx, key, unknown); err != nil {
			return err
		}
	}
	for _, inventory := range response.Volumes {
		if inventory.VolumeId != volume.ID {
			continue
		}
		if listed, err := seqset.Parse(inventory.Generations); err != nil || !listed.Intersect(unknown).IsEmpty() {
			return fmt.Errorf("peer %016x has files of volume %016x that holdfast recover has not recorded", holder.PeerID, volume.ID)
		}
	}
	if volume.Inherited.IsEmpty() {
		return nil
	}
	return c.visitListedFiles(ctx, key, func(files []*wire.FileEntry) error {
		recorded, err := c.selectRecordedFiles(key, files)
		if err == nil && len(recorded) < len(files) {
			return fmt.Errorf("peer %016x has other files than the catalog under generations of volume %016x", key.peerID, key.volumeID)
		}
		return err
	})
}

// checkListingIsComplete fails unless a holder lists all its copies in a volume, and none has a generation in unknown.
func (c *peerClient) checkListingIsComplete(ctx context.Context, key holderKey, unknown seqset.Set) error {
	return c.visitRequestedPages(ctx, key.peerID, &wire.ListFilesRequest{VolumeId: key.volumeID}, func(page *wire.ListFilesResponse) error {
		if page.IsIncomplete || slices.ContainsFunc(page.Files, func(file *wire.FileEntry) bool { return unknown.Contains(file.Generation) }) {
			return fmt.Errorf("peer %016x may have files of volume %016x that holdfast recover has not recorded", key.peerID, key.volumeID)
		}
		return nil
	})
}

// selectRecordedFiles omits those of a peer's listed files whose generations the catalog has for other files. After an
// accepted loss, holdfast recover takes generations from peers, which can lie about them.
func (c *peerClient) selectRecordedFiles(key holderKey, files []*wire.FileEntry) (recorded []*wire.FileEntry, err error) {
	if volume := c.Shard.GetVolume(key.volumeID); volume == nil || volume.Inherited.IsEmpty() {
		return files, nil
	}
	err = c.Group.View(func(reader pebble.Reader) error {
		classes, err := c.Shard.ClassifyCopies(reader, key.volumeID, files)
		for index, class := range classes {
			if class == wire.CopyClass_COPY_CLASS_RECORDED {
				recorded = append(recorded, files[index])
			}
		}
		return err
	})
	if err == nil && len(recorded) < len(files) {
		c.Logger.Warn("a peer has unrecorded files under recorded generations; run holdfast recover", "peer", fmt.Sprintf("%016x", key.peerID))
	}
	return recorded, err
}

// visitListedFiles passes each page of a peer's intact copies in a volume to visit.
func (c *peerClient) visitListedFiles(ctx context.Context, key holderKey, visit func([]*wire.FileEntry) error) error {
	return c.visitRequestedPages(ctx, key.peerID, &wire.ListFilesRequest{VolumeId: key.volumeID}, func(page *wire.ListFilesResponse) error { return visit(page.Files) })
}

// visitRequestedPages advances request.AfterGeneration.
func (c *peerClient) visitRequestedPages(ctx context.Context, peerID uint64, request *wire.ListFilesRequest, visit func(*wire.ListFilesResponse) error) error {
	for {
		pageContext, cancel := context.WithTimeout(ctx, listPageTimeout)
		page, err := wire.ListFiles.Call(pageContext, c.Network.Route(peerID), request)
		if cancel(); err != nil {
			return err
		}
		previous := request.AfterGeneration
		for _, file := range slices.Concat(page.Files, page.RemovedFiles) {
			request.AfterGeneration = max(request.AfterGeneration, file.Generation)
		}
		if err := visit(page); err != nil || !page.More || request.AfterGeneration == previous {
			return err
		}
	}
}

// observeIdenticalCopies finds those of entries for each part of which the two peers of key give the same proof under a fresh
// nonce. The remaining peer's copy is then no worse than the other. It stops at the first part that differs or fails.
func (c *peerClient) observeIdenticalCopies(ctx context.Context, volumeID uint64, key evictionKey, entries []*wire.FileEntry) observation {
	result, pass := c.beginObservation(key.remainingPeerID), copyproof.Pass{VolumeID: volumeID, Files: entries, Nonce: c.drawProofNonce()}
	var err error
	result.intact, result.time, err = pass.CompareCopies(ctx, c.Network.Route(key.peerID), c.Network.Route(key.remainingPeerID))
	if err = errors.Join(err, c.excludeUnlistedCopies(ctx, volumeID, &result)); err != nil {
		c.Logger.Debug("two copies were not shown to be equal", "error", err)
	}
	return result
}

// fetchFencingToken fails for an outdated peer, whatever the peer table says.
func (c *peerClient) fetchFencingToken(ctx context.Context, key holderKey) (int64, error) {
	token, err := copyproof.FetchFencingToken(ctx, c.Network.Route(key.peerID), key.volumeID)
	if err != nil {
		return 0, fmt.Errorf("get a fencing token from peer %016x: %w: %w", key.peerID, errPeerRequestFailed, err)
	}
	return token, nil
}

// fetchDeadRemovalToken returns the fencing token for a removal of dead generations, or 0 for a peer that issues none.
// Their content can become live again, and their bytes then justify other removals. So the caller must look for successors
// after this call: it finds each one for which the holder key has revoked its tokens, and a later revocation voids the request.
func (c *peerClient) fetchDeadRemovalToken(ctx context.Context, key holderKey) (int64, error) {
	callContext, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	response, err := wire.ListDamagedCopies.Call(callContext, c.Network.Route(key.peerID), &wire.DamagedCopiesRequest{VolumeId: key.volumeID})
	// A peer that does not know the method answers CodeInvalid.
	if err != nil && link.GetCode(err) != link.CodeInvalid {
		return 0, fmt.Errorf("get a fencing token from peer %016x: %w: %w", key.peerID, errPeerRequestFailed, err)
	}
	return response.GetFencingToken(), c.Group.ConfirmLeadership(ctx)
}

// listCopiesAfterRevocation returns the intact copies of the holder key, which no request with an earlier fencing token can remove.
func (c *peerClient) listCopiesAfterRevocation(ctx context.Context, key holderKey) (seqset.Set, error) {
	callContext, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	response, err := wire.ListDamagedCopies.Call(callContext, c.Network.Route(key.peerID), &wire.DamagedCopiesRequest{VolumeId: key.volumeID, RevokesFencingTokens: true})
	if err == nil && !response.HasRevokedFencingTokens {
		err = errors.New("the peer runs one of the first four releases")
	}
	if err != nil {
		return "", fmt.Errorf("revoke the fencing tokens of peer %016x: %w", key.peerID, err)
	}
	return c.listIntactCopies(ctx, key)
}

// listFencedCopies returns the intact copies of the holder key, which no drop of an earlier placement can remove.
func (c *peerClient) listFencedCopies(ctx context.Context, key holderKey) (seqset.Set, error) {
	holder := c.getVolume(key.volumeID).FindPeer(key.peerID)
	if holder == nil || !holder.IsWritable() {
		return "", fmt.Errorf("peer %016x is no active holder of volume %016x", key.peerID, key.volumeID)
	}
	listed, err := copyproof.FenceDrops(ctx, c.Network.Route(key.peerID), key.volumeID, holder.Placement)
	// A lost history has dropped a higher placement, which fences the earlier ones too.
	if link.GetCode(err) == link.CodeFenced {
		return c.listIntactCopies(ctx, key)
	}
	return listed, err
}

// listStoredFiles asks a holder for the generations of which it has bytes. It fails while the peer cannot read the
// volume's index.
func (c *peerClient) listStoredFiles(ctx context.Context, key holderKey) (intact, damaged seqset.Set, err error) {
	addDamaged := func() error {
		generations, err := c.fetchDamagedCopies(ctx, key)
		damaged = damaged.Union(generations)
		return err
	}
	addIntact := func() (err error) {
		intact, err = c.listIntactCopies(ctx, key)
		return err
	}
	// A copy can move between the two lists in either direction.
	for _, addList := range []func() error{addDamaged, addIntact, addDamaged} {
		if err := addList(); err != nil {
			return "", "", fmt.Errorf("list volume %016x on peer %016x: %w: %w", key.volumeID, key.peerID, errPeerRequestFailed, err)
		}
	}
	return intact, damaged, nil
}

func (c *peerClient) listIntactCopies(ctx context.Context, key holderKey) (intact seqset.Set, err error) {
	response, err := c.fetchInventory(ctx, key.peerID)
	if err != nil {
		return "", err
	}
	for _, inventory := range response.Volumes {
		if inventory.VolumeId == key.volumeID {
			return seqset.Parse(inventory.Generations)
		}
	}
	// An inventory also omits a volume whose index is unreadable. Its listing fails.
	err = c.visitListedFiles(ctx, key, func(files []*wire.FileEntry) error {
		intact = intact.Union(wire.ListGenerations(slices.DeleteFunc(files, func(file *wire.FileEntry) bool { return file.Generation >= seqset.MaxValue })))
		return nil
	})
	return intact, err
}

func (c *peerClient) fetchDamagedCopies(ctx context.Context, key holderKey) (seqset.Set, error) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	response, err := wire.ListDamagedCopies.Call(ctx, c.Network.Route(key.peerID), &wire.DamagedCopiesRequest{VolumeId: key.volumeID})
	if err != nil {
		return "", err
	}
	return seqset.Parse(response.Generations)
}

// proveStorage asks a job's one source for a proof of the first live one of generations.
func (c *peerClient) proveStorage(ctx context.Context, job *copyJob, generations seqset.Set) error {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	for {
		files, generation, err := c.readManifest(job.volumeID, generations.Intersect(c.getVolume(job.volumeID).Live), 1, unlimitedBytes)
		if err == nil && len(files) > 0 {
			request := &wire.ProveRequest{VolumeId: job.volumeID, File: job.predecessors.getStoredEntry(files[0]), Length: 1, Nonce: c.drawProofNonce()}
			_, err = wire.Prove.Call(ctx, c.Network.Route(job.sourcePeerIDs[0]), request)
		}
		switch {
		case err == nil:
			return nil
		case len(files) == 0 || !generation.Intersect(c.getVolume(job.volumeID).Live).IsEmpty():
			job.hasPeerFailed = job.hasPeerFailed || len(files) > 0 && isPeerFailure(err)
			return fmt.Errorf("peer %016x did not prove that it still stores volume %016x: %w", job.sourcePeerIDs[0], job.volumeID, err)
		}
	}
}

// isPeerFailure reports whether err is from a peer's disk. A route fails with other codes.
func isPeerFailure(err error) bool {
	code := link.GetCode(err)
	return code == link.CodeNotFound || code == link.CodeCorrupt || code == link.CodeInternal
}

// subtractAbsentFiles returns files without those for which a read from the holder key finds no bytes, so that a false
// listing blocks no request. It stops after the first batch in which the holder has bytes.
func (c *peerClient) subtractAbsentFiles(ctx context.Context, key holderKey, files seqset.Set) (seqset.Set, error) {
	for !files.IsEmpty() {
		entries, batch, err := c.readManifest(key.volumeID, files, probeWindow, unlimitedBytes)
		if err != nil || len(entries) == 0 {
			return files, err
		}
		absent := selectFilesConcurrently(entries, func(file *wire.FileEntry) bool {
			ctx, cancel := context.WithTimeout(ctx, readProbeTimeout)
			defer cancel()
			request := &wire.ReadRequest{VolumeId: key.volumeID, FileId: file.FileId, Length: 1}
			_, _, err := wire.Read.CallWithPayload(ctx, c.Network.Route(key.peerID), request, nil)
			return link.GetCode(err) == link.CodeNotFound
		})
		if files = files.Subtract(absent); absent != batch {
			break
		}
	}
	return files, nil
}

// probeRead asks a holder for up to maxLength bytes of a file, in the foreground. One byte overtakes all bulk data on a
// link, and a chunk shares it with clients' reads. The result is errReadUnanswered only if the same route then answers a ping, which
// rules out a stalled gateway or network. Any answer passes, because the copy job verifies the content.
func (c *peerClient) probeRead(ctx context.Context, key holderKey, files seqset.Set, maxLength int64) error {
	entries, _, err := c.readManifest(key.volumeID, files.Intersect(c.getVolume(key.volumeID).Live), 1, unlimitedBytes)
	if err != nil || len(entries) == 0 {
		return err
	}
	route := c.Network.Route(key.peerID)
	readContext, cancelRead := context.WithTimeout(ctx, readProbeTimeout)
	defer cancelRead()
	request := &wire.ReadRequest{VolumeId: key.volumeID, FileId: entries[0].FileId, Length: min(maxLength, entries[0].SealedSize)}
	if _, _, err = wire.Read.CallWithPayload(readContext, route, request, nil); err == nil || readContext.Err() == nil {
		return nil
	}
	pingContext, cancelPing := context.WithTimeout(ctx, readProbeTimeout)
	defer cancelPing()
	if _, err = wire.Ping.Call(pingContext, route, &wire.PingRequest{HeartbeatIntervalMs: c.Settings.HeartbeatIntervalMs}); err == nil {
		err = errReadUnanswered
	}
	return fmt.Errorf("read %d bytes from peer %016x: %w", request.Length, key.peerID, err)
}

// listDamagedCopies asks the peer, whose findings may not be on record yet. A peer of release 1 does not answer.
func (c *peerClient) listDamagedCopies(ctx context.Context, volumeID, peerID uint64) seqset.Set {
	damaged, err := c.fetchDamagedCopies(ctx, holderKey{volumeID, peerID})
	if err != nil {
		c.Logger.Debug("a peer did not list its damaged copies", "error", err)
		return ""
	}
	return damaged
}
