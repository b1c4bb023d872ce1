package gatewayd

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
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

// Nothing is deleted, so the tombstone file has only its header and the load marks.
func TestRemovedGatewayInvalidatesTombstonesBeforeItRegisters(t *testing.T) {
	coordinatorListener, linkListener, httpListener := openListener(t), openListener(t), openListener(t)
	clusterFile := &identity.ClusterFile{Key: crypt.Key{1}, CoordinatorAddresses: []string{coordinatorListener.Addr().String()}}
	initial, err := wire.NewDirectory(clusterFile.CoordinatorAddresses, wire.NewDefaultSettings(), &wire.Credential{AccessKey: "KEY"})
	testutil.RequireNoError(t, err)
	config := Config{DataDirectory: t.TempDir(), LinkAddress: linkListener.Addr().String(), HTTPAddress: httpListener.Addr().String(), Cluster: clusterFile}
	initial.GatewayAddresses, initial.Settings.HeartbeatIntervalMs = []string{config.LinkAddress}, 50
	var directory atomic.Pointer[wire.Directory]
	directory.Store(initial)
	mux := newFakeCoordinator(&directory)
	var hasNoMajority atomic.Bool
	wire.ListDeadCopies.Handle(mux, func(context.Context, *wire.ListDeadCopiesRequest) (*wire.ListDeadCopiesResponse, error) {
		if hasNoMajority.Load() {
			return nil, link.Errorf(link.CodeUnavailable, "the shard has no majority")
		}
		return &wire.ListDeadCopiesResponse{}, nil
	})
	wire.WatchDeletes.Handle(mux, func(context.Context, *wire.WatchDeletesRequest) (*wire.WatchDeletesResponse, error) {
		return &wire.WatchDeletesResponse{}, nil
	})
	startService(t, func(ctx context.Context) error {
		return link.Serve(ctx, coordinatorListener, identity.NewAuthority(clusterFile.Key).NewServerTLS(),
			func(tls.ConnectionState) (link.Options, error) { return link.Options{Handler: mux}, nil })
	})
	testutil.RequireNoError(t, errors.Join(linkListener.Close(), httpListener.Close()))
	runGateway := func(ctx context.Context) error { return Run(ctx, config) }
	stopGateway := startService(t, runGateway)
	countLoadMarks := func() int64 {
		data, err := os.ReadFile(filepath.Join(config.DataDirectory, "tombstones"))
		if errors.Is(err, fs.ErrNotExist) {
			return 0
		}
		testutil.RequireNoError(t, err)
		return int64(bytes.Count(data, []byte("holdfast tombstone load mark")))
	}
	testutil.WaitUntil(t, "every shard has a load mark", func() bool { return countLoadMarks() == int64(initial.Settings.ShardCount) })

	stopGateway()
	hasNoMajority.Store(true)
	config.PublicRead = true
	startService(t, runGateway)
	testutil.WaitUntil(t, "the restarted gateway is ready", func() bool { return getHealthStatus(config) == http.StatusOK })
	if count := countLoadMarks(); count != int64(initial.Settings.ShardCount) {
		t.Fatalf("a registered gateway has %d load marks after its start; expected %d", count, initial.Settings.ShardCount)
	}

	removed := proto.CloneOf(initial)
	removed.Version, removed.GatewayAddresses = initial.Version+1, nil
	directory.Store(removed)
	testutil.WaitUntil(t, "the gateway is registered again", func() bool { return len(directory.Load().GatewayAddresses) == 1 })
	if countLoadMarks() > 0 {
		t.Error("the gateway registered again with valid tombstones")
	}
}

// getHealthStatus returns the status of /healthz, or zero if the request fails.
func getHealthStatus(config Config) int {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + config.HTTPAddress + "/healthz")
	if err != nil || response.Body.Close() != nil {
		return 0
	}
	return response.StatusCode
}

func TestReadinessAwaitsLoadMarks(t *testing.T) {
	coordinatorListener, linkListener, httpListener := openListener(t), openListener(t), openListener(t)
	clusterFile := &identity.ClusterFile{Key: crypt.Key{1}, CoordinatorAddresses: []string{coordinatorListener.Addr().String()}}
	initial, err := wire.NewDirectory(clusterFile.CoordinatorAddresses, wire.NewDefaultSettings(), &wire.Credential{AccessKey: "KEY"})
	testutil.RequireNoError(t, err)
	config := Config{DataDirectory: t.TempDir(), LinkAddress: linkListener.Addr().String(), HTTPAddress: httpListener.Addr().String(), Cluster: clusterFile, PublicRead: true}
	initial.GatewayAddresses, initial.Settings.HeartbeatIntervalMs = []string{config.LinkAddress}, 50
	var directory atomic.Pointer[wire.Directory]
	directory.Store(initial)
	mux := newFakeCoordinator(&directory)
	// No shard is loaded, so only the timeout ends the wait.
	wire.ListDeadCopies.Handle(mux, func(context.Context, *wire.ListDeadCopiesRequest) (*wire.ListDeadCopiesResponse, error) {
		return nil, link.Errorf(link.CodeUnavailable, "the shard has no majority")
	})
	startService(t, func(ctx context.Context) error {
		return link.Serve(ctx, coordinatorListener, identity.NewAuthority(clusterFile.Key).NewServerTLS(),
			func(tls.ConnectionState) (link.Options, error) { return link.Options{Handler: mux}, nil })
	})
	testutil.RequireNoError(t, errors.Join(linkListener.Close(), httpListener.Close()))
	startTime := time.Now()
	startService(t, func(ctx context.Context) error { return Run(ctx, config) })
	testutil.WaitUntil(t, "the gateway is ready", func() bool { return getHealthStatus(config) == http.StatusOK })
	if elapsed := time.Since(startTime); elapsed < tombstoneLoadTimeout {
		t.Errorf("/healthz answered 200 without load marks after %v; expected at least %v", elapsed, tombstoneLoadTimeout)
	}
}
