package peercli

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/base/buildinfo"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/release"
)

// NewRootCommand returns the command of the program holdfast-peer, to be run by cliutil.Execute with ConvertArguments.
func NewRootCommand() *cobra.Command {
	root := newCommand(release.PeerProgramName)
	root.Use, root.Version = release.PeerProgramName, buildinfo.GetVersion()
	cliutil.AddJSONFlag(root)
	root.AddCommand(cliutil.NewVersionCommand())
	return root
}

// ConvertArguments applies DefaultToPage, and removes a leading "peer". Updates, login items and services pass that to either program.
func ConvertArguments(arguments []string) []string {
	if arguments = DefaultToPage(arguments); slices.Index(arguments, "peer") == 0 {
		return arguments[1:]
	}
	return arguments
}
