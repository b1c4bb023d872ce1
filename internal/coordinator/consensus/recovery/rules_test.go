package recovery

import (
	"cmp"
	"math"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// makeConfiguration returns a configuration with one member for each letter.
func makeConfiguration(index uint64, voters, stores, oldStores string) *Configuration {
	return &Configuration{Index: index, Voters: strings.Split(voters, ""), Stores: strings.Split(stores, ""), OldStores: strings.Split(oldStores, "")}
}

func TestStateQueryEvaluation(t *testing.T) {
	const term = FirstBallot + 5
	last, later := &logstorepb.Position{Term: term, Index: 9}, []*Configuration{makeConfiguration(9, "abcd", "", "")}
	recovered, leader := &Answer{Recovered: true, Term: term, LastEntry: last}, &Answer{Recovered: true, Term: term, LastEntry: last, IsLeader: true}
	unelected := &Answer{Recovered: true, Term: MakeBallotAbove(term, 0), LastEntry: last}
	for _, test := range []struct {
		name, voters string
		answers      map[string]*Answer
		isSufficient bool
		fenceTerm    uint64
	}{
		{"both others", "abc", map[string]*Answer{"b": recovered, "c": recovered}, true, 0},
		{"one of two others", "abc", map[string]*Answer{"b": leader}, false, 0},
		{"all others, none recovered", "abc", map[string]*Answer{"b": {}, "c": {}}, false, 0},
		{"no entry of the ballot", "abc", map[string]*Answer{"b": unelected, "c": unelected}, false, 0},
		{"a higher ballot", "abcde", map[string]*Answer{"b": leader, "c": recovered, "d": recovered, "e": {Term: unelected.Term}}, false, 0},
		{"three of four with the leader", "abcde", map[string]*Answer{"b": leader, "c": recovered, "d": recovered}, true, 0},
		{"three of four without the leader", "abcde", map[string]*Answer{"b": recovered, "c": recovered, "d": recovered}, true, term + 1},
		{"three of four, one recovering", "abcde", map[string]*Answer{"b": leader, "c": recovered, "d": {}}, false, 0},
		{"a later campaign was allowed", "abcde", map[string]*Answer{"b": leader, "c": recovered, "d": {Recovered: true, LastEntry: last, CampaignTerm: term + 2}}, true, term + 3},
		{"a newer membership", "abc", map[string]*Answer{"b": leader, "c": recovered, "d": {Membership: makeConfiguration(9, "ade", "", "")}}, false, 0},
		{"an unapplied membership", "abc", map[string]*Answer{"b": {Recovered: true, Term: term, LastEntry: last, PendingMemberships: later}, "c": recovered}, false, 0},
		{"one of two after a removal", "abc", map[string]*Answer{"b": recovered, "c": {Membership: makeConfiguration(10, "ab", "", "")}}, false, 0},
		{"the asker is not a voter", "bcd", map[string]*Answer{"b": recovered, "c": recovered}, true, 0},
	} {
		test.answers["a"] = &Answer{Membership: makeConfiguration(1, test.voters, "", "")}
		if stateQuery := evaluateStateQuery("a", test.answers); stateQuery.IsSufficient != test.isSufficient || stateQuery.IsSufficient && stateQuery.fenceTerm != test.fenceTerm {
			t.Errorf("%s: IsSufficient is %t and fenceTerm %d; expected %t and %d", test.name, stateQuery.IsSufficient, stateQuery.fenceTerm, test.isSufficient, test.fenceTerm)
		}
	}
}

func TestRecoveringReplicaLimitsVotes(t *testing.T) {
	member := Member{IsQueried: true, termFloor: 5, logFloor: EntryID{4, 10}}
	for _, test := range []struct {
		term      uint64
		last      EntryID
		isAllowed bool
	}{{5, EntryID{4, 10}, false}, {6, EntryID{4, 9}, false}, {6, EntryID{3, 99}, false}, {6, EntryID{4, 10}, true}, {6, EntryID{5, 2}, true}} {
		vote := &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: &test.term, LogTerm: &test.last.Term, Index: &test.last.Index}
		if member.AllowsInbound(vote) != test.isAllowed {
			t.Errorf("vote in term %d for a log that ends at %v: expected allowed to be %t", test.term, test.last, test.isAllowed)
		}
	}
}

