package cli

import (
	"context"
	"fmt"
	"slices"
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
