package s3api

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"os"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/gateway/redirect"
)

type errorCode struct {
	name   string
	status int
}

var (
	codeAccessDenied           = errorCode{"AccessDenied", http.StatusForbidden}
	codeAccessForbidden        = errorCode{"AccessForbidden", http.StatusForbidden}
	codeMalformedAuthorization = errorCode{"AuthorizationHeaderMalformed", http.StatusBadRequest}
	codeMalformedPresignedURL  = errorCode{"AuthorizationQueryParametersError", http.StatusBadRequest}
	codeBadDigest              = errorCode{"BadDigest", http.StatusBadRequest}
	codeEntityTooLarge         = errorCode{"EntityTooLarge", http.StatusBadRequest}
	codeEntityTooSmall         = errorCode{"EntityTooSmall", http.StatusBadRequest}
	codeFormTooLong            = errorCode{"MaxPostPreDataLengthExceededError", http.StatusBadRequest}
	codeIncompleteBody         = errorCode{"IncompleteBody", http.StatusBadRequest}
	codeInternalError          = errorCode{"InternalError", http.StatusInternalServerError}
	codeInvalidAccessKey       = errorCode{"InvalidAccessKeyId", http.StatusForbidden}
	codeInvalidArgument        = errorCode{"InvalidArgument", http.StatusBadRequest}
	codeInvalidDigest          = errorCode{"InvalidDigest", http.StatusBadRequest}
	codeInvalidPart            = errorCode{"InvalidPart", http.StatusBadRequest}
	codeInvalidPartNumber      = errorCode{"InvalidPartNumber", http.StatusRequestedRangeNotSatisfiable}
	codeInvalidPartOrder       = errorCode{"InvalidPartOrder", http.StatusBadRequest}
	codeInvalidPolicy          = errorCode{"InvalidPolicyDocument", http.StatusBadRequest}
	codeInvalidRange           = errorCode{"InvalidRange", http.StatusRequestedRangeNotSatisfiable}
	codeInvalidRequest         = errorCode{"InvalidRequest", http.StatusBadRequest}
	codeInvalidTag             = errorCode{"InvalidTag", http.StatusBadRequest}
	codeInvalidURI             = errorCode{"InvalidURI", http.StatusBadRequest}
	codeMalformedForm          = errorCode{"MalformedPOSTRequest", http.StatusBadRequest}
	codeMalformedTrailer       = errorCode{"MalformedTrailerError", http.StatusBadRequest}
	codeMalformedXML           = errorCode{"MalformedXML", http.StatusBadRequest}
	codeMessageTooLong         = errorCode{"MaxMessageLengthExceeded", http.StatusBadRequest}
	codeMetadataTooLarge       = errorCode{"MetadataTooLarge", http.StatusBadRequest}
	codeMissingContentLength   = errorCode{"MissingContentLength", http.StatusLengthRequired}
	codeNotImplemented         = errorCode{"NotImplemented", http.StatusNotImplemented}
	codePayloadMismatch        = errorCode{"XAmzContentSHA256Mismatch", http.StatusBadRequest}
	codePreconditionFailed     = errorCode{"PreconditionFailed", http.StatusPreconditionFailed}
	codeSignatureMismatch      = errorCode{"SignatureDoesNotMatch", http.StatusForbidden}
	codeTimeSkewed             = errorCode{"RequestTimeTooSkewed", http.StatusForbidden}
	codeUnavailable            = errorCode{"ServiceUnavailable", http.StatusServiceUnavailable}
)

