package catalog

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *historyShard) reopenFor(other *wire.LossOrigin) {
	s.applyHistory(&wire.HistoryCommand{Command: &wire.HistoryCommand_ReopenDeadGenerations{ReopenDeadGenerations: other}})
}

func TestOnlyOriginsThatMayLackDeletesAreReported(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	s.restoreAndBeginTerm()
	ancestor := GetLossOrigin(s.GetMeta())
	s.restoreAndBeginTerm()
	own := GetLossOrigin(s.GetMeta())
	makeOrigin := func(previousTimeMs int64, changeCount uint64) *wire.LossOrigin {
		return &wire.LossOrigin{TimeMs: own.TimeMs - 1, PreviousTimeMs: previousTimeMs, PreviousChangeCount: changeCount}
	}
	for name, test := range map[string]struct {
		other    *wire.LossOrigin
		expected bool
	}{
		"no loss":         {nil, false},
		"own":             {own, false},
		"ancestor":        {ancestor, false},
		"same backup":     {makeOrigin(ancestor.TimeMs, own.PreviousChangeCount), false},
		"later backup":    {makeOrigin(ancestor.TimeMs, own.PreviousChangeCount+1), false},
		"earlier backup":  {makeOrigin(ancestor.TimeMs, own.PreviousChangeCount-1), true},
		"another history": {makeOrigin(0, own.PreviousChangeCount), true},
		"unknown state":   {makeOrigin(0, 0), true},
	} {
		if actual := MayLackDeletes(test.other, s.GetMeta()); actual != test.expected {
			t.Errorf("%s: MayLackDeletes is %v; expected %v", name, actual, test.expected)
		}
	}
}

// isDescendantReported restores one state in two histories, and restores the first of them restoreCount times in all.
func isDescendantReported(t *testing.T, restoreCount int, hasLaterDelete bool) bool {
	descendant, restored := openHistoryShard(t), openHistoryShard(t)
	defer descendant.close()
	defer restored.close()
	for _, s := range []*historyShard{descendant, restored} {
		s.uploadAndDelete(1, 0)
	}
	if hasLaterDelete {
		restored.uploadAndDelete(2, 0)
	}
	for range restoreCount {
		descendant.restoreAndBeginTerm()
	}
	restored.now = descendant.now.Add(time.Hour)
	restored.restoreAndBeginTerm()
	return MayLackDeletes(GetLossOrigin(descendant.GetMeta()), restored.GetMeta())
}

func TestOriginThatDescendsFromBackupThroughTwoRestoresIsNotReported(t *testing.T) {
	for restoreCount := 1; restoreCount <= 1+maxEarlierStates; restoreCount++ {
		if isDescendantReported(t, restoreCount, false) {
			t.Errorf("MayLackDeletes is true for a history that has every delete of the backup, after %d restores", restoreCount)
		}
		if !isDescendantReported(t, restoreCount, true) {
			t.Errorf("MayLackDeletes is false for a history that lacks a delete of the backup, after %d restores", restoreCount)
		}
	}
}

func TestOriginThatDescendsFromBackupThroughManyRestoresIsNotReported(t *testing.T) {
	var symptom error
	if isDescendantReported(t, 2+maxEarlierStates, false) {
		symptom = errors.New("MayLackDeletes is true for a history that has every delete of the backup")
	}
	testutil.ExpectFailure(t, "a restore undoes its backup's deletes after more restores that descend from it than a position has", symptom)
}

func TestReopeningUndoesOnlyDeletesFromBeforeLoss(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	// After this loss, a delete by hash has a bound.
	s.restoreAndBeginTerm()
	purged := s.uploadTo(1, 0)
	s.uploadAndDelete(1, 0)
	s.execute(&catalogpb.PurgeRecords{VolumeId: purged.VolumeId})
	pending, inherited := s.uploadTo(2, 0), s.uploadTo(3, 0)
	requireSuccess(t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(2)}).Err)
	other := &wire.LossOrigin{TimeMs: s.now.Add(time.Millisecond).UnixMilli()}
	s.restoreAndBeginTerm()
	requireSuccess(t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(3)}).Err)
	s.uploadAndDelete(4, 0)
	s.beginTerm()

	s.reopenFor(other)
	s.expectClass(purged.VolumeId, 1, purged.Generation, wire.CopyClass_COPY_CLASS_ADOPTABLE)
	s.expectClass(pending.VolumeId, 2, pending.Generation, wire.CopyClass_COPY_CLASS_ADOPTABLE)
	s.expectClass(inherited.VolumeId, 3, inherited.Generation, wire.CopyClass_COPY_CLASS_RECORDED)
	later, err := ReadFile(s.db, makeFileID(4))
	requireSuccess(t, err)
	s.expectClass(later.VolumeId, 4, later.Generation, wire.CopyClass_COPY_CLASS_RECORDED)
	if unremoved := s.GetVolume(pending.VolumeId).Holders[0].Unremoved; unremoved.Contains(pending.Generation) || !unremoved.Contains(inherited.Generation) {
		t.Errorf("the unremoved generations are %v; expected only %d", unremoved, inherited.Generation)
	}
	if MayLackDeletes(other, s.GetMeta()) {
		t.Error("the origin is reported again after its command")
	}
	page, err := s.ListDeadCopies(s.db, &wire.ListDeadCopiesRequest{RecentDeleteCount: 4}, 10)
	if requireSuccess(t, err); len(page.Tombstones) != 2 {
		t.Errorf("the gateways get the tombstones %v; expected those of the 2 deletes since the loss", page.Tombstones)
	}
}

func TestGatewaysGetPurgedGenerationsDuringRecovery(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	purged := s.uploadTo(1, 0)
	s.uploadAndDelete(1, 0)
	for _, holder := range s.GetVolume(purged.VolumeId).Holders {
		s.confirmRemoval(purged, holder.PeerID)
	}
	s.execute(&catalogpb.PurgeRecords{VolumeId: purged.VolumeId})
	isListed := func() bool {
		page, err := s.ListDeadCopies(s.db, &wire.ListDeadCopiesRequest{}, 10)
		requireSuccess(t, err)
		index := slices.Index(page.VolumeIds, purged.VolumeId)
		return index >= 0 && seqset.Set(page.DeadGenerations[index]).Contains(purged.Generation)
	}
	if s.restoreAndBeginTerm(); !isListed() {
		t.Error("a purged generation is not listed, although its copies are kept during the recovery")
	}
	if s.finishRecovery(); isListed() {
		t.Error("a purged generation is listed after the recovery")
	}
}
