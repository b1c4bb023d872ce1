package consensus

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

func TestContainsHistory(t *testing.T) {
	t.Parallel()
	first := recovery.MakeBallotAbove(0, 1)
	second, rival := recovery.MakeBallotAbove(first, 1), recovery.MakeBallotAbove(first, 2)
	history := &logstorepb.Ancestry{
		Last:         &logstorepb.Position{Term: second + 2, Index: 30},
		BallotStarts: []*logstorepb.Position{{Term: first + 1, Index: 5}, {Term: second + 1, Index: 20}},
	}
	for name, test := range map[string]struct {
		term, index, lossBallot uint64
		expected                bool
	}{
		"the same history":                      {second + 2, 30, 0, true},
		"a prefix in the same ballot":           {second + 1, 25, 0, true},
		"a prefix in an earlier ballot":         {first + 3, 19, 0, true},
		"a prefix from before the first ballot": {7, 4, 0, true},
		"a deposed leader's uncommitted tail":   {second + 1, 40, 0, true},
		"an extension":                          {second + 2, 31, 0, false},
		"a shorter history that was lost":       {first + 3, 20, 0, false},
		"a longer history that was lost":        {first + 3, 40, 0, false},
		"a fork in another ballot":              {rival + 1, 21, 0, false},
		"a lost history without ballots":        {7, 5, 0, false},
		"another accepted loss":                 {first + 1, 6, first, false},
	} {
		other := &logstorepb.Ancestry{Last: &logstorepb.Position{Term: test.term, Index: test.index}, LossBallot: test.lossBallot}
		if actual := ContainsHistory(history, other); actual != test.expected {
			t.Errorf("ContainsHistory of %s is %t; expected %t", name, actual, test.expected)
		}
	}
}
