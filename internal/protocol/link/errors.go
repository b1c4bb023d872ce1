package link

import (
	"context"
	"errors"
	"fmt"
	"net"
)

// Code classifies an error. The values are part of the wire format.
type Code uint8

// The error codes.
const (
	CodeOK          Code = iota
	CodeInternal         // An unclassified failure.
	CodeInvalid          // The message is malformed or too large, or its method is unknown.
	CodeNotFound         // The object does not exist.
	CodeUnavailable      // The call timed out, was cancelled or lost its connection; it may have been executed.
	CodeNotLeader        // Another replica leads; Error.Redirect may name it.
	CodeConflict         // The request contradicts the current state.
	CodeAborted          // The operation was aborted and must start again.
	CodeDenied           // The caller lacks permission.
	CodeFull             // A quota or a disk is full.
	CodeCorrupt          // Data failed verification.
	CodeFenced           // A later order superseded the request.
	CodeOverloaded       // A concurrency or memory limit was reached; the request was not executed.
)

var codeNames = [...]string{
	"ok", "internal", "invalid", "not_found", "unavailable", "not_leader", "conflict",
	"aborted", "denied", "full", "corrupt", "fenced", "overloaded",
}

// String returns the code's name, which is suitable as a metric label.
func (c Code) String() string {
	if int(c) < len(codeNames) {
		return codeNames[c]
	}
	return "unknown"
}

// Error is an error whose code, message and redirect reach the remote caller.
type Error struct {
	Code    Code
	Message string
	// Redirect is the address of the presumed leader, if it is known.
	Redirect string

	cause       error
	isTransport bool
}

// ErrInterrupted is the result of a call whose Request.Interrupt was closed. The call may have been executed.
var ErrInterrupted error = &Error{Code: CodeUnavailable, Message: "the call was interrupted", cause: context.Canceled}

// Error returns the message, or the code's name when there is none.
func (e *Error) Error() string {
	if e.Message == "" {
		return e.Code.String()
	}
	return e.Message
}

// Unwrap returns the cause. An error that came from the remote side has none.
func (e *Error) Unwrap() error { return e.cause }

// Errorf returns an *Error. The format supports %w.
func Errorf(code Code, format string, args ...any) error {
	cause := fmt.Errorf(format, args...)
	return &Error{Code: code, Message: cause.Error(), cause: cause}
}

// GetCode returns CodeOK for nil, the code of the first *Error in the chain, CodeUnavailable for network and context
// errors, and CodeInternal for any other error.
func GetCode(err error) Code {
	if err == nil {
		return CodeOK
	}
	if linkError, ok := errors.AsType[*Error](err); ok {
		return max(linkError.Code, CodeInternal)
	}
	_, isNetworkError := errors.AsType[*net.OpError](err)
	if isNetworkError || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return CodeUnavailable
	}
	return CodeInternal
}

// GetRedirect returns the Redirect of the first *Error in the chain, or "".
func GetRedirect(err error) string {
	if linkError, ok := errors.AsType[*Error](err); ok {
		return linkError.Redirect
	}
	return ""
}

// IsTransportError reports whether this process failed to connect or lost the connection,
// as opposed to receiving an error response or having its context end.
func IsTransportError(err error) bool {
	linkError, ok := errors.AsType[*Error](err)
	return ok && linkError.isTransport
}

// noConnectionError ends a call on a Pool before it has a connection.
type noConnectionError struct{ error }

func (e noConnectionError) Unwrap() error { return e.error }

// IsNoConnectionError reports whether one call on a Pool obtained no connection, and so sent nothing.
func IsNoConnectionError(err error) bool {
	_, ok := errors.AsType[noConnectionError](err)
	return ok
}

func newTransportError(format string, args ...any) *Error {
	cause := fmt.Errorf(format, args...)
	return &Error{Code: CodeUnavailable, Message: cause.Error(), cause: cause, isTransport: true}
}

func newContextError(ctx context.Context) error {
	cause := ctx.Err()
	if timeout, ok := errors.AsType[progressTimeoutError](context.Cause(ctx)); ok {
		cause = timeout
	}
	return &Error{Code: CodeUnavailable, Message: cause.Error(), cause: cause}
}
