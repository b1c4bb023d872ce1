package workload

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/archive"
)

const (
	// maxInFlight bounds a slice's concurrent reads, and its concurrent uploads.
	maxInFlight = 16384
	// silenceLimit is how long common clients wait for a byte. A request is abandoned that long after its deadline.
	silenceLimit = time.Minute
)

// phaseRun is the state of Client.RunPlan.
type phaseRun struct {
	*Client
	plan *Plan
	// origin is when the measurement starts.
	origin        time.Time
	recorder      *recorder
	visitors      *visitorPool
	receivedBytes atomic.Int64
	// measured counts the measured requests that are running, and the schedulers that may start more.
	measured, all sync.WaitGroup
}

// RunPlan sends the slice's requests in an open loop. origin is the start of the measurement, which follows the warm-up.
func (c *Client) RunPlan(ctx context.Context, plan *Plan, files []File, origin time.Time) (*Result, error) {
	defer c.transport.CloseIdleConnections()
	r := &phaseRun{Client: c, plan: plan, origin: origin, recorder: newRecorder(plan)}
	r.visitors = &visitorPool{client: c, usesHTTP2: plan.UsesHTTP2, idleByLink: map[bool][]*visitor{}}
	defer r.visitors.close()
	loadContext, cancel := context.WithDeadline(ctx, origin.Add(plan.Duration+plan.Drain))
	for index := range c.isUnhealthy {
		r.all.Go(func() {
			c.monitorHealth(loadContext, index, func(err error) { r.recorder.recordFailedCheck(index, time.Since(origin), err) })
		})
	}
	r.measured.Add(2)
	r.all.Go(func() {
		r.scheduleRequests(loadContext, plan.ListReads(files, c.options.Slice), r.runRead, r.recorder.recordRead)
	})
	r.all.Go(func() {
		r.scheduleRequests(loadContext, plan.listUploads(files, c.options.Slice), r.runUpload, r.recorder.recordUpload)
	})

	syncutil.Sleep(ctx, time.Until(origin))
	r.takeByteCounts()
	syncutil.Sleep(ctx, time.Until(origin.Add(plan.Duration)))
	byteCounts := r.takeByteCounts()
	r.measured.Wait()
	cancel()
	r.all.Wait()
	return r.recorder.buildResult(byteCounts)
}

func (r *phaseRun) takeByteCounts() ByteCounts {
	return ByteCounts{r.receivedBytes.Swap(0), r.hitBytes.Swap(0), r.missBytes.Swap(0)}
}

// scheduleRequests starts each request at its time on a visitor, with all the reads of a page at once.
func (r *phaseRun) scheduleRequests(ctx context.Context, requests iter.Seq[Request], run func(context.Context, *visitor, Request) outcome, record func(Request, outcome)) {
	finishMeasured := sync.OnceFunc(r.measured.Done)
	defer finishMeasured()
	slots := semaphore.NewWeighted(maxInFlight)
	for request := range requests {
		if request.Time >= r.plan.Duration {
			finishMeasured()
		}
		if !syncutil.Sleep(ctx, time.Until(r.origin.Add(request.Time))) {
			return
		}
		isMeasured := r.plan.IsMeasured(request)
		if isMeasured {
			r.measured.Add(1)
		}
		runPart := func(v *visitor, part Request) {
			lag, result := time.Since(r.origin)-part.Time, outcome{cause: causeOverflow, size: part.File.Size}
			if slots.TryAcquire(1) {
				result = run(ctx, v, part)
				slots.Release(1)
			}
			if result.cause == causeViolation {
				r.recorder.recordViolation(part, result.detail)
			}
			if isMeasured {
				result.lag = lag
				record(part, result)
			}
		}
		r.all.Go(func() {
			v := r.visitors.acquireVisitor(request.Addressing)
			var parts sync.WaitGroup
			for _, part := range request.SplitReads() {
				parts.Go(func() { runPart(v, part) })
			}
			parts.Wait()
			r.visitors.releaseVisitor(v, request)
			if isMeasured {
				r.measured.Done()
			}
		})
	}
}

// runTransfer times transfer, which moves size bytes and was due at start. ctx ends with the phase.
func runTransfer(ctx context.Context, start time.Time, size int64, transfer func(context.Context) error) outcome {
	deadline := archive.ComputeReadDeadline(size)
	abandonAt := start.Add(deadline + silenceLimit)
	transferContext, cancel := context.WithDeadline(ctx, abandonAt)
	defer cancel()
	err := transfer(transferContext)
	result := outcome{size: size, latency: time.Since(start), deadline: deadline}
	if err == nil {
		return result
	}
	result.cause, result.detail = classifyError(err), err.Error()
	if result.cause == causeConnection {
		if !time.Now().Before(abandonAt) {
			result.cause = causeTimeout
		} else if end, hasEnd := ctx.Deadline(); hasEnd && !time.Now().Before(end) {
			result.cause = causeUnfinished
		}
	}
	return result
}

func (r *phaseRun) runUpload(ctx context.Context, v *visitor, request Request) outcome {
	request.File.SHA256 = r.computeHash(request.File)
	return runTransfer(ctx, time.Now(), request.File.Size, func(ctx context.Context) error {
		return v.callGateway(ctx, func(c *connection, _ bool) error { return r.uploadFile(ctx, c, request.File) })
	})
}

func (r *phaseRun) runRead(ctx context.Context, v *visitor, request Request) outcome {
	if request.IsPlayer {
		return r.playVideo(ctx, v, request)
	}
	return r.downloadFile(ctx, v, request)
}
