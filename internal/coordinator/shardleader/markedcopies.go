package shardleader

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// excludeMarkedFiles returns an order to remove dead generations from a peer, without the files of which that peer has
// a copy that a lost history acknowledged after their delete.
func (l *Leader) excludeMarkedFiles(ctx context.Context, key holderKey, order []*wire.FileEntry) ([]*wire.FileEntry, error) {
	meta, isOrdered := l.Shard.GetMeta(), map[string]bool{}
	for _, entry := range order {
		if catalog.MayPrecedeLostAcknowledgement(meta, key.volumeID, entry) {
			isOrdered[string(entry.FileId)] = true
		}
	}
	if len(isOrdered) == 0 {
		return order, nil
	}
	kept, err := l.protectMarkedCopies(ctx, key, func(marked *wire.FileEntry) bool { return isOrdered[string(marked.FileId)] })
	return slices.DeleteFunc(order, func(entry *wire.FileEntry) bool {
		return slices.ContainsFunc(kept, func(marked *wire.FileEntry) bool { return bytes.Equal(marked.FileId, entry.FileId) })
	}), err
}

// protectMarkedCopies returns those of a peer's selected copies that its marks keep. None of them is dead afterwards.
func (l *Leader) protectMarkedCopies(ctx context.Context, key holderKey, isSelected func(*wire.FileEntry) bool) ([]*wire.FileEntry, error) {
	marked, err := l.listMarkedCopies(ctx, key, isSelected)
	if err != nil || len(marked) == 0 {
		return nil, err
	}
	request := &wire.RecoverVolumeRequest{VolumeId: key.volumeID, MarkedCopies: marked}
	result, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_RecoverVolume{RecoverVolume: request}})
	if err != nil || len(result.Recovery.KeptFiles) == 0 {
		return nil, err
	}
	l.Logger.Error("deleted files were stored again in a lost history; run holdfast recover",
		"volume", fmt.Sprintf("%016x", key.volumeID), "files", len(result.Recovery.KeptFiles))
	// Earlier inventories took the copies for dead ones.
	return result.Recovery.KeptFiles, l.maintenance.inspectState(ctx, func() {
		l.maintenance.queueInventory(l.maintenance.getPeer(key.peerID))
		for _, holder := range l.getVolume(key.volumeID).Holders {
			l.maintenance.queueInventory(l.maintenance.getPeer(holder.PeerID))
		}
	})
}

// listMarkedCopies returns a peer's selected copies that have a mark, each with its number.
func (l *Leader) listMarkedCopies(ctx context.Context, key holderKey, isSelected func(*wire.FileEntry) bool) (marked []*wire.FileEntry, err error) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	copies := map[uint64]*wire.FileEntry{}
	err = l.visitListedPages(ctx, key, func(page *wire.ListFilesResponse) error {
		for _, entry := range page.Files {
			if isSelected(entry) && len(copies) < maxVolumeFiles {
				copies[entry.Generation] = entry
			}
		}
		// Marks follow all copies in the order of generations.
		for _, entry := range page.RemovedFiles {
			if mark, isMark := wire.DecodeMark(entry.FileId, entry.Generation); isMark && copies[mark.Generation] != nil {
				marked = append(marked, &wire.FileEntry{FileId: copies[mark.Generation].FileId, Generation: mark.Generation, Acknowledgement: mark.Acknowledgement})
				delete(copies, mark.Generation)
			}
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list volume %016x on peer %016x: %w: %w", key.volumeID, key.peerID, errOrderFailed, err)
	}
	return marked, nil
}
