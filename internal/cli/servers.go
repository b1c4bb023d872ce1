package cli

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/base/memorybudget"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/rolecli"
	"github.com/selwyn-commons/holdfast/internal/coordinator"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/s3api"
	"github.com/selwyn-commons/holdfast/internal/gateway/gatewayd"
	"github.com/selwyn-commons/holdfast/internal/gateway/redirect"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// serverFlags are the flags that gateways and coordinators share.
type serverFlags struct {
	rolecli.Flags
	clusterFilePath  string
	linkAddress      string
	advertiseAddress string
	site             string
	memoryBytes      cliutil.ByteSize
}

func (f *serverFlags) addFlags(command *cobra.Command) {
	f.AddFlags(command)
	flags := command.Flags()
	flags.StringVar(&f.clusterFilePath, "cluster-file", "", "the file that 'holdfast init' wrote")
	flags.StringVar(&f.linkAddress, "link-address", "", "host:port to listen on for other nodes")
	flags.StringVar(&f.advertiseAddress, "advertise-address", "", "host:port that other nodes dial (default: --link-address)")
	flags.Var(&f.memoryBytes, "memory-bytes", "memory budget, from which the sizes of caches and indexes follow (default: the machine's or container's memory)")
	flags.StringVar(&f.site, "site", "", "name that is shared by the servers that can fail together, such as those of one data centre (default: none)")
	cliutil.RequireFlags(command, "data-directory", "cluster-file", "link-address")
}

// runServer is RunRole within the memory budget.
func (f *serverFlags) runServer(command *cobra.Command, run func(context.Context, *slog.Logger, memorybudget.Budget) error) error {
	if f.memoryBytes != 0 && f.memoryBytes < memorybudget.MinBytes {
		return cliutil.UsageErrorf("--memory-bytes is %v; expected at least %v", f.memoryBytes, cliutil.ByteSize(memorybudget.MinBytes))
	}
	budget := cmp.Or(memorybudget.Budget(f.memoryBytes), memorybudget.Detect())
	defer budget.Enforce()()
	return f.RunRole(command, func(ctx context.Context, logger *slog.Logger) error { return run(ctx, logger, budget) })
}

// loadClusterFile also resolves and checks the advertised address, and checks the site.
func (f *serverFlags) loadClusterFile() (*identity.ClusterFile, error) {
	f.advertiseAddress = cmp.Or(f.advertiseAddress, f.linkAddress)
	if err := rolecli.CheckDialAddresses("--advertise-address (default: --link-address)", f.advertiseAddress); err != nil {
		return nil, err
	}
	if err := wire.ValidateSite(f.site); err != nil {
		return nil, cliutil.UsageErrorf("--%w", err)
	}
	return identity.LoadClusterFile(f.clusterFilePath)
}

func newCoordinatorCommand() *cobra.Command {
	var server serverFlags
	var config coordinator.Config
	command := &cobra.Command{
		Use:   "coordinator",
		Short: "Run a coordinator, which stores the catalog and directs repair",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Cluster, err = server.loadClusterFile(); err != nil {
				return err
			}
			config.DataDirectory, config.ListenAddress, config.AdvertiseAddress = server.DataDirectory, server.linkAddress, server.advertiseAddress
			config.Site = server.site
			return server.runServer(command, func(ctx context.Context, logger *slog.Logger, budget memorybudget.Budget) error {
				if config.Logger, config.Memory = logger, budget; !command.Flags().Changed("indexed-files") {
					config.IndexedFiles = coordinator.ChooseIndexedFiles(budget.DeductCache(config.CacheBytes, consensus.CacheDivisor))
				}
				return markConflict(coordinator.Run(ctx, config))
			})
		},
	}
	server.addFlags(command)
	command.Flags().StringVar(&config.MetricsAddress, "metrics-address", "", "host:port that serves /metrics and /healthz without authentication (default: off)")
	command.Flags().Int64Var(&config.IndexedFiles, "indexed-files", 0,
		"most files that are kept in memory for lookups, at up to 66 bytes each; the others are read from disk (default: a third of --memory-bytes)")
	command.Flags().Var((*cliutil.ByteSize)(&config.CacheBytes), "cache-bytes",
		"size of the cache of the catalog's blocks (default: an eighth of --memory-bytes)")
	command.Flags().BoolVar(&config.TrustDisk, "trust-disk", false,
		"let a majority of coordinators start without the log stores' confirmation; can lose acknowledged data if their disks are old copies")
	return command
}

