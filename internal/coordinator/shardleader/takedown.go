package shardleader

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The interval between the passes over unfinished takedowns doubles within these limits, until the next command.
const (
	minTakedownInterval = 2 * time.Second
	maxTakedownInterval = time.Minute
)

// takedownService commits takedowns, and finishes them even if their clients and gateways are gone.
type takedownService struct {
	*shardAccess
	nameService *nameService
	deletes     *deleteService

	// hasNames and needsGateway have an element after a command that has left a record with that field set.
	hasNames, needsGateway chan struct{}
	// hasUnrecordedCopies has an element after a command for a file that may have such copies.
	hasUnrecordedCopies chan struct{}
}

func newTakedownService(names *nameService, deletes *deleteService) *takedownService {
	return &takedownService{
		shardAccess: names.shardAccess, nameService: names, deletes: deletes,
		hasNames: make(chan struct{}, 1), needsGateway: make(chan struct{}, 1), hasUnrecordedCopies: make(chan struct{}, 1),
	}
}

// SyncTakedown commits the request's command, if any, and returns the shard's state of the takedown.
func (s *takedownService) SyncTakedown(ctx context.Context, request *wire.SyncTakedownRequest) (*wire.SyncTakedownResponse, error) {
	// A gateway of an earlier release marks a client's request only by its deadline.
	if request.Deadline != nil && request.Command.GetTakedown().IsBlocking() {
		request.Command.IsRequested = true
	}
	if err := s.checkInheritedTakedown(request); err != nil {
		return nil, err
	}
	if request.Command != nil {
		if err := s.commitTakedown(ctx, request); err != nil {
			return nil, err
		}
	}
	response, err := readCurrentState(ctx, s.Group, request.BlockedFileId, s.describeTakedown)
	if request.Command != nil && response.GetMayHaveUnrecordedHolders() {
		syncutil.Notify(s.hasUnrecordedCopies)
	}
	// The command's first attempt may have been another request's, and its delete still be on its way to the gateways.
	if err == nil && len(response.Tombstones) > 0 && response.Record.Takedown.Stage == wire.Takedown_STAGE_STARTED {
		err = s.deletes.waitForGateways(ctx)
	}
	return response, err
}

// commitTakedown also removes the first names, which for most files are all.
func (s *takedownService) commitTakedown(ctx context.Context, request *wire.SyncTakedownRequest) error {
	if err := s.nameService.term.checkDeadline(request.Deadline); err != nil {
		return err
	}
	defer syncutil.Notify(s.hasNames)
	defer syncutil.Notify(s.needsGateway)
	if _, err := s.proposeName(&wire.NameCommand{Command: &wire.NameCommand_SetTakedown{SetTakedown: request.Command}}); err != nil {
		return err
	}
	_, err := s.removeNames(ctx, request.BlockedFileId)
	return err
}

// checkInheritedTakedown refuses an inherited takedown below catalog version 5, which would delete its content, and from a gateway of an
// earlier release, which would report a client's repetition as done without sending it.
func (s *takedownService) checkInheritedTakedown(request *wire.SyncTakedownRequest) error {
	meta, next := s.Shard.GetMeta(), request.Command.GetTakedown()
	isUpgraded := meta.CatalogVersion >= wire.CatalogVersion5
	if isUpgraded && request.SupportsInheritedTakedowns {
		return nil
	}
	return s.Group.View(func(reader pebble.Reader) error {
		record, err := catalog.ReadTakedown(reader, request.BlockedFileId)
		current := record.GetTakedown()
		isLost := meta.History.GetRollbackTimeMs() != 0 && next.IsBlocking() && !request.Command.IsRequested &&
			next.FileShard == meta.Shard && next.Number > current.GetNumber()
		switch {
		case err != nil:
			return err
		case !isUpgraded && (isLost || next.IsBlocking() && next.IsInherited):
			return link.Errorf(link.CodeUnavailable, "shard %d has catalog version %d; a takedown from before a loss needs %d", meta.Shard, meta.CatalogVersion, wire.CatalogVersion5)
		case isUpgraded && (isLost || record.GetPrecedesLoss() || current.IsBlocking() && current.IsInherited):
			return link.Errorf(link.CodeUnavailable, "the takedown is from before an accepted loss; upgrade this gateway, and repeat the request")
		}
		return nil
	})
}

// checkNotSuspended refuses an upload of a file that an inherited takedown keeps.
func (a *shardAccess) checkNotSuspended(fileID []byte) error {
	return a.Group.View(func(reader pebble.Reader) error {
		isSuspended, err := catalog.IsFileSuspended(reader, a.Shard.GetMeta(), fileID)
		if isSuspended {
			return link.Errorf(link.CodeDenied, "the file was taken down")
		}
		return err
	})
}

func (s *takedownService) proposeName(command *wire.NameCommand) (*wire.NameResult, error) {
	result, err := s.nameService.term.proposeInTerm(&catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Name{Name: command}})
	return result.Name, err
}

func (s *takedownService) describeTakedown(reader pebble.Reader, fileID []byte) (*wire.SyncTakedownResponse, error) {
	record, err := catalog.ReadTakedown(reader, fileID)
	response := &wire.SyncTakedownResponse{Record: record}
	if !record.GetTakedown().IsBlocking() || record.Takedown.FileShard != s.Shard.GetMeta().Shard {
		return response, err
	}
	if record.Generation != 0 {
		response.Tombstones = append(response.Tombstones, &wire.Tombstone{FileId: fileID, VolumeId: record.VolumeId, Generation: record.Generation})
	}
	bound, err := catalog.ReadDeleteBound(reader, fileID)
	if bound != nil {
		response.Tombstones = append(response.Tombstones, &wire.Tombstone{Epoch: wire.DeleteBoundFlag, FileId: fileID, Generation: bound.Generation})
	}
	if block := catalog.MakeBlockTombstone(s.Shard.GetMeta(), record); block != nil {
		response.Tombstones = append(response.Tombstones, block)
	}
	response.PendingCopies = s.listPendingCopies(record)
	response.MayHaveUnrecordedHolders = s.Shard.GetMeta().History.GetRollbackTimeMs() != 0
	return response, err
}

