package consensus

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// haltInterval separates a halted replica's announcements. It is below the election timeout.
const haltInterval = 500 * time.Millisecond

// Halt stops the group, because its history has lost an applied entry. The replica syncs reason and passes it to the other
// members. None of them votes, leads or applies again, even after a restart, until Restore replaces the history.
func (g *Group) Halt(reason string) {
	// An error here means that the replica has stopped.
	_ = g.callInLoop(g.ctx, func(r *replica) error { return r.halt(reason) })
}

func (r *replica) halt(reason string) error {
	if r.haltReason != "" {
		return nil
	}
	r.haltReason = cmp.Or(reason, "no reason was given")
	r.logger.Error("the group is halted, because it has lost changes; see holdfast restore --help", "reason", reason)
	r.announceHalt()
	if err := r.db.Set([]byte{haltPrefix}, []byte(r.haltReason), pebble.Sync); err != nil {
		return fmt.Errorf("recording the halt: %w", err)
	}
	return r.leaveRaft(0)
}

// isHaltOutdated reports whether the replica is halted in a history that precedes another member's accepted loss.
func (r *replica) isHaltOutdated(lossBallot uint64) bool {
	return r.haltReason != "" && lossBallot > r.log.last.Term
}

// endHalt makes the replica an ordinary old disk, because the other members continue after an accepted loss.
func (r *replica) endHalt() error {
	r.haltReason = ""
	r.logger.Info("the halted history has been replaced")
	return r.db.Delete([]byte{haltPrefix}, pebble.Sync)
}

// getHaltError returns nil unless the group is halted.
func (r *replica) getHaltError() error {
	if r.haltReason == "" {
		return nil
	}
	return link.Errorf(link.CodeUnavailable, "group %d is halted: %s", r.id, r.haltReason)
}

func (r *replica) announceHalt() {
	request := &consensuspb.HaltRequest{GroupId: r.id, Sender: r.address, LossBallot: r.log.membership.GetLossBallot(), Reason: r.haltReason}
	for _, address := range listMembers(r.log.getLastMembership()) {
		if address == r.address {
			continue
		}
		r.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(r.ctx, fenceTimeout)
			defer cancel()
			// The announcement is repeated for as long as the replica is halted.
			_, _ = haltMethod.Call(ctx, r.host.config.Pool.Get(address), request)
		})
	}
}

func (h *Host) handleHalt(ctx context.Context, request *consensuspb.HaltRequest) (*consensuspb.Empty, error) {
	group := h.GetGroup(request.GroupId)
	if group == nil {
		return &consensuspb.Empty{}, nil
	}
	return &consensuspb.Empty{}, group.callInLoop(ctx, func(r *replica) error {
		if last := r.log.getLastMembership(); isMember(last, request.Sender) && last.LossBallot == request.LossBallot {
			return r.halt(request.Reason)
		}
		return nil
	})
}
