package link

import (
	"context"
	"math/bits"
)

// Reserved messages have a guaranteed share of an uplink, and leave the rest to the others, whatever their deadlines.
// They use the background lanes, so that a partly sent one blocks no foreground message.

const (
	// ReservedWeight is the number of reserved bytes that are sent for each foreground byte while both wait.
	// journal/repair-priority.md derives it.
	ReservedWeight = 4
	// reservedCallLimit is the number of reserved requests that are admitted beyond Options.MaxConcurrentRequests.
	reservedCallLimit = 256
)

// WithReservedShare returns a Caller whose calls set Request.IsReserved.
func WithReservedShare(c Caller) Caller {
	return CallerFunc(func(ctx context.Context, request Request) (Response, error) {
		request.IsReserved = true
		return c.Call(ctx, request)
	})
}

type reservedCallKey struct{}

// IsReservedCall reports whether ctx is that of the handler of a request that arrived with Request.IsReserved.
func IsReservedCall(ctx context.Context) bool { return ctx.Value(reservedCallKey{}) != nil }

// makeRoomForReserved precedes the insertion of a reserved message. A lane carries one message at a time, so the first
// other message of its lane starts again if it is partly sent. It instead gets the share too if it is a request, which
// an abort would cancel, or once backgroundShare times its size has overtaken it.
func (q *sendQueue) makeRoomForReserved(m *message) {
	lane := &q.lanes[m.getLane()]
	other := lane.head
	for other != nil && other.hasReservedShare {
		other = other.next
	}
	if other == nil {
		return
	}
	other.overtakingBytes += m.getSize()
	if other.overtakingBytes > backgroundShare*other.getSize() || other.sentSize > 0 && other.incoming == nil {
		other.hasReservedShare = true
	} else if other.sentSize > 0 {
		q.control = appendFrameHeader(q.control, frameAbort, other.getLane(), 0)
		q.addQueuedBytes(other, other.sentSize)
		other.sentSize = 0
	}
}

// reservedBalance divides the bytes of a connection, or of an Uplink, between reserved messages and the others.
type reservedBalance struct {
	// credit is the bytes that reserved messages are owed. It is negative if they are ahead.
	credit int64
	// limit bounds the credit that either side accumulates while the other has nothing to send. 0 means one frame's.
	limit int64
}

func (b *reservedBalance) isReservedTurn() bool { return b.credit >= 0 }

// addBytes notes that byteCount bytes were sent, each of which changes the credit by weight.
func (b *reservedBalance) addBytes(byteCount int, weight int64) {
	limit := b.limit
	if limit == 0 {
		limit = ReservedWeight * maxFrameData
	}
	b.credit = min(max(b.credit, -limit), limit) + weight*int64(byteCount)
}

// getBalance returns the balance that the next frame is charged to.
func (q *sendQueue) getBalance() *reservedBalance {
	if q.uplinkBalance != nil {
		return q.uplinkBalance
	}
	return &q.ownBalance
}

// listReservedLanes returns a bit for each lane that has a reserved message.
func (q *sendQueue) listReservedLanes() (lanes uint32) {
	for rest := q.occupied & backgroundLaneMask; rest != 0; rest &= rest - 1 {
		lane := bits.TrailingZeros32(rest)
		if q.lanes[lane].head.hasReservedShare {
			lanes |= 1 << lane
		}
	}
	return lanes
}

// compareReservedTurn orders first the shares that have data of the class whose turn it is.
func (u *Uplink) compareReservedTurn(a, b *uplinkShare) int {
	hasTurn := func(share *uplinkShare) bool {
		if u.balance.isReservedTurn() {
			return share.waiting.reserved
		}
		return share.waiting.hasUnreservedBulk()
	}
	switch {
	case hasTurn(a) == hasTurn(b):
		return 0
	case hasTurn(a):
		return -1
	}
	return 1
}
