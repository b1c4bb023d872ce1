package operator

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/identity"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/testutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// exportThroughFollower exports every group of a mock leader, which its mock follower always reaches.
func exportThroughFollower(t *testing.T, isLeaderReachable bool) error {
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
	wire.ReadExport.Handle(leaderMux, func(context.Context, *wire.ReadExportRequest) (*wire.StateChunk, error) {
		return &wire.StateChunk{Last: true}, nil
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
	return session.exportGroups(t.Context(), len(directory.Groups), func(*wire.StateChunk) error { return nil })
}

func TestBackupReachesLeaderThatItCannotDial(t *testing.T) {
	testutil.RequireNoError(t, exportThroughFollower(t, true))
	symptom := exportThroughFollower(t, false)
	if symptom != nil && !strings.HasPrefix(symptom.Error(), "release group ") && !strings.HasPrefix(symptom.Error(), "read group ") {
		t.Fatalf("the export failed before its views were fixed: %v", symptom)
	}
	testutil.ExpectFailure(t, "backup fails if it cannot dial a leader", symptom)
}
