package s3api

import (
	"errors"
	"net/http"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxDeleteKeys is the most keys of a DeleteObjects.
const maxDeleteKeys = 1000

// deleteVersion deletes a name's object if versionText is nil, and otherwise purges that version. Without the right to purge,
// the current version gets an ordinary delete, because some clients name it whenever they know its ID. markerID is the ID of
// the delete marker that it added or removed, or zero.
func (h *Handler) deleteVersion(e *exchange, name names.Name, versionText *string, condition *names.Condition) (markerID uint64, err error) {
	var versionID *uint64
	if versionText != nil {
		if versionID, err = h.resolveVersionID(e, name.Bucket, *versionText); errors.Is(err, names.ErrNoVersion) {
			return 0, auth.AuthorizeActor(e.ctx, auth.ActionDelete, auth.Key(name.Bucket, name.Key))
		} else if err != nil {
			return 0, err
		}
	}
	if versionID == nil {
		return h.Names.AddDeleteMarker(e.ctx, name, condition)
	}
	if condition != nil {
		return 0, newError(codeNotImplemented, "the delete of a version supports no condition")
	}
	if refusal := auth.AuthorizeActor(e.ctx, auth.ActionDelete|auth.ActionPurge, auth.Key(name.Bucket, name.Key)); refusal != nil {
		return h.Names.DeleteCurrentVersion(e.ctx, name, *versionID, refusal)
	}
	if isDeleteMarker, err := h.Names.RemoveVersion(e.ctx, name, *versionID); !isDeleteMarker {
		return 0, err
	}
	return *versionID, nil
}

func (h *Handler) deleteObject(e *exchange) error {
	condition, err := parseCondition(e.request.Header)
	if err != nil {
		return err
	}
	var versionText *string
	if e.query.Has("versionId") {
		versionText = new(e.query.Get("versionId"))
	}
	switch markerID, err := h.deleteVersion(e, e.name, versionText, condition); {
	case err != nil:
		return err
	case markerID != 0:
		e.setDeleteMarkerHeaders(markerID)
	case versionText != nil:
		e.writer.Header().Set(versionIDHeader, *versionText)
	}
	return e.writeEmpty(http.StatusNoContent)
}

type deleteEntry struct {
	Key, LastModifiedTime, Size string
	ETag                        *string
	VersionID                   *string `xml:"VersionId"`
}

type deleteOutcome struct {
	Key           *exactText
	VersionID     *string `xml:"VersionId"`
	DeleteMarker  bool    `xml:",omitempty"`
	MarkerID      string  `xml:"DeleteMarkerVersionId,omitempty"`
	Code, Message string  `xml:",omitempty"`
}

func (h *Handler) deleteObjects(e *exchange) error {
	var request struct {
		Quiet  bool
		Object []deleteEntry
	}
	if err := e.readXML(&request, true); err != nil {
		return err
	}
	if len(request.Object) == 0 || len(request.Object) > maxDeleteKeys {
		return newError(codeMalformedXML, "the body lists %d objects; expected 1 to %d", len(request.Object), maxDeleteKeys)
	}
	// An earlier attempt may have succeeded before the bucket was deleted. Only the shards of its keys have its results.
	_, bucketErr := h.Names.StatBucket(e.ctx, e.name.Bucket)
	if actor := auth.GetActor(e.ctx); bucketErr != nil && (!errors.Is(bucketErr, names.ErrNoBucket) || actor == nil || !actor.MayBeRetry) {
		return bucketErr
	}
	markerIDs, deletedNames := make([]uint64, len(request.Object)), make([]names.Name, len(request.Object))
	for index, entry := range request.Object {
		deletedNames[index] = names.Name{Bucket: e.name.Bucket, Key: entry.Key}
	}
	var failures []error
	if err := e.runWithKeepalive(func() error {
		failures = h.Names.RunChanges(e.ctx, deletedNames, func(index int) (err error) {
			markerIDs[index], err = h.deleteListedObject(e, request.Object[index])
			return err
		})
		return nil
	}); err != nil {
		return err
	}
	if bucketErr != nil && !slices.ContainsFunc(failures, func(err error) bool { return err == nil || errors.Is(err, gateway.ErrUnavailable) }) {
		return bucketErr
	}
	var result struct{ Deleted, Error []deleteOutcome }
	for index, entry := range request.Object {
		outcome := deleteOutcome{Key: newExactText(entry.Key), VersionID: entry.VersionID}
		if markerIDs[index] != 0 {
			outcome.DeleteMarker, outcome.MarkerID = true, wire.FormatVersionID(markerIDs[index])
		}
		if failures[index] != nil {
			response := h.classifyError(e, failures[index])
			outcome.Code, outcome.Message = response.Code, response.Message
			result.Error = append(result.Error, outcome)
		} else if !request.Quiet {
			result.Deleted = append(result.Deleted, outcome)
		}
	}
	return e.writeXML("DeleteResult", result)
}

func (h *Handler) deleteListedObject(e *exchange, entry deleteEntry) (markerID uint64, err error) {
	if entry.LastModifiedTime != "" || entry.Size != "" {
		return 0, newError(codeNotImplemented, "conditions on LastModifiedTime and Size are not supported")
	}
	var condition *names.Condition
	if entry.ETag != nil {
		condition = &names.Condition{EntityTag: parseEntityTag(*entry.ETag)}
	}
	return h.deleteVersion(e, names.Name{Bucket: e.name.Bucket, Key: entry.Key}, entry.VersionID, condition)
}
