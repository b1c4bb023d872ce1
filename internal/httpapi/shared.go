package httpapi

import (
	"io"
	"net/http"
)

// This file offers the HTTP API's timeouts and header parsers to the gateway's other endpoints.

var defaultLimits = &Handler{config: Config{StallTimeout: defaultStallTimeout}}

// LimitRequestBody returns the request's body with a minimum rate. finish must be called before the response starts;
// the connection is closed after the response unless the body was read to its end.
func LimitRequestBody(writer http.ResponseWriter, request *http.Request) (body io.Reader, finish func()) {
	current := exchange{writer: writer, request: request}
	defaultLimits.limitUnreadBody(current)
	reader := &bodyReader{exchange: current, stallTimeout: defaultStallTimeout}
	return reader, func() { reader.finish(false) }
}

// LimitResponseBody returns a writer of the response's body with a minimum rate.
func LimitResponseBody(writer http.ResponseWriter) io.Writer {
	return defaultLimits.newBodyWriter(exchange{writer: writer})
}

// WriteHeader starts a response without a body, with a timeout.
func WriteHeader(writer http.ResponseWriter, status int) {
	defaultLimits.writeHeader(exchange{writer: writer}, status)
}

// SelectRange applies a Range header to a file of size bytes. status is 200, 206 or 416.
func SelectRange(header string, size int64) (offset, length int64, status int) {
	selected, status := selectRange(header, size)
	return selected.offset, selected.length, status
}

// SelectResponseRange is SelectRange for a response to a request with header. It shortens a media player's range.
func SelectResponseRange(header http.Header, rangeHeader string, size int64) (offset, length int64, status int) {
	selected, status := selectResponseRange(header, rangeHeader, size)
	return selected.offset, selected.length, status
}

// ContainsEntityTag reports whether the lines of an If-Match or If-None-Match header match entityTag.
var ContainsEntityTag = containsEntityTag
