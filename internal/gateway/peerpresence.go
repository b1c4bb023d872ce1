package gateway

import (
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/presence"
)

// presenceLifetime is how long estimates use a peer's presence before they look it up again. The lookups were most of
// the cost of choosing a holder. Presence only orders the holders, so a stale value costs one failed request at most.
const presenceLifetime = 100 * time.Millisecond

// cachedPresence is what Peers last reported of a peer.
type cachedPresence struct {
	// expiresAt counts from the scheduler's start.
	expiresAt atomic.Int64
	// secondsPerByte is that of the declared uplink, or 0 if there is none.
	secondsPerByte atomicFloat
	state          atomic.Uint32
	isLocal        atomic.Bool
}

// refreshPresence updates p.presence if it has expired.
func (p *peerState) refreshPresence(now time.Time) {
	uptime := int64(now.Sub(p.scheduler.startedAt))
	if uptime < p.presence.expiresAt.Load() {
		return
	}
	peers, secondsPerByte := p.scheduler.gateway.peers, 0.0
	state, details := peers.GetPeer(p.id)
	if uplink := details.GetSpec().GetUplinkBytesPerSecond(); uplink > 0 {
		secondsPerByte = 1 / float64(max(uplink, minUplinkBytesPerSecond))
	}
	p.presence.secondsPerByte.storeValue(secondsPerByte)
	p.presence.state.Store(uint32(state))
	p.presence.isLocal.Store(peers.IsLocal(p.id))
	p.presence.expiresAt.Store(uptime + int64(presenceLifetime))
}

func (c *cachedPresence) getState() presence.State { return presence.State(c.state.Load()) }
