package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// attempt is one request to one gateway.
//
// A gateway verifies a whole response before it sends the header, which takes minutes for a large file, so no fixed
// timeout fits. A request that makes no progress is instead cancelled when its gateway fails to answer a probe.
type attempt struct {
	ctx         context.Context
	client      *Client
	gateway     string
	hasProgress atomic.Bool
}

func (c *Client) runAttempt(parent context.Context, gateway string, operation func(*attempt) error) error {
	ctx, cancel := context.WithCancelCause(parent)
	current := &attempt{ctx: ctx, client: c, gateway: gateway}
	var monitor sync.WaitGroup
	monitor.Go(func() { cancel(current.waitForFailure()) })
	defer monitor.Wait()
	defer cancel(nil)
	err := operation(current)
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// waitForFailure returns an error once the gateway is unresponsive, or nil when the attempt ends.
func (a *attempt) waitForFailure() error {
	ticker := time.NewTicker(a.client.options.ProbeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-a.ctx.Done():
			return nil
		case <-ticker.C:
		}
		if !a.hasProgress.Swap(false) && !a.probeGateway() && !a.hasProgress.Load() {
			return fmt.Errorf("gateway %s stopped responding", a.gateway)
		}
	}
}

// probeGateway reports whether the gateway sends any HTTP response.
func (a *attempt) probeGateway() bool {
	ctx, cancel := context.WithTimeout(a.ctx, a.client.options.ProbeInterval)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, a.gateway+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := a.client.options.HTTPClient.Do(request)
	if err != nil {
		return false
	}
	_ = response.Body.Close()
	return true
}

// send returns a 2xx response, or an *Error for any other status and for 202, which is no final result.
// prepare may be nil.
func (a *attempt) send(method, path string, prepare func(*http.Request)) (*http.Response, error) {
	request, err := http.NewRequestWithContext(a.ctx, method, a.gateway+path, nil)
	if err != nil {
		return nil, permanentError{err}
	}
	if token := a.client.options.Token; token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if prepare != nil {
		prepare(request)
	}
	response, err := a.client.options.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	// net/http follows a 301 or 302 with a GET, whose success says nothing about a change.
	if final := response.Request; final != nil && final.Method != method {
		_ = response.Body.Close()
		return nil, permanentError{fmt.Errorf("gateway %s redirected a %s to %s; use that URL for the gateway", a.gateway, method, final.URL.Redacted())}
	}
	if response.StatusCode/100 != 2 || response.StatusCode == http.StatusAccepted {
		defer response.Body.Close()
		return nil, parseError(response)
	}
	return response, nil
}

// exchangeJSON sends a request and decodes the response into result, unless that is nil.
func (a *attempt) exchangeJSON(method, path string, result any, prepare func(*http.Request)) error {
	response, err := a.send(method, path, prepare)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if result == nil {
		return nil
	}
	return decodeJSON(response, result)
}

// skipOldGateway makes the rejection of a route or method retryable, for requests that release 1 does not have.
func (a *attempt) skipOldGateway(err error) error {
	if response, ok := errors.AsType[*Error](err); ok && (response.Code == "unknown_route" || response.Code == "method_not_allowed") {
		return fmt.Errorf("gateway %s is older than this client; upgrade it: %s", a.gateway, response.Message)
	}
	return err
}

func (a *attempt) setBody(request *http.Request, body uploadBody) {
	request.Header.Set(SHA256Header, body.hash)
	if body.size > expectContinueBytes {
		request.Header.Set("Expect", "100-continue")
	}
	if body.size > 0 {
		request.ContentLength = body.size
		request.Body = io.NopCloser(a.trackReader(&sourceReader{reader: io.NewSectionReader(body.content, 0, body.size), onProgress: body.onProgress}))
	}
}

// sourceReader reports progress, and marks the errors of the caller's content as permanent.
type sourceReader struct {
	reader     *io.SectionReader
	onProgress func(sentBytes int64)
	sentBytes  int64
}

func (r *sourceReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	if r.sentBytes += int64(count); r.onProgress != nil {
		r.onProgress(r.sentBytes)
	}
	if err != nil && r.sentBytes < r.reader.Size() {
		err = permanentError{fmt.Errorf("read content at offset %d of %d: %w", r.sentBytes, r.reader.Size(), err)}
	}
	return count, err
}

// trackReader returns a reader whose reads count as progress of the attempt.
func (a *attempt) trackReader(reader io.Reader) io.Reader { return progressReader{reader, a} }

type progressReader struct {
	reader  io.Reader
	attempt *attempt
}

func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	r.attempt.hasProgress.Store(true)
	return count, err
}
