package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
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
	maxCredentialScopes    = 100
)

var roles = map[string]wire.CredentialLimits_Access{
	"audit": wire.CredentialLimits_ACCESS_AUDIT, "backup": wire.CredentialLimits_ACCESS_BACKUP, "invite": wire.CredentialLimits_ACCESS_INVITE,
}

type credentialFlags struct {
	isReadOnly, isAppendOnly, isWriteOnly, allowsPurge bool
	role                                               string
	buckets, prefixes                                  []string
	lifetime                                           time.Duration
}

func newCredentialsCommand() *cobra.Command {
	f := &credentialFlags{}
	create := newOperatorCommand(&cobra.Command{
		Use:   "create NAME",
		Short: "Create a credential, and print its token and S3 keys",
		Example: `  holdfast credentials create --cluster-file cluster-file.json smith --write-only --prefix donations/smith/ --lifetime 14d
  holdfast credentials create --cluster-file cluster-file.json nightly --role backup`,
		Args: cobra.ExactArgs(1),
	}, f.createCredential)
	flags := create.Flags()
	flags.BoolVar(&f.isReadOnly, "read-only", false, "allow only reads")
	flags.BoolVar(&f.isAppendOnly, "append-only", false, "allow reads and uploads, but no delete, overwrite or rename")
	flags.BoolVar(&f.isWriteOnly, "write-only", false, "allow only uploads of new names")
	flags.BoolVar(&f.allowsPurge, "allow-purge", false, "also allow ending retained versions early and, without --bucket or --prefix, takedowns; neither can be undone")
	flags.StringVar(&f.role, "role", "", "allow one job instead of content: audit (fsck, status, listings), backup or invite")
	flags.StringSliceVar(&f.buckets, "bucket", nil, "allow only names in this bucket; may be repeated (default: the whole cluster)")
	flags.StringArrayVar(&f.prefixes, "prefix", nil, "allow only names under `BUCKET/PREFIX`; may be repeated, and adds to --bucket")
	flags.Var((*cliutil.Duration)(&f.lifetime), "lifetime", "how long the credential is valid (default: until it is revoked)")
	create.MarkFlagsMutuallyExclusive("read-only", "append-only", "write-only", "allow-purge", "role")
	create.MarkFlagsMutuallyExclusive("role", "bucket")
	create.MarkFlagsMutuallyExclusive("role", "prefix")
	return newParentCommand("credentials", "Create, list, revoke and resume clients' credentials", create, newResumeCommand(),
		newOperatorCommand(&cobra.Command{Use: "list", Short: "List the credentials, without their secrets"}, listCredentials),
		newOperatorCommand(&cobra.Command{Use: "revoke ACCESS_KEY", Short: "Revoke a token and its S3 keys", Args: cobra.ExactArgs(1)}, revokeCredential))
}

// parseLimits refuses an empty value, as from an unset shell variable, which must not stand for no limit.
func (f *credentialFlags) parseLimits(isSet func(flag string) bool) (*wire.CredentialLimits, error) {
	limits := &wire.CredentialLimits{Access: wire.CredentialLimits_ACCESS_READ_WRITE}
	switch roleAccess, isRole := roles[strings.ToLower(f.role)]; {
	case len(f.buckets)+len(f.prefixes) > maxCredentialScopes || (len(f.buckets) == 0 && isSet("bucket")):
		return nil, fmt.Errorf("--bucket and --prefix have %d values; expected 1 to %d", len(f.buckets)+len(f.prefixes), maxCredentialScopes)
	case isSet("lifetime") && f.lifetime <= 0:
		return nil, fmt.Errorf("--lifetime is %v; expected more than 0", f.lifetime)
	case isSet("role") && !isRole:
		return nil, fmt.Errorf("--role is %.40q; expected audit, backup or invite", f.role)
	case isRole:
		limits.Access = roleAccess
	case f.isReadOnly:
		limits.Access = wire.CredentialLimits_ACCESS_READ_ONLY
	case f.isAppendOnly:
		limits.Access = wire.CredentialLimits_ACCESS_APPEND_ONLY
	case f.isWriteOnly:
		limits.Access = wire.CredentialLimits_ACCESS_WRITE_ONLY
	}
	if f.lifetime > 0 {
		limits.ExpiresMs = time.Now().Add(f.lifetime).UnixMilli()
	}
	for _, argument := range f.buckets {
		if err := names.ValidateBucket(trimBucket(argument)); err != nil {
			return nil, fmt.Errorf("--bucket: %w", err)
		}
		limits.Buckets = append(limits.Buckets, trimBucket(argument))
	}
	for _, argument := range f.prefixes {
		prefix, err := parseDestination(argument)
		if err != nil || prefix.Key == "" || strings.Contains(prefix.Key, "*") {
			return nil, fmt.Errorf("--prefix is %.200q; expected BUCKET/PREFIX without wildcards, or --bucket for a whole bucket", argument)
		}
		limits.Prefixes = append(limits.Prefixes, makePrefix(prefix).String())
	}
	return limits, nil
}

