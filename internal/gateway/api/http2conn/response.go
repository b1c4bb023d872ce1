package http2conn

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// maxBufferedBytes is the most that a response collects before it is sent.
const maxBufferedBytes = 4 << 10

// response is the http.ResponseWriter of a stream.
type response struct {
	stream *stream
	header http.Header
	// fields is the final header, until it has been sent.
	fields                     []hpack.HeaderField
	isHead, hasHeader, hasBody bool
	// missingBytes counts down from Content-Length, and is negative without one.
	missingBytes int64
	buffered     []byte
	hasEnded     bool
}

// listResponseFields omits what HTTP/2 forbids, or could forge another field.
func listResponseFields(status int, header http.Header) []hpack.HeaderField {
	fields := append(make([]hpack.HeaderField, 0, len(header)+2), hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)})
	for name, values := range header {
		if name = strings.ToLower(name); !httpguts.ValidHeaderFieldName(name) || slices.Contains(connectionFields, name) {
			continue
		}
		for _, value := range values {
			if httpguts.ValidHeaderFieldValue(value) {
				fields = append(fields, hpack.HeaderField{Name: name, Value: strings.Trim(value, " \t")})
			}
		}
	}
	return fields
}

func isInterim(fields []hpack.HeaderField) bool { return fields[0].Value[0] == '1' }

// Header implements http.ResponseWriter.
func (r *response) Header() http.Header { return r.header }

// WriteHeader implements http.ResponseWriter.
func (r *response) WriteHeader(status int) {
	if r.hasHeader {
		return
	}
	if status < http.StatusOK {
		_ = r.stream.sendFrames(listResponseFields(status, nil), nil, false) // The next write reports the same error.
		return
	}
	r.hasHeader, r.hasBody = true, !r.isHead && status != http.StatusNoContent && status != http.StatusNotModified
	length, err := strconv.ParseUint(r.header.Get("Content-Length"), 10, 63)
	if r.missingBytes = int64(length); err != nil || !r.hasBody && !r.isHead {
		r.missingBytes = -1
		delete(r.header, "Content-Length")
	}
	if r.fields = listResponseFields(status, r.header); r.header["Date"] == nil {
		r.fields = append(r.fields, hpack.HeaderField{Name: "date", Value: time.Now().UTC().Format(http.TimeFormat)})
	}
	if c := r.stream.conn; r.header.Get("Connection") == "close" {
		c.runLocked(c.startDraining)
	}
}

// Write implements http.ResponseWriter.
func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	switch {
	case r.isHead || len(data) == 0:
		return len(data), nil
	case !r.hasBody:
		return 0, http.ErrBodyNotAllowed
	case r.missingBytes >= 0 && int64(len(data)) > r.missingBytes:
		return 0, http.ErrContentLength
	}
	if r.missingBytes -= int64(len(data)); len(r.buffered)+len(data) <= maxBufferedBytes {
		r.buffered = append(r.buffered, data...)
		return len(data), nil
	}
	if len(r.buffered) > 0 {
		if err := r.FlushError(); err != nil {
			return 0, err
		}
	}
	// The last bytes end the stream, unless the handler could still read a body.
	if err := r.sendBytes(data, r.missingBytes == 0 && !r.stream.hasBody); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (r *response) sendBytes(data []byte, isLast bool) error {
	fields := r.fields
	if r.hasEnded || fields == nil && len(data) == 0 && !isLast {
		return nil
	}
	r.fields, r.hasEnded, r.buffered = nil, isLast, r.buffered[:0]
	return r.stream.sendFrames(fields, data, isLast)
}

// FlushError is called by http.ResponseController.
func (r *response) FlushError() error {
	r.WriteHeader(http.StatusOK)
	return r.sendBytes(r.buffered, false)
}

// FinishResponse sends the last bytes of the response of a Config.Handler, which otherwise follow its return.
func FinishResponse(writer http.ResponseWriter) { writer.(*response).finishResponse() }

// finishResponse leaves the stream open if its body is short or a write fails. A second call sends nothing.
func (r *response) finishResponse() {
	if r.WriteHeader(http.StatusOK); r.fields != nil && r.hasBody && r.missingBytes < 0 {
		r.fields = append(r.fields, hpack.HeaderField{Name: "content-length", Value: strconv.Itoa(len(r.buffered))})
	}
	_ = r.sendBytes(r.buffered, !r.hasBody || r.missingBytes <= 0)
}

// SetReadDeadline is called by http.ResponseController.
func (r *response) SetReadDeadline(deadline time.Time) error {
	s := r.stream
	s.setDeadline(&s.readTimer, deadline, s.changed.Broadcast)
	return nil
}

// SetWriteDeadline is called by http.ResponseController. A deadline that passes resets the stream.
func (r *response) SetWriteDeadline(deadline time.Time) error {
	r.stream.setDeadline(&r.stream.writeTimer, deadline, r.stream.expireWrite)
	return nil
}
