package health

import "time"

// servingLifetime is the time in which the slowest uplink whose copies count sends three chunks.
const servingLifetime = time.Minute

// RecordServedChunk notes that the peer returned an authentic chunk for a client's read.
func (p *Peer) RecordServedChunk(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.servedAt = now
}

// IsServing reports whether RecordServedChunk was called within servingLifetime before now.
func (p *Peer) IsServing(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Sub(p.servedAt) < servingLifetime
}
