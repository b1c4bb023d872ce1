package labcli

import (
	"cmp"
	"errors"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/reference"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newReferenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reference",
		Short: "Run the reference workload: full-size files over emulated home links",
		Long: `Starts a cluster whose peers are behind emulated home links, preloads photos and videos, and measures each phase.
The copies take 12 MB of disk for each file. Needs Linux, and root on several hosts.

A phase is evening (churn, and a gateway and a leader killed in each hour), steady (no churn) or scan (uniform reads), followed by settings that override the
flags from --warmup to --gateway-env. Exits with status 1 after any violation.`,
		Example: `  holdfast-lab reference --members 60 --files 500 --gateways 3 --duration 30s --phase evening --phase steady,fault=kill`,
		Args:    cobra.NoArgs,
	}
	options, defaults, flags := reference.NewDefaultOptions(), reference.NewDefaultPhase(), command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.System, "system", options.System, "system under test: holdfast, or seaweedfs (needs weed, nginx and redis-server on PATH)")
	flags.IntVar(&options.MemberCount, "members", options.MemberCount, "number of peers, online or not, which sets the request rates")
	flags.IntVar(&options.FileCount, "files", options.FileCount, "number of preloaded files")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "number of gateways")
	flags.IntVar(&options.CoordinatorCount, "coordinators", options.CoordinatorCount, "number of coordinators; seaweedfs has 1")
	flags.IntVar(&options.GatewayCoreCount, "gateway-cores", options.GatewayCoreCount, "cores that a single host reserves for each gateway; 0 lets all processes share all cores")
	flags.IntSliceVar(&options.GatewayCoreList, "gateway-core-list", nil, "cores that the gateways take in turn, and share if they are too few (default: the last ones)")
	flags.StringVar(&options.Placement, "placement", options.Placement, "when the files are uploaded: day (every three trace hours) or noon (at once)")
	flags.Float64Var(&options.CappedShare, "capped", options.CappedShare, "share of members with a monthly cap of 200 GB to 1 TB, whose daily budget is nearly spent")
	flags.StringVar(&options.Uplinks, "uplinks", options.Uplinks, "population of uplinks: tiered or slow")
	flags.BoolVar(&options.HasLargePackets, "large-packets", false, "let the peers send packets of 32 KB instead of 1,500 bytes")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the trace, links, files and requests")
	flags.StringVar(&options.Executable, "executable", "", "the holdfast program (default: beside this program, or on PATH)")
	flags.DurationVar(&options.PreloadDelay, "preload-delay", options.PreloadDelay, "idle time before the preload, in which peers measure their uplinks")
	flags.StringArrayVar(&options.PeerFlags, "peer-flag", nil, "extra argument of every peer; may be repeated")
	flags.StringArrayVar(&options.Directories, "directory", nil, "existing directory for the temporary data (default: the system's); if repeated, the peers use them in turn")
	flags.StringVar(&options.LogDirectory, "log-directory", "", "directory that keeps the nodes' logs")
	reportPath := flags.String("report-file", "", "file that also receives the JSON report")
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "hosts of the coordinators, the gateways, the load and the peers, in that order (default: only this one)")
	flags.IntVar(&options.HostIndex, "host-index", 0, "this host's index in --hosts; host 0 prints the report")
	flags.IntVar(&options.LoadHostCount, "load-hosts", options.LoadHostCount, "number of hosts that send requests")
	phaseTexts := flags.StringArray("phase", []string{"evening"}, "KIND[,FLAG=VALUE]...; may be repeated")
	defaults.AddFlags(flags)
	settingsFlags := cliutil.AddSettingsFlags(flags, options.Settings)

	command.RunE = func(command *cobra.Command, _ []string) error {
		for _, text := range *phaseTexts {
			phase, err := reference.ParsePhase(text, defaults)
			if err != nil {
				return cliutil.WithExitCode(cliutil.ExitUsage, err)
			}
			options.Phases = append(options.Phases, phase)
		}
		if !flags.Changed("coordinators") {
			options.CoordinatorCount = options.GetDefaultCoordinatorCount()
		}
		options.Settings.ReplicaCount = wire.ChooseReplicaCount(options.CoordinatorCount)
		if err := cmp.Or(settingsFlags.Apply(options.Settings), options.Validate()); err != nil {
			return cliutil.WithExitCode(cliutil.ExitUsage, err)
		}
		return runReference(command, options, *reportPath)
	}
	return command
}

func runReference(command *cobra.Command, options reference.Options, reportPath string) error {
	debug.SetGCPercent(generatorGCPercent)
	if options.IsSingleHost() && !options.UsesLoopback {
		if err := homelink.Isolate(); err != nil {
			return err
		}
	}
	if options.IsSingleHost() && options.GatewayCoreCount == 0 {
		if err := configureRuntime(); err != nil {
			return err
		}
	}
	options.Logger = newProgressLogger(command)
	report, err := reference.Run(command.Context(), options)
	if report == nil {
		return err
	}
	if reportPath != "" {
		err = errors.Join(err, fsutil.WriteJSONAtomic(reportPath, report))
	}
	return errors.Join(err, printReport(command, report), report.Err())
}
