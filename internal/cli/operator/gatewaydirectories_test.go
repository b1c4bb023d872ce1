package operator

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"strings"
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

// One mock server is a coordinator that has yet to replay the gateway's registration, and that gateway after a restore.
func TestUpdateAsksGatewaysOfLeadersDirectory(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	key, addresses := crypt.Key{1}, []string{listener.Addr().String()}
	settings := wire.NewDefaultSettings()
	settings.ReplicaCount = 1
	lagging, err := wire.NewDirectory(addresses, settings, &wire.Credential{AccessKey: identity.NewAccessKey(), Name: "test"})
	testutil.RequireNoError(t, err)
	current := proto.CloneOf(lagging)
	current.Version, current.GatewayAddresses = lagging.Version+1, addresses

	mux, stopped := link.NewMux(), make(chan struct{})
	var isChanged atomic.Bool
	wire.WatchDirectory.Handle(mux, func(ctx context.Context, request *wire.WatchDirectoryRequest) (*wire.Directory, error) {
		if request.Version >= lagging.Version {
			<-ctx.Done()
		}
		return lagging, nil
	})
	wire.UpdateDirectory.Handle(mux, func(_ context.Context, request *wire.UpdateDirectoryRequest) (*wire.Directory, error) {
		isChanged.CompareAndSwap(false, request.RemoveAccessKey != "")
		return current, nil
	})
	wire.GetStoredDirectory.Handle(mux, func(context.Context, *wire.Empty) (*wire.Directory, error) {
		return &wire.Directory{Epoch: current.Epoch + 1, EpochTimeMs: current.EpochTimeMs + 1}, nil
	})
	go func() {
		defer close(stopped)
		_ = link.Serve(t.Context(), listener, identity.NewAuthority(key).NewServerTLS(), func(tls.ConnectionState) (link.Options, error) {
			return link.Options{Handler: mux}, nil
		})
	}()
	t.Cleanup(func() { <-stopped })

	session := NewSession(&identity.ClusterFile{Key: key, CoordinatorAddresses: addresses}, time.Minute, slog.New(slog.DiscardHandler))
	defer session.Close()
	// The coordinator is the gateway too, so its connection is open before the short query of the epoch.
	_, err = session.UpdateDirectory(t.Context(), &wire.UpdateDirectoryRequest{RemoveAccessKey: "key"})
	if err == nil || !strings.Contains(err.Error(), "which a restore replaced") || isChanged.Load() {
		t.Errorf("UpdateDirectory returned %v, and isChanged is %t; expected a refusal of the replaced epoch", err, isChanged.Load())
	}
}
