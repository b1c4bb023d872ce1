package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/gateway/redirect"
)

const (
	codeOverloaded = "overloaded"
	// statusClientClosedRequest keeps abandoned requests apart from failures in the metrics.
	statusClientClosedRequest = 499
)

// These header values are shared by all responses, and never modified.
var (
	jsonValue       = []string{"application/json"}
	overloadedValue = []string{codeOverloaded}
	retryAfterValue = []string{"1"}
)

var errorStatuses = []struct {
	err    error
	status int
	code   string
}{
	{gateway.ErrNotFound, http.StatusNotFound, "not_found"},
	{names.ErrNoObject, http.StatusNotFound, "not_found"},
	{names.ErrNoVersion, http.StatusNotFound, "not_found"},
	{names.ErrNoTakedown, http.StatusNotFound, "not_found"},
	{gateway.ErrTakenDown, http.StatusUnavailableForLegalReasons, "taken_down"},
	{names.ErrNoBucket, http.StatusNotFound, "bucket_not_found"},
	{names.ErrBucketNotEmpty, http.StatusConflict, "conflict"},
	{names.ErrConditionFailed, http.StatusConflict, "conflict"},
	{names.ErrOtherContent, http.StatusConflict, "conflict"},
	{names.ErrOtherMetadata, http.StatusConflict, "conflict"},
	{names.ErrInvalidCursor, http.StatusBadRequest, "invalid_request"},
	{names.ErrCursorExpired, http.StatusGone, "cursor_expired"},
	{names.ErrInvalidBucket, http.StatusBadRequest, "invalid_name"},
	{names.ErrInvalidKey, http.StatusBadRequest, "invalid_name"},
	{names.ErrKeyTooLong, http.StatusBadRequest, "invalid_name"},
	{httpheader.ErrInvalidDigest, http.StatusBadRequest, "invalid_hash"},
	{httpheader.ErrDigestMismatch, http.StatusBadRequest, "hash_mismatch"},
	{httpheader.ErrLengthRequired, http.StatusLengthRequired, "length_required"},
	{gateway.ErrReferenced, http.StatusConflict, "referenced"},
	{gateway.ErrTooLarge, http.StatusRequestEntityTooLarge, "too_large"},
	{gateway.ErrIncompleteBody, http.StatusBadRequest, "incomplete_body"},
	{gateway.ErrRefused, http.StatusServiceUnavailable, "upload_refused"},
	{gateway.ErrOutcomeUnknown, http.StatusServiceUnavailable, "outcome_unknown"},
	{gateway.ErrOverloaded, http.StatusServiceUnavailable, codeOverloaded},
	{gateway.ErrUnavailable, http.StatusServiceUnavailable, "unavailable"},
	{names.ErrQuotaExceeded, http.StatusForbidden, "quota_exceeded"},
	{auth.ErrForbidden, http.StatusForbidden, "forbidden"},
	{auth.ErrNotReady, http.StatusServiceUnavailable, "unavailable"},
	{auth.ErrNoToken, http.StatusUnauthorized, "unauthorized"},
	{auth.ErrInvalidCredential, http.StatusUnauthorized, "unauthorized"},
	{context.DeadlineExceeded, http.StatusServiceUnavailable, "unavailable"},
	{context.Canceled, http.StatusServiceUnavailable, "unavailable"},
}

func newError(status int, code, format string, args ...any) *client.Error {
	return &client.Error{StatusCode: status, Code: code, Message: fmt.Sprintf(format, args...)}
}

func (h *Handler) classifyError(current exchange, err error) *client.Error {
	if response, ok := errors.AsType[*client.Error](err); ok {
		return response
	}
	if refusal, ok := errors.AsType[*changeguard.VersionError](err); ok {
		response := newError(http.StatusPreconditionRequired, "version_required", "%v; repeat it with that value in %s", refusal, client.ReplacesHeader)
		response.Version = refusal.Version
		return response
	}
	request := current.request
	for _, entry := range errorStatuses {
		if errors.Is(err, entry.err) {
			message := err.Error()
			if entry.status == http.StatusServiceUnavailable || errors.Is(err, gateway.ErrIncompleteBody) {
				_, tokenErr := h.authenticateRequest(request)
				message = h.redactor.RedactError(h.config.Logger, current.requestID, err, tokenErr == nil)
			}
			return newError(entry.status, entry.code, "%s", message)
		}
	}
	// An unclassified error may name server paths, so only the log has it.
	h.config.Logger.Error("request failed", "request_id", current.requestID, "method", request.Method, "path", request.URL.Path, "error", err)
	return newError(http.StatusInternalServerError, "internal", "internal error; see the gateway's log")
}

// writeError answers with err and returns the status to record.
func (h *Handler) writeError(current exchange, err error) int {
	if refusal, ok := errors.AsType[admission.Refusal](err); ok && current.ctx.Err() == nil {
		return h.writeRefusal(current, refusal)
	}
	if redirect.TryWrite(current.ctx, current.writer, err) {
		return http.StatusTemporaryRedirect
	}
	response := h.classifyError(current, err)
	header := current.writer.Header()
	header.Set(client.ErrorCodeHeader, response.Code)
	switch response.StatusCode {
	case http.StatusServiceUnavailable:
		header["Retry-After"] = retryAfterValue
	case http.StatusUnsupportedMediaType:
		header.Set("Accept-Encoding", "identity")
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", `Bearer realm="holdfast"`)
	}
	status := h.writeJSON(current, response.StatusCode, response)
	if status == http.StatusServiceUnavailable && current.ctx.Err() != nil {
		return statusClientClosedRequest
	}
	return status
}

// writeJSON answers with value and returns status.
func (h *Handler) writeJSON(current exchange, status int, value any) int {
	return h.writeEncodedJSON(current, status, encodeJSON(value))
}

// encodedJSON is a response's body, with the value of its Content-Length.
type encodedJSON struct {
	body        []byte
	lengthValue []string
}

func encodeJSON(value any) encodedJSON {
	body, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode a response of type %T: %v", value, err))
	}
	return encodedJSON{append(body, '\n'), []string{strconv.Itoa(len(body) + 1)}}
}

func (h *Handler) writeEncodedJSON(current exchange, status int, encoded encodedJSON) int {
	header := current.writer.Header()
	header["Content-Type"], header["Content-Length"], header["X-Content-Type-Options"] = jsonValue, encoded.lengthValue, noSniffValue
	current.writer.WriteHeader(status)
	// A write fails only when the client is gone.
	_, _ = h.newBodyWriter(current).Write(encoded.body)
	return status
}

// writeRefusal encodes each refusal once, because an overloaded gateway sends thousands in a second.
func (h *Handler) writeRefusal(current exchange, refusal admission.Refusal) int {
	encoded, ok := h.refusalBodies.Load(refusal)
	if !ok {
		encoded, _ = h.refusalBodies.LoadOrStore(refusal, encodeJSON(h.classifyError(current, refusal)))
	}
	header := current.writer.Header()
	header[client.ErrorCodeHeader], header["Retry-After"] = overloadedValue, retryAfterValue
	return h.writeEncodedJSON(current, http.StatusServiceUnavailable, encoded.(encodedJSON))
}
