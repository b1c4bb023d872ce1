package peertable

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const day = 24 * time.Hour

// historyFixture records a generated trace as a root leader does: the changes every maxRecordInterval, and every peer
// once a day.
type historyFixture struct {
	t        testing.TB
	db       *pebble.DB
	root     *catalog.Root
	trace    *trace.Trace
	events   []trace.Event
	isOnline map[uint64]bool
	now      time.Duration
	path     string
}

func newHistoryFixture(t testing.TB, peerCount, dayCount int) *historyFixture {
	db, err := pebble.Open(t.TempDir(), &pebble.Options{MemTableSize: 16 << 20})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
	f := &historyFixture{
		t: t, db: db, root: catalog.NewRoot(), isOnline: map[uint64]bool{}, path: filepath.Join(t.TempDir(), "model"),
		trace: trace.Generate(trace.GenerateOptions{PeerCount: peerCount, Days: dayCount, Seed: 1}),
	}
	f.events = f.trace.ListEvents()
	batch := db.NewBatch()
	testutil.RequireNoError(t, catalog.SeedRoot(batch, &wire.Directory{Epoch: 1, Settings: wire.NewDefaultSettings()}))
	testutil.RequireNoError(t, batch.Commit(pebble.NoSync))
	testutil.RequireNoError(t, f.root.Load(db))
	return f
}

func (f *historyFixture) recordUntil(end time.Duration) {
	const origin = 20_000 * day
	var observations []*wire.Observation
	for ; f.now < end; f.now += maxRecordInterval {
		observation := &wire.Observation{PolicyMs: (origin + f.now).Milliseconds()}
		changes := map[uint64]bool{}
		for ; len(f.events) > 0 && f.events[0].Time <= f.now; f.events = f.events[1:] {
			peerID, peer := uint64(f.events[0].Peer+1)*0x9e37_79b9_7f4a_7c15, &f.trace.Peers[f.events[0].Peer]
			if _, isKnown := f.isOnline[peerID]; !isKnown {
				spec := &wire.PeerSpec{Network: peer.ISP, TimeZoneMinutes: new(int32(peer.TimeZoneMinutes)), QuotaBytes: peer.CapacityBytes}
				observation.Peers = append(observation.Peers, &wire.PeerRecord{PeerId: peerID, Spec: spec})
			}
			f.isOnline[peerID], changes[peerID] = f.events[0].Online, f.events[0].Online
		}
		if f.now%checkpointInterval == 0 {
			changes = f.isOnline
		}
		for peerID, isOnline := range changes {
			if isOnline {
				observation.OnlinePeerIds = append(observation.OnlinePeerIds, peerID)
			} else {
				observation.OfflinePeerIds = append(observation.OfflinePeerIds, peerID)
			}
		}
		if len(changes) > 0 {
			observations = append(observations, observation)
		}
	}
	f.applyCommand(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_RecordHistory{RecordHistory: &catalogpb.RecordHistory{Observations: observations}}})
}

func (f *historyFixture) applyCommand(command *catalogpb.RootCommand) {
	data, err := proto.Marshal(command)
	testutil.RequireNoError(f.t, err)
	batch := f.db.NewBatch()
	_, err = f.root.Apply(batch, data)
	testutil.RequireNoError(f.t, err)
	testutil.RequireNoError(f.t, batch.Commit(pebble.NoSync))
	f.root.Publish()
}

func (f *historyFixture) getHistory(modelPath string) History {
	return History{Reader: f.db, Root: f.root.GetState(), ModelPath: modelPath, Logger: slog.New(slog.DiscardHandler)}
}

func (f *historyFixture) replayTable(modelPath string) *Table {
	r, err := f.getHistory(modelPath).replayObservations()
	testutil.RequireNoError(f.t, err)
	return &r.table
}

// eraseObservations makes a replay depend on the model file.
func (f *historyFixture) eraseObservations() {
	testutil.RequireNoError(f.t, f.db.DeleteRange([]byte("h"), []byte("i"), pebble.NoSync))
}

// summarizeTable returns what does not depend on the order in which peers were added.
func summarizeTable(table *Table) map[uint64][2]any {
	summary := map[uint64][2]any{}
	for _, peer := range table.Peers {
		summary[peer.ID] = [2]any{table.Population.Classify(peer.Index), peer.Spec.GetNetwork()}
	}
	return summary
}

func TestSavedModelReplacesReplay(t *testing.T) {
	f := newHistoryFixture(t, 100, 9)
	f.recordUntil(5 * day)
	expected := f.replayTable(f.path)
	if actual := f.replayTable(f.path); !reflect.DeepEqual(summarizeTable(actual), summarizeTable(expected)) || actual.Now != expected.Now {
		t.Error("the saved model's peers differ from the replayed ones")
	}
	f.recordUntil(9 * day)
	expected = f.replayTable("")
	testutil.RequireNoError(t, f.getHistory(f.path).SaveModel())
	f.eraseObservations()
	actual := f.replayTable(f.path)
	if !reflect.DeepEqual(summarizeTable(actual), summarizeTable(expected)) || actual.Now != expected.Now {
		t.Error("two replays in sequence gave other peers than one")
	}
	for _, peer := range expected.Peers {
		// A peer's index sets the time at which its forecast is refreshed.
		full, resumed := expected.Population.GetAvailability(peer.Index), actual.Population.GetAvailability(actual.Find(peer.ID).Index)
		if full-resumed > 0.1 || resumed-full > 0.1 {
			t.Errorf("peer %016x has availability %v after resuming; expected %v", peer.ID, resumed, full)
		}
	}
}

func TestUnusableModelIsIgnored(t *testing.T) {
	for name, invalidate := range map[string]func(*historyFixture){
		"damaged": func(f *historyFixture) { testutil.RequireNoError(t, os.Truncate(f.path, 1000)) },
		"other history": func(f *historyFixture) {
			f.applyCommand(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_ImportHistory{ImportHistory: &wire.ImportHistoryRequest{Last: true}}})
		},
		"pruned": func(f *historyFixture) {
			observation := &wire.Observation{PolicyMs: f.root.GetState().Meta.LastObservationMs + (catalog.HistoryRetention + day).Milliseconds()}
			f.applyCommand(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_RecordHistory{
				RecordHistory: &catalogpb.RecordHistory{Observations: []*wire.Observation{observation}},
			}})
		},
	} {
		f := newHistoryFixture(t, 10, 1)
		f.recordUntil(day)
		testutil.RequireNoError(t, f.getHistory(f.path).SaveModel())
		f.eraseObservations()
		if f.replayTable(f.path).Now == 0 {
			t.Fatalf("%s: the intact model was not used", name)
		}
		if invalidate(f); f.replayTable(f.path).Now != 0 {
			t.Errorf("%s: the model was used", name)
		}
	}
}

// BenchmarkLoad starts a peer table of 30,000 peers from eight weeks of history. Run it with -benchtime 1x.
func BenchmarkLoad(b *testing.B) {
	f := newHistoryFixture(b, 30_000, 56)
	load := func(b *testing.B) {
		for range b.N {
			_, err := Load(f.getHistory(f.path), func() *wire.Clock { return &wire.Clock{} }, onlineSource{})
			testutil.RequireNoError(b, err)
		}
		info, err := os.Stat(f.path)
		testutil.RequireNoError(b, err)
		b.ReportMetric(float64(info.Size())/1e6, "model-MB")
	}
	for end := day; end < 56*day; end += day {
		f.recordUntil(end)
	}
	f.recordUntil(56*day - ModelSaveInterval)
	b.Run("no model", load)
	f.recordUntil(56 * day)
	b.Run("oldest model", load)
}
