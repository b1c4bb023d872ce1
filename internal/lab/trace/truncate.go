package trace

import (
	"slices"
	"time"
)

// Truncate returns the first duration of the trace. Every peer stays, even one that has no session left.
func (t *Trace) Truncate(duration time.Duration) *Trace {
	result := &Trace{Peers: slices.Clone(t.Peers), Duration: min(duration, t.Duration)}
	for index := range result.Peers {
		peer := &result.Peers[index]
		peer.Sessions = slices.DeleteFunc(slices.Clone(peer.Sessions), func(session Session) bool { return session.Start >= duration })
		if last := len(peer.Sessions) - 1; last >= 0 {
			peer.Sessions[last].End = min(peer.Sessions[last].End, duration)
		}
	}
	return result
}
