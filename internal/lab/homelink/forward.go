package homelink

import (
	"encoding/binary"
	"io"
	"math/bits"
	"sync"
	"time"
)

const (
	// offloadHeaderBytes is the size of struct virtio_net_hdr, which precedes each packet.
	offloadHeaderBytes = 10
	maxPacketBytes     = offloadHeaderBytes + 1<<16
)

var (
	clockOrigin = time.Now()
	// packetPools holds buffers by the binary logarithm of their size.
	packetPools [18]sync.Pool
)

func readClock() time.Duration { return time.Since(clockOrigin) }

type packet struct {
	buffer            *[]byte
	length, wireBytes int
	arrival           time.Duration
}

// forwarder applies a queue to the packets of one direction.
type forwarder struct {
	mutex   sync.Mutex
	queue   queue
	pending []packet
}

// measurePacket returns the IP bytes and the segments that a packet with its offload header becomes on the wire.
func measurePacket(data []byte) (wireBytes, segmentCount int) {
	const minHeaderBytes, tcpDataOffset = 20, 12
	if len(data) < offloadHeaderBytes+minHeaderBytes {
		return minHeaderBytes, 1
	}
	segmentBytes, ip := int(binary.NativeEndian.Uint16(data[4:])), data[offloadHeaderBytes:]
	headerBytes := 4 * int(ip[0]&0xf)
	if segmentBytes == 0 || len(ip) < headerBytes+minHeaderBytes {
		return len(ip), 1
	}
	headerBytes += 4 * int(ip[headerBytes+tcpDataOffset]>>4)
	segmentCount = max(1, (len(ip)-headerBytes+segmentBytes-1)/segmentBytes)
	return len(ip) + (segmentCount-1)*headerBytes, segmentCount
}

// forwardPackets returns when source is closed.
func (f *forwarder) forwardPackets(source io.Reader, destination io.Writer) {
	wake := make(chan struct{}, 1)
	defer close(wake)
	go f.deliverPackets(wake, destination)
	data := make([]byte, maxPacketBytes)
	for {
		length, err := source.Read(data)
		if err != nil {
			return
		}
		sizeClass := bits.Len(uint(length))
		buffer, _ := packetPools[sizeClass].Get().(*[]byte)
		if buffer == nil {
			buffer = new(make([]byte, 1<<sizeClass))
		}
		copy(*buffer, data[:length])
		wireBytes, segmentCount := measurePacket(data[:length])
		f.mutex.Lock()
		if arrival, isAccepted := f.queue.enqueue(readClock(), wireBytes, segmentCount); isAccepted {
			f.pending = append(f.pending, packet{buffer, length, wireBytes, arrival})
		}
		f.mutex.Unlock()
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

func (f *forwarder) deliverPackets(wake <-chan struct{}, destination io.Writer) {
	var batch []packet
	for range wake {
		f.mutex.Lock()
		batch, f.pending = f.pending, batch[:0]
		f.mutex.Unlock()
		for _, p := range batch {
			if now := readClock(); p.arrival > now {
				// All links wake at whole milliseconds, which bounds the number of wake-ups.
				time.Sleep(p.arrival.Truncate(time.Millisecond) + time.Millisecond - now)
			}
			_, _ = destination.Write((*p.buffer)[:p.length]) // A failed write is a lost packet.
			packetPools[bits.Len(uint(p.length))].Put(p.buffer)
			f.mutex.Lock()
			f.queue.traffic.DeliveredBytes += int64(p.wireBytes)
			f.mutex.Unlock()
		}
		clear(batch)
	}
}

func (f *forwarder) setConditions(bytesPerSecond int64, link Link) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.queue.bytesPerSecond, f.queue.delay, f.queue.lossRate = bytesPerSecond, link.RoundTrip/2, link.LossRate
}

func (f *forwarder) takeTraffic() Traffic {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.queue.takeTraffic(readClock())
}
