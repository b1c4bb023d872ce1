package http2conn

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

// connectionFields belong to HTTP/1, and are forbidden (RFC 9113, section 8.2.2).
var connectionFields = []string{"connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}

// parseRequest returns a request without its body, and its handler. It fails for a malformed one (section 8.1.1). The
// framer has checked the characters of the fields, and that no pseudo-field is unknown, late or repeated.
func (c *conn) parseRequest(frame *http2.MetaHeadersFrame) (http.Handler, *http.Request, error) {
	request := &http.Request{
		Proto: "HTTP/2.0", ProtoMajor: 2, Method: frame.PseudoValue("method"), RequestURI: frame.PseudoValue("path"),
		Header: make(http.Header, len(frame.RegularFields())), ContentLength: -1, RemoteAddr: c.remoteAddress, TLS: &c.state,
	}
	if frame.Truncated {
		return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, fmt.Sprintf("the header exceeds %d bytes", c.MaxHeaderBytes), http.StatusRequestHeaderFieldsTooLarge)
		}), request, nil
	}
	header := request.Header
	for _, field := range frame.RegularFields() {
		if slices.Contains(connectionFields, field.Name) || field.Name == "te" && field.Value != "trailers" {
			return nil, nil, fmt.Errorf("the field %s is forbidden", field.Name)
		}
		header.Add(field.Name, field.Value)
	}
	if cookies := header["Cookie"]; len(cookies) > 1 {
		header["Cookie"] = []string{strings.Join(cookies, "; ")}
	}
	request.Host = cmp.Or(frame.PseudoValue("authority"), header.Get("Host"))
	if slices.ContainsFunc(header["Host"], func(host string) bool { return !strings.EqualFold(host, request.Host) }) || !httpguts.ValidHostHeader(request.Host) {
		return nil, nil, fmt.Errorf("the host %.100q is invalid or ambiguous", request.Host)
	}
	delete(header, "Host")
	if scheme := frame.PseudoValue("scheme"); scheme != "https" && scheme != "http" || frame.PseudoValue("protocol") != "" || !httpguts.ValidHeaderFieldName(request.Method) {
		return nil, nil, errors.New("the method or the scheme is missing or invalid")
	}
	var err error
	if request.URL, err = url.ParseRequestURI(request.RequestURI); err != nil || request.RequestURI[0] != '/' && request.RequestURI != "*" {
		return nil, nil, fmt.Errorf("the path %.100q is invalid", request.RequestURI)
	}
	if values := header["Content-Length"]; values != nil {
		length, err := strconv.ParseUint(values[0], 10, 63)
		if request.ContentLength = int64(length); err != nil || len(values) > 1 || length > 0 && frame.StreamEnded() {
			return nil, nil, fmt.Errorf("Content-Length is %.100q, which is invalid or exceeds the body", values)
		}
	}
	return c.Handler, request, nil
}
