package link

import "sync/atomic"

// packetOverhead estimates the IP and TCP headers of one packet and of its share of the acknowledgements.
const packetOverhead = 100

// TrafficCounter estimates the bytes that connections put on the network, handshakes and packet headers included.
// It does not see retransmissions. It is safe for concurrent use.
type TrafficCounter struct{ sentBytes, receivedBytes atomic.Int64 }

// GetBytes returns the totals so far.
func (c *TrafficCounter) GetBytes() (sentBytes, receivedBytes int64) {
	return c.sentBytes.Load(), c.receivedBytes.Load()
}

func (c *TrafficCounter) countSent(size int) {
	if c != nil {
		c.sentBytes.Add(estimateNetworkBytes(size))
	}
}

func (c *TrafficCounter) countReceived(size int) {
	if c != nil {
		c.receivedBytes.Add(estimateNetworkBytes(size))
	}
}

func estimateNetworkBytes(size int) int64 {
	return int64(size + (size+segmentSize-1)/segmentSize*packetOverhead)
}
