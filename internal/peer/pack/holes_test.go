package pack

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func TestFullStoreWithHolesCompactsNothingAfterCrash(t *testing.T) {
	const volumeCount = 4
	f := newFixture(t)
	files := f.fillQuota(volumeCount, 20, 50_000)
	for f.volumeID = 1; f.volumeID <= volumeCount; f.volumeID++ {
		f.expectCode(f.removeFile(files[3]), link.CodeOK)
	}
	f.runBackgroundWork()
	f.volumeID, f.quota = 1, f.GetHealth().UsedBytes+10_000
	f.SetQuota(f.quota)
	countCompactedPacks := func() (packCount int) {
		for _, volume := range f.ListUsage() {
			if volume.PackBytes < 1_000_000 {
				packCount++
			}
		}
		return packCount
	}
	f.runBackgroundWork()
	f.expectTrue(countCompactedPacks() == 0, "%d packs are compacted before the crash; expected 0", countCompactedPacks())
	f.losePower(1)
	f.runBackgroundWork()
	var symptom error
	if packCount := countCompactedPacks(); packCount > 0 {
		symptom = fmt.Errorf("%d of %d packs were compacted, although the store was within its quota", packCount, volumeCount)
	}
	testutil.ExpectFailure(t, "holes count toward the quota after a start", symptom)
}
