package shardleader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestLeaveAtCopyLimitReplacesCopyOfDuplicateGroup(t *testing.T) {
	runSimulation(t, layout{12, 3, 4, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holderIDs := s.listDiskCopies(file)
		leavingID := holderIDs[slices.IndexFunc(holderIDs, func(peerID uint64) bool {
			return s.countGroups(slices.DeleteFunc(slices.Clone(holderIDs), func(otherID uint64) bool { return otherID == peerID })) < 3
		})]
		s.setLeaving(true, leavingID)
		s.waitForCondition("the leaving peer has no copy", time.Minute, func() bool {
			copies := s.listDiskCopies(file)
			if groupCount := s.countGroups(copies); groupCount < 3 {
				s.t.Fatalf("the copies on %v span %d churn groups; expected 3", copies, groupCount)
			}
			return !slices.Contains(copies, leavingID)
		})
	})
}

// Three other copies and the leaving one do not fit in three slots.
func TestLeaveEndsWithCopyLimitOfThree(t *testing.T) {
	runSimulation(t, layout{6, 6, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holderIDs := s.listDiskCopies(file)
		s.setLeaving(true, holderIDs[0])
		time.Sleep(policyDay)
		s.requireReadable(3, file)
		var symptom error
		if slices.Contains(s.listDiskCopies(file), holderIDs[0]) {
			symptom = fmt.Errorf("the leaving peer %d still has its copy", holderIDs[0])
		}
		testutil.ExpectFailure(s.t, "a peer cannot leave while target plus spare is 3", symptom)
	})
}
