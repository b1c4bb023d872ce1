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
	"github.com/selwyn-commons/holdfast/internal/base/mediatype"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/filebody"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

const maxContentTypeBytes = 1024

func (h *Handler) serveObjectRead(current exchange) (status int, err error) {
	versionID, err := current.parseVersionID("version_id")
	// A version needs a token, also where the object needs none.
	if err == nil && versionID != nil && current.credential == nil {
		err = h.authorizeRequest(&current, &operation{action: auth.ActionRead, scope: scopeKey})
	}
	if err == nil {
		err = h.checkArrival(current, func() ([32]byte, bool) { return h.config.Names.Store.PeekHash(current.name) })
	}
	if err != nil {
		return 0, err
	}
	err = h.config.Names.Store.VisitVersion(current.ctx, current.name, versionID, func(object *names.Object) (err error) {
		status, err = h.sendObject(current, object)
		return err
	})
	if errors.Is(err, names.ErrDeleteMarker) {
		err = fmt.Errorf("%w: %w", names.ErrNoVersion, err)
	}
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
	selected, err := current.selectRange(current.getEffectiveRange(validators), [32]byte(object.Sha256), object.Size)
	if err != nil {
		return 0, err
	}
	body, err := filebody.Open(current.ctx, filebody.GatewaySource{Files: h.config.Names.Files}, request, selected)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	h.setFileHeaders(header, entityTag)
	header["Cache-Control"] = current.getCacheControl(object)
	setObjectHeaders(header, describeObject(current.name, object))
	if encoding := names.GetHeader(object, "Content-Encoding"); encoding != "" {
		header.Set("Content-Encoding", encoding)
	}
	return h.sendBody(current, &body), nil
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
	isPurge, purgeErr := current.parseBoolean("purge", false)
	versionID, versionErr := current.parseVersionID("version")
	store, err := h.config.Names.Store, cmp.Or(purgeErr, versionErr)
	switch {
	case err != nil:
	case versionID != nil && !isPurge:
		err = newRequestError("version needs purge=true, because the delete of a retained version cannot be undone")
	case versionID != nil:
		err = store.PurgeVersion(current.ctx, current.name, *versionID)
	case isPurge:
		err = store.Purge(current.ctx, current.name)
	default:
		if err = store.CheckVersion(current.ctx, current.name); err == nil {
			err = store.Delete(current.ctx, current.name, nil)
		}
	}
	if err != nil {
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
	if query.Has("detect_type") && (sourceCount > 0 || current.request.Header["Content-Type"] != nil) {
		return 0, newRequestError("detect_type needs a body without a Content-Type")
	}
	isCopy := query.Has("copy_from") || query.Has("move_from")
	if query.Has("source_sha256") && !isCopy {
		return 0, newRequestError("source_sha256 needs copy_from or move_from; the header %s checks a body", client.SHA256Header)
	}
	if hash := query.Get("source_sha256"); query.Has("source_sha256") && !decodeHash(new([32]byte), hash) {
		return 0, newRequestError("source_sha256 is %.100q; expected 64 hexadecimal digits", hash)
	}
	if err := h.config.Names.Store.CheckName(current.ctx, current.name); err != nil {
		return 0, err
	}
	if mayOverwrite {
		if err := h.checkVersionBeforeBody(current); err != nil {
			return 0, err
		}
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

// checkVersionBeforeBody discards a body that is on its way before it asks for a repetition. An unread body would reset
// the connection, and the client might not get the version.
func (h *Handler) checkVersionBeforeBody(current exchange) error {
	err := h.config.Names.Store.CheckVersion(current.ctx, current.name)
	if request := current.request; changeguard.IsVersionError(err) && request.ContentLength != 0 && request.Header["Expect"] == nil {
		return cmp.Or(h.readBody(current, func(body io.Reader, _ func([32]byte) error) error {
			_, _ = io.CopyN(io.Discard, body, h.config.MaxFileBytes) // The refusal also fits a body that fails.
			return nil
		}), err)
	}
	return err
}

func (h *Handler) storeObject(current exchange, mayOverwrite bool) (*names.Object, error) {
	request, ctx := current.request, current.ctx
	attributes, err := parseAttributes(request.Header)
	detectsType, typeErr := current.parseBoolean("detect_type", false)
	if err := cmp.Or(err, typeErr); err != nil {
		return nil, err
	}
	if err := h.config.Names.Store.CheckQuota(ctx, current.name, "", 0, request.ContentLength); err != nil {
		return nil, err
	}
	var head headRecorder
	received, err := h.receiveContent(current, &head)
	if err != nil {
		if hash := ([32]byte{}); decodeHash(&hash, current.query.Get("attach")) {
			return h.config.Names.Store.ResolvePut(ctx, current.name, hash, err)
		}
		return nil, err
	}
	defer received.Close()
	if attributes.EntityTag = received.EntityTag; detectsType {
		detected := names.MakeAttributes(mediatype.Detect(current.name.Key, bytes.NewReader(head)), time.Time{})
		attributes.Headers = append(detected.Headers, attributes.Headers...)
	}
	if mayOverwrite {
		return h.config.Names.Store.Put(ctx, current.name, received.Upload, attributes, nil)
	}
	return h.config.Names.Store.PutUnlessDifferent(ctx, current.name, received.Upload, attributes)
}

// headRecorder keeps the bytes that mediatype.Detect reads.
type headRecorder []byte

func (r *headRecorder) Write(data []byte) (int, error) {
	*r = append(*r, data[:min(len(data), mediatype.HeadBytes-len(*r))]...)
	return len(data), nil
}

// receiveContent returns the attached file or the body, verified against the request's digests. It also writes a body to head.
// The caller closes the result.
func (h *Handler) receiveContent(current exchange, head io.Writer) (received *names.Received, err error) {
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
		if received, err = store.Receive(current.ctx, io.TeeReader(body, head), request.ContentLength); err != nil {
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

// copyObject serves copy_from and move_from.
func (h *Handler) copyObject(current exchange, mayOverwrite bool) (*names.Object, error) {
	query := current.query
	if err := checkChangeHeaders(current.request.Header, nil); err != nil {
		return nil, err
	}
	if current.request.Header["Content-Type"] != nil {
		return nil, newRequestError("Content-Type is not supported with copy_from or move_from, which keep the source's attributes")
	}
	options := names.TransferOptions{IsMove: query.Has("move_from"), MayOverwrite: mayOverwrite}
	return h.transferObject(current.ctx, cmp.Or(query.Get("copy_from"), query.Get("move_from")), query.Get("source_sha256"), current.name, options)
}

// transferObject copies or moves sourcePath, which is BUCKET/KEY, if that has sourceSHA256 or sourceSHA256 is empty.
func (h *Handler) transferObject(ctx context.Context, sourcePath, sourceSHA256 string, destination names.Name, options names.TransferOptions) (*names.Object, error) {
	var source names.Name
	source.Bucket, source.Key, _ = strings.Cut(sourcePath, "/")
	options.CheckSource = func(candidate *names.Object) error {
		if sourceSHA256 != "" && !hasSHA256(candidate, sourceSHA256) {
			return newError(http.StatusConflict, "conflict", "%v has SHA-256 %x; expected %.64s", source, candidate.Sha256, sourceSHA256)
		}
		return nil
	}
	return h.config.Names.Store.Transfer(ctx, source, destination, options)
}

func hasSHA256(object *names.Object, hash string) bool {
	return strings.EqualFold(hex.EncodeToString(object.Sha256), hash)
}
