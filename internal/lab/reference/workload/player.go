package workload

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	// timePerByte is 4 Mbit/s.
	timePerByte = 2 * time.Microsecond
	// A player starts once it has startBuffer of video, and stops reading while it has maxBuffer.
	startBuffer, maxBuffer = time.Second, 10 * time.Second
	// A viewer watches for minWatchTime plus an exponential time, and then seeks or stops.
	minWatchTime, meanExtraWatchTime = 4 * time.Second, 8 * time.Second
	seekProbability                  = 0.5
	// Safari first requests this many bytes, to learn the size.
	probeBytes = 2
)

// playback models the playing of one span of a video, from its start or from a seek. Times are offsets from that request.
type playback struct {
	// watchTime is how much of the video the viewer watches, and buffered how much has arrived.
	watchTime, buffered time.Duration
	// startedAt is when playing began, and completedAt when all of watchTime had arrived. Both are 0 until then.
	firstByte, startedAt, completedAt time.Duration
	stalled                           time.Duration
	// hasFailed is set if the span ended with an error before its first byte.
	hasFailed bool
}

// getPlayTime returns when position is played, unless there is another stall.
func (p *playback) getPlayTime(position time.Duration) time.Duration {
	return p.startedAt + p.stalled + position
}

func (p *playback) addBytes(now time.Duration, byteCount int) {
	if p.startedAt > 0 && p.completedAt == 0 {
		p.stalled += max(0, now-p.getPlayTime(p.buffered))
	}
	p.buffered += time.Duration(byteCount) * timePerByte
	if p.startedAt == 0 && p.buffered >= min(startBuffer, p.watchTime) {
		p.startedAt = now
	}
	if p.completedAt == 0 && p.buffered >= p.watchTime {
		p.completedAt = now
	}
}

// stopPlaying ends the span at now, and reduces watchTime to what was played.
func (p *playback) stopPlaying(now time.Duration) {
	p.addBytes(now, 0)
	p.startedAt = cmp.Or(p.startedAt, now)
	p.watchTime = min(p.watchTime, now-p.getPlayTime(0))
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// playVideo is one read. It misses if the watched bytes of any span fail or pass the deadline for their size.
func (r *phaseRun) playVideo(ctx context.Context, v *visitor, request Request) outcome {
	random, start, size := rand.New(rand.NewPCG(request.seed, 0)), r.origin.Add(request.Time), request.File.Size
	var session outcome
	for offset := int64(0); ; offset, start = random.Int64N(size-int64(minWatchTime/timePerByte)), time.Now() {
		watchTime := minWatchTime + time.Duration(random.ExpFloat64()*float64(meanExtraWatchTime))
		span := playback{watchTime: min(watchTime, time.Duration(size-offset)*timePerByte)}
		result := r.playSpan(ctx, v, request, &span, r.newReceiver(request.File, offset, size, start))
		session.spans, session.size = append(session.spans, span), session.size+result.size
		session.usedFaultyGateway = session.usedFaultyGateway || result.usedFaultyGateway
		session.firstByte = max(session.firstByte, span.firstByte)
		if session.cause == "" || result.cause == causeViolation {
			session.cause, session.detail, session.route = result.cause, result.detail, result.route
			session.delay, session.latency, session.deadline = start.Sub(r.origin)-request.Time, result.latency, result.deadline
		}
		if (result.cause != "" && result.cause != causeLate) || ctx.Err() != nil || random.Float64() >= seekProbability {
			return session
		}
	}
}

// playSpan reads ahead of the playing position, also beyond what will be watched, until the viewer leaves the span.
func (r *phaseRun) playSpan(ctx context.Context, v *visitor, request Request, span *playback, body *receiver) outcome {
	getTimeUntil := func(position time.Duration) time.Duration { return span.getPlayTime(position) - time.Since(body.start) }
	result := runTransfer(ctx, body.start, int64(span.watchTime/timePerByte), func(ctx context.Context) (err error) {
		ctx, leave := context.WithCancel(ctx)
		defer leave()
		scheduleLeave := sync.OnceFunc(func() { time.AfterFunc(getTimeUntil(span.watchTime), leave) })
		player := writerFunc(func(data []byte) (int, error) {
			if _, err := body.Write(data); err != nil {
				return 0, err
			}
			if span.addBytes(time.Since(body.start), len(data)); span.completedAt > 0 {
				scheduleLeave()
			}
			if delay := getTimeUntil(span.buffered - maxBuffer); delay > 0 {
				syncutil.Sleep(ctx, delay)
			}
			return len(data), ctx.Err()
		})
		if request.IsSafari && body.offset == 0 {
			probe := r.newReceiver(request.File, 0, probeBytes, body.start)
			err = r.fetchRemainder(ctx, v, request, probe, probe)
			body.route = probe.route
			body.isConnected.Store(probe.isConnected.Load())
		}
		for err == nil && body.offset < request.File.Size {
			err = r.fetchRemainder(ctx, v, request, body, player)
		}
		if err != nil && (span.completedAt == 0 || ctx.Err() == nil) {
			return err
		}
		<-ctx.Done()
		return nil
	})
	span.firstByte, span.hasFailed = body.getFirstByteLatency(), body.firstByte == 0 && result.hasFailed()
	span.stopPlaying(result.latency)
	result.latency = cmp.Or(span.completedAt, result.latency)
	body.completeOutcome(&result)
	return result
}
