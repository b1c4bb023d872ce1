package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestLossSkipsPlacementsOfLossesMinutesEarlier(t *testing.T) {
	lost, restored := openHistoryShard(t), openHistoryShard(t)
	defer lost.close()
	defer restored.close()
	volumeID := lost.uploadTo(1, 0).VolumeId
	restored.uploadTo(1, 0)
	for range 2 {
		lost.now = lost.now.Add(time.Minute)
		lost.restoreAndBeginTerm()
	}
	restored.now = lost.now.Add(time.Minute)
	restored.restoreAndBeginTerm()
	var symptom error
	if first, last := restored.GetVolume(volumeID).Holders[0].Placement, lost.GetVolume(volumeID).LastPlacement; first <= last {
		symptom = fmt.Errorf("the first placement is %d; expected more than the lost history's %d", first, last)
	}
	testutil.ExpectFailure(t, "placement numbers go back if an accepted loss discards others of the last minutes", symptom)
}
