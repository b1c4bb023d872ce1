package operator

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestBackupUsesOnlyViewsThatEveryShardWithheldItsAnswersFor(t *testing.T) {
	const groupCount = 4
	key, mux, coordinator := crypt.Key{1}, link.NewMux(), livenesstest.NewProxy(t)
	settings, addresses := wire.NewDefaultSettings(), []string{coordinator.GetAddress()}
	settings.ReplicaCount, settings.ShardCount = 1, groupCount-1
	directory, err := wire.NewDirectory(addresses, settings, nil)
	testutil.RequireNoError(t, err)
	wire.WatchDirectory.Handle(mux, func(ctx context.Context, request *wire.WatchDirectoryRequest) (*wire.Directory, error) {
		if request.Version == directory.Version {
			<-ctx.Done()
		}
		return directory, nil
	})
	wire.GetNames.Handle(mux, func(context.Context, *wire.GetNamesRequest) (*wire.GetNamesResponse, error) {
		return &wire.GetNamesResponse{}, nil
	})
	var exportCount atomic.Uint64
	wire.BeginExport.Handle(mux, func(_ context.Context, request *wire.BeginExportRequest) (*wire.BeginExportResponse, error) {
		return &wire.BeginExportResponse{Address: addresses[0], ExportId: exportCount.Add(1), WithholdsAnswers: request.WithholdsAnswers}, nil
	})
	wire.ReleaseExport.Handle(mux, func(_ context.Context, request *wire.ReadExportRequest) (*wire.Empty, error) {
		if count := exportCount.Load(); count%groupCount != 0 {
			t.Errorf("group %d was released after %d views", request.GroupId, count)
		}
		if request.GroupId == groupCount-1 && request.ExportId <= groupCount {
			return nil, link.Errorf(link.CodeAborted, "the group has had an election")
		}
		return &wire.Empty{}, nil
	})
	coordinator.ServeHandler(t, identity.NewAuthority(key), mux)

	session := NewSession(&identity.ClusterFile{Key: key, CoordinatorAddresses: addresses}, time.Minute, slog.New(slog.DiscardHandler))
	defer session.Close()
	_, err = session.GetDirectory(t.Context())
	testutil.RequireNoError(t, err)
	exports, err := session.fixViews(t.Context(), groupCount)
	testutil.RequireNoError(t, err)
	for groupID, export := range exports {
		if export.ExportId <= groupCount || export.WithholdsAnswers != (groupID != wire.RootGroup) {
			t.Errorf("group %d has the export %v; expected one of the second attempt, withholding unless it is the root group", groupID, export)
		}
	}
}
