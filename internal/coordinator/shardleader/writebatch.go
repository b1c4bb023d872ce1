package shardleader

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// preparedWrite is a request whose command, if it needs one, is ready to be proposed.
type preparedWrite struct {
	command *catalogpb.ShardCommand
	// finish is called exactly once, with the command's result or the reason for which it has none in result.Err.
	finish func(result catalog.Result) (*wire.ShardWriteResult, error)
}

// WriteBatch executes independent writes with at most one Raft entry. A write's failure affects no other.
func (u *uploadService) WriteBatch(_ context.Context, request *wire.WriteBatchRequest) (*wire.WriteBatchResponse, error) {
	if len(request.Writes) > wire.MaxBatchItems {
		return nil, link.Errorf(link.CodeInvalid, "batch has %d writes; the limit is %d", len(request.Writes), wire.MaxBatchItems)
	}
	u.term.waitForTerm() // Holders that are chosen before this wait may have departed by its end.
	results, writes := make([]*wire.ShardWriteResult, len(request.Writes)), make([]preparedWrite, len(request.Writes))
	batch := &catalogpb.CommandBatch{}
	for index, write := range request.Writes {
		var err error
		if writes[index], err = u.prepareWrite(write); err != nil {
			results[index] = &wire.ShardWriteResult{Status: wire.EncodeStatus(err)}
		} else if command := writes[index].command; command != nil {
			batch.Commands = append(batch.Commands, command)
		}
	}
	var outcome catalog.Result
	var proposalErr error
	if len(batch.Commands) > 0 {
		outcome, proposalErr = u.term.proposeInTerm(&catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Batch{Batch: batch}})
	}
	for index, write := range writes {
		if results[index] != nil {
			continue
		}
		result := catalog.Result{Err: proposalErr}
		if write.command != nil && proposalErr == nil {
			result, outcome.Batch = outcome.Batch[0], outcome.Batch[1:]
		}
		var err error
		if results[index], err = write.finish(result); err != nil {
			results[index] = &wire.ShardWriteResult{Status: wire.EncodeStatus(err)}
		}
	}
	if proposalErr != nil {
		return nil, proposalErr
	}
	return &wire.WriteBatchResponse{Results: results}, nil
}

func (u *uploadService) prepareWrite(write *wire.ShardWrite) (preparedWrite, error) {
	switch write := write.GetWrite().(type) {
	case *wire.ShardWrite_BeginUpload:
		if _, err := crypt.ParseFileID(write.BeginUpload.FileId); err != nil {
			return preparedWrite{}, link.Errorf(link.CodeInvalid, "%v", err)
		}
		if isRepeated, err := u.isRepeatedUpload(write.BeginUpload); isRepeated || err != nil {
			// Copies of a new generation would be served during an outage of the catalog.
			return preparedWrite{finish: func(catalog.Result) (*wire.ShardWriteResult, error) {
				return &wire.ShardWriteResult{CommitUpload: &wire.CommitUploadResponse{IsRepeated: true}}, nil
			}}, err
		}
		if isDeleted, err := u.isDeletedInSilence(write.BeginUpload); isDeleted || err != nil {
			return preparedWrite{finish: func(catalog.Result) (*wire.ShardWriteResult, error) {
				return &wire.ShardWriteResult{CommitUpload: &wire.CommitUploadResponse{IsDeletedInSilence: true}}, nil
			}}, err
		}
		if err := u.checkCapacity(write.BeginUpload); err != nil {
			return preparedWrite{}, err
		}
		if volume, err := u.findExcludedVolume(write.BeginUpload.FileId); err == nil && volume != nil {
			// BeginUpload may first have to expire holders.
			return preparedWrite{finish: func(catalog.Result) (*wire.ShardWriteResult, error) { return &wire.ShardWriteResult{}, nil }}, nil
		}
		return u.prepareIntent(write.BeginUpload, func(file *catalogpb.FileRecord) *wire.ShardWriteResult {
			if plan := u.planIntent(file, write.BeginUpload.FailedPeerIds); plan.isComplete() {
				return &wire.ShardWriteResult{BeginUpload: plan.encode(file, u.recordAttempt(write.BeginUpload, file))}
			}
			return &wire.ShardWriteResult{}
		})
	case *wire.ShardWrite_CommitUpload:
		if _, err := crypt.ParseFileID(write.CommitUpload.FileId); err != nil {
			return preparedWrite{}, link.Errorf(link.CodeInvalid, "%v", err)
		}
		return u.prepareCommit(write.CommitUpload)
	case *wire.ShardWrite_ChangeName:
		return u.nameService.prepareNameChange(write.ChangeName)
	}
	return preparedWrite{}, link.Errorf(link.CodeInvalid, "write has an unknown type; upgrade this coordinator")
}

// executeWrite commits a write with a Raft entry of its own.
func (u *uploadService) executeWrite(ctx context.Context, write preparedWrite) error {
	var result catalog.Result
	if write.command != nil {
		var err error
		result, err = catalog.Propose(ctx, u.Group, write.command)
		result.Err = err
	}
	_, err := write.finish(result)
	return err
}

func (u *uploadService) isRepeatedUpload(request *wire.BeginUploadRequest) (isRepeated bool, err error) {
	err = u.Group.View(func(reader pebble.Reader) (err error) {
		isRepeated, err = catalog.IsRepeatedUpload(reader, request.RequestKey, request.FileId)
		return err
	})
	return isRepeated, err
}

func (u *uploadService) isDeletedInSilence(request *wire.BeginUploadRequest) (isDeleted bool, err error) {
	if request.SilentSinceMs == 0 {
		return false, nil
	}
	err = u.Group.View(func(reader pebble.Reader) (err error) {
		isDeleted, err = catalog.IsDeletedInSilence(reader, request.FileId, request.SilentSinceMs)
		return err
	})
	return isDeleted, err
}

// checkRequestKey returns CodeAborted if the file was deleted after another attempt of the upload had succeeded, or in its
// client's silence. The gateway then begins again, and its batch is answered with IsRepeated or IsDeletedInSilence.
func (u *uploadService) checkRequestKey(request *wire.BeginUploadRequest) error {
	if isDeleted, err := u.isDeletedInSilence(request); err != nil {
		return err
	} else if isDeleted {
		return link.Errorf(link.CodeAborted, "the file was deleted after silent_since_ms %d", request.SilentSinceMs)
	}
	if len(request.RequestKey) == 0 {
		return nil
	}
	if isRepeated, err := u.isRepeatedUpload(request); err != nil || !isRepeated {
		return err
	}
	return link.Errorf(link.CodeAborted, "another attempt with this request key has stored the file, which was then deleted")
}
