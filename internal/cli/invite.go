package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/rolecli"
	"github.com/selwyn-commons/holdfast/internal/cluster/invitations"
)

// optionalRecordTimeout bounds the wait for the record of an invitation that needs no coordinator.
const optionalRecordTimeout = 3 * time.Second

func newInviteCommand() *cobra.Command {
	options := &invitations.Options{Lifetime: invitations.DefaultLifetime}
	command := newJobCommand(&cobra.Command{
		Use:   "invite",
		Short: "Print invitations that let peers join",
		Long: `Print invitations, one a line. Any number of peers can join with each, unless --max-uses limits that, or --name
makes it personal: then it admits one peer, which keeps its identity when its disk is wiped.

The command needs the cluster file, or a token from 'holdfast credentials create --role invite', which cannot use --name or --gateway-addresses.`,
		Example: "  holdfast invite --cluster-file cluster-file.json --count 500 --max-uses 1 --label newsletter > invitations.txt",
	}, func(ctx context.Context, run *operatorRun) error { return runInvite(ctx, run, *options) },
		func(ctx context.Context, command *cobra.Command, archive *client.Client, _ []string) error {
			return requestInvitations(ctx, command, archive, *options)
		})
	flags := command.Flags()
	flags.StringVar(&options.PeerName, "name", "", "name of the one peer that the invitation is for")
	flags.Var((*cliutil.Duration)(&options.Lifetime), "lifetime", "how long peers can join with it; 0 means no expiry")
	flags.IntVar(&options.MaxUses, "max-uses", 0, "most peers that can join with each invitation; 0 means no limit")
	flags.IntVar(&options.Count, "count", 1, "number of invitations")
	flags.StringVar(&options.Label, "label", "", "note that 'holdfast invitations list' shows")
	flags.StringSliceVar(&options.GatewayAddresses, "gateway-addresses", nil, "link host:port of gateways (default: those registered with the coordinators)")
	return command
}

func runInvite(ctx context.Context, run *operatorRun, options invitations.Options) error {
	if err := errors.Join(options.Validate(), rolecli.CheckDialAddresses("--gateway-addresses", options.GatewayAddresses...)); err != nil {
		return err
	}
	isRecordOptional := len(options.GatewayAddresses) > 0 && options.MaxUses == 0
	if isRecordOptional {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, optionalRecordTimeout)
		defer cancel()
	} else if err := addGatewayAddresses(ctx, run, &options); err != nil {
		return cliutil.WithExitCode(cliutil.ExitUnavailable, err)
	}
	issued, err := run.CreateInvitations(ctx, options)
	if err != nil && !isRecordOptional {
		return err
	} else if err != nil {
		run.command.PrintErrf("the invitations work, but 'holdfast invitations list' may omit them: %v\n", err)
	}
	return printInvitations(run.command, issued, options.GatewayAddresses)
}

func requestInvitations(ctx context.Context, command *cobra.Command, archive *client.Client, options invitations.Options) error {
	if options.PeerName != "" || len(options.GatewayAddresses) > 0 {
		return cliutil.UsageErrorf("--name and --gateway-addresses need --cluster-file; with a token, invite one volunteer with --max-uses 1 and --label")
	}
	if err := options.Validate(); err != nil {
		return cliutil.WithExitCode(cliutil.ExitUsage, err)
	}
	lifetimeSeconds := uint32(min(math.Ceil(options.Lifetime.Seconds()), math.MaxUint32))
	created, err := archive.CreateInvitations(ctx, client.InvitationRequest{Count: options.Count, MaxUses: options.MaxUses, Label: options.Label, LifetimeSeconds: &lifetimeSeconds})
	if err != nil {
		return err
	}
	return printInvitations(command, created.Invitations, created.GatewayAddresses)
}

// addGatewayAddresses gives options the registered gateways, unless it has addresses.
func addGatewayAddresses(ctx context.Context, run *operatorRun, options *invitations.Options) error {
	directory, err := run.GetCurrentDirectory(ctx)
	if err != nil {
		return fmt.Errorf("ask coordinators %v: %w; start a quorum of them, or pass --gateway-addresses without --max-uses", run.ClusterFile.CoordinatorAddresses, err)
	}
	if len(options.GatewayAddresses) == 0 {
		options.GatewayAddresses = directory.GatewayAddresses
	}
	if len(options.GatewayAddresses) == 0 {
		return errors.New("no gateway is registered; start one, or pass --gateway-addresses")
	}
	return nil
}

func printInvitations(command *cobra.Command, issued []invitations.Issued, gatewayAddresses []string) error {
	var text strings.Builder
	for _, invitation := range issued {
		fmt.Fprintln(&text, invitation.Text)
	}
	return cliutil.PrintResult(command, map[string]any{
		"invitation": issued[0].Text, "invitation_id": issued[0].ID, "invitations": issued, "gateway_addresses": gatewayAddresses,
	}, text.String())
}

func newInvitationsCommand() *cobra.Command {
	return newParentCommand("invitations", "Show the invitations",
		newJobCommand(&cobra.Command{Use: "list", Short: "List the invitations with their use"}, func(ctx context.Context, run *operatorRun) error {
			summaries, err := run.ListInvitations(ctx)
			if err != nil {
				return err
			}
			return printInvitationList(run.command, summaries)
		}, func(ctx context.Context, command *cobra.Command, archive *client.Client, _ []string) error {
			summaries, err := archive.ListInvitations(ctx)
			if err != nil {
				return err
			}
			return printInvitationList(command, summaries)
		}))
}

func printInvitationList(command *cobra.Command, summaries []invitations.Summary) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tSTATE\tUSES\tCREATED\tEXPIRES\tCREATED BY\tNAME\tLABEL")
	for _, summary := range summaries {
		uses, expiry := fmt.Sprint(summary.UseCount), "never"
		if summary.MaxUses > 0 {
			uses += fmt.Sprint(" of ", summary.MaxUses)
		}
		if !summary.ExpiresAt.IsZero() {
			expiry = summary.ExpiresAt.Format(time.DateOnly)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", summary.ID, summary.State, uses, summary.CreatedAt.Format(time.DateOnly), expiry,
			cliutil.EscapeText(summary.CreatedBy), summary.PeerName, summary.Label)
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return cliutil.PrintResult(command, map[string]any{"invitations": summaries}, text.String())
}