func TestColdStartQuorums(t *testing.T) {
	// In answers, an upper-case letter is an empty member. Voters are a to e. "!" is the operator's confirmation.
	for _, test := range []struct {
		voters, stores, oldStores, answers string
		isAllowed                          bool
	}{
		{"a", "x", "", "ax", true}, {"a", "x", "", "aX", false}, {"a", "x", "", "Ax", true}, {"a", "x", "", "AX", false}, {"a", "x", "", "a", false},
		{"abc", "xy", "", "abxy", true}, {"abc", "xy", "", "abcx", false},
		{"abc", "xyz", "", "abxy", true}, {"abc", "xyz", "", "axyz", false}, {"abc", "xyz", "", "abcx", false},
		{"abc", "xyz", "", "aBxyz", false}, {"abc", "xyz", "", "aBCxy", true}, {"abc", "xyz", "", "abxY", false}, {"abc", "xyz", "", "abxYZ", false},
		{"a", "x", "", "aX!", true}, {"a", "x", "", "a!", false}, {"abc", "xy", "", "abxY", false}, {"abc", "xyz", "", "abxYZ!", true}, {"abc", "xyz", "", "abxY!", false},
		{"abc", "xyz", "", "abxyZ", true}, {"abc", "xyz", "w", "abWxy", false},
		{"abcde", "xyz", "", "abcxy", true}, {"abcde", "xyz", "", "abCDxy", false},
		{"abc", "xyz", "w", "abxyz", false}, {"abc", "xyz", "w", "abwx", false}, {"abc", "xyz", "w", "abwxy", true},
	} {
		answered, configuration, last := newReports(), makeConfiguration(1, test.voters, test.stores, test.oldStores), &logstorepb.Position{Term: 1, Index: 1}
		for letter := range strings.SplitSeq(strings.TrimSuffix(test.answers, "!"), "") {
			address, answer, state := strings.ToLower(letter), &Answer{}, &logstorepb.State{}
			if address == letter {
				answer = &Answer{LastEntry: last, AppliedEntry: last, Membership: configuration}
				state = &logstorepb.State{Last: last, Snapshots: []*logstorepb.Snapshot{{}}, Configurations: []*Configuration{configuration}}
			}
			if address <= "e" {
				answered.replicas[address] = answer
			} else {
				answered.stores[address] = state
			}
		}
		options := Options{Address: "a", IsConfirmedCurrent: strings.HasSuffix(test.answers, "!")}
		if err := options.checkWinner(answered, options.selectWinner(answered)); (err == nil) != test.isAllowed {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

func TestSharedHostAwaitsVotersUnlessDestroyed(t *testing.T) {
	last, answered := &logstorepb.Position{Term: 1, Index: 1}, newReports()
	answer := &Answer{LastEntry: last, AppliedEntry: last, Membership: &Configuration{Index: 1, Voters: []string{"a:1", "b:1", "c:1"}, Stores: []string{"a:2", "b:2"}}}
	answered.replicas["b:1"], answered.replicas["c:1"] = answer, answer
	for destroyed, isAllowed := range map[string]bool{"": false, "a:2": true, "a:1": true, "b:2": false, "d:2": false} {
		options := Options{Address: "b:1", Destroyed: strings.Fields(destroyed)}
		if err := options.checkVoters(answered, options.selectWinner(answered)); (err == nil) != isAllowed {
			t.Errorf("with %q destroyed, the error is %v; expected allowed to be %t", destroyed, err, isAllowed)
		}
	}
}

// The voter a has proposed the removal of b, which may have committed other entries since.
func TestUncommittedRemovalNeedsFormerMajorityOrStores(t *testing.T) {
	for _, test := range []struct {
		answers              string
		isRestore, isAllowed bool
	}{{"a", false, false}, {"aX", false, false}, {"ab", false, true}, {"ax", false, true}, {"a", true, true}} {
		applied, pending := makeConfiguration(1, "ab", "x", ""), makeConfiguration(2, "a", "x", "")
		pending.IsForced = test.isRestore
		answered, first := newReports(), &logstorepb.Position{Term: 1, Index: 1}
		answered.replicas["a"] = &Answer{
			LastEntry: &logstorepb.Position{Term: 1, Index: 2}, AppliedEntry: first, Membership: applied, PendingMemberships: []*Configuration{pending},
		}
		options := Options{Address: "a", IsConfirmedCurrent: true, Destroyed: []string{"x"}}
		switch test.answers {
		case "ab":
			answered.replicas["b"] = &Answer{LastEntry: first, AppliedEntry: first, Membership: applied}
		case "ax":
			answered.stores["x"] = &logstorepb.State{Last: first, Snapshots: []*logstorepb.Snapshot{{}}, Configurations: []*Configuration{applied}}
		case "aX":
			answered.stores["x"], options.Destroyed = &logstorepb.State{}, nil
		}
		if err := options.checkWinner(answered, options.selectWinner(answered)); (err == nil) != test.isAllowed {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

// The store y is filled, but lacks the entry that names it unless isStored is set. The store x is down.
func TestUncommittedStoresDoNotReplaceEarlierOnes(t *testing.T) {
	for _, test := range []struct {
		earlierStores                    string
		isStored, isConfirmed, isAllowed bool
	}{{"", false, false, false}, {"", true, false, true}, {"", false, true, true}, {"x", false, false, false}, {"x", true, false, true}, {"x", false, true, true}} {
		applied, pending := makeConfiguration(1, "a", test.earlierStores, ""), makeConfiguration(2, "a", "y", "")
		pending.IsForced = test.earlierStores != ""
		answered, first, last := newReports(), &logstorepb.Position{Term: 1, Index: 1}, &logstorepb.Position{Term: 1, Index: 2}
		answered.replicas["a"] = &Answer{LastEntry: last, AppliedEntry: first, Membership: applied, PendingMemberships: []*Configuration{pending}}
		state := &logstorepb.State{Last: first, Snapshots: []*logstorepb.Snapshot{{}}, Configurations: []*Configuration{applied}}
		if answered.stores["y"] = state; test.isStored {
			state.Last, state.Configurations = last, append(state.Configurations, pending)
		}
		options := Options{Address: "a", PossibleStores: []string{"y"}, IsConfirmedCurrent: test.isConfirmed}
		if test.isConfirmed {
			options.Destroyed = []string{"x"}
		}
		winner := options.selectWinner(answered)
		if err := cmp.Or(options.checkWinner(answered, winner), options.checkPossibleStores(answered, winner)); (err == nil) != test.isAllowed {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

// The log of a wins, and has the entry that names the first store y, which is destroyed. Only b may have applied an entry at its index.
func TestAppliedFirstStoresNeedNoEarlierConfiguration(t *testing.T) {
	for appliedStores, isAllowed := range map[string]bool{"": false, "y": true, "z": false} {
		first, second := &logstorepb.Position{Term: 1, Index: 1}, &logstorepb.Position{Term: 1, Index: 2}
		seed, answered := makeConfiguration(1, "ab", "", ""), newReports()
		answered.replicas["a"] = &Answer{
			LastEntry: &logstorepb.Position{Term: 2, Index: 3}, AppliedEntry: first, Membership: seed, PendingMemberships: []*Configuration{makeConfiguration(2, "ab", "y", "")},
		}
		if answered.replicas["b"] = (&Answer{LastEntry: first, AppliedEntry: first, Membership: seed}); appliedStores != "" {
			answered.replicas["b"] = &Answer{LastEntry: second, AppliedEntry: second, Membership: makeConfiguration(2, "ab", appliedStores, "")}
		}
		options := Options{Address: "a", PossibleStores: []string{"y"}, Destroyed: []string{"y"}}
		if err := options.checkPossibleStores(answered, options.selectWinner(answered)); (err == nil) != isAllowed {
			t.Errorf("with the stores %q applied by b, the error is %v; expected allowed to be %t", appliedStores, err, isAllowed)
		}
	}
}

func TestGateOpensOnlyWithEntryOfLeadersTerm(t *testing.T) {
	const termStartIndex, commitIndex = 5, 7
	for syncedIndex, expected := range map[uint64]uint64{4: 0, 5: 5, 9: commitIndex} {
		if actual := ComputeDurableIndex(makeConfiguration(1, "a", "x", ""), termStartIndex, commitIndex, func(string) uint64 { return syncedIndex }); actual != expected {
			t.Errorf("with entry %d synced, the durable index is %d; expected %d", syncedIndex, actual, expected)
		}
	}
}

func TestBallotsExceedEarlierTerms(t *testing.T) {
	for _, term := range []uint64{0, 1, uint64(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()), FirstBallot, FirstBallot + math.MaxUint32} {
		low, high := MakeBallotAbove(term, 0), MakeBallotAbove(term, math.MaxUint16)
		if low <= term || low < FirstBallot || high <= low || GetBallot(high+math.MaxUint16) != high || MakeLossBallot(1, high) <= high {
			t.Errorf("the ballots above term %x are %x to %x", term, low, high)
		}
	}
}

// The voter c has the longest log, and is a failed candidate. The asker a and the voter b lack its last entry.
func TestFailedCandidateIsDroppedOnlyIfOtherAnswersSuffice(t *testing.T) {
	first, last := &logstorepb.Position{Term: 1, Index: 1}, &logstorepb.Position{Term: 1, Index: 2}
	for name, test := range map[string]struct {
		edit           func(*Options, reports)
		expectedWinner string
	}{
		"a majority and the store remain": {func(*Options, reports) {}, "a:1"},
		"b is silent":                     {func(_ *Options, r reports) { delete(r.replicas, "b:1") }, "c:1"},
		"b is empty":                      {func(_ *Options, r reports) { r.replicas["b:1"] = &Answer{} }, "c:1"},
		"c has applied its last entry":    {func(_ *Options, r reports) { r.replicas["c:1"].AppliedEntry = last }, "c:1"},
		"disks are trusted":               {func(o *Options, r reports) { o.TrustsDisk = true; clear(r.stores) }, "c:1"},
		"c is the asker":                  {func(o *Options, _ reports) { o.Address = "c:1" }, "c:1"},
		"the store shares a host": {func(_ *Options, r reports) {
			r.replicas["a:1"].Membership.Stores[0], r.stores["b:2"] = "b:2", r.stores["x:2"]
		}, "c:1"},
	} {
		configuration := &Configuration{Index: 1, Voters: []string{"a:1", "b:1", "c:1"}, Stores: []string{"x:2"}}
		attempt := &Attempt{options: Options{Address: "a:1", FailedCandidates: []string{"c:1"}}, queried: newReports()}
		for address, position := range map[string]*logstorepb.Position{"a:1": first, "b:1": first, "c:1": last} {
			attempt.queried.replicas[address] = &Answer{LastEntry: position, AppliedEntry: first, Membership: configuration}
		}
		attempt.queried.stores["x:2"] = &logstorepb.State{Last: first, Snapshots: []*logstorepb.Snapshot{{}}, Configurations: []*Configuration{configuration}}
		test.edit(&attempt.options, attempt.queried)
		attempt.winner = attempt.options.selectWinner(attempt.queried)
		if attempt.dropFailedCandidates(); attempt.winner.address != test.expectedWinner {
			t.Errorf("%s: the winner is %s; expected %s", name, attempt.winner.address, test.expectedWinner)
		}
	}
}

func TestDestroyedStoreCountsOnlyBesideVoters(t *testing.T) {
	stores := []string{"s0:2"}
	if err := (Options{Destroyed: stores}).checkReadQuorum(newReports(), stores); err != nil {
		t.Errorf("a cold start returned %v; expected it to count the destroyed store", err)
	}
	if err := (Options{Destroyed: stores, RestoreStores: []string{"s1:2"}}).checkReadQuorum(newReports(), stores); err == nil {
		t.Error("a restore counted the destroyed store; expected it to wait")
	}
}
