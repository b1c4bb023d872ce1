package consensus

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// restoreRequest makes a replica's next attempt a cold start from stores alone.
type restoreRequest struct {
	stores []string
	result chan error
}

// RestoreFromStores continues a group from its log stores, with this host as the only voter. No applied command is lost, and
// the former voters can apply nothing more. stores are any addresses that may have the group's log; the log names the others.
//
// It returns once the replica has a leader that applies commands, so a repetition changes nothing. It returns CodeNotFound if
// every store answers and none has the group, and CodeUnavailable without a read quorum.
func (h *Host) RestoreFromStores(ctx context.Context, groupID uint32, stores []string) error {
	if len(stores) == 0 {
		return link.Errorf(link.CodeInvalid, "group %d: the list of log stores is empty", groupID)
	}
	group, err := h.createGroup(groupID, nil)
	if err != nil {
		return err
	}
	request := &restoreRequest{slices.Clone(stores), make(chan error, 1)}
	err = group.callInLoop(ctx, func(r *replica) error {
		switch {
		case r.haltReason != "" || r.member.IsQueried && r.isLeaderActive():
			request.result <- r.getHaltError()
		case r.recovery.restore != nil:
			request.result <- errors.New("another restore is waiting")
		default:
			r.recovery.restore = request
		}
		return nil
	})
	if err != nil {
		return err
	}
	for isDecided := false; ; {
		select {
		case err := <-request.result:
			if errors.Is(err, recovery.ErrNoLog) {
				// The replica is empty, and would keep Bootstrap from seeding one.
				return errors.Join(link.Errorf(link.CodeNotFound, "none of the log stores %v has group %d", stores, groupID), h.DiscardGroup(groupID))
			} else if err != nil {
				return link.Errorf(link.CodeUnavailable, "group %d: %v", groupID, err)
			}
			isDecided = true
		case <-time.After(tickInterval):
		case <-group.Done():
			return group.newClosedError()
		case <-ctx.Done():
			return ctx.Err()
		}
		if status := group.GetStatus(); isDecided && (status.IsLeader || status.Leader != "" && status.Leader != h.config.Address) {
			return nil
		}
	}
}

// isRestored reports whether a restore logged the last membership. No other entry has a ballot as its term, but a seed.
func (r *replica) isRestored() bool {
	last := r.log.getLastMembership()
	term, err := r.log.Term(last.GetIndex())
	return last.GetIsForced() && err == nil && term == recovery.GetBallot(term)
}
