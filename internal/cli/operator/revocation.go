package operator

import (
	"context"
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// GetUpgradedDirectory returns the current directory, or CodeConflict while a coordinator may run release 1.
func (s *Session) GetUpgradedDirectory(ctx context.Context) (*wire.Directory, error) {
	directory, err := s.GetCurrentDirectory(ctx)
	if err == nil && !directory.HasCatalogVersion(wire.CatalogVersion2) {
		return nil, link.Errorf(link.CodeConflict, "the cluster has catalog version 1; upgrade and start every coordinator first")
	}
	return directory, err
}

// CloseInvitation stops enrolments with an invitation. It fails, after the change, if a running gateway would ignore that.
func (s *Session) CloseInvitation(ctx context.Context, invitationID uint64) error {
	if _, err := s.GetUpgradedDirectory(ctx); err != nil {
		return err
	}
	directory, err := s.UpdateDirectory(ctx, &wire.UpdateDirectoryRequest{CloseInvitationId: invitationID})
	if err != nil {
		return err
	}
	s.SpreadRevocations(ctx, directory, "") // The following calls report a gateway that is absent.
	for _, address := range directory.GatewayAddresses {
		err := wire.CheckProgramVersion(ctx, timeoutCaller{s.pool.Get(address), statusTimeout}, address, wire.CatalogVersion2)
		if link.GetCode(err) == link.CodeConflict {
			return fmt.Errorf("invitation %016x is revoked, but a gateway still accepts it: %w", invitationID, err)
		} else if err != nil {
			s.logger.Warn("a gateway does not answer, and accepts the invitation until it reaches a coordinator", "error", err)
		}
	}
	return nil
}

// ListInvitedPeers returns the connected peers that joined with an invitation. Every gateway must answer.
func (s *Session) ListInvitedPeers(ctx context.Context, invitationID uint64) (peerIDs []uint64, err error) {
	directory, err := s.GetCurrentDirectory(ctx)
	if err != nil {
		return nil, err
	}
	for _, address := range directory.GatewayAddresses {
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
