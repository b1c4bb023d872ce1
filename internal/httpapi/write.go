package httpapi

import (
	"encoding/hex"
	"errors"
	"io"
	"net/http"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway"
)

func (h *Handler) serveUpload(current exchange) (int, error) {
	request := current.request
	if request.ContentLength > h.config.MaxFileBytes {
		return 0, newError(http.StatusRequestEntityTooLarge, "too_large",
			"Content-Length is %d; expected at most %d", request.ContentLength, h.config.MaxFileBytes)
	}
	if request.Header["Content-Range"] != nil {
		return 0, newRequestError("Content-Range is not supported in an upload; send the whole file")
	}
	var stored StoredFile
	err := h.readBody(current, func(body io.Reader) (err error) {
		stored, err = h.config.Backend.Put(request.Context(), body, request.ContentLength)
		return err
	})
	if err != nil {
		return 0, err
	}
	current.hashText = hex.EncodeToString(stored.SHA256[:])
	current.writer.Header().Set("ETag", current.getEntityTag())
	status := http.StatusOK
	if stored.Created {
		status = http.StatusCreated
		current.writer.Header().Set("Location", filesPath+"/"+current.hashText)
	}
	return h.writeJSON(current, status, client.File{SHA256: current.hashText, Size: stored.Size}), nil
}

// serveDelete answers 204 for an unknown file too, so that a retry has the same result as the first request.
func (h *Handler) serveDelete(current exchange) (int, error) {
	ctx, entityTag := current.request.Context(), current.getEntityTag()
	var err error
	if evaluatePreconditions(current.request, entityTag) == 0 {
		err = h.config.Backend.Delete(ctx, current.sha256)
	} else if _, err = h.config.Backend.Stat(ctx, current.sha256); err == nil {
		err = newPreconditionError(entityTag)
	}
	if err != nil && !errors.Is(err, gateway.ErrNotFound) {
		return 0, err
	}
	return h.writeHeader(current, http.StatusNoContent), nil
}