func newGatewayCommand() *cobra.Command {
	var server serverFlags
	config := gatewayd.Config{DiskCacheBytes: gatewayd.DefaultDiskCacheBytes, MaxFileBytes: gatewayd.DefaultMaxFileBytes}
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Run a gateway, which serves clients and connects peers",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Cluster, err = server.loadClusterFile(); err != nil {
				return err
			}
			config.DataDirectory, config.LinkAddress, config.AdvertiseAddress = server.DataDirectory, server.linkAddress, server.advertiseAddress
			config.Site = server.site
			for index, text := range config.S3Domains {
				if config.S3Domains[index], err = s3api.ParseDomain(text); err != nil {
					return cliutil.UsageErrorf("--s3-domain: %w", err)
				}
			}
			if config.PublicURL != "" {
				if config.PublicURL, err = redirect.ParsePublicURL(config.PublicURL, config.TLSCertificateFile != ""); err != nil {
					return cliutil.UsageErrorf("--public-url: %w", err)
				}
			}
			return server.runServer(command, func(ctx context.Context, logger *slog.Logger, budget memorybudget.Budget) error {
				config.Logger, config.OpenSession, config.Memory = logger, openOperatorSession, budget
				applyGatewayCacheDefaults(&config, command.Flags().Changed)
				return markConflict(gatewayd.Run(ctx, config))
			})
		},
	}
	server.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&config.HTTPAddress, "http-address", "127.0.0.1:7400", "host:port of the HTTP API")
	flags.StringVar(&config.PublicURL, "public-url", "", "URL at which browsers reach this gateway's HTTP API and no other's; enables redirects between gateways")
	flags.BoolVar(&config.TrustDisk, "trust-disk", false,
		"serve reads without waiting for a quorum of the catalog; can serve deleted files and accept revoked credentials")
	flags.StringVar(&config.S3Address, "s3-address", "", "host:port of the S3 endpoint; without it, there is none")
	flags.StringSliceVar(&config.S3Domains, "s3-domain", nil, "host name of the S3 endpoint, under which BUCKET.DOMAIN addresses a bucket; may be repeated")
	flags.StringVar(&config.TLSCertificateFile, "tls-certificate-file", "", "PEM certificate chain; enables HTTPS")
	flags.StringVar(&config.TLSKeyFile, "tls-key-file", "", "PEM private key of the certificate")
	flags.Var((*cliutil.ByteSize)(&config.CacheBytes), "cache-bytes",
		"size of the cache in memory; 0 also disables the disk cache, unless its size is given (default: a sixteenth of --memory-bytes)")
	flags.Var((*cliutil.ByteSize)(&config.DiskCacheBytes), "disk-cache-bytes", "size of the cache in the data directory; 0 disables it")
	flags.Var((*cliutil.ByteSize)(&config.LocationIndexBytes), "location-index-bytes",
		"most memory for the locations of files, which reads use while no coordinator answers (default: a third of --memory-bytes)")
	flags.BoolVar(&config.PartitionCache, "partition-cache", true, "cache each block on one gateway, which the others ask before the peers")
	flags.Var((*cliutil.ByteSize)(&config.MaxFileBytes), "max-file-bytes", "size of the largest upload")
	flags.BoolVar(&config.PublicRead, "public-read", false, "allow reads by hash, and by name outside private prefixes, without a token")
	flags.DurationVar(&config.PeerSendDelay, "peer-send-delay", 0, "for tests: delay of everything that the gateway sends to peers")
	cobra.CheckErr(flags.MarkHidden("peer-send-delay"))
	flags.Float64Var(&config.SizeScale, "size-scale", 1, "for tests: factor by which files are smaller than those whose read deadlines apply")
	cobra.CheckErr(flags.MarkHidden("size-scale"))
	command.MarkFlagsRequiredTogether("tls-certificate-file", "tls-key-file")
	return command
}

// applyGatewayCacheDefaults sets the sizes whose flags were not given.
func applyGatewayCacheDefaults(config *gatewayd.Config, isGiven func(flagName string) bool) {
	if !isGiven("cache-bytes") {
		config.CacheBytes = config.Memory.GetShare(gatewayd.CacheDivisor)
	}
	if !isGiven("location-index-bytes") {
		config.LocationIndexBytes = config.GetShareAfterCache(gatewayd.LocationIndexDivisor)
	}
	if config.CacheBytes == 0 && !isGiven("disk-cache-bytes") {
		config.DiskCacheBytes = 0
	}
}

// markConflict gives a server's refusal of its data directory the exit code of a conflict.
func markConflict(err error) error {
	if link.GetCode(err) == link.CodeConflict {
		return cliutil.WithExitCode(cliutil.ExitConflict, err)
	}
	return err
}
