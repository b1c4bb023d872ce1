package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxBulkBodyBytes fits the most changes with the longest keys, even if each byte is escaped.
	maxBulkBodyBytes = 16 << 20
	// bulkMemoryBytes bounds the bodies of the bulk requests in progress.
	bulkMemoryBytes = 4 * maxBulkBodyBytes
)

// bulkRequest is client.BulkRequest. Decoding into an array drops further elements, so a body of tiny changes takes bounded memory.
type bulkRequest struct {
	Changes *[client.MaxBulkChanges + 1]*client.BulkChange `json:"changes"`
}

// serveBulk runs each change as its single request would, and answers when all have ended.
func (h *Handler) serveBulk(current exchange) (int, error) {
	bodyBytes := current.request.ContentLength
	if bodyBytes < 0 || bodyBytes > maxBulkBodyBytes {
		return 0, newRequestError("Content-Length is %d; expected at most %d", bodyBytes, maxBulkBodyBytes)
	}
	charge := &httpbody.Charge{Budget: &h.bulkMemory, AccessKey: current.credential.AccessKey}
	defer charge.Release()
	var request bulkRequest
	if err := h.readChargedJSONBody(current, maxBulkBodyBytes, charge, &request); err != nil {
		return 0, err
	}
	changes, err := request.checkChanges()
	if err != nil {
		return 0, err
	}
	response := client.BulkResponse{Results: make([]client.BulkResult, len(changes))}
	changedNames := make([]names.Name, len(changes))
	for index, change := range changes {
		changedNames[index] = names.Name{Bucket: current.name.Bucket, Key: change.Key}
	}
	for index, err := range h.config.Names.Store.RunChanges(current.ctx, changedNames, func(index int) error {
		isUnchanged, err := h.applyBulkChange(current, changes[index])
		response.Results[index] = client.BulkResult{Status: http.StatusOK, IsUnchanged: isUnchanged}
		return err
	}) {
		if err != nil {
			failure := h.classifyError(current, err)
			response.Results[index] = client.BulkResult{Status: failure.StatusCode, Error: failure}
		}
	}
	return h.writeJSON(current, http.StatusOK, response), nil
}

// checkChanges refuses the whole request if a change has a field that its action would ignore.
func (r bulkRequest) checkChanges() (changes []*client.BulkChange, err error) {
	if r.Changes == nil || r.Changes[client.MaxBulkChanges] != nil {
		return nil, newRequestError("changes is absent or too long; expected at most %d", client.MaxBulkChanges)
	}
	for changes = r.Changes[:]; len(changes) > 0 && changes[len(changes)-1] == nil; {
		changes = changes[:len(changes)-1]
	}
	for index, change := range changes {
		if change == nil {
			return nil, newRequestError("change %d is null; expected an object", index)
		}
		unused := *change
		switch unused.Action, unused.Key, unused.Replaces = "", "", ""; change.Action {
		case client.ActionDelete, client.ActionPurge:
		case client.ActionCopy, client.ActionMove:
			unused.Source, unused.SourceSHA256, unused.Overwrite = "", "", false
		case client.ActionUndelete:
			unused.VersionID, unused.AsOf, unused.IsDryRun, unused.Overwrite = "", time.Time{}, false, false
		default:
			return nil, newRequestError("the action of change %d is %.40q; expected delete, purge, copy, move or undelete", index, change.Action)
		}
		if unused != (client.BulkChange{}) || change.VersionID != "" && !change.AsOf.IsZero() {
			return nil, newRequestError("change %d has a field that the action %s does not take, or both version and as_of", index, change.Action)
		}
	}
	return changes, nil
}

func (h *Handler) applyBulkChange(current exchange, change *client.BulkChange) (isUnchanged bool, err error) {
	store, name, action := h.config.Names.Store, names.Name{Bucket: current.name.Bucket, Key: change.Key}, auth.ActionWrite
	if change.Action == client.ActionDelete || change.Action == client.ActionPurge {
		action = auth.ActionDelete
	}
	if err := current.credential.Authorize(action, auth.Key(name.Bucket, name.Key)); err != nil {
		return false, err
	}
	// The key does not depend on the change's index, so a client can repeat any subset of its changes.
	actor := *auth.GetActor(current.ctx)
	actor.IdempotencyKey = fmt.Sprintf("%q", []string{actor.IdempotencyKey, change.Action, change.Key, change.Source})
	actor.ReplacedVersion = cmp.Or(change.Replaces, actor.ReplacedVersion)
	ctx := auth.WithActor(current.ctx, &actor)
	switch change.Action {
	case client.ActionDelete:
		return false, store.Delete(ctx, name, nil)
	case client.ActionPurge:
		return false, store.Purge(ctx, name)
	case client.ActionUndelete:
		options, err := parseBulkUndelete(change)
		if err != nil {
			return false, err
		}
		_, isChanged, err := store.Undelete(ctx, name, options)
		return !isChanged, err
	}
	if err := store.CheckName(ctx, name); err != nil {
		return false, err
	}
	options := names.TransferOptions{IsMove: change.Action == client.ActionMove, MayOverwrite: change.Overwrite}
	if hash := ([32]byte{}); options.IsMove && decodeHash(&hash, change.SourceSHA256) {
		options.MovedSHA256 = hash[:] // An earlier run of the client may have finished the move.
	}
	_, err = h.transferObject(ctx, change.Source, change.SourceSHA256, name, options)
	return false, err
}

func parseBulkUndelete(change *client.BulkChange) (names.UndeleteOptions, error) {
	options := names.UndeleteOptions{MayOverwrite: change.Overwrite, IsDryRun: change.IsDryRun}
	if !change.AsOf.IsZero() {
		options.AsOf = &change.AsOf
	}
	if change.VersionID != "" {
		versionID, err := wire.ParseVersionID(change.VersionID)
		if err != nil {
			return options, newRequestError("version: %v", err)
		}
		options.VersionID = &versionID
	}
	return options, nil
}
