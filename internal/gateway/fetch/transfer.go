package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A holder that was unreachable or overloaded is asked again after holderRetryInterval. A transfer waits for it for
	// maxHolderAttempts, and asks it beyond those for as long as it waits for another.
	holderRetryInterval = 800 * time.Millisecond
	maxHolderAttempts   = 3
	// Each successor restarts the holders' timeouts, so a transfer stays at its location after maxSuccessors.
	maxSuccessors = 4
	// A search ends with the first holder that delivers, so a transfer asks for the others after slowTransferTime.
	slowTransferTime = 500 * time.Millisecond

	failurePenalty    = time.Second
	corruptionPenalty = 30 * time.Second

	// Without a response, the plan is revised within these limits.
	minPlanInterval = 10 * time.Millisecond
	maxPlanInterval = 100 * time.Millisecond
)

var errNoResponse = errors.New("no response")

// transfer is one call of Fetch. One goroutine owns it.
type transfer struct {
	*Fetcher
	Range
	startedAt, answeredAt time.Time
	// chunks[i] is the state of chunk Chunks.First+i.
	chunks       []chunkState
	missingCount int
	holders      []holder
	results      chan *request
	// hasBegun is set once a chunk has arrived.
	hasBegun bool
	// failure is the most informative error so far.
	failure        error
	successorCount int
	// description is shared with each request's health.Read.
	description health.Transfer
	// graceTime is the age below which a request is repeated only if its deadline is at risk. refreshHolders sets it.
	graceTime time.Duration
}

type chunkState struct {
	isDone bool
	// coverCount is the number of requests for the chunk at holders that are not stalled. planRequests sets it.
	coverCount  int
	requestedAt time.Time
	// failedHolders sent a corrupt version of the chunk.
	failedHolders []*holder
}

// holder is a transfer's state of one of File.Holders.
type holder struct {
	health.Estimate
	peer  *health.Peer
	index int
	// jitter, from 0 to 1, separates holders whose estimates differ by noise.
	jitter float64
	// requests are pending, oldest first.
	requests     []*request
	failureCount int
	failedAt     time.Time
	// isExcluded follows an error that a retry would repeat. hasExtraAttempt permits a request after maxHolderAttempts.
	isExcluded, hasExtraAttempt bool
	// hasRefusedRange limits requests to single chunks: a peer refuses a whole range for one damaged chunk.
	hasRefusedRange bool

	// refreshHolders and planRequests set the remaining fields.
	isStalled, isExpired bool
	// overdue is for how long the oldest request has been late.
	overdue time.Duration
	// freeSeconds is the time from now after which the next chunk's transfer would start.
	freeSeconds float64
}

// request asks one holder for consecutive chunks.
type request struct {
	holder  *holder
	chunks  crypt.ChunkRange
	message wire.ReadRequest
	read    health.Read
	// remainingSeconds is the expected time until the response.
	remainingSeconds float64
	wasStalled       bool
	cancel           context.CancelFunc
	// sendRequest sets payload and err before the request goes to transfer.results.
	payload []byte
	err     error
}

func newTransfer(f *Fetcher, target Range) *transfer {
	t := &transfer{
		Fetcher: f, Range: target, startedAt: time.Now(), results: make(chan *request, 1),
		chunks: make([]chunkState, target.Chunks.CountChunks()),
	}
	for index := target.Chunks.First; index < target.Chunks.End; index++ {
		if t.getChunk(index).isDone = target.IsNeeded != nil && !target.IsNeeded(index); !t.getChunk(index).isDone {
			t.missingCount++
		}
	}
	t.description.RiskAt = t.getRiskTime()
	t.setFile(target.File)
	return t
}

// setFile cancels the pending requests, and takes the holders from file.
func (t *transfer) setFile(file *File) {
	t.cancelRequests(func(*request) bool { return true })
	t.File, t.holders = file, make([]holder, len(file.Holders))
	for index, peerID := range file.Holders {
		t.holders[index] = holder{peer: t.Health.GetPeer(peerID), index: index, jitter: rand.Float64()}
	}
}

func (t *transfer) getChunk(index int64) *chunkState { return &t.chunks[index-t.Chunks.First] }

