package link

import (
	"net"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link/congestion"
)

const (
	// A marker follows quantaPerMarker quanta or markerInterval of a connection's bulk data, and its last byte. A link
	// that needs longer for those quanta gets that time, because each marker costs three further packets.
	quantaPerMarker = 3
	markerInterval  = 30 * time.Millisecond
	// A marker behind more than maxUnqueuedBytes may wait for TCP's congestion window, which resembles a queue in the
	// modem. An idle connection is then probed every probeInterval.
	maxUnqueuedBytes = 12 << 10
	probeInterval    = 25 * time.Millisecond
	// Probes are at least minProbeSpacingBytes of the rate apart, which limits their share of a slow link.
	minProbeSpacingBytes = 8 << 10
	// slowStartRoundTrips is the time after which a busy connection's congestion window has grown to fit the link.
	slowStartRoundTrips = 12
	// maxUnpacedBytes is how far a connection may exceed its estimated window while the capacity is unknown.
	maxUnpacedBytes = 1 << 20
	// Probes stop after probeTimeout without progress of bulk data.
	probeTimeout = 2 * time.Second
)

// marker is a sample that awaits its answer.
type marker = congestion.Sample

// flow is what an Uplink knows about one connection's path. The Uplink's mutex guards it.
type flow struct {
	path congestion.Path
	// hasValidBase is set once the path was sampled without congestion. Before that, its base round trip may
	// include the queue.
	hasValidBase bool
	// unacknowledgedBytes is the bulk data without an answer, of which unmarkedBytes has no marker yet.
	unacknowledgedBytes, unmarkedBytes int
	pendingProbeCount                  int
	// spacingBytes is what remains of the plaintext that the last marker announced.
	spacingBytes        int
	followsIdle         bool
	markedAt, busySince time.Time
}

// isAwaitingSpacing reports whether the receiver may be sleeping until the announced bytes have arrived.
func (f *flow) isAwaitingSpacing(now time.Time) bool {
	return f.spacingBytes > 0 && now.Sub(f.markedAt) < markerInterval
}

func (f *flow) isInSlowStart(now time.Time) bool {
	return now.Sub(f.busySince) < slowStartRoundTrips*f.path.GetBaseRoundTrip()
}

// checkWindow reports whether further bytes would probably wait in the kernel, and whether they must not be sent: slow
// start releases what has waited at twice the link's rate, so only one marker's worth may wait.
func (f *flow) checkWindow(rate float64, now time.Time) (isStalled, isBlocked bool) {
	markedBytes := f.unacknowledgedBytes - f.unmarkedBytes
	if f.path.IsLocal() {
		return false, false
	}
	window, pathBytes := f.path.GetWindow(now), int(rate*f.path.GetBaseRoundTrip().Seconds())
	if rate < congestion.FastRate {
		pathBytes = min(pathBytes, window) // It costs a round trip or two if TCP has kept a larger window.
	}
	limit := max(pathBytes+int(rate*(quantaPerMarker*quantumDuration).Seconds()), maxUnqueuedBytes)
	return markedBytes > window, markedBytes > limit && f.isInSlowStart(now)
}

// isOverbuffered reports whether an unpaced connection must wait for an answer. A proxy may accept any amount of data.
func (f *flow) isOverbuffered(now time.Time) bool {
	return f.path.HasSample() && f.unacknowledgedBytes > maxUnpacedBytes+f.path.GetWindow(now) && now.Sub(f.markedAt) < maxUplinkDelay
}

func (u *Uplink) attach(conn *Conn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.conns = append(u.conns, conn)
	conn.share.path.LeavesHost = isOtherHost(conn.transport.LocalAddr(), conn.transport.RemoteAddr())
}

// isOtherHost reports whether a socket's remote address is not one of this host's.
func isOtherHost(localAddress, remoteAddress net.Addr) bool {
	local, hasLocal := localAddress.(*net.TCPAddr)
	remote, hasRemote := remoteAddress.(*net.TCPAddr)
	return hasLocal && hasRemote && !remote.IP.IsLoopback() && !remote.IP.Equal(local.IP)
}

func (u *Uplink) detach(conn *Conn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.conns = slices.DeleteFunc(u.conns, func(other *Conn) bool { return other == conn })
}

