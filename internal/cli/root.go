// Package cli defines the commands of the holdfast program, one file per command family.
//
// A command prints its result to standard output and progress to standard error. docs/cli.md is the reference.
package cli

import (
	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/base/buildinfo"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/peercli"
)

// NewRootCommand returns the holdfast command, to be run by cliutil.Execute.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "holdfast",
		Short: "Store an archive on volunteers' computers",
		Long: `Holdfast stores files on computers that come and go.

To try it on one machine:
  holdfast cluster up --directory trial &
  holdfast put --cluster trial/cluster.json FILE

Exit codes: 0 success, 1 failure, 2 usage, 3 not found, 4 unavailable, 5 denied,
6 conflict, 7 hash mismatch, 8 degraded, 9 unreadable, 130 interrupted.`,
		Version: buildinfo.GetVersion(),
	}
	cliutil.AddJSONFlag(root)
	addGroup(root, "Client commands:", newPutCommand(), newGetCommand(), newListCommand(), newStatCommand(), newLinkCommand(),
		newCopyCommand(), newMoveCommand(), newRemoveCommand(), newVersionsCommand(), newUndeleteCommand(), newTakedownCommand(), newUsageCommand(),
		newFindCommand(), newChangesCommand(), newVerifyCommand(), newBucketCommand(), newStatusCommand())
	addGroup(root, "Operator commands:", newClusterCommand(), newInitCommand(), newInviteCommand())
	addGroup(root, "Administration commands:", newAdministrationCommands()...)
	addGroup(root, "Roles:", newCoordinatorCommand(), newGatewayCommand(), newLogStoreCommand(), peercli.NewCommand())
	root.AddCommand(cliutil.NewVersionCommand())
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
