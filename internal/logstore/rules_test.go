package logstore_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstoretest"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

var history = logstoretest.NewHistory().AddEntries(11, 12, "first")

func decideRequest(log *logstore.MemoryLog, request proto.Message) (logstore.Decision, error) {
	switch request := request.(type) {
	case *logstorepb.AppendRequest:
		return logstore.DecideAppend(log, request)
	case *logstorepb.InstallRequest:
		return logstore.DecideInstall(log, request, 0)
	case *logstorepb.DeleteRequest:
		return logstore.DecideDelete(log.GetState(), request)
	case *logstorepb.FenceRequest:
		return logstore.DecideFence(log.GetState(), request), nil
	}
	return logstore.DecideConfirm(log.GetState(), request.(*logstorepb.ConfirmRequest)), nil
}

func applyRequest(t testing.TB, log *logstore.MemoryLog, request proto.Message) logstorepb.Outcome {
	decision, err := decideRequest(log, request)
	testutil.RequireNoError(t, err)
	return log.ApplyDecision(decision).Outcome
}

const initialState = "ballot 10, snapshots [2], applied 5, last 9, configurations [4 8]"

func newFilledLog(t testing.TB) *logstore.MemoryLog {
	log := &logstore.MemoryLog{}
	applyRequest(t, log, history.MakeInstallRequest(10, 2))
	applyRequest(t, log, history[:10].MakeAppendRequest(10, 2, 5))
	return log
}

func describeState(state *logstorepb.State) string {
	var snapshots, configurations []uint64
	for _, snapshot := range state.Snapshots {
		snapshots = append(snapshots, snapshot.Position.Index)
	}
	for _, configuration := range state.Configurations {
		configurations = append(configurations, configuration.Index)
	}
	return fmt.Sprintf("ballot %d, snapshots %v, applied %d, last %d, configurations %v", state.Ballot, snapshots, state.Applied.Index, state.Last.Index, configurations)
}

func makeConfirmRequest(ballot uint64) *logstorepb.ConfirmRequest {
	return &logstorepb.ConfirmRequest{Authority: &logstorepb.Authority{Ballot: ballot}}
}

