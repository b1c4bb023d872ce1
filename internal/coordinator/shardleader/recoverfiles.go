package shardleader

// The calls with which holdfast recover records the files of an accepted loss.

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const recoveredFilesPageSize = 4096

// ClassifyCopies compares a volume's listed files with the current state.
func (l *Leader) ClassifyCopies(ctx context.Context, request *wire.ClassifyCopiesRequest) (*wire.ClassifyCopiesResponse, error) {
	if err := l.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	response := &wire.ClassifyCopiesResponse{}
	err := l.Group.View(func(reader pebble.Reader) (err error) {
		response.Classes, err = l.Shard.ClassifyCopies(reader, request.VolumeId, request.Files)
		return err
	})
	if err == nil && request.PostponesRemovals {
		err = l.reclassifyPostponedCopies(request.Files, response.Classes)
	}
	return response, err
}

// AdoptFiles records verified files under the generations that the peers list.
func (l *Leader) AdoptFiles(ctx context.Context, request *wire.AdoptFilesRequest) (*wire.ChangedGenerations, error) {
	for _, file := range request.Files {
		if _, err := crypt.ParseFileID(file.Entry.GetFileId()); err != nil {
			return nil, link.Errorf(link.CodeInvalid, "%v", err)
		}
	}
	result, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_AdoptFiles{AdoptFiles: request}})
	return &wire.ChangedGenerations{Generations: result.Generations}, err
}

// ForgetFiles removes the records of files from before the loss.
func (l *Leader) ForgetFiles(ctx context.Context, request *wire.ForgetFilesRequest) (*wire.ChangedGenerations, error) {
	result, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_ForgetFiles{ForgetFiles: request}})
	return &wire.ChangedGenerations{Generations: result.Generations}, err
}

// ListRecoveredFiles returns a page of the files that any run has recorded.
func (l *Leader) ListRecoveredFiles(ctx context.Context, request *wire.ListRecoveredFilesRequest) (*wire.ListRecoveredFilesResponse, error) {
	if err := l.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	response := &wire.ListRecoveredFilesResponse{}
	return response, l.Group.View(func(reader pebble.Reader) (err error) {
		response.Files, err = catalog.ListRecoveredFiles(reader, request.AfterFileId, recoveredFilesPageSize)
		return err
	})
}
