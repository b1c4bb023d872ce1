package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
)

const (
	// surveyTimeout bounds one round of questions.
	surveyTimeout = time.Second
	// soleVoterSurveyTimeout replaces it at the start of a sole voter, which takes its learners' silence for consent.
	soleVoterSurveyTimeout = 10 * time.Second
	// surveyRetryDelay separates that voter's failed calls to a learner.
	surveyRetryDelay = 100 * time.Millisecond
)

// survey has the answers, by address, to one round of questions. The asker's own state is among them.
type survey struct {
	asker   string
	answers map[string]*consensuspb.SurveyResponse
}

// surveyOutcome is what a survey establishes. docs/consensus.md gives the reasons for its rules.
type surveyOutcome struct {
	// committed is the newest applied membership, and pending has the later ones in any log.
	committed *consensuspb.Membership
	pending   []*consensuspb.Membership
	// isSufficient is true if every quorum that the asker may have been part of has another member that answered.
	isSufficient bool
	// isDiskCurrent is true if a confirmed handover shows that the asker's disk has all its votes and acknowledgements.
	isDiskCurrent bool
	// fenceTerm is nonzero if a silent voter may still be counting the asker's earlier vote or acknowledgement.
	// The survey must then be repeated with this term, which makes those that answer reject that voter's term.
	fenceTerm uint64
	term      uint64
	// logFloor is the latest entry in any voter's log, and appliedFloor the latest that any member has applied.
	// A learner cannot be elected, so an uncommitted entry that only it has is in neither.
	logFloor, appliedFloor entryID
	// otherEpochAddresses answered with the state of another epoch.
	otherEpochAddresses []string
}

// evaluateAnswers takes the order of the logs for that of their histories.
func (s *survey) evaluateAnswers() surveyOutcome {
	var outcome surveyOutcome
	for _, answer := range s.answers {
		if answer.Membership.GetIndex() > outcome.committed.GetIndex() {
			outcome.committed = answer.Membership
		}
	}
	if outcome.committed == nil {
		return outcome
	}
	for _, answer := range s.answers {
		for _, membership := range answer.PendingMemberships {
			if membership.Index > outcome.committed.Index {
				outcome.pending = append(outcome.pending, membership)
			}
		}
	}
	outcome.isSufficient = true
	needsFence, isAnyVoter := false, map[string]bool{}
	for _, membership := range append([]*consensuspb.Membership{outcome.committed}, outcome.pending...) {
		silentCount, recoveredCount := 0, 0
		for _, address := range membership.Voters {
			isAnyVoter[address] = true
			if answer := s.answers[address]; answer == nil {
				silentCount++
			} else if answer.Recovered && address != s.asker {
				recoveredCount++
			}
		}
		if voterCount := len(membership.Voters); silentCount > 0 {
			quorum := voterCount/2 + 1
			outcome.isSufficient = outcome.isSufficient && recoveredCount > voterCount-quorum
			needsFence = needsFence || isVoter(membership, s.asker)
		}
	}
	if outcome.isDiskCurrent = s.hasConfirmedHandover(outcome); outcome.isDiskCurrent {
		outcome.isSufficient, needsFence = true, false
	}
	var campaignTerm, leaderTerm uint64
	for address, answer := range s.answers {
		outcome.term, campaignTerm = max(outcome.term, answer.Term), max(campaignTerm, answer.Term, answer.CampaignTerm)
		if answer.IsLeader {
			leaderTerm = max(leaderTerm, answer.Term)
		}
		if entry := decodeEntryID(answer.LastEntry); isAnyVoter[address] && outcome.logFloor.isBefore(entry) {
			outcome.logFloor = entry
		}
		if entry := decodeEntryID(answer.AppliedEntry); outcome.appliedFloor.isBefore(entry) {
			outcome.appliedFloor = entry
		}
	}
	if needsFence && leaderTerm < campaignTerm {
		outcome.fenceTerm = campaignTerm + 1
	}
	return outcome
}

// runSurvey asks contacts, and every member that an answer names, until the outcome is settled or all have replied.
// It runs outside the Raft loop, and reads only fields that never change.
func (r *replica) runSurvey(own *consensuspb.SurveyResponse, contacts []string, fenceTerm uint64) surveyOutcome {
	type reply struct {
		address string
		answer  *consensuspb.SurveyResponse // nil if the call failed
	}
	timeout, awaited := surveyTimeout, []string(nil)
	if !own.Recovered && slices.Equal(own.Membership.GetVoters(), []string{r.address}) {
		timeout, awaited = soleVoterSurveyTimeout, listMembers(own.Membership)
	}
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	s := survey{asker: r.address, answers: map[string]*consensuspb.SurveyResponse{r.address: own}}
	replies, isAsked, outstandingCount := make(chan reply), map[string]bool{s.asker: true}, 0
	defer func() {
		cancel()
		for range outstandingCount {
			<-replies
		}
	}()
	for {
		outcome := s.evaluate()
		addresses := slices.Concat(contacts, listMembers(outcome.committed))
		for _, membership := range outcome.pending {
			addresses = append(addresses, membership.Voters...)
		}
		for _, address := range addresses {
			if isAsked[address] {
				continue
			}
			isAsked[address] = true
			outstandingCount++
			go func() {
				request := &consensuspb.SurveyRequest{GroupId: r.id, FenceTerm: fenceTerm, Asker: r.address, Incarnation: r.incarnation, HandoverToken: r.handoverToken}
				answer, err := surveyMethod.Call(ctx, r.host.config.Pool.Get(address), request)
				for err != nil && slices.Contains(awaited, address) && syncutil.Sleep(ctx, surveyRetryDelay) {
					answer, err = surveyMethod.Call(ctx, r.host.config.Pool.Get(address), request)
				}
				if err != nil {
					answer = nil
				}
				replies <- reply{address, answer}
			}()
		}
		// Only its learners can show that a sole voter's disk is old, so it waits for them.
		isSoleVoter := slices.Equal(outcome.committed.GetVoters(), []string{s.asker})
		if outstandingCount == 0 || outcome.isSufficient && !isSoleVoter && (outcome.fenceTerm == 0 || fenceTerm > 0) {
			return outcome
		}
		received := <-replies
		outstandingCount--
		if received.answer != nil {
			s.answers[received.address] = received.answer
		}
	}
}

func (h *Host) handleSurvey(ctx context.Context, request *consensuspb.SurveyRequest) (*consensuspb.SurveyResponse, error) {
	answer := &consensuspb.SurveyResponse{}
	if group := h.GetGroup(request.GroupId); group != nil {
		err := group.callInLoop(ctx, func(r *replica) error {
			err := r.advanceTerm(request.FenceTerm)
			answer = r.describeState()
			answer.ConfirmsHandover = r.confirmHandover(request)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if tombstone := h.getTombstone(request.GroupId); tombstone.GetIndex() > answer.Membership.GetIndex() {
		answer.Membership = tombstone
	}
	return answer, nil
}
