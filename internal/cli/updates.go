package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/mod/semver"

	"github.com/selwyn-commons/holdfast/internal/base/buildinfo"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newUpdatesCommand() *cobra.Command {
	newPauseCommand := func(name, summary string, isPaused bool) *cobra.Command {
		return newOperatorCommand(&cobra.Command{Use: name, Short: summary}, func(ctx context.Context, run *operatorRun) error {
			if err := run.ChangeRollout(ctx, &wire.ChangeRolloutRequest{SetPaused: &isPaused}); err != nil {
				return err
			}
			return printRolloutStatus(ctx, run)
		})
	}
	return newParentCommand("updates", "Update the peers to a signed release", newPublishCommand(),
		newOperatorCommand(&cobra.Command{Use: "status", Short: "Show the peers' versions and the rollout"}, printRolloutStatus),
		newPauseCommand("pause", "Offer the release to no further peer", true),
		newPauseCommand("resume", "End a pause, and continue without the peers that have failed or are missing", false))
}

func newPublishCommand() *cobra.Command {
	soak, publicKeys := time.Hour, buildinfo.ListUpdateKeys()
	command := newOperatorCommand(&cobra.Command{
		Use: "publish RELEASE_DIRECTORY", Short: "Store a signed release on the gateways, and offer it to the peers in stages", Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, run *operatorRun) error {
		if soak < 100*time.Millisecond {
			return cliutil.UsageErrorf("--soak is %v; expected at least 100ms", soak)
		}
		if len(publicKeys) == 0 {
			return cliutil.UsageErrorf("this program was built without UPDATE_KEYS; pass the key of the peers' programs as --public-key")
		}
		if err := run.PublishRelease(ctx, run.arguments[0], publicKeys, soak); err != nil {
			return err
		}
		return printRolloutStatus(ctx, run)
	})
	command.Flags().Var((*cliutil.Duration)(&soak), "soak", "how long a peer must run the release to count as healthy; its trial is 24 times as long")
	command.Flags().StringSliceVar(&publicKeys, "public-key", publicKeys, "minisign key that the peers' programs trust")
	return command
}

type platformRollout struct {
	Platform       string `json:"platform"`
	State          string `json:"state"`
	RemainingCount int64  `json:"remaining"`
	SoakingCount   int64  `json:"soaking"`
	MissingCount   int64  `json:"missing"`
	HealthyCount   int64  `json:"healthy"`
	FailedCount    int64  `json:"failed"`
	DeclinedCount  int64  `json:"declined"`
	WaivedCount    int64  `json:"waived"`
	FailureReason  string `json:"failure_reason,omitempty"`
	DeclineReason  string `json:"decline_reason,omitempty"`
}

func printRolloutStatus(ctx context.Context, run *operatorRun) error {
	status, err := run.GetRolloutStatus(ctx)
	if err != nil {
		return err
	}
	platforms, peersByVersion := []platformRollout{}, map[string]int64{}
	for _, p := range status.Platforms {
		platforms = append(platforms, platformRollout{
			p.Platform, p.State, p.RemainingCount, p.SoakingCount, p.MissingCount, p.HealthyCount, p.FailedCount, p.DeclinedCount, p.WaivedCount, p.FailureReason, p.DeclineReason,
		})
	}
	for version, peerCount := range status.PeersByVersion {
		peersByVersion[cmp.Or(version, "unknown")] += peerCount
	}
	return cliutil.PrintResult(run.command, map[string]any{
		"version": status.Rollout.GetVersion(), "paused": status.Rollout.GetIsPaused(), "soak_ms": status.Rollout.GetSoakMs(),
		"platforms": platforms, "peers_by_version": peersByVersion,
	}, formatRollout(status.Rollout, platforms)+formatVersionCounts(peersByVersion))
}

func formatRollout(current *wire.Rollout, platforms []platformRollout) string {
	if current == nil {
		return "No release is published.\n"
	}
	var text, reasons strings.Builder
	fmt.Fprintf(&text, "Release %s, with a soak time of %v\n", current.Version, time.Duration(current.SoakMs)*time.Millisecond)
	if current.IsPaused {
		text.WriteString("The rollout is paused.\n")
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PLATFORM\tSTATE\tREMAINING\tSOAKING\tMISSING\tHEALTHY\tFAILED\tDECLINED\tWAIVED")
	for _, p := range platforms {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\n",
			p.Platform, p.State, p.RemainingCount, p.SoakingCount, p.MissingCount, p.HealthyCount, p.FailedCount, p.DeclinedCount, p.WaivedCount)
		if p.FailureReason != "" {
			fmt.Fprintf(&reasons, "A peer on %s failed: %s\n", p.Platform, cliutil.EscapeText(p.FailureReason))
		}
		if p.DeclineReason != "" {
			fmt.Fprintf(&reasons, "A peer on %s declined: %s\n", p.Platform, cliutil.EscapeText(p.DeclineReason))
		}
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String() + reasons.String()
}

func formatVersionCounts(peersByVersion map[string]int64) string {
	versions := slices.Collect(maps.Keys(peersByVersion))
	semver.Sort(versions)
	text := "\n  PEERS  VERSION\n"
	for _, version := range slices.Backward(versions) {
		text += fmt.Sprintf("%7d  %s\n", peersByVersion[version], version)
	}
	return text
}
