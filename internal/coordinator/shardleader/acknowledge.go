package shardleader

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/roster"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// markTimeout bounds the wait for holders to store marks. Once enough have, the others get lateMarkTimeout.
	markTimeout     = 2 * time.Second
	lateMarkTimeout = 100 * time.Millisecond
	// otherMarkedPeerCount peers that do not hold the volume get its marks too, for a recovery while its holders are offline.
	otherMarkedPeerCount = 4
	// maxMarkedVolumes bounds the volumes whose marks one command sends at a time.
	maxMarkedVolumes = 64
	// markRetryDelay separates the attempts to reach holders, which a new leader may not have observed yet.
	markRetryDelay = 100 * time.Millisecond
)

// errTooFewMarks means that a command is committed, but must not be acknowledged.
var errTooFewMarks = errors.New("too few holders of the file are reachable")

// markingGroup sends a command's marks to the holders before it returns the result, whichever request proposed it.
type markingGroup struct {
	Group
	leader *Leader
	// network is not guarded, because a mark removes nothing.
	network Network
}

// markedPeers has, by volume, the peers that have stored a command's marks.
type markedPeers map[uint64][]uint64

// Propose implements catalog.Proposer. A command whose marks too few holders stored has errTooFewMarks in its result.
func (g markingGroup) Propose(ctx context.Context, command []byte) (any, error) {
	outcome, err := g.Group.Propose(ctx, command)
	result, _ := outcome.(catalog.Result)
	if err != nil || len(result.Marks) == 0 {
		return outcome, err
	}
	marked, err := g.storeMarks(ctx, result.Marks)
	if err != nil {
		return nil, err
	}
	if result.Batch == nil {
		result.Err = cmp.Or(result.Err, g.checkMarks(result.Marks, marked))
	}
	for index, inner := range result.Batch {
		result.Batch[index].Err = cmp.Or(inner.Err, g.checkMarks(inner.Marks, marked))
	}
	return result, nil
}

// checkMarks fails unless each mark of a live generation is on its required number of copies.
func (g markingGroup) checkMarks(marks []catalog.PendingMark, marked markedPeers) error {
	for _, mark := range marks {
		volume, count := g.leader.getVolume(mark.VolumeID), 0
		for _, peerID := range marked[volume.ID] {
			if holder := volume.FindPeer(peerID); holder != nil && holder.HasFile(mark.Generation) {
				count++
			}
		}
		if count < mark.RequiredCount && volume.Live.Contains(mark.Generation) && !g.leader.isMarkOptional(volume, mark) {
			return link.Errorf(link.CodeUnavailable, "%w: %d stored its acknowledgement; expected %d", errTooFewMarks, count, mark.RequiredCount)
		}
	}
	return nil
}

// isMarkOptional reports whether the mark of a copy or move may follow the answer. It protects against the tombstones of
// an undone delete, and there are none if every witness confirms a history without a rollback.
func (l *Leader) isMarkOptional(volume *catalog.Volume, mark catalog.PendingMark) bool {
	// The retention is read first, because a rollback is on record before it ends.
	return mark.RequiredCount < wire.AcknowledgementGroups && !l.witnesses.isRetaining() &&
		l.Shard.GetMeta().History.GetRollbackTimeMs() == 0 && volume.Inherited.IsEmpty()
}

// waitForMarkableHolder fails if a new reference of a file needs a mark, and no holder with a copy is online within markTimeout.
// It precedes the commit, whose acknowledgement number would make recovery ignore the file's tombstones even after a refusal.
func (l *Leader) waitForMarkableHolder(ctx context.Context, fileID []byte) error {
	for deadline := time.Now().Add(markTimeout); ; {
		file, err := l.readFile(fileID)
		if err != nil || file.State != catalogpb.FileRecord_STATE_COMMITTED || !catalog.NeedsAcknowledgement(l.Shard.GetMeta(), file) {
			return err
		}
		reachable := markedPeers{file.VolumeId: l.selectMarkedPeers(l.getVolume(file.VolumeId))}
		if l.marks.checkMarks([]catalog.PendingMark{catalog.MakePendingMark(file, 1)}, reachable) == nil {
			return nil
		}
		if !time.Now().Before(deadline) || !syncutil.Sleep(ctx, markRetryDelay) {
			return link.Errorf(link.CodeUnavailable, "no online holder has a copy of file %x; retry when one returns", fileID)
		}
	}
}

