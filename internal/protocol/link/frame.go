package link

import (
	"encoding/binary"
	"math/bits"
	"strings"
)

// ProtocolName is the ALPN identifier of this version of the wire format.
const ProtocolName = "holdfast/1"

// A frame is a type (1 byte), a lane (1), a body length (2) and the body. All integers are big-endian.
type frameType uint8

const (
	frameRequest  frameType = 1 + iota // Body: an envelope, then the message's first bytes.
	frameResponse                      // Body: an envelope, then the message's first bytes.
	frameData                          // Body: the next bytes of the lane's partial message.
	frameAbort                         // No body. Discards the lane's partial message.
	frameCancel                        // Body: a call ID (4 bytes). The caller no longer expects a response.
	framePing                          // No body. Asks the remote side to send any frame.
	framePong                          // No body.
	frameRefuse                        // Body: a code (1 byte) and a message. The server refuses the connection.
)

const (
	frameHeaderSize = 4
	envelopeSize    = 24
	cancelBodySize  = 4
	maxFrameData    = 3 * recordSize
	maxErrorLength  = 4 << 10
	flagBackground  = 1
	flagReserved    = 2
)

// A message's size and priority determine its lane. A lane carries one message at a time, in order, and frames of
// different lanes interleave. The size limits of a priority's lanes grow fourfold from 1 KiB to 16 MiB, so the
// partial messages of both priorities together occupy less than four times the maximum message size.
const (
	maxSmallMessageSize = 256
	sizeClassCount      = 8

	smallLane           = 0 // Messages of either priority that are sent first, and always in one frame.
	firstForegroundLane = 1
	firstBackgroundLane = firstForegroundLane + sizeClassCount
	laneCount           = firstBackgroundLane + sizeClassCount
)

// envelope describes a message. It is encoded in field order, with isBackground and isReserved as a flags byte.
type envelope struct {
	callID       uint32
	headerSize   uint32
	payloadSize  uint32
	method       uint16 // 0 in a response.
	code         Code   // CodeOK in a request. Otherwise, the header is the message and the payload the redirect.
	isBackground bool
	isReserved   bool
	target       uint64 // 0 in a response.
}

// getSize requires that the two sizes add up to at most MaxMessageSize.
func (e *envelope) getSize() int { return int(e.headerSize + e.payloadSize) }

func (e *envelope) getLane() uint8 {
	size := e.getSize()
	if size <= maxSmallMessageSize {
		return smallLane
	}
	sizeClass := uint8((bits.Len(uint(size-1)/maxSmallMessageSize) - 1) / 2)
	if e.isBackground {
		return firstBackgroundLane + sizeClass
	}
	return firstForegroundLane + sizeClass
}

func appendFrameHeader(dst []byte, kind frameType, lane uint8, bodyLength int) []byte {
	return binary.BigEndian.AppendUint16(append(dst, byte(kind), lane), uint16(bodyLength))
}

func appendEnvelope(dst []byte, e *envelope) []byte {
	var flags byte
	if e.isBackground {
		flags = flagBackground
	}
	if e.isReserved {
		flags |= flagReserved
	}
	dst = binary.BigEndian.AppendUint32(dst, e.callID)
	dst = binary.BigEndian.AppendUint32(dst, e.headerSize)
	dst = binary.BigEndian.AppendUint32(dst, e.payloadSize)
	dst = binary.BigEndian.AppendUint16(dst, e.method)
	dst = append(dst, byte(e.code), flags)
	return binary.BigEndian.AppendUint64(dst, e.target)
}

func parseEnvelope(data []byte) (envelope, error) {
	e := envelope{
		callID:       binary.BigEndian.Uint32(data),
		headerSize:   binary.BigEndian.Uint32(data[4:]),
		payloadSize:  binary.BigEndian.Uint32(data[8:]),
		method:       binary.BigEndian.Uint16(data[12:]),
		code:         Code(data[14]),
		isBackground: data[15]&flagBackground != 0,
		isReserved:   data[15]&flagReserved != 0,
		target:       binary.BigEndian.Uint64(data[16:]),
	}
	if size := uint64(e.headerSize) + uint64(e.payloadSize); size > MaxMessageSize {
		return envelope{}, newFrameError("message size %d exceeds %d", size, MaxMessageSize)
	}
	return e, nil
}

func newFrameError(format string, args ...any) error {
	return Errorf(CodeInvalid, "malformed frame: "+format, args...)
}

func truncateErrorText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxErrorLength)], "")
}

func decodeError(code Code, message, redirect []byte) *Error {
	decode := func(text []byte) string { return truncateErrorText(string(text[:min(len(text), maxErrorLength)])) }
	return &Error{Code: code, Message: decode(message), Redirect: decode(redirect)}
}
