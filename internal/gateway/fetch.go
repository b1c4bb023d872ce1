package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// A request to a peer that still answers probes is stalled after overdueFactor times its expected duration plus
	// overdueDelay for each request so far. It fails after fetchTimeout more.
	overdueFactor = 4
	overdueDelay  = 300 * time.Millisecond
	fetchTimeout  = time.Minute

	// While a fetch waits for stalled holders, it asks those that were unreachable or overloaded again.
	holderRetryInterval = 800 * time.Millisecond
	maxHolderAttempts   = 3

	// A fetch accepts this much extra expected time to avoid one of the most stable peers; see journal/main-job.md.
	detourSeconds        = 0.005
	detourSecondsPerByte = 0.1e-6
)

var errCorruptCopy = link.Errorf(link.CodeCorrupt, "the copy failed verification")

// fetcher reads one file's chunks from its holders.
type fetcher struct {
	gateway *Gateway
	file    *location
	cipher  *crypt.FileCipher
}

func (g *Gateway) newFetcher(file *location) *fetcher {
	return &fetcher{gateway: g, file: file, cipher: g.key.NewFileCipher(file.id, file.size)}
}

// sliceChunk returns the chunk of data with an index; it is short or empty where data ends.
func sliceChunk(data []byte, index, chunkSize int64) []byte {
	start, end := min(index*chunkSize, int64(len(data))), min((index+1)*chunkSize, int64(len(data)))
	return data[start:end:end]
}

// stripeFetch is the requests for one stripe. Only the goroutine in run uses its fields.
type stripeFetch struct {
	*fetcher
	chunks chunkRange
	output []byte
	// missingChunks has a bit for each chunk that is not yet verified.
	missingChunks   uint
	hasRefusedRange bool

	attempts  []*attempt
	results   chan *attempt
	hasHedged bool
}

// attempt is one request to one holder.
type attempt struct {
	estimate
	startedAt  time.Time
	isFinished bool
	// The request's goroutine sets payload and err before it sends the attempt to results.
	payload []byte
	err     error
}

func (f *stripeFetch) run(ctx context.Context) error {
	// Returning cancels the requests that lost.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	scheduler := f.gateway.scheduler
	scheduler.earnHedgeToken()
	f.results = make(chan *attempt, 1)
	if len(f.attempts) == 0 {
		return fmt.Errorf("%w: the file has no holder", ErrUnavailable)
	}
	f.sendRequest(ctx, f.attempts[0])
	timer := time.NewTimer(min(f.attempts[0].duration+scheduler.getTailLatency(), scheduler.getProbeDelay()))
	defer timer.Stop()

	var failure error
	for {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		case finished := <-f.results:
			finished.isFinished = true
			err := f.acceptResult(finished)
			if f.missingChunks == 0 {
				return nil
			}
			if failure == nil || link.GetCode(err) != link.CodeUnavailable {
				failure = fmt.Errorf("peer %016x: %w", finished.peer.id, err)
			}
		case <-timer.C:
			timer.Reset(scheduler.getProbeDelay() / 2)
		}
		if !f.advanceAttempts(ctx) {
			if failure == nil {
				failure = errors.New("no response")
			}
			return fmt.Errorf("%w: none of %d holders returned chunks %d to %d: %w",
				ErrUnavailable, len(f.file.holders), f.chunks.first, f.chunks.end-1, failure)
		}
	}
}

// advanceAttempts moves on from failed and stalled requests, and hedges a slow one. It returns false when every
// holder has failed or timed out.
func (f *stripeFetch) advanceAttempts(ctx context.Context) bool {
	scheduler, metrics, now := f.gateway.scheduler, f.gateway.metrics, time.Now()
	var healthy *attempt
	stalledCount, expiredCount := 0, 0
	for _, pending := range f.attempts {
		if pending.isFinished {
			continue
		}
		silence := pending.peer.checkSilence(now, pending.startedAt)
		overdue := now.Sub(pending.startedAt) - overdueFactor*pending.duration - time.Duration(len(f.attempts))*overdueDelay
		switch {
		case silence > silenceTimeout || overdue > fetchTimeout:
			expiredCount++
		case silence > scheduler.getProbeDelay() || overdue > 0:
			stalledCount++
		default:
			healthy = pending
		}
	}
	if healthy != nil {
		f.hedgeIfSlow(ctx, now, healthy)
		return true
	}
	// Stalls are correlated, so from the second one on two holders are tried at a time.
	isStarted := false
	for range min(max(stalledCount, 1), 2) {
		if f.startNextAttempt(ctx) {
			isStarted = true
			if stalledCount+expiredCount > 0 {
				metrics.stallHedges.Inc()
			}
		}
	}
	return isStarted || stalledCount > 0
}

