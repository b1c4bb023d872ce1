//go:build !linux

package link

import "net"

func sampleProgress(net.Conn) (sample socketProgress, ok bool) { return sample, false }
