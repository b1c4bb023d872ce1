package gatewayd

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/identity"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/testutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// No shard has a leader and nothing is deleted, so only an invalidation writes the tombstone file.
func TestRemovedGatewayInvalidatesTombstonesBeforeItRegisters(t *testing.T) {
	coordinatorListener, linkListener, httpListener := openListener(t), openListener(t), openListener(t)
	clusterFile := &identity.ClusterFile{Key: crypt.Key{1}, CoordinatorAddresses: []string{coordinatorListener.Addr().String()}}
	initial, err := wire.NewDirectory(clusterFile.CoordinatorAddresses, wire.NewDefaultSettings(), &wire.Credential{AccessKey: "KEY"})
	testutil.RequireNoError(t, err)
	config := Config{DataDirectory: t.TempDir(), LinkAddress: linkListener.Addr().String(), HTTPAddress: httpListener.Addr().String(), Cluster: clusterFile}
	initial.GatewayAddresses = []string{config.LinkAddress}
	var directory atomic.Pointer[wire.Directory]
	directory.Store(initial)
	mux := newFakeCoordinator(&directory)
	startService(t, func(ctx context.Context) error {
		return link.Serve(ctx, coordinatorListener, identity.NewAuthority(clusterFile.Key).NewServerTLS(),
			func(tls.ConnectionState) (link.Options, error) { return link.Options{Handler: mux}, nil })
	})
	testutil.RequireNoError(t, errors.Join(linkListener.Close(), httpListener.Close()))
	startService(t, func(ctx context.Context) error { return Run(ctx, config) })
	hasFile := func(name string) bool {
		_, err := os.Stat(filepath.Join(config.DataDirectory, name))
		return !errors.Is(err, fs.ErrNotExist)
	}
	testutil.WaitUntil(t, "the gateway has the directory", func() bool { return hasFile("directory") })
	if hasFile("tombstones") {
		t.Fatal("a registered gateway invalidated its tombstones")
	}

	removed := proto.CloneOf(initial)
	removed.Version, removed.GatewayAddresses = initial.Version+1, nil
	directory.Store(removed)
	testutil.WaitUntil(t, "the gateway is registered again", func() bool { return len(directory.Load().GatewayAddresses) == 1 })
	if !hasFile("tombstones") {
		t.Error("the gateway registered again with valid tombstones")
	}
}
