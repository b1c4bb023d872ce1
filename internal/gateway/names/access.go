package names

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// checkAccess returns auth.ErrForbidden if ctx has an actor whose credential does not allow action on name.
func checkAccess(ctx context.Context, action auth.Action, name Name) error {
	return auth.AuthorizeActor(ctx, action, auth.Key(name.Bucket, name.Key))
}

// NewDirectoryError answers a read for which auth.Credential.IsDirectoryLookup is true, whether or not name has an object.
func NewDirectoryError(name Name) error {
	return fmt.Errorf("%w: the credential has only the keys under %v/", ErrNoObject, name)
}

// checkUploadAccess lets an actor without auth.ActionDelete extend, complete or abort only an upload of its own credential.
// An upload of an earlier release has no creator, so such an actor may continue it, but not abort it.
func checkUploadAccess(ctx context.Context, name Name, upload *Upload, isAbort bool) error {
	actor := auth.GetActor(ctx)
	if actor == nil || upload.CreatorAccessKey == actor.AccessKey || upload.CreatorAccessKey == "" && !isAbort {
		return nil
	}
	if err := checkAccess(ctx, auth.ActionDelete, name); err != nil {
		return fmt.Errorf("%w, and another credential has started this upload", err)
	}
	return nil
}

// checkChangeAccess is checkAccess for the action of a change.
func checkChangeAccess(ctx context.Context, change *wire.ChangeName) error {
	action := auth.ActionWrite
	if change.IsPurge || change.RemovedVersionId != nil {
		action |= auth.ActionDelete | auth.ActionPurge
	} else if change.Kind == wire.ChangeName_KIND_DELETE || change.SetsOnlyTags || change.Condition.GetEntityTag() != "" {
		action |= auth.ActionDelete
	}
	return checkAccess(ctx, action, Name{change.Bucket, change.Key})
}

// changeName commits a change that has no object, within the limits of the context's actor.
func (s *Store) changeName(ctx context.Context, shard *shard, change *wire.ChangeName, precondition func() error) (*wire.NameResult, error) {
	if err := checkChangeAccess(ctx, change); err != nil {
		return nil, err
	}
	var origin any
	if change.IsPurge {
		origin = "purge"
	} else if change.RemovedVersionId != nil {
		origin = *change.RemovedVersionId
	}
	if change.RequestKey == nil {
		change.RequestKey = computeChangeKey(ctx, change, origin)
	}
	result, err := s.commitChange(ctx, shard, change, commitOptions{disconnectEnd: changeguard.BeginDisconnectWait(ctx), precondition: precondition})
	if err != nil {
		return s.resolveRefusal(ctx, Name{change.Bucket, change.Key}, change.RequestKey, err)
	}
	return result, nil
}

// applyLimits enforces the limits of the context's actor. A credential that may not delete replaces no object and no part. It
// may write an equal one again, because clients repeat a request whose response was lost.
func (w *objectWrite) applyLimits(ctx context.Context) error {
	change := w.change
	if err := checkChangeAccess(ctx, change); err != nil {
		return err
	}
	refusal := checkAccess(ctx, auth.ActionDelete, Name{change.Bucket, change.Key})
	if refusal == nil || w.checkExisting != nil || change.Condition.GetIsAbsent() {
		return nil
	}
	w.checkExisting = func(existing *Object) error {
		switch expected := change.Condition.GetReference(); {
		case len(expected) > 0 && !bytes.Equal(expected, existing.GetReference()):
			return fmt.Errorf("%w for %v", ErrConditionFailed, Name{change.Bucket, change.Key})
		case existing != nil && !haveEqualContentAndHeaders(existing, change.Object):
			return refusal
		}
		return nil
	}
	return nil
}

func haveEqualContent(first, second *Object) bool {
	return bytes.Equal(first.Sha256, second.Sha256) && first.Offset == second.Offset && first.Size == second.Size
}

func haveEqualContentAndHeaders(first, second *Object) bool {
	return haveEqualContent(first, second) && first.EntityTag == second.EntityTag && first.HasEqualTags(second) && len(first.Headers) == len(second.Headers) &&
		!slices.ContainsFunc(first.Headers, func(header *wire.ObjectHeader) bool { return GetHeader(second, header.Name) != string(header.Value) })
}

// getAuditAction returns "" for a change that can neither remove, restore nor modify an object.
func getAuditAction(change *wire.ChangeName) string {
	switch condition := change.Condition; {
	case change.IsPurge || change.RemovedVersionId != nil:
		return "purge"
	case change.Restored != nil && !condition.GetIsEqual():
		return "undelete"
	// Only the delete of a move's source names a reference.
	case change.Kind == wire.ChangeName_KIND_DELETE && len(condition.GetReference()) > 0:
		return "move"
	case change.Kind == wire.ChangeName_KIND_DELETE:
		return "delete"
	case change.Kind != wire.ChangeName_KIND_PUT || condition.GetIsAbsent() || condition.GetIsEqual():
		return ""
	// A put that names the version it follows keeps that version's content.
	case len(condition.GetReference()) > 0:
		return "update"
	}
	return "overwrite"
}

// moveDestinationKey has the destination's Name in the context of the delete of a move's source.
type moveDestinationKey struct{}

func describeAuditSubject(ctx context.Context, change *wire.ChangeName) []any {
	subject := []any{"bucket", change.Bucket, "key", change.Key}
	if destination, isMove := ctx.Value(moveDestinationKey{}).(Name); isMove {
		subject = append(subject, "destination_bucket", destination.Bucket, "destination_key", destination.Key)
	} else if change.Restored != nil {
		subject = append(subject, "version", wire.FormatVersionID(change.Restored.VersionId))
	} else if change.RemovedVersionId != nil {
		subject = append(subject, "version", wire.FormatVersionID(*change.RemovedVersionId))
	}
	return subject
}

// logIntent precedes a command that may remove an object.
func (s *Store) logIntent(ctx context.Context, change *wire.ChangeName) {
	if action := getAuditAction(change); action != "" {
		auth.GetActor(ctx).LogIntent(s.config.Logger, action, describeAuditSubject(ctx, change)...)
	}
}

// logChange logs a change if it removed or restored an object, or may have done so. It takes the results of sendUntilFinal.
func (s *Store) logChange(ctx context.Context, change *wire.ChangeName, result *wire.NameResult, err error) {
	hasEffect := result.GetHasReplaced() || change.IsPurge && len(result.GetReferences()) > 0 ||
		change.RemovedVersionId != nil && (len(result.GetReferences()) > 0 || result.GetVersionId() != 0) ||
		(change.Restored != nil || change.SetsOnlyTags) && result != nil && result.Status == wire.NameResult_STATUS_OK
	isUnknown := errors.Is(err, gateway.ErrUnavailable) || result.GetStatus() == wire.NameResult_STATUS_EXPIRED
	if action := getAuditAction(change); action != "" && (hasEffect || isUnknown) {
		if isUnknown {
			err = gateway.ErrUnavailable
		}
		auth.GetActor(ctx).LogChange(s.config.Logger, action, err, describeAuditSubject(ctx, change)...)
	}
}
