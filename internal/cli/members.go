package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/rolecli"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newCoordinatorsCommand() *cobra.Command {
	list := newOperatorCommand(&cobra.Command{Use: "list", Short: "List the coordinators and their replicas"},
		func(ctx context.Context, run *operatorRun) error {
			directory, err := run.GetNewestDirectory(ctx)
			if err != nil {
				return err
			}
			return printCoordinators(ctx, run, directory)
		})
	return newParentCommand("coordinators", "List, add, replace and remove coordinators while serving", list,
		newChangeCommand("add NEW", "Move a share of the replicas to a running, empty coordinator"),
		newChangeCommand("replace OLD NEW", "Move a coordinator's replicas to a running, empty one; OLD may be down"),
		newChangeCommand("remove OLD...", "Move the replicas of some coordinators, which may be down, to the others"))
}

// newChangeCommand returns a command whose arguments are the OLD and NEW addresses that usage names.
func newChangeCommand(usage, summary string) *cobra.Command {
	var waitTimeout time.Duration
	parameters := strings.Fields(usage)[1:]
	checkArguments := cobra.ExactArgs(len(parameters))
	if strings.HasSuffix(usage, "...") {
		checkArguments = cobra.MinimumNArgs(1)
	}
	command := newOperatorCommand(&cobra.Command{Use: usage, Short: summary, Args: checkArguments},
		func(ctx context.Context, run *operatorRun) error {
			var added string
			var removed []string
			for index, address := range run.arguments {
				parameter := strings.TrimSuffix(parameters[min(index, len(parameters)-1)], "...")
				if err := rolecli.CheckDialAddresses(parameter, address); err != nil {
					return err
				}
				if parameter == "NEW" {
					added = address
				} else {
					removed = append(removed, address)
				}
			}
			if slices.Contains(removed, added) {
				return cliutil.UsageErrorf("OLD and NEW are both %s; a coordinator that restarts with an empty disk at its address needs no command", added)
			}
			directory, err := run.ChangeCoordinators(ctx, added, removed, waitTimeout, run.saveCoordinators)
			if err != nil {
				return err
			}
			run.command.PrintErrf("The replicas have moved. Copy the updated %s to every server, for its next start.\n", run.clusterFilePath)
			for _, address := range removed {
				run.command.PrintErrf("Coordinator %s can now be stopped.\n", address)
			}
			return printCoordinators(ctx, run, directory)
		})
	command.Flags().DurationVar(&waitTimeout, "wait", time.Hour, "how long to wait for the replicas to move")
	return command
}

type coordinatorRow struct {
	Address string `json:"address"`
	Site    string `json:"site,omitempty"`
	// State is down, leaving, catching_up or current.
	State string `json:"state"`
	// VoterCount is the directory's assignment, and LeaderCount what the coordinator reports.
	VoterCount  int `json:"voter_count"`
	LeaderCount int `json:"leader_count"`
}

func printCoordinators(ctx context.Context, run *operatorRun, directory *wire.Directory) error {
	statuses := run.GetCoordinatorStatuses(ctx, directory)
	var rows []coordinatorRow
	var text strings.Builder
	for _, address := range slices.Sorted(slices.Values(directory.Groups[wire.RootGroup].ListAddresses())) {
		row := coordinatorRow{Address: address, Site: directory.GetSite(address), State: "current"}
		for groupID, members := range directory.Groups {
			replica := statuses.FindReplica(address, groupID)
			if slices.Contains(members.Voters, address) {
				row.VoterCount++
			}
			if replica.GetIsLeader() {
				row.LeaderCount++
			}
			if slices.Contains(members.ListAddresses(), address) && (!replica.GetIsCurrent() || replica.Epoch != directory.Epoch) {
				row.State = "catching_up"
			}
		}
		if statuses[address] == nil {
			row.State = "down"
		} else if !slices.Contains(directory.CoordinatorAddresses, address) {
			row.State = "leaving"
		}
		rows = append(rows, row)
		fmt.Fprintf(&text, "%s  %-11s  votes in %d groups, leads %d%s\n", address, row.State, row.VoterCount, row.LeaderCount, formatSite(row.Site))
	}
	return cliutil.PrintResult(run.command, map[string]any{"epoch": directory.Epoch, "coordinators": rows}, text.String())
}

// formatSite returns the end of a server's line in a list.
func formatSite(site string) string {
	if site == "" {
		return ""
	}
	return "  site " + site
}

