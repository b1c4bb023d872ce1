package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	maxCredentialNameBytes = 128
	maxCredentialBuckets   = 100
)

var accessLabels = map[wire.CredentialLimits_Access]string{
	wire.CredentialLimits_ACCESS_READ_ONLY: "read-only", wire.CredentialLimits_ACCESS_APPEND_ONLY: "append-only",
	wire.CredentialLimits_ACCESS_READ_WRITE: "read-write",
}

type credentialFlags struct {
	isReadOnly, isAppendOnly, allowsPurge bool
	buckets                               []string
}

func newCredentialsCommand() *cobra.Command {
	f := &credentialFlags{}
	create := newOperatorCommand(&cobra.Command{Use: "create NAME", Short: "Create a credential, and print its token and S3 keys", Args: cobra.ExactArgs(1)},
		f.createCredential)
	create.Flags().BoolVar(&f.isReadOnly, "read-only", false, "allow only reads")
	create.Flags().BoolVar(&f.isAppendOnly, "append-only", false, "allow reads and uploads, but no delete, overwrite or rename")
	create.Flags().BoolVar(&f.allowsPurge, "allow-purge", false, "also allow ending retained versions early, which cannot be undone")
	create.Flags().StringSliceVar(&f.buckets, "bucket", nil, "allow only names in this bucket; may be repeated (default: the whole cluster)")
	return newParentCommand("credentials", "Create, list, revoke and resume clients' credentials", create, newResumeCommand(),
		newOperatorCommand(&cobra.Command{Use: "list", Short: "List the credentials, without their secrets"}, listCredentials),
		newOperatorCommand(&cobra.Command{Use: "revoke ACCESS_KEY", Short: "Revoke a token and its S3 keys", Args: cobra.ExactArgs(1)}, revokeCredential))
}

func (f *credentialFlags) createCredential(ctx context.Context, run *operatorRun) error {
	name, access := run.arguments[0], wire.CredentialLimits_ACCESS_READ_WRITE
	switch {
	case name == "" || len(name) > maxCredentialNameBytes || !utf8.ValidString(name):
		return cliutil.UsageErrorf("NAME is %.40q; expected 1 to %d bytes of UTF-8", name, maxCredentialNameBytes)
	// An empty --bucket, as from an unset shell variable, must not stand for the whole cluster.
	case len(f.buckets) > maxCredentialBuckets || (len(f.buckets) == 0 && run.command.Flags().Changed("bucket")):
		return cliutil.UsageErrorf("--bucket names %d buckets; expected 1 to %d", len(f.buckets), maxCredentialBuckets)
	case f.isReadOnly && f.isAppendOnly, f.allowsPurge && (f.isReadOnly || f.isAppendOnly):
		return cliutil.UsageErrorf("pass only one of --read-only, --append-only and --allow-purge")
	case f.isReadOnly:
		access = wire.CredentialLimits_ACCESS_READ_ONLY
	case f.isAppendOnly:
		access = wire.CredentialLimits_ACCESS_APPEND_ONLY
	}
	for index, argument := range f.buckets {
		f.buckets[index] = trimBucket(argument)
		if err := names.ValidateBucket(f.buckets[index]); err != nil {
			return cliutil.UsageErrorf("--bucket: %w", err)
		}
	}
	credential := auth.NewEntry(name, access, f.buckets)
	credential.AllowsPurge = &f.allowsPurge
	directory, err := run.UpdateDirectory(ctx, &wire.UpdateDirectoryRequest{AddCredential: credential})
	if err != nil {
		return err
	}
	// A failure would make a script create a second credential.
	if pending := run.WaitForGateways(ctx, directory); len(pending) > 0 {
		run.command.PrintErrf("the gateways %v have not confirmed the credential, and may refuse it until they reach another server\n", pending)
	}
	result, text := describeSecrets(run, credential)
	return cliutil.PrintResult(run.command, result, text)
}

func describeCredential(credential *wire.Credential) map[string]any {
	access := auth.GetAccess(credential)
	return map[string]any{
		"access_key": credential.AccessKey, "name": credential.Name, "buckets": append([]string{}, credential.Limits.GetBuckets()...),
		"read_only": access == wire.CredentialLimits_ACCESS_READ_ONLY, "append_only": access == wire.CredentialLimits_ACCESS_APPEND_ONLY,
		"allow_purge": auth.AllowsPurge(credential),
	}
}

// describeSecrets returns a credential with its token and S3 keys, for --json and as text.
func describeSecrets(run *operatorRun, credential *wire.Credential) (result map[string]any, text string) {
	result, derived := describeCredential(credential), auth.DeriveCredential(run.Authority, credential)
	result["token"], result["secret_key"] = derived.GetToken(), derived.SecretKey
	return result, fmt.Sprintf("token:          %s\nS3 access key:  %s\nS3 secret key:  %s\n", result["token"], credential.AccessKey, result["secret_key"])
}

func listCredentials(ctx context.Context, run *operatorRun) error {
	directory, err := run.GetCurrentDirectory(ctx)
	if err != nil {
		return err
	}
	rows := []map[string]any{}
	var text strings.Builder
	for index, credential := range slices.Concat(directory.Credentials, directory.SuspendedCredentials) {
		scope := "all buckets"
		if buckets := credential.Limits.GetBuckets(); len(buckets) > 0 {
			scope = strings.Join(buckets, ",")
		}
		isSuspended := index >= len(directory.Credentials)
		if isSuspended {
			scope += "  suspended"
		}
		rows = append(rows, describeCredential(credential))
		rows[index]["suspended"] = isSuspended
		access := accessLabels[auth.GetAccess(credential)]
		if auth.AllowsPurge(credential) {
			access += ", purge"
		}
		fmt.Fprintf(&text, "%s  %-17s  %-20q  %s\n", credential.AccessKey, access, credential.Name, scope)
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
	knownKeys := slices.Clone(directory.RevokedAccessKeys)
	for _, credential := range slices.Concat(directory.Credentials, directory.SuspendedCredentials) {
		knownKeys = append(knownKeys, credential.AccessKey)
	}
	index := slices.IndexFunc(knownKeys, func(known string) bool { return strings.EqualFold(known, accessKey) })
	if index < 0 {
		return link.Errorf(link.CodeNotFound, "no credential has access key %q; see holdfast credentials list", accessKey)
	}
	accessKey = knownKeys[index]
	if err := run.RevokeCredential(ctx, accessKey); err != nil {
		return err
	}
	return cliutil.PrintResult(run.command, map[string]string{"access_key": accessKey}, "revoked "+accessKey+"\n")
}
