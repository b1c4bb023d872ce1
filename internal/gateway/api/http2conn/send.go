package http2conn

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// The streams that wait to write divide roundBytes, but each sends a whole frame in its turn. That bounds the wait of a
	// small response on a slow link.
	roundBytes = 256 << 10
	// maxControlBytes bounds the answers that wait for a client that does not read them.
	maxControlBytes = 64 << 10
)

// recordWriters join frames into whole TLS records.
var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 16<<10) }}

// sender is the part of a connection that decides what may be sent.
type sender struct {
	// streamWindow and tableBytes are the client's settings.
	sendWindow, streamWindow int64
	tableBytes               uint32
	// controlFramer appends to control, which precedes the next batch. A goroutine sends it while isFlushing is set.
	controlFramer *http2.Framer
	control       bytes.Buffer
	isFlushing    bool
	// writingStream is the one whose batch is being written.
	writingStream *stream
	// writeStartTime is zero unless a write to the transport is running.
	writeStartTime time.Time
}

// queueControl requires the mutex, and takes the result of a write to controlFramer.
func (c *conn) queueControl(err error) {
	switch {
	case err != nil || c.control.Len() > maxControlBytes:
		c.control.Reset()
		_ = c.transport.Close()
	case !c.isFlushing && !c.isClosing:
		c.isFlushing = true
		c.goroutines.Go(func() {
			c.writeLock <- struct{}{}
			c.mutex.Lock()
			c.isFlushing = false
			_ = c.writeBatch(batch{}) // The failure has closed the connection.
		})
	}
}

// handleSettings and handleWindowUpdate require the mutex.
func (c *conn) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	if frame.NumSettings() > maxSettingCount {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	formerWindow := c.streamWindow
	if err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			c.streamWindow = int64(setting.Val)
		case http2.SettingHeaderTableSize:
			// The table never grows again, so the encoder needs to know only its lowest size.
			c.tableBytes = min(c.tableBytes, setting.Val)
		default:
		}
		return setting.Valid()
	}); err != nil {
		return err
	}
	for _, s := range c.streams {
		if s.sendWindow += c.streamWindow - formerWindow; s.sendWindow > math.MaxInt32 {
			return errFlowControl
		}
		s.changed.Broadcast()
	}
	c.queueControl(c.controlFramer.WriteSettingsAck())
	return nil
}

func (c *conn) handleWindowUpdate(s *stream, frame *http2.WindowUpdateFrame) error {
	increment := int64(frame.Increment)
	if s != nil {
		if s.sendWindow += increment; s.sendWindow > math.MaxInt32 {
			c.resetStream(s.id, http2.ErrCodeFlowControl, fmt.Errorf("the client raised the stream's window to %d", s.sendWindow))
		}
		s.changed.Broadcast()
	} else if frame.StreamID == 0 {
		if c.sendWindow += increment; c.sendWindow > math.MaxInt32 {
			return errFlowControl
		} else if c.sendWindow == increment {
			for _, s := range c.streams {
				s.changed.Broadcast()
			}
		}
	}
	return nil
}

// batch is frames of one stream: a header unless fields is nil, and data.
type batch struct {
	stream     *stream
	fields     []hpack.HeaderField
	data       []byte
	endsStream bool
}

// acquireWriteLock returns the number of streams that still wait for it. It fails when ctx ends.
func (c *conn) acquireWriteLock(ctx context.Context) (waitingCount int64, isLocked bool) {
	c.waitingCount.Add(1)
	select {
	case c.writeLock <- struct{}{}:
		isLocked = true
	case <-ctx.Done():
	}
	return c.waitingCount.Add(-1), isLocked
}

// waitForWindow requires the mutex, and returns when the stream can send or has ended.
func (s *stream) waitForWindow() {
	c := s.conn
	isBlocked := func() bool { return s.err == nil && min(s.sendWindow, c.sendWindow) <= 0 }
	if isBlocked() && s.writeTimer.timer == nil {
		defer time.AfterFunc(c.IdleTimeout, func() { c.runLocked(s.expireWrite) }).Stop()
	}
	for isBlocked() {
		s.changed.Wait()
	}
}

