package names

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestSweepPinsFileOfLostNameBeforeItRemovesReference(t *testing.T) {
	lossTime := time.Now().Add(-2 * time.Hour)
	lost := &wire.FileReference{FileId: []byte("lost"), Reference: wire.NewReference(0, lossTime.Add(-time.Minute))}
	leaked := &wire.FileReference{FileId: []byte("leaked"), Reference: wire.NewReference(0, lossTime.Add(time.Minute))}
	var calls []string
	mux := link.NewMux()
	wire.ScanNames.Handle(mux, func(context.Context, *wire.ScanNamesRequest) (*wire.ScanNamesResponse, error) {
		if len(calls) > 0 {
			return &wire.ScanNamesResponse{}, nil
		}
		first, firstErr := proto.Marshal(lost)
		second, secondErr := proto.Marshal(leaked)
		return &wire.ScanNamesResponse{Values: [][]byte{first, second}}, errors.Join(firstErr, secondErr)
	})
	wire.GetRecoveryStatus.Handle(mux, func(context.Context, *wire.ShardRequest) (*wire.RecoveryStatus, error) {
		return &wire.RecoveryStatus{History: &wire.ShardHistory{RollbackTimeMs: lossTime.UnixMilli()}}, nil
	})
	wire.PinFiles.Handle(mux, func(_ context.Context, request *wire.PinFilesRequest) (*wire.Empty, error) {
		calls = append(calls, fmt.Sprintf("pin %s", request.FileIds))
		return &wire.Empty{}, nil
	})
	wire.ApplyName.Handle(mux, func(_ context.Context, request *wire.ApplyNameRequest) (*wire.NameResult, error) {
		if removed := request.Command.GetSettleReferences().GetRemoved(); len(removed) > 0 {
			calls = append(calls, fmt.Sprint("remove ", len(removed)))
		}
		return &wire.NameResult{References: request.Command.GetAbortReferences().GetReferences()}, nil
	})
	only := &shard{leader: mux}
	store := &Store{config: Config{Cluster: &mockCluster{}}}
	store.shards.Store(&[]*shard{only})
	err := store.removeLeakedReferences(t.Context(), only, time.Now())
	if expected := []string{"pin [lost]", "remove 2"}; err != nil || !slices.Equal(calls, expected) {
		t.Errorf("the sweep made the calls %q, with error %v; expected %q", calls, err, expected)
	}
}