// hedgeIfSlow sends one more request if the budget allows it and a healthy holder is likely to be faster.
func (f *stripeFetch) hedgeIfSlow(ctx context.Context, now time.Time, pending *attempt) {
	scheduler, elapsed := f.gateway.scheduler, now.Sub(pending.startedAt)
	if f.hasHedged || elapsed < pending.duration+pending.transferTime/2+scheduler.getTailLatency() {
		return
	}
	if next, ok := f.selectHolder(now); ok && next.tier <= tierUncertain && next.duration < elapsed && scheduler.trySpendHedgeTokens() {
		f.hasHedged = true
		f.gateway.metrics.latencyHedges.Inc()
		f.sendRequest(ctx, f.reserveHolder(now, next))
	}
}

func (f *stripeFetch) mayAskHolder(now time.Time, holderIndex int) bool {
	attemptCount := 0
	for _, earlier := range f.attempts {
		if earlier.holderIndex != holderIndex {
			continue
		}
		if !earlier.isFinished || now.Sub(earlier.startedAt) < holderRetryInterval {
			return false
		}
		if code := link.GetCode(earlier.err); code != link.CodeUnavailable && code != link.CodeOverloaded {
			return false
		}
		attemptCount++
	}
	return attemptCount < maxHolderAttempts
}

// selectHolder returns the eligible holder of the best tier with the lowest cost.
func (f *stripeFetch) selectHolder(now time.Time) (best estimate, ok bool) {
	candidates := make([]estimate, 0, 12)
	totalServedBytes := 1.0
	for index := range f.file.holders {
		if !f.mayAskHolder(now, index) {
			continue
		}
		candidate := f.estimateHolder(now, index)
		totalServedBytes += candidate.servedBytes
		candidates = append(candidates, candidate)
	}
	maxDetour := detourSeconds + detourSecondsPerByte*float64(f.chunks.getSealedLength(f.file.size))
	for _, candidate := range candidates {
		// A holder that has served more than the others costs up to twice as much.
		candidate.cost *= 1 + candidate.servedBytes/(candidate.servedBytes+totalServedBytes/float64(len(candidates)))
		if f.file.stableHolders&(1<<candidate.holderIndex) != 0 {
			candidate.cost += maxDetour
		}
		if !ok || candidate.tier < best.tier || (candidate.tier == best.tier && candidate.cost < best.cost) {
			best, ok = candidate, true
		}
	}
	return best, ok
}

func (f *stripeFetch) estimateHolder(now time.Time, index int) estimate {
	holder := f.gateway.scheduler.getPeer(f.file.holders[index]).estimateFetch(now, f.chunks.getSealedLength(f.file.size))
	holder.holderIndex = index
	if f.file.damagedHolders.Load()&(1<<index) != 0 {
		holder.tier = max(holder.tier, tierSuspect)
	} else if index >= f.file.recordedCount {
		holder.tier = max(holder.tier, tierUncertain)
	}
	return holder
}

func (f *stripeFetch) startNextAttempt(ctx context.Context) bool {
	now := time.Now()
	next, ok := f.selectHolder(now)
	if ok {
		f.sendRequest(ctx, f.reserveHolder(now, next))
	}
	return ok
}

// reserveHolder adds the stripe to a holder's load. The caller must pass the result to sendRequest.
func (f *stripeFetch) reserveHolder(now time.Time, holder estimate) *attempt {
	reserved := &attempt{estimate: holder, startedAt: now}
	f.attempts = append(f.attempts, reserved)
	holder.peer.addOutstandingBytes(f.chunks.getSealedLength(f.file.size))
	return reserved
}

