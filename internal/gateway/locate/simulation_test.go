package locate

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var seedCount = flag.Uint64("seed-count", 90, "number of seeds of TestResolverServesExactlyWhatNoConfirmedDeleteEnded")

// settlingTime outlasts a search, so that a later read shares none from before the upload.
const settlingTime = 10 * time.Second

type simulatedFile struct {
	sha256 [32]byte
	id     crypt.FileID
	// The model's mutex guards the other fields. A delete has succeeded for every generation up to confirmedDeadGeneration.
	deadGeneration, confirmedDeadGeneration uint64
	changedAt                               time.Time
}

// simulatedGateway implements Cluster and Peers for the incarnations at one address.
type simulatedGateway struct {
	simulation                                         *simulation
	address                                            string
	resolver                                           atomic.Pointer[Resolver]
	isLeaderCutOff, isReplicaCutOff, areGatewaysCutOff atomic.Bool
	leader, replica, holder, tombstoneServer           link.Caller
	routeCount                                         atomic.Int64
}

func (g *simulatedGateway) GetDirectory() *wire.Directory                 { return g.simulation.directory.Load() }
func (g *simulatedGateway) GetLeader(uint32) link.Caller                  { return g.leader }
func (g *simulatedGateway) GetLeaderAddress(uint32) string                { return "leader" }
func (g *simulatedGateway) SetPresumedLeader(uint32, string)              {}
func (g *simulatedGateway) GetPolledCoordinator(string, bool) link.Caller { return g.leader }
func (g *simulatedGateway) ListReplicas(uint32) []link.Caller {
	return []link.Caller{g.leader, g.replica}
}

func (g *simulatedGateway) Route(peerID uint64) link.Caller {
	g.routeCount.Add(1)
	if slices.Contains(g.simulation.holderIDs, peerID) {
		return g.holder
	}
	return link.CallerFunc(func(context.Context, link.Request) (link.Response, error) { return link.Response{}, nil })
}

func (g *simulatedGateway) ListOnlinePeers() []uint64 { return *g.simulation.onlinePeerIDs.Load() }

// ListLatestArrivals takes the start of onlinePeerIDs for the peers that connected last.
func (g *simulatedGateway) ListLatestArrivals() []uint64 {
	peerIDs := g.ListOnlinePeers()
	return peerIDs[:min(len(peerIDs), presence.MaxArrivalCount)]
}

// outcomeCounts shows that the seeds reach the cases that the rule is about.
type outcomeCounts struct{ confirmedDeletes, servedWithoutLease, hiddenWithoutLease atomic.Int64 }

type simulation struct {
	*model
	t         *testing.T
	ctx       context.Context
	counts    *outcomeCounts
	directory atomic.Pointer[wire.Directory]
	gateways  map[string]*simulatedGateway
	tasks     sync.WaitGroup
	// The peers in holderIDs have the model's copies. The catalog lists only peer 1.
	holderIDs     []uint64
	onlinePeerIDs atomic.Pointer[[]uint64]
	// These are fields of each Config.
	cacheBytes, indexBytes int64
}

func (s *simulation) addGateway(address string) *simulatedGateway {
	g, mux := &simulatedGateway{simulation: s, address: address}, link.NewMux()
	wire.FindTombstones.Handle(mux, func(_ context.Context, request *wire.FindTombstonesRequest) (*wire.FindTombstonesResponse, error) {
		if resolver := g.resolver.Load(); resolver != nil {
			return resolver.FindTombstones(request)
		}
		return nil, errRefused
	})
	wire.FindLocations.Handle(mux, func(_ context.Context, request *wire.FindLocationsRequest) (*wire.FindLocationsResponse, error) {
		if resolver := g.resolver.Load(); resolver != nil {
			return resolver.FindLocations(request)
		}
		return nil, errRefused
	})
	g.leader, g.replica = s.connect(s.leader, g.isLeaderCutOff.Load), s.connect(s.replica, g.isReplicaCutOff.Load)
	g.holder, g.tombstoneServer = s.connect(s.holder, func() bool { return false }), s.connect(mux, g.areGatewaysCutOff.Load)
	s.gateways[address] = g
	return g
}

func (s *simulation) updateDirectory(request *wire.UpdateDirectoryRequest) {
	next := proto.CloneOf(s.directory.Load())
	testutil.RequireNoError(s.t, next.ApplyIncarnationChanges(request))
	s.directory.Store(next)
}

func (s *simulation) stopGateway(g *simulatedGateway, isOrderly bool) {
	if resolver := g.resolver.Swap(nil); resolver != nil {
		if resolver.Close(); isOrderly {
			s.updateDirectory(&wire.UpdateDirectoryRequest{StopGateway: &wire.IncarnationChange{Address: g.address, Id: resolver.GetRegistration().IncarnationID}})
		}
	}
}

