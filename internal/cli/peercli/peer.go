// Package peercli defines a volunteer's commands: 'holdfast peer', and the program holdfast-peer, which has only those.
package peercli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/rolecli"
	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/peer/selfupdate"
	"github.com/selwyn-commons/holdfast/internal/protocol/release"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const localTimeZone = "local"

// limitFlags are the settings that can change while a peer runs.
type limitFlags struct {
	quota            cliutil.ByteSize
	uplink           cliutil.ByteRate
	monthlyTraffic   cliutil.ByteSize
	quietHours       peer.QuietHours
	freeSpaceReserve cliutil.ByteSize
	fallbackGateway  string
	pause            cliutil.Duration
	acceptsUpdates   bool
}

func (f *limitFlags) addFlags(command *cobra.Command) {
	command.Flags().Var(cliutil.RequireUnit(&f.quota), "quota", "most disk space to use; 0 is unlimited (default: as stored, at first 50GB)")
	command.Flags().Var(cliutil.RequireUnit(&f.uplink), "uplink", "most upload bandwidth to use, such as 20Mbit/s; 0 is unlimited (default: as stored, at first 0)")
	command.Flags().Var(cliutil.RequireUnit(&f.monthlyTraffic), "monthly-traffic",
		"most bytes to send and receive in any 31 days, from 50GB; 0 is unlimited (default: as stored, at first 0)")
	command.Flags().Var(&f.quietHours, "quiet-hours", "local times at which the peer is offline, such as 18:00-23:00 (default: as stored, at first none)")
	command.Flags().Var(cliutil.RequireUnit(&f.freeSpaceReserve), "free-space-reserve",
		"disk space to leave free; 0 is 5% of the disk, at most 2GB (default: as stored, at first 0)")
	command.Flags().StringVar(&f.fallbackGateway, "fallback-gateway", "", "link host:port to dial when no known gateway answers (default: as stored, at first '')")
	command.Flags().Var(&f.pause, "pause", "stay offline for this long from now, such as 8h; 0 ends a pause")
	command.Flags().BoolVar(&f.acceptsUpdates, "updates", false, "install the archive's signed updates; --updates=false opts out (default: as stored, at first true)")
}

// getChange returns the limits whose flags were given.
func (f *limitFlags) getChange(command *cobra.Command) (change peer.Change, err error) {
	if max(int64(f.quota), int64(f.uplink)) > wire.MaxDeclaredBytes {
		return change, cliutil.UsageErrorf("--quota is %v and --uplink is %v; expected at most 64TiB", f.quota, f.uplink)
	}
	if f.pause < 0 {
		return change, cliutil.UsageErrorf("--pause is %v; expected a duration such as 8h, or 0", f.pause)
	}
	if command.Flags().Changed("quota") {
		change.QuotaBytes = new(int64(f.quota))
	}
	if command.Flags().Changed("uplink") {
		change.UplinkBytesPerSecond = new(int64(f.uplink))
	}
	if command.Flags().Changed("monthly-traffic") {
		change.MonthlyTrafficBytes = new(int64(f.monthlyTraffic))
	}
	if command.Flags().Changed("quiet-hours") {
		change.QuietHours = &f.quietHours
	}
	if command.Flags().Changed("free-space-reserve") {
		change.FreeSpaceReserveBytes = new(int64(f.freeSpaceReserve))
	}
	if command.Flags().Changed("fallback-gateway") {
		change.FallbackGateway = &f.fallbackGateway
	}
	if command.Flags().Changed("updates") {
		change.DeclinesUpdates = new(!f.acceptsUpdates)
	}
	if command.Flags().Changed("pause") {
		change.PausedUntilMs = new(time.Now().Add(time.Duration(f.pause)).UnixMilli())
	}
	if f.fallbackGateway != "" {
		if err := rolecli.CheckDialAddresses("--fallback-gateway", f.fallbackGateway); err != nil {
			return change, err
		}
	}
	var settings peer.Settings
	change.Apply(&settings)
	return change, cliutil.WithExitCode(cliutil.ExitUsage, settings.Validate())
}

type peerFlags struct {
	rolecli.Flags
	limits          limitFlags
	invitation      string
	invitationFile  string
	name            string
	timeZone        string
	network         string
	computerName    string
	sendDelay       time.Duration
	ignoresDiskSize bool
	isOnTrial       bool
}

