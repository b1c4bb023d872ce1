package labcli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/simulate"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newSimulateCommand() *cobra.Command {
	options := simulate.NewDefaultOptions()
	var (
		traceDirectory string
		peerCount      int
		includesHours  bool
	)
	command := &cobra.Command{
		Use:   "simulate --trace DIR",
		Short: "Simulate placement and repair on a churn trace",
		Long: `Runs the coordinator's policy code against a trace, with simulated uplinks, disks, uploads and reads. Equal
arguments give equal results. Policies other than holdfast run without the copy limit unless --spare is given.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&traceDirectory, "trace", "", "directory of the trace")
	flags.IntVar(&peerCount, "peers", 0, "resample the trace to this many peers, with shifts of whole days; 0 keeps it")
	flags.BoolVar(&includesHours, "hourly", false, "include the hourly series in the JSON report")
	flags.IntVar(&options.RooflineDay, "roofline-day", 0, "day of the trace whose hours, with --hourly, include the read rate that the uplinks can carry")
	flags.IntVar(&options.RooflineIntervalHours, "roofline-interval-hours", 0, "also measure that rate, and the late reads, once in this many hours")
	addSimulateFlags(flags, &options)
	addScenarioFlags(flags, &options.Scenario)
	cliutil.RequireFlags(command, "trace")

	command.RunE = func(command *cobra.Command, _ []string) error {
		const maxPeerCount = 1_000_000
		if peerCount < 0 || peerCount > maxPeerCount {
			return cliutil.UsageErrorf("peers is %d; expected 0 to %d", peerCount, maxPeerCount)
		}
		given, extraCount := options.Settings, options.MaxExtraDestinations
		if options.SelectPolicy(given.Name); flags.Changed("spare") {
			options.Settings.Spare = given.Spare
		}
		if flags.Changed("extra-destinations") {
			options.MaxExtraDestinations = extraCount
		}
		if flags.Changed("floor") {
			options.Settings.Floor = given.Floor
		}
		source, err := prepareSimulation(command, &options, traceDirectory)
		if err != nil {
			return err
		}
		if peerCount > 0 {
			source = source.Resample(peerCount, options.Seed)
		}
		report, err := simulate.Run(command.Context(), source, options)
		if err != nil {
			return err
		}
		if !includesHours {
			report.Hours = nil
		}
		return printReport(command, report)
	}
	return command
}

// prepareSimulation validates options, sets their logger, and loads the trace.
func prepareSimulation(command *cobra.Command, options *simulate.Options, traceDirectory string) (*trace.Trace, error) {
	if err := options.Validate(); err != nil {
		return nil, cliutil.WithExitCode(cliutil.ExitUsage, err)
	}
	options.Logger = newProgressLogger(command)
	return trace.Load(traceDirectory, options.Seed)
}

func addSimulateFlags(flags *pflag.FlagSet, options *simulate.Options) {
	flags.StringVar(&options.Settings.Name, "policy", options.Settings.Name, strings.Join(simulate.ListPolicies(), ", "))
	flags.DurationVar(&options.RepairDelay, "repair-delay", options.RepairDelay, "time below floor before the policy may repair a volume")
	addModelFlags(flags, options)
}

// addModelFlags adds the flags that apply to every policy.
func addModelFlags(flags *pflag.FlagSet, options *simulate.Options) {
	settings := &options.Settings
	flags.Func("target", fmt.Sprintf("`number` of copies written by an upload (default %d)", settings.Target), func(text string) error {
		target, err := strconv.ParseUint(text, 10, 16)
		if settings.Target = int(target); !flags.Changed("floor") {
			settings.Floor = int(wire.ChooseFloor(uint32(target)))
		}
		return err
	})
	flags.IntVar(&settings.Spare, "spare", settings.Spare, "copies that repair may add beyond the target")
	flags.IntVar(&settings.Floor, "floor", settings.Floor, "reachable copies below which repair may start; it follows --target")
	flags.DurationVar(&settings.DepartureTimeout, "departure-timeout", settings.DepartureTimeout, "how long an offline peer's copies count toward the limit")
	flags.Float64Var(&options.WarmupDays, "warmup-days", options.WarmupDays, "days of history before the first upload")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of every random choice")
	flags.IntVar(&options.ShardCount, "shards", options.ShardCount, "number of catalog shards (default: one per 1,000 members, from 4 to 32)")
	flags.Var((*cliutil.ByteSize)(&options.BytesPerPeer), "bytes-per-peer", "final size of the archive per member, before copying")
	flags.Var((*cliutil.ByteSize)(&options.GrowthBytesPerPeerDay), "growth-per-peer-day", "further uploads per member and day, after the first week")
	flags.IntVar(&options.MaxExtraDestinations, "extra-destinations", options.MaxExtraDestinations, "further peers to which a repair may write one read")
	flags.Var((*cliutil.ByteSize)(&options.VolumeBytes), "volume-bytes", "size of a volume")
	flags.Var((*cliutil.ByteRate)(&options.ReadBytesPerSecond), "read-rate-per-peer", "read load that passes the caches, per member")
	flags.DurationVar(&options.DetectionDelay, "detection-delay", options.DetectionDelay, "time until the policy observes a departure")
	flags.DurationVar(&options.Step, "step", options.Step, "time between planning rounds")
}

func addScenarioFlags(flags *pflag.FlagSet, scenario *simulate.Scenario) {
	flags.StringVar(&scenario.OutageISP, "outage-isp", "", `ISP whose peers lose their connections, or "largest"`)
	flags.StringVar(&scenario.OutageTimeZone, "outage-time-zone", "", `UTC offset in hours whose peers lose their connections, or "largest"`)
	flags.Float64Var(&scenario.OutageShare, "outage-share", 0, "fraction of random peers that lose their connections")
	flags.Float64SliceVar(&scenario.OutageDays, "outage-days", nil, "days since the trace's start at which an outage begins, such as 20.5,30")
	flags.Float64Var(&scenario.DepartureShare, "departure-share", 0, "fraction of peers that leave permanently within one hour")
	flags.Float64Var(&scenario.DepartureDay, "departure-day", 0, "days since the trace's start at which that hour begins")
	addDisruptionFlags(flags, scenario)
}

// addDisruptionFlags adds the scenario's flags that do not depend on which peers fail.
func addDisruptionFlags(flags *pflag.FlagSet, scenario *simulate.Scenario) {
	flags.Float64Var(&scenario.OutageHours, "outage-hours", scenario.OutageHours, "length of each outage")
	flags.Float64Var(&scenario.StripLabels, "strip-labels", 0, "fraction of peers that declare no ISP and no time zone")
	flags.Float64Var(&scenario.CorruptLabels, "corrupt-labels", 0, "fraction of peers that declare the labels of a random peer")
}
