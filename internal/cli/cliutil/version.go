package cliutil

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/base/buildinfo"
)

// NewVersionCommand returns the command that identifies the build. An update relies on its JSON output.
func NewVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version, platform := buildinfo.GetVersion(), runtime.GOOS+"/"+runtime.GOARCH
			return PrintResult(command,
				map[string]any{"version": version, "go_version": runtime.Version(), "platform": platform, "update_keys": buildinfo.ListUpdateKeys()},
				fmt.Sprintf("holdfast %s %s %s\n", version, runtime.Version(), platform))
		},
	}
}
