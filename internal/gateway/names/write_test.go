package names

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestLongUploadReleasesItsFirstReference(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux, commands := link.NewMux(), make(chan *wire.NameCommand, 2)
		wire.ApplyName.Handle(mux, func(_ context.Context, request *wire.ApplyNameRequest) (*wire.NameResult, error) {
			commands <- request.Command
			return &wire.NameResult{}, nil
		})
		store := startStore(t, &mockCluster{shard: mux})
		shards, err := store.listShards(t.Context())
		testutil.RequireNoError(t, err)
		first := wire.NewReference(0, time.Now().Add(-wire.ReferenceTimeout*3/4))
		object := &Object{FileId: make([]byte, 32), Reference: first}
		testutil.RequireNoError(t, store.replaceOldReference(t.Context(), shards[0], object))
		if synctest.Wait(); len(commands) != 2 {
			t.Fatalf("the shard got %d commands; expected 2", len(commands))
		}
		added, cancelled := (<-commands).GetAddReference().GetReference(), (<-commands).GetCancelChange().GetReference()
		if !slices.Equal(added, object.Reference) || slices.Equal(added, first) || !slices.Equal(cancelled, first) {
			t.Errorf("%x was added and %x cancelled; expected a new reference, and then %x", added, cancelled, first)
		}
	})
}
