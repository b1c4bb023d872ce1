package names

// A key's history records have the periods of the versions whose content another version has taken over. Package catalog has their rules.

import (
	"context"
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxSuccessors bounds the moves and undeletes that findContentHolder follows.
const maxSuccessors = 256

// findHistory returns the latest of a name's history records that isSelected accepts, or nil.
func (s *Store) findHistory(ctx context.Context, shard *shard, name Name, isSelected func(*Object) bool) (*Object, error) {
	if !s.hasCatalogVersion5() {
		return nil, nil
	}
	return shard.findRecord(ctx, &wire.ScanNamesRequest{Shard: shard.index, Prefix: wire.MakeHistoryPrefix(name.Bucket, name.Key), Limit: MaxListEntries}, isSelected)
}

// findContentHolder returns the object or retained version that has a version's content now: that version, or the last of its successors.
// holder is nil if there is none.
func (s *Store) findContentHolder(ctx context.Context, version *wire.VersionName) (name Name, holder *Object, err error) {
	for range maxSuccessors {
		name = Name{version.GetBucket(), version.GetKey()}
		shard, err := s.findShard(ctx, name)
		if err != nil {
			return name, nil, err
		}
		if holder, err = shard.readVersion(ctx, name, version.VersionId); err != nil || holder != nil && holder.VersionId == version.VersionId {
			return name, holder, err
		}
		record, err := s.findHistory(ctx, shard, name, func(record *Object) bool { return record.VersionId == version.VersionId })
		if record == nil {
			return name, nil, err
		}
		version = record.Retention.Successor
	}
	return name, nil, nil
}

// consumeVersion commits command in the shard of name.
func (s *Store) consumeVersion(ctx context.Context, name Name, command *wire.ConsumeVersion) error {
	shard, err := s.findShard(ctx, name)
	if err != nil {
		return err
	}
	return s.commitConsumption(ctx, shard, &wire.NameCommand{Command: &wire.NameCommand_ConsumeVersion{ConsumeVersion: command}})
}

// commitConsumption commits a ConsumeVersion or a FinishMove, and removes the reference and the share that it releases.
func (s *Store) commitConsumption(ctx context.Context, shard *shard, command *wire.NameCommand) error {
	result, err := shard.applyCommand(ctx, command)
	if result.GetHasReleased() {
		s.removeReplacedReferences(ctx, slices.Concat(result.References, result.ReleasedShares))
		syncutil.Notify(shard.released)
	}
	return err
}

// checkHistoryContent fails with ErrNoVersion if the content of a history record has been removed for good.
func (s *Store) checkHistoryContent(ctx context.Context, name Name, record *Object) error {
	fileShard, takedown := s.getFileShard(&wire.FileReference{FileId: record.FileId}), &wire.TakedownRecord{}
	if _, err := fileShard.readRecord(ctx, wire.MakeFileKey(wire.NameTable_NAME_TABLE_TAKEDOWNS, record.FileId), takedown); err != nil {
		return err
	}
	file, err := callShard(ctx, fileShard, wire.InspectDelete, &wire.InspectDeleteRequest{Shard: fileShard.index, FileId: record.FileId})
	if err == nil && (file.Generation == 0 || takedown.Takedown.GetStart().GetTimeMs() >= record.GetStartMs()) {
		err = fmt.Errorf("%w: the content of version %s of %v was purged, deleted by its hash or taken down", ErrNoVersion, wire.FormatVersionID(record.VersionId), name)
	}
	return err
}
