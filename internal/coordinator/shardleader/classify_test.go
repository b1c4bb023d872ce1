package shardleader

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

func TestClassifyHolder(t *testing.T) {
	active, expired, online := catalog.Holder{}, catalog.Holder{State: catalog.HolderExpired}, peertable.Peer{State: policy.StateOnline}
	type traits struct{ isReachable, isExpected, isCounted, isMember, isReliable, isExpirable bool }
	for _, test := range []struct {
		name, state string
		holder      catalog.Holder
		peer        peertable.Peer
		expected    traits
	}{
		{"online", "online", active, online, traits{true, true, true, true, true, false}},
		{"distrusted", "online", active, peertable.Peer{State: policy.StateOnline, Distrusted: true}, traits{isCounted: true, isMember: true}},
		{"dropping", "online", catalog.Holder{Dropping: true}, online, traits{isReachable: true, isExpected: true, isCounted: true}},
		{"unobserved", "departed", active, peertable.Peer{State: policy.StateUnknown}, traits{isExpected: true, isCounted: true, isMember: true}},
		{"departed", "departed", active, peertable.Peer{State: policy.StateDeparted}, traits{isCounted: true, isMember: true}},
		{"past the timeout", "expired", active, peertable.Peer{State: policy.StateExpired}, traits{isExpirable: true}},
		{"without a slot", "expired", expired, peertable.Peer{State: policy.StateExpired}, traits{}},
		{"departed again without a slot", "departed", expired, peertable.Peer{State: policy.StateDeparted}, traits{isCounted: true}},
		{"back without a slot", "rejoining", expired, online, traits{isReachable: true, isExpected: true, isCounted: true}},
	} {
		class := classifyHolder(&test.holder, &test.peer)
		actual := traits{
			class.includes(classReachable), class.includes(classExpected), class.includes(classCounted),
			class.includes(classMember), class.includes(classReliable), class.includes(classExpirable),
		}
		if state := formatState(&test.holder, class); actual != test.expected || state != test.state {
			t.Errorf("%s holder is %s, %+v; expected %s, %+v", test.name, state, actual, test.state, test.expected)
		}
	}
}
