package labcli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/usage"
)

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
	cliutil.RequireFlags(command, "pid", "role")
	return command
}
