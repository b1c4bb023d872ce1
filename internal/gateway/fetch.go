package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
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

	// A late request is checked again after its age divided by checksPerAge, and at least every maxCheckInterval.
	checksPerAge     = 4
	maxCheckInterval = 200 * time.Millisecond

	// While a fetch waits for stalled holders, it asks those that were unreachable or overloaded again.
	holderRetryInterval = 800 * time.Millisecond
	maxHolderAttempts   = 3
)

var (
	errCorruptCopy = link.Errorf(link.CodeCorrupt, "the copy failed verification")
	errNoResponse  = errors.New("no response")
)

// fetcher reads one file's chunks from its holders.
type fetcher struct {
	gateway *Gateway
	file    *location
	cipher  *crypt.FileCipher
	// deadline is zero unless the chunks are for a response.
	deadline time.Time
}

func (g *Gateway) newFetcher(file *location) *fetcher {
	return &fetcher{gateway: g, file: file, cipher: g.key.NewFileCipher(file.id, file.size)}
}

// sliceChunk returns the chunk of data with an index; it is short or empty where data ends.
func sliceChunk(data []byte, index, chunkSize int64) []byte {
	start, end := min(index*chunkSize, int64(len(data))), min((index+1)*chunkSize, int64(len(data)))
	return data[start:end:end]
}

// stripeFetch is the requests for one stripe. Its fields belong to superviseAttempts while that runs, and otherwise to run.
type stripeFetch struct {
	*fetcher
	chunks chunkRange
	output []byte
	// missingChunks has a bit for each chunk that is not yet verified.
	missingChunks   uint
	hasRefusedRange bool
	hasHedged       bool
	// failure is the most informative error of the finished attempts.
	failure error

	attempts []*attempt
	// firstAttempt and inlineAttempts save the allocations of a fetch with one attempt.
	firstAttempt   attempt
	inlineAttempts [1]*attempt
	resultsOnce    sync.Once
	results        chan *attempt
	supervisor     sync.WaitGroup
}

// attempt is one request to one holder.
type attempt struct {
	estimate
	request    wire.ReadRequest
	startedAt  time.Time
	isFinished bool
	// runAttempt sets payload and err before the attempt is sent to results.
	payload []byte
	err     error
}

// run makes the first request on the calling goroutine. A supervisor starts only if that request fails or is late, so
// a fetch notices the end of ctx up to one probe delay after its start.
func (f *stripeFetch) run(ctx context.Context) error {
	if len(f.attempts) == 0 {
		return fmt.Errorf("%w: the file has no holder", ErrUnavailable)
	}
	// Cancelling requestContext ends the requests that lost.
	requestContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	scheduler, first := f.gateway.scheduler, f.attempts[0]
	scheduler.earnHedgeToken()
	f.supervisor.Add(1)
	timer := time.AfterFunc(min(first.duration+scheduler.getTailLatency(), scheduler.getProbeDelay()), func() {
		defer f.supervisor.Done()
		defer cancel()
		f.failure = f.superviseAttempts(ctx, requestContext)
	})
	f.gateway.runAttempt(requestContext, first)
	if !timer.Stop() {
		f.deliverAttempt(requestContext, first)
		f.supervisor.Wait()
		return f.failure
	}
	if f.finishAttempt(first); f.missingChunks == 0 {
		return nil
	}
	return f.superviseAttempts(ctx, requestContext)
}

// superviseAttempts starts further requests until the stripe is complete or every holder has failed.
func (f *stripeFetch) superviseAttempts(ctx, requestContext context.Context) error {
	timer := time.NewTimer(f.getCheckInterval())
	defer timer.Stop()
	for ctx.Err() == nil && f.advanceAttempts(requestContext) {
		timer.Reset(f.getCheckInterval())
		select {
		case finished := <-f.getResults():
			if f.finishAttempt(finished); f.missingChunks == 0 {
				return nil
			}
		case <-timer.C:
		case <-ctx.Done():
		case <-f.gateway.ctx.Done():
			return fmt.Errorf("%w: the gateway is closed", ErrUnavailable)
		}
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
	return fmt.Errorf("%w: none of %d holders returned chunks %d to %d: %w",
		ErrUnavailable, len(f.file.holders), f.chunks.first, f.chunks.end-1, cmp.Or(f.failure, errNoResponse))
}

// getCheckInterval grows with the age of the newest request, so that a backlog of fetches costs little CPU.
func (f *stripeFetch) getCheckInterval() time.Duration {
	age := time.Since(f.attempts[len(f.attempts)-1].startedAt)
	return max(f.gateway.scheduler.getProbeDelay()/2, min(age/checksPerAge, maxCheckInterval))
}

func (f *stripeFetch) getResults() chan *attempt {
	f.resultsOnce.Do(func() { f.results = make(chan *attempt, 1) })
	return f.results
}

func (f *stripeFetch) deliverAttempt(requestContext context.Context, finished *attempt) {
	select {
	case f.getResults() <- finished:
	case <-requestContext.Done():
	}
}

func (f *stripeFetch) finishAttempt(finished *attempt) {
	finished.isFinished = true
	if err := f.acceptResult(finished); err != nil && (f.failure == nil || link.GetCode(err) != link.CodeUnavailable) {
		f.failure = fmt.Errorf("peer %016x: %w", finished.peer.id, err)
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

func (f *stripeFetch) startNextAttempt(ctx context.Context) bool {
	now := time.Now()
	next, ok := f.selectHolder(now)
	if ok {
		f.sendRequest(ctx, f.reserveHolder(now, next))
	}
	return ok
}

// reserveHolder adds the stripe to a holder's load. The result must be passed to runAttempt, which removes it again.
func (f *stripeFetch) reserveHolder(now time.Time, holder estimate) *attempt {
	reserved := &f.firstAttempt
	if len(f.attempts) == 0 {
		f.attempts = f.inlineAttempts[:0]
	} else {
		reserved = new(attempt)
	}
	*reserved = attempt{estimate: holder, startedAt: now, request: wire.ReadRequest{
		VolumeId: f.file.volumeID, FileId: f.file.id[:], Offset: f.chunks.getSealedOffset(), Length: f.chunks.getSealedLength(f.file.size),
		DeadlineMs: encodeDeadline(now, f.deadline),
	}}
	f.attempts = append(f.attempts, reserved)
	holder.peer.addOutstandingBytes(reserved.request.Length)
	return reserved
}

func (f *stripeFetch) sendRequest(ctx context.Context, started *attempt) {
	f.gateway.startGoroutine(func() {
		f.gateway.runAttempt(ctx, started)
		f.deliverAttempt(ctx, started)
	})
}

func (g *Gateway) runAttempt(ctx context.Context, a *attempt) {
	var answer *wire.ReadResponse
	answer, a.payload, a.err = wire.Read.CallWithPayload(ctx, g.peers.Route(a.peer.id), &a.request, nil)
	now := time.Now()
	elapsed := now.Sub(a.startedAt)
	a.peer.addOutstandingBytes(-a.request.Length)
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
