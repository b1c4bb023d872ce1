package cli

import (
	"fmt"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// formatCapacity returns the lines of status about the peers' space, or "" for nil.
func formatCapacity(capacity *client.Capacity) string {
	if capacity == nil {
		return ""
	}
	days := "growth not measured yet"
	switch {
	case capacity.DaysLeft != nil:
		days = fmt.Sprintf("%.1f days at the last week's growth", *capacity.DaysLeft)
	case capacity.GrowthBytesPerDay != nil:
		days = "not growing"
	}
	loss := fmt.Sprintf("a loss of %.0f%% of the peers", 100*capacity.RepairableLoss)
	if capacity.RepairableLoss == 1 {
		loss = "any loss, as far as peers remain"
	}
	return fmt.Sprintf("Capacity: %s more fit, of %s; %s\n          the free space can repair %s\n",
		cliutil.FormatBytes(capacity.RoomBytes), cliutil.FormatBytes(capacity.LimitBytes), days, loss)
}