func newGatewaysCommand() *cobra.Command {
	var isConfirmedStopped bool
	remove := newOperatorCommand(&cobra.Command{Use: "remove ADDRESS", Short: "Remove a stopped gateway", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, run *operatorRun) error { return removeGateway(ctx, run, isConfirmedStopped) })
	remove.Flags().BoolVar(&isConfirmedStopped, "confirm-stopped", false,
		"state that the gateway's process has ended although it recorded no stop; one that still runs can serve deleted files and accept revoked credentials")
	return newParentCommand("gateways", "List and remove gateways; a gateway adds itself when it starts",
		newOperatorCommand(&cobra.Command{Use: "list", Short: "List the gateways' link addresses"}, func(ctx context.Context, run *operatorRun) error {
			directory, err := run.GetCurrentDirectory(ctx)
			if err != nil {
				return err
			}
			return printGateways(ctx, run, directory)
		}),
		remove)
}

func removeGateway(ctx context.Context, run *operatorRun, isConfirmedStopped bool) error {
	for address, keepsReplacement := run.arguments[0], false; ; {
		directory, err := run.GetCurrentDirectory(ctx)
		if err != nil {
			return err
		}
		// One confirmation covers either the replaced processes or the current one, which may only be cut off. A retry keeps
		// the choice, because the aborted request may have been applied.
		keepsReplacement = keepsReplacement || isConfirmedStopped && directory.HasReplacedGateway(address)
		// The gateway may register again after the checks.
		request := &wire.UpdateDirectoryRequest{RemoveGateway: address, ExpectedVersion: directory.Version}
		if keepsReplacement {
			request.RemoveGateway, request.ForgetReplacedGateways = "", address
		} else if err := checkGatewayRemoval(ctx, run, directory, isConfirmedStopped); err != nil {
			return err
		}
		if directory, err = run.UpdateDirectory(ctx, request); err == nil {
			if request.RemoveGateway != "" {
				retireGatewayStore(ctx, run, address)
			} else {
				run.command.PrintErrf("The replaced processes at %s are forgotten. Their replacement stays registered; only a further run removes it.\n", address)
			}
			return printGateways(ctx, run, directory)
		}
		if link.GetCode(err) != link.CodeAborted {
			return err
		}
	}
}

func checkGatewayRemoval(ctx context.Context, run *operatorRun, directory *wire.Directory, isConfirmedStopped bool) error {
	switch address := run.arguments[0]; {
	case !slices.Contains(directory.GatewayAddresses, address):
		return link.Errorf(link.CodeNotFound, "%s is not a gateway's link address; the gateways are %v", address, directory.GatewayAddresses)
	case run.IsGatewayRunning(ctx, address):
		return link.Errorf(link.CodeConflict, "gateway %s is running, and would add itself again; to remove it, stop it first", address)
	case len(directory.GatewayAddresses) == 1:
		return link.Errorf(link.CodeConflict, "%s is the last gateway; start another one first", address)
	case !directory.IsGatewayStopped(address) && !isConfirmedStopped:
		return link.Errorf(link.CodeConflict, "gateway %s has recorded no stop, so it may be cut off and still serve clients; "+
			"make sure that its process has ended, then pass --confirm-stopped", address)
	}
	return nil
}

func printGateways(ctx context.Context, run *operatorRun, directory *wire.Directory) error {
	rows := []map[string]any{}
	var text strings.Builder
	for _, address := range directory.GatewayAddresses {
		state := "down"
		if run.IsGatewayRunning(ctx, address) {
			state = "running"
		}
		id := owner.ComputeGatewayID(address).String()
		rows = append(rows, map[string]any{"address": address, "id": id, "state": state, "stop_recorded": directory.IsGatewayStopped(address),
			"has_replaced_process": directory.HasReplacedGateway(address), "site": directory.GetSite(address)})
		note := ""
		if directory.HasReplacedGateway(address) {
			note = "  replaced a process that recorded no stop; deletes by hash and revocations await gateways remove --confirm-stopped"
		} else if state == "down" && !directory.IsGatewayStopped(address) {
			note = "  no stop recorded; deletes by hash and revocations await it"
		}
		fmt.Fprintf(&text, "%s  %-7s  %s%s%s\n", address, state, id, formatSite(directory.GetSite(address)), note)
	}
	return cliutil.PrintResult(run.command, map[string]any{"gateways": rows}, text.String())
}