func (f *stripeFetch) sendRequest(ctx context.Context, started *attempt) {
	request := &wire.ReadRequest{
		VolumeId: f.file.volumeID, FileId: f.file.id[:], Offset: f.chunks.getSealedOffset(), Length: f.chunks.getSealedLength(f.file.size),
	}
	g, results := f.gateway, f.results
	g.startGoroutine(func() {
		g.runAttempt(ctx, started, request)
		select {
		case results <- started:
		case <-ctx.Done():
		}
	})
}

func (g *Gateway) runAttempt(ctx context.Context, a *attempt, request *wire.ReadRequest) {
	var answer *wire.ReadResponse
	answer, a.payload, a.err = wire.Read.CallWithPayload(ctx, g.peers.Route(a.peer.id), request, nil)
	now := time.Now()
	elapsed := now.Sub(a.startedAt)
	a.peer.addOutstandingBytes(-request.Length)
	switch {
	case a.err == nil:
		g.metrics.fetchSuccesses.Inc()
		a.peer.reads.addFetch(len(a.payload))
		g.metrics.fetchedBytes.Add(float64(len(a.payload)))
		g.scheduler.fetchTail.addSample(elapsed - a.transferTime)
		a.peer.recordResult(now, nil)
		a.peer.recordDuration(now, &a.estimate, elapsed, answer, len(a.payload))
	case ctx.Err() != nil:
		g.metrics.fetchCancellations.Inc()
		if elapsed > a.duration {
			a.peer.recordDuration(now, &a.estimate, elapsed, nil, 0)
		}
		if elapsed > a.duration+g.scheduler.getTailLatency() {
			// The request lost to a hedge. The probe marks a vanished peer before further reads choose it.
			a.peer.probeIfQuiet(now)
		}
	default:
		g.metrics.fetchFailures.Inc()
		a.peer.recordResult(now, a.err)
		if link.GetCode(a.err) != link.CodeNotFound {
			a.peer.penalize(failurePenalty)
		}
	}
}

// acceptResult keeps every intact chunk of a response, and reports a damaged copy.
func (f *stripeFetch) acceptResult(finished *attempt) error {
	err := finished.err
	if err == nil {
		for index := range f.chunks.countChunks() {
			if f.missingChunks&(1<<index) == 0 {
				continue
			}
			if f.openChunk(f.chunks.first+index, sliceChunk(finished.payload, index, crypt.SealedChunkSize), sliceChunk(f.output, index, crypt.ChunkSize)) {
				f.missingChunks &^= 1 << index
			} else {
				err = errCorruptCopy
			}
		}
		bufferpool.Put(finished.payload)
		finished.payload = nil
		if err != nil {
			finished.peer.penalize(corruptionPenalty)
		}
	} else if isDamaged(err) && link.GetCode(err) != link.CodeNotFound {
		f.hasRefusedRange = true
	}
	if isDamaged(err) {
		file, bit := f.file, uint64(1)<<finished.holderIndex
		isKnown := file.damagedHolders.Or(bit)&bit != 0
		if !isKnown && file.isFromCatalog && finished.holderIndex < file.recordedCount {
			file.shard.reports.addReport(classifyDamage(err), copyKey{file.volumeID, file.generation, finished.peer.id}, 0)
		}
	}
	return err
}

// openChunk decrypts one chunk into output, which has the chunk's exact length.
func (f *fetcher) openChunk(index int64, sealed, output []byte) bool {
	plain, err := f.cipher.Open(output[:0], sealed, index)
	if err != nil || len(plain) != len(output) || len(sealed) == 0 {
		return false
	}
	if len(plain) > 0 && &plain[0] != &output[0] {
		copy(output, plain)
	}
	return true
}

// isDamaged reports whether a read's error means that the peer's copy is missing or corrupt.
func isDamaged(err error) bool {
	code := link.GetCode(err)
	return code == link.CodeNotFound || code == link.CodeCorrupt
}

func classifyDamage(err error) wire.CopyReport_Kind {
	if link.GetCode(err) == link.CodeNotFound {
		return wire.CopyReport_KIND_MISSING
	}
	return wire.CopyReport_KIND_CORRUPT
}
