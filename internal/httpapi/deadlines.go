package httpapi

import (
	"cmp"
	"io"
	"mime"
	"net/http"

	"github.com/selwyn-commons/holdfast/internal/httpbody"
	"github.com/selwyn-commons/holdfast/internal/httpheader"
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

func (h *Handler) newBodyWriter(current exchange) *httpbody.Writer {
	return httpbody.NewWriter(current.writer, h.config.StallTimeout)
}

// writeHeader starts a response without a body, and returns status.
func (h *Handler) writeHeader(current exchange, status int) int {
	h.newBodyWriter(current).WriteHeader(status)
	return status
}
