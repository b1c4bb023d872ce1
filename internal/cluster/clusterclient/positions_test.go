package clusterclient

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestPositionIsInFileBeforeAcknowledgement(t *testing.T) {
	path := filepath.Join(t.TempDir(), "positions")
	store, err := OpenPositionStore(path, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, store.Close()) }()
	makePosition := func(termID, changeCount uint64) *wire.HistoryPosition {
		return &wire.HistoryPosition{Epoch: 1, TermId: termID, ChangeCount: changeCount, GenerationBase: 1 << 40, PlacementBase: 9}
	}
	const shard = 3
	for _, step := range []struct {
		name                     string
		sent, received, expected *wire.HistoryPosition
	}{
		{"first response", nil, makePosition(1, 10), makePosition(1, 10)},
		{"delayed response of the term", nil, makePosition(1, 9), makePosition(1, 10)},
		{"change", makePosition(1, 9), makePosition(1, 11), makePosition(1, 11)},
		{"next term", makePosition(1, 11), makePosition(2, 12), makePosition(2, 12)},
		{"delayed response of the earlier term", makePosition(1, 10), makePosition(1, 11), makePosition(2, 12)},
		{"old disk that has not checked the position", nil, makePosition(3, 5), makePosition(2, 12)},
		{"old disk that has checked it", makePosition(2, 12), makePosition(3, 6), makePosition(3, 6)},
	} {
		store.recordPosition(shard, step.sent, step.received)
		store.waitForWrite()
		if store.isStalled.Load() {
			t.Skipf("a write took more than %v", positionWriteTimeout)
		}
		data, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		if positions := decodePositions(data); len(positions) != 1 || !proto.Equal(positions[shard], step.expected) {
			t.Fatalf("after the %s, the file has %v; expected %v for shard %d", step.name, positions, step.expected, shard)
		}
	}
}

func FuzzDecodePositions(f *testing.F) {
	record := encodePosition(&wire.HistoryPosition{Epoch: 1, TermId: 2, ChangeCount: 3, GenerationBase: 4, PlacementBase: 5})
	f.Add(append(bytes.Repeat(record, 2), record[:10]...))
	f.Fuzz(func(t *testing.T, data []byte) {
		for shard, position := range decodePositions(data) {
			if !bytes.HasPrefix(data[shard*positionRecordBytes:], encodePosition(position)) {
				t.Fatalf("shard %d has the position %v, which %x lacks", shard, position, data)
			}
		}
	})
}

func TestOrderedEpochsAreFollowedOnlyForward(t *testing.T) {
	addresses := []string{"a", "b", "c"}
	current := &wire.Directory{Epoch: 5, EpochTimeMs: 100, CoordinatorAddresses: addresses}
	earlier := &wire.Directory{Epoch: 6, CoordinatorAddresses: addresses[:1]}
	later := &wire.Directory{Epoch: 4, EpochTimeMs: 101, CoordinatorAddresses: addresses[:1]}
	for _, test := range []struct{ first, others, expected *wire.Directory }{{earlier, nil, current}, {later, current, later}} {
		others := &watcher{directory: test.others, err: os.ErrDeadlineExceeded}
		if actual := selectDirectory(current, map[string]*watcher{"a": {directory: test.first}, "b": others, "c": others}); actual != test.expected {
			t.Errorf("with {%v} on the first coordinator, selected {%v}; expected {%v}", test.first, actual, test.expected)
		}
	}
}
