package httpapi

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/filebody"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpserver"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var (
	testAuthority = identity.NewAuthority(crypt.Key{1})
	writerToken   = testAuthority.DeriveToken("WRITER")
	readerToken   = testAuthority.DeriveToken("READER")
)

// memoryBackend stores files in a map. Its exported fields are set before the server starts.
type memoryBackend struct {
	// Err fails every operation.
	Err error
	// OnClose is called when the body of a read is closed.
	OnClose func()
	// AfterReceive is called between receiving and storing an upload.
	AfterReceive func(context.Context) error
	Shards       []*wire.ShardStatus
	files        sync.Map
}

type memoryBody struct {
	*bytes.Reader
	onClose func()
}

func (b memoryBody) Close() {
	if b.onClose != nil {
		b.onClose()
	}
}

func (b *memoryBackend) addFile(content []byte) (path string) {
	hash := sha256.Sum256(content)
	b.files.Store(hash, content)
	return fmt.Sprintf("%s/%x", filesPath, hash)
}

func (b *memoryBackend) findFile(hash [32]byte) ([]byte, error) {
	if b.Err != nil {
		return nil, b.Err
	}
	if content, ok := b.files.Load(hash); ok {
		return content.([]byte), nil
	}
	return nil, gateway.ErrNotFound
}

func (b *memoryBackend) Put(ctx context.Context, body io.Reader, _ int64, verify func([32]byte) error) (StoredFile, error) {
	content, err := io.ReadAll(body)
	if err != nil {
		return StoredFile{}, fmt.Errorf("%w: %w", gateway.ErrIncompleteBody, err)
	}
	if b.AfterReceive != nil {
		if err := b.AfterReceive(ctx); err != nil {
			return StoredFile{}, err
		}
	}
	hash := sha256.Sum256(content)
	if err := verify(hash); err != nil {
		return StoredFile{}, err
	}
	_, existed := b.files.Swap(hash, content)
	return StoredFile{hash, int64(len(content)), !existed}, b.Err
}

func (b *memoryBackend) Stat(_ context.Context, hash [32]byte) (int64, error) {
	content, err := b.findFile(hash)
	return int64(len(content)), err
}

func (b *memoryBackend) Read(_ context.Context, hash [32]byte, offset, length int64, isPlayer bool) (filebody.Part, error) {
	if isPlayer {
		length = min(length, 2<<20-offset%(1<<20))
	}
	content, err := b.findFile(hash)
	if err != nil {
		return filebody.Part{}, err
	}
	if content = content[offset:]; length >= 0 {
		content = content[:length]
	}
	return filebody.Part{Length: int64(len(content)), CacheHit: true, Body: memoryBody{bytes.NewReader(content), b.OnClose}}, nil
}

func (b *memoryBackend) Delete(_ context.Context, hash [32]byte) error {
	b.files.Delete(hash)
	return b.Err
}

func (b *memoryBackend) ListCopies(_ context.Context, hash [32]byte) (string, *wire.ListCopiesResponse, error) {
	_, err := b.findFile(hash)
	return "f1", &wire.ListCopiesResponse{Copies: []*wire.Copy{{PeerId: 10, PeerName: "peer-0", ChurnGroup: "g", State: "online"}}}, err
}

func (*memoryBackend) NewBackgroundWriter(_ context.Context, output io.Writer) io.Writer {
	return output
}

func (b *memoryBackend) ScrapeShardStatuses(ctx context.Context) ([]*wire.ShardStatus, error) {
	return b.GetShardStatuses(ctx)
}

func (b *memoryBackend) GetShardStatuses(context.Context) ([]*wire.ShardStatus, error) {
	return b.Shards, b.Err
}

func newTestHandler(config Config) *Handler {
	if config.Keyring == nil {
		config.Keyring = auth.NewKeyring(testAuthority)
		config.Keyring.SetDirectory(&wire.Directory{Credentials: []*wire.Credential{{AccessKey: "WRITER"}, {AccessKey: "READER", ReadOnly: true}}})
	}
	if config.CheckHealth == nil {
		config.CheckHealth = func() error { return nil }
	}
	config.Metrics, config.MaxFileBytes = prometheus.NewRegistry(), 64<<20
	return NewHandler(config)
}

type testServer struct {
	listener net.Listener
	url      string
	client   *http.Client
	t        *testing.T
}

func startServer(t *testing.T, config Config) testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	return startServerOn(t, listener, config)
}

func startServerOn(t *testing.T, listener net.Listener, config Config) testServer {
	server := httpserver.New(httpserver.Config{Handler: newTestHandler(config)})
	httpClient := &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return testutil.DialListener(ctx, listener) },
	}}
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		httpClient.CloseIdleConnections()
		testutil.RequireNoError(t, errors.Join(server.Shutdown(context.Background()), <-served))
	})
	return testServer{listener, "http://" + listener.Addr().String(), httpClient, t}
}

type testResponse struct {
	*http.Response
	body string
}

// send makes a request with the writer's token. Each header is "Name: value". It checks the format of any error.
func (s testServer) send(method, path, body string, expectedStatus int, headers ...string) testResponse {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.url+path, strings.NewReader(body))
	if err != nil {
		s.t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+writerToken)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	response, err := s.client.Do(request)
	if err != nil {
		s.t.Fatal(err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		s.t.Fatalf("%s %s %q returned %d %q, %v; expected status %d", method, path, headers, response.StatusCode, data, err, expectedStatus)
	}
	if expectedStatus >= 400 && method != http.MethodHead {
		var decoded client.Error
		if json.Unmarshal(data, &decoded) != nil || decoded.Code == "" || decoded.Message == "" {
			s.t.Errorf("%s %s returned error body %q; expected JSON with code and message", method, path, data)
		}
	}
	return testResponse{response, string(data)}
}

func (s testServer) expectHeaders(response testResponse, headers ...string) {
	s.t.Helper()
	for _, header := range headers {
		name, expected, _ := strings.Cut(header, ": ")
		if actual := response.Header.Get(name); actual != expected {
			s.t.Errorf("%s is %q; expected %q", name, actual, expected)
		}
	}
}