// storeMarks sends marks to the peers, and commits which holders must still get them.
func (g markingGroup) storeMarks(ctx context.Context, marks []catalog.PendingMark) (markedPeers, error) {
	byVolume := map[uint64][]catalog.PendingMark{}
	for _, mark := range marks {
		byVolume[mark.VolumeID] = append(byVolume[mark.VolumeID], mark)
	}
	var volumes errgroup.Group
	volumes.SetLimit(maxMarkedVolumes)
	var mutex sync.Mutex
	marked, command := markedPeers{}, &catalogpb.UpdateCopies{}
	for volumeID, marks := range byVolume {
		volumes.Go(func() error {
			peerIDs := g.sendMarks(ctx, volumeID, marks)
			if ctx.Err() == nil {
				g.leader.recordMarkResults(volumeID, peerIDs, g.checkMarks(marks, markedPeers{volumeID: peerIDs}) == nil)
			}
			mutex.Lock()
			defer mutex.Unlock()
			marked[volumeID] = peerIDs
			command.Updates = append(command.Updates, describeUnmarked(g.leader.getVolume(volumeID), marks, peerIDs)...)
			return nil
		})
	}
	_ = volumes.Wait() // The tasks return no error.
	if len(command.Updates) == 0 {
		return marked, nil
	}
	_, err := catalog.Propose(ctx, g.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_UpdateCopies{UpdateCopies: command}})
	return marked, err
}

// describeUnmarked returns the updates for the holders that have a slot of a marked file, and are not in markedPeerIDs.
func describeUnmarked(volume *catalog.Volume, marks []catalog.PendingMark, markedPeerIDs []uint64) (updates []*catalogpb.CopyUpdate) {
	generations := make([]uint64, len(marks))
	for index, mark := range marks {
		generations[index] = mark.Generation
	}
	live := seqset.Of(generations...).Intersect(volume.Live)
	for _, holder := range volume.Holders {
		if unmarked := live.Subtract(holder.Unreserved).Subtract(holder.Unmarked); !unmarked.IsEmpty() && !slices.Contains(markedPeerIDs, holder.PeerID) {
			updates = append(updates, &catalogpb.CopyUpdate{VolumeId: volume.ID, PeerId: holder.PeerID, Unmarked: []byte(unmarked)})
		}
	}
	return updates
}

// selectMarkedPeers returns a volume's online holders, which may have copies or tombstones, and after a rollback
// some other online peers.
func (l *Leader) selectMarkedPeers(volume *catalog.Volume) (peerIDs []uint64) {
	l.Roster.Read(func(table *roster.Table) {
		for _, holder := range volume.Holders {
			if table.Find(holder.PeerID).IsOnline() {
				peerIDs = append(peerIDs, holder.PeerID)
			}
		}
		peerCount, limit := uint64(len(table.Peers)), len(peerIDs)
		if !volume.Inherited.IsEmpty() {
			limit += otherMarkedPeerCount
		}
		for offset := uint64(0); offset < peerCount && len(peerIDs) < limit; offset++ {
			if peer := &table.Peers[(volume.ID*otherMarkedPeerCount+offset)%peerCount]; peer.IsOnline() && volume.FindPeer(peer.ID) == nil {
				peerIDs = append(peerIDs, peer.ID)
			}
		}
	})
	return peerIDs
}

