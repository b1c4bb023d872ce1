package locationindex

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func makeFileID(volumeID, generation uint64) crypt.FileID {
	return sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, volumeID), generation))
}

func computeSize(generation uint64) int64 { return 1_500_000 + int64(generation) }

// shardState is immutable. Each volume has nine holders, of which the first lacks generation 1, and the second is stable.
type shardState struct {
	live        map[uint64]seqset.Set
	deleteCount uint64
}

// fakeLeader lists all of a state's volumes whenever that state differs from the cursor's, pageSize at a time.
type fakeLeader struct {
	state    *shardState
	logIDs   map[*shardState]uint64
	pageSize int
	// beforeCall may change state, or fail the call.
	beforeCall func() error
}

func newSource(l *fakeLeader) Source {
	l.logIDs = map[*shardState]uint64{}
	mux := link.NewMux()
	wire.ListChangedVolumes.Handle(mux, l.listVolumes)
	wire.ListVolumeFiles.Handle(mux, func(_ context.Context, request *wire.ListVolumeFilesRequest) (*wire.ListVolumeFilesResponse, error) {
		response := &wire.ListVolumeFilesResponse{Epoch: 1}
		for _, requested := range request.Volumes {
			files := &wire.VolumeFiles{VolumeId: requested.VolumeId}
			for generation := range seqset.Set(requested.Generations).All() {
				id := makeFileID(requested.VolumeId, generation)
				files.FileKeys, files.Generations = append(files.FileKeys, wire.GetFileKey(id[:])...), append(files.Generations, generation)
				files.SealedSizes = append(files.SealedSizes, computeSize(generation))
			}
			response.Volumes = append(response.Volumes, files)
		}
		return response, nil
	})
	return Source{Epoch: 1, Leader: link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if l.beforeCall != nil {
			if err := l.beforeCall(); err != nil {
				return link.Response{}, err
			}
		}
		return mux.Call(ctx, request)
	})}
}

func (l *fakeLeader) listVolumes(_ context.Context, request *wire.ListChangedVolumesRequest) (*wire.ListChangedVolumesResponse, error) {
	if l.logIDs[l.state] == 0 {
		l.logIDs[l.state] = uint64(len(l.logIDs) + 1)
	}
	page := &wire.ListChangedVolumesResponse{Epoch: 1, DeleteCount: l.state.deleteCount, Cursor: request.Cursor}
	if page.IsReset = page.Cursor.GetLogId() != l.logIDs[l.state]; page.IsReset {
		page.Cursor = &wire.VolumeCursor{LogId: l.logIDs[l.state], IsListing: true}
	}
	if page.IsComplete = !page.Cursor.IsListing; page.IsComplete {
		return page, nil
	}
	volumeIDs := slices.Sorted(maps.Keys(l.state.live))[page.Cursor.ChangeCount:]
	page.Cursor.IsListing, page.Cursor.ChangeCount = len(volumeIDs) > l.pageSize, page.Cursor.ChangeCount+uint64(l.pageSize)
	for _, id := range volumeIDs[:min(len(volumeIDs), l.pageSize)] {
		listed := &wire.IndexedVolume{VolumeId: id, LiveGenerations: []byte(l.state.live[id])}
		for index := range uint64(9) {
			listed.Holders = append(listed.Holders, &wire.IndexedHolder{PeerId: 10 + index, IsStable: index == 1})
		}
		listed.Holders[0].MissingGenerations = []byte(seqset.Of(1))
		page.Volumes = append(page.Volumes, listed)
	}
	return page, nil
}

func newBudget(byteCount int64) *atomic.Int64 {
	var budget atomic.Int64
	budget.Store(byteCount)
	return &budget
}

func makeState(volumeCount, fileCount uint64) *shardState {
	state := &shardState{live: map[uint64]seqset.Set{}}
	for id := range volumeCount {
		state.live[id] = seqset.Range(1, fileCount+1)
	}
	return state
}

func TestLocationListsRecordedHoldersFirst(t *testing.T) {
	table, state := NewTable(newBudget(1<<20)), makeState(2, 2)
	state.deleteCount = 7
	testutil.RequireNoError(t, table.Update(t.Context(), newSource(&fakeLeader{state: state, pageSize: 1})))
	expected := wire.Location{
		VolumeID: 1, Generation: 1, SealedSize: computeSize(1), Holders: []uint64{11, 12, 13, 14, 15, 16, 17, 18, 10}, RecordedCount: 8, StableHolders: 1, DeleteCount: 7,
	}
	if actual := table.FindFile(makeFileID(1, 1)); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the location is %+v; expected %+v", actual, expected)
	}
}

