package cli

import (
	"cmp"
	"os"
	"strconv"
	"strings"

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