// sendFrames sends a header unless fields is nil, and then data as the windows allow. It does not use data after its return.
func (s *stream) sendFrames(fields []hpack.HeaderField, data []byte, endsStream bool) error {
	c := s.conn
	c.runLocked(func() { s.isSending = true })
	defer c.runLocked(func() { s.isSending = false })
	for isDone := false; !isDone; fields = nil {
		if fields == nil && len(data) > 0 {
			c.runLocked(s.waitForWindow)
		}
		waitingCount, isLocked := c.acquireWriteLock(s.ctx)
		if !isLocked {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return cmp.Or(s.err, s.ctx.Err())
		}
		// The windows are charged with the lock held, so no setting or reset comes between that and the frames.
		c.mutex.Lock()
		if err := s.err; err != nil || fields != nil && s.hasResponse {
			c.mutex.Unlock()
			<-c.writeLock
			return err
		}
		length := max(min(int64(len(data)), max(roundBytes/maxFrameBytes/(waitingCount+1), 1)*maxFrameBytes, s.sendWindow, c.sendWindow), 0)
		next := batch{s, fields, data[:length], endsStream && length == int64(len(data))}
		s.sendWindow, c.sendWindow, data = s.sendWindow-length, c.sendWindow-length, data[length:]
		s.hasResponse, isDone = s.hasResponse || fields != nil && !isInterim(fields), len(data) == 0
		if err := c.writeBatch(next); err != nil {
			return err
		}
	}
	return nil
}

// writeBatch sends the queued control frames and b. It requires writeLock and the mutex, and releases both.
func (c *conn) writeBatch(b batch) error {
	defer func() { <-c.writeLock }()
	control, tableBytes := slices.Clone(c.control.Bytes()), c.tableBytes
	c.control.Reset()
	c.writeStartTime = time.Now()
	if c.writingStream = b.stream; b.endsStream {
		if c.closeStream(b.stream, errStreamEnded); !b.stream.body.hasEnded {
			c.resetStream(b.stream.id, http2.ErrCodeNo, nil)
		}
	}
	c.mutex.Unlock()
	defer c.runLocked(func() { c.writingStream, c.writeStartTime = nil, time.Time{} })
	err := c.transport.WriteBatch(func(transport io.Writer) error {
		output := recordWriters.Get().(*bufio.Writer)
		defer recordWriters.Put(output)
		defer output.Reset(nil)
		output.Reset(transport)
		_, _ = output.Write(control) // Flush reports every failure of a write.
		if b.fields != nil {
			c.writeHeader(output, b, tableBytes)
		} else if b.endsStream && len(b.data) == 0 {
			writeFrame(output, http2.FrameData, http2.FlagDataEndStream, b.stream.id, nil)
		}
		for chunk := range slices.Chunk(b.data, maxFrameBytes) {
			b.data = b.data[len(chunk):]
			writeFrame(output, http2.FrameData, selectFlag(b.endsStream && len(b.data) == 0, http2.FlagDataEndStream), b.stream.id, chunk)
		}
		return output.Flush()
	})
	if err != nil {
		_ = c.transport.Close()
	}
	return err
}

func selectFlag(isSet bool, flag http2.Flags) http2.Flags {
	if isSet {
		return flag
	}
	return 0
}

func (c *conn) writeHeader(output *bufio.Writer, b batch, tableBytes uint32) {
	c.encoder.SetMaxDynamicTableSizeLimit(tableBytes)
	c.headerBlock.Reset()
	for _, field := range b.fields {
		_ = c.encoder.WriteField(field) // A bytes.Buffer never fails.
	}
	frameType, flags := http2.FrameHeaders, selectFlag(b.endsStream && len(b.data) == 0, http2.FlagHeadersEndStream)
	for ; c.headerBlock.Len() > 0; frameType, flags = http2.FrameContinuation, 0 {
		fragment := c.headerBlock.Next(maxFrameBytes)
		writeFrame(output, frameType, flags|selectFlag(c.headerBlock.Len() == 0, http2.FlagHeadersEndHeaders), b.stream.id, fragment)
	}
}

// writeFrame differs from an http2.Framer in that it keeps no buffer for each connection, and copies nothing into one.
func writeFrame(output *bufio.Writer, frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	header := binary.BigEndian.AppendUint32(output.AvailableBuffer(), uint32(len(payload))<<8|uint32(frameType))
	_, _ = output.Write(binary.BigEndian.AppendUint32(append(header, byte(flags)), streamID))
	_, _ = output.Write(payload)
}

// expireWrite requires the mutex. Only the end of the connection can interrupt a batch.
func (s *stream) expireWrite() {
	if s.conn.writingStream == s {
		_ = s.conn.transport.Close()
	}
	if s.err == nil {
		s.conn.resetStream(s.id, http2.ErrCodeInternal, os.ErrDeadlineExceeded)
	}
}
