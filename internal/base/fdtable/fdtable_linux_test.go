package fdtable

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReserveGrowsTheTable(t *testing.T) {
	Reserve()
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	_, field, _ := strings.Cut(string(status), "FDSize:")
	var size uint64
	if _, err := fmt.Sscan(field, &size); err != nil || size < min(limit.Cur, maxDescriptors) {
		t.Errorf("FDSize is %d (error %v); expected at least %d", size, err, min(limit.Cur, maxDescriptors))
	}
}
