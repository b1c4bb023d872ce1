package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newSettingsCommand() *cobra.Command {
	show := newOperatorCommand(&cobra.Command{Use: "show", Short: "Print target, spare and floor"}, func(ctx context.Context, run *operatorRun) error {
		directory, err := run.GetCurrentDirectory(ctx)
		if err != nil {
			return err
		}
		return printRedundancy(run.command, directory.Settings)
	})
	return newParentCommand("settings", "Show or raise the numbers of copies", show, newRaiseCommand())
}

func newRaiseCommand() *cobra.Command {
	var target, spare, floor uint32
	command := newOperatorCommand(&cobra.Command{
		Use:   "raise",
		Short: "Raise target, spare or floor on a running cluster",
		Long: `Raise target, spare or floor. They cannot be lowered again.

A higher target applies to later uploads. Stored files gain copies only when they are below floor.`,
		Example: "  holdfast settings raise --cluster-file cluster-file.json --target 10 --floor 4",
	}, func(ctx context.Context, run *operatorRun) error {
		getIfSet := func(name string, value *uint32) *uint32 {
			if run.command.Flags().Changed(name) {
				return value
			}
			return nil
		}
		request := &wire.Redundancy{Target: getIfSet("target", &target), Spare: getIfSet("spare", &spare), Floor: getIfSet("floor", &floor)}
		if request.Target == nil && request.Spare == nil && request.Floor == nil {
			return cliutil.UsageErrorf("expected at least one of --target, --spare and --floor")
		}
		directory, err := run.RaiseRedundancy(ctx, request)
		if err != nil {
			return err
		}
		return printRedundancy(run.command, directory.Settings)
	})
	command.Flags().Uint32Var(&target, "target", 0, "copies written by an upload")
	command.Flags().Uint32Var(&spare, "spare", 0, "copies that repair may add beyond the target")
	command.Flags().Uint32Var(&floor, "floor", 0, "reachable copies below which repair may start")
	return command
}

func printRedundancy(command *cobra.Command, settings *wire.Settings) error {
	return cliutil.PrintResult(command, map[string]uint32{"target": settings.Target, "spare": settings.Spare, "floor": settings.Floor},
		fmt.Sprintf("target %d, spare %d, floor %d\n", settings.Target, settings.Spare, settings.Floor))
}
