package consensus

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// A handover lets a replica that stopped in an orderly way show that its disk is current, although a voter is silent.
// After its last write it stores a token that another voter, the issuer, keeps in memory. The issuer confirms the token
// to one later start, and only if that is the first of which it learns.
//
// That is sound only if no start can vote or acknowledge without surveying the issuer, which holds with three voters.
const handoverVoterCount = 3

// handoverTimeout bounds the delay of a stop when no other voter answers.
const handoverTimeout = 3 * time.Second

// issuedHandover is the issuer's record of a token.
type issuedHandover struct {
	address string
	token   uint64
	// stoppedIncarnation asked for the token. startedIncarnation, once set, is the only one to which it is confirmed.
	stoppedIncarnation, startedIncarnation uint64
}

func (r *replica) canHandOver() bool {
	membership := r.log.membership
	return r.host.isClosing.Load() && (r.recovery.isComplete || r.recovery.isDiskCurrent || r.hasUnconfirmedHandover()) && r.tombstone == nil && !r.hasStorageFault() &&
		len(membership.GetVoters()) == handoverVoterCount && isVoter(membership, r.address) && len(r.log.pendingMemberships) == 0
}

// hasUnconfirmedHandover reports whether the disk is as at the last stop, and no confirmation of its token has arrived.
// The issuer may have sent one, and would then confirm the token to no later start.
func (r *replica) hasUnconfirmedHandover() bool {
	return r.handoverToken != 0 && !r.recovery.isSurveyed
}

// storeHandover stores the token of the first voter that issues one. The replica has stopped, with no write unfinished.
func (r *replica) storeHandover() error {
	token := r.requestHandoverToken()
	if token == 0 {
		return nil
	}
	batch := r.db.NewBatch()
	defer batch.Close()
	if err := writeMessage(batch, []byte{handoverPrefix}, &consensuspb.Handover{Token: token, LastEntry: r.log.last.encode()}); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

// requestHandoverToken returns zero if no voter issues a token.
func (r *replica) requestHandoverToken() (token uint64) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), handoverTimeout)
	defer cancel()
	request := &consensuspb.HandoverRequest{GroupId: r.id, Sender: r.address, Incarnation: r.incarnation}
	if r.hasUnconfirmedHandover() {
		request.UnconfirmedToken = r.handoverToken
	}
	var calls sync.WaitGroup
	var first sync.Once
	for _, address := range r.log.membership.Voters {
		if address == r.address {
			continue
		}
		calls.Go(func() {
			if handover, err := handoverMethod.Call(ctx, r.host.config.Pool.Get(address), request); err == nil {
				first.Do(func() { token = handover.Token; cancel() })
			}
		})
	}
	calls.Wait()
	return token
}

// loadHandoverToken returns the stored token if the log still ends where it did then, and otherwise zero.
func loadHandoverToken(log *raftLog) (uint64, error) {
	handover := &consensuspb.Handover{}
	if err := readMessage(log.db, handoverPrefix, handover); err != nil || decodeEntryID(handover.LastEntry) != log.last {
		return 0, err
	}
	return handover.Token, nil
}

func (h *Host) handleHandover(ctx context.Context, request *consensuspb.HandoverRequest) (*consensuspb.Handover, error) {
	group := h.GetGroup(request.GroupId)
	if group == nil {
		return nil, link.Errorf(link.CodeUnavailable, "%s has no replica of group %d", h.config.Address, request.GroupId)
	}
	// The issuer selects the token, so a request that arrives late yields one that is on no disk.
	issued := &issuedHandover{address: request.Sender, token: rand.Uint64() | 1, stoppedIncarnation: request.Incarnation}
	var isIssued bool
	err := group.callInLoop(ctx, func(r *replica) error {
		previous := &consensuspb.SurveyRequest{Asker: request.Sender, Incarnation: request.Incarnation, HandoverToken: request.UnconfirmedToken}
		if isIssued = request.UnconfirmedToken == 0 || r.confirmHandover(previous); isIssued {
			r.issuedHandover = issued
		}
		return nil
	})
	if err == nil && !isIssued {
		err = link.Errorf(link.CodeConflict, "%s cannot confirm the last handover of %s in group %d", h.config.Address, request.Sender, request.GroupId)
	}
	return &consensuspb.Handover{Token: issued.token}, err
}

// confirmHandover reports whether a survey's asker has the disk with which it last stopped. Any other start of that
// member ends the token, as does a survey from an earlier release, which does not name its asker.
func (r *replica) confirmHandover(request *consensuspb.SurveyRequest) bool {
	issued := r.issuedHandover
	if issued == nil || request.Asker != "" && request.Asker != issued.address || request.Incarnation == issued.stoppedIncarnation {
		return false
	}
	if request.HandoverToken != issued.token || issued.startedIncarnation != 0 && issued.startedIncarnation != request.Incarnation {
		r.issuedHandover = nil
		return false
	}
	issued.startedIncarnation = request.Incarnation
	return r.recovery.isComplete
}

// endHandoverUnlessFrom ends the token at a Raft message from any other start of a voter. A start with TrustDisk needs no
// survey, and while the third voter runs the token is of no use.
func (r *replica) endHandoverUnlessFrom(sender string, incarnation uint64) {
	issued := r.issuedHandover
	if issued != nil && isVoter(r.log.membership, sender) && incarnation != issued.stoppedIncarnation && incarnation != issued.startedIncarnation {
		r.issuedHandover = nil
	}
}

// hasConfirmedHandover reports whether a voter has confirmed the asker's token, and the membership is as at the stop.
// A change since then would be in the log of that voter, because no quorum could form without it.
func (s *survey) hasConfirmedHandover(outcome surveyOutcome) bool {
	voters := outcome.committed.Voters
	return len(voters) == handoverVoterCount && len(outcome.pending) == 0 && s.answers[s.asker].GetMembership().GetIndex() == outcome.committed.Index &&
		slices.ContainsFunc(voters, func(address string) bool { return s.answers[address].GetConfirmsHandover() })
}
