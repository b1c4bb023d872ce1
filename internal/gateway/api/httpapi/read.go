package httpapi

import (
	"net/http"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/filebody"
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

// checkArrival precedes the first lookup of a read.
func (h *Handler) checkArrival(current exchange, findHash func() ([32]byte, bool)) error {
	if h.config.Names == nil || !filebody.MayRefuseOnArrival(current.request) {
		return nil
	}
	return h.config.Names.Files.CheckArrival(current.ctx, findHash)
}

// serveRead answers GET and HEAD of a file. A plain GET makes one backend call.
func (h *Handler) serveRead(current exchange) (int, error) {
	if err := h.checkArrival(current, func() ([32]byte, bool) { return current.sha256, true }); err != nil {
		return 0, err
	}
	request, header, entityTag := current.request, current.writer.Header(), current.getEntityTag()
	conditionStatus := current.getValidators().EvaluateConditions(request.Header, "")
	rangeHeader := current.getEffectiveRange(current.getValidators())
	selected := filebody.Selection{SHA256: current.sha256, Range: httpheader.Range{Length: -1}, Status: http.StatusOK}
	if conditionStatus != 0 || rangeHeader != "" || request.Method != http.MethodGet {
		size, err := h.config.Backend.Stat(current.ctx, current.sha256)
		switch {
		case err != nil:
			return 0, err
		case conditionStatus == http.StatusPreconditionFailed:
			return 0, newPreconditionError(entityTag)
		case conditionStatus == http.StatusNotModified:
			header["Etag"], header["Cache-Control"] = []string{entityTag}, h.cacheControl
			return h.writeHeader(current, conditionStatus), nil
		}
		if selected, err = current.selectRange(rangeHeader, current.sha256, size); err != nil {
			return 0, err
		}
	}
	body, err := filebody.Open(current.ctx, h.config.Backend, request, selected)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	h.setFileHeaders(header, entityTag)
	switch {
	case request.Method == http.MethodHead:
	case current.name.Bucket != "": // A hit would reveal a read of the same content in another bucket.
	case body.IsCacheHit():
		header["X-Cache"] = cacheHitValue
	default:
		header["X-Cache"] = cacheMissValue
	}
	return h.sendBody(current, &body), nil
}

// selectRange applies rangeHeader, which may be empty, to a file of size bytes.
func (e exchange) selectRange(rangeHeader string, sha256 [32]byte, size int64) (selected filebody.Selection, err error) {
	selected.SHA256, selected.FileSize = sha256, size
	if selected.Range, selected.Status = httpheader.SelectRange(rangeHeader, size); selected.Status == http.StatusRequestedRangeNotSatisfiable {
		e.writer.Header().Set("Content-Range", httpheader.FormatUnsatisfiedRange(size))
		err = newError(selected.Status, "range_not_satisfiable", "Range is %.200q, but the file has %d bytes", rangeHeader, size)
	}
	return selected, err
}

// sendBody completes a response, and returns the status to record.
func (h *Handler) sendBody(current exchange, body *filebody.Body) int {
	body.SetHeaders(current.writer.Header())
	if err := body.Send(current.ctx, current.writer, h.config.StallTimeout); err != nil {
		h.config.Logger.Debug("response body interrupted", "path", current.request.URL.Path, "error", err)
		return statusClientClosedRequest
	}
	return body.Status
}

// setFileHeaders describes stored bytes so that no browser runs them as part of the gateway's origin.
func (h *Handler) setFileHeaders(header http.Header, entityTag string) {
	header["Etag"] = []string{entityTag}
	header["Content-Type"] = octetStreamValue
	header["X-Content-Type-Options"] = noSniffValue
	header["Content-Security-Policy"] = sandboxValue
	header["Accept-Ranges"] = bytesValue
	header["Cache-Control"] = h.cacheControl
}

func newPreconditionError(entityTag string) error {
	return newError(http.StatusPreconditionFailed, "precondition_failed", "the request's condition is false for ETag %s", entityTag)
}
