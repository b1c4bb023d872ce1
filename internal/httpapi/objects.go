package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/httpheader"
	"github.com/selwyn-commons/holdfast/internal/names"
)

const maxContentTypeBytes = 1024

func (h *Handler) serveObjectRead(current exchange) (status int, err error) {
	err = h.config.Names.Store.Visit(current.ctx, current.name, func(object *names.Object) (err error) {
		status, err = h.sendObject(current, object)
		return err
	})
	return status, err
}

func (h *Handler) sendObject(current exchange, object *names.Object) (int, error) {
	request, header, entityTag := current.request, current.writer.Header(), `"`+object.EntityTag+`"`
	validators := httpheader.GetValidators(object)
	switch validators.EvaluateConditions(request.Header, "") {
	case http.StatusPreconditionFailed:
		return 0, newPreconditionError(entityTag)
	case http.StatusNotModified:
		header["Etag"], header["Cache-Control"] = []string{entityTag}, current.getCacheControl(object)
		return h.writeHeader(current, http.StatusNotModified), nil
	}
	selected, status, err := current.selectRange(current.getEffectiveRange(validators), object.Size)
	if err != nil {
		return 0, err
	}
	var body io.WriterTo
	if request.Method == http.MethodGet && selected.Length > 0 {
		isPlayer := status == http.StatusPartialContent && httpheader.IsPlayerRange(request)
		content, err := h.config.Names.Files.ReadRange(current.ctx, [32]byte(object.Sha256), selected.Offset, selected.Length, isPlayer)
		if err != nil {
			return 0, err
		}
		defer content.Close()
		body, selected.Length = content, content.Length
	}
	h.setFileHeaders(header, entityTag, selected.Length)
	header["Cache-Control"] = current.getCacheControl(object)
	setObjectHeaders(header, describeObject(current.name, object))
	if encoding := names.GetHeader(object, "Content-Encoding"); encoding != "" {
		header.Set("Content-Encoding", encoding)
	}
	if status == http.StatusPartialContent {
		header.Set("Content-Range", selected.FormatContentRange(object.Size))
	}
	if body == nil {
		return h.writeHeader(current, status), nil
	}
	return h.sendBody(current, status, body), nil
}

func (e exchange) getCacheControl(object *names.Object) []string {
	if e.publicBucket != nil {
		return e.publicBucket.GetCacheControl(object)
	}
	// Unlike a hash, a name can get other content.
	return privateNoCacheValue
}

func setObjectHeaders(header http.Header, object client.Object) {
	header.Set("Content-Type", object.ContentType)
	header.Set("Last-Modified", object.StoredAt.Format(http.TimeFormat))
	header.Set(client.SHA256Header, object.SHA256)
	if !object.ModTime.IsZero() {
		header.Set(client.ModTimeHeader, object.ModTime.Format(time.RFC3339Nano))
	}
}

func (h *Handler) serveObjectDeletion(current exchange) (int, error) {
	if err := h.config.Names.Store.Delete(current.ctx, current.name, nil); err != nil {
		return 0, err
	}
	return h.writeHeader(current, http.StatusNoContent), nil
}

// serveObjectPut takes the content from the body, from a stored file or from another name.
func (h *Handler) serveObjectPut(current exchange) (int, error) {
	mayOverwrite, err := strconv.ParseBool(cmp.Or(current.query.Get("overwrite"), "true"))
	if err != nil {
		return 0, newRequestError("overwrite is %.40q; expected true or false", current.query.Get("overwrite"))
	}
	query := current.query
	sourceCount := len(query["attach"]) + len(query["copy_from"]) + len(query["move_from"])
	if sourceCount > 1 || (sourceCount == 1 && current.request.ContentLength != 0) {
		return 0, newRequestError("expected only one of a body, attach, copy_from and move_from")
	}
	isCopy := query.Has("copy_from") || query.Has("move_from")
	if query.Has("source_sha256") && !isCopy {
		return 0, newRequestError("source_sha256 needs copy_from or move_from; the header %s checks a body", client.SHA256Header)
	}
	if err := h.config.Names.Store.CheckName(current.ctx, current.name); err != nil {
		return 0, err
	}
	put := h.storeObject
	if isCopy {
		put = h.copyObject
	}
	object, err := put(current, mayOverwrite)
	if err != nil {
		return 0, err
	}
	current.writer.Header().Set("Etag", `"`+object.EntityTag+`"`)
	return h.writeJSON(current, http.StatusOK, describeObject(current.name, object)), nil
}

func (h *Handler) storeObject(current exchange, mayOverwrite bool) (*names.Object, error) {
	request, ctx := current.request, current.ctx
	attributes, err := parseAttributes(request.Header)
	if err != nil {
		return nil, err
	}
	received, err := h.receiveContent(current)
	if err != nil {
		return nil, err
	}
	defer received.Close()
	attributes.EntityTag = received.EntityTag
	return h.changeObject(ctx, current.name, received.SHA256[:], mayOverwrite, func(condition *names.Condition) (*names.Object, error) {
		return h.putReceived(current, received, attributes, condition)
	})
}

