package gateway

// After a rollback, an upload can acknowledge a generation that the gateways have tombstones of. They revoke those by
// themselves only after their next lease renewal, which an outage of the catalog prevents.

import (
	"context"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxRevocationAttempts bounds the lookups for a tombstone that changes during each of them.
const maxRevocationAttempts = 3

// listEntries returns a file's current tombstones.
func (l *tombstoneLog) listEntries(id crypt.FileID) []tombstoneEntry {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.Clone(l.entries[id])
}

// revokeTombstonesOnGateways precedes the acknowledgement of known content. A gateway that does not answer keeps its
// tombstone until it reaches the leader, which makes no answer wrong.
func (s *uploadSession) revokeTombstonesOnGateways(ctx context.Context) {
	g := s.gateway
	// This gateway may be the only one that has revoked its tombstone, which leaves the preceding generation.
	if !slices.ContainsFunc(g.tombstones.listEntries(s.id), func(entry tombstoneEntry) bool {
		entry.Generation++
		return entry.coversGeneration(s.volumeID, s.file.Generation)
	}) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, deleteConfirmationTimeout)
	defer cancel()
	request := &wire.GenerationRequest{Shard: s.shard.index, FileId: s.id[:], VolumeId: s.volumeID, Generation: s.file.Generation}
	var calls sync.WaitGroup
	for _, address := range g.cluster.GetDirectory().GetGatewayAddresses() {
		if address != g.address {
			calls.Go(func() {
				if _, err := wire.RevokeTombstones.Call(ctx, g.getGateway(address), request); err != nil {
					g.logger.Debug("a gateway did not revoke its tombstones", "gateway", address, "error", err)
				}
			})
		}
	}
	if _, err := g.revokeTombstones(ctx, request); err != nil {
		g.logger.Debug("the tombstones of a stored file were not revoked", "error", err)
	}
	calls.Wait()
}

// revokeTombstones asks the leader about each tombstone that covers the request's generation, and syncs the outcome.
func (g *Gateway) revokeTombstones(ctx context.Context, request *wire.GenerationRequest) (*wire.Empty, error) {
	id, err := crypt.ParseFileID(request.FileId)
	if err != nil {
		return nil, link.Errorf(link.CodeInvalid, "%w", err)
	}
	shard, err := g.getFileShard(ctx, id)
	if err != nil {
		return nil, err
	}
	for range maxRevocationAttempts {
		var failure error
		for _, entry := range g.tombstones.listEntries(id) {
			if failure == nil && entry.coversGeneration(request.VolumeId, request.Generation) {
				failure = shard.revokeIfLive(ctx, entry)
			}
		}
		if err = failure; err == nil {
			return &wire.Empty{}, g.tombstones.syncFile()
		}
	}
	return nil, err
}
