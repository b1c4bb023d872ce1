package labcli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/bigcatalog"
	"github.com/selwyn-commons/holdfast/internal/lab/numbered"
	"github.com/selwyn-commons/holdfast/internal/lab/remote"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newCatalogCommand() *cobra.Command {
	command := &cobra.Command{Use: "catalog", Short: "Measure coordinators with a large catalog of generated records"}
	command.AddCommand(newCatalogFillCommand(), newCatalogMeasureCommand())
	return command
}

func addCatalogSizeFlags(flags *pflag.FlagSet, size *bigcatalog.Size) {
	flags.Uint64Var(&size.RecordCount, "records", 200_000_000, "generated file records in all shards")
	flags.Uint64Var(&size.VolumeCount, "volumes", 1_000_000, "generated volumes in all shards")
	flags.Uint64Var(&size.PeerCount, "peers", 30_000, "peers that hold the generated volumes, and never connect")
}

func newCatalogFillCommand() *cobra.Command {
	options := bigcatalog.FillOptions{Settings: wire.NewDefaultSettings()}
	var clusterFilePath string
	command := &cobra.Command{
		Use:   "fill --cluster-file FILE --data-directory DIR --advertise-address HOST:PORT",
		Short: "Create one coordinator's data directory with generated records",
		Long:  "Run it for every coordinator with the same flags, in place of the bootstrap by holdfast init. No record has bytes behind it.",
		Args:  cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&clusterFilePath, "cluster-file", "", "cluster file, which holdfast init writes before it waits for coordinators")
	flags.StringVar(&options.DataDirectory, "data-directory", "", "new data directory of the coordinator")
	flags.StringVar(&options.Address, "advertise-address", "", "the coordinator's address in the cluster file")
	addCatalogSizeFlags(flags, &options.Size)
	flags.BoolVar(&options.HasNames, "names", false, "give each file a name in the bucket "+numbered.Bucket+", with its reference and index entries")
	flags.TimeVar(&options.UploadEnd, "upload-end", time.Now().UTC().Truncate(24*time.Hour), []string{time.DateOnly},
		"`date` at whose start the last name was uploaded; the same for every coordinator")
	settingsFlags := cliutil.AddSettingsFlags(flags, options.Settings)
	cliutil.RequireFlags(command, "cluster-file", "data-directory", "advertise-address")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Cluster, err = identity.LoadClusterFile(clusterFilePath); err != nil {
			return err
		}
		options.Settings.ReplicaCount = wire.ChooseReplicaCount(len(options.Cluster.CoordinatorAddresses))
		if err := settingsFlags.Apply(options.Settings); err != nil {
			return err
		}
		options.Settings.IsTrial, options.Logger = new(true), newProgressLogger(command)
		report, err := bigcatalog.Fill(command.Context(), options)
		if err != nil {
			return err
		}
		options.Cluster.Initialized = true
		if err := options.Cluster.Save(clusterFilePath); err != nil {
			return err
		}
		return cliutil.PrintResult(command, report,
			fmt.Sprintf("Wrote %d records of %d shards in %.0f s. The token is %s\n", report.RecordCount, report.ShardCount, report.Seconds, report.Token))
	}
	return command
}

func newCatalogMeasureCommand() *cobra.Command {
	var (
		options         bigcatalog.MeasureOptions
		clusterFilePath string
	)
	command := &cobra.Command{
		Use:   "measure --cluster-file FILE",
		Short: "Send checked lookups, and commits without bytes, to a generated catalog",
		Long:  "Give it the sizes that catalog fill had. Commits need a gateway and online peers. Exits with status 1 after a wrong answer.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.ValidateLoad(); err != nil {
				return cliutil.WithExitCode(cliutil.ExitUsage, err)
			}
			servers, err := remote.Connect(command.Context(), clusterFilePath, newProgressLogger(command))
			if err != nil {
				return err
			}
			defer servers.Close()
			report, err := bigcatalog.Measure(command.Context(), servers, options)
			if err != nil {
				return err
			}
			return errors.Join(printReport(command, report), report.Err())
		},
	}
	flags := command.Flags()
	flags.StringVar(&clusterFilePath, "cluster-file", "", "cluster file of the running coordinators")
	addCatalogSizeFlags(flags, &options.Size)
	flags.IntVar(&options.LookupClientCount, "lookup-clients", 256, "concurrent lookups")
	flags.IntVar(&options.BatchSize, "batch-size", 0, "lookups in each call, as a gateway merges them; 0 sends single lookups")
	flags.IntVar(&options.CommitClientCount, "commit-clients", 0, "concurrent uploads without bytes")
	flags.IntVar(&options.UploadClientCount, "upload-clients", 0, "concurrent uploads of small files under new names, which need fill --names")
	flags.StringSliceVar(&options.GatewayURLs, "gateway", nil, "URL of a gateway for the uploads; may be repeated")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "length of the measurement")
	cliutil.RequireFlags(command, "cluster-file")
	return command
}
