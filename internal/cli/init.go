package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/rolecli"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

type initFlags struct {
	clusterFilePath      string
	coordinatorAddresses []string
	timeout              time.Duration
	isTrial              bool
	settings             *cliutil.SettingsFlags
}

func newInitCommand() *cobra.Command {
	f := &initFlags{}
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster on several machines and print its first token",
		Long: `Create a cluster. init writes the cluster file if it is absent, waits for you to start the coordinators
with copies of it, and bootstraps them. An interrupted init can be run again; a finished one cannot.`,
		Example: "  holdfast init --cluster-file cluster-file.json --coordinators c1:7500,c2:7500,c3:7500",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.runInit(command) },
	}
	flags := command.Flags()
	flags.StringVar(&f.clusterFilePath, "cluster-file", "", "file for the cluster key and the coordinators' addresses")
	flags.StringSliceVar(&f.coordinatorAddresses, "coordinators", nil, "advertised host:port of each coordinator; required for a new cluster file")
	flags.DurationVar(&f.timeout, "timeout", 30*time.Minute, "how long to wait for the coordinators")
	flags.BoolVar(&f.isTrial, "trial", false, "create a trial cluster, whose nodes may all share one computer, for files that need not be safe (or "+trialVariable+"=1)")
	f.settings = cliutil.AddSettingsFlags(flags, wire.NewArchiveSettings())
	cliutil.RequireFlags(command, "cluster-file")
	return command
}

func (f *initFlags) runInit(command *cobra.Command) error {
	clusterFile, settings, err := f.prepareClusterFile(command)
	if err != nil {
		return err
	}
	command.PrintErrf("%s contains the cluster key. Keep it secret and back it up: without it no file can be read.\n", f.clusterFilePath)
	command.PrintErrln("Copy it to each coordinator's machine, and run there:")
	for _, address := range clusterFile.CoordinatorAddresses {
		command.PrintErrf("  holdfast coordinator --cluster-file FILE --data-directory DIR --link-address %s\n", address)
	}
	command.PrintErrf("Waiting up to %v for the coordinators.\n", f.timeout)
	ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	authority := identity.NewAuthority(clusterFile.Key)
	pool := link.NewPool(authority.NewClientTLS())
	defer pool.Close()
	accessKey := identity.NewAccessKey()
	credential := &wire.Credential{AccessKey: accessKey, Name: "initial", AllowsPurge: new(settings.GetIsTrial())}
	err = clusterclient.Bootstrap(ctx, pool, clusterFile.CoordinatorAddresses, settings, credential)
	switch {
	case link.GetCode(err) == link.CodeConflict:
		return cliutil.WithExitCode(cliutil.ExitConflict, err)
	case err != nil:
		return fmt.Errorf("%w; run init again to continue", err)
	}
	clusterFile.Initialized = true
	if err := clusterFile.Save(f.clusterFilePath); err != nil {
		return err
	}
	command.PrintErrf("The cluster is initialized. Copy the updated %s to every coordinator and gateway. The first token is:\n", f.clusterFilePath)
	token := authority.DeriveToken(accessKey)
	return cliutil.PrintResult(command, map[string]string{
		"cluster_file": f.clusterFilePath, "token": token, "access_key": accessKey, "secret_key": authority.DeriveSecretKey(accessKey),
	}, token+"\n")
}

// prepareClusterFile loads the cluster file, or creates it once the flags are known to be valid.
func (f *initFlags) prepareClusterFile(command *cobra.Command) (*identity.ClusterFile, *wire.Settings, error) {
	clusterFile, err := identity.LoadClusterFile(f.clusterFilePath)
	isNew := errors.Is(err, fs.ErrNotExist)
	switch {
	case isNew && len(f.coordinatorAddresses) == 0:
		return nil, nil, cliutil.UsageErrorf("--coordinators is required, because %s does not exist", f.clusterFilePath)
	case isNew:
		clusterFile = &identity.ClusterFile{Key: crypt.NewKey(), CoordinatorAddresses: f.coordinatorAddresses}
	case err != nil:
		return nil, nil, err
	case clusterFile.Initialized:
		return nil, nil, cliutil.WithExitCode(cliutil.ExitConflict,
			fmt.Errorf("the cluster of %s is already initialized; use another --cluster-file for a new cluster", f.clusterFilePath))
	case f.coordinatorAddresses != nil && !slices.Equal(f.coordinatorAddresses, clusterFile.CoordinatorAddresses):
		return nil, nil, cliutil.WithExitCode(cliutil.ExitConflict, fmt.Errorf("--coordinators is %s, but %s has %s",
			strings.Join(f.coordinatorAddresses, ","), f.clusterFilePath, strings.Join(clusterFile.CoordinatorAddresses, ",")))
	}
	if err := rolecli.CheckDialAddresses("--coordinators", clusterFile.CoordinatorAddresses...); err != nil {
		return nil, nil, err
	}
	settings := wire.NewArchiveSettings()
	settings.ReplicaCount = wire.ChooseReplicaCount(len(clusterFile.CoordinatorAddresses))
	if err := cmp.Or(cliutil.ApplyRetentionVariable(settings), f.settings.Apply(settings)); err != nil {
		return nil, nil, err
	}
	if settings.IsTrial = &f.isTrial; !command.Flags().Changed("trial") {
		if err := applyTrialVariable(settings); err != nil {
			return nil, nil, err
		}
	}
	if _, err := wire.NewDirectory(clusterFile.CoordinatorAddresses, settings, &wire.Credential{}); err != nil {
		return nil, nil, cliutil.WithExitCode(cliutil.ExitUsage, err)
	}
	if isNew {
		return clusterFile, settings, clusterFile.Save(f.clusterFilePath)
	}
	return clusterFile, settings, nil
}
