package coordinator

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// acceptPossibleLoss treats a cold start that only --trust-disk permitted as an accepted loss. It precedes a leader's
// service, and returns once the group has recorded that, or ctx ends.
func (c *coordinator) acceptPossibleLoss(ctx context.Context, group *consensus.Group) {
	ballot := group.GetStatus().TrustedBallot
	if ballot == 0 {
		return
	}
	loss := &catalogpb.AcceptLoss{Ballot: ballot, TimeMs: time.Now().UnixMilli()}
	var command proto.Message = &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_AcceptLoss{AcceptLoss: loss}}
	advice := "public buckets are closed; run holdfast recover"
	if group.ID() == wire.RootGroup {
		command, advice = &catalogpb.RootCommand{Command: &catalogpb.RootCommand_AcceptLoss{AcceptLoss: loss}}, "credentials are suspended; see holdfast credentials resume"
	}
	for {
		result, err := catalog.Propose(ctx, group, command)
		if result.Changed {
			c.config.Logger.Error("--trust-disk may have lost changes, so "+advice, "group", group.ID())
		}
		if err == nil || !syncutil.Sleep(ctx, followInterval) {
			return
		}
	}
}