// recordBulk counts a batch with bulk data, and returns the marker that must follow it, if any, and the spacing to announce.
func (u *Uplink) recordBulk(share *uplinkShare, next *batch, isLast bool, now time.Time) (due marker, spacing int, isDue bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if share.path.IsLocal() {
		return marker{}, 0, false
	}
	if share.unacknowledgedBytes == 0 {
		share.busySince = now
	}
	size := next.computeWireSize()
	share.unacknowledgedBytes += size
	share.unmarkedBytes += size
	share.spacingBytes -= next.size
	share.followsIdle = share.followsIdle || !u.idleSince.IsZero() && now.Sub(u.idleSince) > quantumDuration && !u.isMeasuring
	u.idleSince, u.progressAt = time.Time{}, now
	if isLast && len(u.waiters) == 0 {
		u.idleSince = now
	}
	if !u.isProbing && share.unacknowledgedBytes > maxUnqueuedBytes {
		u.isProbing = true
		time.AfterFunc(0, u.probeIdleConn)
	}
	var spacingTime time.Duration
	if u.rate > 0 {
		spacingTime = u.getSendTime(float64(quantaPerMarker * u.quantum))
	}
	if !isLast && share.spacingBytes > 0 && now.Sub(share.markedAt) < max(markerInterval, spacingTime) {
		return marker{}, 0, false
	}
	due = marker{
		SentAt: now, ByteCount: share.unmarkedBytes, FollowsIdle: share.followsIdle,
		MayIncludeKernelWait: share.unacknowledgedBytes > maxUnqueuedBytes, IsInSlowStart: share.isInSlowStart(now),
	}
	share.unmarkedBytes, share.spacingBytes, share.followsIdle, share.markedAt = 0, 0, false, now
	if !isLast {
		share.spacingBytes = quantaPerMarker * u.quantum
	}
	if spacingTime > markerInterval {
		return due, 0, true // The announcement would expire before its bytes.
	}
	return due, share.spacingBytes, true
}

// forgetMarker releases the bytes of a marker that could not be sent.
func (u *Uplink) forgetMarker(share *uplinkShare, unsent marker) {
	u.mu.Lock()
	defer u.mu.Unlock()
	share.unacknowledgedBytes -= unsent.ByteCount
}

func (u *Uplink) startProbe(share *uplinkShare, now time.Time) marker {
	u.mu.Lock()
	defer u.mu.Unlock()
	share.pendingProbeCount++
	return marker{SentAt: now}
}

func (u *Uplink) finishMarker(share *uplinkShare, socket net.Conn, sample marker, timestamp time.Duration, now time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	share.unacknowledgedBytes -= sample.ByteCount
	if sample.ByteCount == 0 {
		share.pendingProbeCount--
	} else {
		u.progressAt = now
	}
	sample.Delay = share.path.AddSample(sample.SentAt, now, timestamp, sample.ByteCount)
	sample.BaseRoundTrip = share.path.GetBaseRoundTrip()
	switch {
	case share.path.IsLocal():
	case share.hasValidBase:
		if share.path.LeavesHost && u.controller.IsAmbiguous(sample) {
			sample.SeparateKernelWait(readRoundTrip(socket))
		}
		u.controller.AddSample(sample, now)
	default:
		share.hasValidBase = !u.controller.IsCongested(now)
	}
	if u.rate == 0 {
		share.signal()
	}
	u.signalNextWaiter(now)
}

// probeIdleConn sends one probe, and schedules the next while a connection's markers may wait in the kernel.
func (u *Uplink) probeIdleConn() {
	u.mu.Lock()
	var idle *Conn
	isNeeded, now := false, time.Now()
	for _, conn := range u.conns {
		switch share := &conn.share; {
		case share.path.IsLocal():
		case share.unacknowledgedBytes > maxUnqueuedBytes:
			isNeeded = now.Sub(u.progressAt) < probeTimeout
		case share.isAwaitingSpacing(now):
		case share.hasValidBase && (idle == nil || share.pendingProbeCount < idle.share.pendingProbeCount):
			idle = conn
		}
	}
	if u.isProbing = isNeeded; isNeeded {
		delay := probeInterval
		if u.rate > 0 {
			delay = max(delay, u.getSendTime(minProbeSpacingBytes))
		}
		time.AfterFunc(delay, u.probeIdleConn)
	}
	u.mu.Unlock()
	if isNeeded && idle != nil {
		idle.sendProbe()
	}
}
