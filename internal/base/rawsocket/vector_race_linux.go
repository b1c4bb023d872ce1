//go:build race

package rawsocket

import "golang.org/x/sys/unix"

func writeVector(fd uintptr, buffers [][]byte) (int, error) { return unix.Writev(int(fd), buffers) }
