package shardleader

import (
	"cmp"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ApplyName commits a command on the name tables.
func (l *Leader) ApplyName(ctx context.Context, request *wire.ApplyNameRequest) (*wire.NameResult, error) {
	// An abort time in the future would refuse every change until then.
	if beforeMs, now := request.Command.GetAbortReferences().GetBeforeMs(), time.Now(); beforeMs > now.UnixMilli() {
		return nil, link.Errorf(link.CodeInvalid, "before_ms is %v, but the coordinator's clock reads %v", time.UnixMilli(beforeMs), now)
	}
	change := request.Command.GetChangeName()
	if change.IsObjectChange() {
		return l.changeObject(ctx, request.Command)
	}
	if err := l.checkDeadline(cmp.Or(change.GetDeadline(), request.Command.GetSetBucket().GetDeadline())); err != nil {
		return nil, err
	}
	return l.proposeName(ctx, request.Command)
}

func (l *Leader) proposeName(ctx context.Context, command *wire.NameCommand) (*wire.NameResult, error) {
	result, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Name{Name: command}})
	return result.Name, err
}

// beginObjectChange keeps an object from being cached until finish is called, which is also required after an error.
func (l *Leader) beginObjectChange(change *wire.ChangeName) (version *versionChange, needsRevocation bool, finish func(), err error) {
	key := wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, change.Bucket, change.Key)
	version = l.names.versions.beginChange(string(key), change.Object)
	isConcurrent, finishChange := l.names.beginChange(string(key))
	isStored := false
	err = l.Group.View(func(reader pebble.Reader) error {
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
	err = cmp.Or(err, l.checkDeadline(change.Deadline))
	// A concurrent change that found the key absent may replace this command's object without a revocation of its own.
	return version, err == nil && (isConcurrent || isStored), func() { version.finishChange(); finishChange() }, err
}

// changeObject revokes the object that a command may replace, and then commits the command.
func (l *Leader) changeObject(ctx context.Context, command *wire.NameCommand) (*wire.NameResult, error) {
	change := command.GetChangeName()
	version, needsRevocation, finish, err := l.beginObjectChange(change)
	defer finish()
	if err != nil {
		return nil, err
	}
	if needsRevocation {
		if err := l.names.revokeName(ctx, &wire.RevokedName{Bucket: change.Bucket, Key: change.Key}); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(version.waitForPredecessors(ctx), l.checkDeadline(change.Deadline)); err != nil {
		return nil, err
	}
	l.stampProposal(change)
	result, err := l.proposeInTerm(&catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Name{Name: command}})
	return result.Name, err
}

// stampProposal must follow every wait of a change, because readers get the earlier version until the commit.
func (l *Leader) stampProposal(change *wire.ChangeName) {
	if change != nil && change.FenceSequence != nil {
		change.ProposedMs, change.ClockMs = time.Now().UnixMilli(), l.retentionClock.readMs()
	}
}

// proposeInTerm waits until the outcome is known or the Raft term ends, because a changed object must stay uncacheable for that long.
func (l *Leader) proposeInTerm(command *catalogpb.ShardCommand) (catalog.Result, error) {
	term := l.waitForTerm()
	if l.proposals.Acquire(term, 1) != nil {
		return catalog.Result{}, newTermEndedError()
	}
	defer l.proposals.Release(1)
	raftTerm := cmp.Or(l.RaftTerm, term)
	result, err := catalog.Propose(raftTerm, l.Group, command)
	if err != nil && raftTerm.Err() != nil {
		err = newTermEndedError()
	}
	return result, err
}

// GetNames reads records of the name tables linearizably.
func (l *Leader) GetNames(ctx context.Context, request *wire.GetNamesRequest) (*wire.GetNamesResponse, error) {
	cursor := l.names.getCursor(request.Keys)
	response, err := readCurrentState(ctx, l.Group, request.Keys, catalog.GetNames)
	if err == nil {
		response.Cursor, response.LeaderTime = cursor, l.readClock()
	}
	return response, err
}

// ScanNames reads a page of a name table linearizably.
func (l *Leader) ScanNames(ctx context.Context, request *wire.ScanNamesRequest) (*wire.ScanNamesResponse, error) {
	return readCurrentState(ctx, l.Group, request, catalog.ScanNames)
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
