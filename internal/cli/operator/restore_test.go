package operator

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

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
	if err := session.checkCoordinators(t.Context(), directory, time.Minute, true); link.GetCode(err) != link.CodeConflict {
		t.Fatalf("checkCoordinators returned %v; expected a conflict of versions", err)
	}
}

func TestEpochTimeExceedsThatOfLaterClockByAnHour(t *testing.T) {
	settings, addresses := wire.NewDefaultSettings(), []string{"127.0.0.1:1"}
	settings.ReplicaCount = 1
	original, err := wire.NewDirectory(addresses, settings, nil)
	testutil.RequireNoError(t, err)
	replaced := proto.CloneOf(original)
	replaced.BeginEpoch(original.Epoch+1, time.Now().Add(time.Hour).UnixMilli())
	for source, stored := range map[string]*wire.Directory{"the backup": replaced, "a gateway": original} {
		a := &lossAcceptance{stateQuery: &stateQuery{}}
		a.Coordinators, a.EditSettings = addresses, func(*wire.Settings) error { return nil }
		if stored == original {
			a.stateQuery.gatewayDirectories = []*wire.Directory{replaced, replaced}
		}
		directory, err := a.makeEpochDirectory(stored)
		testutil.RequireNoError(t, err)
		if expected := replaced.EpochTimeMs + time.Hour.Milliseconds(); directory.EpochTimeMs != expected {
			t.Errorf("with the replaced epoch in %s, epoch_time_ms is %d; expected %d", source, directory.EpochTimeMs, expected)
		}
	}
}

func TestRestoreWaitsForLeaderBeyondCallTimeout(t *testing.T) {
	key, mux, coordinator := crypt.Key{1}, link.NewMux(), livenesstest.NewProxy(t)
	var statusCount atomic.Int64
	wire.RestoreGroup.Handle(mux, func(_ context.Context, request *wire.RestoreGroupRequest) (*wire.Empty, error) {
		if request.GroupId != wire.RootGroup {
			return nil, link.Errorf(link.CodeUnavailable, "no read quorum")
		}
		return &wire.Empty{}, nil
	})
	wire.GetConfirmedStatus.Handle(mux, func(context.Context, *wire.Empty) (*wire.CoordinatorStatus, error) {
		return &wire.CoordinatorStatus{Replicas: []*wire.ReplicaStatus{{IsLeader: statusCount.Add(1) > 2}}}, nil
	})
	coordinator.ServeHandler(t, identity.NewAuthority(key), mux)

	settings, addresses := wire.NewDefaultSettings(), []string{coordinator.GetAddress()}
	settings.ReplicaCount = 1
	directory, err := wire.NewDirectory(addresses, settings, nil)
	testutil.RequireNoError(t, err)
	session := NewSession(&identity.ClusterFile{Key: key, CoordinatorAddresses: addresses}, time.Nanosecond, slog.New(slog.DiscardHandler))
	defer session.Close()
	testutil.RequireNoError(t, session.restoreGroup(t.Context(), &stateQuery{}, directory, wire.RootGroup, time.Minute))
	if err := session.restoreGroup(t.Context(), &stateQuery{}, directory, 1, time.Minute); err == nil || !strings.HasPrefix(err.Error(), "after 1ns") {
		t.Errorf("the refused restore returned %v; expected an error after the session's timeout", err)
	}
}