func TestRules(t *testing.T) {
	otherTail, otherApplied, otherCluster := history[:7].AddEntries(21, 1, "second"), history[:5].AddEntries(21, 1, "second"), history[:1].AddEntries(21, 1, "second")
	lossAppend, lossInstall := otherApplied.MakeAppendRequest(20, 4, 0), otherApplied.MakeInstallRequest(20, 5)
	lossAppend.Authority.LossBallot, lossInstall.Authority.LossBallot = 20, 20
	earlierLoss := otherApplied.MakeInstallRequest(20, 5)
	earlierLoss.Authority.LossBallot = 10
	for name, test := range map[string]struct {
		request proto.Message
		outcome logstorepb.Outcome
		state   string
	}{
		"append continues":               {history.MakeAppendRequest(10, 9, 9), logstore.Accepted, "ballot 10, snapshots [2], applied 9, last 12, configurations [8 12]"},
		"append starts before the log":   {history[:11].MakeAppendRequest(10, 0, 99), logstore.Accepted, "ballot 10, snapshots [2], applied 10, last 10, configurations [8]"},
		"delayed append":                 {history[:7].MakeAppendRequest(10, 3, 3), logstore.Accepted, initialState},
		"new ballot keeps a longer tail": {history[:7].MakeAppendRequest(20, 5, 0), logstore.Accepted, "ballot 20, snapshots [2], applied 5, last 9, configurations [4 8]"},
		"append after a gap":             {history.MakeAppendRequest(10, 10, 0), logstore.Unmatched, initialState},
		"append ends before the log":     {history[:2].MakeAppendRequest(10, 0, 0), logstore.Unmatched, initialState},
		"append of a lower ballot":       {history.MakeAppendRequest(9, 9, 0), logstore.Superseded, initialState},
		"earlier ballot's tail":          {otherTail.MakeAppendRequest(20, 5, 0), logstore.Accepted, "ballot 20, snapshots [2], applied 5, last 7, configurations [4]"},
		"previous is in a stale tail":    {otherTail.MakeAppendRequest(20, 7, 0), logstore.Unmatched, initialState},
		"fork within a ballot":           {history[:7].AddEntries(11, 1, "second").MakeAppendRequest(10, 5, 0), logstore.Conflict, initialState},
		"fork of an applied entry":       {otherApplied.MakeAppendRequest(20, 4, 0), logstore.Conflict, initialState},
		"later term before the log":      {otherCluster.MakeAppendRequest(20, 0, 0), logstore.Conflict, initialState},
		"append after an accepted loss":  {lossAppend, logstore.NeedsSnapshot, initialState},
		"snapshot on the chain":          {history.MakeInstallRequest(10, 8), logstore.Accepted, "ballot 10, snapshots [2 8], applied 8, last 9, configurations [8]"},
		"snapshot beyond the log":        {history.MakeInstallRequest(10, 11), logstore.Accepted, "ballot 10, snapshots [11], applied 11, last 11, configurations [8]"},
		"delayed snapshot":               {history.MakeInstallRequest(10, 1), logstore.Unmatched, initialState},
		"snapshot of a lower ballot":     {history.MakeInstallRequest(9, 11), logstore.Superseded, initialState},
		"snapshot in a stale tail":       {otherTail.MakeInstallRequest(20, 7), logstore.Accepted, "ballot 20, snapshots [7], applied 7, last 7, configurations [4]"},
		"snapshot of a second init":      {otherCluster.MakeInstallRequest(20, 1), logstore.Conflict, initialState},
		"snapshot of an accepted loss":   {lossInstall, logstore.Accepted, "ballot 20, snapshots [5], applied 5, last 5, configurations [4]"},
		"loss that precedes the log":     {earlierLoss, logstore.Conflict, initialState},
		"higher fence":                   {&logstorepb.FenceRequest{Ballot: 20}, logstore.Accepted, "ballot 20, snapshots [2], applied 5, last 9, configurations [4 8]"},
		"equal fence":                    {&logstorepb.FenceRequest{Ballot: 10}, logstore.Superseded, initialState},
		"confirmation":                   {makeConfirmRequest(10), logstore.Accepted, initialState},
		"confirmation of a lower ballot": {makeConfirmRequest(9), logstore.Superseded, initialState},
		"confirmation of a new ballot":   {makeConfirmRequest(20), logstore.Unmatched, initialState},
	} {
		log := newFilledLog(t)
		before := log.GetState()
		if outcome, state := applyRequest(t, log, test.request), describeState(log.GetState()); outcome != test.outcome || state != test.state {
			t.Errorf("%s: got %v with %s; expected %v with %s", name, outcome, state, test.outcome, test.state)
		}
		if describeState(before) != initialState {
			t.Errorf("%s: the previous state became %s", name, describeState(before))
		}
	}
}

func TestEmptyStoreAcknowledgesNothing(t *testing.T) {
	log := &logstore.MemoryLog{}
	applyRequest(t, log, &logstorepb.FenceRequest{Ballot: 10})
	for _, request := range []proto.Message{history.MakeAppendRequest(10, 0, 0), makeConfirmRequest(10)} {
		if outcome := applyRequest(t, log, request); outcome != logstore.NeedsSnapshot {
			t.Errorf("%T has outcome %v", request, outcome)
		}
	}
}

