package httpserver

import (
	"bufio"
	"bytes"
	"maps"
	"net/http"
	"net/url"

	"golang.org/x/net/http/httpguts"
)

// parserBufferBytes holds a typical header. http.ReadRequest takes a longer one in several steps.
const parserBufferBytes = 1 << 10

// readParser parses the requests of one connection. A client's requests mostly differ only in their targets, so it
// reuses its latest result for the rest.
type readParser struct {
	input  bytes.Reader
	reader *bufio.Reader
	// latest was parsed from its method, a space, its target and latestSuffix. No handler has seen it.
	latest       *http.Request
	latestSuffix []byte
}

// takeRequest consumes the header of source's next request if all of it is buffered, and isLoopRequest holds, and net/http
// would accept it. Otherwise it returns nil, which leaves every limit, timeout and error response to net/http.
func (p *readParser) takeRequest(source *bufio.Reader) *http.Request {
	buffered, _ := source.Peek(source.Buffered()) // It does no I/O.
	method, rest, _ := bytes.Cut(buffered, []byte(" "))
	targetLength := bytes.IndexByte(rest, ' ')
	if (string(method) != http.MethodGet && string(method) != http.MethodHead && string(method) != http.MethodPut) || targetLength < 1 || rest[0] != '/' {
		return nil
	}
	var request http.Request
	if suffix := rest[targetLength:]; p.latest != nil && p.latest.Method == string(method) && bytes.HasPrefix(suffix, p.latestSuffix) {
		request = *p.latest
		request.RequestURI = string(rest[:targetLength])
		var err error
		if request.URL, err = url.ParseRequestURI(request.RequestURI); err != nil {
			return nil
		}
	} else {
		parsed, unusedLength := p.parseRequest(buffered)
		if parsed == nil {
			return nil
		}
		request, p.latest, p.latestSuffix = *parsed, parsed, append(p.latestSuffix[:0], suffix[:len(suffix)-unusedLength]...)
	}
	request.Header = maps.Clone(request.Header)
	_, _ = source.Discard(len(method) + 1 + targetLength + len(p.latestSuffix)) // These bytes are buffered.
	return &request
}

// parseRequest also returns the number of bytes after the header. It repeats the checks of net/http's server.
func (p *readParser) parseRequest(data []byte) (request *http.Request, unusedLength int) {
	if p.reader == nil {
		p.reader = bufio.NewReaderSize(nil, parserBufferBytes)
	}
	p.input.Reset(data)
	p.reader.Reset(&p.input)
	request, err := http.ReadRequest(p.reader)
	if err != nil || !isLoopRequest(request) || request.Host == "" || !httpguts.ValidHostHeader(request.Host) {
		return nil, 0
	}
	// ReadRequest checks the values, but allows a name such as "Content-Length ".
	for name := range request.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return nil, 0
		}
	}
	unusedLength = p.input.Len() + p.reader.Buffered()
	if !bytes.HasSuffix(data[:len(data)-unusedLength], []byte("\r\n\r\n")) {
		return nil, 0
	}
	return request, unusedLength
}
