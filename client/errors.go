package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Errors to test for with errors.Is.
var (
	// ErrNotFound means that the file, key or bucket is unknown or deleted.
	ErrNotFound = errors.New("file not found")
	// ErrUnavailable means that no gateway could complete the operation now. A refused upload is one case.
	ErrUnavailable = errors.New("service unavailable")
	// ErrDenied means that the token is missing or wrong, or lacks the permission.
	ErrDenied = errors.New("access denied")
	// ErrReferenced means that names still refer to the file.
	ErrReferenced = errors.New("file is referenced by names")
	// ErrDeletePending means that a delete is committed, but a gateway has not confirmed it and may still serve the file.
	ErrDeletePending = errors.New("delete pending")
	// ErrConflict means that a name has other content than expected, or that a bucket is not empty.
	ErrConflict = errors.New("conflict")
	// ErrTakenDown means that the archive refuses the content until its takedown is lifted.
	ErrTakenDown = errors.New("content was taken down")
	// ErrQuotaExceeded means that a write would take its bucket past its quota.
	ErrQuotaExceeded = errors.New("quota exceeded")
	// ErrCursorExpired means that the change feed cannot continue at a cursor without a gap.
	ErrCursorExpired = errors.New("cursor expired")
	// ErrInvalidName means that a bucket name or a key is invalid.
	ErrInvalidName = errors.New("invalid name")
	// ErrTooLarge means that the file exceeds the gateway's size limit.
	ErrTooLarge = errors.New("file too large")
	// ErrHashMismatch means that the transferred bytes do not have the expected SHA-256.
	ErrHashMismatch = errors.New("SHA-256 mismatch")
	// ErrModified means that a local file changed during its upload.
	ErrModified = errors.New("modified while it was read")
	// ErrInvalidHash means that an argument is not a hexadecimal SHA-256.
	ErrInvalidHash = errors.New("invalid SHA-256")
)

// Error is an error response of a gateway.
type Error struct {
	// Code is a stable identifier, such as "not_found".
	Code    string `json:"code"`
	Message string `json:"message"`
	// Version is set with the code "version_required", which a Client handles by itself. See ReplacesHeader.
	Version string `json:"version,omitempty"`
	// StatusCode is the HTTP status.
	StatusCode int `json:"-"`
	// RetryAfter is the response's Retry-After, or zero.
	RetryAfter time.Duration `json:"-"`
}

const (
	codeUploadRefused  = "upload_refused"
	codeOutcomeUnknown = "outcome_unknown"
)

// isRefusal reports whether err is a gateway's answer that its upload has stored nothing.
func isRefusal(err error) bool {
	response, ok := errors.AsType[*Error](err)
	return ok && (response.Code == codeUploadRefused || response.Code == "overloaded")
}

func (e *Error) Error() string { return fmt.Sprintf("%s (HTTP %d)", e.Message, e.StatusCode) }

// Unwrap returns the package's error variable that corresponds to the status, or nil.
func (e *Error) Unwrap() error {
	switch e.StatusCode {
	case http.StatusAccepted:
		return ErrDeletePending
	case http.StatusNotFound:
		// A 404 of a wrong base URL says nothing about the file.
		if e.Code == "not_found" || e.Code == "bucket_not_found" {
			return ErrNotFound
		}
	case http.StatusUnauthorized, http.StatusForbidden:
		if e.Code == "quota_exceeded" {
			return ErrQuotaExceeded
		}
		return ErrDenied
	case http.StatusConflict:
		if e.Code == "conflict" {
			return ErrConflict
		}
		return ErrReferenced
	case http.StatusBadRequest:
		switch e.Code {
		case "invalid_name":
			return ErrInvalidName
		case "hash_mismatch":
			return ErrHashMismatch
		}
	case http.StatusGone:
		return ErrCursorExpired
	case http.StatusUnavailableForLegalReasons:
		return ErrTakenDown
	case http.StatusRequestEntityTooLarge:
		return ErrTooLarge
	case http.StatusRequestTimeout, http.StatusTooManyRequests:
		return ErrUnavailable
	}
	if e.StatusCode >= http.StatusInternalServerError {
		return ErrUnavailable
	}
	return nil
}

// ErrorCodeHeader repeats an error's code, because a response to HEAD has no body.
const ErrorCodeHeader = "X-Error-Code"

// maxErrorBytes fits an error message that quotes the longest request header.
const maxErrorBytes = 1 << 20

func parseError(response *http.Response) *Error {
	result := &Error{}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status is enough if the body is truncated.
	if json.Unmarshal(body, result) != nil || result.Message == "" {
		result = &Error{
			Code:    response.Header.Get(ErrorCodeHeader),
			Message: fmt.Sprintf("%s %s: %s", response.Request.Method, response.Request.URL, http.StatusText(response.StatusCode)),
		}
		// An HTTPS port or an S3 endpoint explains a wrong URL in its body. A proxy's HTML page only repeats the status.
		if text := bytes.TrimSpace(body); len(text) > 0 && !strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
			result.Message += fmt.Sprintf("; the response is not from the HTTP API: %.200q", text)
		}
	}
	result.StatusCode = response.StatusCode
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16); err == nil {
		result.RetryAfter = time.Duration(seconds) * time.Second
	}
	return result
}

// permanentError marks a failure that another gateway cannot fix.
type permanentError struct{ error }
