package shardleader

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// nameService serves the name tables.
type nameService struct {
	*shardAccess
	term *leaderTerm

	names          *nameLeases
	retentionClock retentionClock
	fences         fenceConfirmer
	// searchMutex limits all searches to one core.
	searchMutex sync.Mutex
}

// ApplyName commits a command on the name tables.
func (n *nameService) ApplyName(ctx context.Context, request *wire.ApplyNameRequest) (*wire.NameResult, error) {
	// An abort time in the future would refuse every change until then.
	if beforeMs, now := request.Command.GetAbortReferences().GetBeforeMs(), time.Now(); beforeMs > now.UnixMilli() {
		return nil, link.Errorf(link.CodeInvalid, "before_ms is %v, but the coordinator's clock reads %v", time.UnixMilli(beforeMs), now)
	}
	if reading, nowMs := request.Command.GetRecordClock(), time.Now().UnixMilli(); reading != nil {
		reading.WallMs, reading.LatestWallMs, reading.ClockMs = min(reading.WallMs, nowMs), max(reading.WallMs, nowMs), n.retentionClock.readMs()
	}
	if added := request.Command.GetAddReference(); added != nil {
		n.deferredParts.removeFile(added.FileId)
	}
	change := request.Command.GetChangeName()
	if change.IsObjectChange() {
		return n.changeObject(ctx, request.Command)
	}
	if err := n.term.checkDeadline(cmp.Or(change.GetDeadline(), request.Command.GetSetBucket().GetDeadline(), request.Command.GetBeginFileDelete().GetDeadline())); err != nil {
		return nil, err
	}
	return n.proposeName(ctx, request.Command)
}

func (n *nameService) proposeName(ctx context.Context, command *wire.NameCommand) (*wire.NameResult, error) {
	result, err := catalog.Propose(ctx, n.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Name{Name: command}})
	return result.Name, err
}

// beginObjectChange keeps an object from being cached until finish is called, which is also required after an error.
func (n *nameService) beginObjectChange(change *wire.ChangeName) (version *versionChange, needsRevocation bool, finish func(), err error) {
	key := wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, change.Bucket, change.Key)
	version = n.names.versions.beginChange(string(key), change.Object)
	isConcurrent, finishChange := n.names.beginChange(string(key))
	isStored := false
	err = n.Group.View(func(reader pebble.Reader) error {
		current, err := catalog.GetNames(reader, [][]byte{key})
		if err != nil {
			return err
		}
		stored := &wire.ObjectRecord{}
		if err := proto.Unmarshal(current.Values[0], stored); err != nil {
			return err
		}
		isStored = len(current.Values[0]) > 0
		version.stampObject(stored)
		return nil
	})
	err = cmp.Or(err, n.term.checkDeadline(change.Deadline))
	// A concurrent change that found the key absent may replace this command's object without a revocation of its own.
	return version, err == nil && (isConcurrent || isStored), func() { version.finishChange(); finishChange() }, err
}

// changeObject revokes the object that a command may replace, and then commits the command.
func (n *nameService) changeObject(ctx context.Context, command *wire.NameCommand) (*wire.NameResult, error) {
	change := command.GetChangeName()
	version, needsRevocation, finish, err := n.beginObjectChange(change)
	defer finish()
	if err != nil {
		return nil, err
	}
	if needsRevocation {
		if err := n.names.revokeName(ctx, &wire.RevokedName{Bucket: change.Bucket, Key: change.Key}); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(version.waitForPredecessors(ctx), n.term.checkDeadline(change.Deadline)); err != nil {
		return nil, err
	}
	n.stampProposal(change)
	result, err := n.term.proposeInTerm(&catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Name{Name: command}})
	return result.Name, err
}

// stampProposal must follow every wait of a change, because readers get the earlier version until the commit.
func (n *nameService) stampProposal(change *wire.ChangeName) {
	if change != nil && change.FenceSequence != nil {
		change.ProposedMs, change.ClockMs = time.Now().UnixMilli(), n.retentionClock.readMs()
	}
}

// GetNames reads records of the name tables linearizably. The change log by itself may be older, as fenceConfirmer describes.
func (n *nameService) GetNames(ctx context.Context, request *wire.GetNamesRequest) (response *wire.GetNamesResponse, err error) {
	if err := n.fences.confirmRead(ctx, n.Group, request.Keys); err != nil {
		return nil, err
	}
	if err := n.Group.View(func(reader pebble.Reader) (err error) {
		if database, isLive := reader.(*pebble.DB); isLive && request.NeedsSnapshot {
			snapshot := database.NewSnapshot()
			defer snapshot.Close()
			reader = snapshot
		}
		response, err = catalog.GetNames(reader, request.Keys)
		return err
	}); err != nil {
		return nil, err
	}
	response.LeaderTime = n.term.readClock()
	return response, n.permitCaching(request, response)
}

// ScanNames reads a page of a name table linearizably.
func (n *nameService) ScanNames(ctx context.Context, request *wire.ScanNamesRequest) (*wire.ScanNamesResponse, error) {
	if !bytes.Equal(request.Prefix, wire.MakeNameKey(wire.NameTable_NAME_TABLE_BUCKETS)) {
		return readCurrentState(ctx, n.Group, request, catalog.ScanNames)
	}
	if err := n.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	page, version := &wire.ScanNamesResponse{}, n.Shard.GetBucketTableVersion()
	if version != request.KnownTableVersion {
		if err := n.Group.View(func(reader pebble.Reader) (err error) {
			page, err = catalog.ScanNames(reader, request)
			return err
		}); err != nil {
			return nil, err
		}
	}
	page.TableVersion = version
	return page, nil
}

func readCurrentState[Request, Response any](ctx context.Context, group Group, request Request,
	read func(pebble.Reader, Request) (*Response, error),
) (response *Response, err error) {
	if err := group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	err = group.View(func(reader pebble.Reader) (err error) {
		response, err = read(reader, request)
		return err
	})
	return response, err
}

// FindNames returns a name in this shard for each of the request's files that has one.
func (n *nameService) FindNames(ctx context.Context, request *wire.FindNamesRequest) (*wire.FindNamesResponse, error) {
	return readCurrentState(ctx, n.Group, request, catalog.FindNames)
}

// prepareNameChange leaves a change that must wait for gateways to ApplyName, so that it delays no other write.
func (n *nameService) prepareNameChange(change *wire.ChangeName) (preparedWrite, error) {
	needsRevocation, finish := false, func() {}
	var err error
	if change.IsObjectChange() {
		_, needsRevocation, finish, err = n.beginObjectChange(change)
	}
	if err != nil || needsRevocation {
		finish()
		return preparedWrite{finish: func(catalog.Result) (*wire.ShardWriteResult, error) { return &wire.ShardWriteResult{}, nil }}, err
	}
	n.stampProposal(change)
	name := &wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: change}}
	command := &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Name{Name: name}}
	return preparedWrite{command, func(result catalog.Result) (*wire.ShardWriteResult, error) {
		finish()
		return &wire.ShardWriteResult{ChangeName: result.Name}, result.Err
	}}, nil
}