// listPendingCopies returns the holders that have not confirmed the removal of a blocked file.
func (s *takedownService) listPendingCopies(record *wire.TakedownRecord) (copies []*wire.Copy) {
	s.PeerTable.Read(func(table *peertable.Table) {
		volume := s.getVolume(record.VolumeId)
		// The record can be a batch ahead of the volume in memory.
		isLive := volume.ListFiles().Contains(record.Generation)
		for _, holder := range volume.Holders {
			if holder.Unremoved.Contains(record.Generation) || isLive && !holder.Unreserved.Contains(record.Generation) {
				copies = append(copies, describeCopy(table, &holder))
			}
		}
		for _, peerID := range record.ForgottenPeerIds {
			if !slices.ContainsFunc(copies, func(listed *wire.Copy) bool { return listed.PeerId == peerID }) {
				forgotten := describeCopy(table, &catalog.Holder{PeerID: peerID})
				forgotten.State = "forgotten"
				copies = append(copies, forgotten)
			}
		}
	})
	return copies
}

// removeNames removes one batch of a blocked file's names. isRemoved is false if there was nothing to do, or the name index is incomplete.
func (s *takedownService) removeNames(ctx context.Context, fileID []byte) (isRemoved bool, err error) {
	var record *wire.TakedownRecord
	var index *wire.NameIndexState
	var names []*wire.FileName
	err = s.Group.View(func(reader pebble.Reader) (err error) {
		if record, err = catalog.ReadTakedown(reader, fileID); err != nil {
			return err
		}
		if index, err = catalog.ReadNameIndexState(reader); err != nil {
			return err
		}
		names, err = catalog.ListFileNames(reader, fileID, catalog.MaxRemovedNames)
		return err
	})
	if err != nil || !record.GetHasNames() || !index.IsComplete {
		return false, err
	}
	command := &wire.RemoveBlockedNames{FileId: fileID}
	var revocations errgroup.Group
	for _, name := range names {
		if name.Kind != wire.FileName_KIND_OBJECT {
			continue
		}
		_, _, finish, err := s.nameService.beginObjectChange(&wire.ChangeName{Kind: wire.ChangeName_KIND_DELETE, Bucket: name.Bucket, Key: name.Key})
		defer finish()
		revocations.Go(func() error {
			return cmp.Or(err, s.nameService.names.revokeName(ctx, &wire.RevokedName{Bucket: name.Bucket, Key: name.Key}))
		})
		command.Objects = append(command.Objects, &wire.VersionName{Bucket: name.Bucket, Key: name.Key})
	}
	if err := revocations.Wait(); err != nil {
		return false, err
	}
	command.TimeMs = time.Now().UnixMilli()
	_, err = s.proposeName(&wire.NameCommand{Command: &wire.NameCommand_RemoveBlockedNames{RemoveBlockedNames: command}})
	return err == nil, err
}

// removeBlockedNames runs for the term, once the name index is complete. The gateways' sweep drops the released
// references, which the file has lost already.
func (s *takedownService) removeBlockedNames(ctx context.Context) {
	s.repeatPasses(ctx, s.hasNames, 0, (*wire.TakedownRecord).GetHasNames, func(ctx context.Context, fileID []byte) {
		for isRemoved := true; isRemoved; {
			var err error
			if isRemoved, err = s.removeNames(ctx, fileID); err != nil && ctx.Err() == nil {
				s.Logger.Warn("names of a file that was taken down remain; retrying", "error", err)
			}
		}
	})
}

// resumeTakedowns runs for the term. Its delay lets the gateway that has sent a command take the next steps itself.
func (s *takedownService) resumeTakedowns(ctx context.Context) {
	if s.AdvanceTakedown != nil {
		s.repeatPasses(ctx, s.needsGateway, minTakedownInterval, (*wire.TakedownRecord).GetNeedsGateway, s.AdvanceTakedown)
	}
}

// repeatPasses calls advance for the selected unfinished takedowns: delay after the start and after each notification,
// and again while the last pass has found any.
func (s *takedownService) repeatPasses(ctx context.Context, notifications <-chan struct{}, delay time.Duration,
	isSelected func(*wire.TakedownRecord) bool, advance func(ctx context.Context, fileID []byte),
) {
	for interval := minTakedownInterval; syncutil.Sleep(ctx, delay); {
		var retry <-chan time.Time
		if s.runPass(ctx, isSelected, advance) {
			retry = time.After(interval)
		}
		select {
		case <-ctx.Done():
		case <-notifications:
			interval = minTakedownInterval
		case <-retry:
			interval = min(2*interval, maxTakedownInterval)
		}
	}
}

func (s *takedownService) runPass(ctx context.Context, isSelected func(*wire.TakedownRecord) bool, advance func(context.Context, []byte)) (needsRetry bool) {
	var record *wire.TakedownRecord
	for ctx.Err() == nil {
		err := s.Group.View(func(reader pebble.Reader) (err error) {
			record, err = catalog.FindUnfinishedTakedown(reader, record.GetTakedown().GetFileId())
			return err
		})
		if err != nil || record == nil {
			return needsRetry || err != nil
		}
		if isSelected(record) {
			advance(ctx, record.Takedown.FileId)
			needsRetry = true
		}
	}
	return needsRetry
}
