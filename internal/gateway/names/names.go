// Package names maps buckets and keys to files, on a gateway. The name tables are in the catalog's shards.
//
// A name's shard is chosen by the hash of its bucket and key, and orders every operation on it, so each name is
// linearizable. A listing merges one linearizable read of each shard; it is not a snapshot across shards.
//
// Invariants:
//   - A cached object is used only under its shard's lease, and is dropped before a change to it is committed.
//   - A file has a name's reference before the name is committed, and loses it only after the name and its retained
//     version are gone.
//   - A reference without a name is removed only after its name's shard has committed that it will never accept it.
//   - A shard accepts a name only while its copy of the bucket is active, and a bucket is deleted only after every
//     shard has deactivated its copy.
//   - A change is fenced as package changeguard describes, so it never undoes one that its client made later.
//   - A context with an auth.Actor neither finds nor changes an object beyond the limits of the actor's credential.
//
// Errors wrap those of this package or of package gateway. A change that fails with gateway.ErrUnavailable may have
// taken effect. All methods of Store are safe for concurrent use.
package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/batch"
	"github.com/selwyn-commons/holdfast/internal/base/fairshare"
	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Errors for errors.Is.
var (
	ErrInvalidBucket   = errors.New("invalid bucket name")
	ErrInvalidKey      = errors.New("invalid key")
	ErrKeyTooLong      = errors.New("key too long")
	ErrNoBucket        = errors.New("bucket not found")
	ErrBucketExists    = errors.New("bucket already exists")
	ErrBucketNotEmpty  = errors.New("bucket is not empty")
	ErrNoObject        = errors.New("key not found")
	ErrNoVersion       = errors.New("no retained version")
	ErrDeleteMarker    = errors.New("the version is a delete marker")
	ErrRetainedVersion = errors.New("a retained version cannot be changed")
	ErrNoUpload        = errors.New("multipart upload not found")
	ErrInvalidPart     = errors.New("invalid part")
	ErrConditionFailed = errors.New("the condition is false")
	ErrOtherContent    = errors.New("exists with different content")
	ErrOtherMetadata   = errors.New("exists with different metadata")
)

const (
	// MaxKeyBytes is the length of the longest key in UTF-8.
	MaxKeyBytes = 1024
	// callTimeout bounds one call to a shard, which includes waiting for an election.
	callTimeout = 10 * time.Second
	// maxAttempts bounds the repetitions of an operation that concurrent changes interrupt.
	maxAttempts = 32
)

// Object describes a stored object or part. Readers share the results of Stat and Visit, and must not modify them.
type Object = wire.ObjectRecord

// Name identifies an object.
type Name struct{ Bucket, Key string }

func (n Name) String() string { return fmt.Sprintf("%q in bucket %q", n.Key, n.Bucket) }

var bucketPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`) })

// ValidateBucket checks a bucket name against the rules of S3.
func ValidateBucket(bucket string) error {
	if !bucketPattern().MatchString(bucket) || strings.Contains(bucket, "..") {
		return fmt.Errorf("%w: %.100q; expected 3 to 63 lowercase letters, digits, dots and hyphens, with a letter or digit at each end",
			ErrInvalidBucket, bucket)
	}
	return nil
}

// Validate accepts any key of 1 to MaxKeyBytes bytes of UTF-8 without NUL.
func (n Name) Validate() error {
	switch {
	case len(n.Key) > MaxKeyBytes:
		return fmt.Errorf("%w: it has %d bytes; the limit is %d", ErrKeyTooLong, len(n.Key), MaxKeyBytes)
	case n.Key == "" || !utf8.ValidString(n.Key) || strings.ContainsRune(n.Key, 0):
		return fmt.Errorf("%w: %q; expected non-empty UTF-8 without NUL", ErrInvalidKey, n.Key)
	}
	return ValidateBucket(n.Bucket)
}

// Config configures a Store.
type Config struct {
	Key crypt.Key
	// Files may be nil in a store that neither reads nor uploads content.
	Files   *gateway.Gateway
	Cluster gateway.Cluster
	// CacheBytes bounds the cache of objects' descriptions. Zero disables it.
	CacheBytes int64
	// MaxWaitingLookups bounds the lookups that wait for the catalog. Zero is no bound.
	MaxWaitingLookups int
	// Metrics and Logger may be nil.
	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// Store is a gateway's access to names.
type Store struct {
	config Config
	// ctx ends at Close.
	ctx                  context.Context
	cancel               context.CancelFunc
	goroutines           sync.WaitGroup
	readers              goroutine.Pool
	lookups, leaseLapses prometheus.Counter
	// cache is nil if it is disabled, and before shards is set.
	cache      atomic.Pointer[objectCache]
	shardsOnce sync.Once
	shards     atomic.Pointer[[]*shard]
	// objectBatchers maps a coordinator's address to its *objectBatcher.
	objectBatchers sync.Map
	// knownBuckets has the buckets that existed when CheckName last asked.
	knownBuckets sync.Map
	// keptUploads maps a file ID to the candidateUpload that its inherited takedown keeps, so that no later step reads the parts again.
	keptUploads sync.Map
	// publicSnapshot is nil until the first anonymous request.
	publicSnapshot      atomic.Pointer[publicSnapshot]
	takedownCompletions singleflight.Group
	publicScans         singleflight.Group
	reservations        reservationTable
	// publicWaiters wait for publicScans.
	publicWaiters waiterGroup
	waiterBudget  fairshare.Budget
	// movesFinishedMs is the Unix time at the start of the latest pass that has finished all pending moves.
	movesFinishedMs atomic.Int64
	usageReads      batch.Batcher[string, usageResult]
	// quotaReadings maps a bucket to its latest *quotaReading.
	quotaReadings sync.Map
	creditGrants  singleflight.Group
}

// New returns a Store, which releases references and renews its leases in the background until Close.
func New(config Config) *Store {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Store{config: config}
	s.waiterBudget.Limit, s.publicWaiters.budget = int64(cmp.Or(config.MaxWaitingLookups, math.MaxInt32)), &s.waiterBudget
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.usageReads = batch.Batcher[string, usageResult]{Call: s.readUsageBatch, Go: s.readers.Go, MaxSize: maxReadBatchSize, MaxDelay: maxUsageBatchDelay}
	s.lookups = promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "holdfast_gateway_name_lookups_total", Help: "Names, buckets and multipart uploads that were looked up on a coordinator.",
	})
	s.leaseLapses = promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "holdfast_gateway_name_lease_lapses_total", Help: "Renewals of a shard's lease on names that came after its end.",
	})
	return s
}

// Close stops the background work.
func (s *Store) Close() {
	s.cancel()
	s.shardsOnce.Do(func() { s.shards.Store(&[]*shard{}) })
	s.goroutines.Wait()
	s.readers.Close()
}

// shard is the connection to one catalog shard's leader.
type shard struct {
	index       uint32
	leader      link.Caller
	reads       batch.Batcher[readRequest, readResult]
	sharedFence sharedFence
	// waiters wait for reads.
	waiters waiterGroup
	// released has an element when the shard has references to release.
	released chan struct{}
	// cancellations has the changes that the gateway has abandoned.
	cancellations chan *wire.FileReference
	// releases lets the requests of all gateways share one release of references.
	releases batch.Batcher[struct{}, error]
	bulk     *bulkSlots
	// completeHistory is valid while the shard is known to be in no recovery.
	completeHistory syncutil.Lease
}

func (s *Store) listShards(ctx context.Context) ([]*shard, error) {
	if s.shards.Load() == nil {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		directory, err := s.config.Cluster.WaitForDirectory(ctx)
		if err != nil {
			return nil, fmt.Errorf("%w: no coordinator has sent the cluster directory: %w", gateway.ErrUnavailable, err)
		}
		s.shardsOnce.Do(func() { s.startShards(directory.GetSettings().GetShardCount()) })
	}
	if shards := *s.shards.Load(); len(shards) > 0 {
		return shards, nil
	}
	return nil, fmt.Errorf("%w: the gateway is stopping", gateway.ErrUnavailable)
}

func (s *Store) startShards(shardCount uint32) {
	shards := make([]*shard, shardCount)
	for index := range shardCount {
		shards[index] = &shard{
			index: index, leader: s.config.Cluster.GetLeader(wire.GetShardGroup(index)), waiters: waiterGroup{budget: &s.waiterBudget, id: fairshare.Client(index + 1)},
			released: make(chan struct{}, 1), cancellations: make(chan *wire.FileReference, maxQueuedCancellations),
			reads: batch.Batcher[readRequest, readResult]{
				Call: func(keys []readRequest) []readResult {
					s.lookups.Add(float64(len(keys)))
					return shards[index].readValues(s.ctx, s.cache.Load(), keys)
				},
				Go: s.readers.Go, MaxSize: maxReadBatchSize, MaxDelay: maxReadBatchDelay,
			},
			bulk: newBulkSlots(shardCount),
		}
		s.initializeReleases(shards[index])
	}
	if s.config.CacheBytes > 0 && shardCount > 0 {
		s.cache.Store(newObjectCache(s.config, shardCount, s.leaseLapses))
		s.goroutines.Go(func() { s.cache.Load().run(s.ctx) })
	}
	s.shards.Store(&shards)
	for _, shard := range shards {
		s.goroutines.Go(func() { s.releaseOnDemand(shard) })
		s.goroutines.Go(func() { s.sendCancellations(shard) })
	}
}

// findShard validates a name and returns its shard.
func (s *Store) findShard(ctx context.Context, name Name) (*shard, error) {
	if err := name.Validate(); err != nil {
		return nil, err
	}
	shards, err := s.listShards(ctx)
	if err != nil {
		return nil, err
	}
	return selectShard(shards, name), nil
}

func selectShard(shards []*shard, name Name) *shard {
	return shards[wire.GetNameShard(name.Bucket, name.Key, uint32(len(shards)))]
}

func callShard[Request, Response any](ctx context.Context, s *shard, method link.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := method.Call(ctx, s.leader, request)
	if err != nil {
		return nil, fmt.Errorf("%w: %s on shard %d: %w", gateway.ErrUnavailable, method.Name, s.index, err)
	}
	return response, nil
}

func (s *shard) applyCommand(ctx context.Context, command *wire.NameCommand) (*wire.NameResult, error) {
	return callShard(ctx, s, wire.ApplyName, &wire.ApplyNameRequest{Shard: s.index, Command: command})
}

func newContentionError(subject any) error {
	return fmt.Errorf("%w: %v changed during each of %d attempts", gateway.ErrUnavailable, subject, maxAttempts)
}

func decodeRecord(value []byte, record proto.Message) error {
	if err := proto.Unmarshal(value, record); err != nil {
		return fmt.Errorf("decode %T: %w", record, err)
	}
	return nil
}
