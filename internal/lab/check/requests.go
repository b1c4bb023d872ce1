package check

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

const (
	requestTimeout  = 40 * time.Second
	maxMessageBytes = 300
	maxAnswerBytes  = max(2*largePartBytes, maxVideoBytes+1)
)

// file is content that the workload uses.
type file struct {
	key     FileKey
	sha256  string
	content []byte
	// mayBeBlocked is set by the sequence that takes the file down, and read once that has ended.
	mayBeBlocked bool
}

// request describes one operation. A range covers length bytes from offset.
type request struct {
	method         Method
	file           *file
	gatewayIndex   int
	offset, length int
	isAudit        bool
	// isConditional makes a HEAD request a GET with the file's ETag in If-None-Match.
	isConditional bool
}

// getMaxBodyBytes returns the most bytes of the file that the answer can have.
func (r request) getMaxBodyBytes() int {
	return map[Method]int{MethodGet: len(r.file.content), MethodRange: r.length, MethodPlayer: min(maxPlayerBytes, len(r.file.content)-r.offset)}[r.method]
}

func (w *Workload) sendHTTPRequest(method, url, byteRange string, body []byte) (*http.Response, []byte, error) {
	return w.sendWithToken(w.options.Token, method, url, byteRange, body)
}

func (w *Workload) sendWithToken(token, method, url, byteRange string, body []byte) (*http.Response, []byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	return w.sendWithContext(ctx, token, method, url, byteRange, body)
}

func (w *Workload) sendWithContext(ctx context.Context, token, method, url, byteRange string, body []byte) (*http.Response, []byte, error) {
	return w.sendWithHeader(ctx, newHeader(token, byteRange), method, url, body)
}

func newHeader(token, byteRange string) http.Header {
	header := http.Header{"Authorization": {"Bearer " + token}}
	if byteRange != "" {
		header.Set("Range", byteRange)
	}
	return header
}

func (w *Workload) sendWithHeader(ctx context.Context, header http.Header, method, url string, body []byte) (*http.Response, []byte, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	if httpRequest.Header = header; httpRequest.URL.Query().Has("player") {
		httpRequest.Header.Set("User-Agent", "libmpv")
	}
	response, err := w.transport.RoundTrip(httpRequest)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	return response, answer, err
}

func (w *Workload) getFileURL(r request) string {
	return w.options.Gateways[r.gatewayIndex] + "/v1/files/" + r.file.sha256
}

// sendFileRequest returns the status of performOperation.
func (w *Workload) sendFileRequest(r request) int { return w.performOperation(r).Status }

// performOperation sends and records one request, without retries.
func (w *Workload) performOperation(r request) Operation {
	method, url, byteRange := http.MethodGet, w.getFileURL(r), ""
	var body []byte
	switch r.method {
	case MethodPut:
		method, url, body = http.MethodPut, w.options.Gateways[r.gatewayIndex]+"/v1/files", r.file.content
	case MethodDelete:
		method = http.MethodDelete
	case MethodHead:
		method = http.MethodHead
	case MethodRange:
		byteRange = fmt.Sprintf("bytes=%d-%d", r.offset, r.offset+r.length-1)
	case MethodPlayer:
		url, byteRange = url+"?player=true", fmt.Sprintf("bytes=%d-", r.offset)
	case MethodGet, MethodList:
	}
	operation := Operation{File: r.file.key, Gateway: w.gatewayNames[r.gatewayIndex], Method: r.method, IsAudit: r.isAudit, Start: getTime()}
	if w.options.MinUplink > 0 {
		operation.TransferTime = time.Duration(r.getMaxBodyBytes()) * time.Second / time.Duration(w.options.MinUplink)
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout+2*operation.TransferTime)
	defer cancel()
	header := newHeader(w.options.Token, byteRange)
	if r.isConditional {
		method, header["If-None-Match"] = http.MethodGet, []string{`"` + r.file.sha256 + `"`}
	}
	response, answer, err := w.sendWithHeader(ctx, header, method, url, body) //nolint:bodyclose // sendWithHeader closes it.
	operation.End = getTime()
	switch {
	case response == nil && isDialError(err):
		operation.Status = statusNotSent
	case err != nil:
		operation.Message = err.Error()
		if response != nil && r.method >= MethodGet && isSuccess(response.StatusCode) {
			operation.Message = "the body ended early"
		}
	case r.isConditional && (isSuccess(response.StatusCode) || response.StatusCode == http.StatusNotModified):
		if operation.Status = http.StatusOK; response.StatusCode != http.StatusNotModified {
			operation.Mismatch = fmt.Sprintf("status %d for a matching If-None-Match; expected 304", response.StatusCode)
		}
	case isSuccess(response.StatusCode):
		operation.Status, operation.IsCacheHit = response.StatusCode, response.Header.Get("X-Cache") == "hit"
		operation.Mismatch, operation.BodyBytes = describeMismatch(r, response, answer), len(answer)
	default:
		if operation.Status = response.StatusCode; operation.Status != http.StatusNotFound {
			operation.Message = strings.TrimSpace(string(answer[:min(len(answer), maxMessageBytes)]))
		}
	}
	w.recorder.record(func(h *History) { h.Operations = append(h.Operations, operation) })
	if operation.Status != statusNotSent {
		w.operationCount.Add(1)
	}
	return operation
}

