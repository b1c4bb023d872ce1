package gateway

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/read"
	"github.com/selwyn-commons/holdfast/internal/gateway/upload"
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
	// The gateway counts as short of CPU for cpuShortageTime after a read has waited maxSegmentWait.
	cpuShortageTime = 2 * time.Second

	// An upload holds its slot for at most maxUploadSlotTime, so large uploads and slow peers cannot block the others.
	uploadSlotsPerProcessor = 32
	minUploadSlots          = 256
	maxUploadSlotTime       = time.Second
	maxUploadWait           = 5 * time.Second
	maxWaitingUploads       = 2048

	// While the downlinks are not saturated, downlinkWindowBytes start in each downlinkCheckInterval. An upload costs
	// the bytes that it sends to a target at once.
	downlinkWindowBytes    = 8 << 20
	downlinkCheckInterval  = 2 * time.Millisecond
	saturatedCheckInterval = 50 * time.Millisecond
	// An upload is refused before its body while earlyRefusalCount wait, and one timed out within earlyRefusalTime.
	earlyRefusalCount = 16
	earlyRefusalTime  = 2 * time.Second
)

var errDownlinksSaturated = errors.New("the downlinks of the peers are saturated")

// admissionControl delays and refuses uncached reads while the gateway is short of CPU, and uploads while too many
// run or their targets' downlinks are saturated.
type admissionControl struct {
	marker                    *admission.Marker
	reads, uploads, downlinks *admission.Queue
	uploadShares              admission.Shares
	// isRefusingEarly is renewed by each upload that times out in downlinks.
	isRefusingEarly syncutil.Lease
	isShortOfCPU    syncutil.Lease
}

func newAdmissionControl(waitForDownlinks func()) (*admissionControl, error) {
	marker, err := admission.NewMarker()
	if err != nil {
		return nil, err
	}
	reads := admission.NewQueue(admission.Config{
		Window: max(windowPerProcessor*runtime.GOMAXPROCS(0), minWindow), MaxWaiting: maxWaitingReads, LIFODelay: lifoDelay,
		AwaitMarker: marker.AwaitRoundTrip,
	})
	uploads := admission.NewQueue(admission.Config{
		Window: max(uploadSlotsPerProcessor*runtime.GOMAXPROCS(0), minUploadSlots), MaxWaiting: maxWaitingUploads, LIFODelay: maxUploadWait / 2,
	})
	downlinks := admission.NewQueue(admission.Config{
		Window: downlinkWindowBytes, MaxWaiting: maxWaitingUploads, LIFODelay: maxUploadWait, AwaitMarker: waitForDownlinks,
	})
	return &admissionControl{marker: marker, reads: reads, uploads: uploads, downlinks: downlinks}, nil
}

// waitForDownlinks first gives the admitted uploads time to reach their targets.
func (g *Gateway) waitForDownlinks() {
	for interval := downlinkCheckInterval; syncutil.Sleep(g.ctx, interval) && g.health.AreDownlinksSaturated(); {
		interval = saturatedCheckInterval
	}
}

// checkUploadBacklog refuses an upload that would only wait until its timeout, unless its client sends little.
func (g *Gateway) checkUploadBacklog(ctx context.Context, sizeHint int64) error {
	a := g.admission
	if a.isRefusingEarly.IsValid() && !a.uploadShares.AddDemand(admission.GetClientID(ctx), max(sizeHint, 0)) && a.downlinks.CountWaiting() >= earlyRefusalCount {
		return fmt.Errorf("%w: %w", ErrOverloaded, errDownlinksSaturated)
	}
	return nil
}

// admitRead returns when a range may be loaded. It waits for as long as a fetch could still meet the deadline.
func (g *Gateway) admitRead(ctx context.Context, ticket *admission.Ticket, request *read.Request) error {
	kind, maxWait := "read", g.reader.ComputeDeadline(request.Length)-min(g.health.GetTailLatency(), maxFetchAllowance)
	if request.IsForwarded {
		kind, maxWait = "segment", maxSegmentWait
	}
	waitTime, err := g.admission.reads.Admit(ctx, ticket, int(1+request.Length/bytesPerCost), maxWait)
	if waitTime >= maxSegmentWait {
		g.admission.isShortOfCPU.Renew(time.Now().Add(cpuShortageTime))
	}
	return g.recordAdmission(kind, waitTime, err)
}

// admitUpload returns when an upload may be stored. The caller calls release when it is acknowledged or has failed.
func (g *Gateway) admitUpload(ctx context.Context, size int64) (release func(), err error) {
	a, uploads := g.admission, g.admission.uploads
	ticket := &admission.Ticket{IsExpedited: a.downlinks.CountWaiting() > 0 && a.uploadShares.AddDemand(admission.GetClientID(ctx), size)}
	maxWait := maxUploadWait + g.reader.ComputeDeadline(min(size, upload.MaxBufferedBytes))
	waitTime, err := a.downlinks.Admit(ctx, ticket, int(min(size, peerwrite.PartWindow*peerwrite.PartBytes)), maxWait)
	if errors.Is(err, admission.ErrDeadline) || errors.Is(err, admission.ErrQueueFull) {
		a.isRefusingEarly.Renew(time.Now().Add(earlyRefusalTime))
		err = fmt.Errorf("%w: %w", errDownlinksSaturated, err)
	} else if err == nil {
		var slotWaitTime time.Duration
		slotWaitTime, err = uploads.Admit(ctx, new(admission.Ticket), 1, maxUploadWait)
		waitTime += slotWaitTime
	}
	if err = g.recordAdmission("upload", waitTime, err); err != nil {
		g.metrics.uploads.CountRefusal(ctx, err)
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
