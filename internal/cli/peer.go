package cli

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	defaultQuotaBytes = 50e9
	maxTimeZoneHours  = 24
)

type peerFlags struct {
	roleFlags
	invitation     string
	invitationFile string
	timeZone       string
	spec           *wire.PeerSpec
}

func newPeerCommand() *cobra.Command {
	f := &peerFlags{spec: &wire.PeerSpec{QuotaBytes: defaultQuotaBytes}}
	command := &cobra.Command{
		Use:     "peer",
		Short:   "Run a peer, which stores encrypted copies on a volunteer's computer",
		Long:    "Run a peer. It makes only outbound connections, and needs an invitation only until it has enrolled.",
		Example: "  holdfast peer --data-directory ~/holdfast --invitation-file invitation.txt --quota 200GB --uplink 10Mbit/s",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.runPeer(command) },
	}
	f.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&f.invitation, "invitation", "", "the text that 'holdfast invite' printed")
	flags.StringVar(&f.invitationFile, "invitation-file", "", "file that contains the invitation")
	flags.StringVar(&f.spec.Name, "name", "", "name shown to the archive's operators")
	flags.StringVar(&f.timeZone, "time-zone", "local", "UTC offset such as -8, 5.5 or +05:30; 'local' uses this computer's, and '' declares none")
	flags.StringVar(&f.spec.Network, "isp", "", "internet provider (default: derived from the peer's address)")
	flags.Var((*cliutil.ByteSize)(&f.spec.QuotaBytes), "quota", "most disk space to use")
	flags.Var((*cliutil.ByteRate)(&f.spec.UplinkBytesPerSecond), "uplink", "most upload bandwidth to use, such as 20Mbit/s (default: unlimited)")
	requireFlags(command, "data-directory")
	command.MarkFlagsMutuallyExclusive("invitation", "invitation-file")
	command.AddCommand(newInspectCommand())
	return command
}

func (f *peerFlags) runPeer(command *cobra.Command) (err error) {
	if f.spec.TimeZoneMinutes, err = parseTimeZone(f.timeZone, time.Now()); err != nil {
		return err
	}
	if f.invitationFile != "" {
		text, err := os.ReadFile(f.invitationFile)
		if err != nil {
			return fmt.Errorf("--invitation-file: %w", err)
		}
		f.invitation = string(text)
	}
	return f.runRole(command, func(ctx context.Context, logger *slog.Logger) error {
		return peer.Run(ctx, peer.Config{
			DataDirectory: f.dataDirectory, Invitation: strings.TrimSpace(f.invitation), Spec: f.spec, Logger: logger,
		})
	})
}

var clockOffsetPattern = regexp.MustCompile(`^([+-]?\d{1,2}):([0-5]\d)$`)

// parseTimeZone returns a UTC offset in minutes, or nil for empty text.
func parseTimeZone(text string, now time.Time) (*int32, error) {
	switch text {
	case "":
		return nil, nil
	case "local":
		// Standard time, the lower offset, keeps the peer in one churn group all year.
		_, januaryOffset := time.Date(now.Year(), time.January, 1, 0, 0, 0, 0, now.Location()).Zone()
		_, julyOffset := time.Date(now.Year(), time.July, 1, 0, 0, 0, 0, now.Location()).Zone()
		return new(int32(min(januaryOffset, julyOffset) / 60)), nil
	}
	hoursText, minutes := strings.TrimPrefix(text, "UTC"), 0.0
	if match := clockOffsetPattern.FindStringSubmatch(hoursText); match != nil {
		hoursText = match[1]
		minutes, _ = strconv.ParseFloat(match[2], 64) // The pattern admits only digits.
	}
	hours, err := strconv.ParseFloat(hoursText, 64)
	if err != nil || math.IsNaN(hours) || math.Abs(hours) > maxTimeZoneHours {
		return nil, cliutil.UsageErrorf("--time-zone is %q; expected a UTC offset such as -8, 5.5 or +05:30", text)
	}
	return new(int32(math.Round(hours*60 + math.Copysign(minutes, hours)))), nil
}

func newInspectCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "inspect DATA_DIRECTORY",
		Short: "List and check the copies on a peer's disk, also while the peer runs",
		Args:  cobra.ExactArgs(1),
		RunE:  func(command *cobra.Command, arguments []string) error { return inspectPeer(command, arguments[0]) },
	}
}

func inspectPeer(command *cobra.Command, dataDirectory string) error {
	type copyStatus struct {
		FileID string `json:"file_id"`
		Intact bool   `json:"intact"`
	}
	statuses, err := peer.Inspect(dataDirectory)
	if err != nil {
		return err
	}
	copies := make([]copyStatus, len(statuses))
	var text strings.Builder
	damagedCount := 0
	for index, status := range statuses {
		copies[index] = copyStatus{status.FileID.String(), status.Intact}
		state := "intact"
		if !status.Intact {
			state = "damaged"
			damagedCount++
		}
		fmt.Fprintln(&text, status.FileID, state)
	}
	fmt.Fprintf(&text, "%d copies, %d damaged\n", len(copies), damagedCount)
	return cliutil.PrintResult(command, map[string]any{"copies": copies}, text.String())
}
