package load

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	retryInterval = 200 * time.Millisecond
	// bulkReadTimeout is added to a file's deadline in the audit, which checks content and not latency.
	bulkReadTimeout = 30 * time.Second
)

// PreloadReport describes the closed-loop uploads that precede a run.
type PreloadReport struct {
	FileCount int   `json:"files"`
	Bytes     int64 `json:"bytes"`
	// RetryCount is the number of attempts that were refused or failed.
	RetryCount int64   `json:"retries"`
	Seconds    float64 `json:"seconds"`
}

// AuditReport describes one read of every acknowledged file.
type AuditReport struct {
	FileCount       int     `json:"files"`
	UnreadableCount int64   `json:"unreadable_files"`
	CacheHitCount   int64   `json:"cache_hits"`
	Seconds         float64 `json:"seconds"`
}

// Preload uploads its slice of Options.FileCount files. It retries refusals until no upload has succeeded for Options.RetryTimeout.
func (g *Generator) Preload(ctx context.Context) (PreloadReport, error) {
	start := time.Now()
	files := make([]file, g.options.Slice.CountItems(g.options.FileCount))
	firstIndex := g.nextFileIndex.Add(uint64(len(files))) - uint64(len(files))
	retries := &retrier{start: start, timeout: g.options.RetryTimeout}
	if err := g.createBucket(ctx, retries); err != nil {
		return PreloadReport{}, err
	}
	err := g.forEachIndex(ctx, len(files), func(ctx context.Context, index int) error {
		files[index] = g.content.createFile(firstIndex + uint64(index))
		if result := retries.repeatUntilSuccess(ctx, func() outcome { return g.uploadFile(files[index]) }); result.cause != "" {
			return fmt.Errorf("preload file %d of %d: %s: %s", index+1, len(files), result.cause, result.detail)
		}
		return nil
	})
	if err != nil {
		return PreloadReport{}, err
	}
	report := PreloadReport{FileCount: len(files), RetryCount: retries.count.Load(), Seconds: time.Since(start).Seconds()}
	// Ranks are assigned in index order, so that a seed fixes which sizes are popular.
	for _, f := range files {
		g.ranking.addFile(f)
		report.Bytes += f.size
	}
	g.options.Logger.Info("preloaded files", "files", report.FileCount, "bytes", report.Bytes, "duration", time.Since(start).Round(time.Millisecond))
	return report, nil
}

// Audit reads and checks every acknowledged file, and a sample of Options.Archive. It retries failures until no read has
// succeeded for Options.RetryTimeout. A file that stays unreadable is a violation.
func (g *Generator) Audit(ctx context.Context) (AuditReport, error) {
	start := time.Now()
	defer g.startHealthChecks(ctx)()
	files := append(g.ranking.listFiles(), g.listAuditedFiles()...)
	retries := &retrier{start: start, timeout: g.options.RetryTimeout}
	var unreadableCount, cacheHitCount atomic.Int64
	err := g.forEachIndex(ctx, len(files), func(ctx context.Context, index int) error {
		f := files[index]
		result := retries.repeatUntilSuccess(ctx, func() outcome {
			return g.readFile(f, time.Now().Add(bulkReadTimeout+g.options.computeDeadline(f.size)))
		})
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case result.cause != "":
			unreadableCount.Add(1)
			if result.cause != causeViolation {
				g.RecordViolation(violationUnreadable, fmt.Sprintf("file %x: %s", f.hash, result.detail))
			}
		case result.cacheHit:
			cacheHitCount.Add(1)
		}
		return nil
	})
	return AuditReport{
		FileCount: len(files), UnreadableCount: unreadableCount.Load(), CacheHitCount: cacheHitCount.Load(), Seconds: time.Since(start).Seconds(),
	}, err
}

// retrier shares one timeout among concurrent requests; any success restarts it.
type retrier struct {
	start       time.Time
	timeout     time.Duration
	lastSuccess atomic.Int64 // nanoseconds since start
	count       atomic.Int64
}

func (r *retrier) repeatUntilSuccess(ctx context.Context, attempt func() outcome) outcome {
	for {
		result := attempt()
		if result.cause == "" {
			r.lastSuccess.Store(int64(time.Since(r.start)))
			return result
		}
		isPermanent := result.cause == causeViolation || strings.HasPrefix(result.cause, "status_4")
		isExpired := time.Since(r.start)-time.Duration(r.lastSuccess.Load()) > r.timeout
		if isPermanent || isExpired || !sleepUntil(ctx, time.Now().Add(retryInterval)) {
			return result
		}
		r.count.Add(1)
	}
}

func (g *Generator) forEachIndex(ctx context.Context, count int, visit func(context.Context, int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(g.options.BulkConcurrency)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return visit(groupContext, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