func (f *peerFlags) addFlags(command *cobra.Command) {
	f.AddFlags(command)
	f.limits.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&f.invitation, "invitation", "", "the text that 'holdfast invite' printed (default: $HOLDFAST_INVITATION)")
	flags.Var((*cliutil.Path)(&f.invitationFile), "invitation-file", "file that contains the invitation")
	flags.StringVar(&f.name, "name", "", "name shown to the archive's operators")
	flags.StringVar(&f.timeZone, "time-zone", localTimeZone, "UTC offset such as -8, 5.5 or +05:30; 'local' uses this computer's, and '' declares none")
	flags.StringVar(&f.network, "isp", "", "internet provider (default: derived from the peer's address)")
	flags.Int("gateway-links", 2, "has no effect")
	cobra.CheckErr(flags.MarkDeprecated("gateway-links", "and has no effect: the peer connects to further gateways when they ask"))
	flags.DurationVar(&f.sendDelay, "send-delay", 0, "for tests: delay of everything that the peer sends")
	flags.BoolVar(&f.ignoresDiskSize, "ignore-disk-size", false, "for tests: declare a quota above the disk's size unchanged")
	flags.StringVar(&f.computerName, "computer-name", "", "for tests: count as a computer of this name")
	cobra.CheckErr(errors.Join(flags.MarkHidden("computer-name"), flags.MarkHidden("send-delay"), flags.MarkHidden("ignore-disk-size")))
	cliutil.RequireFlags(command, "data-directory")
	command.MarkFlagsMutuallyExclusive("invitation", "invitation-file")
}

// NewCommand returns the command 'holdfast peer'.
func NewCommand() *cobra.Command { return newCommand(release.MainProgramName) }

// newCommand returns that command for the program programName.
func newCommand(programName string) *cobra.Command {
	f := &peerFlags{}
	command := &cobra.Command{
		Use:   "peer",
		Short: "Run a peer, which stores encrypted copies on a volunteer's computer",
		Long: `Run a peer. It makes only outbound connections. The identity and the settings are stored in the data
directory, so later starts need only --data-directory.`,
		Example: "  holdfast peer --data-directory ~/holdfast --invitation-file invitation.txt --quota 200GB --uplink 10Mbit/s",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.runPeer(command, programName) },
	}
	f.addFlags(command)
	command.Flags().BoolVar(&f.isOnTrial, peer.TrialFlag, false, "run as the trial of an update, until the standard input ends")
	cobra.CheckErr(command.Flags().MarkHidden(peer.TrialFlag))
	command.AddCommand(newPeerPageCommand(), newPeerStatusCommand(), newPeerSetCommand(), newPeerLeaveCommand(), newPeerServiceCommand(programName), newInspectCommand())
	return command
}

func (f *peerFlags) runPeer(command *cobra.Command, programName string) error {
	config, err := f.getConfig(command)
	if err != nil {
		return err
	}
	if config.IsOnTrial = f.isOnTrial; f.isOnTrial {
		command.SetContext(selfupdate.FollowTrial(command.Context()))
	}
	config.Updates = peer.NewUpdates(programName, listFlags(command, "log-level", "send-delay", "computer-name", "ignore-disk-size")...)
	err = f.RunRole(command, func(ctx context.Context, logger *slog.Logger) error {
		config.ComputerName = f.computerName
		config.Logger, config.SendDelay, config.IgnoresDiskSize = logger, f.sendDelay, f.ignoresDiskSize
		return f.explainEmptyInvitation(peer.Run(ctx, config))
	})
	if errors.Is(err, peer.ErrSuperseded) {
		return nil
	} else if errors.Is(err, peer.ErrUpdated) {
		// The flags of stored settings are omitted, because they would undo 'holdfast peer set'.
		return selfupdate.Restart(config.Updates.Executable, append(config.Updates.BuildArguments(config.DataDirectory), listFlags(command, "debug-address")...))
	}
	return err
}

// listFlags returns the arguments that repeat those of the named flags that were given.
func listFlags(command *cobra.Command, names ...string) (arguments []string) {
	for _, name := range names {
		if flag := command.Flags().Lookup(name); flag.Changed {
			arguments = append(arguments, "--"+name+"="+flag.Value.String())
		}
	}
	return arguments
}

