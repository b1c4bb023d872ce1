package logstatus

import (
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

func TestEachServerOverItsBudgetIsListedOnce(t *testing.T) {
	short, full := &logstorepb.MemoryUse{BudgetBytes: 1 << 30, RequiredBytes: 2 << 30}, &logstorepb.MemoryUse{BudgetBytes: 1 << 30, RequiredBytes: 1 << 30}
	announcements := []*logstorepb.Announcement{{Address: "g1", Memory: short}, {Address: "g2", Memory: full}, {Address: "outdated"}}
	views := Views{"c1": {Memory: short, Announcements: announcements}, "c2": {Memory: full, Announcements: announcements}, "silent": nil}
	const suffix = " lacks memory: it needs 2.0 GiB, and its budget is 1.0 GiB; add memory or servers"
	if actual, expected := views.listMemoryShortages(), []string{"server c1" + suffix, "server g1" + suffix}; !slices.Equal(actual, expected) {
		t.Errorf("the shortages are %q; expected %q", actual, expected)
	}
}
