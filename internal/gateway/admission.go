package gateway

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/selwyn-commons/holdfast/internal/admission"
	"github.com/selwyn-commons/holdfast/internal/crypt"
)

// journal/overload.md has the measurements behind these values.
const (
	// windowPerProcessor is about 5 ms of work, in units of one small fetch or one chunk.
	windowPerProcessor = 32
	maxWaitingReads    = 16384
	lifoDelay          = 250 * time.Millisecond

	// A read's deadline is 1 s plus 2 s per MB. No request waits longer than maxAdmissionWait, after which clients time out.
	baseDeadline     = time.Second
	deadlinePerByte  = 2 * time.Microsecond
	maxAdmissionWait = 30 * time.Second
)

// admissionControl delays and refuses the work that the cache cannot answer while the gateway is short of CPU.
type admissionControl struct {
	marker *admission.Marker
	reads  *admission.Queue
}

func newAdmissionControl() (admissionControl, error) {
	marker, err := admission.NewMarker()
	if err != nil {
		return admissionControl{}, err
	}
	config := admission.Config{
		Window: windowPerProcessor * runtime.GOMAXPROCS(0), MaxWaiting: maxWaitingReads, LIFODelay: lifoDelay, AwaitMarker: marker.AwaitRoundTrip,
	}
	// An experiment: "WINDOW_PER_PROCESSOR LIFO_MILLISECONDS".
	var window, lifoMilliseconds int
	if _, err := fmt.Sscan(os.Getenv("HOLDFAST_ADMISSION"), &window, &lifoMilliseconds); err == nil {
		config.Window, config.LIFODelay = window*runtime.GOMAXPROCS(0), time.Duration(lifoMilliseconds)*time.Millisecond
	}
	return admissionControl{marker: marker, reads: admission.NewQueue(config)}, nil
}

// admitResponse returns when a response may be built. It waits for as long as a fetch could still meet the deadline.
func (g *Gateway) admitResponse(ctx context.Context, shared *response) error {
	length := shared.key.length
	// A long response is charged for the segments that it fetches at once. Its own window paces the others.
	cost := int(1 + min(length, segmentWindow*segmentBytes)/crypt.ChunkSize)
	maxWait := min(baseDeadline+time.Duration(length)*deadlinePerByte-g.scheduler.getTailLatency(), maxAdmissionWait)
	waitTime, err := g.admission.reads.Admit(ctx, &shared.ticket, cost, maxWait)
	return g.recordAdmission("read", waitTime, err)
}

// recordAdmission counts a request that waited, and returns the error for its client.
func (g *Gateway) recordAdmission(kind string, waitTime time.Duration, err error) error {
	result := "admitted"
	switch {
	case err == nil && waitTime == 0:
		return nil
	case errors.Is(err, admission.ErrDeadline):
		result, err = "deadline", fmt.Errorf("%w: %w", ErrOverloaded, err)
	case errors.Is(err, admission.ErrQueueFull):
		result, err = "queue_full", fmt.Errorf("%w: %w", ErrOverloaded, err)
	case err != nil:
		result, err = "cancelled", fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	g.metrics.admissionWaits.WithLabelValues(kind, result).Inc()
	return err
}
