package names

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// UndeleteOptions are the options of Undelete. Without VersionID and AsOf, it selects the latest retained version.
type UndeleteOptions struct {
	VersionID *uint64
	// AsOf selects the version that was current at that time.
	AsOf *time.Time
	// MayOverwrite allows replacing an object with other content or headers, which is then retained.
	MayOverwrite bool
	// IsDryRun returns the selected version, and changes nothing.
	IsDryRun bool
}

// describeSelection completes the phrase "no retained version".
func (o UndeleteOptions) describeSelection(name Name) string {
	switch {
	case o.VersionID != nil:
		return fmt.Sprintf("of %v has the ID %s", name, wire.FormatVersionID(*o.VersionID))
	case o.AsOf != nil:
		return fmt.Sprintf("of %v was current at %s", name, o.AsOf.Format(time.RFC3339Nano))
	}
	return fmt.Sprintf("of %v exists", name)
}

func (o UndeleteOptions) selectsLatest() bool { return o.VersionID == nil && o.AsOf == nil }

// selectsVersion takes a current object, a retained version or a history record.
func (o UndeleteOptions) selectsVersion(version *Object) bool {
	switch {
	case o.VersionID != nil:
		return version.VersionId == *o.VersionID
	case o.AsOf != nil:
		return version.WasCurrentAt(o.AsOf.UnixMilli())
	}
	return version.Retention != nil
}

// Undelete gives a name the content and attributes of one of its versions, or fails with ErrNoVersion. It creates the bucket if
// needed. The version stays retained, unless the bucket has a quota. isChanged is false if the name had an equivalent object.
func (s *Store) Undelete(ctx context.Context, name Name, options UndeleteOptions) (object *Object, isChanged bool, err error) {
	shard, err := s.findShard(ctx, name)
	if err = cmp.Or(err, checkAccess(ctx, auth.ActionRead|auth.ActionWrite, name)); err != nil {
		return nil, false, err
	}
	var requestKey []byte
	if !options.IsDryRun {
		// The key omits the selected version, because a repeated request finds another one latest.
		requestKey = changeguard.ComputeRequestKey(ctx, "undelete", options.describeSelection(name))
	}
	result, err := s.restoreVersion(ctx, shard, name, options, requestKey)
	if err != nil {
		result, err = s.resolveRefusal(ctx, name, requestKey, err)
	}
	return result.GetObject(), err == nil && !result.WasUnchanged, err
}

// restoreVersion returns a result with Object and WasUnchanged.
func (s *Store) restoreVersion(ctx context.Context, shard *shard, name Name, options UndeleteOptions, requestKey []byte) (*wire.NameResult, error) {
	var missing *Object
	for range maxAttempts {
		selected, err := s.selectVersion(ctx, shard, name, options)
		current, version := selected.current, selected.version
		if err == nil {
			err = checkReplacement(ctx, name, current, version, options.MayOverwrite)
		}
		switch {
		case err != nil:
			return nil, err
		case options.IsDryRun:
			return &wire.NameResult{Object: version, WasUnchanged: current.IsEquivalent(version)}, s.checkUndeleteFit(ctx, shard, s.newUndeleteWrite(name, selected, options), selected)
		case proto.Equal(version, missing):
			return nil, cmp.Or(s.checkNotTakenDown(ctx, version),
				fmt.Errorf("%w: the catalog lacks the file of version %s of %v", gateway.ErrUnavailable, wire.FormatVersionID(version.VersionId), name))
		}
		write := s.newUndeleteWrite(name, selected, options)
		write.requestKey = requestKey
		result, err := s.commitUndelete(ctx, shard, write, selected)
		switch {
		case err == nil:
			result.WasUnchanged = result.WasUnchanged || !result.IsRepeated && current.IsEquivalent(version)
			return result, nil
		case errors.Is(err, ErrNoBucket):
			if err := s.CreateBucket(ctx, name.Bucket); err != nil && !errors.Is(err, ErrBucketExists) {
				return nil, err
			}
		case errors.Is(err, gateway.ErrNotFound):
			missing = version // The version has ended since it was read.
		case !errors.Is(err, ErrNoVersion) && !errors.Is(err, errSelectionOutdated) && !errors.Is(err, errObjectChanged):
			return nil, err
		}
	}
	return nil, newContentionError(name)
}

// selection is the result of selectVersion.
type selection struct {
	// current is the name's object or nil. version may be the same, a retained version or a history record.
	current, version *Object
	// skippedID is the ID of the latest retained version that was skipped, or zero.
	skippedID uint64
}

