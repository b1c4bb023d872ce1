package cli

import (
	"context"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const defaultOperatorTimeout = 30 * time.Second

var exitCodesByLinkCode = map[link.Code]cliutil.ExitCode{
	link.CodeInvalid: cliutil.ExitUsage, link.CodeNotFound: cliutil.ExitNotFound, link.CodeUnavailable: cliutil.ExitUnavailable,
	link.CodeDenied: cliutil.ExitDenied, link.CodeConflict: cliutil.ExitConflict, link.CodeCorrupt: cliutil.ExitCorrupt,
}

// operatorRun is one run of a command that uses the cluster file.
type operatorRun struct {
	*operator.Session
	command         *cobra.Command
	arguments       []string
	clusterFilePath string
}

// newOperatorCommand adds --cluster-file and --timeout to command, and makes it run action.
func newOperatorCommand(command *cobra.Command, action func(context.Context, *operatorRun) error) *cobra.Command {
	clusterFilePath := command.Flags().String("cluster-file", "", "the file that 'holdfast init' wrote")
	timeout := command.Flags().Duration("timeout", defaultOperatorTimeout, "how long to wait for each answer")
	cliutil.RequireFlags(command, "cluster-file")
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *timeout <= 0 {
			return cliutil.UsageErrorf("--timeout is %v; expected more than 0", *timeout)
		}
		clusterFile, err := identity.LoadClusterFile(*clusterFilePath)
		if err != nil {
			return err
		}
		session := operator.NewSession(clusterFile, *timeout, cliutil.NewLogger(command, slog.LevelInfo))
		defer session.Close()
		err = action(command.Context(), &operatorRun{session, command, arguments, *clusterFilePath})
		if err != nil && command.Context().Err() != nil {
			return cliutil.WithExitCode(cliutil.ExitInterrupted, err)
		}
		if code, ok := exitCodesByLinkCode[link.GetCode(err)]; ok && cliutil.GetExitCode(err) == cliutil.ExitFailure {
			return cliutil.WithExitCode(code, err)
		}
		return err
	}
	return command
}

// saveCoordinators writes the coordinators' addresses to the cluster file.
func (r *operatorRun) saveCoordinators(addresses []string) error {
	r.ClusterFile.CoordinatorAddresses, r.ClusterFile.Initialized = addresses, true
	return r.ClusterFile.Save(r.clusterFilePath)
}

func newParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary}
	command.AddCommand(children...)
	return command
}

// newAdministrationCommands returns the commands that change the directory or protect the catalog.
func newAdministrationCommands() []*cobra.Command {
	return []*cobra.Command{
		newCoordinatorsCommand(), newGatewaysCommand(), newLogStoresCommand(), newCredentialsCommand(), newRevokeCommand(), newReadmitCommand(),
		newBackupCommand(), newRestoreCommand(), newRecoverCommand(), newFsckCommand(), newSettingsCommand(), newInvitationsCommand(), newUpdatesCommand(),
	}
}
