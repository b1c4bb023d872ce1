package peer

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestIdlePeerKeepsPositionsInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		store, err := pack.Open(directory, pack.Options{Logger: slog.New(slog.DiscardHandler)})
		testutil.RequireNoError(t, errors.Join(err, new(Settings).save(directory)))
		defer store.Close()
		d := &daemon{directory: directory, store: store}
		storePosition := func(position, expectedOnDisk string) {
			t.Helper()
			_, storeErr := d.handleStorePosition(t.Context(), &wire.PeerPosition{RecordIndex: 3, Sealed: []byte(position)})
			served, servedErr := d.handleReadPosition(t.Context(), &wire.PeerPosition{RecordIndex: 3})
			saved, savedErr := (&daemon{directory: directory}).handleReadPosition(t.Context(), &wire.PeerPosition{RecordIndex: 3})
			if testutil.RequireNoError(t, errors.Join(storeErr, servedErr, savedErr)); string(served.Sealed) != position || string(saved.Sealed) != expectedOnDisk {
				t.Fatalf("the peer serves %q, and its disk has %q; expected %q and %q", served.Sealed, saved.Sealed, position, expectedOnDisk)
			}
		}
		storePosition("first", "first")
		storePosition("active", "active")
		time.Sleep(time.Hour)
		storePosition("idle", "active")
		time.Sleep(maxUnsavedTime)
		storePosition("overdue", "overdue")
	})
}
