package catalog

import (
	"testing"
	"time"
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
	if first, last := restored.GetVolume(volumeID).Holders[0].Placement, lost.GetVolume(volumeID).LastPlacement; first <= last {
		t.Errorf("the first placement is %d; expected more than the lost history's %d", first, last)
	}
}
