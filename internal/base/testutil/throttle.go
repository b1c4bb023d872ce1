package testutil

import (
	"net"
	"time"
)

// maxThrottledRead keeps the pauses between reads short.
const maxThrottledRead = 4 << 10

type throttledConn struct {
	net.Conn
	bytesPerSecond int
}

// ThrottleReads returns conn with a downlink of bytesPerSecond. It is meant for the clock of testing/synctest.
func ThrottleReads(conn net.Conn, bytesPerSecond int) net.Conn {
	return throttledConn{conn, bytesPerSecond}
}

func (c throttledConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), maxThrottledRead)])
	time.Sleep(time.Duration(count) * time.Second / time.Duration(c.bytesPerSecond))
	return count, err
}
