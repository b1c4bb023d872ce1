package cputime

import (
	"runtime"
	"testing"
	"time"
)

func TestTimeAdvancesWithWorkAndNoFasterThanTheWallClock(t *testing.T) {
	const work, clockResolution = 100 * time.Millisecond, 50 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	start, before := time.Now(), GetPerProcessor()
	for GetPerProcessor()-before < work {
		if time.Since(start) > time.Minute {
			t.Fatalf("CPU time rose by %v in a minute of work; expected %v", GetPerProcessor()-before, work)
		}
	}
	if elapsed := time.Since(start); elapsed < work-clockResolution {
		t.Errorf("CPU time rose by %v in %v on one processor", work, elapsed)
	}
}
