package trace

import (
	"cmp"
	"slices"
	"time"
)

// ListMembers returns the peers that have a session before end and a session after start.
func (t *Trace) ListMembers(start, end time.Duration) []Peer {
	return slices.DeleteFunc(slices.Clone(t.Peers), func(peer Peer) bool {
		return len(peer.Sessions) == 0 || peer.Sessions[0].Start >= end || peer.Sessions[len(peer.Sessions)-1].End <= start
	})
}

// RemoveInterval takes the peer offline during [start, end). It replaces Sessions, and does not modify the old slice.
func (p *Peer) RemoveInterval(start, end time.Duration) {
	p.Sessions = subtractSessions(p.Sessions, []Session{{Start: start, End: end}})
}

// subtractSessions returns the parts of sessions outside absences. Both must be normalized. A removed wipe applies to
// the next session.
func subtractSessions(sessions, absences []Session) (result []Session) {
	isWipePending := false
	appendPart := func(start, end time.Duration) {
		if start < end {
			result, isWipePending = append(result, Session{Start: start, End: end, Wiped: isWipePending}), false
		}
	}
	for _, session := range sessions {
		isWipePending = isWipePending || session.Wiped
		for len(absences) > 0 && absences[0].End <= session.Start {
			absences = absences[1:]
		}
		for _, absence := range absences {
			if absence.Start >= session.End {
				break
			}
			appendPart(session.Start, absence.Start)
			session.Start = absence.End
		}
		appendPart(session.Start, session.End)
	}
	return result
}

// shortenAbsences starts each session earlier, in place, by a fraction of the absence before it.
func shortenAbsences(sessions []Session, fraction float64) []Session {
	for index := 1; index < len(sessions); index++ {
		sessions[index].Start -= time.Duration(fraction * float64(sessions[index].Start-sessions[index-1].End)).Round(time.Second)
	}
	return normalizeSessions(sessions)
}

// rotateSessions delays sessions by shift, repeats them every period, and returns the part within [0, duration).
func rotateSessions(sessions []Session, shift, period, duration time.Duration) []Session {
	rotated := make([]Session, 0, len(sessions)+1)
	for _, offset := range []time.Duration{shift - period, shift} {
		for _, session := range sessions {
			start, end := session.Start+offset, min(min(session.End, period)+offset, duration)
			if end > max(start, 0) {
				rotated = append(rotated, Session{Start: max(start, 0), End: end, Wiped: session.Wiped && start >= 0})
			}
		}
	}
	return normalizeSessions(rotated)
}

// normalizeSessions sorts sessions in place and merges those that touch or overlap. A wiped session ends the one
// before it instead of merging with it. An empty session is dropped, and its wipe applies to the next session.
func normalizeSessions(sessions []Session) []Session {
	slices.SortFunc(sessions, func(a, b Session) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End))
	})
	merged := sessions[:0]
	for _, session := range sessions {
		if len(merged) == 0 || session.Start > merged[len(merged)-1].End {
			merged = append(merged, session)
			continue
		}
		previous := &merged[len(merged)-1]
		session.End = max(session.End, previous.End)
		if session.Wiped && session.Start > previous.Start {
			previous.End = session.Start
			merged = append(merged, session)
			continue
		}
		previous.End, previous.Wiped = session.End, previous.Wiped || session.Wiped
	}
	result, isWipePending := merged[:0], false
	for _, session := range merged {
		isWipePending = isWipePending || session.Wiped
		if session.End > session.Start {
			session.Wiped, isWipePending = isWipePending, false
			result = append(result, session)
		}
	}
	if len(result) == 0 {
		return nil
	}
	return result
}
