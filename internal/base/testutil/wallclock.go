package testutil

import (
	"testing"
	"time"
	"unsafe"
)

// ShiftWallClock returns a result of time.Now with only its wall-clock reading moved, by whole seconds, as a suspend or a step of
// the clock does. It does not work in a synctest bubble.
func ShiftWallClock(t testing.TB, now time.Time, offset time.Duration) time.Time {
	t.Helper()
	// No function of package time does this. The seconds start at bit 30 of the first word.
	shifted := now
	*(*int64)(unsafe.Pointer(&shifted)) += int64(offset/time.Second) << 30
	if shifted.Sub(now) != 0 || shifted.Round(0).Sub(now) != offset {
		t.Fatalf("%v shifted by %v is %v; expected the same monotonic reading", now, offset, shifted)
	}
	return shifted
}
