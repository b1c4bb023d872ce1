package httpapi

import (
	"cmp"
	"errors"
	"io"
	"mime"
	"net/http"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
)

// readBody calls consume with the request's body, which must arrive at the minimum rate. consume must call verify
// with the body's SHA-256 before it stores anything.
func (h *Handler) readBody(current exchange, consume func(body io.Reader, verify func([32]byte) error) error) error {
	// A form's framing would be stored and acknowledged as the file.
	if mediaType, _, _ := mime.ParseMediaType(current.request.Header.Get("Content-Type")); mediaType == "multipart/form-data" {
		return newRequestError("Content-Type is %s; expected the file itself as the body, as curl -T sends it", mediaType)
	}
	digests, err := httpheader.ParseDigests(current.request)
	if err := cmp.Or(err, httpheader.CheckUploadFraming(current.request)); err != nil {
		return err
	}
	body := httpbody.NewReader(current.writer, current.request, h.config.StallTimeout)
	err = consume(digests.WrapBody(body), digests.Verify)
	body.Finish(err == nil)
	if err != nil && body.HasTimedOut() {
		return newError(http.StatusRequestTimeout, "request_timeout",
			"the body arrived slower than %d bytes per %v", httpbody.MinProgressBytes, h.config.StallTimeout)
	}
	return err
}

// checkUnusedBody refuses a change that has a body which its operation would drop. An empty chunked body is none.
func (h *Handler) checkUnusedBody(current exchange) error {
	request := current.request
	if request.ContentLength == 0 || (request.Method != http.MethodPut && request.Method != http.MethodDelete) {
		return nil
	}
	if request.ContentLength < 0 {
		body := httpbody.NewReader(current.writer, request, h.config.StallTimeout)
		defer body.Finish(false)
		if _, err := io.ReadFull(body, make([]byte, 1)); errors.Is(err, io.EOF) {
			return nil
		}
	}
	return newRequestError("%s of %.200q takes no body; a file belongs at %s/BUCKET/objects/KEY or %s", request.Method, request.URL.Path, bucketsPath, filesPath)
}

func (h *Handler) newBodyWriter(current exchange) *httpbody.Writer {
	return httpbody.NewWriter(current.writer, h.config.StallTimeout)
}

// writeHeader starts a response without a body, and returns status.
func (h *Handler) writeHeader(current exchange, status int) int {
	h.newBodyWriter(current).WriteHeader(status)
	return status
}
