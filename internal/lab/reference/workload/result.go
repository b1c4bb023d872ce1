package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/content"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// Causes of a missed read or a refused upload. An unexpected HTTP status is "status_CODE".
const (
	causeLate       = "late"
	causeTimeout    = "timeout"
	causeConnection = "connection"
	causeRedirect   = "redirect"
	causeAborted    = "aborted"
	causeOverflow   = "overflow"
	causeViolation  = "violation"
	// causeUnfinished is no miss: the phase ended before the request's deadline.
	causeUnfinished = "unfinished"
)

// The names of the latency histograms.
const (
	LatencyPhoto           = "photo"
	LatencySinglePhoto     = "single_photo"
	LatencyGalleryPhoto    = "gallery_photo"
	LatencySafariFirstByte = "safari_first_byte"
	LatencyVideoFirstByte  = "video_download_first_byte"
	LatencyPlayerFirstByte = "player_first_byte"
	LatencyPlayerSeek      = "player_seek"
	LatencyPlayerStart     = "player_start"
	LatencyUpload          = "upload"
	LatencyScheduleLag     = "schedule_lag"
)

// MaxExampleCount bounds the examples of misses, and those of violations, in a slice's Result.
const MaxExampleCount = 20

// InfiniteLatency is recorded for a failed read. It is the largest value of a histogram.
const InfiniteLatency = time.Hour

var (
	errTruncatedBody = errors.New("a gateway without a fault ended a body early")
	// errAbortedStream replaces errTruncatedBody where the store does not promise a whole response.
	errAbortedStream = errors.New("a gateway without a fault aborted a stream")
)

func classifyError(err error) string {
	status, hasStatus := errors.AsType[*StatusError](err)
	switch {
	case hasStatus && status.Code != http.StatusNotFound:
		return fmt.Sprint("status_", status.Code)
	case errors.Is(err, errAbortedStream):
		return causeAborted
	case hasStatus, errors.Is(err, content.ErrWrongBytes), errors.Is(err, content.ErrWrongLength),
		errors.Is(err, errWrongAcknowledgement), errors.Is(err, errTruncatedBody):
		return causeViolation
	case errors.Is(err, errRedirectFailed):
		return causeRedirect
	}
	return causeConnection
}

// outcome is the result of a request. An empty cause means success.
type outcome struct {
	cause, detail                     string
	size                              int64
	latency, deadline, firstByte, lag time.Duration
	// delay is the time from the request's schedule to the start of the span that latency and deadline describe.
	delay             time.Duration
	spans             []playback
	route             Route
	usedFaultyGateway bool
}

// hasFailed reports whether the request ended with an error, as opposed to slowly or with the phase.
func (o *outcome) hasFailed() bool {
	return o.cause != "" && o.cause != causeLate && o.cause != causeUnfinished
}

// Counts describes the requests that were scheduled in an interval. A read is in time, missed or unfinished.
type Counts struct {
	ReadCount       int64 `json:"reads"`
	InTimeCount     int64 `json:"reads_in_time"`
	MissCount       int64 `json:"misses"`
	UnfinishedCount int64 `json:"reads_unfinished"`
	// OfferedBytes counts the whole file of a download, and the watched bytes of a player.
	OfferedBytes int64 `json:"offered_bytes"`
	InTimeBytes  int64 `json:"bytes_in_time"`
	MissedBytes  int64 `json:"bytes_missed"`
	// RedirectedCount counts the reads that followed a redirect to another gateway.
	RedirectedCount int64 `json:"reads_redirected"`
	// PhotoCount and PhotoMissCount count reads of files under 4 MB.
	PhotoCount     int64 `json:"photo_reads"`
	PhotoMissCount int64 `json:"photo_misses"`
	// FaultyCount and FaultyMissCount count the reads that contacted a gateway that gets a fault.
	FaultyCount       int64 `json:"reads_at_faulty_gateways"`
	FaultyMissCount   int64 `json:"misses_at_faulty_gateways"`
	SilentCount       int64 `json:"reads_without_byte_for_60s"`
	UploadCount       int64 `json:"uploads"`
	AcknowledgedCount int64 `json:"uploads_acknowledged"`
	AcknowledgedBytes int64 `json:"upload_bytes_acknowledged"`
	RefusedCount      int64 `json:"uploads_refused"`
	ViolationCount    int64 `json:"violations"`
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.ReadCount += other.ReadCount
	c.InTimeCount += other.InTimeCount
	c.MissCount += other.MissCount
	c.UnfinishedCount += other.UnfinishedCount
	c.OfferedBytes += other.OfferedBytes
	c.InTimeBytes += other.InTimeBytes
	c.MissedBytes += other.MissedBytes
	c.RedirectedCount += other.RedirectedCount
	c.PhotoCount += other.PhotoCount
	c.PhotoMissCount += other.PhotoMissCount
	c.FaultyCount += other.FaultyCount
	c.FaultyMissCount += other.FaultyMissCount
	c.SilentCount += other.SilentCount
	c.UploadCount += other.UploadCount
	c.AcknowledgedCount += other.AcknowledgedCount
	c.AcknowledgedBytes += other.AcknowledgedBytes
	c.RefusedCount += other.RefusedCount
	c.ViolationCount += other.ViolationCount
}

