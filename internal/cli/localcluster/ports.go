package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"syscall"
)

const (
	// Free ports are selected below the ephemeral range, so that no outgoing connection takes a stopped node's port.
	minFreePort = 10240
	maxFreePort = 31744
	// A cluster with selected ports listens on the first port of its block for as long as it runs, so that another
	// does not select the block while a node is stopped or has not started yet.
	portBlockSize      = 64
	maxPortSearchCount = 100
)

// reservePorts checks that the cluster's ports are free, and selects them if the base port is zero. It returns the
// listener that reserves selected ports, or nil.
func (l *layout) reservePorts() (reservation net.Listener, err error) {
	if l.BasePort != 0 {
		if l.BasePort > minFreePort && l.BasePort < maxFreePort && l.BasePort%portBlockSize == 1 {
			// The user may have chosen this port, so a busy neighbor is no error.
			reservation, _ = net.Listen("tcp", l.getAddress(-1))
		}
		return reservation, l.checkPorts()
	}
	for range maxPortSearchCount {
		l.BasePort = minFreePort + portBlockSize*rand.IntN((maxFreePort-minFreePort)/portBlockSize) + 1
		if reservation, err = net.Listen("tcp", l.getAddress(-1)); err != nil {
			continue
		}
		if err = l.checkPorts(); err == nil {
			return reservation, nil
		}
		_ = reservation.Close()
	}
	return nil, err
}

func (l *layout) checkPorts() error {
	// A child that was forked meanwhile would keep a port busy until its exec. On macOS, Listen takes this lock itself.
	if runtime.GOOS == "linux" {
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	for offset := range l.countPorts() {
		listener, err := net.Listen("tcp", l.getAddress(offset))
		if err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d: %w; stop the program that uses the port, or create the cluster with another base port",
				l.BasePort, l.BasePort+l.countPorts()-1, err)
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}
