// Package trace loads, saves, resamples and generates churn traces: the intervals in which each peer was online.
// README.md describes the file format.
//
// In every Trace that this package returns, a peer's sessions are sorted, not empty, and do not overlap. Two sessions
// touch only when the second is wiped. No method of a Trace modifies it, so it may be read concurrently.
package trace

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const day = 24 * time.Hour

// Trace is the online history of a set of peers.
type Trace struct {
	Peers    []Peer
	Duration time.Duration
}

// Peer is one volunteer's computer. The time zone and ISP are declarations, so they may be missing or wrong.
type Peer struct {
	ID                   string
	TimeZoneMinutes      int
	HasTimeZone          bool
	ISP                  string
	CapacityBytes        int64
	UplinkBytesPerSecond int64
	// MonthlyTrafficBytes is the volunteer's traffic cap, or 0.
	MonthlyTrafficBytes int64
	Sessions            []Session
}

// Session is the online interval [Start, End), measured from the trace's start.
type Session struct {
	Start, End time.Duration
	// Wiped is set when the peer starts the session with an empty disk.
	Wiped bool
}

// Event is the start or the end of a session.
type Event struct {
	Time time.Duration
	// Peer is an index into Trace.Peers.
	Peer          int
	Online, Wiped bool
}

// ListEvents returns all events ordered by time, then by peer. Each peer's events alternate, starting with Online.
// A session that lasts until Duration has no end event, because the end of the recording is not a departure.
func (t *Trace) ListEvents() []Event {
	sessionCount := 0
	for index := range t.Peers {
		sessionCount += len(t.Peers[index].Sessions)
	}
	events := make([]Event, 0, 2*sessionCount)
	for index := range t.Peers {
		for _, session := range t.Peers[index].Sessions {
			events = append(events, Event{Time: session.Start, Peer: index, Online: true, Wiped: session.Wiped})
			if session.End < t.Duration {
				events = append(events, Event{Time: session.End, Peer: index})
			}
		}
	}
	slices.SortFunc(events, func(a, b Event) int {
		switch {
		case a.Time != b.Time:
			return cmp.Compare(a.Time, b.Time)
		case a.Peer != b.Peer:
			return cmp.Compare(a.Peer, b.Peer)
		case a.Online == b.Online:
			return 0
		case a.Online:
			return 1
		}
		return -1
	})
	return events
}

// Resample returns a trace with peerCount peers and the same duration. A smaller trace is a random subset. A larger
// one has every original peer, then copies with the same labels whose sessions are rotated by a whole number of days,
// which preserves their daily pattern.
func (t *Trace) Resample(peerCount int, seed uint64) *Trace {
	result := &Trace{Duration: t.Duration}
	if peerCount <= 0 || len(t.Peers) == 0 {
		return result
	}
	random := rand.New(rand.NewPCG(seed, 0x7265_7361_6d70))
	usedIDs := make(map[string]bool, peerCount)
	dayCount := int((t.Duration + day/2) / day)
	for round := 0; len(result.Peers) < peerCount; round++ {
		indexes := random.Perm(len(t.Peers))[:min(len(t.Peers), peerCount-len(result.Peers))]
		slices.Sort(indexes)
		for _, index := range indexes {
			peer := t.Peers[index]
			if round > 0 && dayCount > 1 {
				shift := time.Duration(1+random.IntN(dayCount-1)) * day
				peer.Sessions = rotateSessions(peer.Sessions, shift, time.Duration(dayCount)*day, t.Duration)
			} else {
				peer.Sessions = slices.Clone(peer.Sessions)
			}
			for round > 0 && usedIDs[peer.ID] {
				peer.ID = fmt.Sprintf("%s-%d", peer.ID, round)
			}
			usedIDs[peer.ID] = true
			result.Peers = append(result.Peers, peer)
		}
	}
	return result
}
