package shardleader

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/roster"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// markTimeout bounds the wait for holders to store marks. Once enough have, the others get lateMarkTimeout.
	markTimeout     = 2 * time.Second
	lateMarkTimeout = 100 * time.Millisecond
	// otherMarkedPeerCount peers that do not hold the volume get its marks too, for a recovery while its holders are offline.
	otherMarkedPeerCount = 4
	// maxMarkedVolumes bounds the volumes whose marks one command sends at a time.
	maxMarkedVolumes = 64
	// Beyond maxBackgroundMarkCommands, a command waits for its marks.
	maxBackgroundMarkCommands = 1024
)

// markingGroup sends a command's marks to the holders, whichever request proposed it.
type markingGroup struct {
	Group
	leader *Leader
	// network is not guarded, because a mark removes nothing.
	network Network
	// backgroundCommands has an element for each command whose marks are sent after its result.
	backgroundCommands chan struct{}
}

func newMarkingGroup(leader *Leader, network Network) markingGroup {
	return markingGroup{leader.Group, leader, network, make(chan struct{}, maxBackgroundMarkCommands)}
}

// Propose implements catalog.Proposer.
func (g markingGroup) Propose(ctx context.Context, command []byte) (any, error) {
	outcome, err := g.Group.Propose(ctx, command)
	result, _ := outcome.(catalog.Result)
	if len(result.Marks) > 0 && !g.startBackgroundMarks(result.Marks) {
		g.sendAllMarks(ctx, result.Marks)
	}
	return outcome, err
}

// startBackgroundMarks spares a request the peers' round trip, unless a rollback is known. It reports whether it did.
func (g markingGroup) startBackgroundMarks(marks []catalog.PendingMark) bool {
	if slices.ContainsFunc(marks, func(mark catalog.PendingMark) bool { return mark.IsAwaited }) {
		return false
	}
	select {
	case g.backgroundCommands <- struct{}{}:
	default:
		return false
	}
	// Run waits for the units of proposals.
	if !g.leader.proposals.TryAcquire(1) {
		<-g.backgroundCommands
		return false
	}
	go func() {
		defer g.leader.proposals.Release(1)
		g.sendAllMarks(g.leader.waitForTerm(), marks)
		<-g.backgroundCommands
	}()
	return true
}

func (g markingGroup) sendAllMarks(ctx context.Context, marks []catalog.PendingMark) {
	requests := map[uint64]*wire.RemoveRequest{}
	for _, mark := range marks {
		if requests[mark.VolumeID] == nil {
			requests[mark.VolumeID] = &wire.RemoveRequest{VolumeId: mark.VolumeID}
		}
		requests[mark.VolumeID].Files = append(requests[mark.VolumeID].Files, mark.Encode())
	}
	var volumes errgroup.Group
	volumes.SetLimit(maxMarkedVolumes)
	for _, request := range requests {
		volumes.Go(func() error {
			g.sendMarks(ctx, request)
			return nil
		})
	}
	_ = volumes.Wait() // The tasks return no error.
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

// sendMarks cannot require any peer, since copying a name needs none. holdfast recover sends the marks again whenever it
// finds the file's tombstones.
func (g markingGroup) sendMarks(ctx context.Context, request *wire.RemoveRequest) {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	peerIDs := g.leader.selectMarkedPeers(g.leader.getVolume(request.VolumeId))
	results := make(chan error, len(peerIDs))
	for _, peerID := range peerIDs {
		go func() {
			_, err := wire.Remove.Call(ctx, g.network.Route(peerID), request)
			results <- err
		}()
	}
	storedCount := 0
	for range peerIDs {
		if <-results == nil {
			if storedCount++; storedCount == wire.AcknowledgementGroups {
				defer time.AfterFunc(lateMarkTimeout, cancel).Stop()
			}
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
	// A generation of this term has no lost history. Without a known rollback, one command in each term is enough.
	meta, isLive := l.Shard.GetMeta(), file.State == catalogpb.FileRecord_STATE_COMMITTED
	isMarked := file.Acknowledgement == meta.GenerationBase && !l.getVolume(file.VolumeId).Inherited.Contains(file.Generation)
	if isLive && file.VolumeId == request.VolumeId && file.Generation == request.Generation && (isMarked || !catalog.NeedsAcknowledgement(meta, file)) {
		return &wire.Empty{}, l.Group.ConfirmLeadership(ctx)
	}
	_, err = catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_AcknowledgeFile{AcknowledgeFile: request}})
	return &wire.Empty{}, err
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
