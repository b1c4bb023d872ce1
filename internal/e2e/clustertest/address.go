//go:build unix

package clustertest

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// SelectAddress returns a free port below the ephemeral range, so that no connection takes it while its server restarts.
// The port is free until its server starts, so a listener on the preceding one reserves it until the test ends.
func (c *Cluster) SelectAddress() string {
	for {
		port := 2049 + 2*rand.IntN(2048)
		reservation, err := new(net.ListenConfig).Listen(c.T.Context(), "tcp", fmt.Sprint("127.0.0.1:", port-1))
		if err != nil {
			continue
		}
		c.T.Cleanup(func() { _ = reservation.Close() })
		// A child that is forked while a probe listens would keep the port busy, so the probe connects instead.
		address := fmt.Sprint("127.0.0.1:", port)
		connection, err := new(net.Dialer).DialContext(c.T.Context(), "tcp", address)
		if err != nil {
			return address
		}
		c.Require(connection.Close())
	}
}
