package labcli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/archiverun"
)

const (
	defaultReadyTimeout = 30 * time.Minute
	executableUsage     = "path of the holdfast program (default: beside this program, or on PATH)"
	planUsage           = "directory that 'archive plan' has created"
)

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{Use: "archive", Short: "Run the main job on a generated archive at its true density"}
	command.AddCommand(newArchiveRunCommand(), newArchivePlanCommand(), newArchiveServeCommand(), newArchiveWaitCommand(),
		newArchiveMeasureCommand(), newArchiveReportCommand())
	return command
}

func addArchivePlanFlags(flags *pflag.FlagSet, options *archiverun.PlanOptions) {
	flags.Float64Var(&options.Scale, "scale", options.Scale, "fraction of the archive's files, volumes, peers, shards, rates and budgets")
	flags.Var((*cliutil.ByteSize)(&options.MeanFileSize), "mean-file-size", "mean size of the files, with which uplinks, quotas and caches are scaled")
	flags.StringVar(&options.TraceDirectory, "trace", "", "directory of a trace, all of whose peers run (default: a generated one)")
	flags.Float64Var(&options.WarmupDays, "warmup-days", options.WarmupDays, "days at the trace's start during which the volumes are placed")
	flags.Float64Var(&options.Hours, "hours", options.Hours, "trace hours after which the churn ends")
	flags.Float64Var(&options.TimeScale, "time-scale", options.TimeScale, "trace seconds per real second")
	flags.DurationVar(&options.PeerDelay, "peer-delay", options.PeerDelay, "delay that is added to each round trip to a peer")
	flags.Float64Var(&options.LostShare, "lost-share", options.LostShare, "share of the peers that the activity 'loss' ends")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the trace and of the placement")
	flags.Uint32Var(&options.Settings.ShardCount, "shards", 0, "number of catalog shards (default: 84 times the scale, and at least 3)")
	flags.Uint32Var(&options.Settings.ReplicaCount, "replicas", 0, "replicas of each shard (default: 3, if the coordinators allow)")
	flags.IntVar(&options.BasePort, "base-port", options.BasePort, "first port on each machine; a server takes 3")
	for name, size := range map[string]*int64{
		"coordinator-memory-bytes": &options.CoordinatorMemoryBytes, "gateway-memory-bytes": &options.GatewayMemoryBytes,
		"gateway-cache-bytes": &options.GatewayCacheBytes, "gateway-disk-cache-bytes": &options.GatewayDiskCacheBytes,
	} {
		role, serverFlag, _ := strings.Cut(name, "-")
		flags.Var((*cliutil.ByteSize)(size), name, fmt.Sprintf("each %s's --%s (default: scaled)", role, serverFlag))
	}
}

// addArchiveMeasureFlags returns the function that completes and validates options.
func addArchiveMeasureFlags(flags *pflag.FlagSet, options *archiverun.MeasureOptions) (complete func() error) {
	phases := flags.String("phases", archiverun.DefaultPhases, "activities and duration of each phase")
	flags.DurationVar(&options.Drain, "drain", options.Drain, "time for which reads may continue after the last phase")
	flags.Float64Var(&options.ReadFactor, "read-factor", options.ReadFactor, "multiple of 40,000 reads a second, times the scale")
	flags.Float64Var(&options.UploadFactor, "upload-factor", options.UploadFactor, "multiple of 167 uploads a second, times the scale")
	flags.Float64Var(&options.DeleteFactor, "delete-factor", options.DeleteFactor, "multiple of 10 deletes a second, times the scale")
	flags.Float64Var(&options.ZipfExponent, "zipf", options.ZipfExponent, "popularity exponent; 0 is uniform")
	flags.Float64Var(&options.NameShare, "name-share", options.NameShare, "share of the requests that are by name")
	flags.Uint64Var(&options.Seed, "load-seed", options.Seed, "seed of the arrivals and of the popular files")
	flags.IntVar(&options.AuditCount, "audited-files", options.AuditCount,
		"files that are read afterwards, beside the uploads; it ends the churn, and 0 omits it")
	return func() (err error) {
		if options.Phases, err = archiverun.ParsePhases(*phases); err == nil {
			err = options.Validate()
		}
		return cliutil.WithExitCode(cliutil.ExitUsage, err)
	}
}