func (s *simulation) restartGateway(g *simulatedGateway) {
	s.stopGateway(g, false)
	previousID := s.directory.Load().GatewayIncarnations[g.address].GetId()
	s.updateDirectory(&wire.UpdateDirectoryRequest{RegisterGateway: &wire.IncarnationChange{Address: g.address, Id: previousID + 1, PreviousId: previousID}})
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "calls"})
	g.resolver.Store(Start(s.ctx, Config{
		Peers: g, Cluster: g, Address: g.address, GetGateway: func(address string) link.Caller { return s.gateways[address].tombstoneServer },
		Fetch: s.fetchChunk, CountFetches: func() int64 { return 0 }, OnDelete: func(crypt.FileID, *Location) {},
		CacheBytes: s.cacheBytes, IndexBytes: s.indexBytes,
		StartGoroutine: func(run func()) { go run() }, Metrics: Metrics{counter, counter, counter, counter, counter, counter, counter}, Logger: slog.New(slog.DiscardHandler),
	}, Registration{Epoch: modelEpoch, ShardCount: 1, IncarnationID: previousID + 1}))
}

func (s *simulation) uploadFile(file *simulatedFile) {
	s.update(func() {
		if s.current.liveGenerations[file.id] == 0 {
			s.lastGeneration++
			s.copies, file.changedAt = append(s.copies, describeGeneration(file.id, s.lastGeneration)), time.Now()
			s.setLiveGeneration(file.id, s.lastGeneration)
		}
	})
}

// deleteFile is a delete by hash, or its repetition.
func (s *simulation) deleteFile(file *simulatedFile) {
	request := &wire.ConfirmDeleteRequest{Epoch: modelEpoch, FileId: file.id[:]}
	var deadGeneration uint64
	s.update(func() {
		if generation := s.current.liveGenerations[file.id]; generation != 0 {
			s.deletes, file.deadGeneration, file.changedAt = append(s.deletes, describeGeneration(file.id, generation)), generation, time.Now()
			s.setLiveGeneration(file.id, 0)
		}
		// The catalog forgets a generation once no holder has it.
		if deadGeneration = file.deadGeneration; s.hasCopy(file) {
			request.Tombstones = []*wire.Tombstone{{FileId: file.id[:], VolumeId: modelVolumeID, Generation: deadGeneration}}
		}
	})
	s.waitForLeases(s.ctx)
	ctx, cancel := context.WithTimeout(s.ctx, modelLease)
	defer cancel()
	for _, address := range s.directory.Load().ListAwaitedGateways() {
		g := s.gateways[address]
		if resolver := g.resolver.Load(); resolver == nil || g.areGatewaysCutOff.Load() && g.isLeaderCutOff.Load() || resolver.ConfirmDelete(ctx, request) != nil {
			return
		}
	}
	if s.ctx.Err() == nil {
		s.counts.confirmedDeletes.Add(1)
		s.update(func() { file.confirmedDeadGeneration = max(file.confirmedDeadGeneration, deadGeneration) })
	}
}

// hasCopy requires the model's mutex.
func (s *simulation) hasCopy(file *simulatedFile) bool {
	return slices.ContainsFunc(s.copies, func(stored *wire.LocatedFile) bool { return crypt.FileID(stored.File.FileId) == file.id })
}

func (s *simulation) checkRead(g *simulatedGateway, file *simulatedFile) {
	var before, after simulatedFile
	var wasLive, hadCopy bool
	s.update(func() { before, wasLive, hadCopy = *file, s.current.liveGenerations[file.id] != 0, s.hasCopy(file) })
	resolver, isSettled := g.resolver.Load(), time.Since(before.changedAt) > settlingTime
	if resolver == nil {
		return
	}
	wasConfirmed, lackedLease := resolver.IsConfirmed(), resolver.CountLeases() == 0
	location, err := resolver.Resolve(s.ctx, file.sha256)
	s.update(func() { after = *file })
	stayedLive := wasLive && after.deadGeneration == before.deadGeneration
	switch {
	case err == nil && location.Generation <= before.confirmedDeadGeneration:
		s.t.Errorf("%s served generation %d after the delete of generation %d had succeeded", g.address, location.Generation, before.confirmedDeadGeneration)
	case stayedLive && errors.Is(err, ErrNotFound):
		s.t.Errorf("%s reported a live file as absent", g.address)
	case stayedLive && err != nil && wasConfirmed && isSettled && resolver.ctx.Err() == nil:
		s.t.Errorf("%s is confirmed, and did not serve a live file: %v", g.address, err)
	case lackedLease && err == nil:
		s.counts.servedWithoutLease.Add(1)
	case lackedLease && wasConfirmed && hadCopy && errors.Is(err, ErrUnavailable):
		s.counts.hiddenWithoutLease.Add(1)
	}
}

