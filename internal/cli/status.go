package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newStatusCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "status [SHA256]",
		Short: "Summarize the cluster, or list the copies of one file",
		Args:  cobra.MaximumNArgs(1),
	}, func(ctx context.Context, command *cobra.Command, cluster *client.Client, arguments []string) error {
		if len(arguments) == 1 {
			list, err := cluster.ListCopies(ctx, arguments[0])
			if err != nil {
				return err
			}
			return cliutil.PrintResult(command, list, formatCopies(list))
		}
		return printClusterStatus(ctx, command, cluster)
	})
}

// printClusterStatus asks for the log and the reads first, because they need no quorum, and the log says why the rest may be unavailable.
func printClusterStatus(ctx context.Context, command *cobra.Command, cluster *client.Client) error {
	var result struct {
		*client.Status
		// Code and Message are those of the error while shards are unavailable.
		Code       string             `json:"code,omitempty"`
		Message    string             `json:"message,omitempty"`
		CatalogLog *client.CatalogLog `json:"catalog_log,omitempty"`
		Reads      *client.ReadCounts `json:"reads,omitempty"`
	}
	var logText, readText string
	log, err := cluster.GetCatalogLog(ctx)
	if err == nil {
		result.CatalogLog, logText = &log, formatCatalogLog(log)
	} else if !errors.Is(err, client.ErrNotFound) { // A client may be newer than the gateway.
		return err
	}
	if reads, err := cluster.GetReadCounts(ctx); err == nil {
		result.Reads, readText = &reads, formatReadCounts(reads)
	} else if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	var statusText string
	status, err := cluster.GetPartialStatus(ctx)
	if err == nil {
		result.Status, statusText = &status, formatStatus(status)
	}
	if count := status.UnavailableShardCount; count > 0 {
		err = cliutil.WithExitCode(cliutil.ExitUnavailable, fmt.Errorf("%d shards are unavailable, so the counts of files and copies are incomplete", count))
	}
	if err != nil {
		result.Code, result.Message = cliutil.GetExitCode(err).String(), err.Error()
	}
	return cmp.Or(cliutil.PrintResult(command, result, statusText+readText+logText), err)
}

func formatReadCounts(reads client.ReadCounts) string {
	text := fmt.Sprintf("Reads:    %d in the last minute; %d failed, %d late\n", reads.ReadCount, reads.FailedCount, reads.LateCount)
	if len(reads.MissingGateways) > 0 {
		text += fmt.Sprintf("          partial: no answer from %s\n", strings.Join(reads.MissingGateways, ", "))
	}
	if len(reads.NewGateways) > 0 {
		text += fmt.Sprintf("          partial: %s started within that minute\n", strings.Join(reads.NewGateways, ", "))
	}
	if peak := reads.UplinkPeak; peak != nil {
		text += fmt.Sprintf("Uplinks:  %.0f%% used in the last day's busiest hour, from %s\n", 100*peak.Fraction, peak.Hour.Format("15:04 MST"))
		if peak.IsNearCapacity {
			text += "          warning: demand is near the peers' capacity; enlarge the gateways' caches, or add peers\n"
		}
	}
	return text
}

func formatStatus(status client.Status) string {
	uploads := "accepted"
	if status.Capacity != nil && status.Capacity.IsFull {
		uploads = "refused: the peers' remaining space is needed to keep the stored files safe"
	} else if !status.AcceptingUploads {
		uploads = fmt.Sprintf("refused: %d churn groups have an online peer with free space; %d are needed", status.ChurnGroupsAccepting, wire.AcknowledgementGroups)
	}
	var text strings.Builder
	if count := status.UnavailableShardCount; count > 0 {
		uploads = "refused for the unavailable shards; for the others " + uploads
		fmt.Fprintf(&text, "Shards:   %d are unavailable; the counts below omit their files\n", count)
	}
	fmt.Fprintf(&text, "Peers:    %d of %d online, in %d churn groups\n", status.PeersOnline, status.PeersKnown, status.ChurnGroupsOnline)
	if status.OutdatedPeerCount > 0 {
		fmt.Fprintf(&text, "Outdated: %d peers get no copies and cannot leave until they are upgraded: %q\n", status.OutdatedPeerCount, status.OutdatedPeers)
	}
	fmt.Fprintf(&text, "Uploads:  %s\n%s", uploads, formatCapacity(status.Capacity))
	fmt.Fprintf(&text, "Files:    %d (%s) in %d volumes; %d unreachable\n", status.FileCount, cliutil.FormatBytes(status.StoredBytes), status.VolumeCount, status.UnreachableFiles)
	fmt.Fprintf(&text, "Versions: %d retained (%s)\n", status.VersionCount, cliutil.FormatBytes(status.VersionBytes))
	fmt.Fprintf(&text, "Copies:   mean %.1f, maximum %d; %d files over the limit\n", status.MeanCountedCopies, status.MaxCountedCopies, status.OverLimitFiles)
	fmt.Fprintf(&text, "Repair:   %s in total; %d active transfers\n", cliutil.FormatBytes(status.RepairBytesTotal), status.ActiveTransfers)
	for copyCount, fileCount := range status.FilesByCountedCopies {
		if fileCount > 0 {
			fmt.Fprintf(&text, "Files with %d copies, online or not: %d\n", copyCount, fileCount)
		}
	}
	for copyCount, fileCount := range status.FilesByReachableCopies {
		if fileCount > 0 {
			fmt.Fprintf(&text, "Files with %d reachable copies: %d\n", copyCount, fileCount)
		}
	}
	return text.String()
}

func formatCopies(list client.CopyList) string {
	var text strings.Builder
	fmt.Fprintf(&text, "File ID: %s\n%-20s %-10s %s\n", list.FileID, "PEER", "STATE", "CHURN GROUP")
	for _, entry := range slices.Concat(list.Copies, list.LostCopies) {
		// Volunteers choose these names, so quoting keeps control characters out of the operator's terminal.
		fmt.Fprintf(&text, "%-20q %-10s %q\n", entry.Peer, entry.State, entry.ChurnGroup)
	}
	return text.String()
}
