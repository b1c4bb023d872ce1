package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/identity"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const maxCredentialNameBytes = 128

func newCredentialsCommand() *cobra.Command {
	credential := &wire.Credential{}
	create := newOperatorCommand(&cobra.Command{Use: "create NAME", Short: "Create a credential, and print its token and S3 keys", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, run *operatorRun) error {
			credential.Name, credential.AccessKey = run.arguments[0], identity.NewAccessKey()
			if length := len(credential.Name); length == 0 || length > maxCredentialNameBytes || !utf8.ValidString(credential.Name) {
				return cliutil.UsageErrorf("NAME is %.40q; expected 1 to %d bytes of UTF-8", credential.Name, maxCredentialNameBytes)
			}
			if _, err := run.UpdateDirectory(ctx, &wire.UpdateDirectoryRequest{AddCredential: credential}); err != nil {
				return err
			}
			return printCredential(run, credential)
		})
	create.Flags().BoolVar(&credential.ReadOnly, "read-only", false, "allow only reads")
	return newParentCommand("credentials", "Create, list and revoke clients' credentials", create,
		newOperatorCommand(&cobra.Command{Use: "list", Short: "List the credentials, without their secrets"}, listCredentials),
		newOperatorCommand(&cobra.Command{Use: "revoke ACCESS_KEY", Short: "Revoke a token and its S3 keys", Args: cobra.ExactArgs(1)}, revokeCredential))
}

func describeCredential(credential *wire.Credential) map[string]any {
	return map[string]any{"access_key": credential.AccessKey, "name": credential.Name, "read_only": credential.ReadOnly}
}

func printCredential(run *operatorRun, credential *wire.Credential) error {
	result := describeCredential(credential)
	result["token"], result["secret_key"] = run.Authority.DeriveToken(credential.AccessKey), run.Authority.DeriveSecretKey(credential.AccessKey)
	return cliutil.PrintResult(run.command, result,
		fmt.Sprintf("token:          %s\nS3 access key:  %s\nS3 secret key:  %s\n", result["token"], credential.AccessKey, result["secret_key"]))
}

func listCredentials(ctx context.Context, run *operatorRun) error {
	directory, err := run.GetCurrentDirectory(ctx)
	if err != nil {
		return err
	}
	rows := []map[string]any{}
	var text strings.Builder
	for _, credential := range directory.Credentials {
		access := "read-write"
		if credential.ReadOnly {
			access = "read-only"
		}
		rows = append(rows, describeCredential(credential))
		fmt.Fprintf(&text, "%s  %-10s  %q\n", credential.AccessKey, access, credential.Name)
	}
	return cliutil.PrintResult(run.command, map[string]any{"credentials": rows}, text.String())
}

func revokeCredential(ctx context.Context, run *operatorRun) error {
	directory, err := run.GetCurrentDirectory(ctx)
	if err != nil {
		return err
	}
	// A token starts with its access key, and its secret must not reach an error message.
	accessKey, _, _ := strings.Cut(strings.TrimSpace(run.arguments[0]), ".")
	index := slices.IndexFunc(directory.Credentials, func(credential *wire.Credential) bool { return strings.EqualFold(credential.AccessKey, accessKey) })
	if index < 0 {
		return link.Errorf(link.CodeNotFound, "no credential has access key %q; see holdfast credentials list", accessKey)
	}
	accessKey = directory.Credentials[index].AccessKey
	return commitRevocation(ctx, run, &wire.UpdateDirectoryRequest{RemoveAccessKey: accessKey}, "access_key", accessKey)
}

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
