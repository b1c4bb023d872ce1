package httpapi

import (
	"io"
	"net/http"
	"strconv"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
)

// Header values that all responses share, to keep allocations off the cached-read path. They are never modified.
var (
	octetStreamValue    = []string{"application/octet-stream"}
	noSniffValue        = []string{"nosniff"}
	sandboxValue        = []string{"sandbox"}
	noStoreValue        = []string{"no-store"}
	privateNoCacheValue = []string{"private, no-cache"}
	bytesValue          = []string{"bytes"}
	cacheHitValue       = []string{"hit"}
	cacheMissValue      = []string{"miss"}
)

func (e exchange) getEntityTag() string { return `"` + e.hashText + `"` }

// getValidators describes a file, which has no modification date.
func (e exchange) getValidators() httpheader.Validators {
	return httpheader.Validators{EntityTag: e.hashText}
}

// getEffectiveRange returns the Range header, or "" when the method or If-Range says to ignore it.
func (e exchange) getEffectiveRange(validators httpheader.Validators) string {
	if e.request.Method != http.MethodGet {
		return ""
	}
	return validators.GetEffectiveRange(e.request.Header)
}

// serveRead answers GET and HEAD of a file. A plain GET makes one backend call.
func (h *Handler) serveRead(current exchange) (int, error) {
	request, header, entityTag := current.request, current.writer.Header(), current.getEntityTag()
	conditionStatus := current.getValidators().EvaluateConditions(request.Header, "")
	rangeHeader := current.getEffectiveRange(current.getValidators())
	if conditionStatus == 0 && rangeHeader == "" && request.Method == http.MethodGet {
		return h.sendContent(current, entityTag, httpheader.Range{Length: -1}, 0)
	}
	size, err := h.config.Backend.Stat(current.ctx, current.sha256)
	if err != nil {
		return 0, err
	}
	switch {
	case conditionStatus == http.StatusPreconditionFailed:
		return 0, newPreconditionError(entityTag)
	case conditionStatus == http.StatusNotModified:
		header["Etag"], header["Cache-Control"] = []string{entityTag}, h.cacheControl
		return h.writeHeader(current, conditionStatus), nil
	case request.Method == http.MethodHead:
		h.setFileHeaders(header, entityTag, size)
		return h.writeHeader(current, http.StatusOK), nil
	}
	selected, status, err := current.selectRange(rangeHeader, size)
	switch {
	case err != nil:
		return 0, err
	case status == http.StatusPartialContent:
		return h.sendContent(current, entityTag, selected, size)
	}
	return h.sendContent(current, entityTag, httpheader.Range{Length: -1}, 0)
}

// sendContent answers 200 if selected.Length is -1, and otherwise 206 for a file of size bytes.
func (h *Handler) sendContent(current exchange, entityTag string, selected httpheader.Range, size int64) (int, error) {
	isPartial := selected.Length >= 0
	isPlayer := isPartial && httpheader.IsPlayerRange(current.request)
	content, err := h.config.Backend.Read(current.ctx, current.sha256, selected.Offset, selected.Length, isPlayer)
	if err != nil {
		return 0, err
	}
	defer content.Body.Close()
	status, header := http.StatusOK, current.writer.Header()
	h.setFileHeaders(header, entityTag, content.Length)
	switch {
	case current.name.Bucket != "": // A hit would reveal a read of the same content in another bucket.
	case content.CacheHit:
		header["X-Cache"] = cacheHitValue
	default:
		header["X-Cache"] = cacheMissValue
	}
	if isPlayer {
		httpheader.SetPlayerCaching(header, content.Length, size)
	}
	if selected.Length = content.Length; isPartial {
		status, header["Content-Range"] = http.StatusPartialContent, []string{selected.FormatContentRange(size)}
	}
	if content.Length == 0 {
		return h.writeHeader(current, status), nil
	}
	return h.sendBody(current, status, content.Body), nil
}

// selectRange applies rangeHeader, which may be empty, to a file of size bytes. status is 200 or 206.
func (e exchange) selectRange(rangeHeader string, size int64) (selected httpheader.Range, status int, err error) {
	if selected, status = httpheader.SelectRange(rangeHeader, size); status == http.StatusRequestedRangeNotSatisfiable {
		e.writer.Header().Set("Content-Range", httpheader.FormatUnsatisfiedRange(size))
		err = newError(status, "range_not_satisfiable", "Range is %.200q, but the file has %d bytes", rangeHeader, size)
	}
	return selected, status, err
}

// sendBody starts a response, writes a body that is not empty, and returns the status to record.
func (h *Handler) sendBody(current exchange, status int, body io.WriterTo) int {
	current.writer.WriteHeader(status)
	// The server closes the connection after a body shorter than Content-Length, so the client sees the failure.
	if _, err := body.WriteTo(h.newBodyWriter(current)); err != nil {
		h.config.Logger.Debug("response body interrupted", "path", current.request.URL.Path, "error", err)
		return statusClientClosedRequest
	}
	return status
}

// setFileHeaders describes stored bytes so that no browser runs them as part of the gateway's origin.
func (h *Handler) setFileHeaders(header http.Header, entityTag string, length int64) {
	values := []string{entityTag, strconv.FormatInt(length, 10)}
	header["Etag"] = values[0:1:1]
	header["Content-Length"] = values[1:2:2]
	header["Content-Type"] = octetStreamValue
	header["X-Content-Type-Options"] = noSniffValue
	header["Content-Security-Policy"] = sandboxValue
	header["Accept-Ranges"] = bytesValue
	header["Cache-Control"] = h.cacheControl
}

func newPreconditionError(entityTag string) error {
	return newError(http.StatusPreconditionFailed, "precondition_failed", "the request's condition is false for ETag %s", entityTag)
}
