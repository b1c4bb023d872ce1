package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/coordinator/shardleader"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A leader calls its voters every confirmationPollInterval while one answers that it lacks the confirmation, and
	// otherwise every confirmationShareInterval, because one may have restarted.
	confirmationPollInterval  = 100 * time.Millisecond
	confirmationShareInterval = time.Second
	confirmationCallTimeout   = time.Second
)

// checkEpoch wraps the handler of a shard's method that any replica serves.
func (c *coordinator) checkEpoch(handler link.Caller) link.CallerFunc {
	return func(ctx context.Context, request link.Request) (link.Response, error) {
		if _, err := c.readWitnessReport(request); err != nil {
			return link.Response{}, err
		}
		return handler.Call(ctx, request)
	}
}

// readWitnessReport returns nil for a request without a report. It refuses a gateway of another epoch, because this
// replica may be on a disk from before a restore.
func (c *coordinator) readWitnessReport(request link.Request) (*wire.WitnessReport, error) {
	report, err := wire.DecodeWitnessReport(request.Header)
	if report.GetEpoch() == 0 {
		return nil, err
	}
	if group := c.getShardGroup(report.Shard); group != nil {
		if epoch := getEpoch(group); epoch != 0 && epoch != report.Epoch {
			return nil, link.Errorf(link.CodeNotLeader, "coordinator %s has shard %d in epoch %d; expected epoch %d",
				c.config.AdvertiseAddress, report.Shard, epoch, report.Epoch)
		}
	}
	return report, nil
}

// exchangePositions wraps the handler of a leader's method. The leader checks the gateway's position before the request
// has any effect, and the response has a position that includes the effect.
func (c *coordinator) exchangePositions(handler link.Caller) link.CallerFunc {
	return func(ctx context.Context, request link.Request) (link.Response, error) {
		report, err := c.readWitnessReport(request)
		if err != nil {
			return link.Response{}, err
		}
		if report == nil {
			return handler.Call(ctx, request)
		}
		leader := c.getLeader(report.Shard)
		if leader == nil {
			return link.Response{}, c.makeRedirect(report.Shard)
		}
		if ctx, err = leader.CheckWitness(ctx, report); err != nil {
			return link.Response{}, err
		}
		response, err := handler.Call(ctx, request)
		if err == nil {
			report := &wire.WitnessReport{IsConfirmed: !leader.IsRetaining(), Position: leader.GetPosition()}
			response.Header, err = wire.AppendWitnessReport(response.Header, report)
		}
		return response, err
	}
}

// confirmedReplica is a value of confirmedReplicas.
type confirmedReplica struct {
	group *consensus.Group
	// isRetaining carries a leader's retention over to its successors.
	isRetaining bool
}

// confirmNewReplica follows init and restore, whose replicas come from no disk.
func (c *coordinator) confirmNewReplica(groupID uint32) {
	c.confirmedReplicas.Store(groupID, confirmedReplica{group: c.host.GetGroup(groupID)})
}

// shareConfirmation reports whether this process has had the replica in a confirmed state. A running replica loses no
// entry, so that holds until the process ends.
func (c *coordinator) shareConfirmation(_ context.Context, request *wire.ShareConfirmationRequest) (*wire.ShareConfirmationResponse, error) {
	group := c.getShardGroup(request.Shard)
	if group == nil {
		return &wire.ShareConfirmationResponse{}, nil
	}
	termID := group.StateMachine().(*catalog.Shard).GetMeta().GetHistory().GetTermId()
	if termID != 0 && termID == request.ConfirmedTermId && group.IsConfirmed() {
		c.confirmedReplicas.Store(group.ID(), confirmedReplica{group, request.IsRetaining})
	}
	value, _ := c.confirmedReplicas.Load(group.ID())
	confirmed, _ := value.(confirmedReplica)
	return &wire.ShareConfirmationResponse{HasConfirmedHistory: confirmed.group == group, IsRetaining: confirmed.isRetaining}, nil
}

// exchangeConfirmations confirms the leader's history if a majority of the voters kept running since they had a confirmed
// one. Every commit since then is on one of them, so an ordinary election needs no gateway. It returns when ctx ends.
func (c *coordinator) exchangeConfirmations(ctx context.Context, group *consensus.Group, leader *shardleader.Leader) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		request := &wire.ShareConfirmationRequest{Shard: wire.GetGroupShard(group.ID())}
		if leader.IsHistoryConfirmed() {
			request.ConfirmedTermId, request.IsRetaining = leader.GetPosition().GetTermId(), leader.IsRetaining()
		}
		var mutex sync.Mutex
		var confirmedCount, retainingCount int
		voters, refusals := group.GetStatus().Voters, make(chan struct{}, 1)
		for _, address := range voters {
			calls.Go(func() {
				switch response, err := c.askVoter(ctx, address, request); {
				case err != nil:
				case !response.HasConfirmedHistory:
					syncutil.Notify(refusals)
				default:
					mutex.Lock()
					defer mutex.Unlock()
					if confirmedCount++; response.IsRetaining {
						retainingCount++
					}
					if confirmedCount > len(voters)/2 {
						leader.ConfirmHistory(confirmedCount-retainingCount <= len(voters)/2)
					}
				}
			})
		}
		select {
		case <-ctx.Done():
		case <-refusals:
			syncutil.Sleep(ctx, confirmationPollInterval)
		case <-time.After(confirmationShareInterval):
		}
	}
}

// askVoter fails for a coordinator of an earlier release.
func (c *coordinator) askVoter(ctx context.Context, address string, request *wire.ShareConfirmationRequest) (*wire.ShareConfirmationResponse, error) {
	if address == c.config.AdvertiseAddress {
		return c.shareConfirmation(ctx, request)
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationCallTimeout)
	defer cancel()
	return wire.ShareConfirmation.Call(ctx, c.pool.Get(address), request)
}