// errorCodes is searched in order.
var errorCodes = []struct {
	err  error
	code errorCode
}{
	{names.ErrNoObject, errorCode{"NoSuchKey", http.StatusNotFound}},
	{names.ErrNoVersion, errorCode{"NoSuchVersion", http.StatusNotFound}},
	{names.ErrDeleteMarker, errorCode{"MethodNotAllowed", http.StatusMethodNotAllowed}},
	{names.ErrRetainedVersion, codeNotImplemented},
	{names.ErrNoBucket, errorCode{"NoSuchBucket", http.StatusNotFound}},
	{names.ErrNoUpload, errorCode{"NoSuchUpload", http.StatusNotFound}},
	{names.ErrBucketExists, errorCode{"BucketAlreadyOwnedByYou", http.StatusConflict}},
	{names.ErrBucketNotEmpty, errorCode{"BucketNotEmpty", http.StatusConflict}},
	{names.ErrInvalidBucket, errorCode{"InvalidBucketName", http.StatusBadRequest}},
	{names.ErrKeyTooLong, errorCode{"KeyTooLongError", http.StatusBadRequest}},
	{names.ErrInvalidKey, codeInvalidArgument},
	{names.ErrInvalidPart, codeInvalidPart},
	{names.ErrConditionFailed, codePreconditionFailed},
	{httpheader.ErrInvalidDigest, codeInvalidDigest},
	{httpheader.ErrDigestMismatch, codeBadDigest},
	{httpheader.ErrLengthRequired, codeMissingContentLength},
	{auth.ErrInvalidCredential, codeInvalidAccessKey},
	{auth.ErrForbidden, codeAccessDenied},
	{names.ErrQuotaExceeded, errorCode{"QuotaExceeded", http.StatusForbidden}},
	{gateway.ErrTakenDown, codeAccessDenied},
	{auth.ErrNotReady, codeUnavailable},
	{gateway.ErrTooLarge, codeEntityTooLarge},
	{gateway.ErrOverloaded, errorCode{"SlowDown", http.StatusServiceUnavailable}},
	{gateway.ErrRefused, codeUnavailable},
	{gateway.ErrOutcomeUnknown, codeUnavailable},
	{gateway.ErrUnavailable, codeUnavailable},
	{os.ErrDeadlineExceeded, errorCode{"RequestTimeout", http.StatusBadRequest}},
	{gateway.ErrIncompleteBody, codeIncompleteBody},
	{context.DeadlineExceeded, codeUnavailable},
	{context.Canceled, codeUnavailable},
}

// apiError is an S3 error response.
type apiError struct {
	XMLName   xml.Name `xml:"Error"`
	Code      string
	Message   string
	RequestID string `xml:"RequestId"`
	status    int
}

func (e *apiError) Error() string { return e.Code + ": " + e.Message }

func newError(code errorCode, format string, args ...any) error {
	return &apiError{Code: code.name, Message: fmt.Sprintf(format, args...), status: code.status}
}

func (h *Handler) classifyError(e *exchange, err error) *apiError {
	if response, ok := errors.AsType[*apiError](err); ok {
		return response
	}
	for _, entry := range errorCodes {
		if errors.Is(err, entry.err) {
			message := err.Error()
			if entry.code.status == http.StatusServiceUnavailable || errors.Is(err, gateway.ErrIncompleteBody) || errors.Is(err, os.ErrDeadlineExceeded) {
				message = h.redactor.RedactError(h.Logger, e.requestID, err, e.signature != nil && !e.signature.isPresigned)
			}
			return &apiError{Code: entry.code.name, Message: message, status: entry.code.status}
		}
	}
	// An unclassified error may name server paths, so only the log has it.
	h.Logger.Error("S3 request failed", "request_id", e.requestID, "error", err)
	return &apiError{Code: codeInternalError.name, Message: "internal error; see the gateway's log", status: codeInternalError.status}
}

// writeError answers with err and returns its status.
func (h *Handler) writeError(e *exchange, err error) int {
	if redirect.TryWrite(e.ctx, e.writer, err) {
		return http.StatusTemporaryRedirect
	}
	response := h.classifyError(e, err)
	response.RequestID = e.requestID
	e.writer.Header().Del(encryptionHeader)
	if response.status == http.StatusServiceUnavailable {
		e.writer.Header().Set("Retry-After", "1")
	}
	if e.status == 0 && isBrowserNavigation(e.request) {
		e.writeErrorPage(response)
		return response.status
	}
	if e.status == 0 {
		e.startXML(response.status)
	}
	e.writeElement(xml.Name{Local: "Error"}, response)
	return response.status
}
