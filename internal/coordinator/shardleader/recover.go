package shardleader

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// PinFiles gives files a hash reference.
func (l *Leader) PinFiles(ctx context.Context, request *wire.PinFilesRequest) (*wire.Empty, error) {
	return &wire.Empty{}, l.proposeHistory(ctx, &wire.HistoryCommand{Command: &wire.HistoryCommand_PinFiles{PinFiles: request}})
}

// listUnrecorded returns those of a volume's listed generations that only a lost history can have issued.
func (l *Leader) listUnrecorded(volumeID uint64, listed seqset.Set) seqset.Set {
	unknown := l.Shard.ListUnknownGenerations(volumeID)
	return listed.Intersect(unknown)
}

// checkNoUnknownCopies fails if a holder has a generation that the catalog has no record of. Dropping the holder would
// destroy a file that was acknowledged in a lost history.
func (l *Leader) checkNoUnknownCopies(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	if holder == nil {
		return nil
	}
	unknown := l.Shard.ListUnknownGenerations(volume.ID)
	if unknown.IsEmpty() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	response, err := wire.Inventory.Call(ctx, l.Network.Route(holder.PeerID), &wire.InventoryRequest{Shard: wire.GetVolumeShard(volume.ID)})
	if err != nil {
		return fmt.Errorf("inventory of peer %016x: %w", holder.PeerID, err)
	}
	for _, inventory := range response.Volumes {
		if inventory.VolumeId != volume.ID {
			continue
		}
		if listed, err := seqset.Parse(inventory.Generations); err != nil || !listed.Intersect(unknown).IsEmpty() {
			return fmt.Errorf("peer %016x has files of volume %016x that holdfast recover has not recorded", holder.PeerID, volume.ID)
		}
	}
	return nil
}

// ConfirmFileAbsence fails with CodeUnavailable if an accepted loss may include the record of a file that the shard lacks.
func (l *Leader) ConfirmFileAbsence(fileID []byte) error {
	meta := l.Shard.GetMeta()
	if !meta.History.GetMayLackFiles() {
		return nil
	}
	return l.Group.View(func(reader pebble.Reader) error {
		if isDeleted, err := catalog.IsDeletedSinceRollback(reader, meta, fileID); isDeleted || err != nil {
			return err
		}
		return link.Errorf(link.CodeUnavailable, "the catalog may lack files since an accepted loss, until holdfast recover --finish")
	})
}
