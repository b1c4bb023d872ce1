package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

const (
	receiptPollInterval = 250 * time.Millisecond
	// confirmationTimeout is how long a takedown waits for gateways and online holders, once its names are removed.
	confirmationTimeout = 5 * time.Second
)

type takedownFlags struct {
	reason                              string
	isLift, isReceipt, isList, isDryRun bool
}

func newTakedownCommand() *cobra.Command {
	f := &takedownFlags{}
	command := newClientCommand(&cobra.Command{
		Use:   "takedown SHA256",
		Short: "Remove content under all its names, and refuse its upload",
		Long: `Delete content with every name and retained version that has it, and refuse its upload until --lift. There is no undo.
The command needs a credential of the whole cluster with --allow-purge. 'holdfast stat NAME' prints a name's SHA-256.

The receipt lists the removed names, and the gateways and holders that have yet to confirm. The exit code is 4 while a
gateway may still serve the content. The cluster then finishes by itself, and --receipt shows the current state.`,
		Example: `  holdfast takedown SHA256 --dry-run
  holdfast takedown SHA256 --reason 'Request 2024-17 of the family'
  holdfast takedown SHA256 --receipt
  holdfast takedown --list`,
		Args: cobra.MaximumNArgs(1),
	}, f.runTakedown)
	flags := command.Flags()
	flags.StringVar(&f.reason, "reason", "", "why the content is removed; recorded in the receipt and the audit log")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "list the names that would be removed, and change nothing")
	flags.BoolVar(&f.isReceipt, "receipt", false, "print the current receipt of the content's takedown")
	flags.BoolVar(&f.isLift, "lift", false, "accept the content again; nothing is brought back")
	flags.BoolVar(&f.isList, "list", false, "list all takedowns")
	command.MarkFlagsMutuallyExclusive("reason", "receipt", "lift", "list")
	command.MarkFlagsMutuallyExclusive("dry-run", "receipt", "lift", "list")
	return command
}

func (f *takedownFlags) runTakedown(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) (err error) {
	switch {
	case f.isList && len(arguments) == 0:
		return listTakedowns(ctx, command, archive)
	case f.isList || len(arguments) == 0:
		return cliutil.UsageErrorf("expected either SHA256 or --list")
	case !isHash(arguments[0]):
		return cliutil.UsageErrorf("%.100q is no SHA-256; 'holdfast stat NAME' prints that of a name", arguments[0])
	}
	var receipt client.Receipt
	switch hash, reason := strings.ToLower(arguments[0]), strings.TrimSpace(f.reason); {
	case f.isDryRun:
		return planTakedown(ctx, command, archive, hash)
	case f.isReceipt:
		receipt, err = archive.GetReceipt(ctx, hash)
	case f.isLift:
		receipt, err = archive.LiftTakedown(ctx, hash)
	case reason == "" || len(reason) > client.MaxReasonBytes:
		return cliutil.UsageErrorf("--reason has %d bytes; expected 1 to %d", len(reason), client.MaxReasonBytes)
	default:
		receipt, err = runTakedown(ctx, command, archive, hash, reason)
	}
	if err == nil {
		err = printReceipt(ctx, command, archive, receipt)
	}
	if err == nil && receipt.AwaitsRequest {
		err = cliutil.WithExitCode(cliutil.ExitUnavailable, errors.New("the takedown is from before an accepted loss, and blocks the content without removing it; "+
			"repeat it with --reason, or use --lift if it was lifted in the lost time"))
	} else if err == nil && receipt.State == client.TakedownPending {
		err = cliutil.WithExitCode(cliutil.ExitUnavailable, fmt.Errorf("the takedown is pending: %d shards still have names, and %d gateways have not confirmed; "+
			"it finishes once those are back, or after holdfast gateways remove", receipt.PendingShardCount, len(receipt.PendingGateways)))
	}
	return err
}

// runTakedown waits until the names are removed, and then briefly for the servers and peers that may be about to confirm.
func runTakedown(ctx context.Context, command *cobra.Command, archive *client.Client, hash, reason string) (client.Receipt, error) {
	receipt, err := archive.TakeDown(ctx, hash, reason)
	if err == nil && receipt.Reason != reason {
		command.PrintErrln("the content was taken down before, and keeps that reason")
	}
	isOnline := func(holder client.Copy) bool { return holder.State == "online" }
	for deadline, loggedAt := time.Now().Add(confirmationTimeout), time.Now(); err == nil; receipt, err = archive.GetReceipt(ctx, hash) {
		if receipt.PendingShardCount > 0 {
			if deadline = time.Now().Add(confirmationTimeout); time.Since(loggedAt) > confirmationTimeout {
				command.PrintErrf("%d names removed; waiting for %d shards\n", receipt.RemovedNameCount, receipt.PendingShardCount)
				loggedAt = time.Now()
			}
		} else if time.Now().After(deadline) || receipt.State != client.TakedownPending && !slices.ContainsFunc(receipt.PendingHolders, isOnline) {
			break
		}
		if !syncutil.Sleep(ctx, receiptPollInterval) {
			return receipt, ctx.Err()
		}
	}
	return receipt, err
}

