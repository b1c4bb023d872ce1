package load

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strconv"
)

// response is what the generator uses of an HTTP response.
type response struct {
	statusCode              int
	isCacheHit, shouldClose bool
	body                    io.Reader
	// sized is the body after a plain head.
	sized sizedBody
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
func (r *response) readHead(reader *bufio.Reader) error {
	if _, err := reader.Peek(1); err != nil {
		return err
	}
	buffered, _ := reader.Peek(reader.Buffered())
	if headSize, ok := r.parsePlainHead(buffered); ok {
		r.sized.reader, r.body = reader, &r.sized
		_, err := reader.Discard(headSize)
		return err
	}
	parsed, err := http.ReadResponse(reader, nil) //nolint:bodyclose // The connection owns the body.
	if err == nil {
		*r = response{statusCode: parsed.StatusCode, isCacheHit: parsed.Header.Get("X-Cache") == "hit", shouldClose: parsed.Close, body: parsed.Body}
	}
	return err
}

// parsePlainHead accepts a complete, valid head with status 200 and one Content-Length, after which the connection stays open.
func (r *response) parsePlainHead(data []byte) (headSize int, ok bool) {
	rest, ok := bytes.CutPrefix(data, []byte("HTTP/1.1 200 OK\r\n"))
	*r = response{statusCode: http.StatusOK}
	hasLength, hasCacheResult := false, false
	for ok {
		var line []byte
		if line, rest, ok = bytes.Cut(rest, []byte("\r\n")); len(line) == 0 {
			return len(data) - len(rest), ok && hasLength
		}
		name, value, hasValue := bytes.Cut(line, []byte(": "))
		isNamed := func(expected string) bool {
			return len(name) == len(expected) && bytes.EqualFold(name, []byte(expected))
		}
		switch {
		case !hasValue || !isValidField(name, value) || isNamed("Connection") || isNamed("Transfer-Encoding"):
			return 0, false
		case isNamed("Content-Length"):
			length, err := strconv.ParseUint(string(value), 10, 63)
			ok = ok && err == nil && !hasLength
			r.sized.remainingBytes, hasLength = int64(length), true
		case isNamed("X-Cache") && !hasCacheResult:
			r.isCacheHit, hasCacheResult = string(bytes.Trim(value, " ")) == "hit", true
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