// run requires a preceding refreshHolders.
func (t *transfer) run(ctx context.Context) error {
	defer t.cancelRequests(func(*request) bool { return true })
	timer := time.NewTimer(maxPlanInterval)
	defer timer.Stop()
	t.answeredAt = time.Now()
	for now := t.answeredAt; t.missingCount > 0; t.refreshHolders(now) {
		if t.followSuccessor(now) {
			continue
		}
		if !t.planRequests(now) {
			return fmt.Errorf("%w: none of %d holders returned chunks %d to %d: %w",
				ErrUnavailable, len(t.holders), t.Chunks.First, t.Chunks.End-1, cmp.Or(t.failure, errNoResponse))
		}
		t.publishFollowing()
		timer.Reset(t.computePlanInterval(now))
		if err := t.awaitNextPlan(ctx, timer.C, now); err != nil || t.missingCount == 0 {
			return err
		}
		now = time.Now()
	}
	return nil
}

// awaitNextPlan accepts responses until the range is complete, timeout fires, or a response calls for a new plan. One
// that succeeds soon after plannedAt does not, unless it leaves its holder idle while chunks are open.
func (t *transfer) awaitNextPlan(ctx context.Context, timeout <-chan time.Time, plannedAt time.Time) error {
	for {
		select {
		case finished := <-t.results:
			err := t.finishRequest(finished)
			t.answeredAt = time.Now()
			if err != nil || t.missingCount == 0 || t.answeredAt.Sub(plannedAt) >= t.Health.GetTailLatency()/4 ||
				len(finished.holder.requests) == 0 && slices.ContainsFunc(t.chunks, func(c chunkState) bool { return c.isOpen() }) {
				return nil
			}
		case <-timeout:
			return nil
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
}

// computePlanInterval returns the time until the plan is revised unless a response arrives. Little can change before
// the first request is due. After that, the interval grows with the time since the last response, and
// with the grace time.
func (t *transfer) computePlanInterval(now time.Time) time.Duration {
	tail := t.Health.GetTailLatency()
	untilDue := tail
	if t.getTimeLeft(now) < link.DeferredDeadline {
		for index := range t.holders {
			if h := &t.holders[index]; h.overdue > 0 {
				untilDue = 0
			} else if len(h.requests) > 0 {
				untilDue = min(untilDue, health.ConvertSeconds(h.requests[0].remainingSeconds))
			}
		}
	}
	return min(max(untilDue, now.Sub(t.answeredAt)/4, tail/8, minPlanInterval), maxPlanInterval) + min(t.graceTime/4, maxPlanInterval)
}

// followSuccessor moves to a newer location if every holder is suspect, or if peers reported this one and the transfer
// is slow. It reports whether it did.
func (t *transfer) followSuccessor(now time.Time) bool {
	mayLackHolders := !t.File.IsFromCatalog && now.Sub(t.startedAt) > slowTransferTime
	if !mayLackHolders && slices.ContainsFunc(t.holders, func(h holder) bool { return h.Tier < health.TierSuspect }) {
		return false
	}
	if t.File.Source == nil || t.successorCount == maxSuccessors {
		return false
	}
	successor := t.File.Source.FindSuccessor()
	if successor != nil {
		t.successorCount++
		t.setFile(successor)
	}
	return successor != nil
}

// startRequest adds the chunks to the holder's freeSeconds.
func (t *transfer) startRequest(now time.Time, h *holder, chunks crypt.ChunkRange) {
	ctx, cancel := context.WithCancel(context.Background())
	timeLeft := t.getTimeLeft(now)
	r := &request{holder: h, chunks: chunks, cancel: cancel, message: wire.ReadRequest{
		VolumeId: t.File.VolumeID, FileId: t.File.ID[:], Offset: chunks.GetSealedOffset(), Length: chunks.GetSealedLength(t.File.Size),
		DeadlineMs: int32(timeLeft.Milliseconds()), TargetMs: t.getTargetMs(now),
	}}
	h.freeSeconds += float64(r.message.Length) / h.Rate
	r.remainingSeconds, h.requests = h.freeSeconds, append(h.requests, r)
	r.read.Transfer = &t.description
	h.peer.BeginRead(&r.read, now, r.message.Length, timeLeft, &h.Estimate)
	for index := chunks.First; index < chunks.End; index++ {
		chunk := t.getChunk(index)
		chunk.coverCount, chunk.requestedAt = chunk.coverCount+1, now
	}
	t.StartGoroutine(func() {
		t.sendRequest(ctx, r)
		select {
		case t.results <- r:
		case <-ctx.Done():
		}
	})
}

func (f *Fetcher) sendRequest(ctx context.Context, r *request) {
	peer := r.holder.peer
	var response *wire.ReadResponse
	response, r.payload, r.err = wire.Read.CallWithPayload(ctx, f.Peers.RouteData(peer.ID), &r.message, nil)
	switch now := time.Now(); {
	case r.err == nil:
		f.Metrics.Successes.Inc()
		f.Metrics.Bytes.Add(float64(len(r.payload)))
		r.read.Finish(now, response)
	case ctx.Err() != nil:
		f.Metrics.Cancellations.Inc()
		r.read.Abandon(now)
	default:
		f.Metrics.Failures.Inc()
		r.read.Abandon(now)
		if peer.RecordResult(now, r.err); link.GetCode(r.err) != link.CodeNotFound {
			peer.Penalize(failurePenalty)
		}
	}
}

// cancelRequests removes the pending requests for which isUnneeded holds.
func (t *transfer) cancelRequests(isUnneeded func(*request) bool) {
	for index := range t.holders {
		t.holders[index].requests = slices.DeleteFunc(t.holders[index].requests, func(r *request) bool {
			if !isUnneeded(r) {
				return false
			}
			r.cancel()
			return true
		})
	}
}

// finishRequest returns the request's failure, which it has recorded.
func (t *transfer) finishRequest(finished *request) error {
	h, now, err := finished.holder, time.Now(), finished.err
	if !slices.Contains(h.requests, finished) {
		return nil
	}
	if err == nil {
		isRepeated := t.getChunk(finished.chunks.First).requestedAt.After(finished.read.StartedAt)
		t.stalls.recordResponse(now, now.Sub(finished.read.StartedAt), finished.wasStalled && isRepeated)
		err = t.acceptPayload(now, finished)
	}
	t.cancelRequests(func(r *request) bool {
		return r == finished || !slices.ContainsFunc(t.chunks[r.chunks.First-t.Chunks.First:r.chunks.End-t.Chunks.First], func(c chunkState) bool { return !c.isDone })
	})
	if err != nil {
		t.recordFailure(now, finished, err)
	}
	return err
}

// acceptPayload keeps every intact chunk of a response.
func (t *transfer) acceptPayload(now time.Time, r *request) (err error) {
	defer bufferpool.Put(r.payload)
	t.earnHedgeBytes(r.message.Length)
	for index, rest := r.chunks.First, r.payload; index < r.chunks.End; index++ {
		sealed, chunk := rest[:min(len(rest), crypt.SealedChunkSize)], t.getChunk(index)
		if rest = rest[len(sealed):]; chunk.isDone {
			continue
		}
		// Open accepts only the chunk's exact length, so it writes into the buffer.
		if _, openErr := t.Cipher.Open(t.Sink.GetBuffer(index)[:0], sealed, index); openErr != nil {
			chunk.failedHolders, err = append(chunk.failedHolders, r.holder), ErrCorruptCopy
			r.holder.peer.Penalize(corruptionPenalty)
			continue
		}
		chunk.isDone, r.holder.failureCount, t.hasBegun = true, 0, true
		r.holder.peer.RecordServedChunk(now)
		t.missingCount--
		t.Sink.FinishChunk(index)
	}
	return err
}

// recordFailure decides what the holder of a failed request may still be asked, and reports a damaged copy.
func (t *transfer) recordFailure(now time.Time, r *request, err error) {
	h, code := r.holder, link.GetCode(err)
	if t.failure == nil || code != link.CodeUnavailable {
		t.failure = fmt.Errorf("peer %016x: %w", h.peer.ID, err)
	}
	switch {
	case r.err == nil:
	case code == link.CodeCorrupt && r.chunks.CountChunks() > 1:
		h.hasRefusedRange = true
	case code == link.CodeCorrupt:
		chunk := t.getChunk(r.chunks.First)
		chunk.failedHolders = append(chunk.failedHolders, h)
	case code != link.CodeUnavailable && code != link.CodeOverloaded:
		h.failureCount, h.isExcluded = maxHolderAttempts, true
	case r.read.StartedAt.After(h.failedAt):
		h.failureCount, h.failedAt, h.hasExtraAttempt = h.failureCount+1, now, false
	}
	if bit := uint64(1) << h.index; IsDamaged(err) && t.File.DamagedHolders.Or(bit)&bit == 0 && t.File.IsFromCatalog && h.index < t.File.RecordedCount {
		t.ReportDamage(t.File, h.peer.ID, err)
	}
}
