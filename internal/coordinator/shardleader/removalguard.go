package shardleader

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A leader changes the catalog only through its Group, and the peers' disks only through its Network. Until the history
// is confirmed, both refuse whatever removes a reference, a record or bytes that a lost history may have needed.

type guardedGroup struct {
	Group
	leader *Leader
}

// Propose implements catalog.Proposer.
func (g guardedGroup) Propose(ctx context.Context, data []byte) (any, error) {
	l := g.leader
	if !l.witnesses.isRetaining() {
		return g.Group.Propose(ctx, data)
	}
	command := &catalogpb.ShardCommand{}
	if err := proto.Unmarshal(data, command); err != nil {
		return nil, err
	}
	if l.mayEndAcknowledgedFile(command) {
		if err := l.witnesses.requireNoRetention(); err != nil {
			return nil, err
		}
	} else if l.needsConfirmation(command) {
		if err := l.witnesses.requireConfirmation(); err != nil {
			return nil, err
		}
	}
	outcome, err := g.Group.Propose(ctx, data)
	if result, ok := outcome.(catalog.Result); ok {
		l.qualifyAbsence(result)
	}
	return outcome, err
}

// mayEndAcknowledgedFile reports whether command concludes from the catalog alone that a file is not needed. The other
// removals are a client's delete by hash, or leave a verified copy.
func (l *Leader) mayEndAcknowledgedFile(command *catalogpb.ShardCommand) bool {
	switch command := command.Command.(type) {
	case *catalogpb.ShardCommand_AbortUpload:
		_, isForHashDelete := l.hashDeletes.Load(uploadKey{command.AbortUpload.VolumeId, command.AbortUpload.Generation})
		return !isForHashDelete && l.mayHaveLostHistory(command.AbortUpload.VolumeId)
	case *catalogpb.ShardCommand_RemoveReference:
		_, isForHashDelete := l.hashDeletes.Load(string(command.RemoveReference.Reference))
		return len(command.RemoveReference.Reference) > 0 && !isForHashDelete && l.mayHaveLostReferences(command.RemoveReference.FileId)
	case *catalogpb.ShardCommand_Name:
		return len(command.Name.GetAbortReferences().GetReferences()) > 0 ||
			slices.ContainsFunc(command.Name.GetSettleReferences().GetRemoved(), func(entry *wire.FileReference) bool {
				return l.mayHaveLostReferences(entry.FileId)
			})
	case *catalogpb.ShardCommand_Batch:
		return slices.ContainsFunc(command.Batch.Commands, l.mayEndAcknowledgedFile)
	}
	return false
}

// needsConfirmation reports whether command is one of those other removals, or establishes that a name is absent.
func (l *Leader) needsConfirmation(command *catalogpb.ShardCommand) bool {
	switch command := command.Command.(type) {
	case *catalogpb.ShardCommand_RemoveReference:
		return l.mayHaveLostReferences(command.RemoveReference.FileId)
	case *catalogpb.ShardCommand_AbortUpload:
		return l.mayHaveLostHistory(command.AbortUpload.VolumeId)
	case *catalogpb.ShardCommand_ChangeHolder:
		return command.ChangeHolder.Change == catalogpb.ChangeHolder_CHANGE_BEGIN_DROP && l.mayHaveLostHistory(command.ChangeHolder.VolumeId)
	case *catalogpb.ShardCommand_EvictCopies:
		return l.mayHaveLostHistory(command.EvictCopies.VolumeId)
	case *catalogpb.ShardCommand_PurgeRecords:
		return l.mayHaveLostHistory(command.PurgeRecords.VolumeId)
	case *catalogpb.ShardCommand_RecoverVolume:
		return true
	case *catalogpb.ShardCommand_Name:
		return command.Name.GetChangeName().GetKind() == wire.ChangeName_KIND_ABORT_UPLOAD
	case *catalogpb.ShardCommand_Batch:
		return slices.ContainsFunc(command.Batch.Commands, l.needsConfirmation)
	}
	return false
}

// mayHaveLostHistory reports whether a volume is older than this term.
func (l *Leader) mayHaveLostHistory(volumeID uint64) bool {
	return !l.history.hasBegunTerm() || !catalog.IsOfCurrentTerm(l.Shard.GetMeta(), volumeID)
}

func (l *Leader) mayHaveLostReferences(fileID []byte) bool {
	file, err := l.readFile(fileID)
	return err != nil || l.mayHaveLostHistory(file.VolumeId)
}

// qualifyAbsence marks the results that call a name absent, if the shard may have lost it.
func (l *Leader) qualifyAbsence(result catalog.Result) {
	if status := result.Name.GetStatus(); status == wire.NameResult_STATUS_NO_OBJECT || status == wire.NameResult_STATUS_NO_UPLOAD {
		result.Name.MayLackNames = l.mayLackNames()
	}
	for _, inner := range result.Batch {
		l.qualifyAbsence(inner)
	}
}

type guardedNetwork struct {
	Network
	leader *Leader
}

// Route implements Network. The orders that an old disk has on record may have been cancelled in the lost history.
func (n guardedNetwork) Route(peerID uint64) link.Caller {
	route := n.Network.Route(peerID)
	if n.leader.witnesses.isConfirmed() {
		return route
	}
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if volumeID, isRemoval := decodeRemoval(request); isRemoval && n.leader.mayHaveLostHistory(volumeID) {
			// Recording a rollback cancels the tasks that carry out earlier orders.
			if err := cmp.Or(n.leader.witnesses.requireConfirmation(), ctx.Err()); err != nil {
				return link.Response{}, err
			}
		}
		return route.Call(ctx, request)
	})
}

// decodeRemoval reports whether request orders a peer to remove copies, and of which volume.
func decodeRemoval(request link.Request) (volumeID uint64, isRemoval bool) {
	var order interface {
		proto.Message
		GetVolumeId() uint64
	}
	switch request.Method {
	case wire.Remove.ID:
		order = &wire.RemoveRequest{}
	case wire.DropVolume.ID:
		order = &wire.DropVolumeRequest{}
	default:
		return 0, false
	}
	_ = proto.Unmarshal(request.Header, order) // This process encoded it, and volume 0 is of no term.
	return order.GetVolumeId(), true
}
