package homelink

import (
	"io"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

var clockOrigin = time.Now()

func readClock() time.Duration { return time.Since(clockOrigin) }

type packet struct {
	burst   *burst
	arrival time.Duration
}

// forwarder applies a queue to the packets of one direction.
type forwarder struct {
	mutex   sync.Mutex
	queue   queue
	pending []packet
}

// forwardPackets returns when source is closed.
func (f *forwarder) forwardPackets(source io.Reader, destination io.Writer) {
	wake := make(chan struct{}, 1)
	defer close(wake)
	go f.deliverPackets(wake, destination)
	data := make([]byte, maxBurstBytes)
	for {
		length, err := source.Read(data)
		if err != nil {
			return
		}
		f.enqueueBurst(readClock(), data[:length])
		syncutil.Notify(wake)
	}
}

// enqueueBurst queues the runs of segments between the lost ones, which also take their transmission time.
func (f *forwarder) enqueueBurst(now time.Duration, whole burst) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for start, count := 0, whole.countSegments(); start < count; {
		end := start + f.queue.drawFirstLoss(count-start)
		if end > start {
			if arrival, isAccepted := f.queue.enqueue(now, whole.countWireBytes(start, end)); isAccepted {
				f.pending = append(f.pending, packet{whole.copySegments(start, end), arrival})
			}
		}
		if end < count {
			f.queue.enqueue(now, whole.countWireBytes(end, end+1))
			f.queue.traffic.LostCount++
		}
		start = end + 1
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
			_, _ = destination.Write(*p.burst) // A failed write is a lost packet.
			wireBytes := p.burst.countWireBytes(0, p.burst.countSegments())
			p.burst.release()
			f.mutex.Lock()
			f.queue.traffic.DeliveredBytes += int64(wireBytes)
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
