// Package client is the Go client of Holdfast's HTTP API.
//
// Content is addressed by its SHA-256 (Put, Get, Delete), or by a bucket and key that S3 clients share (PutObject,
// GetObject, ListObjects). Hashes are verified in both directions.
//
// A Client reads each block of a file from the gateway that owns it, and spreads other requests over its gateways. It
// retries on the next gateway after a connection failure, a 5xx response, or a gateway that is slow or stops answering.
// The attempts of one change share an idempotency key, so one that arrives late does not undo a later change.
//
// A Client is safe for concurrent use.
package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/client/owner"
)

const (
	defaultRoundCount    = 3
	defaultRetryDelay    = 500 * time.Millisecond
	defaultProbeInterval = 3 * time.Second
	maxRetryDelay        = 10 * time.Second
	// dialTimeout includes the lookup, which takes 5 s for each silent name server. Probes leave a silent gateway sooner.
	dialTimeout        = 12 * time.Second
	maxIdleConnections = 256
	// maxJSONBytes fits a page of the longest keys and content types.
	maxJSONBytes = 64 << 20
)

// Options configures a Client.
type Options struct {
	// Gateways are base URLs, such as "https://archive.example.org". At least one is required.
	Gateways []string
	// Token is the bearer token. It may be empty for reads from a cluster that allows public reads.
	Token string
	// HTTPClient replaces the default HTTP client.
	HTTPClient *http.Client
	// MaxAttempts limits the failed requests of one operation. The default is three per gateway; 1 disables retries.
	MaxAttempts int
	// RetryDelay is the wait after every gateway has failed once; it doubles each round. The default is 500 ms.
	// A longer Retry-After takes precedence, up to 10 s.
	RetryDelay time.Duration
	// ProbeInterval is how long a request may make no progress before the client checks that its gateway is alive,
	// and also the timeout of that check. The default is 3 s. While no other gateway answers, the request continues
	// until the checks have failed for ten times as long. On a live gateway it is repeated after fifteen times as long.
	ProbeInterval time.Duration
}

// Client reads and writes files through one or more gateways.
type Client struct {
	options    Options
	gateways   []*gateway
	nextIndex  atomic.Uint64
	rangeSlots *semaphore.Weighted

	// requestedBytes counts the reads until hasDiscoveredIDs is set.
	requestedBytes   atomic.Int64
	hasDiscoveredIDs atomic.Bool
	popularBlocks    popularBlocks
}

// operationKind decides when an attempt may leave its gateway.
type operationKind uint8

const (
	// operationWrite leaves only a gateway that fails a probe, because a repetition is expensive.
	operationWrite operationKind = iota
	// operationRead also leaves one that is slow.
	operationRead
	// operationRoutedRead also lets the gateway refuse the read.
	operationRoutedRead
)

// New validates options and returns a Client. It makes no request.
func New(options Options) (*Client, error) {
	if len(options.Gateways) == 0 {
		return nil, errors.New("no gateway URL is given; expected at least one")
	}
	gateways := make([]*gateway, len(options.Gateways))
	for index, baseURL := range options.Gateways {
		parsed, err := url.Parse(baseURL)
		if err != nil || parsed.Host == "" || parsed.RawQuery != "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return nil, fmt.Errorf("gateway is %q; expected a URL such as http://127.0.0.1:7400", baseURL)
		}
		gateways[index] = &gateway{url: strings.TrimRight(baseURL, "/")}
	}
	if options.MaxAttempts <= 0 {
		options.MaxAttempts = defaultRoundCount * len(gateways)
	}
	options.RetryDelay = cmp.Or(max(options.RetryDelay, 0), defaultRetryDelay)
	options.ProbeInterval = cmp.Or(max(options.ProbeInterval, 0), defaultProbeInterval)
	if options.HTTPClient == nil {
		options.HTTPClient = &http.Client{Transport: &http.Transport{
			Proxy:                 http.ProxyFromEnvironment,
			DialContext:           dialWithoutLinger,
			TLSHandshakeTimeout:   dialTimeout,
			ExpectContinueTimeout: time.Second,
			MaxIdleConnsPerHost:   maxIdleConnections,
			IdleConnTimeout:       time.Minute,
			DisableCompression:    true,
		}}
	}
	client := &Client{options: options, gateways: gateways, rangeSlots: semaphore.NewWeighted(maxRangeCount)}
	client.nextIndex.Store(rand.Uint64N(uint64(len(gateways))))
	return client, nil
}

// Close cancels the probes of gateways and closes idle connections. The Client stays usable.
func (c *Client) Close() {
	for _, g := range c.gateways {
		g.stopProbe()
	}
	c.options.HTTPClient.CloseIdleConnections()
}

