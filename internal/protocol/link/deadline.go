package link

import (
	"math/bits"
	"time"
)

// Foreground responses that have deadlines are sent in the order of their ranks, within a connection and among the
// connections of an Uplink. Those that are about to miss their deadlines are first, and the others follow by their
// targets. By deadline alone, a large photo would wait for every smaller one, and by target alone, an overload would make
// the small ones late; see journal/photo-latency.md.

// DeferredDeadline is the distance of a deadline from which its response yields to every photo.
const DeferredDeadline = 10 * time.Second

// UrgentTime is the distance of a deadline from which its response precedes all that have more time.
const UrgentTime = 1500 * time.Millisecond

// EarliestDeadline is the distance of a deadline whose response precedes all others, in every release.
const EarliestDeadline = -maxDeadline

const (
	// maxDeadline bounds the distance of a deadline from the present, in both directions.
	maxDeadline = time.Hour
	// lateOffset is added once to a deadline that has passed, so that the response yields to those that can still be in
	// time. Otherwise an overload would make every response late. It is below a gateway's fetch timeout, so a file on a
	// saturated holder stays readable.
	lateOffset = 40 * time.Second

	foregroundLaneMask = (1<<sizeClassCount - 1) << firstForegroundLane
	backgroundLaneMask = (1<<sizeClassCount - 1) << firstBackgroundLane
)

// timedRequest is a request header that says in how many milliseconds its response is due, and when it should arrive.
// 0 means no deadline, and a target at the deadline.
type timedRequest interface {
	GetDeadlineMs() int32
	GetTargetMs() int32
}

// schedule is the zero value for a response without a deadline.
type schedule struct {
	// targetAt is not after deadline.
	targetAt, deadline time.Time
	// isDeferred is set if the deadline was at least DeferredDeadline away.
	isDeferred bool
}

func parseSchedule(request any) schedule {
	timed, ok := request.(timedRequest)
	if !ok || timed.GetDeadlineMs() == 0 {
		return schedule{}
	}
	timeLeft := min(max(time.Duration(timed.GetDeadlineMs())*time.Millisecond, -maxDeadline), maxDeadline)
	untilTarget, now := timeLeft, time.Now()
	if timed.GetTargetMs() > 0 {
		untilTarget = min(time.Duration(timed.GetTargetMs())*time.Millisecond, timeLeft)
	}
	return schedule{targetAt: now.Add(untilTarget), deadline: now.Add(timeLeft), isDeferred: timeLeft >= DeferredDeadline}
}

// computeRank returns the rank at now, and when it changes. That is zero if it never does.
func (s *schedule) computeRank(now time.Time) (rank, expiresAt time.Time) {
	target, deadline := s.targetAt, s.deadline
	if expiresAt = deadline; !now.Before(deadline) {
		target, deadline, expiresAt = deadline.Add(lateOffset), deadline.Add(lateOffset), time.Time{}
	}
	if urgentAt := deadline.Add(-UrgentTime); now.Before(urgentAt) {
		return target, urgentAt
	}
	// No target is as early, because it was in the future when its request arrived.
	return deadline.Add(-2 * maxDeadline), expiresAt
}

// setRank requires a message with a deadline.
func (q *sendQueue) setRank(m *message, now time.Time) {
	var expiresAt time.Time
	if m.rank, expiresAt = m.computeRank(now); !expiresAt.IsZero() && (q.ranksExpireAt.IsZero() || expiresAt.Before(q.ranksExpireAt)) {
		q.ranksExpireAt = expiresAt
	}
}

// findEarliestLane returns the foreground lane with the earliest rank, and that rank. Messages without one sort
// first in their lane, and hide those behind them. The rank is zero if none is found.
func (q *sendQueue) findEarliestLane() (earliestLane uint8, earliest time.Time) {
	for rest := q.occupied & foregroundLaneMask; rest != 0; rest &= rest - 1 {
		lane := uint8(bits.TrailingZeros32(rest))
		head := q.lanes[lane].head
		rank := head.rank
		// A partly sent message cannot be overtaken, so it inherits the rank of the next one.
		if next := head.next; next != nil && next.rank.Before(rank) {
			rank = next.rank
		}
		if !rank.IsZero() && (earliest.IsZero() || rank.Before(earliest)) {
			earliestLane, earliest = lane, rank
		}
	}
	return earliestLane, earliest
}

// updateRanks sorts the foreground lanes again if a rank has expired, and returns the earliest rank.
func (q *sendQueue) updateRanks() time.Time {
	if !q.ranksExpireAt.IsZero() && time.Until(q.ranksExpireAt) <= 0 {
		now := time.Now()
		q.ranksExpireAt = time.Time{}
		for rest := q.occupied & foregroundLaneMask; rest != 0; rest &= rest - 1 {
			lane := &q.lanes[bits.TrailingZeros32(rest)]
			m := lane.head
			for lane.head, lane.tail = nil, nil; m != nil; {
				next := m.next
				if !m.deadline.IsZero() {
					q.setRank(m, now)
				}
				q.insert(m)
				m = next
			}
		}
	}
	_, earliest := q.findEarliestLane()
	return earliest
}
