package logstatus

import (
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

func TestSummarize(t *testing.T) {
	type replica = logstorepb.ReplicaStatus
	current, failing := &logstorepb.StoreStatus{Address: "a:1", SyncedIndex: 9}, &logstorepb.StoreStatus{Address: "b:1", SyncedIndex: 4, Error: "disk full"}
	lagging := &logstorepb.StoreStatus{Address: "b:1", SyncedIndex: 4, IsLagging: true}
	newLeader := func(term uint64, stores ...*logstorepb.StoreStatus) *replica {
		return &replica{IsLeader: true, Term: term, AppliedIndex: 7, Stores: stores}
	}
	for name, test := range map[string]struct {
		first, second   *replica
		state, problems string
	}{
		"no coordinator": {nil, nil, client.LogWaiting, "none of the coordinators [c1 c2]"},
		"no store":       {newLeader(1), nil, client.LogDegraded, "no log store yet"},
		"one of two":     {newLeader(1, current, failing), nil, client.LogDegraded, "log store b:1 is failing: disk full"},
		"lagging store":  {newLeader(1, current, lagging), nil, client.LogDegraded, "log store b:1 is being filled"},
		"no quorum":      {newLeader(1, failing), nil, client.LogWaiting, "0 of 1 log stores are current"},
		"former leader":  {newLeader(2, current), newLeader(1, failing), client.LogHealthy, ""},
		"cold start":     {&replica{}, &replica{WaitReason: "b:1 did not answer"}, client.LogWaiting, "b:1 did not answer"},
		"halted replica": {newLeader(1, current), &replica{HaltReason: "fork"}, client.LogHalted, "halted: fork"},
	} {
		views := Views{}
		for address, status := range map[string]*replica{"c1": test.first, "c2": test.second} {
			if views[address] = nil; status != nil {
				views[address] = &logstorepb.StatusResponse{Replicas: []*replica{status}}
			}
		}
		if log := views.Summarize(); log.State != test.state || !strings.Contains(strings.Join(log.Problems, "\n"), test.problems) {
			t.Errorf("%s: the state is %s with problems %q; expected %s with %q", name, log.State, log.Problems, test.state, test.problems)
		}
	}
}

func TestGroupWithoutAnsweringReplicaWaits(t *testing.T) {
	root := &logstorepb.ReplicaStatus{IsLeader: true, AppliedIndex: 7, Stores: []*logstorepb.StoreStatus{{Address: "a:1", SyncedIndex: 4}}}
	log := Views{"c1": {GroupCount: 3, Replicas: []*logstorepb.ReplicaStatus{root}}}.Summarize()
	if !log.IsStopped() || strings.Join(log.Problems, "") != "groups 1, 2: waiting: no leader answers" || *log.Groups[0].Copies[0].LagEntries != 3 {
		t.Errorf("the summary is %+v", log)
	}
}

func TestStoreProgressCountsLagAndMissingLeaders(t *testing.T) {
	root := &logstorepb.ReplicaStatus{IsLeader: true, Stores: []*logstorepb.StoreStatus{{Address: "a:1", SyncedIndex: 4, IsLagging: true}}}
	for groupCount, expected := range map[uint32]StoreProgress{
		1: {LaggingCount: 1, SyncedIndexSum: 4, HasAllLeaders: true},
		2: {LaggingCount: 1, SyncedIndexSum: 4},
	} {
		views := Views{"c1": {GroupCount: groupCount, Replicas: []*logstorepb.ReplicaStatus{root}}, "c2": nil}
		if progress := views.GetStoreProgress("a:1"); progress != expected {
			t.Errorf("with %d groups, the progress is %+v; expected %+v", groupCount, progress, expected)
		}
	}
}

func TestGroupWithoutStoreAsksForGatewayOnlyIfNoStoreRuns(t *testing.T) {
	view := &logstorepb.StatusResponse{Replicas: []*logstorepb.ReplicaStatus{{IsLeader: true}}}
	for _, expected := range []string{"start a gateway", "being filled"} {
		if problems := (Views{"c1": view}).Summarize().Problems; len(problems) != 1 || !strings.HasSuffix(problems[0], expected) {
			t.Errorf("with the stores %v, the problems are %q; expected %q", view.Announcements, problems, expected)
		}
		view.Announcements = []*logstorepb.Announcement{{Address: "a:1"}}
	}
}
