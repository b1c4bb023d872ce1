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
	if err = cmp.Or(err, checkChangeAccess(ctx, newPutChange(name, nil, nil))); err != nil {
		return nil, false, err
	}
	var missingReference []byte
	for range maxAttempts {
		current, version, err := s.selectVersion(ctx, shard, name, options)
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
			return nil, false, fmt.Errorf("%w: the catalog lacks the file of version %s of %v", gateway.ErrUnavailable, wire.FormatVersionID(version.VersionId), name)
		}
		object, _, err = s.writeObject(ctx, s.newUndeleteWrite(ctx, name, current, version, options))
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

// selectVersion returns a name's current object, or nil, and the version that options select, which may be that object.
func (s *Store) selectVersion(ctx context.Context, shard *shard, name Name, options UndeleteOptions) (current, version *Object, err error) {
	// An object can become a retained version, but not the reverse, so this order of reads misses neither.
	if current, err = s.readObject(ctx, name); err != nil {
		return nil, nil, err
	}
	if current.Reference == nil {
		current = nil
	} else if options.selectsVersion(current) {
		return current, current, nil
	}
	if version, err = shard.findVersion(ctx, name, options.selectsVersion); version == nil && err == nil {
		err = fmt.Errorf("%w %s", ErrNoVersion, options.describeSelection(name))
	}
	return current, version, err
}

// checkReplacement fails unless the request may replace current, which may be nil, by version.
func checkReplacement(ctx context.Context, name Name, current, version *Object, mayOverwrite bool) error {
	switch actor := auth.GetActor(ctx); {
	case current == nil || current.IsEquivalent(version):
	case !mayOverwrite && bytes.Equal(current.Sha256, version.Sha256):
		return fmt.Errorf("%v %w", name, ErrOtherMetadata)
	case !mayOverwrite:
		return fmt.Errorf("%v %w", name, ErrOtherContent)
	case actor != nil:
		return actor.CheckDelete()
	}
	return nil
}

var errSelectionOutdated = errors.New("the key has changed since its version was selected")

func (s *Store) newUndeleteWrite(ctx context.Context, name Name, current, version *Object, options UndeleteOptions) objectWrite {
	// The key omits the selected version, because a repeated request finds another one latest.
	write := objectWrite{change: newCopyChange(name, version, nil), requestKey: changeguard.ComputeRequestKey(ctx, "undelete", options.describeSelection(name))}
	write.change.Restored = &wire.RestoredVersion{VersionId: version.VersionId, IsLatest: options.VersionID == nil && options.AsOf == nil}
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
