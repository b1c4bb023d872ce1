package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// listInstanceDirectories returns the directories of the gateways that answer, by the instance ID of each process. It asks
// none unless directory expels a peer.
func (s *Session) listInstanceDirectories(ctx context.Context, directory *wire.Directory) map[uint64]*wire.Directory {
	if len(directory.RevokedPeerIds)+len(directory.RevokedInvitationIds) == 0 {
		return nil
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	answers := map[uint64]*wire.Directory{}
	for _, address := range directory.GatewayAddresses {
		calls.Go(func() {
			gateway := timeoutCaller{s.pool.Get(address), statusTimeout}
			before, err := wire.GetGatewayIdentity.Call(ctx, gateway, &wire.Empty{})
			if err != nil || before.InstanceId == 0 {
				return
			}
			answer, err := wire.GetStoredDirectory.Call(ctx, gateway, &wire.Empty{})
			if err != nil {
				return
			}
			if after, err := wire.GetGatewayIdentity.Call(ctx, gateway, &wire.Empty{}); err == nil && after.InstanceId == before.InstanceId {
				mutex.Lock()
				defer mutex.Unlock()
				answers[before.InstanceId] = answer
			}
		})
	}
	calls.Wait()
	return answers
}

// listWitnessInstances returns the instance IDs of the gateways that have directory.
func (s *Session) listWitnessInstances(ctx context.Context, directory *wire.Directory) []uint64 {
	answers := s.listInstanceDirectories(ctx, directory)
	maps.DeleteFunc(answers, func(_ uint64, answer *wire.Directory) bool { return !proto.Equal(answer, directory) })
	return slices.Sorted(maps.Keys(answers))
}

// repeatReadmissions ends the expulsions in a restore's directory that were undone after the backup. A higher count alone
// does not show that: it may be of a history that a rollback lost before the expulsion. So it must come from a process
// that had the backup's directory. Every gateway must agree, because any may have a later expulsion with the lower count.
func (s *Session) repeatReadmissions(ctx context.Context, directory *wire.Directory, backup *Backup) {
	peerIDs, invitationIDs := slices.Clone(directory.RevokedPeerIds), slices.Clone(directory.RevokedInvitationIds)
	witnesses := s.listInstanceDirectories(ctx, directory)
	maps.DeleteFunc(witnesses, func(instanceID uint64, _ *wire.Directory) bool {
		return !slices.Contains(backup.witnessInstanceIDs, instanceID)
	})
	if len(witnesses) > 0 {
		if answers, failures := s.listGatewayDirectories(ctx, directory.GatewayAddresses, statusTimeout); len(failures) == 0 {
			applyReadmissions(directory, slices.Collect(maps.Values(witnesses)), answers)
		}
	}
	s.logExpulsions("peer_id", peerIDs, directory.RevokedPeerIds)
	s.logExpulsions("invitation_id", invitationIDs, directory.RevokedInvitationIds)
}

// logExpulsions logs each of backupIDs under key, and whether it is among remainingIDs.
func (s *Session) logExpulsions(key string, backupIDs, remainingIDs []uint64) {
	for _, id := range backupIDs {
		message := "the gateways show a readmission after the backup; if it was revoked again, run holdfast revoke again"
		if slices.Contains(remainingIDs, id) {
			message = "the backup's expulsion stays; if it was undone after the backup, run holdfast readmit again"
		}
		s.logger.Warn(message, key, fmt.Sprintf("%016x", id))
	}
}

func applyReadmissions(directory *wire.Directory, witnesses, answers []*wire.Directory) {
	var peerIDs, invitationIDs []uint64
	for _, answer := range slices.Concat(witnesses, answers) {
		peerIDs, invitationIDs = append(peerIDs, answer.RevokedPeerIds...), append(invitationIDs, answer.RevokedInvitationIds...)
	}
	for _, witness := range witnesses {
		directory.RevokedPeerIds = slices.DeleteFunc(directory.RevokedPeerIds, func(id uint64) bool {
			return witness.PeerReadmissionCounts[id] > directory.PeerReadmissionCounts[id] && !slices.Contains(peerIDs, id)
		})
		directory.RevokedInvitationIds = slices.DeleteFunc(directory.RevokedInvitationIds, func(id uint64) bool {
			return witness.InvitationReadmissionCounts[id] > directory.InvitationReadmissionCounts[id] && !slices.Contains(invitationIDs, id)
		})
		// A readmitted invitation must stay closed, even if the witness fails to answer the next query.
		merged := directory.MergeRevocations(&wire.Directory{
			CatalogVersion: witness.CatalogVersion, ClosedInvitationIds: witness.ClosedInvitationIds,
			PeerReadmissionCounts: witness.PeerReadmissionCounts, InvitationReadmissionCounts: witness.InvitationReadmissionCounts,
		})
		directory.ClosedInvitationIds = merged.ClosedInvitationIds
		directory.PeerReadmissionCounts, directory.InvitationReadmissionCounts = merged.PeerReadmissionCounts, merged.InvitationReadmissionCounts
	}
}
