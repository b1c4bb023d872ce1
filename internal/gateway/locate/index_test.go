package locate

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// mockIndex has the files whose IDs start with one of firstBytes.
type mockIndex struct {
	firstBytes           []byte
	isComplete, isSilent bool
}

func (m mockIndex) findLocations(ctx context.Context, request *wire.FindLocationsRequest) (*wire.FindLocationsResponse, error) {
	if m.isSilent {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	response := &wire.FindLocationsResponse{Locations: &wire.LookupBatchResponse{}, IsComplete: m.isComplete}
	fileCount, err := request.Files.CountFiles()
	for index := range fileCount {
		var found wire.Location
		if slices.Contains(m.firstBytes, request.Files.GetFileID(index)[0]) {
			found = wire.Location{VolumeID: modelVolumeID, Generation: 1, SealedSize: crypt.ComputeSealedSize(1), Holders: []uint64{1}, RecordedCount: 1}
		}
		response.Locations.AddLocation(&found)
	}
	return response, err
}

type directoryCluster struct {
	Cluster
	directory *wire.Directory
}

func (c directoryCluster) GetDirectory() *wire.Directory { return c.directory }

func TestMissOfIncompleteIndexAsksTheOthers(t *testing.T) {
	for name, test := range map[string]struct {
		indexes [indexReplicaCount]mockIndex
		// expected has a letter for each of three files: found, absent or unknown.
		expected          string
		expectedCallCount int32
		expectedDuration  time.Duration
	}{
		"each has one":       {[...]mockIndex{{firstBytes: []byte{0}}, {firstBytes: []byte{1}}, {firstBytes: []byte{2}}}, "fff", 3, 0},
		"first has all":      {[...]mockIndex{{firstBytes: []byte{0, 1, 2}}, {}, {}}, "fff", 1, 0},
		"first is complete":  {[...]mockIndex{{firstBytes: []byte{0}, isComplete: true}, {firstBytes: []byte{1}}, {}}, "faa", 1, 0},
		"second is complete": {[...]mockIndex{{firstBytes: []byte{0}}, {firstBytes: []byte{1}, isComplete: true}, {}}, "ffa", 2, 0},
		"second is silent":   {[...]mockIndex{{firstBytes: []byte{0}}, {isSilent: true}, {firstBytes: []byte{2}}}, "fuf", 3, otherIndexTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			var callCount atomic.Int32
			mux, cluster := link.NewMux(), directoryCluster{directory: &wire.Directory{}}
			wire.FindLocations.Handle(mux, func(ctx context.Context, request *wire.FindLocationsRequest) (*wire.FindLocationsResponse, error) {
				return test.indexes[callCount.Add(1)-1].findLocations(ctx, request)
			})
			r := &Resolver{ctx: t.Context(), registration: Registration{Epoch: modelEpoch, ShardCount: 1}, config: Config{
				Cluster: cluster, GetGateway: func(string) link.Caller { return mux },
				Metrics: Metrics{IndexedLookups: prometheus.NewCounter(prometheus.CounterOpts{Name: "lookups"})},
			}}
			r.assignment = indexAssignment{cluster.directory, [][]string{{"a", "b", "c"}}}
			actual, startTime := "", time.Now()
			for _, answer := range (&shard{resolver: r}).queryIndex([]crypt.FileID{{0}, {1}, {2}}) {
				actual += map[[2]bool]string{{true, false}: "f", {false, true}: "a", {false, false}: "u"}[[2]bool{answer.file != nil, answer.isAbsent}]
			}
			if actual != test.expected || callCount.Load() != test.expectedCallCount || time.Since(startTime) != test.expectedDuration {
				t.Errorf("%s: the answers are %q after %d calls and %v; expected %+v", name, actual, callCount.Load(), time.Since(startTime), test)
			}
		})
	}
}
