// Package client is the Go client of Holdfast's HTTP API.
//
// Content is addressed by its SHA-256 (Put, Get, Delete), or by a bucket and key that S3 clients share (PutObject,
// GetObject, ListObjects). Hashes are verified in both directions.
//
// A Client spreads requests over its gateways. It retries on the next gateway after a connection failure, a 5xx
// response, or a gateway that stops answering. Every operation is idempotent, but a retried overwrite or delete can
// undo another client's concurrent write of that name.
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
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	defaultRoundCount    = 3
	defaultRetryDelay    = 500 * time.Millisecond
	defaultProbeInterval = 3 * time.Second
	maxRetryDelay        = 10 * time.Second
	dialTimeout          = 5 * time.Second
	maxIdleConnections   = 256
	// maxJSONBytes fits a page of the longest keys and content types.
	maxJSONBytes = 64 << 20
	// avoidanceTime is how long operations start on other gateways after one did not respond.
	avoidanceTime = 30 * time.Second
)

// Options configures a Client.
type Options struct {
	// Gateways are base URLs, such as "https://archive.example.org". At least one is required.
	Gateways []string
	// Token is the bearer token. It may be empty for reads from a cluster that allows public reads.
	Token string
	// HTTPClient replaces the default HTTP client.
	HTTPClient *http.Client
	// MaxAttempts limits the requests of one operation. The default is three per gateway; 1 disables retries.
	MaxAttempts int
	// RetryDelay is the wait after every gateway has failed once; it doubles each round. The default is 500 ms.
	// A longer Retry-After takes precedence, up to 10 s.
	RetryDelay time.Duration
	// ProbeInterval is how long a request may make no progress before the client checks that its gateway is alive,
	// and also the timeout of that check. The default is 3 s.
	ProbeInterval time.Duration
}

// Client reads and writes files through one or more gateways.
type Client struct {
	options   Options
	nextIndex atomic.Uint64
	createdAt time.Time
	// avoidUntil has a duration since createdAt for each gateway.
	avoidUntil []atomic.Int64
	rangeSlots *semaphore.Weighted
}

// New validates options and returns a Client. It makes no request.
func New(options Options) (*Client, error) {
	if len(options.Gateways) == 0 {
		return nil, errors.New("no gateway URL is given; expected at least one")
	}
	gateways := make([]string, len(options.Gateways))
	for index, gateway := range options.Gateways {
		parsed, err := url.Parse(gateway)
		if err != nil || parsed.Host == "" || parsed.RawQuery != "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return nil, fmt.Errorf("gateway is %q; expected a URL such as http://127.0.0.1:7400", gateway)
		}
		gateways[index] = strings.TrimRight(gateway, "/")
	}
	options.Gateways = gateways
	if options.MaxAttempts <= 0 {
		options.MaxAttempts = defaultRoundCount * len(gateways)
	}
	options.RetryDelay = cmp.Or(max(options.RetryDelay, 0), defaultRetryDelay)
	options.ProbeInterval = cmp.Or(max(options.ProbeInterval, 0), defaultProbeInterval)
	if options.HTTPClient == nil {
		options.HTTPClient = &http.Client{Transport: &http.Transport{
			Proxy:                 http.ProxyFromEnvironment,
			DialContext:           (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSHandshakeTimeout:   dialTimeout,
			ExpectContinueTimeout: time.Second,
			MaxIdleConnsPerHost:   maxIdleConnections,
			IdleConnTimeout:       time.Minute,
			DisableCompression:    true,
		}}
	}
	client := &Client{
		options: options, createdAt: time.Now(), avoidUntil: make([]atomic.Int64, len(gateways)), rangeSlots: semaphore.NewWeighted(maxRangeCount),
	}
	client.nextIndex.Store(rand.Uint64N(uint64(len(gateways))))
	return client, nil
}

// Close closes idle connections. The Client stays usable.
func (c *Client) Close() { c.options.HTTPClient.CloseIdleConnections() }

// retry calls operation once per attempt, each time with the next gateway, until it succeeds or fails permanently.
func (c *Client) retry(ctx context.Context, operation func(*attempt) error) error {
	gateways := c.options.Gateways
	firstIndex := c.chooseFirstIndex()
	delay := c.options.RetryDelay
	var lastErr error
	var lastResponse *Error
	for attemptIndex := range c.options.MaxAttempts {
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
		index := (firstIndex + attemptIndex) % len(gateways)
		lastErr = c.runAttempt(ctx, gateways[index], operation)
		if lastErr == nil {
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if permanent, ok := errors.AsType[permanentError](lastErr); ok {
			return permanent.error
		}
		if response, ok := errors.AsType[*Error](lastErr); ok {
			if !errors.Is(response, ErrUnavailable) && !errors.Is(response, ErrDeletePending) {
				return response
			}
			lastResponse = response
		} else {
			c.avoidUntil[index].Store(int64(time.Since(c.createdAt) + avoidanceTime))
		}
	}
	// A gateway's own explanation is more useful than another gateway's connection error.
	if lastResponse != nil {
		return lastResponse
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, lastErr)
}

// chooseFirstIndex rotates through the gateways, and skips those that failed recently unless all did.
func (c *Client) chooseFirstIndex() int {
	now, sequence, gatewayCount := time.Since(c.createdAt), c.nextIndex.Add(1), uint64(len(c.options.Gateways))
	for offset := range gatewayCount {
		if index := (sequence + offset) % gatewayCount; time.Duration(c.avoidUntil[index].Load()) <= now {
			return int(index)
		}
	}
	return int(sequence % gatewayCount)
}

// getJSON decodes the response to a GET of path into result.
func (c *Client) getJSON(ctx context.Context, path string, result any) error {
	return c.callJSON(ctx, http.MethodGet, path, result)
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
