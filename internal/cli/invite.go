package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
)

type inviteFlags struct {
	clusterFilePath string
	timeout         time.Duration
	options         identity.InvitationOptions
}

func newInviteCommand() *cobra.Command {
	f := &inviteFlags{options: identity.InvitationOptions{Lifetime: 30 * 24 * time.Hour}}
	command := &cobra.Command{
		Use:   "invite",
		Short: "Print an invitation that lets peers join",
		Long: `Print an invitation. Any number of peers can join with it, unless --name makes it personal:
then it admits one peer, which keeps its identity when its disk is wiped.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runInvite(command) },
	}
	flags := command.Flags()
	flags.StringVar(&f.clusterFilePath, "cluster-file", "", "the file that 'holdfast init' wrote")
	flags.StringVar(&f.options.PeerName, "name", "", "name of the one peer that the invitation is for")
	flags.Var((*cliutil.Duration)(&f.options.Lifetime), "lifetime", "how long peers can join with it; 0 means no expiry")
	flags.StringSliceVar(&f.options.GatewayAddresses, "gateway-addresses", nil, "link host:port of gateways (default: those registered with the coordinators)")
	flags.DurationVar(&f.timeout, "timeout", 10*time.Second, "how long to wait for a coordinator")
	cliutil.RequireFlags(command, "cluster-file")
	return command
}

func (f *inviteFlags) runInvite(command *cobra.Command) error {
	if f.options.Lifetime < 0 {
		return cliutil.UsageErrorf("--lifetime is %v; expected at least 0", f.options.Lifetime)
	}
	if err := checkDialAddresses("--gateway-addresses", f.options.GatewayAddresses...); err != nil {
		return err
	}
	clusterFile, err := identity.LoadClusterFile(f.clusterFilePath)
	if err != nil {
		return err
	}
	if len(f.options.GatewayAddresses) == 0 {
		if f.options.GatewayAddresses, err = f.listGateways(command, clusterFile); err != nil {
			return err
		}
	}
	text, id := identity.NewAuthority(clusterFile.Key).NewInvitation(f.options)
	return cliutil.PrintResult(command, map[string]any{
		"invitation": text, "invitation_id": fmt.Sprintf("%016x", id), "gateway_addresses": f.options.GatewayAddresses,
	}, text+"\n")
}

// listGateways returns the link addresses of the registered gateways.
func (f *inviteFlags) listGateways(command *cobra.Command, clusterFile *identity.ClusterFile) ([]string, error) {
	session := operator.NewSession(clusterFile, f.timeout, cliutil.NewLogger(command, slog.LevelWarn))
	defer session.Close()
	directory, err := session.GetCurrentDirectory(command.Context())
	if err != nil {
		return nil, cliutil.WithExitCode(cliutil.ExitUnavailable,
			fmt.Errorf("ask coordinators %v for the gateways: %w; start a quorum of them, or pass --gateway-addresses", clusterFile.CoordinatorAddresses, err))
	}
	if len(directory.GatewayAddresses) == 0 {
		return nil, cliutil.WithExitCode(cliutil.ExitUnavailable, errors.New("no gateway is registered; start one, or pass --gateway-addresses"))
	}
	return directory.GatewayAddresses, nil
}