// explainEmptyInvitation names the cause if the peer needed an invitation file. An enrolled peer starts with an empty one.
func (f *peerFlags) explainEmptyInvitation(err error) error {
	if errors.Is(err, peer.ErrNotEnrolled) && f.invitationFile != "" {
		return fmt.Errorf("--invitation-file %s is empty; save the invitation's text in it", f.invitationFile)
	}
	return err
}

// getConfig returns a configuration that overrides the stored settings whose flags were given.
func (f *peerFlags) getConfig(command *cobra.Command) (peer.Config, error) {
	timeZoneMinutes, timeZoneErr := parseTimeZone(f.timeZone, time.Now())
	change, err := f.limits.getChange(command)
	if err = errors.Join(timeZoneErr, err); err != nil {
		return peer.Config{}, err
	}
	if f.invitationFile != "" {
		text, err := fsutil.ReadTextFile(f.invitationFile)
		if err != nil {
			return peer.Config{}, fmt.Errorf("--invitation-file: %w", err)
		}
		f.invitation = string(text)
	} else if f.invitation == "" {
		f.invitation = os.Getenv("HOLDFAST_INVITATION")
	} else if _, err := os.Stat(f.invitation); err == nil {
		return peer.Config{}, cliutil.UsageErrorf("--invitation is the path %s; pass it as --invitation-file", f.invitation)
	}
	updateSettings := func(settings *peer.Settings) {
		change.Apply(settings)
		if command.Flags().Changed("name") {
			settings.Name = f.name
		}
		if command.Flags().Changed("isp") {
			settings.Network = f.network
		}
		if command.Flags().Changed("time-zone") {
			settings.TimeZoneMinutes, settings.FollowsLocalTimeZone = timeZoneMinutes, strings.EqualFold(f.timeZone, localTimeZone)
		}
	}
	return peer.Config{DataDirectory: f.DataDirectory, Invitation: strings.TrimSpace(f.invitation), UpdateSettings: updateSettings}, nil
}

// clockOffsetPattern matches hours and minutes. No time zone is 0.30 or 0.45 hours past a whole hour, so those decimals
// are minutes too. A TOML number loses its trailing zero.
var clockOffsetPattern = regexp.MustCompile(`^([+-]?\d{1,2})(?::([0-5]\d)|\.(30?|45))$`)

// parseTimeZone returns a UTC offset in minutes, or nil for empty text.
func parseTimeZone(text string, now time.Time) (*int32, error) {
	switch strings.ToLower(text) {
	case "":
		return nil, nil
	case localTimeZone:
		return new(peer.GetStandardOffsetMinutes(now)), nil
	}
	hoursText, minutes := strings.TrimPrefix(strings.ToUpper(text), "UTC"), 0.0
	if match := clockOffsetPattern.FindStringSubmatch(hoursText); match != nil {
		hoursText = match[1]
		minutes, _ = strconv.ParseFloat((match[2] + match[3] + "0")[:2], 64) // The pattern admits only digits.
	}
	hours, err := strconv.ParseFloat(hoursText, 64)
	offset := math.Round(hours*60 + math.Copysign(minutes, hours))
	if err != nil || math.Mod(hours, 0.25) != 0 || offset < wire.MinTimeZoneMinutes || offset > wire.MaxTimeZoneMinutes {
		return nil, cliutil.UsageErrorf("--time-zone is %q; expected a UTC offset from %+d to %+d, such as -8, 5.5 or +05:30",
			text, wire.MinTimeZoneMinutes/60, wire.MaxTimeZoneMinutes/60)
	}
	return new(int32(offset)), nil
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
	peer.EvictPacks(dataDirectory)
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
	switch err := cliutil.PrintResult(command, map[string]any{"copies": copies}, text.String()); {
	case err != nil:
		return err
	case damagedCount > 0:
		return cliutil.WithExitCode(cliutil.ExitCorrupt, fmt.Errorf("%d of the %d copies in %s are damaged or missing", damagedCount, len(copies), dataDirectory))
	case !peer.HasIdentity(dataDirectory):
		return cliutil.WithExitCode(cliutil.ExitNotFound, fmt.Errorf("%s is not a peer's data directory: it has no %s", dataDirectory, peer.IdentityFileName))
	}
	return nil
}
