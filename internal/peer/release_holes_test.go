package peer

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
)

// Holes add to PackBytes, but occupy no quota. If VolumeUsage gains a field for them, set it here.
func TestHolesAddNoExcessVolumes(t *testing.T) {
	const volumeCount, extentBytes = 25, 900_000
	const quotaBytes = volumeCount * extentBytes * 985 / 1000
	countExcessVolumes := func(holeBytes int64) int {
		var volumes []pack.VolumeUsage
		for volumeID := range uint64(volumeCount) {
			volumes = append(volumes, pack.VolumeUsage{VolumeID: volumeID, ExtentBytes: extentBytes, PackBytes: extentBytes + holeBytes})
		}
		return len(selectExcessVolumes(volumes, quotaBytes))
	}
	var symptom error
	switch actual, expected := countExcessVolumes(100_000), countExcessVolumes(0); {
	case expected == 0 || actual < expected:
		t.Fatalf("%d volumes are selected with holes, and %d without; expected equal counts above 0", actual, expected)
	case actual > expected:
		symptom = fmt.Errorf("%d volumes are selected with holes, and %d without", actual, expected)
	}
	testutil.ExpectFailure(t, "holes count as excess over a lowered quota", symptom)
}
