package names

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	archiveShardCount, archiveCoordinatorCount, archiveGatewayCount = 84, 6, 8
	archiveFileCount                                                = 2000
	// confirmationID counts the leases' confirmations of a leadership among the methods.
	confirmationID = 0
)

// countingCatalog is a gateway.Cluster that counts its calls. It has real lease servers, and an object for each of its files.
type countingCatalog struct {
	gateway.Cluster
	directory *wire.Directory
	muxes     map[string]*link.Mux
	// Each shard has one volume, in which a file's generation is its index plus one.
	fileIDs [archiveShardCount][]crypt.FileID

	// readDelay is the time in which GetNames confirms a leadership.
	readDelay time.Duration

	mutex      sync.Mutex
	callCounts map[uint16]int
}

// unchangedShard is a lease.Source without changes.
type unchangedShard struct{}

func (unchangedShard) GetCursor(*wire.RenewLeasesRequest) lease.Cursor { return lease.Cursor{ID: 1} }

func (unchangedShard) ListChanges(*wire.RenewLeasesRequest, lease.Cursor) (*wire.LeaseUpdate, error) {
	return &wire.LeaseUpdate{CursorId: 1, DropAll: true}, nil
}

func makeArchiveName(index int) Name { return Name{"bucket", fmt.Sprint(index)} }

func hashObjectKey(key []byte) []byte { return new(sha256.Sum256(key))[:] }

func startCountingCatalog(t *testing.T) *countingCatalog {
	c := &countingCatalog{directory: &wire.Directory{Settings: &wire.Settings{ShardCount: archiveShardCount}}, muxes: map[string]*link.Mux{}, callCounts: map[uint16]int{}}
	for index := range archiveFileCount {
		name := makeArchiveName(index)
		id := new(crypt.Key).ComputeFileID([32]byte(hashObjectKey(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, name.Bucket, name.Key))))
		shard := wire.GetFileShard(id, archiveShardCount)
		c.fileIDs[shard] = append(c.fileIDs[shard], id)
	}
	for index := range archiveGatewayCount {
		address := fmt.Sprint("gateway-", index)
		testutil.RequireNoError(t, c.directory.ApplyIncarnationChanges(&wire.UpdateDirectoryRequest{RegisterGateway: &wire.IncarnationChange{Address: address, Id: 1}}))
	}
	for index := range uint32(archiveCoordinatorCount) {
		address, mux := fmt.Sprint("coordinator-", index), link.NewMux()
		c.directory.CoordinatorAddresses, c.muxes[address] = append(c.directory.CoordinatorAddresses, address), mux
		c.handleLookups(mux)
		c.handleIndexCalls(mux)
		for _, kind := range []lease.Kind{lease.Files, lease.Names} {
			server := lease.StartServer(kind, mux, slog.New(slog.DiscardHandler))
			t.Cleanup(server.Close)
			for shard := index; shard < archiveShardCount; shard += archiveCoordinatorCount {
				server.AddTable(shard, lease.NewTable(kind, unchangedShard{}, func(context.Context) error { c.countCall(confirmationID); return nil }))
			}
		}
	}
	return c
}

func (c *countingCatalog) handleLookups(mux *link.Mux) {
	encodeObject := func(key []byte) []byte {
		value, _ := proto.Marshal(&Object{Sha256: hashObjectKey(key)})
		return value
	}
	wire.GetNames.Handle(mux, func(_ context.Context, request *wire.GetNamesRequest) (*wire.GetNamesResponse, error) {
		time.Sleep(c.readDelay)
		response := &wire.GetNamesResponse{}
		for _, key := range request.Keys {
			response.Values = append(response.Values, encodeObject(key))
		}
		return response, nil
	})
	wire.LookupObjects.Handle(mux, func(_ context.Context, request *wire.LookupObjectsRequest) (*wire.LookupObjectsResponse, error) {
		response := &wire.LookupObjectsResponse{RevocationCounts: make([]uint64, len(request.Keys))}
		for _, key := range request.Keys {
			response.Values, response.SequenceIds = append(response.Values, encodeObject(key)), append(response.SequenceIds, 1)
		}
		return response, nil
	})
	wire.LookupBatch.Handle(mux, func(_ context.Context, request *wire.LookupBatchRequest) (*wire.LookupBatchResponse, error) {
		response := &wire.LookupBatchResponse{}
		fileCount, err := request.CountFiles()
		for range fileCount {
			response.AddLocation(&wire.Location{VolumeID: 1, Generation: 1, SealedSize: crypt.ComputeSealedSize(1)})
		}
		return response, err
	})
	wire.ListDeadCopies.Handle(mux, func(context.Context, *wire.ListDeadCopiesRequest) (*wire.ListDeadCopiesResponse, error) {
		return nil, nil
	})
}

