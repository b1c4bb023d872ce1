package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newResumeCommand() *cobra.Command {
	var resumesAll bool
	command := newOperatorCommand(&cobra.Command{
		Use:   "resume {ACCESS_KEY... | --all}",
		Short: "Make credentials valid again that restore --accept-loss suspended",
		Long:  "The lost changes may include revocations. Revoke those credentials again, and resume the others.",
		Args:  cobra.ArbitraryArgs,
	}, func(ctx context.Context, run *operatorRun) error {
		if resumesAll == (len(run.arguments) > 0) {
			return cliutil.UsageErrorf("expected either access keys or --all")
		}
		directory, err := run.GetCurrentDirectory(ctx)
		if err != nil {
			return err
		}
		accessKeys, err := selectResumedKeys(directory, run.arguments)
		if err != nil {
			return err
		}
		if directory, err = run.UpdateDirectory(ctx, &wire.UpdateDirectoryRequest{ResumeAccessKeys: accessKeys}); err != nil {
			return err
		}
		if pending := run.WaitForGateways(ctx, directory); len(pending) > 0 {
			run.command.PrintErrf("the gateways %v have not confirmed the change, and may refuse the credentials until they reach a coordinator\n", pending)
		}
		return cliutil.PrintResult(run.command, map[string]any{"resumed": accessKeys}, fmt.Sprintf("resumed %d credentials\n", len(accessKeys)))
	})
	command.Flags().BoolVar(&resumesAll, "all", false, "resume every suspended credential")
	return command
}

// selectResumedKeys returns the access keys of arguments, which may be tokens, or without arguments all suspended ones.
func selectResumedKeys(directory *wire.Directory, arguments []string) ([]string, error) {
	accessKeys, known := []string{}, slices.Concat(directory.SuspendedCredentials, directory.Credentials)
	if len(arguments) == 0 {
		for _, credential := range directory.SuspendedCredentials {
			accessKeys = append(accessKeys, credential.AccessKey)
		}
	}
	for _, argument := range arguments {
		accessKey, _, _ := strings.Cut(strings.TrimSpace(argument), ".")
		index := slices.IndexFunc(known, func(credential *wire.Credential) bool { return strings.EqualFold(credential.AccessKey, accessKey) })
		if index < 0 {
			return nil, link.Errorf(link.CodeNotFound, "no credential has access key %q; see holdfast credentials list", accessKey)
		}
		accessKeys = append(accessKeys, known[index].AccessKey)
	}
	return accessKeys, nil
}
