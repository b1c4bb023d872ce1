package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/identity"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

func commitRevocation(ctx context.Context, run *operatorRun, request *wire.UpdateDirectoryRequest, field, value string) error {
	if _, err := run.UpdateDirectory(ctx, request); err != nil {
		return err
	}
	return cliutil.PrintResult(run.command, map[string]string{field: value}, "revoked "+value+"\n")
}

func newRevokeCommand() *cobra.Command {
	return newParentCommand("revoke", "Revoke a peer or an invitation",
		newOperatorCommand(&cobra.Command{Use: "peer {NAME | ID}", Short: "Disconnect a peer for good", Args: cobra.ExactArgs(1)}, revokePeer),
		newOperatorCommand(&cobra.Command{
			Use: "invitation {INVITATION | ID}", Short: "Refuse an invitation, and disconnect every peer that joined with it", Args: cobra.ExactArgs(1),
		}, revokeInvitation))
}

func revokePeer(ctx context.Context, run *operatorRun) error {
	nameOrID := strings.TrimSpace(run.arguments[0])
	peers, err := run.FindPeers(ctx, nameOrID)
	if err != nil {
		return err
	}
	peerIDs := make([]string, len(peers))
	for index, peer := range peers {
		peerIDs[index] = fmt.Sprintf("%016x", peer.PeerId)
		// A peer can declare another's ID as its name, and must not hide it that way.
		if strings.EqualFold(peerIDs[index], nameOrID) {
			peers, peerIDs = peers[index:index+1], peerIDs[index:index+1]
			break
		}
	}
	switch {
	case len(peers) == 0 || nameOrID == "":
		return link.Errorf(link.CodeNotFound, "no peer has the name or ID %q", nameOrID)
	case len(peers) > 1:
		return link.Errorf(link.CodeConflict, "the peers %v all have the name %q; pass an ID", peerIDs, nameOrID)
	}
	return commitRevocation(ctx, run, &wire.UpdateDirectoryRequest{RevokePeerId: peers[0].PeerId}, "peer_id", peerIDs[0])
}

func revokeInvitation(ctx context.Context, run *operatorRun) error {
	text := strings.TrimSpace(run.arguments[0])
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 || id == 0 {
		invitation, err := identity.ParseInvitation(text)
		if err != nil {
			return cliutil.UsageErrorf("expected an invitation, or its invitation_id of 16 hexadecimal digits: %w", err)
		}
		id = invitation.ID
	}
	return commitRevocation(ctx, run, &wire.UpdateDirectoryRequest{RevokeInvitationId: id}, "invitation_id", fmt.Sprintf("%016x", id))
}
