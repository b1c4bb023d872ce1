package homelink

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

const (
	// offloadHeaderBytes is the size of struct virtio_net_hdr.
	offloadHeaderBytes = 10
	maxBurstBytes      = offloadHeaderBytes + 1<<16
)

// burstPools holds buffers by the binary logarithm of their capacity.
var burstPools [18]sync.Pool

// burst is what the kernel's TUN device reads and writes: an offload header and an IP packet.
// If the header has a segment size, the packet is TCP over IPv4 and stands for several segments.
type burst []byte

// getLayout returns the length of the IP and TCP headers, and of a segment's payload. A single packet is all payload.
func (b burst) getLayout() (headerBytes, segmentBytes int) {
	segmentBytes, ip := int(binary.NativeEndian.Uint16(b[4:])), b[offloadHeaderBytes:]
	if segmentBytes == 0 {
		return 0, len(ip)
	}
	ipHeaderBytes := 4 * int(ip[0]&0xf)
	return ipHeaderBytes + 4*int(ip[ipHeaderBytes+12]>>4), segmentBytes
}

func (b burst) countSegments() int {
	headerBytes, segmentBytes := b.getLayout()
	return (len(b) - offloadHeaderBytes - headerBytes + segmentBytes - 1) / segmentBytes
}

// getPayload returns the payload of the segments [start, end).
func (b burst) getPayload(start, end int) []byte {
	headerBytes, segmentBytes := b.getLayout()
	payload := b[offloadHeaderBytes+headerBytes:]
	return payload[start*segmentBytes : min(end*segmentBytes, len(payload))]
}

// countWireBytes returns the IP bytes of the segments [start, end).
func (b burst) countWireBytes(start, end int) int {
	headerBytes, _ := b.getLayout()
	return (end-start)*headerBytes + len(b.getPayload(start, end))
}

// copySegments returns the segments [start, end) in a pooled buffer.
func (b burst) copySegments(start, end int) *burst {
	headerBytes, segmentBytes := b.getLayout()
	headers, payload := b[:offloadHeaderBytes+headerBytes], b.getPayload(start, end)
	sizeClass := bits.Len(uint(len(headers) + len(payload)))
	part, _ := burstPools[sizeClass].Get().(*burst)
	if part == nil {
		part = new(make(burst, 1<<sizeClass))
	}
	if *part = append(append((*part)[:0], headers...), payload...); len(*part) < len(b) {
		part.correctHeaders(uint32(start*segmentBytes), end == b.countSegments())
	}
	return part
}

func (b *burst) release() { burstPools[bits.Len(uint(len(*b)))].Put(b) }

// correctHeaders adapts the headers of a longer burst to its part at payloadOffset.
func (b burst) correctHeaders(payloadOffset uint32, isLast bool) {
	const finFlag, tcpProtocol = 1, 6
	ip := b[offloadHeaderBytes:]
	ipHeader, tcp := ip[:4*(ip[0]&0xf)], ip[4*(ip[0]&0xf):]
	totalLength, ipChecksum, addresses := ip[2:4], ip[10:12], ip[12:20]
	sequenceNumber, flags, tcpChecksum := tcp[4:8], &tcp[13], tcp[16:18]

	binary.BigEndian.PutUint16(totalLength, uint16(len(ip)))
	clear(ipChecksum)
	binary.BigEndian.PutUint16(ipChecksum, ^sumWords(0, ipHeader))
	binary.BigEndian.PutUint32(sequenceNumber, binary.BigEndian.Uint32(sequenceNumber)+payloadOffset)
	if !isLast {
		*flags &^= finFlag
	}
	// With checksum offload, the field holds the sum of the pseudo-header.
	binary.BigEndian.PutUint16(tcpChecksum, sumWords(uint32(tcpProtocol+len(tcp)), addresses))
}

// sumWords adds 16-bit words to sum in ones' complement.
func sumWords(sum uint32, data []byte) uint16 {
	for ; len(data) > 0; data = data[2:] {
		sum += uint32(binary.BigEndian.Uint16(data))
	}
	sum = sum>>16 + sum&0xffff
	return uint16(sum>>16 + sum)
}
