package cli

import (
	"cmp"
	"context"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const trialVariable = "HOLDFAST_TRIAL"

// applyTrialVariable makes the settings of a new catalog those of a trial if HOLDFAST_TRIAL says so.
func applyTrialVariable(settings *wire.Settings) error {
	text := os.Getenv(trialVariable)
	isTrial, err := strconv.ParseBool(cmp.Or(strings.TrimSpace(text), "0"))
	if err != nil {
		return cliutil.UsageErrorf("%s is %q; expected 1 or 0", trialVariable, text)
	}
	settings.IsTrial = &isTrial
	return nil
}

func newTrialCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:   "trial on|off",
		Short: "Make the cluster a trial, or end that",
		Long: `A trial cluster's nodes may all share one computer, so its files are not safe. It counts the churn groups that peers
declare, and ignores that coordinators and log stores share a host.`,
		ValidArgs: []string{"on", "off"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}, func(ctx context.Context, run *operatorRun) error {
		directory, err := run.UpdateDirectory(ctx, &wire.UpdateDirectoryRequest{SetTrial: new(run.arguments[0] == "on")})
		if err != nil {
			return err
		}
		return printSettings(run.command, directory)
	})
}