// selectVersion fails with ErrNoVersion unless options select a version.
func (s *Store) selectVersion(ctx context.Context, shard *shard, name Name, options UndeleteOptions) (selected selection, err error) {
	isSelected := func(version *Object) bool {
		if version.Retention == nil {
			selected.current = version
		}
		// Repeated uploads of the current object must not hide the version before it.
		if options.selectsLatest() && version.Retention.GetIsRepeated() && version.IsEquivalent(selected.current) {
			selected.skippedID = max(selected.skippedID, version.VersionId)
			return false
		}
		return options.selectsVersion(version)
	}
	selected.version, err = shard.findRecord(ctx, shard.newVersionScan(name, MaxListEntries), isSelected)
	// A version only ever moves from the first table to the second, so this order misses none.
	switch {
	case err != nil:
	case options.selectsLatest():
		// History records are not in the order of their versions, so the scan visits all.
		_, err = s.findHistory(ctx, shard, name, func(record *Object) bool {
			if isRestoredAs(record, name, selected.current) && (selected.version == nil || record.VersionId > selected.version.VersionId) && isSelected(record) {
				selected.version = record
			}
			return false
		})
	case selected.version == nil:
		selected.version, err = s.findHistory(ctx, shard, name, isSelected)
	}
	// Every retained version repeats the object, so the undelete has nothing to change.
	if selected.version == nil && selected.skippedID != 0 {
		selected.version = selected.current
	}
	if err == nil && selected.version.GetRetention().GetHistoryId() != 0 {
		err = s.checkHistoryContent(ctx, name, selected.version)
	}
	if selected.version == nil && err == nil {
		err = fmt.Errorf("%w %s", ErrNoVersion, options.describeSelection(name))
	}
	return selected, err
}

// isRestoredAs reports whether current, the object of name or nil, is from the undelete that consumed the version of a history record.
func isRestoredAs(record *Object, name Name, current *Object) bool {
	successor := record.Retention.Successor
	return current != nil && record.VersionId != current.VersionId && current.IsEquivalent(record) &&
		successor.GetVersionId() == current.VersionId && name == Name{successor.GetBucket(), successor.GetKey()}
}

// checkReplacement fails unless the request may replace current, which may be nil, by version.
func checkReplacement(ctx context.Context, name Name, current, version *Object, mayOverwrite bool) error {
	switch {
	case current == nil || current.IsEquivalent(version):
		return nil
	case !mayOverwrite && bytes.Equal(current.Sha256, version.Sha256):
		return fmt.Errorf("%v %w", name, ErrOtherMetadata)
	case !mayOverwrite:
		return fmt.Errorf("%v %w", name, ErrOtherContent)
	}
	return checkAccess(ctx, auth.ActionDelete, name)
}

var errSelectionOutdated = errors.New("the key has changed since its version was selected")

func (s *Store) newUndeleteWrite(name Name, selected selection, options UndeleteOptions) objectWrite {
	current, version := selected.current, selected.version
	write := objectWrite{change: newCopyChange(name, version, nil), needsNoSpace: current.IsEquivalent(version)}
	if version != current {
		write.change.Restored = &wire.RestoredVersion{
			VersionId: version.VersionId, HistoryId: version.Retention.HistoryId, IsLatest: options.selectsLatest(), SkippedVersionId: selected.skippedID,
			IsConsumed: version.Retention.HistoryId == 0 && s.mayConsume(name.Bucket, version),
		}
		if s.getDirectory().GetRetention(name.Bucket) == 0 {
			// An undelete destroys nothing, even if the retention was turned off since.
			write.change.RetentionMs = &version.Retention.RetentionMs
		}
	}
	if current == nil || current.IsEquivalent(version) {
		write.checkExisting = func(existing *Object) error {
			if existing == current || existing.IsEquivalent(current) {
				return nil
			}
			return errSelectionOutdated
		}
	}
	return write
}

// mayConsume reports whether an undelete in bucket ends a retained version, so that it needs no space. After the retention was
// shortened, that would let a delete end the version's content early.
func (s *Store) mayConsume(bucket string, version *Object) bool {
	directory := s.getDirectory()
	return s.hasCatalogVersion5() && directory.GetQuota(bucket) != nil && directory.GetRetention(bucket).Milliseconds() >= version.Retention.RetentionMs
}

// needsRestoredShare reports whether write, which restores selected, adds a version beside any that has its bytes.
func (s *Store) needsRestoredShare(write objectWrite, selected selection) bool {
	return !write.needsNoSpace && !write.change.Restored.GetIsConsumed() && s.needsShare(write.change.Bucket, selected.version)
}

// checkUndeleteFit changes no name, and fails if the quota would refuse write now.
func (s *Store) checkUndeleteFit(ctx context.Context, shard *shard, write objectWrite, selected selection) error {
	if s.needsRestoredShare(write, selected) {
		if isCharged, err := s.isCharged(ctx, Name{write.change.Bucket, write.change.Key}, selected.version); isCharged || err != nil {
			return err
		}
	}
	return s.checkFit(ctx, shard, write)
}

// commitUndelete commits write, which needs space only if its bucket no longer counts the bytes of selected.
func (s *Store) commitUndelete(ctx context.Context, shard *shard, write objectWrite, selected selection) (result *wire.NameResult, err error) {
	if s.needsRestoredShare(write, selected) {
		if write.change.Share, err = s.addRestoredShare(ctx, shard, Name{write.change.Bucket, write.change.Key}, selected.version); err != nil {
			return nil, err
		}
	}
	_, result, err = s.writeObject(ctx, write)
	return result, err
}
