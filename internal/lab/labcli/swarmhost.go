package labcli

import (
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/swarm"
)

func newSwarmHostCommand() *cobra.Command {
	return &cobra.Command{
		Use:    swarm.HostCommandName + " SOURCE_ADDRESS",
		Short:  "Run the peers that a replay with --peers-per-process assigns to this process",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			address, err := netip.ParseAddr(arguments[0])
			if err != nil {
				return cliutil.WithExitCode(cliutil.ExitUsage, err)
			}
			return swarm.Serve(address)
		},
	}
}
