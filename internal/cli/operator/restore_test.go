package operator

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRestoreRefusesOlderCoordinator(t *testing.T) {
	key, mux, coordinator := crypt.Key{1}, link.NewMux(), livenesstest.NewProxy(t)
	wire.GetCoordinatorStatus.Handle(mux, func(context.Context, *wire.Empty) (*wire.CoordinatorStatus, error) {
		return &wire.CoordinatorStatus{}, nil
	})
	wire.GetProgramVersion.Handle(mux, func(context.Context, *wire.Empty) (*wire.ProgramVersion, error) {
		return &wire.ProgramVersion{CatalogVersion: wire.CurrentCatalogVersion - 1}, nil
	})
	wire.Bootstrap.Handle(mux, func(context.Context, *wire.BootstrapRequest) (*wire.Empty, error) { return &wire.Empty{}, nil })
	coordinator.ServeHandler(t, identity.NewAuthority(key), mux)

	settings, addresses := wire.NewDefaultSettings(), []string{coordinator.GetAddress()}
	settings.ReplicaCount = 1
	directory, err := wire.NewDirectory(addresses, settings, nil)
	testutil.RequireNoError(t, err)
	session := NewSession(&identity.ClusterFile{Key: key, CoordinatorAddresses: addresses}, time.Minute, slog.New(slog.DiscardHandler))
	defer session.Close()
	if err := session.Restore(t.Context(), directory, nil, time.Minute); link.GetCode(err) != link.CodeConflict {
		t.Fatalf("Restore returned %v; expected a conflict of versions", err)
	}
}
