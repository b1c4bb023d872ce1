package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
)

const (
	// A read that has an alternative checks its gateway after 1/checkBackoffDivisor of its age, within these limits.
	checkInterval       = 150 * time.Millisecond
	maxCheckInterval    = 600 * time.Millisecond
	checkBackoffDivisor = 8
	// A probe that is unanswered after comparisonDelay is compared with probes of maxComparedGateways alternatives. It has
	// failed when it outlasts one of them by that one's duration and stallMargin.
	comparisonDelay     = 100 * time.Millisecond
	maxComparedGateways = 2
	stallMargin         = 150 * time.Millisecond
	// The first attempt of a request is repeated after stuckIntervals times ProbeInterval without progress.
	stuckIntervals = 15
	// minStoreRate is the rate in bytes per second at which the slowest peers are expected to receive an upload.
	minStoreRate = 10_000
	// While no other gateway answers either, an operation tolerates silence for maxSilentIntervals times ProbeInterval.
	maxSilentIntervals = 10
)

// attempt is one request to one gateway.
//
// A gateway verifies a whole response before it sends the header, which takes minutes for a large file, so no fixed
// timeout fits. A request that makes no progress is instead cancelled when its gateway fails to answer a probe
// and another gateway answers one, or after a timeout that doubles with each attempt.
type attempt struct {
	ctx     context.Context
	client  *Client
	gateway *gateway
	kind    operationKind
	// alternatives are the gateways to which a read can move without a delay.
	alternatives []*gateway
	// successors are the other gateways that the operation's remaining attempts would use.
	successors []*gateway
	// silentSince is the start of the first of consecutive failed probes, or zero. The next attempt inherits it, so that
	// an operation waits for maxSilentIntervals only once.
	silentSince time.Time
	hasProgress atomic.Bool
	// stuckTimeout limits the time since progressAt, or is zero. A body extends it by the time that the peers may need.
	stuckTimeout time.Duration
	progressAt   time.Time
	bodyBytes    atomic.Int64
	// hasSentBody is set once the last byte of the request's body was read.
	hasSentBody atomic.Bool
}

// errStuck ends an attempt whose gateway answers probes, but not the request.
var errStuck = errors.New("no progress")

