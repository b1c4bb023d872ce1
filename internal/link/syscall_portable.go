//go:build darwin || (linux && race)

package link

import "syscall"

// Package syscall tells the race detector that a write precedes the read of its bytes.

func readSocket(fd uintptr, buffer []byte) (int, error) { return syscall.Read(int(fd), buffer) }

func writeSocket(fd uintptr, data []byte) (int, error) { return syscall.Write(int(fd), data) }
