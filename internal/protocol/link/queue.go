package link

import "time"

const (
	// backgroundShare is the number of foreground turns after which waiting background traffic gets one turn.
	// Without it, a link that reads saturate would never carry a repair.
	backgroundShare = 16
	// minFrameData keeps the last frame of a batch from carrying only a few bytes.
	minFrameData = 256
)

// message is a request or response that waits to be sent.
type message struct {
	envelope
	kind    frameType
	header  []byte
	payload outgoingPayload
	// incoming is the call that a response completes; nil in a request.
	incoming *incomingCall
	schedule
	// rank orders the messages of a lane. It is zero without a deadline; such messages keep their order and come first.
	rank time.Time

	previous, next *message
	sentSize       int
	isQueued       bool
	// The messages with hasReservedShare are the first of their lane. overtakingBytes is the size of those that passed this one.
	hasReservedShare bool
	overtakingBytes  int
}

func (m *message) setBody(header, payload []byte) {
	m.header, m.payload.data = header, payload
	m.headerSize, m.payloadSize = uint32(len(header)), uint32(len(payload)+m.payload.borrowed.computeSize())
}

// appendFrame appends a frame with the message's next dataSize bytes.
func (m *message) appendFrame(dst []byte, dataSize int) []byte {
	dst, start, end := m.beginFrame(dst, dataSize)
	for part := range m.payload.listRange(start, end) {
		dst = append(dst, part...)
	}
	return dst
}

// beginFrame is appendFrame, but returns the frame's range of the payload instead of appending it.
func (m *message) beginFrame(dst []byte, dataSize int) (extended []byte, start, end int) {
	if m.sentSize == 0 {
		dst = appendEnvelope(appendFrameHeader(dst, m.kind, m.getLane(), envelopeSize+dataSize), &m.envelope)
	} else {
		dst = appendFrameHeader(dst, frameData, m.getLane(), dataSize)
	}
	header, start, end := sliceBody(m.header, m.sentSize, m.sentSize+dataSize)
	m.sentSize += dataSize
	return append(dst, header...), start, end
}

// sliceBody divides a range of a message into its bytes of header and its range of the payload that follows.
func sliceBody(header []byte, start, end int) (headerPart []byte, payloadStart, payloadEnd int) {
	headerSize := len(header)
	return header[min(start, headerSize):min(end, headerSize)], max(start-headerSize, 0), max(end-headerSize, 0)
}

// demand says which kinds of traffic wait. Urgent traffic is control frames and small messages; the rest is bulk.
type demand struct {
	urgent, foreground, background, reserved bool
	// deadline is the earliest rank of the foreground messages, or zero. Only the writer sets it, for the Uplink.
	deadline time.Time
}

func (d demand) hasBulk() bool { return d.hasUnreservedBulk() || d.reserved }

func (d demand) hasUnreservedBulk() bool { return d.foreground || d.background }

// sendQueue schedules one connection's outgoing frames. The connection's mutex guards it.
type sendQueue struct {
	// control holds encoded frames. They precede all others, so an abort arrives before its lane's next message.
	control []byte
	lanes   [laneCount]struct{ head, tail *message }
	// size is the unsent bytes of all messages.
	size int
	// occupied has one bit for each lane that has a message.
	occupied uint32
	// These are the round-robin cursors.
	lastForegroundLane, lastBackgroundLane, lastReservedLane uint8
	// uplinkBalance replaces ownBalance while an Uplink paces the connection.
	ownBalance    reservedBalance
	uplinkBalance *reservedBalance
	// foregroundTurns counts the foreground frames that were sent while background traffic waited.
	foregroundTurns int
	// ranksExpireAt is zero, or not after the next change of a rank.
	ranksExpireAt time.Time
	uplink        *Uplink
}

func (q *sendQueue) getDemand() demand {
	reservedLanes := q.listReservedLanes()
	return demand{
		urgent:     len(q.control) > 0 || q.lanes[smallLane].head != nil,
		foreground: q.occupied&foregroundLaneMask != 0,
		background: q.occupied&backgroundLaneMask != reservedLanes,
		reserved:   reservedLanes != 0,
	}
}

func (q *sendQueue) push(m *message) {
	if m.isQueued = true; !m.deadline.IsZero() {
		q.setRank(m, time.Now())
	}
	// A foreground request's flag concerns only its response.
	if m.hasReservedShare = m.isReserved && m.isBackground && m.getLane() != smallLane; m.hasReservedShare {
		q.makeRoomForReserved(m)
	}
	q.insert(m)
	q.addQueuedBytes(m, m.getSize())
}

// precedes reports whether m overtakes another unstarted message of its lane.
func (m *message) precedes(other *message) bool {
	if m.hasReservedShare || other.hasReservedShare {
		return !other.hasReservedShare
	}
	return other.rank.After(m.rank)
}

