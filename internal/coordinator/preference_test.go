package coordinator

import (
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestReadyVoterIsPreferred(t *testing.T) {
	for _, test := range []struct{ ready, expectedVoters, expectedChecks string }{
		{"", "abc", "acabc"}, {"abc", "abc", "a"}, {"bc", "cab", "ac"}, {"b", "bca", "acab"},
	} {
		checks := ""
		voters := preferReady([]string{"a", "b", "c"}, "c", func(address string) bool {
			checks += address
			return strings.Contains(test.ready, address)
		})
		if !slices.Equal(voters, strings.Split(test.expectedVoters, "")) || checks != test.expectedChecks {
			t.Errorf("with %q ready, the voters are %v after checks of %q; expected %q after %q", test.ready, voters, checks, test.expectedVoters, test.expectedChecks)
		}
	}
}

func TestCoordinatorThatAwaitsPositionsGetsNoShard(t *testing.T) {
	if canLead(nil) || canLead(&wire.CoordinatorStatus{HasPeerTable: true, AwaitsPositions: true}) || !canLead(&wire.CoordinatorStatus{HasPeerTable: true}) {
		t.Error("expected only the coordinator that answers and awaits nothing to be able to lead")
	}
}
