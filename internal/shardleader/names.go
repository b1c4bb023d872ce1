package shardleader

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// ApplyName commits a command on the name tables.
func (l *Leader) ApplyName(ctx context.Context, request *wire.ApplyNameRequest) (*wire.NameResult, error) {
	// An abort time in the future would refuse every change until then.
	if beforeMs, now := request.Command.GetAbortReferences().GetBeforeMs(), time.Now(); beforeMs > now.UnixMilli() {
		return nil, link.Errorf(link.CodeInvalid, "before_ms is %v, but the coordinator's clock reads %v", time.UnixMilli(beforeMs), now)
	}
	result, err := Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Name{Name: request.Command}})
	return result.Name, err
}

// GetNames reads records of the name tables linearizably.
func (l *Leader) GetNames(ctx context.Context, request *wire.GetNamesRequest) (*wire.GetNamesResponse, error) {
	return readCurrentState(ctx, l.Group, request.Keys, catalog.GetNames)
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