func (s *simulation) runStep(random *rand.Rand, g *simulatedGateway, file *simulatedFile) {
	switch action := random.IntN(41); {
	case action < 3:
		s.uploadFile(file)
	case action < 8:
		s.tasks.Go(func() { s.deleteFile(file) })
	case action < 10:
		s.update(func() { s.copies = slices.DeleteFunc(s.copies, s.isDead) })
	case action < 11:
		s.update(func() { s.replicated = s.current })
	case action < 16:
		s.update(func() { s.truncatedCount = s.current.deleteCount })
	case action < 26:
		g.isLeaderCutOff.Store(random.IntN(2) == 0)
	case action < 29:
		g.isReplicaCutOff.Store(random.IntN(2) == 0)
	case action < 32:
		g.areGatewaysCutOff.Store(random.IntN(4) > 0)
	case action < 33:
		s.stopGateway(g, random.IntN(2) == 0)
	case action < 35:
		s.refusesLoads.Store(random.IntN(4) == 0)
	case action < 36:
		s.beginTerm()
	case g.resolver.Load() == nil:
		s.restartGateway(g)
	}
}

func runSimulation(t *testing.T, seed uint64, counts *outcomeCounts, run func(*simulation)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		s := &simulation{model: newModel(seed), t: t, ctx: ctx, counts: counts, gateways: map[string]*simulatedGateway{}, cacheBytes: 64 * locationEntryBytes}
		s.directory.Store(&wire.Directory{Epoch: modelEpoch, CoordinatorAddresses: []string{"leader"}})
		s.holderIDs = []uint64{1}
		s.onlinePeerIDs.Store(&[]uint64{1})
		run(s)
		cancel()
		s.tasks.Wait()
		s.leaseServer.Close()
		for _, g := range s.gateways {
			s.stopGateway(g, false)
		}
		// The batchers' timers end.
		time.Sleep(time.Minute)
	})
}

func newSimulatedFile(number byte) *simulatedFile {
	return &simulatedFile{sha256: [32]byte{number}, id: new(crypt.Key).ComputeFileID([32]byte{number})}
}

func (s *simulation) runRandomSteps(seed uint64) {
	gateways, files := []*simulatedGateway{s.addGateway("first"), s.addGateway("second")}, []*simulatedFile{newSimulatedFile(0), newSimulatedFile(1)}
	random := rand.New(rand.NewPCG(seed, 0))
	// A third of the seeds have no location index, and a third no cache in front of it.
	if s.indexBytes = int64(seed%3) << 20; seed%3 == 2 {
		s.cacheBytes = 0
	}
	for range 400 {
		s.runStep(random, gateways[random.IntN(len(gateways))], files[random.IntN(len(files))])
		g, file := gateways[random.IntN(len(gateways))], files[random.IntN(len(files))]
		s.tasks.Go(func() { s.checkRead(g, file) })
		time.Sleep(time.Duration(random.ExpFloat64() * float64(modelLease/6)))
	}
}

// The lease omits a delete, and the holder removes its copy before the next load, so that no tombstone ever arrives.
func TestLocationFoundDuringGapDoesNotOutlastConfirmedDelete(t *testing.T) {
	runSimulation(t, 0, &outcomeCounts{}, func(s *simulation) {
		g, file := s.addGateway("first"), newSimulatedFile(0)
		setCutOff := func(isCutOff bool) {
			g.isLeaderCutOff.Store(isCutOff)
			time.Sleep(2 * modelLease)
		}
		g.areGatewaysCutOff.Store(true)
		s.restartGateway(g)
		s.uploadFile(file)
		setCutOff(false)
		setCutOff(true)
		s.deleteFile(file)
		s.update(func() { s.truncatedCount = s.current.deleteCount })
		s.refusesLoads.Store(true)
		setCutOff(false)
		setCutOff(true)
		s.checkRead(g, file)
		s.update(func() { s.copies = nil })
		for _, refusesLoads := range []bool{true, false} {
			s.refusesLoads.Store(refusesLoads)
			setCutOff(false)
			s.deleteFile(file)
			setCutOff(true)
			s.checkRead(g, file)
		}
		if servedCount, deleteCount := s.counts.servedWithoutLease.Load(), s.counts.confirmedDeletes.Load(); servedCount != 2 || deleteCount != 1 {
			s.t.Errorf("%d reads and %d deletes succeeded; expected the last delete, and the two reads before it", servedCount, deleteCount)
		}
	})
}

// A seed fixes the faults and the requests. The order of goroutines, and so each message's delay, can vary between its runs.
func TestResolverServesExactlyWhatNoConfirmedDeleteEnded(t *testing.T) {
	var counts outcomeCounts
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			runSimulation(t, seed, &counts, func(s *simulation) { s.runRandomSteps(seed) })
		})
	}
	deleteCount, servedCount, hiddenCount := counts.confirmedDeletes.Load(), counts.servedWithoutLease.Load(), counts.hiddenWithoutLease.Load()
	t.Logf("%d deletes succeeded; without a lease, %d reads were served and %d dead copies were hidden", deleteCount, servedCount, hiddenCount)
	if min(deleteCount, servedCount, hiddenCount) == 0 {
		t.Error("expected each of these counts to be positive")
	}
}
