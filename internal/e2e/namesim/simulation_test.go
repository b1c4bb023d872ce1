package namesim

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	gatewayCount       = 2
	coordinatorAddress = "coordinator"
)

var (
	clusterKey    = crypt.Key{1}
	authority     = identity.NewAuthority(clusterKey)
	discardLogger = slog.New(slog.DiscardHandler)
	// The catalog derives no numbers from a time in 2000, when a bubble's clock starts.
	startTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
)

// simulation is one run. Package deterministic runs one goroutine at a time, so nothing has a mutex.
type simulation struct {
	t        *testing.T
	scenario *scenario
	// ctx ends with the run.
	ctx        context.Context
	goroutines sync.WaitGroup
	// Each purpose has its own generator, so that a further call of the product leaves a seed's requests as they are.
	workloadRandom, faultRandom, latencyRandom *rand.Rand

	database         *pebble.DB
	scratchDirectory string
	directory        *wire.Directory
	credential       *auth.Credential
	peers            peerSet
	coordinator      *coordinator
	gateways         [gatewayCount]*gatewayProcess
	faults           faultInjector
	model            *model

	traceLines []string
	// digest covers traceLines, and the time and the bytes of every call.
	digest      hash.Hash
	tracesCalls bool
	counts      map[string]int
}

// runResult is what a worker process reports of one seed.
type runResult struct {
	Seed       uint64
	Digest     string
	Violations []violation
	// Counts has the numbers of faults, and of answers by operation and outcome.
	Counts map[string]int
	// Trace is set if there is a violation, or -trace is.
	Trace []string
}

func (s *simulation) run(seed uint64) runResult {
	time.Sleep(time.Until(startTime))
	ctx, cancel := context.WithCancel(context.Background())
	s.ctx, s.digest, s.counts = ctx, sha256.New(), map[string]int{}
	s.workloadRandom, s.faultRandom, s.latencyRandom = rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2)), rand.New(rand.NewPCG(seed, 3))
	s.model = newModel(s.tracef, func() int { return len(s.traceLines) })
	s.startCluster(2 + s.workloadRandom.Uint32N(2))
	newWorkload(s).run()
	result := runResult{Seed: seed, Digest: fmt.Sprintf("%x", s.digest.Sum(nil)), Violations: s.model.violations, Counts: s.counts, Trace: s.traceLines}
	cancel()
	s.goroutines.Wait()
	return result
}

func (s *simulation) startCluster(shardCount uint32) {
	settings := wire.NewDefaultSettings()
	settings.ShardCount, settings.Target, settings.Floor, settings.Spare = shardCount, peerCount, peerCount, 1
	s.directory = &wire.Directory{
		Epoch: 1, Settings: settings, CatalogVersion: wire.CurrentCatalogVersion, CoordinatorAddresses: []string{coordinatorAddress},
		Clock: &wire.Clock{RealMs: time.Now().UnixMilli(), Scale: 1}, GatewayIncarnations: map[string]*wire.GatewayIncarnation{},
		BucketRetentionMs: map[string]int64{}, BucketQuotaBytes: map[string]int64{quotaBucket: quotaBytes},
	}
	for bucket, retention := range retentions {
		s.directory.BucketRetentionMs[bucket] = retention.Milliseconds()
	}
	for index := range gatewayCount {
		s.directory.GatewayAddresses = append(s.directory.GatewayAddresses, formatGatewayAddress(index))
		s.directory.GatewayIncarnations[formatGatewayAddress(index)] = &wire.GatewayIncarnation{Resources: &wire.GatewayResources{DirectoryId: uint64(index + 1)}}
	}
	s.replaceCredential()
	s.peers = newPeerSet()
	s.coordinator = startCoordinator(s)
	for index := range shardCount {
		batch := s.database.NewIndexedBatch()
		s.require(catalog.SeedShard(batch, index, s.directory))
		s.coordinator.replicas = append(s.coordinator.replicas, s.newReplica(index, batch))
	}
	for _, replica := range s.coordinator.replicas {
		replica.startLeader()
	}
	for index := range gatewayCount {
		s.startGateway(index)
	}
}

// replaceCredential also gives the directory a new version.
func (s *simulation) replaceCredential() {
	entry := &wire.Credential{AccessKey: identity.NewAccessKey()}
	s.directory, s.credential = proto.CloneOf(s.directory), auth.DeriveCredential(authority, entry)
	s.directory.Credentials, s.directory.Version = []*wire.Credential{entry}, s.directory.Version+1
}

// require ends the worker after an error of the simulation itself.
func (s *simulation) require(err error) {
	if err != nil {
		panic(err)
	}
}

// sleep returns false if the run has ended.
func (s *simulation) sleep(duration time.Duration) bool { return syncutil.Sleep(s.ctx, duration) }

func (s *simulation) tracef(format string, arguments ...any) {
	line := fmt.Sprintf("%12.4f s  ", time.Since(startTime).Seconds()) + fmt.Sprintf(format, arguments...)
	s.traceLines = append(s.traceLines, line)
	s.digest.Write([]byte(line))
}

// drawDuration returns a duration from low to high whose logarithm is uniform.
func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), random.Float64()))
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}
