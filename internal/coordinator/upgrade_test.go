package coordinator

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// serveMock serves handler at address with the cluster's certificate, until the test ends.
func (c *testCluster) serveMock(address string, handler link.Caller) {
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", address)
	testutil.RequireNoError(c.t, err)
	config, result := identity.NewAuthority(c.configs[0].Cluster.Key).NewServerTLS(), make(chan error, 1)
	go func() {
		result <- link.Serve(c.t.Context(), listener, config, func(tls.ConnectionState) (link.Options, error) {
			return link.Options{Handler: handler}, nil
		})
	}()
	c.t.Cleanup(func() { testutil.RequireNoError(c.t, <-result) })
}

func TestCatalogVersionRisesWithLastCoordinatorAndExcludesOlderOnes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	learnerAddress, addedAddress := c.configs[1].ListenAddress, c.configs[1].MetricsAddress
	c.configs, c.settings.ShardCount = c.configs[:1], 1
	var questionCount atomic.Int64
	learner := link.NewMux()
	c.serveMock(learnerAddress, link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if request.Method == wire.GetProgramVersion.ID {
			questionCount.Add(1)
		}
		return learner.Call(ctx, request)
	}))
	c.serveMock(addedAddress, link.NewMux())
	c.start()
	leader := c.pool.Get(c.configs[0].ListenAddress)
	initial, err := wire.NewDirectory([]string{c.configs[0].ListenAddress}, c.settings, &wire.Credential{AccessKey: "KEY"})
	testutil.RequireNoError(t, err)
	initial.CatalogVersion, initial.Groups[wire.RootGroup].Learners = 0, []string{learnerAddress}
	testutil.WaitUntil(t, "the coordinator is initialized", func() bool {
		_, err := wire.Bootstrap.Call(t.Context(), leader, &wire.BootstrapRequest{Directory: initial})
		return err == nil
	})
	isRaised := func() bool {
		directory, err := wire.UpdateDirectory.Call(t.Context(), leader, &wire.UpdateDirectoryRequest{})
		testutil.RequireNoError(t, err)
		return directory.HasCatalogVersion(wire.CurrentCatalogVersion)
	}
	testutil.WaitUntil(t, "the leader repeats its question", func() bool { return questionCount.Load() >= 2 })
	if isRaised() {
		t.Fatal("the catalog version rose although a learner runs release 1")
	}
	wire.ListShardVersions.Handle(learner, func(context.Context, *wire.Empty) (*wire.ShardVersions, error) { return &wire.ShardVersions{}, nil })
	wire.HandleProgramVersion(learner)
	testutil.WaitUntil(t, "the catalog version rises", isRaised)
	if _, err := wire.UpdateDirectory.Call(t.Context(), leader, &wire.UpdateDirectoryRequest{AddCoordinator: addedAddress}); link.GetCode(err) != link.CodeConflict {
		t.Errorf("adding a coordinator of release 1 returned %v; expected a conflict", err)
	}
}
