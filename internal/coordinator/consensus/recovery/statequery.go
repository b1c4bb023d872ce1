package recovery

import (
	"maps"
	"slices"
)

// StateQuery is what the replicas' answers establish about the group as it runs in their highest ballot.
type StateQuery struct {
	// Applied is the newest applied membership, and Pending has the later ones in any log.
	Applied *Configuration
	Pending []*Configuration
	// IsSufficient is true if every quorum that the asker may have been part of has a recovered voter that answered.
	IsSufficient bool
	// Term is the highest of any answer.
	Term uint64

	// fenceTerm is nonzero if a silent voter may still be counting the asker's earlier vote or acknowledgement.
	// The state query must then be repeated with this term, which makes those that answer reject that voter's term.
	fenceTerm uint64
	// logFloor is the latest entry in any voter's log, and appliedFloor the latest that any member has applied.
	// A learner cannot be elected, so an uncommitted entry that only it has is in neither.
	logFloor, appliedFloor EntryID
}

// isRecovered reports whether a replica vouches for the history of ballot. It needs an entry of that ballot, so that no log
// but the winning one of the ballot's cold start reaches the floor before the first election.
func isRecovered(answer *Answer, ballot uint64) bool {
	return answer.GetRecovered() && ballot >= FirstBallot && answer.LastEntry.GetTerm() >= ballot
}

// evaluateStateQuery takes the answers by address. The asker's own state is among them.
func evaluateStateQuery(asker string, answers map[string]*Answer) StateQuery {
	var stateQuery StateQuery
	var campaignTerm, leaderTerm uint64
	addresses := slices.Sorted(maps.Keys(answers))
	for _, address := range addresses {
		answer := answers[address]
		if answer.Membership.GetIndex() > stateQuery.Applied.GetIndex() {
			stateQuery.Applied = answer.Membership
		}
		stateQuery.Term, campaignTerm = max(stateQuery.Term, answer.Term), max(campaignTerm, answer.Term, answer.CampaignTerm)
		if answer.IsLeader {
			leaderTerm = max(leaderTerm, answer.Term)
		}
		stateQuery.appliedFloor = selectLater(stateQuery.appliedFloor, GetEntryID(answer.AppliedEntry))
	}
	ballot, memberships := GetBallot(stateQuery.Term), []*Configuration{stateQuery.Applied}
	for _, address := range addresses {
		for _, membership := range answers[address].PendingMemberships {
			if membership.Index <= stateQuery.Applied.GetIndex() {
				continue
			}
			stateQuery.Pending = append(stateQuery.Pending, membership)
			if isRecovered(answers[address], ballot) {
				memberships = append(memberships, membership)
			}
		}
	}
	stateQuery.IsSufficient = stateQuery.Applied != nil
	for _, membership := range memberships {
		voters, recoveredCount := membership.GetVoters(), 0
		for _, address := range voters {
			answer := answers[address]
			if answer == nil && leaderTerm < campaignTerm && slices.Contains(voters, asker) {
				stateQuery.fenceTerm = campaignTerm + 1
			}
			if address != asker && isRecovered(answer, ballot) {
				recoveredCount++
			}
			stateQuery.logFloor = selectLater(stateQuery.logFloor, GetEntryID(answer.GetLastEntry()))
		}
		// Half of an even number is not enough: a voter that has since been removed may have completed the asker's quorum.
		stateQuery.IsSufficient = stateQuery.IsSufficient && recoveredCount > len(voters)/2
	}
	return stateQuery
}
