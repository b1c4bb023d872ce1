package catalog

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *testShard) beginTermAt(termID uint64, now time.Time) *wire.HistoryPosition {
	s.execute(&wire.HistoryCommand{TimeMs: now.UnixMilli(), Command: &wire.HistoryCommand_BeginTermId{BeginTermId: termID}})
	return s.getHistoryPosition()
}

func (s *testShard) reportPositionAt(position *wire.HistoryPosition, now time.Time) (isRollbackRecorded bool) {
	previousTimeMs := s.GetMeta().History.RollbackTimeMs
	s.execute(&wire.HistoryCommand{
		TimeMs: now.UnixMilli(), Command: &wire.HistoryCommand_BeginRollback{BeginRollback: &wire.BeginRollback{LostPosition: position}},
	})
	return s.GetMeta().History.RollbackTimeMs != previousTimeMs
}

func TestReturnToEarlierEpochRecordsOneRollback(t *testing.T) {
	earlier, restored := openTestShard(t), openTestShard(t)
	defer earlier.close()
	defer restored.close()
	earlier.beginTermAt(7, testRestoreTime.Add(-time.Hour))
	restored.restore(testRestoreTime)
	position := restored.beginTermAt(8, testRestoreTime)

	// The second iteration returns to the restored disks, which lack the term of the first.
	for index, shard := range []*testShard{earlier, restored} {
		now := testRestoreTime.AddDate(0, 0, index+1)
		shard.beginTermAt(uint64(9+index), now)
		if !shard.reportPositionAt(position, now) {
			t.Fatalf("epoch %d recorded no rollback for position {%v}", shard.GetMeta().Epoch, position)
		}
		if shard.reportPositionAt(position, now) {
			t.Fatalf("epoch %d recorded a second rollback for position {%v}", shard.GetMeta().Epoch, position)
		}
		position = shard.getHistoryPosition()
	}
}

func TestLateWitnessOfReplacedEpochRecordsNoRollback(t *testing.T) {
	for name, offsets := range map[string]struct{ backupTerm, restore time.Duration }{
		"correct clocks":             {backupTerm: -24 * time.Hour},
		"operator's clock is behind": {backupTerm: -24 * time.Hour, restore: -time.Hour},
		"backup's base is ahead":     {backupTerm: 24 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			lost, restored := openTestShard(t), openTestShard(t)
			defer lost.close()
			defer restored.close()
			positions := []*wire.HistoryPosition{
				{Epoch: lost.GetMeta().Epoch, TermId: 6, ChangeCount: 1},
				lost.beginTermAt(7, testRestoreTime.Add(offsets.backupTerm)),
				lost.beginTermAt(8, testRestoreTime.Add(-time.Second)),
			}
			restored.beginTermAt(7, testRestoreTime.Add(offsets.backupTerm))
			restored.restore(testRestoreTime.Add(offsets.restore))
			restored.beginTermAt(9, testRestoreTime)
			now := testRestoreTime.AddDate(0, 1, 0)
			restored.beginTermAt(10, now)
			for _, position := range positions {
				if restored.reportPositionAt(position, now) {
					t.Errorf("position {%v} was recorded as a rollback; expected the restore to account for it", position)
				}
			}
		})
	}
}

func TestRestoreByEarlierReleaseAccountsForEarlierEpochs(t *testing.T) {
	other, restored := openTestShard(t), openTestShard(t)
	defer other.close()
	defer restored.close()
	restored.restore(testRestoreTime)
	meta := proto.CloneOf(restored.GetMeta())
	meta.EpochBase = 0
	for index, offset := range []time.Duration{-time.Hour, time.Hour} {
		position := other.beginTermAt(uint64(7+index), testRestoreTime.Add(offset))
		if isEarlier := precedesRestore(position, meta); isEarlier != (offset < 0) {
			t.Errorf("precedesRestore is %t for a term that began %v after the restore", isEarlier, offset)
		}
	}
}