// ByteCounts counts the body bytes that arrived during the measurement, and the lengths of responses by X-Cache.
type ByteCounts struct{ ReceivedBytes, HitBytes, MissBytes int64 }

// Result is what one or more slices measured.
type Result struct {
	ByteCounts
	// Seconds has the counts of each second of the measurement.
	Seconds []Counts
	// Causes counts misses and refusals by "KIND CAUSE".
	Causes map[string]int64
	// Attribution counts misses by "TIMING KIND ADDRESSING CAUSE STAGE", and Unfinished the unfinished reads by kind.
	Attribution, Unfinished map[string]int64
	// FailedChecks counts the health checks that a gateway without a fault failed, by "GATEWAY_INDEX REASON".
	FailedChecks            map[string]int64
	PlayedTime, StalledTime time.Duration
	// Histograms has each slice's encoded histogram by name. Those of a period are named by FormatPeriodName.
	Histograms map[string][]string
	// Misses is a uniform sample of each slice's misses.
	Misses     []Miss
	Violations []string
}

// NewResult returns an empty result for plan.
func NewResult(plan *Plan) *Result {
	return &Result{
		Seconds: make([]Counts, (plan.Duration+time.Second-1)/time.Second), Histograms: map[string][]string{},
		Causes: map[string]int64{}, Attribution: map[string]int64{}, Unfinished: map[string]int64{}, FailedChecks: map[string]int64{},
	}
}

// FormatPeriodName returns the name of the histogram of a period's photo latencies.
func FormatPeriodName(periodIndex int) string {
	return fmt.Sprint(LatencyPhoto, "_period_", periodIndex)
}

// Add merges the result of another slice of the same plan.
func (r *Result) Add(other *Result) {
	r.ReceivedBytes += other.ReceivedBytes
	r.HitBytes += other.HitBytes
	r.MissBytes += other.MissBytes
	r.PlayedTime += other.PlayedTime
	r.StalledTime += other.StalledTime
	r.Misses, r.Violations = append(r.Misses, other.Misses...), append(r.Violations, other.Violations...)
	for index, counts := range other.Seconds {
		r.Seconds[index].Add(counts)
	}
	addCounts(r.Causes, other.Causes)
	addCounts(r.Attribution, other.Attribution)
	addCounts(r.FailedChecks, other.FailedChecks)
	addCounts(r.Unfinished, other.Unfinished)
	for name, encodings := range other.Histograms {
		r.Histograms[name] = append(r.Histograms[name], encodings...)
	}
}

func addCounts(total, other map[string]int64) {
	for key, count := range other {
		total[key] += count
	}
}

// recorder builds a Result. It is safe for concurrent use.
type recorder struct {
	plan *Plan

	mutex      sync.Mutex
	result     *Result
	histograms map[string]stats.Histogram
	missCount  int
}

func newRecorder(plan *Plan) *recorder {
	return &recorder{plan: plan, result: NewResult(plan), histograms: map[string]stats.Histogram{}}
}

func (r *recorder) recordLatency(name string, latency time.Duration) {
	if _, exists := r.histograms[name]; !exists {
		r.histograms[name] = stats.NewHistogram(3)
	}
	r.histograms[name].RecordLatency(latency)
}

// recordViolation also takes requests that are not measured, which it counts in the nearest second.
func (r *recorder) recordViolation(request Request, detail string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Seconds[min(max(request.Time, 0), r.plan.Duration-1)/time.Second].ViolationCount++
	if len(r.result.Violations) < MaxExampleCount {
		r.result.Violations = append(r.result.Violations, fmt.Sprintf("file %d of %d bytes at %v: %s", request.File.Index, request.File.Size, request.Time, detail))
	}
}

