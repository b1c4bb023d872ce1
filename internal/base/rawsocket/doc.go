// Package rawsocket reads and writes non-blocking sockets without waking the Go runtime's monitor thread.
//
// The functions that take a descriptor are for the callbacks of a syscall.RawConn, on Linux and macOS. Each of their errors
// is a syscall.Errno, and the count is undefined after one.
package rawsocket