// insert links m into its lane, before the unstarted messages that it precedes.
func (q *sendQueue) insert(m *message) {
	lane := &q.lanes[m.getLane()]
	m.previous, m.next = lane.tail, nil
	for m.previous != nil && m.previous.sentSize == 0 && m.precedes(m.previous) {
		m.previous, m.next = m.previous.previous, m.previous
	}
	if m.previous == nil {
		lane.head = m
	} else {
		m.previous.next = m
	}
	if m.next == nil {
		lane.tail = m
	} else {
		m.next.previous = m
	}
	q.occupied |= 1 << m.getLane()
}

func (q *sendQueue) unlink(m *message) {
	lane := &q.lanes[m.getLane()]
	if m.previous == nil {
		lane.head = m.next
	} else {
		m.previous.next = m.next
	}
	if m.next == nil {
		lane.tail = m.previous
	} else {
		m.next.previous = m.previous
	}
	if lane.head == nil {
		q.occupied &^= 1 << m.getLane()
	}
}

// remove unlinks a queued message, and aborts it if it is partly sent.
func (q *sendQueue) remove(m *message) {
	q.unlink(m)
	if m.sentSize > 0 && m.sentSize < m.getSize() {
		q.control = appendFrameHeader(q.control, frameAbort, m.getLane(), 0)
	}
	q.addQueuedBytes(m, m.sentSize-m.getSize())
	m.payload.removeUser()
	m.previous, m.next, m.header, m.isQueued = nil, nil, nil, false
}

func (q *sendQueue) clear() {
	for index := range q.lanes {
		for q.lanes[index].head != nil {
			q.remove(q.lanes[index].head)
		}
	}
	q.control = nil
}

func (q *sendQueue) addQueuedBytes(m *message, delta int) {
	q.size += delta
	if q.uplink != nil && !m.isBackground {
		q.uplink.queuedBytes.Add(int64(delta))
		if m.isDeferred {
			q.uplink.deferredBytes.Add(int64(delta))
		}
	}
}

// fill appends frames to the empty batch until it has about budget bytes; it exceeds the budget by less than 1 KiB.
// It calls onSent for each message that it finishes, and reports whether it appended bulk data.
func (q *sendQueue) fill(b *batch, budget int, allowBulk bool, onSent func(*message)) (hasBulk bool) {
	if len(q.control) > budget {
		b.appendBytes(q.control[:budget])
		q.control = q.control[budget:]
		return false
	}
	b.appendBytes(q.control)
	q.control = nil

	smallBudget := budget
	if allowBulk && q.getDemand().hasBulk() {
		smallBudget /= 2
	}
	for b.size < smallBudget && q.lanes[smallLane].head != nil {
		q.appendFrame(b, smallLane, maxSmallMessageSize, onSent)
	}
	for allowBulk && b.size < budget && q.getDemand().hasBulk() {
		lane, weight := q.selectBulkLane()
		previousSize := b.size
		q.appendFrame(b, lane, min(max(budget-b.size, minFrameData), maxFrameData), onSent)
		q.getBalance().addBytes(b.size-previousSize, weight)
		hasBulk = true
	}
	return hasBulk
}

func (q *sendQueue) appendFrame(b *batch, lane uint8, dataLimit int, onSent func(*message)) {
	m := q.lanes[lane].head
	dataSize := m.getSize() - m.sentSize
	if dataSize >= dataLimit+minFrameData { // A short tail does not get a frame and a write of its own.
		dataSize = dataLimit
	}
	b.appendFrame(m, dataSize)
	q.addQueuedBytes(m, -dataSize)
	if m.sentSize == m.getSize() {
		q.remove(m)
		onSent(m)
	}
}

// selectBulkLane returns the next occupied bulk lane, or the one with the earliest rank, and the weight of its bytes in
// the reservedBalance. At least one lane must be occupied.
func (q *sendQueue) selectBulkLane() (lane uint8, weight int64) {
	waiting, reservedLanes := q.getDemand(), q.listReservedLanes()
	if waiting.reserved && (q.getBalance().isReservedTurn() || !waiting.hasUnreservedBulk()) {
		return advanceCursor(&q.lastReservedLane, firstBackgroundLane, reservedLanes), -1
	}
	if waiting.background {
		if q.foregroundTurns++; !waiting.foreground || q.foregroundTurns > backgroundShare {
			q.foregroundTurns = 0
			return advanceCursor(&q.lastBackgroundLane, firstBackgroundLane, q.occupied&^reservedLanes), backgroundShare
		}
	}
	lane = advanceCursor(&q.lastForegroundLane, firstForegroundLane, q.occupied)
	if head := q.lanes[lane].head; !head.rank.IsZero() && (head.next == nil || !head.next.rank.IsZero()) {
		lane, _ = q.findEarliestLane()
	}
	return lane, ReservedWeight
}

// advanceCursor moves cursor to the next size class from firstLane that has a bit in lanes, and returns its lane.
func advanceCursor(cursor *uint8, firstLane uint8, lanes uint32) uint8 {
	for {
		if *cursor = (*cursor + 1) % sizeClassCount; lanes>>(firstLane+*cursor)&1 != 0 {
			return firstLane + *cursor
		}
	}
}
