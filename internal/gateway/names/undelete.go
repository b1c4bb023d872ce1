package names

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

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

// selectsVersion takes a current object or a retained version.
func (o UndeleteOptions) selectsVersion(version *Object) bool {
	switch {
	case o.VersionID != nil:
		return version.VersionId == *o.VersionID
	case o.AsOf != nil:
		return version.WasCurrentAt(o.AsOf.UnixMilli())
	}
	return version.Retention != nil
}

// Undelete gives a name the content and attributes of one of its retained versions, or fails with ErrNoVersion. It creates
// the bucket if needed. The version stays retained. isChanged is false if the name had an equivalent object.
func (s *Store) Undelete(ctx context.Context, name Name, options UndeleteOptions) (object *Object, isChanged bool, err error) {
	shard, err := s.findShard(ctx, name)
	if err = cmp.Or(err, checkAccess(ctx, auth.ActionRead|auth.ActionWrite, name)); err != nil {
		return nil, false, err
	}
	var missingReference []byte
	for range maxAttempts {
		selected, err := shard.selectVersion(ctx, name, options)
		current, version := selected.current, selected.version
		if err == nil {
			isChanged = !current.IsEquivalent(version)
			err = checkReplacement(ctx, name, current, version, options.MayOverwrite)
		}
		switch {
		case err != nil:
			return nil, false, err
		case options.IsDryRun || version == current:
			return version, isChanged, nil
		case bytes.Equal(version.Reference, missingReference):
			return nil, false, cmp.Or(s.checkNotTakenDown(ctx, version),
				fmt.Errorf("%w: the catalog lacks the file of version %s of %v", gateway.ErrUnavailable, wire.FormatVersionID(version.VersionId), name))
		}
		object, _, err = s.writeObject(ctx, s.newUndeleteWrite(ctx, name, selected, options))
		switch {
		case errors.Is(err, ErrNoBucket):
			if err := s.CreateBucket(ctx, name.Bucket); err != nil && !errors.Is(err, ErrBucketExists) {
				return nil, false, err
			}
		case errors.Is(err, gateway.ErrNotFound):
			missingReference = version.Reference // The version has ended since it was read.
		case !errors.Is(err, ErrNoVersion) && !errors.Is(err, errSelectionOutdated):
			return object, isChanged, err
		}
	}
	return nil, false, newContentionError(name)
}

// selection is the result of selectVersion.
type selection struct {
	// current is the name's object or nil, and version may be the same.
	current, version *Object
	// skippedID is the ID of the latest retained version that was skipped, or zero.
	skippedID uint64
}

var errStopScan = errors.New("the scan has found its record")

// selectVersion fails with ErrNoVersion unless options select a version.
func (s *shard) selectVersion(ctx context.Context, name Name, options UndeleteOptions) (selected selection, err error) {
	err = scanRequestedRecords(ctx, s, s.newVersionScan(name, MaxListEntries), func(_ []byte, version *Object) error {
		if version.Retention == nil {
			selected.current = version
		}
		// Repeated uploads of the current object must not hide the version before it.
		if options.selectsLatest() && version.Retention.GetIsRepeated() && version.IsEquivalent(selected.current) {
			selected.skippedID = max(selected.skippedID, version.VersionId)
		} else if options.selectsVersion(version) {
			selected.version = version
			return errStopScan
		}
		return nil
	})
	if selected.version != nil {
		return selected, nil
	}
	return selected, cmp.Or(err, fmt.Errorf("%w %s", ErrNoVersion, options.describeSelection(name)))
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

func (s *Store) newUndeleteWrite(ctx context.Context, name Name, selected selection, options UndeleteOptions) objectWrite {
	current, version := selected.current, selected.version
	// The key omits the selected version, because a repeated request finds another one latest.
	write := objectWrite{change: newCopyChange(name, version, nil), requestKey: changeguard.ComputeRequestKey(ctx, "undelete", options.describeSelection(name))}
	write.change.Restored = &wire.RestoredVersion{VersionId: version.VersionId, IsLatest: options.selectsLatest(), SkippedVersionId: selected.skippedID}
	if s.getDirectory().GetRetention(name.Bucket) == 0 {
		// An undelete destroys nothing, even if the retention was turned off since.
		write.change.RetentionMs = &version.Retention.RetentionMs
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
