//go:build !linux

package link

import (
	"net"
	"time"
)

func sampleProgress(net.Conn) (sample socketProgress, ok bool) { return sample, false }

func readRoundTrip(net.Conn) (smoothed, least time.Duration) { return 0, 0 }
