package consensus

import (
	"maps"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
)

// A restored group's log is ahead of the replaced group's only if the restore knew the time. Otherwise a disk of the
// replaced group looks like the most current one. So a log that is ahead of another epoch's proves nothing by itself:
//   - Its replica recovers only if its epoch has more answers than those behind it. Until then it takes no part in Raft.
//   - Replicas of another epoch follow it only once it has recovered. Until then they count it as silent.

func (r *replica) getEpoch() uint32 {
	if r.host.config.GetEpoch == nil {
		return 0
	}
	return r.host.config.GetEpoch(r.Group)
}

func (s *survey) evaluate() surveyOutcome {
	own, counted := s.answers[s.asker], survey{s.asker, maps.Clone(s.answers)}
	var otherEpochAddresses []string
	ownCount, behindCount := 0, 0
	for address, answer := range s.answers {
		if answer.Epoch == own.GetEpoch() {
			ownCount++
		}
		if answer.Epoch == 0 || own.GetEpoch() == 0 || answer.Epoch == own.Epoch {
			continue
		}
		if otherEpochAddresses = append(otherEpochAddresses, address); !isLogAhead(answer, own) {
			behindCount++
		} else if !answer.Recovered {
			delete(counted.answers, address)
		}
	}
	outcome := counted.evaluateAnswers()
	outcome.otherEpochAddresses = otherEpochAddresses
	if behindCount > 0 && behindCount >= ownCount {
		outcome.isSufficient = false
	}
	return outcome
}

func isLogAhead(answer, other *consensuspb.SurveyResponse) bool {
	return decodeEntryID(other.LastEntry).isBefore(decodeEntryID(answer.LastEntry))
}