func completeExecutable(path *string) (err error) {
	if *path == "" {
		*path, err = localcluster.FindExecutable()
	}
	return err
}

func newArchiveRunCommand() *cobra.Command {
	options := archiverun.RunOptions{Plan: archiverun.NewPlanOptions(), Measure: archiverun.NewMeasureOptions()}
	options.Plan.Scale, options.Measure.AuditCount = 1.0/30, 10_000
	command := &cobra.Command{
		Use:   "run --directory DIR",
		Short: "Run a thirtieth of the archive on this machine, with background work beside the load",
		Long: `Generates the catalog and the peers' copies, replays an evening, checks every body, and prints each phase's figures.
The default scale needs about 25 GB of disk and 10 GB of memory. Exits with status 1 after a violation.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "directory", "", "new directory; the plan, logs and results stay there")
	flags.StringVar(&options.Executable, "executable", "", executableUsage)
	flags.StringVar(&options.Host, "host", "127.0.0.1", "loopback address of the servers")
	flags.DurationVar(&options.ReadyTimeout, "timeout", defaultReadyTimeout, "how long the generation and the start may take")
	counts := map[string]*uint8{
		archiverun.RoleCoordinator: flags.Uint8("coordinators", 3, "number of coordinators"),
		archiverun.RoleLogStore:    flags.Uint8("log-stores", 0, "number of standalone log stores"),
		archiverun.RoleGateway:     flags.Uint8("gateways", 4, "number of gateways"),
	}
	addArchivePlanFlags(flags, &options.Plan)
	completeMeasureOptions := addArchiveMeasureFlags(flags, &options.Measure)
	cliutil.RequireFlags(command, "directory")
	command.RunE = func(command *cobra.Command, _ []string) error {
		hosts := []string{options.Host}
		options.Plan.Hosts = map[string][]string{archiverun.RolePeers: hosts, archiverun.RoleGenerator: hosts}
		for role, count := range counts {
			options.Plan.Hosts[role] = slices.Repeat(hosts, int(*count))
		}
		if err := options.Plan.Validate(); err != nil {
			return cliutil.WithExitCode(cliutil.ExitUsage, err)
		}
		if err := completeMeasureOptions(); err != nil {
			return err
		}
		if err := completeExecutable(&options.Executable); err != nil {
			return err
		}
		options.Logger = newProgressLogger(command)
		report, err := archiverun.Run(command.Context(), options)
		if err != nil {
			return err
		}
		return errors.Join(printReport(command, report), report.Err())
	}
	return command
}

func newArchivePlanCommand() *cobra.Command {
	options := archiverun.NewPlanOptions()
	command := &cobra.Command{
		Use:   "plan DIR",
		Short: "Place the archive's volumes, and assign its nodes to machines",
		Long:  "Every machine needs a copy of DIR, which has the cluster key. Each machine is given as HOST or HOST@SITE.",
		Args:  cobra.ExactArgs(1),
	}
	flags := command.Flags()
	hosts := map[string]*[]string{
		archiverun.RoleCoordinator: flags.StringSlice("coordinators", nil, "machine of each coordinator"),
		archiverun.RoleLogStore:    flags.StringSlice("log-stores", nil, "machine of each standalone log store"),
		archiverun.RoleGateway:     flags.StringSlice("gateways", nil, "machine of each gateway"),
		archiverun.RolePeers:       flags.StringSlice("peers", nil, "machines that share the peers"),
		archiverun.RoleGenerator:   flags.StringSlice("generators", nil, "machines that share the load"),
	}
	addArchivePlanFlags(flags, &options)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		for role, list := range hosts {
			options.Hosts[role] = *list
		}
		if err := options.Validate(); err != nil {
			return cliutil.WithExitCode(cliutil.ExitUsage, err)
		}
		options.Logger = newProgressLogger(command)
		plan, err := archiverun.WritePlan(command.Context(), arguments[0], options)
		if err != nil {
			return err
		}
		return printReport(command, plan)
	}
	return command
}

// addMachineFlags returns the function that loads the plan.
func addMachineFlags(command *cobra.Command) (load func() (*archiverun.Machine, error)) {
	machine, flags := &archiverun.Machine{}, command.Flags()
	planDirectory := flags.String("plan", "", planUsage)
	flags.StringVar(&machine.Host, "host", "", "this machine's name in the plan")
	flags.StringVar(&machine.DataDirectory, "data-directory", "", "directory for this machine's nodes")
	flags.StringVar(&machine.OutputDirectory, "output-directory", "", "directory for this machine's logs and results")
	cliutil.RequireFlags(command, "plan", "host", "data-directory", "output-directory")
	return func() (_ *archiverun.Machine, err error) {
		machine.Logger = newProgressLogger(command)
		machine.Plan, err = archiverun.LoadPlan(*planDirectory)
		return machine, err
	}
}

func newArchiveServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve --plan DIR --host HOST --data-directory DIR --output-directory DIR",
		Short: "Generate and run one machine's nodes, until SIGTERM or a server's exit",
		Args:  cobra.NoArgs,
	}
	loadMachine := addMachineFlags(command)
	executable := command.Flags().String("executable", "", executableUsage)
	command.RunE = func(command *cobra.Command, _ []string) error {
		machine, err := loadMachine()
		if err := errors.Join(err, completeExecutable(executable)); err != nil {
			return err
		}
		return archiverun.Serve(command.Context(), machine, *executable)
	}
	return command
}

func newArchiveWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait --plan DIR",
		Short: "Wait until a new cluster is ready, and print its gateways and its token",
		Args:  cobra.NoArgs,
	}
	planDirectory := command.Flags().String("plan", "", planUsage)
	timeout := command.Flags().Duration("timeout", defaultReadyTimeout, "how long to wait")
	cliutil.RequireFlags(command, "plan")
	command.RunE = func(command *cobra.Command, _ []string) error {
		plan, err := archiverun.LoadPlan(*planDirectory)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		status, err := archiverun.WaitUntilReady(ctx, plan, newProgressLogger(command))
		if err != nil {
			return err
		}
		return cliutil.PrintResult(command, map[string]any{"gateways": plan.ListGatewayURLs(), "token": plan.GetToken(), "status": status},
			fmt.Sprintf("export HOLDFAST_GATEWAY=%s HOLDFAST_TOKEN=%s\n", strings.Join(plan.ListGatewayURLs(), ","), plan.GetToken()))
	}
	return command
}

func newArchiveMeasureCommand() *cobra.Command {
	options := archiverun.NewMeasureOptions()
	command := &cobra.Command{
		Use:   "measure --plan DIR --host HOST --data-directory DIR --output-directory DIR --start-time TIME",
		Short: "Do one machine's part of a measurement",
		Long:  "Run it with the same flags on every machine of the peers and the generators. The first measurement starts the churn.",
		Args:  cobra.NoArgs,
	}
	loadMachine := addMachineFlags(command)
	command.Flags().StringVar(&options.Name, "name", options.Name, "name of the measurement")
	command.Flags().TimeVar(&options.StartTime, "start-time", time.Time{}, []string{time.RFC3339}, "RFC 3339 time at which the first phase starts")
	completeOptions := addArchiveMeasureFlags(command.Flags(), &options)
	cliutil.RequireFlags(command, "start-time")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := completeOptions(); err != nil {
			return err
		}
		machine, err := loadMachine()
		if err != nil {
			return err
		}
		return archiverun.Measure(command.Context(), machine, options)
	}
	return command
}

func newArchiveReportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "report DIR",
		Short: "Combine the machines' output directories, which are below DIR, into tables",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			report, err := archiverun.BuildReport(arguments[0])
			if err != nil {
				return err
			}
			return errors.Join(printReport(command, report), report.Err())
		},
	}
}
