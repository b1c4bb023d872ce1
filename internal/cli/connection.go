package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

const byteOrderMark = "\uFEFF"

var errNoCluster = cliutil.UsageErrorf("no cluster is given; pass --cluster or --gateway, or set HOLDFAST_CLUSTER or HOLDFAST_GATEWAY")

// connectionFlags tell a client command how to reach the cluster.
type connectionFlags struct {
	manifestPath string
	gateways     []string
	token        string
	maxAttempts  int
	timeout      time.Duration
}

// clientAction is the body of a client command.
type clientAction func(ctx context.Context, command *cobra.Command, cluster *client.Client, arguments []string) error

// newClientCommand adds the connection flags to command, and makes it run action. completers has one element for each
// positional argument.
func newClientCommand(command *cobra.Command, action clientAction, completers ...completer) *cobra.Command {
	f := &connectionFlags{}
	command.ValidArgsFunction = makeCompletionFunction(f, completers)
	f.addFlags(command.Flags())
	command.Flags().DurationVar(&f.timeout, "timeout", 0, "limit for the whole command (default: none)")
	command.RunE = func(command *cobra.Command, arguments []string) error { return f.runAction(command, arguments, action) }
	return command
}

func (f *connectionFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.manifestPath, "cluster", "", "a local cluster's cluster.json (or HOLDFAST_CLUSTER)")
	flags.StringSliceVar(&f.gateways, "gateway", nil, "gateway URL; may be repeated (or HOLDFAST_GATEWAY, comma-separated)")
	flags.StringVar(&f.token, "token", "", "bearer token (or HOLDFAST_TOKEN)")
	flags.IntVar(&f.maxAttempts, "attempts", 0, "most requests for one operation (default: 3 per gateway)")
}

func (f *connectionFlags) runAction(command *cobra.Command, arguments []string, action clientAction) error {
	cluster, err := f.connect()
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx := command.Context()
	if f.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.timeout)
		defer cancel()
	}
	err = action(ctx, command, cluster, arguments)
	if errors.Is(err, client.ErrDenied) {
		err = fmt.Errorf("%w; check HOLDFAST_TOKEN or --token", err)
	}
	// Errors quote keys and file names, which other people choose.
	return cliutil.EscapeError(err)
}

func (f *connectionFlags) connect() (*client.Client, error) {
	options, err := f.resolveOptions()
	if err != nil {
		return nil, err
	}
	cluster, err := client.New(options)
	return cluster, cliutil.WithExitCode(cliutil.ExitUsage, err)
}

// resolveOptions prefers flags to the environment. The environment names the cluster only when no flag does, and a
// manifest's token takes precedence over HOLDFAST_TOKEN, which may belong to another cluster.
func (f *connectionFlags) resolveOptions() (client.Options, error) {
	options := client.Options{Gateways: f.gateways, Token: f.token, MaxAttempts: f.maxAttempts}
	manifestPath := f.manifestPath
	if manifestPath == "" && len(options.Gateways) == 0 {
		if gateways := os.Getenv("HOLDFAST_GATEWAY"); gateways != "" {
			options.Gateways = strings.Split(gateways, ",")
		} else if manifestPath = os.Getenv("HOLDFAST_CLUSTER"); manifestPath == "" {
			return options, errNoCluster
		}
	}
	if manifestPath != "" {
		if info, err := os.Stat(manifestPath); err == nil && info.IsDir() {
			manifestPath = filepath.Join(manifestPath, localcluster.ManifestFileName)
		}
		manifest, err := localcluster.LoadManifest(manifestPath)
		if err != nil {
			return options, err
		}
		if len(options.Gateways) == 0 {
			options.Gateways = manifest.Gateways
		}
		options.Token = cmp.Or(options.Token, manifest.Token)
	}
	// A URL has no whitespace, so this drops only padding and empty elements.
	options.Gateways = strings.Fields(strings.Join(options.Gateways, " "))
	options.Token = strings.TrimSpace(strings.TrimPrefix(cmp.Or(options.Token, os.Getenv("HOLDFAST_TOKEN")), byteOrderMark))
	return options, nil
}
