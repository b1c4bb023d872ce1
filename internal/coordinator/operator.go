package coordinator

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/coordinator/shardleader"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (c *coordinator) registerOperatorMethods(mux *link.Mux) {
	wire.BeginExport.Handle(mux, c.beginExport)
	wire.ReadExport.HandleWithPayload(mux, c.readExport)
	wire.RenewExport.Handle(mux, c.renewExport)
	wire.CloseExport.Handle(mux, c.closeExport)
	wire.ReleaseExport.Handle(mux, c.releaseExport)
	c.registerRestoreMethods(mux)
	c.registerVerificationMethods(mux)
	wire.GetCoordinatorStatus.Handle(mux, c.getCoordinatorStatus)
	wire.FindPeers.Handle(mux, c.findPeers)
	handleOnLeader(c, mux, wire.ClassifyCopies, (*shardleader.Leader).ClassifyCopies)
	handleOnLeader(c, mux, wire.AdoptFiles, (*shardleader.Leader).AdoptFiles)
	handleOnLeader(c, mux, wire.ForgetFiles, (*shardleader.Leader).ForgetFiles)
	handleOnLeader(c, mux, wire.BeginReplacement, (*shardleader.Leader).BeginReplacement)
	handleOnLeader(c, mux, wire.CheckShard, (*shardleader.Leader).CheckShard)
	handleOnLeader(c, mux, wire.CheckFiles, (*shardleader.Leader).CheckFiles)
	handleOnLeader(c, mux, wire.CheckReferences, (*shardleader.Leader).CheckReferences)
	handleOnLeader(c, mux, wire.ScanReferences, (*shardleader.Leader).ScanReferences)
	handleOnLeader(c, mux, wire.CompareInventory, (*shardleader.Leader).CompareInventory)
	handleOnLeader(c, mux, wire.GetRecoveryStatus, (*shardleader.Leader).GetRecoveryStatus)
	handleOnLeader(c, mux, wire.FinishRecovery, (*shardleader.Leader).FinishRecovery)
	handleOnLeader(c, mux, wire.ListRecoveredFiles, (*shardleader.Leader).ListRecoveredFiles)
	handleOnLeader(c, mux, wire.PinFiles, (*shardleader.Leader).PinFiles)
}

func (c *coordinator) findGroup(groupID uint32) (*consensus.Group, error) {
	if group := c.host.GetGroup(groupID); group != nil {
		return group, nil
	}
	return nil, link.Errorf(link.CodeNotLeader, "coordinator %s has no replica of group %d", c.config.AdvertiseAddress, groupID)
}

func (c *coordinator) beginExport(ctx context.Context, request *wire.BeginExportRequest) (*wire.BeginExportResponse, error) {
	group, err := c.findGroup(request.GroupId)
	if err != nil {
		return nil, err
	}
	var export consensus.Export
	switch {
	case request.IsLocal:
		export, err = group.BeginLocalExport(ctx)
	case request.WithholdsAnswers:
		export, err = c.exportBarriers.beginExport(ctx, group)
	default:
		export, err = group.BeginExport(ctx)
	}
	return &wire.BeginExportResponse{
		Address: c.config.AdvertiseAddress, WithholdsAnswers: request.WithholdsAnswers, ExportId: export.ID, Ancestry: consensus.EncodeAncestry(export.Ancestry),
	}, err
}

func (c *coordinator) readExport(ctx context.Context, request *wire.ReadExportRequest, _ []byte) (*wire.StateChunk, []byte, error) {
	group, err := c.findGroup(request.GroupId)
	if err != nil {
		return nil, nil, err
	}
	chunk, err := group.ReadExport(ctx, request.ExportId)
	return &wire.StateChunk{GroupId: request.GroupId, Sequence: chunk.Sequence, Last: chunk.IsLast}, chunk.Records, err
}

func (c *coordinator) renewExport(_ context.Context, request *wire.ReadExportRequest) (*wire.Empty, error) {
	group, err := c.findGroup(request.GroupId)
	if err == nil {
		group.RenewExport(request.ExportId)
	}
	return &wire.Empty{}, err
}

func (c *coordinator) closeExport(_ context.Context, request *wire.ReadExportRequest) (*wire.Empty, error) {
	group, err := c.findGroup(request.GroupId)
	if err == nil {
		group.CloseExport(request.ExportId)
	}
	return &wire.Empty{}, err
}

func (c *coordinator) getCoordinatorStatus(context.Context, *wire.Empty) (*wire.CoordinatorStatus, error) {
	_, root := c.getRoot()
	response := &wire.CoordinatorStatus{
		HasPeerTable: c.getPeerTable() != nil, GroupCount: uint32(len(root.Directory.GetGroups())), LastObservationMs: root.Meta.GetLastObservationMs(),
		StoreAddresses: slices.Concat(root.Directory.GetGatewayAddresses(), root.Directory.GetLogStoreAddresses()),
		PreparedEpoch:  uint32(c.host.GetPreparedRestore()), AwaitsPositions: c.mayAwaitPositions(), Site: c.config.Site,
	}
	// The samples omit a pending first watch, so that a restarted coordinator can lead as soon as its gateways respond.
	response.UnreachedGatewayCount = new(max(c.unreachedGatewayCount.Load(), c.view.CountUnreachedGateways()))
	for _, group := range c.host.ListGroups() {
		status := group.GetStatus()
		response.StoreAddresses = append(response.StoreAddresses, status.Stores...)
		response.Replicas = append(response.Replicas, &wire.ReplicaStatus{
			GroupId: group.ID(), Epoch: getEpoch(group), IsLeader: status.IsLeader, IsCurrent: status.HasState && !status.Recovering,
			Members: &wire.GroupMembers{Voters: status.Voters, Learners: status.Learners},
			Term:    max(status.Term, status.Ballot), AppliedIndex: status.AppliedIndex, HaltReason: status.HaltReason,
		})
	}
	return response, nil
}

func (c *coordinator) findPeers(_ context.Context, request *wire.FindPeersRequest) (*wire.FindPeersResponse, error) {
	current := c.getPeerTable()
	if _, root := c.getConfirmedRoot(); current == nil || root.Directory == nil {
		return nil, link.Errorf(link.CodeNotLeader, "coordinator %s has not loaded the peers yet", c.config.AdvertiseAddress)
	}
	response := &wire.FindPeersResponse{}
	current.Read(func(table *peertable.Table) {
		for _, peer := range table.Peers {
			if strings.EqualFold(request.NameOrId, peer.Spec.GetName()) || strings.EqualFold(request.NameOrId, fmt.Sprintf("%016x", peer.ID)) {
				response.Peers = append(response.Peers, &wire.PeerRecord{PeerId: peer.ID, Spec: peer.Spec})
			}
		}
	})
	return response, nil
}
