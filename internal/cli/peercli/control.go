package peercli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

const leavePollInterval = 500 * time.Millisecond

// addPeerDirectory makes command call run with the required --data-directory.
func addPeerDirectory(command *cobra.Command, run func(directory string) error) *cobra.Command {
	var directory cliutil.Path
	command.Flags().Var(&directory, "data-directory", "the peer's data directory")
	cliutil.RequireFlags(command, "data-directory")
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) error {
		err := run(string(directory))
		if errors.Is(err, peer.ErrNotEnrolled) {
			return cliutil.WithExitCode(cliutil.ExitNotFound, err)
		}
		return err
	}
	return command
}

func newPeerStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show whether the peer runs, and what it stores"}
	return addPeerDirectory(command, func(directory string) error { return controlPeer(command, directory, peer.Change{}) })
}

func newPeerSetCommand() *cobra.Command {
	var limits limitFlags
	command := &cobra.Command{
		Use:   "set",
		Short: "Change the peer's limits, also while the peer runs",
		Long:  "Change the peer's limits. Below the current use, a quota makes the peer release volumes until it fits.",
	}
	limits.addFlags(command)
	command.MarkFlagsOneRequired("quota", "uplink", "monthly-traffic", "quiet-hours", "free-space-reserve", "fallback-gateway", "pause", "updates")
	return addPeerDirectory(command, func(directory string) error {
		change, err := limits.getChange(command)
		if err != nil {
			return err
		}
		return controlPeer(command, directory, change)
	})
}

func controlPeer(command *cobra.Command, directory string, change peer.Change) error {
	status, err := peer.Control(command.Context(), directory, change)
	if err != nil {
		return err
	}
	return cliutil.PrintResult(command, status, formatPeerStatus(status))
}

func formatPeerStatus(status peer.Status) string {
	state, quota := "running", "unlimited"
	switch {
	case !status.Running:
		state = "stopped"
	case !status.Serving:
		state = "running, but the disk is stalled or failing"
	case status.Restriction == peer.RestrictionPaused:
		state = "running, but paused until " + time.UnixMilli(status.PausedUntilMs).Format("Mon 15:04")
	case status.Restriction == peer.RestrictionQuietHours:
		state = "running, but offline for the quiet hours"
	case status.Restriction == peer.RestrictionOffline:
		state = "running, but offline until the traffic budget recovers"
	case len(status.ConnectedGateways) == 0:
		state = "running, but not connected to a gateway"
	case status.Restriction == peer.RestrictionReadOnly:
		state = "running, but slowed by the traffic cap and taking no new copies"
	case status.Restriction == peer.RestrictionPaced:
		state = "running, but slowed by the traffic cap"
	}
	if status.QuotaBytes > 0 {
		quota = cliutil.FormatBytes(status.QuotaBytes)
	}
	var text strings.Builder
	printRow := func(label, value string) { fmt.Fprintf(&text, "%-10s %s\n", label+":", value) }
	printRow("Peer", strings.TrimSpace(status.Name+" "+status.PeerID))
	printRow("State", state)
	if status.Version != "" {
		printRow("Version", formatPeerVersion(status))
	}
	if status.Running {
		printRow("Gateways", strings.TrimSpace(fmt.Sprint(len(status.ConnectedGateways), " connected  ", strings.Join(status.ConnectedGateways, " "))))
		printRow("Files", humanize.Comma(status.FileCount))
	}
	printRow("Used", cliutil.FormatBytes(status.UsedBytes)+" of "+quota)
	if status.FreeSpaceReserveBytes > 0 {
		printRow("Reserve", cliutil.FormatBytes(status.FreeSpaceReserveBytes)+" of free space")
	}
	printRow("Uplink", formatUplink(status))
	if status.Running {
		printRow("Traffic", cliutil.FormatBytes(status.SentBytes)+" sent and "+cliutil.FormatBytes(status.ReceivedBytes)+" received since the start")
	}
	if total := status.Lifetime; !total.Since.IsZero() {
		printRow("Lifetime", cliutil.FormatBytes(total.SentBytes)+" sent and "+cliutil.FormatBytes(total.ReceivedBytes)+" received since "+total.Since.Format(time.DateOnly))
	}
	if status.MonthlyTrafficBytes > 0 {
		printRow("Cap", cliutil.FormatBytes(status.MonthlyTrafficBytes)+" a month; "+cliutil.FormatBytes(status.TrafficBudgetBytes)+" of the daily budget left")
	}
	if periods := status.QuietHours.String(); periods != "" {
		printRow("Quiet", periods)
	}
	switch {
	case status.Leaving:
		printRow("Leaving", formatRelease(status))
	case status.Release != nil:
		printRow("Releasing", formatRelease(status))
	}
	return text.String()
}

