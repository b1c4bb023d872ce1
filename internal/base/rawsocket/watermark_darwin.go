package rawsocket

import "syscall"

// HasLowWatermark is false because on macOS the option also makes a non-blocking read withhold fewer bytes.
const HasLowWatermark = false

// SetLowWatermark is not supported.
func SetLowWatermark(uintptr, int) error { return syscall.ENOTSUP }