func (a *attempt) runOperation(parent context.Context, operation func(*attempt) error) error {
	ctx, cancel := context.WithCancelCause(parent)
	a.ctx = ctx
	var monitor sync.WaitGroup
	monitor.Go(func() { cancel(a.waitForFailure()) })
	defer monitor.Wait()
	defer cancel(nil)
	err := operation(a)
	for getChangeState(ctx).adoptVersion(err) {
		err = operation(a)
	}
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// listUsableAlternatives returns at most maxComparedGateways.
func (a *attempt) listUsableAlternatives() (usable []*gateway) {
	for _, g := range a.alternatives {
		if len(usable) == maxComparedGateways {
			break
		}
		if !g.isAvoided() {
			usable = append(usable, g)
		}
	}
	return usable
}

// waitForFailure returns an error once the attempt must leave its gateway, or nil when the attempt ends.
func (a *attempt) waitForFailure() error {
	a.progressAt = time.Now()
	for startedAt := a.progressAt; ; {
		interval := a.client.options.ProbeInterval
		if len(a.alternatives) > 0 {
			interval = min(max(time.Since(startedAt)/checkBackoffDivisor, checkInterval), maxCheckInterval, interval)
		}
		select {
		case <-a.ctx.Done():
			return nil
		case <-time.After(interval):
		}
		if err := a.checkGateway(); err != nil {
			return err
		}
	}
}

// checkGateway fails if the gateway reports that it is slow or cut off, or if it delivers nothing and does not answer a probe.
// Silence alone is no failure until a successor answers or maxSilentIntervals have passed.
func (a *attempt) checkGateway() error {
	hadProgress, alternatives := a.hasProgress.Swap(false), a.listUsableAlternatives()
	if hadProgress {
		a.silentSince, a.progressAt = time.Time{}, time.Now()
		if len(alternatives) == 0 {
			return nil
		}
	}
	if timeout := a.stuckTimeout + time.Duration(a.bodyBytes.Load()/minStoreRate)*time.Second; a.stuckTimeout > 0 && time.Since(a.progressAt) > timeout {
		return fmt.Errorf("gateway %s: %w for %v", a.gateway, errStuck, timeout)
	}
	own := a.client.getOrStartProbe(a.gateway)
	switch isDone := a.waitForOwnProbe(own, alternatives); {
	case a.ctx.Err() != nil:
	case isDone && own.isImpaired && len(alternatives) > 0:
		return fmt.Errorf("gateway %s reports that it is slow or cut off", a.gateway)
	case (!isDone || !own.hasResponse) && !a.hasProgress.Load():
		if a.silentSince.IsZero() {
			a.silentSince = own.startedAt
		}
		hasTimedOut := time.Since(a.silentSince) >= maxSilentIntervals*a.client.options.ProbeInterval
		if !isDone || hasTimedOut || waitForAnyResponse(a.ctx, a.client.startProbes(a.successors)) != nil {
			return fmt.Errorf("gateway %s stopped responding", a.gateway)
		}
	default:
		a.silentSince = time.Time{}
	}
	return nil
}

// waitForOwnProbe returns false once own is far behind a probe of an alternative. When the client's own link is slow or
// down, all probes are late together, and it waits for the probe's timeout.
func (a *attempt) waitForOwnProbe(own *probe, alternatives []*gateway) bool {
	if waitForProbe(a.ctx, own, comparisonDelay-time.Since(own.startedAt)) {
		return true
	}
	if first := waitForAnyResponse(a.ctx, append(a.client.startProbes(alternatives), own)); first != nil {
		return waitForProbe(a.ctx, own, first.duration+stallMargin)
	}
	return own.isDone()
}

// send returns a 2xx response, or an *Error for any other status and for 202, which is no final result.
// prepare may be nil.
func (a *attempt) send(method, path string, prepare func(*http.Request)) (*http.Response, error) {
	request, err := http.NewRequestWithContext(a.ctx, method, a.gateway.url+path, nil)
	if err != nil {
		return nil, permanentError{err}
	}
	if token := a.client.options.Token; token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if name, hasName := a.ctx.Value(nameKey{}).(string); hasName {
		request.Header.Set(NameHeader, name)
	}
	if escapedPath, _, _ := strings.Cut(path, "?"); strings.HasPrefix(escapedPath, bucketsPath+"/") {
		request.Header.Set(PathHeader, escapedPath)
	}
	if a.kind == operationRoutedRead && len(a.listUsableAlternatives()) > 0 {
		request.Header.Set(owner.RoutedHeader, "1")
	}
	setIdempotencyKey(request)
	if prepare != nil {
		prepare(request)
	}
	response, err := a.client.options.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	a.gateway.recordID(response)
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

func (a *attempt) setBody(request *http.Request, body uploadBody) {
	request.Header.Set(SHA256Header, body.hash)
	a.bodyBytes.Store(body.size)
	a.hasSentBody.Store(false)
	if body.size > expectContinueBytes {
		request.Header.Set("Expect", "100-continue")
	}
	if body.size > 0 {
		request.ContentLength = body.size
		source := &sourceReader{reader: io.NewSectionReader(body.content, 0, body.size), onProgress: body.onProgress, isComplete: &a.hasSentBody}
		request.Body = io.NopCloser(a.trackReader(source))
	}
}

// sourceReader reports progress, and marks the errors of the caller's content as permanent.
type sourceReader struct {
	reader     *io.SectionReader
	onProgress func(sentBytes int64)
	sentBytes  int64
	isComplete *atomic.Bool
}

func (r *sourceReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	if r.sentBytes += int64(count); r.onProgress != nil {
		r.onProgress(r.sentBytes)
	}
	if r.sentBytes == r.reader.Size() {
		r.isComplete.Store(true)
	} else if err != nil {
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
