package labcli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/lab/usage"
)

func newImportHistoryCommand() *cobra.Command {
	options := replay.NewDefaultOptions()
	var traceDirectory string
	command := &cobra.Command{
		Use:   "import-history --trace DIR --cluster-file FILE",
		Short: "Prepare a new cluster on several machines for the slices of a replay",
		Long:  "Stops the cluster's policy time at the end of the warm-up, and imports every peer's history. Give each replay the same flags.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return cliutil.WithExitCode(cliutil.ExitUsage, err)
			}
			source, err := trace.Load(traceDirectory, options.Seed)
			if err != nil {
				return err
			}
			options.Logger = newProgressLogger(command)
			report, err := replay.ImportHistory(command.Context(), source, options)
			if err != nil {
				return err
			}
			return cliutil.PrintResult(command, map[string]int{"peers": report.PeerCount, "peers_online_at_start": report.OnlineAtStartCount},
				fmt.Sprintf("Imported the history of %d peers; %d are online at its end\n", report.PeerCount, report.OnlineAtStartCount))
		},
	}
	flags := command.Flags()
	flags.StringVar(&traceDirectory, "trace", "", "directory of the trace")
	flags.StringVar(&options.ClusterFile, "cluster-file", "", "cluster file of the running servers")
	addPlanFlags(flags, &options)
	requireFlags(command, "trace", "cluster-file")
	return command
}

// usageResult is the output of the usage command.
type usageResult struct {
	usage.Report `json:"usage"`
}

func newUsageCommand() *cobra.Command {
	var (
		pids               []int
		role               string
		duration, interval time.Duration
	)
	command := &cobra.Command{
		Use:   "usage --role NAME --pid PID[,PID...]",
		Short: "Measure the CPU time and proportional memory of processes (Linux)",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if duration <= 0 || interval <= 0 {
				return cliutil.UsageErrorf("duration is %v and interval is %v; expected both to be positive", duration, interval)
			}
			var processes []usage.Process
			for _, pid := range pids {
				if err := usage.CheckProcess(pid); err != nil {
					return err
				}
				processes = append(processes, usage.Process{Role: role, PID: pid})
			}
			ctx, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			report := usage.Measure(ctx, interval, func() []usage.Process { return processes })
			return printReport(command, usageResult{report})
		},
	}
	flags := command.Flags()
	flags.IntSliceVar(&pids, "pid", nil, "process IDs")
	flags.StringVar(&role, "role", "", "name under which the processes are reported, such as gateway")
	flags.DurationVar(&duration, "duration", time.Minute, "length of the measurement")
	flags.DurationVar(&interval, "interval", 5*time.Second, "time between samples")
	requireFlags(command, "pid", "role")
	return command
}
