package link

import (
	"math/bits"
	"time"
)

// Foreground responses that have deadlines are sent earliest deadline first, within a connection and among the
// connections of an Uplink. In arrival order, a small read would wait for the stripes of every large one; see
// journal/uplink-scheduling.md.

// DeferredDeadline is the distance of a deadline from which its response yields to every photo.
const DeferredDeadline = 10 * time.Second

const (
	// maxDeadline bounds the distance of a deadline from the present, in both directions.
	maxDeadline = time.Hour
	// lateOffset is added once to a deadline that has passed, so that the response yields to those that can still be in
	// time. Otherwise an overload would make every response late. It is below a gateway's fetch timeout, so a file on a
	// saturated holder stays readable.
	lateOffset = 40 * time.Second

	foregroundLaneMask = (1<<sizeClassCount - 1) << firstForegroundLane
)

// deadlineRequest is a request header that says in how many milliseconds its response is due. 0 means no deadline.
type deadlineRequest interface{ GetDeadlineMs() int32 }

// getResponseDeadline returns the zero time for a request without a deadline.
func getResponseDeadline(request any) time.Time {
	timed, ok := request.(deadlineRequest)
	if !ok || timed.GetDeadlineMs() == 0 {
		return time.Time{}
	}
	return time.Now().Add(min(max(time.Duration(timed.GetDeadlineMs())*time.Millisecond, -maxDeadline), maxDeadline))
}

func isDeferredRequest(request any) bool {
	timed, ok := request.(deadlineRequest)
	return ok && int64(timed.GetDeadlineMs()) >= DeferredDeadline.Milliseconds()
}

// findEarliestLane returns the foreground lane with the earliest deadline, and that deadline. Messages without one sort
// first in their lane, and hide those behind them. The deadline is zero if none is found.
func (q *sendQueue) findEarliestLane() (earliestLane uint8, earliest time.Time) {
	for rest := q.occupied & foregroundLaneMask; rest != 0; rest &= rest - 1 {
		lane := uint8(bits.TrailingZeros32(rest))
		head := q.lanes[lane].head
		deadline := head.deadline
		// A partly sent message cannot be overtaken, so it inherits the deadline of the next one.
		if next := head.next; next != nil && next.deadline.Before(deadline) {
			deadline = next.deadline
		}
		if !deadline.IsZero() && (earliest.IsZero() || deadline.Before(earliest)) {
			earliestLane, earliest = lane, deadline
		}
	}
	return earliestLane, earliest
}

// postponeLateMessages adds lateOffset to the deadlines that have passed, and returns the earliest deadline.
func (q *sendQueue) postponeLateMessages() time.Time {
	var now time.Time
	for {
		lane, earliest := q.findEarliestLane()
		if earliest.IsZero() {
			return earliest
		}
		if now.IsZero() {
			now = time.Now()
		}
		if !earliest.Before(now) {
			return earliest
		}
		late := q.lanes[lane].head
		if !late.deadline.Equal(earliest) {
			late = late.next
		}
		if late.isPostponed {
			return earliest
		}
		late.deadline, late.isPostponed = late.deadline.Add(lateOffset), true
		if late.sentSize == 0 {
			q.unlink(late)
			q.insert(late)
		}
	}
}
