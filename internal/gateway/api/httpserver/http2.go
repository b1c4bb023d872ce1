package httpserver

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
)

// The layout of frames is that of RFC 9113, sections 3.4, 4.1, 6.1 and 6.5.
const (
	clientPreface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	// A frame's header has a length of three bytes, a type, flags and a stream ID.
	frameHeaderBytes        = 9
	typeOffset, flagsOffset = 3, 4
	typeData, typeSettings  = 0x0, 0x4
	flagEndStream           = 0x1
	settingBytes            = 6
	settingMaxFrameSize     = 0x5
	// maxFrameBytes is the size that every peer accepts. It also bounds the buffer that the first bytes of a frame allocate.
	maxFrameBytes = 16 << 10
)

// largeFrameBytes is the frame size of net/http, which keeps a buffer of that size for each connection.
const largeFrameBytes = 64 << 10

// http2Conn goes between net/http's HTTP/2 server and TLS. That server starts a goroutine and makes a write for each
// frame, and browsers accept only maxFrameBytes. So it is told that the client accepts largeFrameBytes, and each of its
// frames is split here and sent with one write. Flow control counts only payloads, so it is unaffected.
//
// net/http takes a connection that is no tls.Conn for unencrypted HTTP/2.
type http2Conn struct {
	net.Conn
	socket *coalescingConn
	state  tls.ConnectionState
	// unread is nil before the first read, and then the rest of the edited preface.
	unread    []byte
	splitter  frameSplitter
	isWriting atomic.Bool
}

func newHTTP2Conn(secure *tls.Conn) *http2Conn {
	return &http2Conn{Conn: secure, socket: secure.NetConn().(*coalescingConn), state: secure.ConnectionState(), splitter: frameSplitter{output: secure}}
}

func (c *http2Conn) Read(buffer []byte) (count int, err error) {
	if c.unread == nil {
		if c.unread, err = readPreface(c.Conn); err != nil {
			// net/http would go on to read an HTTP/1 request.
			_ = c.Close()
			return 0, err
		}
	}
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	count = copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// Write may keep the start of a frame until the next call, which has its rest.
func (c *http2Conn) Write(data []byte) (int, error) {
	c.isWriting.Store(true)
	defer c.isWriting.Store(false)
	c.socket.holdWrites()
	err := c.splitter.writeBytes(data)
	if err != nil || !c.splitter.isWithinFrame() {
		err = cmp.Or(err, c.socket.releaseWrites())
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// Close interrupts a write, as that of TLS does.
func (c *http2Conn) Close() error {
	if c.isWriting.Load() {
		return c.socket.Close()
	}
	return c.Conn.Close()
}

func getFrameLength(header []byte) int { return int(binary.BigEndian.Uint32(header) >> 8) }

func setFrameLength(header []byte, length int) {
	binary.BigEndian.PutUint32(header, uint32(length)<<8|uint32(header[typeOffset]))
}

// readPreface returns a client's preface and its SETTINGS frame, with largeFrameBytes in place of any valid frame size.
func readPreface(source io.Reader) ([]byte, error) {
	preface := make([]byte, len(clientPreface)+frameHeaderBytes)
	if _, err := io.ReadFull(source, preface); err != nil {
		return nil, err
	}
	header := preface[len(clientPreface):]
	length := getFrameLength(header)
	if string(preface[:len(clientPreface)]) != clientPreface || header[typeOffset] != typeSettings {
		return nil, errors.New("the connection does not begin with the HTTP/2 preface")
	}
	if length%settingBytes != 0 || length > maxFrameBytes {
		return nil, fmt.Errorf("the SETTINGS frame has %d bytes; expected a multiple of %d up to %d", length, settingBytes, maxFrameBytes)
	}
	received := make([]byte, length)
	if _, err := io.ReadFull(source, received); err != nil {
		return nil, err
	}
	settings := binary.BigEndian.AppendUint32([]byte{0, settingMaxFrameSize}, largeFrameBytes)
	for setting := range slices.Chunk(received, settingBytes) {
		if value := binary.BigEndian.Uint32(setting[2:]); binary.BigEndian.Uint16(setting) != settingMaxFrameSize || value < maxFrameBytes || value >= 1<<24 {
			settings = append(settings, setting...)
		}
	}
	setFrameLength(header, len(settings))
	return slices.Concat(preface, settings), nil
}

// frameSplitter copies a stream of frames to output, and splits the DATA frames that exceed maxFrameBytes. net/http
// pads none, and keeps the frames of headers within that size itself.
type frameSplitter struct {
	output io.Writer
	// header has headerLength bytes of the current input frame's header.
	header, outputHeader [frameHeaderBytes]byte
	headerLength         int
	// The payloads of the current frames lack inputBytes and outputBytes.
	inputBytes, outputBytes int
}

func (s *frameSplitter) isWithinFrame() bool { return s.headerLength > 0 }

// writeBytes takes any part of the stream.
func (s *frameSplitter) writeBytes(data []byte) (err error) {
	for len(data) > 0 && err == nil {
		var count int
		switch {
		case s.headerLength < frameHeaderBytes:
			count = copy(s.header[s.headerLength:], data)
			if s.headerLength += count; s.headerLength == frameHeaderBytes {
				s.inputBytes = getFrameLength(s.header[:])
				err = s.beginOutputFrame()
			}
		case s.outputBytes == 0:
			err = s.beginOutputFrame()
		default:
			count, err = s.output.Write(data[:min(len(data), s.outputBytes)])
			s.inputBytes, s.outputBytes = s.inputBytes-count, s.outputBytes-count
		}
		if data = data[count:]; s.headerLength == frameHeaderBytes && s.inputBytes == 0 {
			s.headerLength = 0
		}
	}
	return err
}

func (s *frameSplitter) beginOutputFrame() error {
	s.outputHeader, s.outputBytes = s.header, s.inputBytes
	if s.header[typeOffset] == typeData && s.inputBytes > maxFrameBytes {
		s.outputBytes = maxFrameBytes
		s.outputHeader[flagsOffset] &^= flagEndStream
	}
	setFrameLength(s.outputHeader[:], s.outputBytes)
	_, err := s.output.Write(s.outputHeader[:])
	return err
}
