package httpapi

import (
	"cmp"
	"encoding/hex"
	"errors"
	"io"
	"net/http"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
)

func (h *Handler) serveUpload(current exchange) (int, error) {
	request := current.request
	if request.ContentLength > h.config.MaxFileBytes {
		return 0, newError(http.StatusRequestEntityTooLarge, "too_large",
			"Content-Length is %d; expected at most %d", request.ContentLength, h.config.MaxFileBytes)
	}
	var stored StoredFile
	err := h.readBody(current, func(body io.Reader, verify func([32]byte) error) (err error) {
		stored, err = h.config.Backend.Put(current.ctx, body, request.ContentLength, verify)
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
	ctx := current.ctx
	if current.getValidators().EvaluateConditions(current.request.Header, "") != 0 {
		// 204 would promise that no gateway serves the file, which only a delete establishes.
		_, err := h.config.Backend.Stat(ctx, current.sha256)
		return 0, cmp.Or(err, newPreconditionError(current.getEntityTag()))
	}
	auth.GetActor(ctx).LogIntent(h.config.Logger, "delete", "sha256", current.hashText)
	deleteFile := h.config.Backend.Delete
	if h.config.Names != nil {
		deleteFile = h.config.Names.Store.DeleteFile
	}
	err := deleteFile(ctx, current.sha256)
	if !errors.Is(err, gateway.ErrNotFound) && !errors.Is(err, gateway.ErrReferenced) && !errors.Is(err, auth.ErrForbidden) && !changeguard.IsVersionError(err) {
		auth.GetActor(ctx).LogChange(h.config.Logger, "delete", err, "sha256", current.hashText)
	}
	switch {
	case errors.Is(err, gateway.ErrDeletePending):
		current.writer.Header()["Retry-After"] = retryAfterValue
		message := h.redactor.RedactError(h.config.Logger, current.requestID, err, true)
		return h.writeJSON(current, http.StatusAccepted, newError(http.StatusAccepted, "delete_pending", "%s", message)), nil
	case errors.Is(err, gateway.ErrReferenced) && h.config.Names != nil:
		return 0, h.addReferringNames(current, err)
	case err != nil && !errors.Is(err, gateway.ErrNotFound):
		return 0, err
	}
	return h.writeHeader(current, http.StatusNoContent), nil
}
