package replicate

import (
	"cmp"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// DefaultBufferBytes is the default of Config.BufferBytes, and minBufferBytes its least value.
	DefaultBufferBytes = 128 << 20
	minBufferBytes     = 32 << 20
	// No delay lowers the capacity below minCapacity, or while files are at risk below minUrgentCapacity.
	minCapacity       = 16 << 20
	minUrgentCapacity = 96 << 20

	// The capacity changes once in each adjustmentInterval. It falls by capacityDecrease while the gateway's network or
	// processors delay all calls by maxSharedDelay, which is below the delay at which clients' reads are limited.
	adjustmentInterval = 200 * time.Millisecond
	maxSharedDelay     = 25 * time.Millisecond
	capacityDecrease   = 0.8
	// Otherwise it grows, up to capacityHeadroom times the demand: fast until it reaches the last level without that delay.
	fastIncrease, slowIncrease = 1.25, 1.02
	capacityHeadroom           = 3

	// A job is taken to need defaultJobBytes until minSampleJobCount are running, and at least minJobBytes.
	defaultJobBytes   = wire.PartSize
	minJobBytes       = wire.PartSize / 4
	minSampleJobCount = 16
	// jobSurplus keeps the buffers in use between the leaders' plans.
	jobSurplus = 1.25
)

// bufferBudget grants the gateway's memory for parts in transit, the most urgent first. Last copies may use all of it. The
// others have a capacity of up to three quarters, which follows the bandwidth that clients' reads leave.
type bufferBudget struct {
	config Config
	all    *health.CopyQueue
	// The parts of slow peers also count in one of these, so that they leave buffers to the others.
	slowSources, slowDestinations *health.CopyQueue
	maxCapacity                   int64

	mutex sync.Mutex
	jobs  map[*copyJob]struct{}
	// isAdjusting is set while adjustCapacity runs.
	isAdjusting bool
	capacity    int64
	// safeCapacity is the result of the last decrease, or maxCapacity.
	safeCapacity int64
}

func newBufferBudget(config Config) *bufferBudget {
	maxBytes := max(cmp.Or(config.BufferBytes, DefaultBufferBytes), minBufferBytes)
	b := &bufferBudget{
		config: config, all: health.NewBoundedCopyQueue(maxBytes), maxCapacity: maxBytes / 4 * 3, jobs: map[*copyJob]struct{}{},
		slowSources: health.NewBoundedCopyQueue(getSlowShare(maxBytes)), slowDestinations: health.NewBoundedCopyQueue(getSlowShare(maxBytes)),
	}
	b.resetCapacity()
	return b
}

func getSlowShare(byteCount int64) int64 { return byteCount / 8 * 3 }

// resetCapacity forgets what was measured. It requires the mutex, like setCapacity.
func (b *bufferBudget) resetCapacity() {
	b.safeCapacity = b.maxCapacity
	b.setCapacity(minCapacity)
}

func (b *bufferBudget) setCapacity(capacity int64) {
	b.capacity = min(max(capacity, minCapacity), b.maxCapacity)
	b.all.SetCapacity(b.capacity)
	b.slowSources.SetCapacity(getSlowShare(b.capacity))
	b.slowDestinations.SetCapacity(getSlowShare(b.capacity))
}

// trackJob counts a job until untrack is called.
func (b *bufferBudget) trackJob(job *copyJob) (untrack func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.jobs[job] = struct{}{}; !b.isAdjusting {
		b.isAdjusting = true
		b.config.StartGoroutine(b.adjustCapacity)
	}
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		delete(b.jobs, job)
	}
}

// measureDemand returns the bytes of the parts that have a buffer, or wait only for one.
func (b *bufferBudget) measureDemand() int64 {
	load := b.all.GetLoad()
	return load.UsedBytes + load.WaitingBytes + b.slowSources.GetLoad().WaitingBytes + b.slowDestinations.GetLoad().WaitingBytes
}

// adjustCapacity runs while there are jobs.
func (b *bufferBudget) adjustCapacity() {
	meter := newDelayMeter(b.config.Context)
	defer meter.close()
	for syncutil.Sleep(b.config.Context, adjustmentInterval) {
		b.mutex.Lock()
		if len(b.jobs) == 0 {
			b.isAdjusting = false
			b.resetCapacity()
			b.mutex.Unlock()
			return
		}
		demand, hasUrgentJob := b.measureDemand(), false
		for job := range b.jobs {
			hasUrgentJob = hasUrgentJob || job.getUrgency() != health.CopyRoutine
			if demand > minCapacity/2 {
				meter.offerPeer(b.config.Health.GetPeer(job.getFirstSource()))
			}
		}
		capacity := b.computeNextCapacity(meter.measureDelay(), demand)
		if hasUrgentJob {
			capacity = max(capacity, minUrgentCapacity)
		}
		b.setCapacity(capacity)
		b.mutex.Unlock()
	}
}

// computeNextCapacity requires the mutex.
func (b *bufferBudget) computeNextCapacity(sharedDelay time.Duration, demand int64) int64 {
	if sharedDelay > maxSharedDelay {
		// Admitted parts end only over the next second or so. A further decrease waits for that.
		if usedBytes := b.all.GetLoad().UsedBytes; usedBytes <= b.capacity {
			b.safeCapacity = int64(capacityDecrease * float64(usedBytes))
			return b.safeCapacity
		}
		return b.capacity
	}
	increase := slowIncrease
	if b.capacity < b.safeCapacity {
		increase = fastIncrease
	}
	return min(int64(increase*float64(b.capacity)), capacityHeadroom*demand)
}

// estimateJobCapacity returns the number of concurrent jobs that would use the capacity.
func (b *bufferBudget) estimateJobCapacity() int32 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	jobBytes, capacity := int64(defaultJobBytes), b.capacity
	if len(b.jobs) >= minSampleJobCount {
		jobBytes = max(b.measureDemand()/int64(len(b.jobs)), minJobBytes)
	}
	// Before any delay, the capacity is low only for lack of demand.
	if b.safeCapacity == b.maxCapacity {
		capacity = max(capacity, min(minUrgentCapacity, b.maxCapacity))
	}
	return int32(max(jobSurplus*float64(capacity/jobBytes), minSampleJobCount))
}
