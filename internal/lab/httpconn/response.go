package httpconn

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strconv"
)

// maxSmallBodyBytes bounds every response body that is not file content.
const maxSmallBodyBytes = 1 << 20

// Response is the part of an HTTP response that the load generator uses.
type Response struct {
	StatusCode              int
	IsCacheHit, ShouldClose bool
	Body                    io.Reader
	// sized is the body after a plain head.
	sized sizedBody
}

// ReadSmallBody reads a body that is not file content.
func (r *Response) ReadSmallBody() ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxSmallBodyBytes+1))
	if err == nil && len(body) > maxSmallBodyBytes {
		return nil, fmt.Errorf("body of status %d exceeds %d bytes", r.StatusCode, maxSmallBodyBytes)
	}
	return body, err
}

// sizedBody reads a body with a Content-Length.
type sizedBody struct {
	reader         *bufio.Reader
	remainingBytes int64
}

func (b *sizedBody) Read(buffer []byte) (int, error) {
	if b.remainingBytes == 0 {
		return 0, io.EOF
	}
	count, err := b.reader.Read(buffer[:min(int64(len(buffer)), b.remainingBytes)])
	b.remainingBytes -= int64(count)
	if err == io.EOF { //nolint:errorlint // Readers return io.EOF itself.
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

// readHead replaces r with the next response from reader. net/http, whose header map costs an eighth of the generator's
// CPU time, parses every head but a plain one.
func (r *Response) readHead(reader *bufio.Reader) error {
	if _, err := reader.Peek(1); err != nil {
		return err
	}
	buffered, _ := reader.Peek(reader.Buffered())
	if headSize, ok := r.parsePlainHead(buffered); ok {
		r.sized.reader, r.Body = reader, &r.sized
		_, err := reader.Discard(headSize)
		return err
	}
	parsed, err := http.ReadResponse(reader, nil) //nolint:bodyclose // The connection owns the body.
	if err == nil {
		*r = Response{StatusCode: parsed.StatusCode, IsCacheHit: parsed.Header.Get("X-Cache") == "hit", ShouldClose: parsed.Close, Body: parsed.Body}
	}
	return err
}

// parsePlainHead accepts a complete, valid head with status 200 and one Content-Length, after which the connection stays open.
func (r *Response) parsePlainHead(data []byte) (headSize int, ok bool) {
	rest, ok := bytes.CutPrefix(data, []byte("HTTP/1.1 200 OK\r\n"))
	*r = Response{StatusCode: http.StatusOK}
	hasLength, hasCacheResult := false, false
	for ok {
		var line []byte
		if line, rest, ok = bytes.Cut(rest, []byte("\r\n")); len(line) == 0 {
			return len(data) - len(rest), ok && hasLength
		}
		name, value, hasValue := bytes.Cut(line, []byte(": "))
		hasName := func(expected string) bool {
			return len(name) == len(expected) && bytes.EqualFold(name, []byte(expected))
		}
		switch {
		case !hasValue || !isValidField(name, value) || hasName("Connection") || hasName("Transfer-Encoding"):
			return 0, false
		case hasName("Content-Length"):
			length, err := strconv.ParseUint(string(value), 10, 63)
			ok = ok && err == nil && !hasLength
			r.sized.remainingBytes, hasLength = int64(length), true
		case hasName("X-Cache") && !hasCacheResult:
			r.IsCacheHit, hasCacheResult = string(bytes.Trim(value, " ")) == "hit", true
		}
	}
	return 0, false
}

// isValidField accepts letters, digits and hyphens as the name, and printable ASCII as the value.
func isValidField(name, value []byte) bool {
	for _, character := range name {
		if lower := character | 0x20; (lower < 'a' || lower > 'z') && (character < '0' || character > '9') && character != '-' {
			return false
		}
	}
	for _, character := range value {
		if character < ' ' || character > '~' {
			return false
		}
	}
	return len(name) > 0
}
