package consensus

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

type stepKind uint8

const (
	stepNone stepKind = iota
	stepMakeLearner
	stepMakeVoter
	stepRemove
	stepTransferLeadership
)

// membershipStep is one action on the member at address.
type membershipStep struct {
	kind    stepKind
	address string
}

func (s membershipStep) applyTo(current *logstorepb.Configuration) *logstorepb.Configuration {
	isSubject := func(address string) bool { return address == s.address }
	next := proto.CloneOf(current)
	next.Voters, next.Learners = slices.DeleteFunc(next.Voters, isSubject), slices.DeleteFunc(next.Learners, isSubject)
	next.Index, next.IsForced = 0, false
	switch s.kind {
	case stepMakeVoter:
		next.Voters = append(next.Voters, s.address)
	case stepMakeLearner:
		next.Learners = append(next.Learners, s.address)
	}
	return next
}

// planMembershipStep returns the next step from current toward intended. Every step leaves a healthy quorum, no voter
// leaves before all intended voters have joined, and the leader never removes itself.
func planMembershipStep(current, intended *logstorepb.Configuration, leader string, isHealthy map[string]bool) membershipStep {
	leavesHealthyQuorum := func(step membershipStep) bool {
		voters := step.applyTo(current).Voters
		voterCount := len(voters)
		return len(slices.DeleteFunc(voters, func(address string) bool { return !isHealthy[address] })) > voterCount/2
	}
	for _, address := range listMembers(intended) {
		if !isMember(current, address) {
			return membershipStep{stepMakeLearner, address}
		}
	}
	for _, address := range current.Learners {
		if !isMember(intended, address) {
			return membershipStep{stepRemove, address}
		}
	}
	hasAllVoters := true
	for _, address := range intended.Voters {
		if isVoter(current, address) {
			continue
		}
		if step := (membershipStep{stepMakeVoter, address}); isHealthy[address] && leavesHealthyQuorum(step) {
			return step
		}
		hasAllVoters = false
	}
	if !hasAllVoters {
		return membershipStep{}
	}
	for _, health := range []bool{false, true} { // unhealthy voters leave first
		for _, address := range current.Voters {
			step := membershipStep{stepRemove, address}
			if isMember(intended, address) {
				step.kind = stepMakeLearner
			}
			if address != leader && !isVoter(intended, address) && isHealthy[address] == health && leavesHealthyQuorum(step) {
				return step
			}
		}
	}
	successors := intended.Voters
	if isVoter(intended, leader) {
		successors = successors[:1]
	}
	return planLeadershipTransfer(successors, leader, isHealthy)
}

// planLeadershipTransfer selects the first healthy one of successors, other than leader.
func planLeadershipTransfer(successors []string, leader string, isHealthy map[string]bool) membershipStep {
	for _, address := range successors {
		if address != leader && isHealthy[address] {
			return membershipStep{stepTransferLeadership, address}
		}
	}
	return membershipStep{}
}