func (c *countingCatalog) handleIndexCalls(mux *link.Mux) {
	wire.ListChangedVolumes.Handle(mux, func(_ context.Context, request *wire.ListChangedVolumesRequest) (*wire.ListChangedVolumesResponse, error) {
		page := &wire.ListChangedVolumesResponse{IsComplete: true, Cursor: &wire.VolumeCursor{LogId: 1}}
		if request.Cursor == nil {
			page.Volumes = []*wire.IndexedVolume{{VolumeId: 1, LiveGenerations: []byte(seqset.Range(1, uint64(len(c.fileIDs[request.Shard]))+1))}}
		}
		return page, nil
	})
	wire.ListVolumeFiles.Handle(mux, func(_ context.Context, request *wire.ListVolumeFilesRequest) (*wire.ListVolumeFilesResponse, error) {
		files := &wire.VolumeFiles{VolumeId: 1}
		for index, id := range c.fileIDs[request.Shard] {
			files.FileKeys, files.Generations = append(files.FileKeys, wire.GetFileKey(id[:])...), append(files.Generations, uint64(index)+1)
			files.SealedSizes = append(files.SealedSizes, crypt.ComputeSealedSize(1))
		}
		return &wire.ListVolumeFilesResponse{Volumes: []*wire.VolumeFiles{files}}, nil
	})
}

func (c *countingCatalog) countCall(methodID uint16) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.callCounts[methodID]++
}

// countCallsDuring returns the calls by method ID.
func (c *countingCatalog) countCallsDuring(run func()) map[uint16]int {
	c.mutex.Lock()
	clear(c.callCounts)
	c.mutex.Unlock()
	run()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.callCounts)
}

func (c *countingCatalog) GetDirectory() *wire.Directory { return c.directory }

func (c *countingCatalog) WaitForDirectory(context.Context) (*wire.Directory, error) {
	return c.directory, nil
}

func (c *countingCatalog) SetPresumedLeader(uint32, string) {}

func (c *countingCatalog) GetLeaderAddress(groupID uint32) string {
	return c.directory.CoordinatorAddresses[wire.GetGroupShard(groupID)%archiveCoordinatorCount]
}

func (c *countingCatalog) GetLeader(groupID uint32) link.Caller {
	return c.GetPolledCoordinator(c.GetLeaderAddress(groupID), false)
}

func (c *countingCatalog) GetPolledCoordinator(address string, _ bool) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		c.countCall(request.Method)
		syncutil.Sleep(ctx, time.Millisecond)
		return c.muxes[address].Call(ctx, request)
	})
}

// startGateway returns a function that resolves a name and its file, as a read does.
func (c *countingCatalog) startGateway(t *testing.T, address string) (resolveName func(index int)) {
	const cacheBytes = 16 << 20
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	store, counter := New(Config{Cluster: c, CacheBytes: cacheBytes}), prometheus.NewCounter(prometheus.CounterOpts{Name: "calls"})
	t.Cleanup(store.Close)
	resolver := locate.Start(t.Context(), locate.Config{
		Cluster: c, Address: address, CountFetches: func() int64 { return 0 }, CacheBytes: cacheBytes, IndexBytes: cacheBytes, StartGoroutine: goroutines.Go,
		Metrics: locate.Metrics{Lookups: counter, IndexedLookups: counter, LeaseLapses: counter}, Logger: slog.New(slog.DiscardHandler),
	}, locate.Registration{ShardCount: archiveShardCount, IncarnationID: 1})
	t.Cleanup(resolver.Close)
	return func(index int) {
		object, err := store.Stat(t.Context(), makeArchiveName(index))
		if err == nil {
			_, err = resolver.Resolve(t.Context(), [32]byte(object.Sha256))
		}
		if err != nil {
			t.Errorf("the read of name %d failed: %v", index, err)
		}
	}
}

