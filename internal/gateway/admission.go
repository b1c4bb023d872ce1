package gateway

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/selwyn-commons/holdfast/internal/admission"
)

// journal/overload.md has the measurements behind these values.
const (
	// A read costs 1, and 1 more for each bytesPerCost, which takes about as much CPU time as a small read.
	bytesPerCost       = 256 << 10
	windowPerProcessor = 8
	minWindow          = 32
	maxWaitingReads    = 16384
	lifoDelay          = 250 * time.Millisecond

	// Saturated uplinks raise the tail latency, but most fetches stay quick and must not be refused early.
	maxFetchAllowance = 100 * time.Millisecond
	// Another gateway that asks for a segment fetches it from the peers after a refusal, and needs time for that.
	maxSegmentWait = 100 * time.Millisecond

	// An upload holds its slot for at most maxUploadSlotTime, so large uploads and slow peers cannot block the others.
	uploadSlotsPerProcessor = 32
	minUploadSlots          = 256
	maxUploadSlotTime       = time.Second
	maxUploadWait           = 5 * time.Second
	maxWaitingUploads       = 2048
)

// admissionControl delays and refuses uncached reads while the gateway is short of CPU, and uploads while too many run.
type admissionControl struct {
	marker         *admission.Marker
	reads, uploads *admission.Queue
}

func newAdmissionControl() (admissionControl, error) {
	marker, err := admission.NewMarker()
	if err != nil {
		return admissionControl{}, err
	}
	reads := admission.NewQueue(admission.Config{
		Window: max(windowPerProcessor*runtime.GOMAXPROCS(0), minWindow), MaxWaiting: maxWaitingReads, LIFODelay: lifoDelay,
		AwaitMarker: marker.AwaitRoundTrip,
	})
	uploads := admission.NewQueue(admission.Config{
		Window: max(uploadSlotsPerProcessor*runtime.GOMAXPROCS(0), minUploadSlots), MaxWaiting: maxWaitingUploads, LIFODelay: maxUploadWait / 2,
	})
	return admissionControl{marker: marker, reads: reads, uploads: uploads}, nil
}

// admitResponse returns when a response may be built. It waits for as long as a fetch could still meet the deadline.
func (g *Gateway) admitResponse(ctx context.Context, shared *response) error {
	// A long response is charged for the segments that it fetches at once. Its own window paces the others.
	cost := int(1 + min(shared.key.length, segmentWindow*segmentBytes)/bytesPerCost)
	kind, maxWait := "read", min(g.computeReadDeadline(shared.key.length)-min(g.scheduler.getTailLatency(), maxFetchAllowance), maxRequestDeadline)
	if shared.key.origin == originGateway {
		kind, maxWait = "segment", maxSegmentWait
	}
	waitTime, err := g.admission.reads.Admit(ctx, &shared.ticket, cost, maxWait)
	return g.recordAdmission(kind, waitTime, err)
}

// admitUpload returns when an upload may be stored. The caller calls release when it is acknowledged or has failed.
func (g *Gateway) admitUpload(ctx context.Context) (release func(), err error) {
	uploads := g.admission.uploads
	waitTime, err := uploads.Admit(ctx, new(admission.Ticket), 1, maxUploadWait)
	if err = g.recordAdmission("upload", waitTime, err); err != nil {
		g.metrics.refusals.WithLabelValues(classifyFailure(ctx, err)).Inc()
		return nil, err
	}
	timer := time.AfterFunc(maxUploadSlotTime, func() { uploads.Release(1) })
	return func() {
		if timer.Stop() {
			uploads.Release(1)
		}
	}, nil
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