func formatPeerVersion(status peer.Status) string {
	switch failed := status.FailedUpdate; {
	case status.IsOnTrial:
		return status.Version + ", on trial under the previous program"
	case !status.CanUpdate:
		return status.Version + ", which does not update itself"
	case status.DeclinesUpdates:
		return status.Version + ", with updates off"
	case failed != nil:
		return fmt.Sprintf("%s; the update to %s failed: %s", status.Version, failed.Version, failed.Error)
	}
	return status.Version + ", with updates on"
}

func formatUplink(status peer.Status) string {
	formatRate := func(bytesPerSecond int64) string { return humanize.SIWithDigits(float64(8*bytesPerSecond), 2, "bit/s") }
	text := formatRate(status.MeasuredUplink.BytesPerSecond) + " measured"
	if status.MeasuredUplink.BytesPerSecond == 0 {
		text = "not measured"
	} else if status.MeasuredUplink.IsLowerBound {
		text = "at least " + text
	}
	if status.UplinkBytesPerSecond > 0 {
		return text + ", limited to " + formatRate(status.UplinkBytesPerSecond)
	}
	return text + ", no limit"
}

func formatRelease(status peer.Status) string {
	progress := status.Release
	if progress == nil {
		return "continues when the peer starts"
	}
	text := fmt.Sprintf("%s in %d volumes remain", cliutil.FormatBytes(progress.RemainingBytes), progress.RemainingVolumes)
	if status.LeaveStartBytes > 0 {
		text = fmt.Sprintf("%d%%, %s", max(0, 100*(status.LeaveStartBytes-progress.RemainingBytes)/status.LeaveStartBytes), text)
	}
	if progress.WaitReason != "" {
		text += "; waiting: " + progress.WaitReason
	}
	return text
}

func newPeerLeaveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "leave",
		Short: "Delete the peer's copies once other peers have enough, and stop the peer",
		Long: `Leave the archive. Each copy is deleted once enough other peers have proven that they have it. A new copy is
made only for a file that would otherwise have too few. The peer then deletes its own files and stops.
If the peer is not running, this command runs it.

Interrupting the command loses no progress: the peer continues whenever it runs. --cancel makes it stay.`,
	}
	isCancel := command.Flags().Bool("cancel", false, "stop leaving, and keep the remaining copies")
	isDetached := command.Flags().Bool("no-wait", false, "start leaving and return; 'holdfast peer status' shows the progress")
	command.MarkFlagsMutuallyExclusive("cancel", "no-wait")
	return addPeerDirectory(command, func(directory string) error {
		change := peer.Change{Leaving: new(!*isCancel)}
		if *isCancel || *isDetached {
			return controlPeer(command, directory, change)
		}
		waitForRemoval, err := peer.WatchRemoval(directory)
		if err != nil {
			return err
		}
		status, err := peer.Control(command.Context(), directory, change)
		if err == nil {
			err = followLeave(command, directory, status.Running, waitForRemoval)
		}
		if errors.Is(err, context.Canceled) {
			return fmt.Errorf("%w; the peer continues to leave whenever it runs, unless you pass --cancel", err)
		} else if err != nil {
			return err
		}
		return cliutil.PrintResult(command, map[string]bool{"left": true},
			"The peer has left, and its files are deleted. If it ran as a service, run 'holdfast peer service uninstall'.\n")
	})
}

// followLeave prints progress until the peer has left. It runs the peer meanwhile unless isRunning is set.
func followLeave(command *cobra.Command, directory string, isRunning bool, waitForRemoval func(context.Context) error) error {
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	if !isRunning {
		group.Go(func() error {
			err := peer.Run(ctx, peer.Config{DataDirectory: directory, Logger: cliutil.NewLogger(command, slog.LevelWarn)})
			if errors.Is(err, fsutil.ErrLocked) { // Another process has started the peer.
				return nil
			}
			return err
		})
	}
	group.Go(func() error {
		defer cancel()
		ticker := time.NewTicker(leavePollInterval)
		defer ticker.Stop()
		for previous := ""; ; {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-ticker.C:
			}
			status, err := peer.Control(ctx, directory, peer.Change{})
			switch {
			case errors.Is(err, peer.ErrNotEnrolled):
				return waitForRemoval(ctx)
			case err != nil:
				return err
			case !status.Leaving:
				return cliutil.WithExitCode(cliutil.ExitConflict, errors.New("the leave was cancelled"))
			}
			if text := formatRelease(status); text != previous {
				command.PrintErrln("Leaving:", text)
				previous = text
			}
		}
	})
	return group.Wait()
}