func TestCallsDoNotGrowWithShardsTimesGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCountingCatalog(t)
		var gateways []func(int)
		for _, address := range c.directory.GatewayAddresses {
			gateways = append(gateways, c.startGateway(t, address))
			gateways[len(gateways)-1](0)
		}
		time.Sleep(5*time.Second + 100*time.Millisecond)

		const pairCount, nameRenewalRate, indexPollRate = archiveGatewayCount * archiveCoordinatorCount, 4, 3 * 2
		idleLimits := map[uint16]int{
			wire.RenewFileLeases.ID: pairCount, wire.RenewNameLeases.ID: nameRenewalRate * pairCount,
			wire.ListChangedVolumes.ID: indexPollRate * archiveShardCount, confirmationID: (1 + nameRenewalRate) * archiveShardCount,
		}
		// Each phase lasts one second, and may add calls of the methods in limits to those of an idle one.
		checkPhase := func(phase string, limits map[uint16]int, read func(resolveName func(int))) {
			counts := c.countCallsDuring(func() {
				var readers sync.WaitGroup
				for _, resolveName := range gateways {
					readers.Go(func() { read(resolveName) })
				}
				time.Sleep(time.Second)
				readers.Wait()
			})
			for methodID := range maps.Keys(limits) {
				if counts[methodID] == 0 {
					t.Errorf("%s: method %d was not called", phase, methodID)
				}
			}
			for methodID, count := range counts {
				if limit := idleLimits[methodID] + limits[methodID]; count > limit {
					t.Errorf("%s: method %d was called %d times; expected at most %d", phase, methodID, count, limit)
				}
			}
		}
		checkPhase("no reads", nil, func(func(int)) {})

		// Three gateways find each file in their own index.
		const sequentialCount = 400
		readInSequence := func(resolveName func(int)) {
			for index := range sequentialCount {
				resolveName(1 + index)
			}
		}
		checkPhase("sequential reads", map[uint16]int{
			wire.LookupObjects.ID: sequentialCount * archiveGatewayCount, wire.LookupBatch.ID: sequentialCount * (archiveGatewayCount - 3),
		}, readInSequence)
		checkPhase("repeated reads", nil, readInSequence)

		checkPhase("500 reads at once at each gateway", map[uint16]int{wire.LookupObjects.ID: 2 * pairCount, wire.LookupBatch.ID: 4 * pairCount}, func(resolveName func(int)) {
			var readers sync.WaitGroup
			for index := range 500 {
				readers.Go(func() { resolveName(archiveFileCount - 1 - index) })
			}
			readers.Wait()
		})
	})
}

func TestReadsWithoutLeaseShareCallsToSlowLeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCountingCatalog(t)
		c.readDelay = time.Second
		store := New(Config{Cluster: c})
		defer store.Close()
		counts := c.countCallsDuring(func() {
			var readers sync.WaitGroup
			defer readers.Wait()
			for index := range archiveFileCount {
				readers.Go(func() {
					if _, err := store.Stat(t.Context(), makeArchiveName(index)); err != nil {
						t.Errorf("the read of name %d failed: %v", index, err)
					}
				})
				time.Sleep(time.Second / archiveFileCount)
			}
		})
		if count, limit := counts[wire.GetNames.ID], 5*archiveShardCount; count == 0 || count > limit {
			t.Errorf("%d reads in a second made %d calls; expected 1 to %d", archiveFileCount, count, limit)
		}
	})
}
