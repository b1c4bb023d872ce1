// Package goroutine lowers the cost of short-lived goroutines.
package goroutine

// reservedBytes makes the runtime choose a 16 KiB stack, the largest that it caches per processor.
const reservedBytes = 12 << 10

// GrowStack enlarges a new goroutine's stack while it is nearly empty. Otherwise the stack doubles several times in
// deep calls, and each doubling walks and copies every frame.
func GrowStack() { reserveFrame(-1) }

// reserveFrame has a large frame, which a negative index leaves untouched.
//
//go:noinline
func reserveFrame(index int) byte {
	if index < 0 {
		return 0
	}
	var frame [reservedBytes]byte
	frame[index/2] = 1
	return frame[index]
}