func (f *credentialFlags) createCredential(ctx context.Context, run *operatorRun) error {
	name := run.arguments[0]
	if name == "" || len(name) > maxCredentialNameBytes || !utf8.ValidString(name) {
		return cliutil.UsageErrorf("NAME is %.40q; expected 1 to %d bytes of UTF-8", name, maxCredentialNameBytes)
	}
	limits, err := f.parseLimits(run.command.Flags().Changed)
	if err != nil {
		return cliutil.WithExitCode(cliutil.ExitUsage, err)
	}
	credential := auth.NewEntry(name, limits)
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
	access, limits := auth.GetAccess(credential), credential.Limits
	described := map[string]any{
		"access_key": credential.AccessKey, "name": credential.Name, "access": auth.FormatAccess(access),
		"buckets": append([]string{}, limits.GetBuckets()...), "prefixes": append([]string{}, limits.GetPrefixes()...),
		"read_only": access == wire.CredentialLimits_ACCESS_READ_ONLY, "append_only": access == wire.CredentialLimits_ACCESS_APPEND_ONLY,
		"allow_purge": auth.AllowsPurge(credential), "expired": isExpired(credential),
	}
	for field, unixMs := range map[string]int64{"created_at": credential.CreatedMs, "expires_at": limits.GetExpiresMs()} {
		if unixMs != 0 {
			described[field] = time.UnixMilli(unixMs).UTC()
		}
	}
	return described
}

func isExpired(credential *wire.Credential) bool {
	return credential.Limits.GetExpiresMs() != 0 && credential.Limits.ExpiresMs <= time.Now().UnixMilli()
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
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ACCESS KEY\tACCESS\tNAME\tSTATE\tCREATED\tEXPIRES\tLIMITED TO")
	for index, credential := range slices.Concat(directory.Credentials, directory.SuspendedCredentials) {
		rows = append(rows, describeCredential(credential))
		rows[index]["suspended"] = index >= len(directory.Credentials)
		fmt.Fprintln(table, formatCredential(credential, index >= len(directory.Credentials)))
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return cliutil.PrintResult(run.command, map[string]any{"credentials": rows}, text.String())
}

// formatCredential returns a row of tab-separated cells.
func formatCredential(credential *wire.Credential, isSuspended bool) string {
	formatTime := func(unixMs int64) string {
		if unixMs == 0 {
			return "-"
		}
		return formatLocalTime(time.UnixMilli(unixMs))
	}
	access, state, limits := auth.FormatAccess(auth.GetAccess(credential)), "valid", credential.Limits
	if auth.AllowsPurge(credential) {
		access += ", purge"
	}
	if isExpired(credential) {
		state = "expired"
	} else if isSuspended {
		state = "suspended"
	}
	scopes := cmp.Or(strings.Join(slices.Concat(limits.GetBuckets(), limits.GetPrefixes()), ", "), "-")
	return fmt.Sprintf("%s\t%s\t%q\t%s\t%s\t%s\t%s", credential.AccessKey, access, credential.Name, state,
		formatTime(credential.CreatedMs), formatTime(limits.GetExpiresMs()), cliutil.EscapeText(scopes))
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
