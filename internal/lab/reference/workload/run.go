package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/content"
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
	receivedBytes atomic.Int64
	// measured counts the measured requests that are running, and the schedulers that may start more.
	measured, all sync.WaitGroup
}

// RunPlan sends the slice's requests in an open loop. origin is the start of the measurement, which follows the warm-up.
func (c *Client) RunPlan(ctx context.Context, plan *Plan, files []File, origin time.Time) (*Result, error) {
	defer c.transport.CloseIdleConnections()
	r := &phaseRun{Client: c, plan: plan, origin: origin, recorder: newRecorder(plan)}
	loadContext, cancel := context.WithDeadline(ctx, origin.Add(plan.Duration+plan.Drain))
	for index := range c.isUnhealthy {
		r.all.Go(func() { c.monitorHealth(loadContext, index) })
	}
	r.measured.Add(2)
	r.all.Go(func() {
		r.scheduleRequests(loadContext, plan.ListReads(files, c.slice), r.runRead, r.recorder.recordRead)
	})
	r.all.Go(func() {
		r.scheduleRequests(loadContext, plan.listUploads(files, c.slice), r.runUpload, r.recorder.recordUpload)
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
	return ByteCounts{r.receivedBytes.Swap(0), r.transport.hitBytes.Swap(0), r.transport.missBytes.Swap(0)}
}

func (r *phaseRun) scheduleRequests(ctx context.Context, requests iter.Seq[Request], run func(context.Context, Request) outcome, record func(Request, outcome)) {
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
		r.all.Go(func() {
			lag, result := time.Since(r.origin)-request.Time, outcome{cause: causeOverflow, size: request.File.Size}
			if slots.TryAcquire(1) {
				result = run(ctx, request)
				slots.Release(1)
			}
			if result.cause == causeViolation {
				r.recorder.recordViolation(request, result.detail)
			}
			if isMeasured {
				result.lag = lag
				record(request, result)
				r.measured.Done()
			}
		})
	}
}

// runTransfer times transfer, which moves size bytes and was due at start. ctx ends with the phase.
func runTransfer(ctx context.Context, start time.Time, size int64, transfer func(context.Context) error) outcome {
	abandonAt := start.Add(archive.ComputeReadDeadline(size) + silenceLimit)
	transferContext, cancel := context.WithDeadline(ctx, abandonAt)
	defer cancel()
	err := transfer(transferContext)
	result := outcome{size: size, latency: time.Since(start)}
	if err == nil {
		return result
	}
	result.cause, result.detail = classifyError(err), err.Error()
	if result.cause == causeConnection {
		if !time.Now().Before(abandonAt) {
			result.cause = causeTimeout
		} else if end, _ := ctx.Deadline(); !time.Now().Before(end) {
			result.cause = causeUnfinished
		}
	}
	return result
}

func (r *phaseRun) runUpload(ctx context.Context, request Request) outcome {
	request.File.SHA256 = r.computeHash(request.File)
	return runTransfer(ctx, time.Now(), request.File.Size, func(ctx context.Context) error { return r.uploadFile(ctx, request.File, request.seed) })
}

func (r *phaseRun) runRead(ctx context.Context, request Request) (result outcome) {
	var usedFaultyGateway atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(address string) {
		if r.plan.FaultyAddresses[address] {
			usedFaultyGateway.Store(true)
		}
	}})
	if request.IsPlayer {
		result = r.playVideo(ctx, request)
	} else {
		result = r.downloadFile(ctx, request)
	}
	result.usedFaultyGateway = usedFaultyGateway.Load()
	return result
}

func (r *phaseRun) downloadFile(ctx context.Context, request Request) outcome {
	body := r.newReceiver(request.File, 0, r.origin.Add(request.Time))
	result := runTransfer(ctx, body.start, request.File.Size, func(ctx context.Context) (err error) {
		if r.plan.UsesLibrary && request.Addressing != ByLink {
			err = r.store.DownloadWithLibrary(ctx, r.httpClient, request, body)
		} else {
			err = r.fetchRemainder(ctx, request, body, body)
		}
		return cmp.Or(err, body.expected.CheckEnd())
	})
	result.firstByte = body.getFirstByteLatency()
	result.applyDeadline()
	return result
}

// fetchRemainder is fetchResponse, repeated after each truncated body if the plan allows that.
func (r *phaseRun) fetchRemainder(ctx context.Context, read Request, body *receiver, destination io.Writer) error {
	for {
		if err := r.fetchResponse(ctx, read, body, destination); !r.plan.ResumesBodies || !errors.Is(err, errTruncatedBody) {
			return err
		}
	}
}

// fetchResponse requests what body lacks from any gateway, and copies one response to destination, which writes to body.
func (r *phaseRun) fetchResponse(ctx context.Context, read Request, body *receiver, destination io.Writer) error {
	return r.callAnyGateway(ctx, read.seed, func(gatewayIndex int) error {
		request, err := r.store.NewReadRequest(ctx, gatewayIndex, read)
		if err != nil {
			return err
		}
		if read.IsPlayer {
			request.Header.Set("Sec-Fetch-Dest", "video")
		}
		if read.IsPlayer || body.offset > 0 {
			request.Header.Set("Range", fmt.Sprintf("bytes=%d-", body.offset))
		}
		offset := body.offset
		if err = SendRequest(&r.transport, request, destination); err == nil && body.offset == offset {
			return content.ErrWrongLength
		} else if errors.Is(err, io.ErrUnexpectedEOF) && body.offset > offset && !r.plan.FaultyAddresses[request.URL.Host] {
			return errTruncatedBody
		}
		return err
	})
}

// receiver checks and counts the bytes of a file from an offset on.
type receiver struct {
	expected   *content.Range
	totalBytes *atomic.Int64
	offset     int64
	start      time.Time
	firstByte  time.Duration
}

func (r *phaseRun) newReceiver(file File, offset int64, start time.Time) *receiver {
	return &receiver{expected: r.generator.OpenRange(uint64(file.Index), offset, file.Size-offset), totalBytes: &r.receivedBytes, offset: offset, start: start}
}

func (r *receiver) Write(data []byte) (int, error) {
	r.firstByte = r.getFirstByteLatency()
	r.offset += int64(len(data))
	r.totalBytes.Add(int64(len(data)))
	return r.expected.Write(data)
}

// getFirstByteLatency returns the time waited so far if no byte has arrived.
func (r *receiver) getFirstByteLatency() time.Duration {
	return cmp.Or(r.firstByte, time.Since(r.start))
}