func planTakedown(ctx context.Context, command *cobra.Command, archive *client.Client, hash string) error {
	planned := cliutil.NewJSONList[string](command, "planned")
	defer planned.Close()
	for name, err := range archive.ListFileNames(ctx, hash) {
		if err == nil {
			err = planned.PrintItem(name.String(), formatPlannedChange(name.String(), "removed"))
		}
		if err != nil {
			return err
		}
	}
	if !cliutil.IsJSON(command) {
		return cliutil.PrintResult(command, nil, formatPlannedChange(hash, "blocked"))
	}
	return planned.Finish(map[string]any{"dry_run": true})
}

func formatTakedownEvent(event client.TakedownEvent) string {
	return fmt.Sprintf("%s by %q (%s)", event.Time.Format(time.RFC3339), event.Credential, event.AccessKey)
}

// printReceipt prints every removed name.
func printReceipt(ctx context.Context, command *cobra.Command, archive *client.Client, receipt client.Receipt) error {
	if !cliutil.IsJSON(command) {
		if _, err := io.WriteString(command.OutOrStdout(), formatReceipt(receipt)); err != nil {
			return err
		}
	}
	removed := cliutil.NewJSONList[client.FileName](command, "removed_names")
	defer removed.Close()
	for name, err := range archive.ListRemovedNames(ctx, receipt.SHA256) {
		if err == nil {
			err = removed.PrintItem(name, "  "+cliutil.EscapeText(name.String())+"\n")
		}
		if err != nil {
			return err
		}
	}
	// The outer field hides the receipt's first page.
	receipt.NextAfter = ""
	return removed.Finish(struct {
		client.Receipt
		RemovedNames []client.FileName `json:"removed_names,omitempty"`
	}{Receipt: receipt})
}

// formatReceipt ends with the heading of the removed names.
func formatReceipt(receipt client.Receipt) string {
	var text strings.Builder
	fmt.Fprintf(&text, "sha256:    %s\nstate:     %s\nreason:    %s\nstarted:   %s\n",
		receipt.SHA256, receipt.State, cliutil.EscapeText(receipt.Reason), formatTakedownEvent(receipt.Started))
	if !receipt.CompletedAt.IsZero() {
		fmt.Fprintf(&text, "completed: %s\n", receipt.CompletedAt.Format(time.RFC3339))
	}
	if receipt.State == client.TakedownLifted {
		fmt.Fprintf(&text, "lifted:    %s\n", formatTakedownEvent(receipt.Lifted))
	} else {
		fmt.Fprintf(&text, "gateways yet to confirm: %d\n", len(receipt.PendingGateways))
		for _, gateway := range receipt.PendingGateways {
			fmt.Fprintf(&text, "  %s  %s\n", gateway.ID, cliutil.EscapeText(gateway.Address))
		}
		fmt.Fprintf(&text, "holders yet to confirm: %d\n", len(receipt.PendingHolders))
		for _, holder := range receipt.PendingHolders {
			fmt.Fprintf(&text, "  %s  %-9s  %s\n", holder.PeerID, holder.State, cliutil.EscapeText(holder.Peer))
		}
		if receipt.MayHaveUnrecordedHolders {
			text.WriteString("  after the catalog's accepted loss, further peers may have copies; each removes them when it is online\n")
		}
	}
	fmt.Fprintf(&text, "names removed: %d\n", receipt.RemovedNameCount)
	return text.String()
}

func listTakedowns(ctx context.Context, command *cobra.Command, archive *client.Client) error {
	takedowns := []client.Takedown{}
	for takedown, err := range archive.ListTakedowns(ctx) {
		if err != nil {
			return err
		}
		takedowns = append(takedowns, takedown)
	}
	slices.SortStableFunc(takedowns, func(a, b client.Takedown) int { return a.Started.Time.Compare(b.Started.Time) })
	var text strings.Builder
	for _, takedown := range takedowns {
		fmt.Fprintf(&text, "%s  %s  %-8s  %q  %s\n", takedown.SHA256, formatLocalTime(takedown.Started.Time), takedown.State,
			takedown.Started.Credential, cliutil.EscapeText(takedown.Reason))
	}
	return cliutil.PrintResult(command, map[string]any{"takedowns": takedowns}, text.String())
}
