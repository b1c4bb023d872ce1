package readmeter

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"
)

type observationKey struct{}

// Observation follows one read. It belongs to the request's goroutine. SetLength and SetCacheHit do nothing on nil.
type Observation struct {
	http.ResponseWriter
	meter     *Meter
	request   http.Request
	histogram *latencyHistogram
	// duration is the time from arrivalTime to the final header.
	arrivalTime, duration time.Duration
	// status is zero before the final header.
	status               int
	length, writtenBytes int64
	// firstPartLength replaces length in the deadline of a streamed response.
	firstPartLength int64
	// isAbandoned is set if the client left before the final header.
	isAbandoned, hasWriteFailed bool
}

// GetObservation returns the observation of the client's read that ctx belongs to, or nil for any other work.
func GetObservation(ctx context.Context) *Observation {
	observation, _ := ctx.Value(observationKey{}).(*Observation)
	return observation
}

// SetLength sets the expected length of the response, which decides whether a client that leaves has waited too long.
func (o *Observation) SetLength(length int64) {
	if o != nil {
		o.length = length
	}
}

// StartStream makes the response due when its first part is. It returns the context for the later parts, which are no reads of their own.
func StartStream(ctx context.Context, firstPartLength int64) context.Context {
	if o := GetObservation(ctx); o != nil {
		o.firstPartLength = firstPartLength
	}
	return context.WithValue(ctx, observationKey{}, nil)
}

// SetCacheHit records that this gateway has read the bytes, and whether its cache had them.
func (o *Observation) SetCacheHit(isHit bool) {
	switch {
	case o == nil:
	case isHit:
		o.histogram = &o.meter.hits
	default:
		o.histogram = &o.meter.misses
	}
}

// Wrap returns a handler that counts the GET and HEAD requests for which isFileRead is true.
func (m *Meter) Wrap(next http.Handler, isFileRead func(*http.Request) bool) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet && request.Method != http.MethodHead || !isFileRead(request) {
			next.ServeHTTP(writer, request)
			return
		}
		o := &Observation{ResponseWriter: writer, meter: m, histogram: &m.uncached, arrivalTime: readMonotonicClock()}
		o.request = *request.WithContext(context.WithValue(request.Context(), observationKey{}, o))
		defer o.countRead() // A handler can abort its response by a panic.
		next.ServeHTTP(o, &o.request)
	})
}

// Unwrap is called by http.ResponseController.
func (o *Observation) Unwrap() http.ResponseWriter { return o.ResponseWriter }

// WriteHeader implements http.ResponseWriter.
func (o *Observation) WriteHeader(status int) {
	o.recordStatus(status)
	o.ResponseWriter.WriteHeader(status)
}

// Write implements http.ResponseWriter.
func (o *Observation) Write(data []byte) (int, error) {
	o.recordStatus(http.StatusOK)
	count, err := o.ResponseWriter.Write(data)
	o.writtenBytes, o.hasWriteFailed = o.writtenBytes+int64(count), o.hasWriteFailed || err != nil
	return count, err
}

// recordStatus ignores interim responses.
func (o *Observation) recordStatus(status int) {
	if o.status != 0 || status < http.StatusOK {
		return
	}
	o.status, o.duration, o.isAbandoned = status, readMonotonicClock()-o.arrivalTime, o.request.Context().Err() != nil
	if values := o.Header()["Content-Length"]; status < http.StatusMultipleChoices && o.request.Method == http.MethodGet && len(values) == 1 {
		o.length, _ = strconv.ParseInt(values[0], 10, 64) // Gateways send only valid lengths.
	}
}

// countRead ignores correct refusals, redirects, which count where they lead, and clients that left before the deadline.
func (o *Observation) countRead() {
	o.recordStatus(http.StatusInternalServerError)
	isLate := o.duration > o.meter.computeDeadline(cmp.Or(o.firstPartLength, o.length))
	switch {
	case o.isAbandoned && !isLate, o.status/100 == 4, o.status == http.StatusNotImplemented, o.status == http.StatusTemporaryRedirect:
	case o.isAbandoned, o.status >= http.StatusInternalServerError, o.isAborted():
		o.meter.failedCount.Add(1)
	default:
		if o.histogram.addDuration(o.duration); isLate {
			o.meter.lateCount.Add(1)
		}
	}
}

// isAborted reports whether the gateway ended a body early, although its client was still receiving.
func (o *Observation) isAborted() bool {
	return o.writtenBytes < o.length && !o.hasWriteFailed && o.request.Context().Err() == nil
}
