package cli

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/memorybudget"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/rolecli"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/storehost"
)

const gatewayStoreTimeout = 20 * time.Second

func newLogStoreCommand() *cobra.Command {
	var server serverFlags
	var config storehost.StandaloneConfig
	command := &cobra.Command{
		Use:   "log-store",
		Short: "Run a log store, which keeps the catalog's log apart from the coordinators",
		Long: `Run a log store alone, for another site or a large cluster. Every gateway already contains one.

The store announces itself to the coordinators, which prefer it to the gateways' stores.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Cluster, err = server.loadClusterFile(); err != nil {
				return err
			}
			config.DataDirectory, config.ListenAddress, config.AdvertiseAddress = server.DataDirectory, server.linkAddress, server.advertiseAddress
			config.Site = server.site
			return server.runServer(command, func(ctx context.Context, logger *slog.Logger, budget memorybudget.Budget) error {
				config.Logger, config.Memory = logger, budget
				return storehost.Run(ctx, config)
			})
		},
	}
	server.addFlags(command)
	command.Flags().StringVar(&config.MetricsAddress, "metrics-address", "", "host:port that serves /metrics and /healthz without authentication (default: off)")
	return command
}

func newLogStoresCommand() *cobra.Command {
	list := newOperatorCommand(&cobra.Command{Use: "list", Short: "List each catalog group's log stores, and why it waits"}, printCatalogLog)
	return newParentCommand("log-stores", "List, remove and refill log stores, also while the catalog is stopped", list, newRemoveLogStoresCommand(), newRefillLogStoresCommand())
}

func newRemoveLogStoresCommand() *cobra.Command {
	var waitTimeout time.Duration
	request := &logstorepb.RetireRequest{}
	command := newOperatorCommand(&cobra.Command{
		Use:   "remove ADDRESS...",
		Short: "Move every group from some log stores to the others",
		Long: `Move every group from some log stores to the others. A removed store is not used again until it restarts.

A group moves only with the agreement of half of its stores. If too few remain for that, pass --confirm-destroyed,
and never start those stores from their old disks: together with old coordinators they could serve an outdated catalog.`,
		Example: "  holdfast log-stores remove --cluster-file cluster-file.json --confirm-destroyed g1:7500 g2:7500",
		Args:    cobra.MinimumNArgs(1),
	}, func(ctx context.Context, run *operatorRun) error {
		request.Addresses = run.arguments
		if err := rolecli.CheckDialAddresses("ADDRESS", request.Addresses...); err != nil {
			return err
		}
		if err := run.CheckRetirement(ctx, request); err != nil {
			return err
		}
		if err := run.RetireLogStores(ctx, request, waitTimeout); err != nil {
			return err
		}
		return printCatalogLog(ctx, run)
	})
	command.Flags().BoolVar(&request.AreDestroyed, "confirm-destroyed", false, "confirm that the stores' disks are lost, so that the groups move without them")
	command.Flags().DurationVar(&waitTimeout, "wait", time.Hour, "how long to wait for the groups to move")
	return command
}

func newRefillLogStoresCommand() *cobra.Command {
	var waitTimeout time.Duration
	var isConfirmed bool
	command := newOperatorCommand(&cobra.Command{
		Use:   "refill",
		Short: "Start the groups whose log stores are empty from the coordinators' disks",
		Long: `Start the groups whose log stores are empty, or that have none yet, from the coordinators' disks, and fill the stores.

Coordinators that start cannot tell that their disks are old, and an empty store cannot show it. First start every stopped
gateway and log store, because one may have the log. With old disks, this command undoes the later changes.`,
		Example: "  holdfast log-stores refill --cluster-file cluster-file.json --confirm-current",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, run *operatorRun) error {
		if !isConfirmed {
			return cliutil.UsageErrorf("pass --confirm-current if no coordinator's disk was restored from a snapshot or a copy; otherwise see 'holdfast restore --help'")
		}
		if err := run.RefillLogStores(ctx, waitTimeout); err != nil {
			return err
		}
		return printCatalogLog(ctx, run)
	})
	command.Flags().BoolVar(&isConfirmed, "confirm-current", false, "confirm that the coordinators' disks are those on which they last ran")
	command.Flags().DurationVar(&waitTimeout, "wait", time.Hour, "how long to wait for the groups to start")
	return command
}

func printCatalogLog(ctx context.Context, run *operatorRun) error {
	log := run.GetCatalogLog(ctx)
	var text strings.Builder
	for _, store := range log.Stores {
		fmt.Fprintf(&text, "%s  %-7s  stores %d groups\n", store.Address, store.State, store.GroupCount)
	}
	for _, group := range log.Groups {
		var copies []string
		for _, logCopy := range group.Copies {
			copies = append(copies, formatLogCopy(logCopy))
		}
		fmt.Fprintf(&text, "group %-3d %-8s  %s\n", group.ID, group.State, strings.Join(copies, "  "))
	}
	return cliutil.PrintResult(run.command, log, text.String()+formatCatalogLog(log))
}

func formatLogCopy(logCopy client.LogCopy) string {
	details := logCopy.State
	if logCopy.LagEntries != nil {
		details += fmt.Sprintf(", lag %d", *logCopy.LagEntries)
	}
	if logCopy.IsLeaving {
		details += ", leaving"
	}
	return fmt.Sprintf("%s (%s)", logCopy.Address, details)
}

// formatCatalogLog returns the summary that status prints.
func formatCatalogLog(log client.CatalogLog) string {
	isUsed, hasUnknownLag, maxLagEntries := map[string]bool{}, map[string]bool{}, uint64(0)
	for _, group := range log.Groups {
		for _, logCopy := range group.Copies {
			if isUsed[logCopy.Address] = true; logCopy.LagEntries != nil {
				maxLagEntries = max(maxLagEntries, *logCopy.LagEntries)
			} else {
				hasUnknownLag[logCopy.Address] = true
			}
		}
	}
	lag := fmt.Sprintf("greatest lag %d entries", maxLagEntries)
	if len(hasUnknownLag) > 0 {
		lag += fmt.Sprintf(", but unknown for %d of the stores", len(hasUnknownLag))
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Catalog:  %s; %d groups on %d log stores; %s\n", log.State, len(log.Groups), len(isUsed), lag)
	for _, problem := range log.Problems {
		fmt.Fprintf(&text, "Problem:  %s\n", problem)
	}
	for _, limit := range log.Limits {
		fmt.Fprintf(&text, "Limit:    %s\n", limit)
	}
	return text.String() + formatFaultTolerance(log.FaultTolerance)
}

// retireGatewayStore moves the groups of a removed gateway now, and not after selection.ReplacementTimeout.
func retireGatewayStore(ctx context.Context, run *operatorRun, address string) {
	if err := run.RetireLogStores(ctx, &logstorepb.RetireRequest{Addresses: []string{address}}, gatewayStoreTimeout); err != nil {
		run.command.PrintErrf("The gateway is removed, but its log store is still in use %v\nTo wait for that, run 'holdfast log-stores remove %s'.\n", err, address)
	}
}
