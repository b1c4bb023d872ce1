package link

import (
	"encoding/binary"
	"io"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
)

// progressInterval is the longest silence of a side that is receiving a large message. The sender's pings may be
// queued behind that message in the network, so the receiver sends pongs unasked.
const progressInterval = 100 * time.Millisecond

// partialMessage is a message that is being received.
type partialMessage struct {
	envelope
	// incoming is set for an admitted request.
	incoming   *incomingCall
	isResponse bool
	// Unless isExpected is set, the bytes are discarded.
	isExpected      bool
	header, payload []byte
	// receivedSize includes the frame that is being read.
	receivedSize int
}

// refusalError is the content of a refuse frame.
type refusalError struct {
	code   Code
	reason string
}

func (e *refusalError) Error() string { return "refused by the server: " + e.reason }

// frameReader decodes a connection's frames. It never waits for the socket to take bytes, or for a handler that may block.
type frameReader struct {
	conn    *Conn
	lanes   [laneCount]*partialMessage
	scratch [envelopeSize]byte
	// mux is the connection's handler, if that may have inline handlers.
	mux *Mux
	// unflushedBytes is positive while inline responses or answers to markers are queued for which no writer was started.
	unflushedBytes int
	// isReadingData is true while the data of a frame is being read.
	isReadingData bool
	// laneProgress, if not nil, records the arrival of that data.
	laneProgress *laneProgress
	// lastPong is the value of readClock when the last pong was queued.
	lastPong int64

	// offset counts the plaintext that was read. The data of the latest frame ends at frameEnd.
	offset, frameEnd int64
	// isLastFrame is set if that frame completes its message.
	isLastFrame bool
	// The next marker was announced for markerOffset or later, unless markerExpiresAt has passed.
	markerOffset    int64
	markerExpiresAt time.Time
	// hasSpacing is set once a marker has announced another, which a sender on the local network never does.
	hasSpacing bool
}

func (r *frameReader) Read(p []byte) (int, error) {
	count, err := r.conn.stream.Read(p)
	r.offset += int64(count)
	if r.laneProgress != nil && count > 0 {
		r.laneProgress.receivedAt.Store(r.conn.transport.lastReceive.Load())
	}
	return count, err
}

func (r *frameReader) readFrame() error {
	header, err := r.readScratch(frameHeaderSize)
	if err != nil {
		return err
	}
	kind, lane, length := frameType(header[0]), header[1], int(binary.BigEndian.Uint16(header[2:]))
	if lane >= laneCount {
		return newFrameError("lane is %d; expected at most %d", lane, laneCount-1)
	}
	switch partial := r.lanes[lane]; {
	case (kind == frameRequest || kind == frameResponse) && length >= envelopeSize && partial == nil:
		return r.readFirstFrame(kind, lane, length-envelopeSize)
	case kind == frameData && partial != nil:
		r.reportProgress()
		return r.readData(partial, length)
	case kind == frameAbort && length == 0 && partial != nil:
		r.lanes[lane] = nil
		if partial.incoming != nil {
			r.conn.cancelIncoming(partial.callID)
		}
	case kind == frameCancel && length == cancelBodySize:
		body, err := r.readScratch(length)
		if err != nil {
			return err
		}
		r.conn.cancelIncoming(binary.BigEndian.Uint32(body))
	case kind == framePing && length == 0:
		r.sendPong()
	case kind == framePong && length == 0:
	case kind == frameRefuse && length > 0:
		body := make([]byte, length)
		if _, err := io.ReadFull(r, body); err != nil {
			return err
		}
		return &refusalError{code: Code(body[0]), reason: truncateErrorText(string(body[1:]))}
	default:
		return newFrameError("unexpected type %d with length %d in lane %d", kind, length, lane)
	}
	return nil
}

func (r *frameReader) readScratch(length int) ([]byte, error) {
	_, err := io.ReadFull(r, r.scratch[:length])
	return r.scratch[:length], err
}

// prepareReceive runs before each read that may wait. On a slow link, one frame takes longer than progressInterval.
func (r *frameReader) prepareReceive() {
	r.flushResponses()
	if r.isReadingData {
		r.reportProgress()
	}
	r.conn.transport.reader.setWakeThreshold(r.computeWakeThreshold())
}

