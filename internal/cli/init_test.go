package cli

import (
	"context"
	"crypto/tls"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const testGatewayAddress = "127.0.0.1:7402"

// serveFakeCoordinator accepts a bootstrap, and then reports one registered gateway.
func serveFakeCoordinator(t *testing.T, listener net.Listener, authority *identity.Authority) *atomic.Pointer[wire.Directory] {
	var directory atomic.Pointer[wire.Directory]
	mux := link.NewMux()
	wire.HandleProgramVersion(mux)
	wire.GetCoordinatorStatus.Handle(mux, func(context.Context, *wire.Empty) (*wire.CoordinatorStatus, error) {
		return &wire.CoordinatorStatus{}, nil
	})
	wire.Bootstrap.Handle(mux, func(_ context.Context, request *wire.BootstrapRequest) (*wire.Empty, error) {
		request.Directory.GatewayAddresses = []string{testGatewayAddress}
		directory.Store(request.Directory)
		return &wire.Empty{}, nil
	})
	wire.WatchDirectory.Handle(mux, func(_ context.Context, request *wire.WatchDirectoryRequest) (*wire.Directory, error) {
		if directory.Load() == nil || request.Version > 0 {
			return nil, link.Errorf(link.CodeUnavailable, "no newer directory")
		}
		return directory.Load(), nil
	})
	wire.UpdateDirectory.Handle(mux, func(context.Context, *wire.UpdateDirectoryRequest) (*wire.Directory, error) {
		return directory.Load(), nil
	})
	wire.RecordInvitations.Handle(mux, func(context.Context, *wire.RecordInvitationsRequest) (*wire.Empty, error) { return nil, nil })
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = link.Serve(t.Context(), listener, authority.NewServerTLS(), func(tls.ConnectionState) (link.Options, error) {
			return link.Options{Handler: mux}, nil
		})
	})
	return &directory
}

func TestInitResumesAndRunsOnce(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	path := filepath.Join(t.TempDir(), "cluster-file.json")
	runCommand(t, cliutil.ExitUnavailable, "init", "--cluster-file", path, "--coordinators", listener.Addr().String(), "--timeout", "50ms")
	clusterFile, err := identity.LoadClusterFile(path)
	if err != nil || clusterFile.Initialized {
		t.Fatalf("loading the cluster file after a timeout returned %v; expected an uninitialized file", err)
	}
	authority := identity.NewAuthority(clusterFile.Key)
	directory := serveFakeCoordinator(t, listener, authority)

	result := decodeObject(t, runCommand(t, cliutil.ExitSuccess, "init", "--cluster-file", path, "--target", "5", "--json"))
	if stored := directory.Load(); result["token"] != authority.DeriveToken(stored.Credentials[0].AccessKey) || stored.Settings.Target != 5 {
		t.Errorf("init printed %v for directory %v", result, stored)
	}
	if auth.AllowsPurge(directory.Load().Credentials[0]) {
		t.Error("the first credential may purge; expected that only in a trial cluster")
	}
	runCommand(t, cliutil.ExitConflict, "init", "--cluster-file", path)

	invitation, err := authority.VerifyInvitation(runCommand(t, cliutil.ExitSuccess, "invite", "--cluster-file", path, "--name", "ada"))
	if err != nil || invitation.PeerName != "ada" || !slices.Equal(invitation.GatewayAddresses, []string{testGatewayAddress}) {
		t.Errorf("invitation is %+v, %v", invitation, err)
	}
}