// Calls fail, and reach deposed leaders with any earlier state.
func TestAnswerReflectsItsDeleteCount(t *testing.T) {
	const volumeCount = 6
	for seed := range uint64(100) {
		random, table := rand.New(rand.NewPCG(seed, 0)), NewTable(newBudget(1<<20))
		history, deleteNumbers := []*shardState{makeState(0, 0)}, map[[2]uint64]uint64{}
		var files [][2]uint64
		checkTable := func(isCurrent bool) {
			for _, file := range files {
				found, deleteNumber := table.FindFile(makeFileID(file[0], file[1])), deleteNumbers[file]
				if found.IsFound() && deleteNumber > 0 && (isCurrent || deleteNumber <= found.DeleteCount) || isCurrent && deleteNumber == 0 && !found.IsFound() {
					t.Fatalf("seed %d: file %v with delete number %d has location %+v", seed, file, deleteNumber, found)
				}
			}
		}
		leader := &fakeLeader{state: history[0], pageSize: 2}
		source := newSource(leader)
		for range 100 {
			last := history[len(history)-1]
			next := &shardState{maps.Clone(last.live), last.deleteCount}
			if file := [2]uint64{random.Uint64N(volumeCount), uint64(len(files) + 1)}; len(files) == 0 || random.IntN(3) == 0 {
				files, next.live[file[0]] = append(files, file), next.live[file[0]].Union(seqset.Of(file[1]))
			} else if file = files[random.IntN(len(files))]; deleteNumbers[file] == 0 {
				next.deleteCount++
				if deleteNumbers[file], next.live[file[0]] = next.deleteCount, next.live[file[0]].Subtract(seqset.Of(file[1])); next.live[file[0]].IsEmpty() {
					delete(next.live, file[0])
				}
			}
			history, leader.state, leader.beforeCall = append(history, next), next, nil
			isFaulty := random.IntN(2) == 0
			if isFaulty {
				leader.beforeCall = func() error {
					switch checkTable(false); random.IntN(6) {
					case 0:
						return link.Errorf(link.CodeUnavailable, "no leader")
					case 1:
						leader.state = history[random.IntN(len(history))]
					}
					return nil
				}
			}
			if err := table.Update(t.Context(), source); !isFaulty {
				testutil.RequireNoError(t, err)
			}
			checkTable(!isFaulty)
		}
	}
}

func TestMemoryStaysWithinBudgetAndIsReturned(t *testing.T) {
	const budgetBytes, pageBytes = 1 << 20, 32 * wire.MaxListedVolumeFiles
	budget, leader := newBudget(budgetBytes), &fakeLeader{state: makeState(200, 1000), pageSize: 100}
	table, source := NewTable(budget), newSource(leader)
	testutil.RequireNoError(t, table.Update(t.Context(), source))
	if state := table.GetState(); !state.IsLoaded || state.IsComplete || state.FileCount == 0 || budget.Load() < -pageBytes {
		t.Errorf("the state is %+v, with %d free bytes; expected a partial table within a page of the budget", state, budget.Load())
	}
	leader.state = makeState(10, 1000)
	testutil.RequireNoError(t, table.Update(t.Context(), source))
	if state := table.GetState(); !state.IsComplete || state.FileCount != 10_000 || budget.Load() < budgetBytes/2 {
		t.Errorf("after the deletes, the state is %+v, with %d free bytes; expected a complete table in half of the budget", state, budget.Load())
	}
	if table.Close(); budget.Load() != budgetBytes {
		t.Errorf("%d bytes are free after Close; expected %d", budget.Load(), budgetBytes)
	}
}

func TestLeaderOfAnotherEpochIsIgnored(t *testing.T) {
	table, source := NewTable(newBudget(1<<20)), newSource(&fakeLeader{state: makeState(1, 1), pageSize: 1})
	source.Epoch++
	if err := table.Update(t.Context(), source); err == nil || len(table.volumes) > 0 {
		t.Errorf("Update returned %v, and the table has %d volumes; expected an error and none", err, len(table.volumes))
	}
}

// BenchmarkFindFile uses one of 16 shards of 200 million files.
func BenchmarkFindFile(b *testing.B) {
	const volumeCount, filesPerVolume = 69_000, 181
	measureHeap := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	table, source := NewTable(newBudget(1<<30)), newSource(&fakeLeader{state: makeState(volumeCount, filesPerVolume), pageSize: 1024})
	heapBytes := measureHeap()
	testutil.RequireNoError(b, table.Update(b.Context(), source))
	loadTime := b.Elapsed()
	heapBytes = measureHeap() - heapBytes
	for b.Loop() {
		if found := table.FindFile(makeFileID(rand.Uint64N(volumeCount), 1+rand.Uint64N(filesPerVolume))); !found.IsFound() {
			b.Fatal("a live file was not found")
		}
	}
	b.ReportMetric(heapBytes/(volumeCount*filesPerVolume), "heap-B/file")
	b.ReportMetric(float64(table.usedBytes)/(volumeCount*filesPerVolume), "charged-B/file")
	b.ReportMetric(loadTime.Seconds(), "load-s")
}

// A change of the stable peers changes no volume.
func TestAllVolumesAreListedAgainInEachRelistInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, source := NewTable(newBudget(1<<20)), newSource(&fakeLeader{state: makeState(2, 2), pageSize: 1})
		for index, delay := range []time.Duration{0, relistInterval / 4, relistInterval} {
			time.Sleep(delay)
			if testutil.RequireNoError(t, table.Update(t.Context(), source)); table.resetCount != uint64(max(index, 1)) || table.GetState().FileCount != 4 {
				t.Errorf("update %d left %d listings and %d files; expected %d and 4", index, table.resetCount, table.GetState().FileCount, max(index, 1))
			}
		}
	})
}