func TestDeletedLogIsRefilledOnlyFromAfterItsRelocation(t *testing.T) {
	makeDeleteRequest := func(ballot, observedIndex uint64) *logstorepb.DeleteRequest {
		return &logstorepb.DeleteRequest{
			Authority: &logstorepb.Authority{Ballot: ballot}, ObservedLast: history[observedIndex].Position,
			Relocation: &logstorepb.Relocation{Position: history[11].Position, Stores: []string{"successor"}},
		}
	}
	log := newFilledLog(t)
	if _, err := decideRequest(log, &logstorepb.DeleteRequest{}); link.GetCode(err) != link.CodeInvalid {
		t.Errorf("an empty request has the error %v; expected CodeInvalid", err)
	}
	for index, step := range []struct {
		request     proto.Message
		outcome     logstorepb.Outcome
		isRelocated bool
	}{
		{makeDeleteRequest(9, 9), logstore.Superseded, false},
		{makeDeleteRequest(10, 8), logstore.Unmatched, false},
		{makeDeleteRequest(10, 9), logstore.Accepted, true},
		{history.MakeInstallRequest(10, 10), logstore.Unmatched, true},
		{&logstorepb.FenceRequest{Ballot: 20}, logstore.Accepted, true},
		{history[:5].AddEntries(21, 1, "second").MakeInstallRequest(20, 5), logstore.Conflict, true},
		{history.MakeInstallRequest(20, 11), logstore.Accepted, false},
		{makeDeleteRequest(20, 9), logstore.Unmatched, false},
	} {
		outcome, state := applyRequest(t, log, step.request), log.GetState()
		if outcome != step.outcome || logstore.IsFilled(state) == step.isRelocated || (state.Relocation != nil) != step.isRelocated {
			t.Fatalf("step %d has outcome %v and state %v; expected %v, and isRelocated %v", index, outcome, state, step.outcome, step.isRelocated)
		}
	}
}

func TestRestoreReservesTheStoreUntilItHasLogged(t *testing.T) {
	log := newFilledLog(t)
	for index, step := range []struct {
		request proto.Message
		outcome logstorepb.Outcome
	}{
		{&logstorepb.FenceRequest{Ballot: 20, Voter: "new", IsRestore: true, ObservedBallot: 9}, logstore.Superseded},
		{&logstorepb.FenceRequest{Ballot: 20, Voter: "new", IsRestore: true, ObservedBallot: 10}, logstore.Accepted},
		{&logstorepb.FenceRequest{Ballot: 90, Voter: "former"}, logstore.Superseded},
		{&logstorepb.FenceRequest{Ballot: 30, Voter: "new"}, logstore.Accepted},
		{history[:10].AddEntries(31, 1, "restored").MakeAppendRequest(30, 9, 0), logstore.Accepted},
		{&logstorepb.FenceRequest{Ballot: 40, Voter: "added"}, logstore.Accepted},
	} {
		if outcome := applyRequest(t, log, step.request); outcome != step.outcome {
			t.Fatalf("step %d has outcome %v; expected %v", index, outcome, step.outcome)
		}
	}
}

// FuzzRequests checks that no request breaks the chain, or removes an applied entry without a snapshot.
func FuzzRequests(f *testing.F) {
	for _, request := range []proto.Message{history.MakeAppendRequest(20, 7, 9), history.MakeInstallRequest(10, 8), &logstorepb.AppendRequest{}} {
		data, err := proto.Marshal(request)
		testutil.RequireNoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, request := range []proto.Message{&logstorepb.AppendRequest{}, &logstorepb.InstallRequest{}} {
			if proto.Unmarshal(data, request) != nil {
				continue
			}
			log := newFilledLog(t)
			decision, err := decideRequest(log, request)
			if link.GetCode(err) == link.CodeInvalid {
				continue
			}
			testutil.RequireNoError(t, err)
			state := log.ApplyDecision(decision).State
			position := state.Snapshots[0].Position
			for _, stored := range log.ListEntries() {
				position = logstore.ComputePosition(position, stored.Entry)
			}
			_, isAppend := request.(*logstorepb.AppendRequest)
			if hasApplied, _ := logstore.ContainsPosition(log, history[5].Position); !logstore.IsSamePosition(position, state.Last) || isAppend && !hasApplied {
				t.Fatalf("after %v the store has %v", request, state)
			}
		}
	})
}