// sendMarks returns the peers that have stored the marks of one volume. It tries until checkMarks passes, or for markTimeout.
func (g markingGroup) sendMarks(ctx context.Context, volumeID uint64, marks []catalog.PendingMark) (storedPeerIDs []uint64) {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	request := &wire.RemoveRequest{VolumeId: volumeID}
	for _, mark := range marks {
		request.Files = append(request.Files, mark.Encode())
	}
	isEnough := func() bool { return g.checkMarks(marks, markedPeers{volumeID: storedPeerIDs}) == nil }
	for {
		peerIDs := slices.DeleteFunc(g.leader.selectMarkedPeers(g.leader.getVolume(volumeID)), func(peerID uint64) bool { return slices.Contains(storedPeerIDs, peerID) })
		// A result is the peer's ID, or zero after a failure.
		results := make(chan uint64, len(peerIDs))
		for _, peerID := range peerIDs {
			go func() {
				if _, err := wire.Remove.Call(ctx, g.network.Route(peerID), request); err != nil {
					peerID = 0
				}
				results <- peerID
			}()
		}
		var lateTimer *time.Timer
		for range peerIDs {
			if peerID := <-results; peerID != 0 {
				storedPeerIDs = append(storedPeerIDs, peerID)
			}
			if lateTimer == nil && len(storedPeerIDs) >= wire.AcknowledgementGroups && isEnough() {
				lateTimer = time.AfterFunc(lateMarkTimeout, cancel)
			}
		}
		if lateTimer != nil {
			lateTimer.Stop()
		}
		if isEnough() || !syncutil.Sleep(ctx, markRetryDelay) {
			return storedPeerIDs
		}
	}
}

// AcknowledgeFile records that a gateway is about to report a committed generation as stored, without a commit.
func (l *Leader) AcknowledgeFile(ctx context.Context, request *wire.GenerationRequest) (*wire.Empty, error) {
	l.waitForTerm()
	if !l.HasCatalogVersion(wire.CatalogVersion3) {
		return nil, link.Errorf(link.CodeUnavailable, "this coordinator has not learned of catalog version %d yet", wire.CatalogVersion3)
	}
	l.raiseShardVersion(ctx)
	file, err := l.readFile(request.FileId)
	if err != nil {
		return nil, err
	}
	meta := l.Shard.GetMeta()
	switch {
	case file.State != catalogpb.FileRecord_STATE_COMMITTED, file.VolumeId != request.VolumeId, file.Generation != request.Generation:
	case !catalog.NeedsAcknowledgement(meta, file):
		return &wire.Empty{}, l.Group.ConfirmLeadership(ctx)
	case file.Acknowledgement == meta.GenerationBase:
		// The number is on record, but the request that committed it may have failed to store the marks.
		marks := []catalog.PendingMark{catalog.MakePendingMark(file, wire.AcknowledgementGroups)}
		marked, err := l.marks.storeMarks(ctx, marks)
		markErr := l.classifyMarkError(l.marks.checkMarks(marks, marked), file.VolumeId, file.Generation)
		return &wire.Empty{}, cmp.Or(err, markErr, l.Group.ConfirmLeadership(ctx))
	}
	_, err = catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_AcknowledgeFile{AcknowledgeFile: request}})
	return &wire.Empty{}, l.classifyMarkError(err, request.VolumeId, request.Generation)
}

// raiseShardVersion makes the shard apply the rules of catalog version 3, once every replica implements them. The
// leader calls it again after a failure.
func (l *Leader) raiseShardVersion(ctx context.Context) {
	if l.Shard.GetMeta().CatalogVersion < wire.CatalogVersion3 && l.HasCatalogVersion(wire.CatalogVersion3) {
		command := &catalogpb.ShardCommand_RaiseCatalogVersion{RaiseCatalogVersion: wire.CatalogVersion3}
		if _, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: command}); err != nil {
			l.Logger.Debug("the shard's catalog version was not raised", "error", err)
		}
	}
}
