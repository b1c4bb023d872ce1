package cputime

import (
	"runtime"
	"testing"
	"time"
)

func TestTimeAdvancesWithWorkAndNoFasterThanTheWallClock(t *testing.T) {
	const work, clockResolution = 100 * time.Millisecond, 50 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	start, before := time.Now(), ReadSample()
	for ReadSample().ProcessTime-before.ProcessTime < work {
		if time.Since(start) > time.Minute {
			t.Fatalf("CPU time rose by %v in a minute of work; expected %v", ReadSample().ProcessTime-before.ProcessTime, work)
		}
	}
	idleTime := ReadSample().IdleTime - before.IdleTime
	if elapsed := time.Since(start); idleTime > elapsed+clockResolution || (before.IdleTime > 0) != (runtime.GOOS == "linux") {
		t.Errorf("the idle time was %v and rose by %v in %v; expected it only on Linux, and no faster than the wall clock", before.IdleTime, idleTime, elapsed)
	}
	if elapsed := time.Since(start); elapsed < work-clockResolution {
		t.Errorf("CPU time rose by %v in %v on one processor", work, elapsed)
	}
}
