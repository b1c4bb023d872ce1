package operator

import (
	"context"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ListInvitedPeers returns the connected peers that joined with an invitation. Every gateway that may be running must answer.
func (s *Session) ListInvitedPeers(ctx context.Context, invitationID uint64) (peerIDs []uint64, err error) {
	directory, err := s.GetCurrentDirectory(ctx)
	if err != nil {
		return nil, err
	}
	for _, address := range directory.ListAwaitedGateways() {
		response, err := wire.ListInvitedPeers.Call(ctx, s.getServer(address), &wire.InvitedPeersRequest{InvitationId: invitationID})
		if err != nil {
			return nil, link.Errorf(link.CodeUnavailable, "gateway %s did not list the invitation's peers: %v", address, err)
		}
		peerIDs = append(peerIDs, response.PeerIds...)
	}
	slices.Sort(peerIDs)
	return slices.Compact(peerIDs), nil
}

// CountDependentFiles counts the files that have a copy on one of the peers, and no reachable copy elsewhere.
func (s *Session) CountDependentFiles(ctx context.Context, peerIDs []uint64) (fileCount int64, err error) {
	directory, err := s.GetCurrentDirectory(ctx)
	if err != nil {
		return 0, err
	}
	for shard := range directory.Settings.ShardCount {
		request := &wire.DependentFilesRequest{Shard: shard, PeerIds: peerIDs, RevokedPeerIds: directory.RevokedPeerIds}
		response, err := wire.CountDependentFiles.Call(ctx, s.getShardLeader(shard), request)
		if err != nil {
			return 0, link.Errorf(link.CodeUnavailable, "shard %d did not count the files that would become unreachable: %v", shard, err)
		}
		fileCount += response.FileCount
	}
	return fileCount, nil
}