func (r *recorder) recordRead(request Request, o outcome) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts := Counts{ReadCount: 1, OfferedBytes: o.size}
	switch o.cause {
	case "":
		counts.InTimeCount, counts.InTimeBytes = 1, o.size
	case causeUnfinished:
		counts.UnfinishedCount = 1
		r.result.Unfinished[request.getKind()]++
	default:
		counts.MissCount, counts.MissedBytes = 1, o.size
		r.recordMiss(request, o)
	}
	if o.route.IsRedirected {
		counts.RedirectedCount = 1
	}
	if o.hasFailed() {
		o.latency = InfiniteLatency
	}
	if o.usedFaultyGateway {
		counts.FaultyCount, counts.FaultyMissCount = 1, counts.MissCount
	}
	if o.firstByte >= silenceLimit {
		counts.SilentCount = 1
	}
	if request.File.Size < smallFileBytes {
		counts.PhotoCount, counts.PhotoMissCount = 1, counts.MissCount
		r.recordLatency(LatencyPhoto, o.latency)
		if request.pageBytes > 0 {
			r.recordLatency(LatencyGalleryPhoto, o.latency)
		} else {
			r.recordLatency(LatencySinglePhoto, o.latency)
		}
		r.recordLatency(FormatPeriodName(int(request.Time*time.Duration(r.plan.PeriodCount)/r.plan.Duration)), o.latency)
	} else if request.File.IsVideo && !request.IsPlayer {
		r.recordLatency(LatencyVideoFirstByte, o.firstByte)
	}
	name := LatencyPlayerFirstByte
	for _, span := range o.spans {
		if span.hasFailed {
			span.firstByte, span.startedAt = InfiniteLatency, InfiniteLatency
		}
		if request.IsSafari {
			r.recordLatency(LatencySafariFirstByte, span.firstByte)
		}
		r.recordLatency(name, span.firstByte)
		r.recordLatency(LatencyPlayerStart, span.startedAt)
		r.result.PlayedTime += span.watchTime
		r.result.StalledTime += span.stalled
		name = LatencyPlayerSeek
	}
	r.recordLatency(LatencyScheduleLag, o.lag)
	r.result.Seconds[request.Time/time.Second].Add(counts)
}

func (r *recorder) recordMiss(request Request, o outcome) {
	start := request.Time + o.delay
	miss := Miss{
		Seconds: start.Seconds(), Timing: r.plan.describeTiming(start, start+min(o.latency, o.deadline)), Rank: request.File.Index, Size: request.File.Size,
		Kind: request.getKind(), Addressing: request.Addressing, Cause: o.cause, Detail: o.detail, Route: o.route,
		FirstByteSeconds: o.firstByte.Seconds(), LatencySeconds: o.latency.Seconds(), DeadlineSeconds: o.deadline.Seconds(),
	}
	r.result.Causes[miss.Kind+" "+o.cause]++
	r.result.Attribution[miss.formatClass()]++
	if r.missCount++; r.missCount <= MaxExampleCount {
		r.result.Misses = append(r.result.Misses, miss)
	} else if index := rand.IntN(r.missCount); index < MaxExampleCount {
		r.result.Misses[index] = miss
	}
}

func (r *recorder) recordFailedCheck(gatewayIndex int, offset time.Duration, err error) {
	if offset < 0 || offset >= r.plan.Duration || r.plan.hadFault(gatewayIndex, offset-healthInterval, offset) {
		return
	}
	body := struct{ Code string }{classifyError(err)}
	if status, hasStatus := errors.AsType[*StatusError](err); hasStatus {
		_ = json.Unmarshal([]byte(status.Body), &body) // Without a code, the status is the reason.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.FailedChecks[fmt.Sprint(gatewayIndex, " ", body.Code)]++
}

func (r *recorder) recordUpload(request Request, o outcome) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts := &r.result.Seconds[request.Time/time.Second]
	counts.UploadCount++
	if o.cause == "" {
		counts.AcknowledgedCount++
		counts.AcknowledgedBytes += o.size
		r.recordLatency(LatencyUpload, o.latency)
	} else if o.cause != causeUnfinished {
		counts.RefusedCount++
		r.result.Causes["upload "+o.cause]++
	}
}

func (r *recorder) buildResult(byteCounts ByteCounts) (*Result, error) {
	r.result.ByteCounts = byteCounts
	for name, histogram := range r.histograms {
		encoding, err := histogram.Encode()
		if err != nil {
			return nil, err
		}
		r.result.Histograms[name] = []string{encoding}
	}
	return r.result, nil
}
