// Package rawsocket reads and writes non-blocking sockets in the callbacks of a syscall.RawConn, on Linux and macOS.
// Every error is a syscall.Errno, and the count is undefined after one.
package rawsocket
