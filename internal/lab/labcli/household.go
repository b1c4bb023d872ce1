package labcli

import (
	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/household"
)

func newHouseholdCommand() *cobra.Command {
	options := household.NewDefaultOptions()
	command := &cobra.Command{
		Use:   "household",
		Short: "Measure how a peer shares emulated home links with the household",
		Long: `Runs every combination of the flags at once, each on its own emulated link. It needs Linux and /dev/net/tun.
Prints the peer's estimates and use of the uplink, the delay of the household's echoes and of the emulated queues, and latencies, in milliseconds.

Pacers:
  none      TCP alone
  manual    a fixed 90% of the link's rate
  adaptive  the peer's default

Scenarios:
  download                  one gateway reads without pause
  photos                    reads of 64 KiB to 1 MiB take half of the uplink
  mixed                     a download, and photos that take 30%
  household-upload          a download beside a TCP upload
  household-call            a download beside datagrams that take 40%
  recovery                  a download, from the end of a TCP upload
  faster-link, slower-link  a download, from a fivefold change of the uplink
  cancel                    a download, from its cancellation
  store                     photos, while a gateway fills the downlink`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.Float64SliceVar(&options.UplinkMbits, "uplinks", options.UplinkMbits, "uplinks in Mbit/s")
	flags.DurationSliceVar(&options.RoundTrips, "round-trips", options.RoundTrips, "round trips without queues")
	flags.Float64SliceVar(&options.LossRates, "loss-rates", options.LossRates, "probabilities that a segment is lost")
	flags.StringSliceVar(&options.Pacers, "pacers", options.Pacers, "pacers to compare")
	flags.StringSliceVar(&options.Scenarios, "scenarios", options.Scenarios, "scenarios to run")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "connections of each peer")
	flags.IntVar(&options.KernelBurstBytes, "tbf-burst", 0, "use the kernel's tbf queues, one hop from the peer, with buckets of this many bytes")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "measured time of each scenario")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the losses and the photos")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Validate(); err != nil {
			return cliutil.UsageErrorf("%v", err)
		}
		if err := homelink.Isolate(); err != nil {
			return err
		}
		report, err := household.Run(command.Context(), options)
		if err != nil {
			return err
		}
		return printReport(command, report)
	}
	return command
}
