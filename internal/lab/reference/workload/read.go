package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/content"
)

const safariUserAgent = "Mozilla/5.0 (iPhone; CPU iPhone OS 18_0 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/18.0 Mobile/15E148 Safari/604.1"

// receiver checks and counts the bytes of a file from offset to end, which may take several responses.
type receiver struct {
	expected    *content.Range
	totalBytes  *atomic.Int64
	offset, end int64
	start       time.Time
	firstByte   time.Duration

	route             Route
	usedFaultyGateway bool
	// isConnected is set, by the transport, once the last request has a connection.
	isConnected atomic.Bool
}

func (r *phaseRun) newReceiver(file File, offset, end int64, start time.Time) *receiver {
	return &receiver{expected: r.generator.OpenRange(uint64(file.Index), offset, end-offset), totalBytes: &r.receivedBytes, offset: offset, end: end, start: start}
}

func (r *receiver) Write(data []byte) (int, error) {
	r.firstByte = r.getFirstByteLatency()
	r.offset += int64(len(data))
	r.totalBytes.Add(int64(len(data)))
	return r.expected.Write(data)
}

// getFirstByteLatency returns the time waited so far if no byte has arrived.
func (r *receiver) getFirstByteLatency() time.Duration {
	return cmp.Or(r.firstByte, time.Since(r.start))
}

// completeOutcome adds what the receiver observed to the result of its transfer, and applies the deadline.
func (r *receiver) completeOutcome(result *outcome) {
	result.firstByte, result.route, result.usedFaultyGateway = r.getFirstByteLatency(), r.route, r.usedFaultyGateway
	switch {
	case !r.isConnected.Load():
		result.route.Stage = stageConnect
	case r.firstByte == 0, r.firstByte > result.deadline:
		result.route.Stage = stageHeader
	default:
		result.route.Stage = stageBody
	}
	if (result.cause == "" || result.cause == causeUnfinished) && result.latency > result.deadline {
		result.cause = causeLate
	}
}

func (r *phaseRun) downloadFile(ctx context.Context, v *visitor, request Request) outcome {
	body := r.newReceiver(request.File, 0, request.File.Size, r.origin.Add(request.Time))
	result := runTransfer(ctx, body.start, cmp.Or(request.pageBytes, request.File.Size), func(ctx context.Context) (err error) {
		if r.plan.UsesLibrary && request.Addressing != ByLink {
			body.isConnected.Store(true)
			err = r.store.DownloadWithLibrary(ctx, r.httpClient, request, body)
		} else {
			err = r.fetchRemainder(ctx, v, request, body, body)
		}
		return cmp.Or(err, body.expected.CheckEnd())
	})
	result.size = request.File.Size
	body.completeOutcome(&result)
	return result
}

// fetchRemainder requests what body lacks, and copies one response to destination, which writes to body. If the plan
// allows that, it also resumes each truncated response.
func (r *phaseRun) fetchRemainder(ctx context.Context, v *visitor, read Request, body *receiver, destination io.Writer) error {
	for {
		offset := body.offset
		err := v.callGateway(ctx, func(c *connection, isRetry bool) error {
			body.route = Route{GatewayIndex: c.gatewayIndex, IsRetry: isRetry || body.route.IsRetry}
			body.usedFaultyGateway = body.usedFaultyGateway || r.plan.FaultyGateways[c.gatewayIndex]
			return r.fetchResponse(ctx, c, read, body, destination)
		})
		switch {
		case !errors.Is(err, errTruncatedBody):
			return err
		case r.plan.ResumesBodies && body.offset > offset:
			continue
		case r.plan.ResumesBodies, read.IsSafari:
			return errAbortedStream
		}
		return err
	}
}

func (r *phaseRun) fetchResponse(ctx context.Context, c *connection, read Request, body *receiver, destination io.Writer) error {
	body.isConnected.Store(false)
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { body.isConnected.Store(true) }}
	request, err := r.store.NewReadRequest(httptrace.WithClientTrace(ctx, trace), c.gatewayIndex, read)
	if err != nil {
		return err
	}
	setReadHeaders(request.Header, read, body)
	sentAt := time.Since(r.origin)
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusTemporaryRedirect {
		return r.followRedirect(c, response, read, body, destination)
	}
	return r.receiveResponse(response, sentAt, read, body, destination)
}

// receiveResponse closes a response from body.route's gateway.
func (r *phaseRun) receiveResponse(response *http.Response, sentAt time.Duration, read Request, body *receiver, destination io.Writer) error {
	defer response.Body.Close()
	ctx, offset := response.Request.Context(), body.offset
	body.route.Cache = response.Header.Get("X-Cache")
	err := copyResponse(response, destination)
	switch {
	case err == nil && (body.offset == offset || read.IsSafari && body.offset < body.end):
		return content.ErrWrongLength
	case err != nil && body.offset == body.end && classifyError(err) == causeConnection:
		// Every byte has arrived, and only the end of the HTTP/2 stream has not.
		return nil
	case err != nil && ctx.Err() == nil && classifyError(err) == causeConnection && !r.plan.hadFault(body.route.GatewayIndex, sentAt, time.Since(r.origin)):
		return fmt.Errorf("%w: %w", errTruncatedBody, err)
	}
	return err
}

func setReadHeaders(header http.Header, read Request, body *receiver) {
	setMetadata := func(destination, mode, site string) {
		header["Sec-Fetch-Dest"], header["Sec-Fetch-Mode"], header["Sec-Fetch-Site"] = []string{destination}, []string{mode}, []string{site}
	}
	switch {
	case read.IsPlayer:
		setMetadata("video", "no-cors", "cross-site")
	case read.File.IsVideo:
		setMetadata("document", "navigate", "cross-site")
	case read.Addressing == ByLink:
		setMetadata("image", "no-cors", "cross-site")
	default:
		// Only a script can send a token.
		setMetadata("empty", "cors", "same-origin")
	}
	if read.IsSafari {
		header.Set("User-Agent", safariUserAgent)
		header.Set("Accept-Encoding", "identity")
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", body.offset, body.end-1))
	} else if read.IsPlayer || body.offset > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-", body.offset))
	}
}
