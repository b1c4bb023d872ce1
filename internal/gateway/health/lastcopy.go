package health

import (
	"context"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// lastCopyPeriod is the busy time after which a lastCopyGate closes. Each period costs the source one round trip.
	lastCopyPeriod = 2 * time.Second
	// maxLastCopyPeriod keeps one read that hangs from stopping the others.
	maxLastCopyPeriod = 20 * time.Second
	gateCheckInterval = 10 * time.Millisecond
)

// ReadLastCopy reads from the only reachable copy of a file. Such reads get link.ReservedWeight bytes of the peer's
// uplink for each byte of the clients'.
func (p *Peer) ReadLastCopy(ctx context.Context, caller link.Caller, request *wire.ReadRequest) ([]byte, error) {
	isAlone, err := p.lastCopyGate.beginRead(ctx)
	if err != nil {
		return nil, err
	}
	// A peer that ignores the reserved share obeys the deadline, and the gate then gives the clients their part.
	request.DeadlineMs = int32(link.EarliestDeadline.Milliseconds())
	var isReserved bool
	call := func(ctx context.Context, request link.Request) (link.Response, error) {
		response, err := link.WithReservedShare(caller).Call(ctx, request)
		isReserved = response.IsReserved
		return response, err
	}
	response, sealed, err := wire.Read.CallWithPayload(ctx, link.CallerFunc(call), request, nil)
	p.lastCopyGate.finishRead(response, isReserved, isAlone)
	return sealed, err
}

// lastCopyGate divides in time the uplink of a peer that has no reserved share, which is any up to release 67e65ec4.
// After each period, it lets the running reads of last copies end, and pauses if clients' reads wait at the peer.
type lastCopyGate struct {
	mutex        sync.Mutex
	isEnabled    bool
	runningCount int
	// The period's busy time is busyTime, plus the time from busySince while reads are running.
	busyTime             time.Duration
	busySince, reopensAt time.Time
	// hasClients is from the latest read that began alone. The queue that any other reports includes last copies.
	hasClients bool
}

// beginRead waits until the gate is open, and reports whether no other read is running. finishRead must follow.
func (g *lastCopyGate) beginRead(ctx context.Context) (isAlone bool, err error) {
	for {
		g.mutex.Lock()
		now := time.Now()
		if isAlone = g.runningCount == 0; isAlone {
			g.busySince = now
		}
		busyTime := g.busyTime + now.Sub(g.busySince)
		isOpen := !g.isEnabled || !now.Before(g.reopensAt) && (busyTime < lastCopyPeriod || busyTime > maxLastCopyPeriod)
		if isOpen {
			g.runningCount++
		}
		g.mutex.Unlock()
		if isOpen {
			return isAlone, nil
		}
		if !syncutil.Sleep(ctx, gateCheckInterval) {
			return false, ctx.Err()
		}
	}
}

// finishRead takes a nil response after a failure.
func (g *lastCopyGate) finishRead(response *wire.ReadResponse, isReserved, isAlone bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if response != nil {
		if g.isEnabled = !isReserved; isAlone {
			g.hasClients = response.QueuedBytes > 0
		}
	}
	if g.runningCount--; g.runningCount > 0 {
		return
	}
	if g.busyTime += time.Since(g.busySince); g.busyTime >= lastCopyPeriod {
		// The time of a read that failed may have been idle.
		if g.hasClients && response != nil {
			g.reopensAt = time.Now().Add(g.busyTime / link.ReservedWeight)
		}
		g.busyTime = 0
	}
}
