package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/invitations"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	peerUsage       = "peer {NAME | ID}"
	invitationUsage = "invitation {INVITATION | ID}"
	confirmAdvice   = "nothing was changed; pass --confirm to proceed"
)

func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// commitRevocation succeeds only once every gateway enforces the revocation. remark follows the ID in the text.
func commitRevocation(ctx context.Context, run *operatorRun, request *wire.UpdateDirectoryRequest, field, value, remark string) error {
	directory, err := run.UpdateDirectory(ctx, request)
	if err != nil {
		return err
	}
	if pending := run.WaitForGateways(ctx, directory); len(pending) > 0 {
		return link.Errorf(link.CodeUnavailable, "%s is revoked, but the gateways %v have not confirmed that, and enforce it only once they reach another server; "+
			"repeat the command once they are back, or after holdfast gateways remove", value, pending)
	}
	return cliutil.PrintResult(run.command, map[string]string{field: value}, "revoked "+value+remark+"\n")
}

type revokeFlags struct{ expelsPeers, isConfirmed bool }

func newRevokeCommand() *cobra.Command {
	f := &revokeFlags{}
	peer := newOperatorCommand(&cobra.Command{Use: peerUsage, Short: "Expel a peer", Args: cobra.ExactArgs(1)}, f.revokePeer)
	peer.Flags().BoolVar(&f.isConfirmed, "confirm", false, "proceed although files may have no other reachable copy, or no known peer has the ID")
	invitation := newOperatorCommand(&cobra.Command{
		Use: invitationUsage, Short: "Stop new peers from joining with an invitation", Args: cobra.ExactArgs(1),
	}, f.revokeInvitation)
	invitation.Flags().BoolVar(&f.expelsPeers, "expel-peers", false, "also expel every peer that joined with it; without --confirm, only show the effect")
	invitation.Flags().BoolVar(&f.isConfirmed, "confirm", false, "proceed with --expel-peers, or although no invitation on record has the ID")
	return newParentCommand("revoke", "Revoke a peer or an invitation", peer, invitation)
}

func (f *revokeFlags) revokePeer(ctx context.Context, run *operatorRun) error {
	id, err := findPeerID(ctx, run)
	// A restore forgets the peers that joined after its backup, but their certificates stay valid.
	if parsedID, isID := parseID(run.arguments[0]); isID && link.GetCode(err) == link.CodeNotFound {
		if !f.isConfirmed {
			return fmt.Errorf("%w; pass --confirm to revoke that ID all the same", err)
		}
		id, err = parsedID, nil
	}
	if err != nil {
		return err
	}
	request := &wire.UpdateDirectoryRequest{RevokePeerId: id}
	for {
		if !f.isConfirmed {
			if request.ExpectedVersion, err = checkExpulsion(ctx, run, id); err != nil {
				return err
			}
		}
		if err := commitRevocation(ctx, run, request, "peer_id", formatID(id), ""); link.GetCode(err) != link.CodeAborted {
			return err
		}
	}
}

// checkExpulsion returns the version of the directory at which expelling a peer makes no file unreachable. Another
// expulsion changes that version.
func checkExpulsion(ctx context.Context, run *operatorRun, peerID uint64) (version uint64, err error) {
	directory, err := run.GetCurrentDirectory(ctx)
	if err != nil || slices.Contains(directory.RevokedPeerIds, peerID) {
		return directory.GetVersion(), err
	}
	fileCount, err := run.CountDependentFiles(ctx, []uint64{peerID})
	if err != nil {
		return 0, fmt.Errorf("%w; %s", err, confirmAdvice)
	}
	if fileCount > 0 {
		return 0, link.Errorf(link.CodeConflict, "%d files on peer %016x have no other reachable copy; %s", fileCount, peerID, confirmAdvice)
	}
	return directory.Version, nil
}

func (f *revokeFlags) revokeInvitation(ctx context.Context, run *operatorRun) error {
	id, err := parseInvitationID(run.arguments[0])
	if _, isID := parseID(run.arguments[0]); isID {
		err = f.checkInvitationID(ctx, run, id)
	}
	switch {
	case err != nil:
		return err
	case f.expelsPeers && f.isConfirmed:
		return commitRevocation(ctx, run, &wire.UpdateDirectoryRequest{RevokeInvitationId: id}, "invitation_id", formatID(id), "")
	case f.expelsPeers:
		return fmt.Errorf("%w; %s", describeExpulsion(ctx, run, id), confirmAdvice)
	}
	return commitRevocation(ctx, run, &wire.UpdateDirectoryRequest{CloseInvitationId: id}, "invitation_id", formatID(id),
		"; the peers that joined with it stay, unless you pass --expel-peers")
}

