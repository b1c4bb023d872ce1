package coordinator

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/coordinator/shardleader"
	"github.com/selwyn-commons/holdfast/internal/coordinator/verifyjob"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (c *coordinator) registerVerificationMethods(mux *link.Mux) {
	wire.ControlVerification.Handle(mux, func(ctx context.Context, request *wire.ControlVerificationRequest) (*wire.ControlVerificationResponse, error) {
		if controller := c.verifications.Load(); controller != nil {
			return controller.ControlVerification(ctx, request)
		}
		return nil, c.makeRedirect(0)
	})
	handleOnLeader(c, mux, wire.GetVerificationProgress, (*shardleader.Leader).GetVerificationProgress)
	handleOnLeader(c, mux, wire.VerifyPeerCopies, (*shardleader.Leader).VerifyPeerCopies)
}

// runVerifications runs the jobs of fsck --verify until ctx, that of the leader of shard 0, ends.
func (c *coordinator) runVerifications(ctx context.Context, leader *shardleader.Leader) {
	controller := verifyjob.NewController(verifyjob.Config{
		Store: leader, ConnectShards: c.connectShards, GetPeer: leader.PeerTable.GetPeer, HeartbeatInterval: leader.Settings.GetHeartbeatInterval(), Logger: c.config.Logger,
		CountGateways: func() int {
			_, root := c.getRoot()
			return len(root.Directory.GetGatewayAddresses())
		},
	})
	c.verifications.Store(controller)
	defer c.verifications.Store(nil)
	controller.Run(ctx)
}

// connectShards uses forwardingPool, because a job has thousands of calls in progress.
func (c *coordinator) connectShards() (leaders []link.Caller, disconnect func()) {
	_, root := c.getRoot()
	client := clusterclient.New(clusterclient.Options{Pool: c.forwardingPool, CoordinatorAddresses: root.Directory.GetCoordinatorAddresses(), Logger: c.config.Logger})
	for shard := range root.Directory.GetSettings().GetShardCount() {
		leaders = append(leaders, client.GetLeader(wire.GetShardGroup(shard)))
	}
	return leaders, client.Close
}
