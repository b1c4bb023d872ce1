package catalog

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// drawSteps returns a function that applies the same random steps to each shard. None of them concerns file 1.
func drawSteps(t *rapid.T, label string) func(*historyShard) {
	steps := []func(*historyShard){
		(*historyShard).beginTerm, (*historyShard).openVolume, (*historyShard).finishRecovery,
		func(s *historyShard) { s.fileCount++; s.uploadTo(s.fileCount, 0) },
	}
	indexes := rapid.SliceOfN(rapid.IntRange(0, len(steps)-1), 0, 8).Draw(t, label)
	return func(s *historyShard) {
		for _, index := range indexes {
			steps[index](s)
		}
	}
}

// The holders of the lost generation can expire, and return after any number of recoveries.
func TestDeletedFileDoesNotReturnFromEarlierLostHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lost, restored := openHistoryShard(t), openHistoryShard(t)
		defer lost.close()
		defer restored.close()
		runCommonSteps := drawSteps(t, "before the backup")
		runCommonSteps(lost)
		runCommonSteps(restored)
		if rapid.Bool().Draw(t, "lost term") {
			lost.beginTerm()
		}
		for range rapid.IntRange(0, 20).Draw(t, "lost volumes") {
			lost.openVolume()
		}
		earlier := lost.uploadTo(1, rapid.IntRange(0, 30).Draw(t, "volume of the lost upload"))

		restored.now = lost.now
		restored.restore(restored.advanceClock())
		restored.beginTerm()
		drawSteps(t, "before the delete")(restored)
		restored.uploadAndDelete(1, rapid.IntRange(0, 8).Draw(t, "volume of the deleted upload"))
		drawSteps(t, "after the delete")(restored)
		if restored.recoverFile(earlier.VolumeId, 1, earlier.Generation, 1, 2, 3); restored.isCommitted(1) {
			t.Fatalf("%v is live again after a later delete", earlier)
		}
		restored.expectClass(earlier.VolumeId, 1, earlier.Generation, wire.CopyClass_COPY_CLASS_DELETED)
	})
}

func TestDeleteBoundOrdersUploadsOfTwoRestoresOfOneBackup(t *testing.T) {
	first, second := openHistoryShard(t), openHistoryShard(t)
	defer first.close()
	defer second.close()
	first.restore(first.advanceClock())
	first.beginTerm()
	for range 3 {
		first.openVolume()
	}
	first.uploadAndDelete(2, 0)
	earlier := first.uploadTo(1, 0)
	bound, err := ReadDeleteBound(first.db, makeFileID(2))
	requireSuccess(t, err)

	second.now = first.now.Add(time.Minute)
	second.restore(second.advanceClock())
	second.beginTerm()
	if later := second.uploadTo(2, 0); later.Generation <= bound.Generation {
		t.Errorf("%v is within the bound %v of an earlier delete", later, bound)
	}
	second.uploadAndDelete(1, 0)
	if second.recoverFile(earlier.VolumeId, 1, earlier.Generation, 1, 2, 3); second.isCommitted(1) {
		t.Errorf("%v is live again after a later delete", earlier)
	}
}

func TestDeleteDoesNotCoverUploadOfLaterLostHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lost, restored := openHistoryShard(t), openHistoryShard(t)
		defer lost.close()
		defer restored.close()
		runEarlierSteps, runLaterSteps := drawSteps(t, "before the delete"), drawSteps(t, "after the delete")
		volumeIndex := rapid.IntRange(0, 8).Draw(t, "volume of the deleted upload")
		for _, shard := range []*historyShard{lost, restored} {
			shard.restore(shard.advanceClock())
			shard.beginTerm()
			runEarlierSteps(shard)
			shard.uploadAndDelete(1, volumeIndex)
			runLaterSteps(shard)
		}
		drawSteps(t, "lost steps")(lost)
		later := lost.uploadTo(1, rapid.IntRange(0, 8).Draw(t, "volume of the lost upload"))

		restored.now = lost.now.Add(time.Minute)
		restored.restoreAndBeginTerm()
		if restored.recoverFile(later.VolumeId, 1, later.Generation, 1, 2, 3); !restored.isCommitted(1) {
			t.Fatalf("%v was acknowledged after the delete, and is not recovered", later)
		}
	})
}
