package load

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fdtable"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

const (
	maxViolationExamples = 10
	// connectionHeadroom is the stall that the connections opened before a run can absorb.
	connectionHeadroom = 50 * time.Millisecond
	// The pools keep up to 1/idleDivisor of Options.MaxInFlight as idle connections.
	idleDivisor = 4
	// preparationTime is how long before Options.StartTime the connections are opened.
	preparationTime = 3 * time.Second
)

// Second words of the PCG seeds, which give each use of Options.Seed its own sequence.
const (
	streamRanking = iota + 1
	streamReads
	streamUploads
	streamDeletes
	streamWarmUp
	streamAudit
)

// Generator owns a set of generated files and the connections to a cluster's gateways.
type Generator struct {
	options Options
	content *contentSource
	pools   []*gatewayPool
	// healthyPools are the pools that receive requests. The list is never empty.
	healthyPools  atomic.Pointer[[]*gatewayPool]
	ranking       fileRanking
	nextFileIndex atomic.Uint64
	requestCount  atomic.Uint64
	// deletedIndexes has the index of each file whose delete has begun.
	deletedIndexes sync.Map
	// deletedNumbers has the same for the files of Options.Archive.
	deletedNumbers sync.Map

	violationMutex sync.Mutex
	violations     Violations
}

// NewGenerator validates options. It opens no connection.
func NewGenerator(options Options) (*Generator, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if len(options.Gateways) == 0 {
		return nil, errors.New("gateway list is empty; expected at least 1 URL")
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	content, err := newContentSource(&options)
	if err != nil {
		return nil, err
	}
	fdtable.Reserve()
	g := &Generator{options: options, content: content, violations: Violations{ViolationsByKind: map[string]int64{}, ViolationExamples: []string{}}}
	g.ranking.random = rand.New(rand.NewPCG(options.getSliceSeed(), streamRanking))
	for _, baseURL := range options.Gateways {
		pool, err := newGatewayPool(baseURL, options.Token)
		if err != nil {
			return nil, err
		}
		pool.maxIdleCount = max(options.MaxInFlight/idleDivisor, options.BulkConcurrency)/len(options.Gateways) + 1
		g.pools = append(g.pools, pool)
	}
	g.healthyPools.Store(&g.pools)
	return g, nil
}

// CloseIdleConnections closes the pooled connections. The Generator stays usable.
func (g *Generator) CloseIdleConnections() {
	for _, pool := range g.pools {
		pool.closeIdleConnections()
	}
}

// RecordViolation counts a broken promise. It may be called concurrently with any method.
func (g *Generator) RecordViolation(kind, detail string) {
	g.violationMutex.Lock()
	defer g.violationMutex.Unlock()
	g.violations.ViolationCount++
	g.violations.ViolationsByKind[kind]++
	if len(g.violations.ViolationExamples) < maxViolationExamples {
		g.violations.ViolationExamples = append(g.violations.ViolationExamples, kind+": "+detail)
		g.options.Logger.Error("violation", "kind", kind, "detail", detail)
	}
}

// GetViolations returns the violations recorded so far.
func (g *Generator) GetViolations() Violations {
	g.violationMutex.Lock()
	defer g.violationMutex.Unlock()
	violations := g.violations
	violations.ViolationsByKind, violations.ViolationExamples = maps.Clone(violations.ViolationsByKind), slices.Clone(violations.ViolationExamples)
	return violations
}

// Run sends reads, uploads and deletes for Options.Duration, or until ctx ends, and waits for those in flight.
func (g *Generator) Run(ctx context.Context) (*Report, error) {
	if g.options.ReadRate > 0 && g.options.Archive == nil && len(g.ranking.listFiles()) == 0 {
		return nil, errors.New("no file is stored; call Preload before Run")
	}
	if err := partition.CheckStartTime(g.options.StartTime); err != nil {
		return nil, err
	}
	defer g.startHealthChecks(ctx)()
	sleepUntil(ctx, g.options.StartTime.Add(-preparationTime))
	g.openConnections(ctx)
	results := newRecorder(&g.options)
	results.sampleStatus(g)
	results.start = cmp.Or(g.options.StartTime, time.Now())
	var group sync.WaitGroup
	group.Go(func() { g.generateReads(ctx, results, streamReads) })
	group.Go(func() { g.generateUploads(ctx, results) })
	group.Go(func() { g.generateDeletes(ctx, results) })
	group.Go(func() { results.monitorCluster(ctx, g) })
	sleepUntil(ctx, results.start.Add(g.options.Duration))
	elapsed := min(time.Since(results.start), g.options.Duration)
	// The drain's repairs and departures belong to no hour.
	if g.options.Drain > 0 {
		results.sampleStatus(g)
	}
	if group.Wait(); g.options.Drain == 0 {
		results.sampleStatus(g)
	}
	report, err := results.buildReport(elapsed)
	if err != nil {
		return nil, err
	}
	report.Violations = g.GetViolations()
	return report, nil
}

// WarmUp fills the gateways' caches with other reads than those of Run. It checks them, and measures nothing.
func (g *Generator) WarmUp(ctx context.Context, duration time.Duration) {
	options := g.options
	if options.Duration, options.OnRead = duration, nil; duration > 0 {
		g.generateReads(ctx, newRecorder(&options), streamWarmUp)
	}
}

// openConnections fills the pools before the clock starts, so that a run does not begin with a burst of dials.
func (g *Generator) openConnections(ctx context.Context) {
	deadline := time.Now().Add(dialTimeout)
	count := min(int(g.options.ReadRate*connectionHeadroom.Seconds())/g.options.Slice.GetCount(), g.options.MaxInFlight)
	// A failure is not an error here: the run reports its effect.
	_ = g.forEachIndex(ctx, count, func(_ context.Context, index int) error {
		isHealthy(g.pools[index%len(g.pools)], deadline)
		return nil
	})
}

type scheduledRead struct {
	file      file
	scheduled time.Time
}

func (r *recorder) publishRead(read scheduledRead, result outcome, latency time.Duration) {
	if r.options.OnRead != nil {
		r.options.OnRead(ReadResult{
			Hash: read.file.hash, ScheduledTime: read.scheduled, Latency: latency, Deadline: r.options.computeDeadline(read.file.size),
			HasFailed: result.cause != "" && result.cause != causeLate, IsMiss: result.cause != "",
			Cause: result.cause, Detail: result.detail, IsCacheHit: result.cacheHit,
		})
	}
}

func (g *Generator) generateReads(ctx context.Context, results *recorder, stream uint64) {
	duration := results.options.Duration
	workers := newWorkerPool(g.options.MaxInFlight, func(read scheduledRead) {
		lag := time.Since(read.scheduled)
		deadline := g.options.computeDeadline(read.file.size)
		timeout := deadline + lateReadTimeout
		if g.options.Drain > 0 {
			timeout = min(timeout, results.start.Add(duration+g.options.Drain).Sub(read.scheduled))
		}
		result := g.readFile(read.file, read.scheduled.Add(timeout))
		if result.cause == causeTimeout && timeout < deadline {
			results.recordUnfinishedRead()
			return
		}
		latency := time.Since(read.scheduled)
		if result.cause == "" && latency > deadline {
			result.cause = causeLate
		}
		results.publishRead(read, result, latency)
		results.recordRead(read, result, latency, lag)
	})
	defer workers.close()
	random := rand.New(rand.NewPCG(g.options.getSliceSeed(), stream))
	popularityRandom := rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
	for scheduled := range stats.ListArrivals(random, g.options.ReadRate, results.start, duration) {
		selected, isLocal := g.sampleFile(popularityRandom)
		if !isLocal {
			continue
		}
		if !sleepUntil(ctx, scheduled) {
			return
		}
		read := scheduledRead{file: selected, scheduled: scheduled}
		if !workers.submitTask(read) {
			results.publishRead(read, outcome{cause: causeOverflow}, 0)
			results.recordRead(read, outcome{cause: causeOverflow}, 0, time.Since(scheduled))
		}
	}
}

func (g *Generator) generateUploads(ctx context.Context, results *recorder) {
	workers := newWorkerPool(g.options.MaxInFlight, func(scheduled time.Time) {
		created := g.content.createFile(g.nextFileIndex.Add(1) - 1)
		result := g.uploadFile(created)
		if result.cause == "" {
			g.ranking.addFile(created)
		}
		results.recordUpload(scheduled, created.size, result)
	})
	defer workers.close()
	random := rand.New(rand.NewPCG(g.options.getSliceSeed(), streamUploads))
	for scheduled := range stats.ListArrivals(random, g.options.UploadRate/float64(g.options.Slice.GetCount()), results.start, g.options.Duration) {
		if !sleepUntil(ctx, scheduled) {
			return
		}
		if !workers.submitTask(scheduled) {
			results.recordUpload(scheduled, 0, outcome{cause: causeOverflow})
		}
	}
}