func isDialError(err error) bool {
	var networkError *net.OpError
	return errors.As(err, &networkError) && networkError.Op == "dial"
}

func isSuccess(status int) bool { return status/100 == 2 }

// describeMismatch compares a successful answer with the content. It returns "" when the answer is exact.
func describeMismatch(r request, response *http.Response, answer []byte) string {
	expected, expectedStatus, expectedRange := r.file.content, http.StatusOK, ""
	switch r.method {
	case MethodDelete:
		return ""
	case MethodPut:
		var stored struct {
			SHA256 string `json:"sha256"`
			Size   int    `json:"size"`
		}
		if json.Unmarshal(answer, &stored) != nil || stored.SHA256 != r.file.sha256 || stored.Size != len(expected) {
			return fmt.Sprintf("acknowledgement is %.200q; expected hash %s and size %d", answer, r.file.sha256, len(expected))
		}
		return ""
	case MethodPlayer:
		remainder := len(expected) - r.offset
		minLength, maxLength := min(minPlayerBytes, remainder, blockBytes-r.offset%blockBytes), min(maxPlayerBytes, remainder)
		if r.length = len(answer); r.length < minLength || r.length > maxLength {
			return fmt.Sprintf("a player got %d bytes at offset %d; expected %d to %d", r.length, r.offset, minLength, maxLength)
		}
		fallthrough
	case MethodRange:
		expectedStatus, expectedRange = http.StatusPartialContent, fmt.Sprintf("bytes %d-%d/%d", r.offset, r.offset+r.length-1, len(expected))
		expected = expected[r.offset : r.offset+r.length]
	case MethodGet, MethodHead, MethodList:
	}
	switch {
	case response.StatusCode != expectedStatus || response.Header.Get("Content-Range") != expectedRange:
		return fmt.Sprintf("status %d with Content-Range %q; expected %d with %q", response.StatusCode, response.Header.Get("Content-Range"), expectedStatus, expectedRange)
	case response.ContentLength != int64(len(expected)):
		return fmt.Sprintf("Content-Length is %d; expected %d", response.ContentLength, len(expected))
	case response.Header.Get("ETag") != `"`+r.file.sha256+`"`:
		return fmt.Sprintf("ETag is %s; expected %s", response.Header.Get("ETag"), r.file.sha256)
	case r.method != MethodHead && !bytes.Equal(answer, expected):
		return fmt.Sprintf("the %d bytes at offset %d differ from the upload", len(answer), r.offset)
	}
	return ""
}

// recordListing records the holders that the catalog claims for a file.
func (w *Workload) recordListing(target *file, gatewayIndex int) {
	listing := Listing{File: target.key, Start: getTime()}
	response, answer, err := w.sendHTTPRequest(http.MethodGet, w.options.Gateways[gatewayIndex]+"/v1/files/"+target.sha256+"/copies", "", nil) //nolint:bodyclose // sendHTTPRequest closes it.
	var result struct {
		Copies []struct {
			Peer string `json:"peer"`
		} `json:"copies"`
	}
	if err != nil || response.StatusCode != http.StatusOK || json.Unmarshal(answer, &result) != nil {
		return
	}
	listing.End = getTime()
	for _, holder := range result.Copies {
		listing.Peers = append(listing.Peers, holder.Peer)
	}
	w.recorder.record(func(h *History) { h.Listings = append(h.Listings, listing) })
}
