package link

import (
	"encoding/binary"
	"fmt"
	"time"
)

// A marker is a request that the receiver's link answers at once, with its clock. The answer acknowledges the bytes
// before the marker, and shows how long they were queued.
//
// A marker declares the largest size, and is aborted before its first byte. A gateway that knows no markers therefore
// rejects it without running a handler, which is an answer without a timestamp. Its target is the spacing: the bytes
// that precede the connection's next marker, unless a message ends or markerInterval passes before them.
const (
	markerMethod  = 1<<16 - 1
	markerLane    = laneCount - 1
	markerSize    = 2*frameHeaderSize + envelopeSize
	timestampSize = 8
	// maxPendingMarkers bounds the markers of a connection whose remote side does not answer.
	maxPendingMarkers = 1024
)

// canSendMarkerLocked requires that the connection has an Uplink.
func (c *Conn) canSendMarkerLocked() bool {
	head := c.queue.lanes[markerLane].head
	return c.err == nil && len(c.markers) < maxPendingMarkers && (head == nil || head.sentSize == 0)
}

func (c *Conn) appendMarkerLocked(dst []byte, sent marker, spacing int) []byte {
	request := envelope{callID: c.allocateCallIDLocked(), payloadSize: MaxMessageSize, method: markerMethod, isBackground: true, target: uint64(spacing)}
	c.markers[request.callID] = sent
	dst = appendEnvelope(appendFrameHeader(dst, frameRequest, markerLane, envelopeSize), &request)
	return appendFrameHeader(dst, frameAbort, markerLane, 0)
}

// markBatchLocked appends a marker to a batch with bulk data, if one is due.
func (c *Conn) markBatchLocked(next *batch, now time.Time) {
	due, spacing, isDue := c.options.Uplink.recordBulk(&c.share, next, !c.queue.getDemand().hasBulk(), now)
	if isDue && c.canSendMarkerLocked() {
		var frames [markerSize]byte
		next.appendBytes(c.appendMarkerLocked(frames[:0], due, spacing))
	} else if isDue {
		c.options.Uplink.forgetMarker(&c.share, due)
	}
}

// sendProbe sends a marker that follows no data.
func (c *Conn) sendProbe() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sendProbeLocked()
}

func (c *Conn) sendProbeLocked() {
	if c.canSendMarkerLocked() {
		c.queue.control = c.appendMarkerLocked(c.queue.control, c.options.Uplink.startProbe(&c.share, time.Now()), 0)
		c.startWriterLocked()
	}
}

// queueMarkerAnswer starts no writer.
func (c *Conn) queueMarkerAnswer(callID uint32) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return c.err
	}
	c.lastIncomingCallID = callID
	if c.options.Uplink == nil {
		// The remote side is behind a modem, whose other direction also has a queue.
		c.attachUplinkLocked(NewUplink(0))
	}
	var timestamp [timestampSize]byte
	binary.BigEndian.PutUint64(timestamp[:], uint64(readClock()))
	return c.queueUrgentResponseLocked(callID, CodeOK, timestamp[:])
}

// queueUrgentResponseLocked answers through the control queue, which holds no request slot. header must be a small message.
func (c *Conn) queueUrgentResponseLocked(callID uint32, code Code, header []byte) error {
	if len(c.queue.control) > maxControlBytes {
		return fmt.Errorf("remote side sends requests but has not read %d bytes of rejections", len(c.queue.control))
	}
	response := message{kind: frameResponse, envelope: envelope{callID: callID, code: code}}
	response.setBody(header, nil)
	c.queue.control = response.appendFrame(c.queue.control, response.getSize())
	return nil
}

// finishMarkerLocked does nothing unless callID is that of a marker.
func (c *Conn) finishMarkerLocked(callID uint32, answer Response) {
	sent, ok := c.markers[callID]
	if !ok {
		return
	}
	delete(c.markers, callID)
	var timestamp time.Duration
	if len(answer.Header) == timestampSize {
		timestamp = time.Duration(binary.BigEndian.Uint64(answer.Header))
	}
	c.options.Uplink.finishMarker(&c.share, c.transport.Conn, sent, timestamp, time.Now())
}