// checkInvitationID finds a mistyped ID. An invitation's text has a checksum instead. Earlier releases and an accepted loss
// leave valid invitations without a record, so --confirm overrides the refusal.
func (f *revokeFlags) checkInvitationID(ctx context.Context, run *operatorRun, id uint64) error {
	summaries, err := run.ListInvitations(ctx)
	if err != nil || slices.ContainsFunc(summaries, func(summary invitations.Summary) bool { return summary.ID == formatID(id) }) {
		return err
	}
	if !f.isConfirmed {
		return link.Errorf(link.CodeNotFound, "no invitation on record has the ID %016x; see holdfast invitations list, or pass --confirm to revoke that ID all the same", id)
	}
	run.command.PrintErrf("warning: no invitation on record has the ID %016x\n", id)
	return nil
}

// describeExpulsion returns an error that states the effect of expelling an invitation's peers, or why that is unknown.
func describeExpulsion(ctx context.Context, run *operatorRun, invitationID uint64) error {
	peerIDs, err := run.ListInvitedPeers(ctx, invitationID)
	if err != nil {
		return err
	}
	fileCount, err := run.CountDependentFiles(ctx, peerIDs)
	if err != nil {
		return err
	}
	return link.Errorf(link.CodeConflict,
		"this would expel %d online peers, and leave %d files without a reachable copy; offline peers of invitation %016x are expelled too, and are not counted",
		len(peerIDs), fileCount, invitationID)
}

func newReadmitCommand() *cobra.Command {
	return newParentCommand("readmit", "Let expelled peers connect again",
		newOperatorCommand(&cobra.Command{Use: peerUsage, Short: "Undo 'revoke peer'", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, run *operatorRun) error {
				id, err := findPeerID(ctx, run)
				if parsedID, isID := parseID(run.arguments[0]); isID && link.GetCode(err) == link.CodeNotFound {
					id, err = parsedID, nil
				}
				if err != nil {
					return err
				}
				return commitReadmission(ctx, run, &wire.UpdateDirectoryRequest{ReadmitPeerId: id}, "peer_id", id)
			}),
		newOperatorCommand(&cobra.Command{Use: invitationUsage, Short: "Readmit an invitation's peers; it still admits no new ones", Args: cobra.ExactArgs(1)},
			func(ctx context.Context, run *operatorRun) error {
				id, err := parseInvitationID(run.arguments[0])
				if err != nil {
					return err
				}
				return commitReadmission(ctx, run, &wire.UpdateDirectoryRequest{ReadmitInvitationId: id}, "invitation_id", id)
			}))
}

func commitReadmission(ctx context.Context, run *operatorRun, request *wire.UpdateDirectoryRequest, field string, id uint64) error {
	directory, err := run.GetCurrentDirectory(ctx)
	if err != nil {
		return err
	}
	if !slices.Contains(directory.RevokedPeerIds, request.ReadmitPeerId) && !slices.Contains(directory.RevokedInvitationIds, request.ReadmitInvitationId) {
		return link.Errorf(link.CodeNotFound, "no expulsion names %s %016x", field, id)
	}
	if _, err := run.UpdateDirectory(ctx, request); err != nil {
		return err
	}
	return cliutil.PrintResult(run.command, map[string]string{field: formatID(id)},
		"readmitted "+formatID(id)+"; a peer that does not run as a service must be started again\n")
}

// findPeerID returns the ID of the peer that the command's argument names.
func findPeerID(ctx context.Context, run *operatorRun) (uint64, error) {
	nameOrID := strings.TrimSpace(run.arguments[0])
	peers, err := run.FindPeers(ctx, nameOrID)
	if err != nil {
		return 0, err
	}
	peerIDs := make([]string, len(peers))
	for index, peer := range peers {
		// A peer can declare another's ID as its name, and must not hide it that way.
		if peerIDs[index] = formatID(peer.PeerId); strings.EqualFold(peerIDs[index], nameOrID) {
			return peer.PeerId, nil
		}
	}
	switch {
	case len(peers) == 0 || nameOrID == "":
		return 0, link.Errorf(link.CodeNotFound, "no peer has the name or ID %q", nameOrID)
	case len(peers) > 1:
		return 0, link.Errorf(link.CodeConflict, "the peers %v all have the name %q; pass an ID", peerIDs, nameOrID)
	}
	return peers[0].PeerId, nil
}

// parseID is the inverse of formatID.
func parseID(text string) (id uint64, isID bool) {
	text = strings.TrimSpace(text)
	id, err := strconv.ParseUint(text, 16, 64)
	return id, err == nil && len(text) == 16 && id != 0
}

func parseInvitationID(text string) (uint64, error) {
	text = strings.TrimSpace(text)
	if id, isID := parseID(text); isID {
		return id, nil
	}
	invitation, err := identity.ParseInvitation(text)
	if err != nil {
		return 0, cliutil.UsageErrorf("expected an invitation, or its invitation_id of 16 hexadecimal digits: %w", err)
	}
	return invitation.ID, nil
}
