package health

import (
	"cmp"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
)

const (
	// presenceLifetime is how long estimates use a peer's presence before they look it up again. Presence only orders
	// the holders, so a stale value costs one failed request at most.
	presenceLifetime = 100 * time.Millisecond
	// minUplinkBytesPerSecond bounds what a peer's own statement adds to its timeouts.
	minUplinkBytesPerSecond = 1 << 10
)

// cachedPresence is what Peers last reported of a peer.
type cachedPresence struct {
	expiresAt time.Time
	// capacity is the uplink that the peer measured or was given, in bytes per second, or 0.
	capacity float64
	state    presence.State
	isLocal  bool
}

// refreshPresence requires the mutex.
func (p *Peer) refreshPresence(now time.Time) {
	if now.Before(p.presence.expiresAt) {
		return
	}
	peers := p.table.config.Peers
	state, details := peers.GetPeer(p.ID)
	p.presence = cachedPresence{expiresAt: now.Add(presenceLifetime), state: state, isLocal: peers.IsLocal(p.ID)}
	if uplink := cmp.Or(details.GetHealth().GetMeasuredUplinkBytesPerSecond(), details.GetSpec().GetUplinkBytesPerSecond()); uplink > 0 {
		p.presence.capacity = float64(max(uplink, minUplinkBytesPerSecond))
	}
}
