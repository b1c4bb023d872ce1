package gatewayd

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func openListener(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// startService runs serve until the returned function is called or the test ends.
func startService(t *testing.T, serve func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := serve(ctx); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); serving.Wait() }
	t.Cleanup(stop)
	return stop
}

// configureTLS gives config the certificate of package httptest, and returns a client that trusts it.
func configureTLS(t *testing.T, config *Config) *http.Client {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	config.TLSCertificateFile, config.TLSKeyFile = filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
	testutil.RequireNoError(t, errors.Join(err,
		os.WriteFile(config.TLSCertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600),
		os.WriteFile(config.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)))
	return server.Client()
}

func newFakeCoordinator(directory *atomic.Pointer[wire.Directory]) *link.Mux {
	mux := link.NewMux()
	wire.WatchDirectory.Handle(mux, func(context.Context, *wire.WatchDirectoryRequest) (*wire.Directory, error) {
		time.Sleep(10 * time.Millisecond)
		return directory.Load(), nil
	})
	wire.UpdateDirectory.Handle(mux, func(_ context.Context, request *wire.UpdateDirectoryRequest) (*wire.Directory, error) {
		updated := proto.CloneOf(directory.Load())
		if err := updated.ApplyIncarnationChanges(request); err != nil {
			return nil, err
		}
		updated.Version++
		directory.Store(updated)
		return updated, nil
	})
	wire.ReadDirectory.Handle(mux, func(context.Context, *wire.Empty) (*wire.Directory, error) { return directory.Load(), nil })
	wire.RenewFileLeases.Handle(mux, func(_ context.Context, request *wire.RenewLeasesRequest) (*wire.RenewLeasesResponse, error) {
		time.Sleep(10 * time.Millisecond)
		response := &wire.RenewLeasesResponse{StartOffsetsNs: make([]int64, len(request.CursorIds))}
		for shard := range request.CursorIds {
			response.RenewedShards = append(response.RenewedShards, uint32(shard))
			response.Updates = append(response.Updates, &wire.LeaseUpdate{Shard: uint32(shard), CursorId: 1})
		}
		return response, nil
	})
	wire.ListDeadCopies.Handle(mux, func(context.Context, *wire.ListDeadCopiesRequest) (*wire.ListDeadCopiesResponse, error) {
		return &wire.ListDeadCopiesResponse{}, nil
	})
	return mux
}

func TestGatewayRegistersAndRecordsItsStop(t *testing.T) {
	coordinatorListener, linkListener, httpListener := openListener(t), openListener(t), openListener(t)
	clusterFile := &identity.ClusterFile{Key: crypt.Key{1}, CoordinatorAddresses: []string{coordinatorListener.Addr().String()}}
	settings := wire.NewDefaultSettings()
	settings.HeartbeatIntervalMs = 50
	initial, err := wire.NewDirectory(clusterFile.CoordinatorAddresses, settings, &wire.Credential{AccessKey: "KEY"})
	testutil.RequireNoError(t, err)
	var directory atomic.Pointer[wire.Directory]
	directory.Store(initial)
	mux := newFakeCoordinator(&directory)
	stopCoordinator := startService(t, func(ctx context.Context) error {
		return link.Serve(ctx, coordinatorListener, identity.NewAuthority(clusterFile.Key).NewServerTLS(),
			func(tls.ConnectionState) (link.Options, error) { return link.Options{Handler: mux}, nil })
	})

	config := Config{DataDirectory: t.TempDir(), LinkAddress: linkListener.Addr().String(), HTTPAddress: httpListener.Addr().String(), Cluster: clusterFile}
	httpClient := configureTLS(t, &config)
	if Run(t.Context(), config) == nil {
		t.Fatal("Run succeeded on ports that are in use")
	}
	testutil.RequireNoError(t, errors.Join(linkListener.Close(), httpListener.Close()))
	isReady := func() bool {
		response, err := httpClient.Get("https://" + config.HTTPAddress + "/healthz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	runGateway := func(ctx context.Context) error { return Run(ctx, config) }
	stopGateway := startService(t, runGateway)
	testutil.WaitUntil(t, "the gateway is registered and ready", func() bool { return len(directory.Load().GatewayAddresses) == 1 && isReady() })
	if address := directory.Load().GatewayAddresses[0]; address != config.LinkAddress {
		t.Errorf("registered address is %s; expected %s", address, config.LinkAddress)
	}
	stopGateway()
	if !directory.Load().IsGatewayStopped(config.LinkAddress) {
		t.Error("the gateway recorded no stop")
	}
	stopCoordinator()
	config.TrustDisk = true
	startService(t, runGateway)
	testutil.WaitUntil(t, "the gateway is ready with its cached directory", isReady)
}
