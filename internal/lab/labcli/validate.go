package labcli

import (
	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/lab/validate"
)

func newValidateCommand() *cobra.Command {
	options := validate.NewDefaultOptions()
	command := &cobra.Command{
		Use:   "validate --trace DIR",
		Short: "Compare the simulator with real processes on the same trace",
		Long: `Runs the benchmark and five simulations on the same peers and hours, with the same settings and number of volumes,
and prints their repair traffic, unreachable share and copies.

Exits with status 1 after any violation in the benchmark.`,
		Args: cobra.NoArgs,
	}
	flags, volumeCount := command.Flags(), options.Load.FileCount/validate.FilesPerVolume
	flags.StringVar(&options.TraceDirectory, "trace", "", "directory of the trace")
	flags.StringVar(&options.Replay.Directory, "directory", "", "new directory that keeps the cluster's data and logs (default: a temporary one)")
	flags.IntVar(&volumeCount, "volumes", volumeCount, "volumes that are stored before churn starts")
	settingsFlags := addReplayFlags(flags, &options.Replay)
	cliutil.RequireFlags(command, "trace")

	command.RunE = func(command *cobra.Command, _ []string) error {
		const maxVolumeCount = 1_000_000
		if volumeCount < 1 || volumeCount > maxVolumeCount {
			return cliutil.UsageErrorf("volumes is %d; expected 1 to %d", volumeCount, maxVolumeCount)
		}
		if flags.Changed("max-volume-bytes") {
			return cliutil.UsageErrorf("max-volume-bytes is fixed at %d files of %d bytes", validate.FilesPerVolume, validate.FileBytes)
		}
		if err := completeReplayOptions(&options.Replay, settingsFlags, validate.FileBytes); err != nil {
			return err
		}
		options.Replay.Settings.MaxVolumeBytes = validate.FilesPerVolume * validate.FileBytes
		options.Load.FileCount, options.Logger = volumeCount*validate.FilesPerVolume, newProgressLogger(command)
		source, err := trace.Load(options.TraceDirectory, options.Replay.Seed)
		if err != nil {
			return err
		}
		report, err := validate.Run(command.Context(), source, options)
		if err != nil {
			return err
		}
		if err := printReport(command, report); err != nil {
			return err
		}
		return report.Benchmark.Err()
	}
	cobra.CheckErr(flags.MarkHidden("max-volume-bytes"))
	return command
}