func (c *Client) retry(ctx context.Context, operation func(*attempt) error) error {
	return c.retryInOrder(withIdempotencyKey(ctx), c.rotateGateways(), operationWrite, operation)
}

func (c *Client) retryRead(ctx context.Context, operation func(*attempt) error) error {
	return c.retryInOrder(ctx, c.rotateGateways(), operationRead, operation)
}

// retryInOrder calls operation once per attempt, each time with the next gateway, until it succeeds or fails permanently.
func (c *Client) retryInOrder(ctx context.Context, gateways []*gateway, kind operationKind, operation func(*attempt) error) error {
	delay := c.options.RetryDelay
	var lastErr error
	var lastResponse *Error
	var silentSince time.Time
	mayBeStored, hasUnknownOutcome := false, false
	stuckTimeout, maxAttempts := stuckIntervals*c.options.ProbeInterval, c.options.MaxAttempts
	for attemptIndex := 0; attemptIndex < maxAttempts || getOverloadRetry(ctx, lastResponse) != nil; attemptIndex++ {
		if attemptIndex > 0 && attemptIndex%len(gateways) == 0 {
			if lastResponse != nil {
				delay = max(delay, lastResponse.RetryAfter)
			}
			delay = min(delay, maxRetryDelay)
			select {
			case <-time.After(delay + rand.N(delay/4+1)):
			case <-ctx.Done():
				return ctx.Err()
			}
			delay *= 2
		}
		if attemptIndex == maxAttempts {
			if shouldRetry := getOverloadRetry(ctx, lastResponse); !shouldRetry() {
				break
			}
			delay, maxAttempts = c.options.RetryDelay, maxAttempts+len(gateways)
		}
		current := &attempt{client: c, gateway: gateways[attemptIndex%len(gateways)], kind: kind, silentSince: silentSince}
		for index := attemptIndex + 1; index < min(attemptIndex+len(gateways), maxAttempts); index++ {
			current.successors = append(current.successors, gateways[index%len(gateways)])
		}
		// Only the first round has alternatives, so that a wrong verdict on a gateway cannot fail the operation.
		if roundLength := min(len(gateways), c.options.MaxAttempts); kind != operationWrite && attemptIndex < roundLength {
			current.alternatives = gateways[attemptIndex+1 : roundLength]
		}
		if c.options.MaxAttempts > 1 {
			current.stuckTimeout = stuckTimeout
		}
		if lastErr = current.runOperation(ctx, operation); errors.Is(lastErr, errStuck) {
			// The gateway gets another turn, so that a slow request cannot fail by the timeout.
			stuckTimeout, maxAttempts = 2*stuckTimeout, maxAttempts+len(gateways)
		}
		if lastErr == nil {
			return nil
		}
		silentSince = current.silentSince
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if permanent, ok := errors.AsType[permanentError](lastErr); ok && mayBeStored {
			// The cause is not wrapped, because it would promise that nothing was stored.
			return fmt.Errorf("%w: an earlier attempt may have stored the content, and the next one failed: %s", ErrUnavailable, permanent.Error())
		} else if ok {
			return permanent.error
		}
		mayBeStored = mayBeStored || current.hasSentBody.Load()
		hasUnknownOutcome = hasUnknownOutcome || current.hasSentBody.Load() && !isRefusal(lastErr)
		if response, ok := errors.AsType[*Error](lastErr); ok && response.Code != owner.CodeSlow {
			if !errors.Is(response, ErrUnavailable) && !errors.Is(response, ErrDeletePending) {
				return response
			}
			lastResponse = response
		} else {
			current.gateway.startAvoidance()
		}
	}
	if hasUnknownOutcome && lastResponse != nil && lastResponse.Code == codeUploadRefused {
		lastResponse.Code, lastResponse.Message = codeOutcomeUnknown, "one attempt may have stored the content, and another failed: "+lastResponse.Message
	}
	// A gateway's own explanation is more useful than another gateway's connection error.
	if lastResponse != nil {
		return lastResponse
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, lastErr)
}

// getJSON decodes the response to a GET of path into result.
func (c *Client) getJSON(ctx context.Context, path string, result any) error {
	return c.retryRead(ctx, func(attempt *attempt) error { return attempt.exchangeJSON(http.MethodGet, path, result, nil) })
}

// callJSON sends a request without a body, and decodes the response into result unless that is nil.
func (c *Client) callJSON(ctx context.Context, method, path string, result any) error {
	return c.retry(ctx, func(attempt *attempt) error { return attempt.exchangeJSON(method, path, result, nil) })
}

func decodeJSON(response *http.Response, result any) error {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxJSONBytes))
	if err == nil {
		err = json.Unmarshal(body, result)
	}
	if err != nil {
		return fmt.Errorf("decode response of %s: %w", response.Request.URL, err)
	}
	return nil
}