// receiveContent returns the attached file or the body, verified against the request's digests. The caller closes it.
func (h *Handler) receiveContent(current exchange) (received *names.Received, err error) {
	request, store := current.request, h.config.Names.Store
	if current.query.Has("attach") {
		var hash [32]byte
		hashText := current.query.Get("attach")
		if !decodeHash(&hash, hashText) {
			return nil, newHashError(hashText)
		}
		if err := checkChangeHeaders(request.Header, isAttachmentHeader); err != nil {
			return nil, err
		}
		for _, declared := range request.Header[client.SHA256Header] {
			if !strings.EqualFold(declared, hashText) {
				return nil, fmt.Errorf("%w: attach is %s; %s is %.100q", httpheader.ErrDigestMismatch, hashText, client.SHA256Header, declared)
			}
		}
		return store.ReceiveStored(current.ctx, hash)
	}
	err = h.readBody(current, func(body io.Reader, verify func([32]byte) error) (err error) {
		if received, err = store.Receive(current.ctx, body, request.ContentLength); err != nil {
			return err
		}
		if err = verify(received.SHA256); err != nil {
			received.Close()
		}
		return err
	})
	return received, err
}

func parseAttributes(header http.Header) (attributes names.Attributes, err error) {
	contentType := header.Get("Content-Type")
	if len(contentType) > maxContentTypeBytes {
		return attributes, newRequestError("Content-Type has %d bytes; the limit is %d", len(contentType), maxContentTypeBytes)
	}
	var modTime time.Time
	if text := header.Get(client.ModTimeHeader); text != "" {
		if modTime, err = time.Parse(time.RFC3339Nano, text); err != nil {
			return attributes, newRequestError("%s is %.100q; expected a time such as 2024-05-31T12:00:00Z", client.ModTimeHeader, text)
		}
	}
	return names.MakeAttributes(contentType, modTime), nil
}

// changeObject calls commit with a condition that, unless mayOverwrite is set, holds only if the name is absent or
// already has the content. Equal content is no conflict, so a retry has the same result as the first request.
func (h *Handler) changeObject(ctx context.Context, name names.Name, sha256 []byte, mayOverwrite bool,
	commit func(*names.Condition) (*names.Object, error),
) (object *names.Object, err error) {
	if mayOverwrite {
		return commit(nil)
	}
	const maxAttempts = 8
	condition := &names.Condition{IsAbsent: true}
	for range maxAttempts {
		if object, err = commit(condition); !errors.Is(err, names.ErrConditionFailed) {
			break
		}
		switch existing, err := h.config.Names.Store.Stat(ctx, name); {
		case errors.Is(err, names.ErrNoObject):
			condition = &names.Condition{IsAbsent: true}
		case err != nil:
			return nil, err
		case !bytes.Equal(existing.Sha256, sha256):
			return nil, newError(http.StatusConflict, "conflict", "%v exists with different content", name)
		default:
			condition = &names.Condition{Reference: existing.Reference}
		}
	}
	return object, err
}

// copyObject serves copy_from and move_from. A move always writes a new version of its destination, and deletes only
// the version that it copied, so concurrent moves cannot delete every name of the content.
func (h *Handler) copyObject(current exchange, mayOverwrite bool) (*names.Object, error) {
	ctx, store, query := current.ctx, h.config.Names.Store, current.query
	if err := checkChangeHeaders(current.request.Header, nil); err != nil {
		return nil, err
	}
	if current.request.Header["Content-Type"] != nil {
		return nil, newRequestError("Content-Type is not supported with copy_from or move_from, which keep the source's attributes")
	}
	if query.Has("move_from") {
		// The store would refuse only the delete, and leave the copy.
		if err := current.credential.CheckDelete(); err != nil {
			return nil, err
		}
	}
	var source names.Name
	source.Bucket, source.Key, _ = strings.Cut(cmp.Or(query.Get("copy_from"), query.Get("move_from")), "/")
	original, err := store.Stat(ctx, source)
	if err != nil {
		return nil, err
	}
	expectedHash := cmp.Or(query.Get("source_sha256"), hex.EncodeToString(original.Sha256))
	checkSource := func(candidate *names.Object) error {
		if !strings.EqualFold(hex.EncodeToString(candidate.Sha256), expectedHash) {
			return newError(http.StatusConflict, "conflict", "%v has SHA-256 %x; expected %.64s", source, candidate.Sha256, expectedHash)
		}
		return nil
	}
	if err := checkSource(original); err != nil || source == current.name {
		return original, err
	}
	copied, err := h.changeObject(ctx, current.name, original.Sha256, mayOverwrite, func(condition *names.Condition) (*names.Object, error) {
		return store.Copy(ctx, source, current.name, condition, checkSource)
	})
	if err == nil && query.Has("move_from") {
		// A source that was rewritten meanwhile stays, as if that write had followed the move.
		if err = store.Delete(ctx, source, &names.Condition{Reference: original.Reference}); errors.Is(err, names.ErrConditionFailed) {
			err = nil
		}
	}
	return copied, err
}
