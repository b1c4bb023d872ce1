package clusterclient

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var waitUntil = livenesstest.WaitUntil

type testCluster struct {
	t            testing.TB
	ctx          context.Context
	authority    *identity.Authority
	pool         *link.Pool
	addresses    []string
	settings     *wire.Settings
	coordinators []*mockCoordinator
	// leader leads every group; nil during an election.
	leader atomic.Pointer[mockCoordinator]
}

// mockCoordinator answers RenewUpload at once, and DeleteFile after release is closed, when it is the leader.
type mockCoordinator struct {
	*livenesstest.Proxy
	cluster     *testCluster
	mux         *link.Mux
	stop        func()
	directory   atomic.Pointer[wire.Directory]
	release     chan struct{}
	callCount   atomic.Int64
	deleteCount atomic.Int64
}

func startCluster(t testing.TB, coordinatorCount int, replicaCount uint32) *testCluster {
	c := &testCluster{
		t: t, ctx: livenesstest.NewContext(t), authority: identity.NewAuthority(crypt.Key{1}), settings: wire.NewDefaultSettings(),
	}
	c.settings.ReplicaCount = replicaCount
	c.pool = livenesstest.NewPool(t, c.authority)
	for range coordinatorCount {
		m := &mockCoordinator{Proxy: livenesstest.NewProxy(t), cluster: c, mux: link.NewMux(), release: make(chan struct{})}
		wire.WatchDirectory.Handle(m.mux, m.watchDirectory)
		wire.HandleProgramVersion(m.mux)
		wire.GetCoordinatorStatus.Handle(m.mux, func(context.Context, *wire.Empty) (*wire.CoordinatorStatus, error) {
			return &wire.CoordinatorStatus{}, nil
		})
		wire.Bootstrap.Handle(m.mux, m.bootstrap)
		wire.UpdateDirectory.Handle(m.mux, m.updateDirectory)
		wire.DeleteFile.Handle(m.mux, m.deleteFile)
		wire.RenewUpload.Handle(m.mux, func(context.Context, *wire.GenerationRequest) (*wire.Empty, error) {
			return nil, m.checkLeadership()
		})
		m.start()
		c.coordinators, c.addresses = append(c.coordinators, m), append(c.addresses, m.GetAddress())
	}
	c.leader.Store(c.coordinators[0])
	return c
}

func (m *mockCoordinator) start() { m.stop = m.ServeHandler(m.cluster.t, m.cluster.authority, m.mux) }

func (m *mockCoordinator) checkLeadership() error {
	m.callCount.Add(1)
	switch leader := m.cluster.leader.Load(); leader {
	case m:
		return nil
	case nil:
		return &link.Error{Code: link.CodeNotLeader}
	default:
		return &link.Error{Code: link.CodeNotLeader, Redirect: leader.GetAddress()}
	}
}

func (m *mockCoordinator) deleteFile(ctx context.Context, _ *wire.DeleteFileRequest) (*wire.DeleteFileResponse, error) {
	if err := m.checkLeadership(); err != nil {
		return nil, err
	}
	m.deleteCount.Add(1)
	select {
	case <-m.release:
		return nil, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (m *mockCoordinator) watchDirectory(ctx context.Context, request *wire.WatchDirectoryRequest) (*wire.Directory, error) {
	for {
		directory := m.directory.Load()
		if directory == nil {
			return nil, link.Errorf(link.CodeUnavailable, "not initialized")
		}
		if directory.Epoch != request.Epoch || directory.Version != request.Version || !syncutil.Sleep(ctx, 5*time.Millisecond) {
			return directory, nil
		}
	}
}

func (m *mockCoordinator) bootstrap(_ context.Context, request *wire.BootstrapRequest) (*wire.Empty, error) {
	if existing := m.directory.Load(); existing != nil && existing.Epoch != request.Directory.Epoch {
		return nil, link.Errorf(link.CodeConflict, "another epoch")
	}
	if !request.DryRun {
		m.directory.CompareAndSwap(nil, request.Directory)
	}
	return nil, nil
}

func (m *mockCoordinator) updateDirectory(_ context.Context, request *wire.UpdateDirectoryRequest) (*wire.Directory, error) {
	if err := m.checkLeadership(); err != nil {
		return nil, err
	}
	directory := proto.CloneOf(m.directory.Load())
	if request.ExpectedVersion != directory.Version {
		return directory, nil
	}
	directory.Version++
	directory.Credentials = append(directory.Credentials, request.AddCredential)
	m.cluster.setDirectory(directory)
	return directory, nil
}

func (c *testCluster) makeDirectory(epoch uint32, version uint64) *wire.Directory {
	directory, err := wire.NewDirectory(c.addresses, c.settings, &wire.Credential{AccessKey: "first"})
	expectCode(c.t, err, link.CodeOK)
	directory.Epoch, directory.Version = epoch, version
	return directory
}

func (c *testCluster) setDirectory(directory *wire.Directory) {
	for _, m := range c.coordinators {
		m.directory.Store(directory)
	}
}

func (c *testCluster) newClient(options Options) *Client {
	options.Pool, options.Logger = c.pool, slog.New(slog.DiscardHandler)
	client := New(options)
	c.t.Cleanup(client.Close)
	return client
}

// connectClient initializes the coordinators and returns a client that has their directory.
func (c *testCluster) connectClient() *Client {
	c.setDirectory(c.makeDirectory(1, 1))
	client := c.newClient(Options{CoordinatorAddresses: c.addresses[:1]})
	_, err := client.WaitForDirectory(c.ctx)
	expectCode(c.t, err, link.CodeOK)
	return client
}

func (c *testCluster) callLeader(client *Client) error {
	_, err := wire.RenewUpload.Call(c.ctx, client.GetLeader(wire.RootGroup), &wire.GenerationRequest{})
	return err
}

// startDelete returns a function that waits for the result of a DeleteFile call.
func (c *testCluster) startDelete(client *Client) (wait func() error) {
	var err error
	var waitGroup sync.WaitGroup
	waitGroup.Go(func() {
		_, err = wire.DeleteFile.Call(c.ctx, client.GetLeader(wire.RootGroup), &wire.DeleteFileRequest{})
	})
	return func() error {
		waitGroup.Wait()
		return err
	}
}

func expectCode(t testing.TB, err error, expected link.Code) {
	t.Helper()
	if code := link.GetCode(err); code != expected {
		t.Fatalf("code is %v (%v); expected %v", code, err, expected)
	}
}
