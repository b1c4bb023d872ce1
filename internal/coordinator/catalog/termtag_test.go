package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Two random term IDs have the same tag with a probability of 2^-24.
func TestTermWithTagOfLostTermRepeatsNoGeneration(t *testing.T) {
	lost, restored := openHistoryShard(t), openHistoryShard(t)
	defer lost.close()
	defer restored.close()
	lost.uploadTo(1, 0)
	restored.uploadTo(1, 0)
	inKnownVolume := lost.uploadTo(2, 0)
	lost.openVolume()
	inLostVolume := lost.uploadTo(3, 0)

	restored.now = restored.now.Add(time.Minute)
	termID := lost.GetMeta().History.TermId + wire.MaxEpoch + 1
	restored.applyHistory(&wire.HistoryCommand{Command: &wire.HistoryCommand_BeginTermId{BeginTermId: termID}})
	if file := restored.uploadTo(4, 0); file.VolumeId != inKnownVolume.VolumeId || file.Generation <= inKnownVolume.Generation {
		t.Errorf("the upload has the record %v; expected a later generation than %v", file, inKnownVolume)
	}
	restored.openVolume()
	if file := restored.uploadTo(5, 0); file.VolumeId == inLostVolume.VolumeId {
		t.Errorf("volume %016x was created again", file.VolumeId)
	}
	if unknown, _ := restored.GetRecoveryState(inLostVolume.VolumeId); !unknown.Contains(inLostVolume.Generation) {
		t.Errorf("generation %d of the lost volume %016x cannot be recovered", inLostVolume.Generation, inLostVolume.VolumeId)
	}
}

func TestTermWithTagOfLostTermRepeatsNoVolumeOfBurst(t *testing.T) {
	lost, restored := openHistoryShard(t), openHistoryShard(t)
	defer lost.close()
	defer restored.close()
	lostVolumeIDs := []uint64{lost.uploadTo(1, 0).VolumeId}
	for range 100 {
		lost.openVolume()
		lostVolumeIDs = append(lostVolumeIDs, lost.volumeIDs[len(lost.volumeIDs)-1])
	}
	restored.now = restored.now.Add(time.Minute)
	restored.applyHistory(&wire.HistoryCommand{Command: &wire.HistoryCommand_BeginTermId{BeginTermId: lost.GetMeta().History.TermId + wire.MaxEpoch + 1}})
	restored.openVolume()
	var symptom error
	if volumeID := restored.uploadTo(2, 0).VolumeId; slices.Contains(lostVolumeIDs, volumeID) {
		symptom = fmt.Errorf("volume %016x was created again", volumeID)
	}
	testutil.ExpectFailure(t, "a term draws the tag of a lost term whose volume counter is ahead of the clock", symptom)
}