func (r *frameReader) reportProgress() {
	if t := r.conn.transport; t.lastReceive.Load()-max(t.lastSend.Load(), r.lastPong) > int64(progressInterval) {
		r.sendPong()
	}
}

func (r *frameReader) sendPong() {
	r.lastPong = readClock()
	r.conn.mu.Lock()
	defer r.conn.mu.Unlock()
	r.conn.sendEmptyFrameLocked(framePong)
}

func (r *frameReader) readFirstFrame(kind frameType, lane uint8, dataSize int) error {
	encoded, err := r.readScratch(envelopeSize)
	if err != nil {
		return err
	}
	var partial partialMessage
	if partial.envelope, err = parseEnvelope(encoded); err != nil {
		return err
	}
	size := partial.getSize()
	if lane != partial.getLane() || lane == smallLane && dataSize != size {
		return newFrameError("a %d-byte message cannot start with %d bytes in lane %d", size, dataSize, lane)
	}
	switch {
	case kind == frameResponse:
		partial.isResponse, partial.isExpected = true, r.conn.beginResponse(partial.callID, size)
	case partial.method == markerMethod:
		r.announceMarker(partial.target)
		r.unflushedBytes += envelopeSize
		err = r.conn.queueMarkerAnswer(partial.callID)
	default:
		partial.incoming, err = r.conn.beginIncoming(partial.envelope)
		partial.isExpected = partial.incoming != nil
	}
	if err != nil {
		return err
	}
	if partial.isExpected {
		partial.allocateBuffers()
	}
	if dataSize < size {
		r.lanes[lane] = new(partial)
		return r.readData(r.lanes[lane], dataSize)
	}
	return r.readData(&partial, dataSize)
}

// allocateBuffers leaves an empty header or payload nil.
func (m *partialMessage) allocateBuffers() {
	if m.headerSize > 0 {
		m.header = make([]byte, m.headerSize)
	}
	if m.payloadSize > 0 {
		m.payload = bufferpool.Get(int(m.payloadSize))
	}
}

// beginResponse reports whether a call expects a response of the given size.
func (c *Conn) beginResponse(callID uint32, size int) bool {
	if err := checkMessageSize("response", size, c.options.MaxMessageSize); err != nil {
		c.abandonCall(callID, err)
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, isMarker := c.markers[callID]
	return isMarker || c.outgoing[callID] != nil
}

func (r *frameReader) readData(partial *partialMessage, length int) (err error) {
	if remaining := partial.getSize() - partial.receivedSize; length > remaining {
		return newFrameError("%d data bytes exceed the %d that remain of the message", length, remaining)
	}
	partial.receivedSize += length
	r.isReadingData, r.frameEnd, r.isLastFrame = true, r.offset+int64(length), partial.receivedSize == partial.getSize()
	r.laneProgress = r.conn.selectLaneProgress(partial)
	if partial.isExpected {
		header, start, end := sliceBody(partial.header, partial.receivedSize-length, partial.receivedSize)
		if _, err = io.ReadFull(r, header); err == nil {
			_, err = io.ReadFull(r, partial.payload[start:end])
		}
	} else if length > 0 {
		_, err = io.CopyN(io.Discard, r, int64(length))
	}
	r.isReadingData, r.laneProgress = false, nil
	if err != nil || !r.isLastFrame {
		return err
	}
	r.lanes[partial.getLane()] = nil
	if partial.isExpected {
		r.deliver(partial)
	}
	return nil
}

func (r *frameReader) deliver(complete *partialMessage) {
	header, payload := complete.header, complete.payload
	if complete.incoming != nil {
		if len(payload) > 0 || !r.serveInline(complete.incoming, header) {
			r.conn.startHandler(complete.incoming, header, payload)
		}
		return
	}
	result := callResult{response: Response{Header: header, Payload: payload, IsReserved: complete.isReserved, isPooled: true}}
	if complete.code != CodeOK {
		result = callResult{err: decodeError(complete.code, header, payload)}
	}
	r.conn.mu.Lock()
	defer r.conn.mu.Unlock()
	r.conn.finishMarkerLocked(complete.callID, result.response)
	r.conn.finishCallLocked(complete.callID, result)
}
