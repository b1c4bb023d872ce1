package selection

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

func TestLogIsDueOnlyAfterItWasUnusedThroughoutTheDelay(t *testing.T) {
	announcements := []*logstorepb.Announcement{
		{Address: "a:1", GroupIds: []uint32{7}}, {Address: "b:1", GroupIds: []uint32{7}}, {Address: "c:1", GroupIds: []uint32{8}},
	}
	var retired RetiredLogs
	for index, step := range []struct {
		elapsed     time.Duration
		store       string
		expectedDue []string
	}{
		{0, "a:1", nil},
		{DeletionDelay - time.Second, "a:1", nil},
		{DeletionDelay, "a:1", []string{"b:1"}},
		{DeletionDelay + time.Second, "b:1", nil},
		{2 * DeletionDelay, "a:1", nil},
	} {
		if due := retired.ListDueStores(Group{ID: 7, Stores: []string{step.store}}, announcements, time.Unix(0, 0).Add(step.elapsed)); !slices.Equal(due, step.expectedDue) {
			t.Errorf("step %d: the stores %v are due; expected %v", index, due, step.expectedDue)
		}
	}
}
