package consensus

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
)

// makeMembership returns a membership with one voter per letter of voters.
func makeMembership(index uint64, voters string) *consensuspb.Membership {
	return &consensuspb.Membership{Index: index, Voters: strings.Split(voters, "")}
}

func TestSurveyEvaluation(t *testing.T) {
	type answer = consensuspb.SurveyResponse
	recovered, leader := &answer{Recovered: true, Term: 5}, &answer{Recovered: true, Term: 5, IsLeader: true}
	for _, test := range []struct {
		name, voters string
		answers      map[string]*answer
		isSufficient bool
		fenceTerm    uint64
	}{
		{"one of two others", "abc", map[string]*answer{"b": leader}, false, 0},
		{"all others, none recovered", "abc", map[string]*answer{"b": {}, "c": {}}, true, 0},
		{"three of four with the leader", "abcde", map[string]*answer{"b": leader, "c": recovered, "d": recovered}, true, 0},
		{"three of four without the leader", "abcde", map[string]*answer{"b": recovered, "c": recovered, "d": recovered}, true, 6},
		{"three of four, one recovering", "abcde", map[string]*answer{"b": leader, "c": recovered, "d": {}}, false, 0},
		{"a later campaign was allowed", "abcde", map[string]*answer{"b": leader, "c": recovered, "d": {Recovered: true, Term: 5, CampaignTerm: 7}}, true, 8},
		{"a newer membership", "abc", map[string]*answer{"b": {Membership: makeMembership(9, "ade")}, "c": {}}, false, 0},
		{"an unapplied membership", "ab", map[string]*answer{"b": {Recovered: true, PendingMemberships: []*consensuspb.Membership{makeMembership(9, "abc")}}}, false, 0},
		{"the asker is not a voter", "bcd", map[string]*answer{"b": recovered, "c": recovered}, true, 0},
	} {
		test.answers["a"] = &answer{Membership: makeMembership(1, test.voters)}
		outcome := (&survey{asker: "a", answers: test.answers}).evaluate()
		if outcome.isSufficient != test.isSufficient || outcome.isSufficient && outcome.fenceTerm != test.fenceTerm {
			t.Errorf("%s: isSufficient is %t and fenceTerm %d; expected %t and %d", test.name, outcome.isSufficient, outcome.fenceTerm, test.isSufficient, test.fenceTerm)
		}
	}
}

func TestRecoveringReplicaLimitsVotes(t *testing.T) {
	state := recovery{isSurveyed: true, termFloor: 5, logFloor: entryID{4, 10}}
	for _, test := range []struct {
		term      uint64
		last      entryID
		isAllowed bool
	}{{5, entryID{4, 10}, false}, {6, entryID{4, 9}, false}, {6, entryID{3, 99}, false}, {6, entryID{4, 10}, true}, {6, entryID{5, 2}, true}} {
		vote := &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: &test.term, LogTerm: &test.last.term, Index: &test.last.index}
		if state.allowsMessage(vote) != test.isAllowed {
			t.Errorf("vote in term %d for a log that ends at %v: expected allowed to be %t", test.term, test.last, test.isAllowed)
		}
	}
}

func TestMembershipStepsConverge(t *testing.T) {
	addresses := strings.Split("abcdefg", "")
	drawMembership := func(t *rapid.T) *consensuspb.Membership {
		order, voterCount := rapid.Permutation(addresses).Draw(t, "order"), rapid.IntRange(1, 5).Draw(t, "voterCount")
		return &consensuspb.Membership{Voters: order[:voterCount], Learners: order[voterCount:][:rapid.IntRange(0, 2).Draw(t, "learnerCount")]}
	}
	rapid.Check(t, func(t *rapid.T) {
		current, intended := drawMembership(t), drawMembership(t)
		leader, isHealthy := current.Voters[0], map[string]bool{}
		minVoterCount := min(len(current.Voters), len(intended.Voters))
		for _, address := range addresses {
			isInQuorum := slices.Contains(current.Voters[:len(current.Voters)/2+1], address)
			isHealthy[address] = isInQuorum || isVoter(intended, address) || rapid.Bool().Draw(t, "isHealthy")
		}
		for range 4 * len(addresses) {
			if step := planMembershipStep(current, intended, leader, isHealthy); step.kind == stepTransferLeadership {
				leader = step.address
			} else if step.kind != stepNone {
				current = step.applyTo(current)
			}
			healthyVoters := slices.DeleteFunc(slices.Clone(current.Voters), func(address string) bool { return !isHealthy[address] })
			if !isVoter(current, leader) || len(current.Voters) < minVoterCount || len(healthyVoters) <= len(current.Voters)/2 {
				t.Fatalf("unsafe membership %v with leader %s", current, leader)
			}
		}
		if leader != intended.Voters[0] || !isSameSet(current.Voters, intended.Voters) || !isSameSet(current.Learners, intended.Learners) {
			t.Fatalf("membership is %v with leader %s; expected %v", current, leader, intended)
		}
	})
}

func FuzzDecodeSnapshotPayload(f *testing.F) {
	f.Add(protowire.AppendBytes(protowire.AppendBytes(nil, []byte{firstStatePrefix}), []byte("value")))
	f.Add(protowire.AppendBytes(protowire.AppendBytes(nil, []byte{hardStatePrefix}), nil))
	f.Add(bytes.Repeat([]byte{0xff}, 12))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_ = DecodeRecords(payload, func(key, _ []byte) error {
			if key[0] < firstStatePrefix {
				t.Fatalf("reserved key %x was accepted", key)
			}
			return nil
		})
	})
}
