package cli

import (
	"context"
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpapi"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
)

// openOperatorSession lets a gateway run the operator's jobs, whose package it does not import.
func openOperatorSession(clusterFile *identity.ClusterFile, logger *slog.Logger) httpapi.OperatorSession {
	return operator.NewSession(clusterFile, defaultOperatorTimeout, logger)
}

// newJobCommand is newOperatorCommand for a job that a gateway also runs, for a token with a role. Without --cluster-file,
// the command runs tokenAction.
func newJobCommand(command *cobra.Command, operatorAction func(context.Context, *operatorRun) error, tokenAction clientAction) *cobra.Command {
	runAsOperator, connection := newOperatorCommand(command, operatorAction).RunE, &connectionFlags{}
	flags := command.Flags()
	flags.Lookup("cluster-file").Usage = "the file that 'holdfast init' wrote (default: use a gateway and a token)"
	requireClusterFile := command.PreRunE
	command.PreRunE = nil
	flags.Lookup("timeout").Usage += " of a coordinator, with --cluster-file"
	connection.addFlags(flags)
	for _, name := range []string{"cluster", "gateway", "token"} {
		command.MarkFlagsMutuallyExclusive("cluster-file", name)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if flags.Changed("cluster-file") {
			if err := requireClusterFile(command, arguments); err != nil {
				return cliutil.WithExitCode(cliutil.ExitUsage, err)
			}
			return runAsOperator(command, arguments)
		}
		err := connection.runAction(command, arguments, tokenAction)
		if errors.Is(err, errNoCluster) {
			return cliutil.UsageErrorf("no cluster is given; pass --cluster-file, or else --gateway and a token with the job's role")
		}
		// The gateway has checked the flags' values.
		if response, ok := errors.AsType[*client.Error](err); ok && response.Code == "invalid_request" {
			return cliutil.WithExitCode(cliutil.ExitUsage, err)
		}
		return err
	}
	return command
}
