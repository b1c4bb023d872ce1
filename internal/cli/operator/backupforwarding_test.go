package operator

import (
	"context"
	"log/slog"
	"strings"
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

// exportThroughFollower exports every group of a mock leader, which its mock follower always reaches.
// Each export has two chunks, and ReadExport skips the first skippedChunkCount.
func exportThroughFollower(t *testing.T, isLeaderReachable bool, skippedChunkCount uint64) error {
	key, leader, follower := crypt.Key{1}, livenesstest.NewProxy(t), livenesstest.NewProxy(t)
	settings, addresses := wire.NewDefaultSettings(), []string{leader.GetAddress(), follower.GetAddress(), livenesstest.NewProxy(t).GetAddress()}
	settings.ReplicaCount, settings.ShardCount = 3, 1
	directory, err := wire.NewDirectory(addresses, settings, nil)
	testutil.RequireNoError(t, err)
	leaderMux, followerMux := link.NewMux(), link.NewMux()
	wire.WatchDirectory.Handle(leaderMux, func(ctx context.Context, request *wire.WatchDirectoryRequest) (*wire.Directory, error) {
		if request.Version == directory.Version {
			<-ctx.Done()
		}
		return directory, nil
	})
	wire.GetNames.Handle(leaderMux, func(context.Context, *wire.GetNamesRequest) (*wire.GetNamesResponse, error) {
		return &wire.GetNamesResponse{}, nil
	})
	wire.BeginExport.Handle(leaderMux, func(_ context.Context, request *wire.BeginExportRequest) (*wire.BeginExportResponse, error) {
		return &wire.BeginExportResponse{Address: leader.GetAddress(), ExportId: 1, WithholdsAnswers: request.WithholdsAnswers}, nil
	})
	wire.ReleaseExport.Handle(leaderMux, func(context.Context, *wire.ReadExportRequest) (*wire.Empty, error) {
		return &wire.Empty{}, nil
	})
	var readCounts [2]atomic.Uint64
	wire.ReadExport.Handle(leaderMux, func(_ context.Context, request *wire.ReadExportRequest) (*wire.StateChunk, error) {
		sequence := skippedChunkCount + readCounts[request.GroupId].Add(1) - 1
		return &wire.StateChunk{Sequence: sequence, Last: sequence == 1}, nil
	})
	wire.ForwardToLeader.HandleWithPayload(followerMux, func(ctx context.Context, request *wire.ForwardToLeaderRequest, payload []byte) (*wire.ForwardToLeaderResponse, []byte, error) {
		response, err := leaderMux.Call(ctx, link.Request{Method: uint16(request.Method), Header: request.Header, Payload: payload})
		return &wire.ForwardToLeaderResponse{Header: response.Header}, response.Payload, err
	})
	follower.ServeHandler(t, identity.NewAuthority(key), link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		switch request.Method {
		case wire.WatchDirectory.ID:
			return leaderMux.Call(ctx, request)
		case wire.ForwardToLeader.ID:
			return followerMux.Call(ctx, request)
		}
		return link.Response{}, &link.Error{Code: link.CodeNotLeader, Message: "this replica is a follower", Redirect: leader.GetAddress()}
	}))
	if isLeaderReachable {
		leader.ServeHandler(t, identity.NewAuthority(key), leaderMux)
	}

	session := NewSession(&identity.ClusterFile{Key: key, CoordinatorAddresses: addresses}, time.Minute, slog.New(slog.DiscardHandler))
	defer session.Close()
	_, err = session.GetDirectory(t.Context())
	testutil.RequireNoError(t, err)
	exports, err := session.fixViews(t.Context(), len(directory.Groups))
	testutil.RequireNoError(t, err)
	return session.exportGroups(t.Context(), exports, func(*wire.StateChunk) error { return nil })
}

func TestBackupReachesLeaderThatItCannotDial(t *testing.T) {
	testutil.RequireNoError(t, exportThroughFollower(t, true, 0))
	testutil.RequireNoError(t, exportThroughFollower(t, false, 0))
}

func TestBackupFailsIfRepeatedReadSkipsChunk(t *testing.T) {
	if err := exportThroughFollower(t, false, 1); err == nil || !strings.Contains(err.Error(), "chunk 0 was lost") {
		t.Fatalf("the export returned %v; expected the loss of chunk 0", err)
	}
}
