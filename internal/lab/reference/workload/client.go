package workload

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/content"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
)

const (
	dialTimeout = 2 * time.Second
	// healthInterval is also the timeout of a health check.
	healthInterval      = time.Second
	noGateway           = -1
	preloadAttemptCount = 60
	preloadRetryDelay   = 500 * time.Millisecond
)

// Store is the HTTP interface of the system under test. Gateways are numbered from 0.
type Store interface {
	NewHealthRequest(ctx context.Context, gatewayIndex int) (*http.Request, error)
	// NewReadRequest returns a GET of the whole file, to which the caller may add a range.
	NewReadRequest(ctx context.Context, gatewayIndex int, read Request) (*http.Request, error)
	// NewUploadRequest returns a request to which the caller adds the body.
	NewUploadRequest(ctx context.Context, gatewayIndex int, file File) (*http.Request, error)
	// IsAcknowledgementCorrect checks the body of the response to a successful upload.
	IsAcknowledgementCorrect(body []byte, file File) bool
	// DownloadWithLibrary reads a whole file with the system's own client. It returns a refusal as a *StatusError.
	DownloadWithLibrary(ctx context.Context, httpClient *http.Client, read Request, destination io.Writer) error
}

// StatusError is a response with an unexpected status.
type StatusError struct {
	Code int
	Body string
}

func (e *StatusError) Error() string { return fmt.Sprintf("status %d: %.400s", e.Code, e.Body) }

var errWrongAcknowledgement = errors.New("the acknowledgement does not match the upload")

// ClientOptions describes a Client.
type ClientOptions struct {
	GatewayCount int
	Slice        partition.Slice
	// Seed determines the files' content.
	Seed uint64
	// TLS verifies the gateways when the store's URLs are HTTPS.
	TLS *tls.Config
	// HasVisitorAddresses gives each visitor its own address in 127.0.0.0/8. It needs Linux, and gateways on this host.
	HasVisitorAddresses bool
}

// Client sends one slice of the workload.
type Client struct {
	store     Store
	options   ClientOptions
	generator *content.Generator
	// transport carries health checks, the preload and the library's requests. Visitors have their own.
	transport           *countingTransport
	httpClient          *http.Client
	isUnhealthy         []atomic.Bool
	hitBytes, missBytes atomic.Int64
}

// countingTransport sums the lengths of responses by their X-Cache header.
type countingTransport struct {
	http.Transport
	client *Client
}

func (t *countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err == nil && request.Method == http.MethodGet {
		if result := response.Header.Get("X-Cache"); strings.EqualFold(result, "hit") {
			t.client.hitBytes.Add(response.ContentLength)
		} else if result != "" {
			t.client.missBytes.Add(response.ContentLength)
		}
	}
	return response, err
}

// NewClient returns a client of store.
func NewClient(store Store, options ClientOptions) *Client {
	var key [16]byte
	binary.BigEndian.PutUint64(key[:], options.Seed)
	c := &Client{store: store, options: options, generator: content.NewGenerator(key), isUnhealthy: make([]atomic.Bool, options.GatewayCount)}
	c.transport = c.newTransport(&net.Dialer{Timeout: dialTimeout})
	c.httpClient = &http.Client{Transport: c.transport}
	return c
}

// monitorHealth checks a gateway as a load balancer does, until ctx ends. It passes each failure to onFailure.
func (c *Client) monitorHealth(ctx context.Context, gatewayIndex int, onFailure func(error)) {
	defer c.isUnhealthy[gatewayIndex].Store(false)
	for syncutil.Sleep(ctx, healthInterval) {
		checkContext, cancel := context.WithTimeout(ctx, healthInterval)
		request, err := c.store.NewHealthRequest(checkContext, gatewayIndex)
		if err == nil {
			err = SendRequest(c.transport, request, io.Discard)
		}
		cancel()
		if c.isUnhealthy[gatewayIndex].Store(err != nil); err != nil {
			onFailure(err)
		}
	}
}

// selectGateway returns the gateway that draw selects. It avoids excludedIndex, and then the unhealthy ones, if it can.
func (c *Client) selectGateway(draw uint64, excludedIndex int) int {
	var healthy, unhealthy []int
	for index := range c.isUnhealthy {
		if index == excludedIndex {
			continue
		} else if c.isUnhealthy[index].Load() {
			unhealthy = append(unhealthy, index)
		} else {
			healthy = append(healthy, index)
		}
	}
	for _, indexes := range [][]int{healthy, unhealthy} {
		if len(indexes) > 0 {
			return indexes[draw%uint64(len(indexes))]
		}
	}
	return excludedIndex
}

// SendRequest copies the body of a successful response to destination.
func SendRequest(transport http.RoundTripper, request *http.Request, destination io.Writer) error {
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return copyResponse(response, destination)
}

func copyResponse(response *http.Response, destination io.Writer) error {
	if response.StatusCode >= http.StatusMultipleChoices {
		body, _ := io.ReadAll(io.LimitReader(response.Body, 4096)) // The status is the result.
		return &StatusError{response.StatusCode, string(body)}
	}
	return content.Copy(destination, response.Body)
}

func (c *Client) computeHash(file File) string {
	digest := sha256.New()
	_ = content.Copy(digest, c.generator.OpenRange(uint64(file.Index), 0, file.Size)) // Neither side can fail.
	return hex.EncodeToString(digest.Sum(nil))
}

func (c *Client) uploadFile(ctx context.Context, destination *connection, file File) error {
	request, err := c.store.NewUploadRequest(ctx, destination.gatewayIndex, file)
	if err != nil {
		return err
	}
	request.Body, request.ContentLength = io.NopCloser(c.generator.OpenRange(uint64(file.Index), 0, file.Size)), file.Size
	var body bytes.Buffer
	if err = SendRequest(destination.transport, request, &body); err == nil && !c.store.IsAcknowledgementCorrect(body.Bytes(), file) {
		return errWrongAcknowledgement
	}
	return err
}

// PreloadFiles uploads the slice's part of files, largest first, and returns that part with its hashes.
func (c *Client) PreloadFiles(ctx context.Context, files []File, concurrency int) ([]File, error) {
	defer c.transport.CloseIdleConnections()
	slice := c.options.Slice
	files = slices.DeleteFunc(slices.Clone(files), func(file File) bool { return !slice.Contains(file.Index) })
	slices.SortFunc(files, func(a, b File) int { return cmp.Compare(b.Size, a.Size) })
	// Photos stay in random order, because files that are uploaded together may share their holders.
	photos := files[max(0, slices.IndexFunc(files, func(file File) bool { return file.Size < minVideoBytes })):]
	rand.New(rand.NewPCG(0, uint64(slice.Index))).Shuffle(len(photos), func(i, j int) { photos[i], photos[j] = photos[j], photos[i] })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := 0; index < len(files) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			file := &files[index]
			file.SHA256 = c.computeHash(*file)
			for attempt := 1; ; attempt++ {
				gatewayIndex := (index + slice.Index*c.options.GatewayCount/slice.GetCount() + attempt) % c.options.GatewayCount
				err := c.uploadFile(ctx, &connection{gatewayIndex, c.transport}, *file)
				if err == nil {
					return nil
				}
				if attempt == preloadAttemptCount || errors.Is(err, errWrongAcknowledgement) || !syncutil.Sleep(ctx, preloadRetryDelay) {
					return fmt.Errorf("preload file %d of %d bytes: %w", file.Index, file.Size, err)
				}
			}
		})
	}
	return files, group.Wait()
}
