//go:build darwin || (linux && race)

package rawsocket

import "syscall"

// Package syscall tells the race detector that a write precedes the read of its bytes.

// Read is read(2) on a non-blocking socket.
func Read(fd uintptr, buffer []byte) (int, error) { return syscall.Read(int(fd), buffer) }

// Write is write(2) on a non-blocking socket.
func Write(fd uintptr, data []byte) (int, error) { return syscall.Write(int(fd), data) }
