package bigcatalog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	importID  = 1
	accessKey = "GENERATEDCATALOG0000"
)

// FillOptions describes one coordinator's part of a generated catalog. Only DataDirectory and Address differ between
// the coordinators.
type FillOptions struct {
	Size
	// HasNames gives each file a name in Bucket. The last was uploaded at UploadEnd.
	HasNames      bool
	UploadEnd     time.Time
	Cluster       *identity.ClusterFile
	Settings      *wire.Settings
	DataDirectory string
	// Address is the coordinator's advertised address.
	Address string
	Logger  *slog.Logger
}

// FillReport describes what Fill wrote.
type FillReport struct {
	ShardCount  int     `json:"shards"`
	RecordCount uint64  `json:"records"`
	Seconds     float64 `json:"seconds"`
	Token       string  `json:"token"`
}

// Fill replaces holdfast init for one coordinator: it creates a data directory whose replicas have the
// generated records, in the format of a restore.
func Fill(ctx context.Context, options FillOptions) (report FillReport, err error) {
	start := time.Now()
	directory, err := wire.NewDirectory(options.Cluster.CoordinatorAddresses, options.Settings, &wire.Credential{AccessKey: accessKey, Name: "lab"})
	if err != nil {
		return report, err
	}
	if err := options.Validate(options.Settings); err != nil {
		return report, err
	}
	if !slices.Contains(directory.CoordinatorAddresses, options.Address) {
		return report, fmt.Errorf("advertised address is %s; expected one of %v", options.Address, directory.CoordinatorAddresses)
	}
	if entries, _ := os.ReadDir(options.DataDirectory); len(entries) > 0 {
		return report, fmt.Errorf("data directory %s is not empty; a generated catalog needs a new one", options.DataDirectory)
	}
	epochSeed := options.Cluster.Key.Derive("generated catalog epoch", nil)
	directory.Epoch = 1 + binary.BigEndian.Uint32(epochSeed[:])%wire.MaxEpoch

	authority := identity.NewAuthority(options.Cluster.Key)
	pool := link.NewPool(authority.NewClientTLS())
	defer pool.Close()
	host, err := consensus.Open(consensus.Config{
		Directory: filepath.Join(options.DataDirectory, "groups"), Address: options.Address, Pool: pool,
		Logger: slog.New(slog.DiscardHandler), NewStateMachine: newStateMachine,
	}, link.NewMux())
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, host.Close()) }()

	files := generateFiles(options.Cluster.Key, options.RecordCount, options.Settings.ShardCount)
	var names *nameTable
	if options.HasNames {
		names = newNameTable(files, options.UploadEnd)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for index, members := range directory.Groups {
		groupID := uint32(index)
		switch {
		case !slices.Contains(slices.Concat(members.Voters, members.Learners), options.Address):
		case groupID == wire.RootGroup:
			tasks.Go(func() error {
				return host.Bootstrap(groupID, members.Voters, members.Learners, func(batch *pebble.Batch) error { return catalog.SeedRoot(batch, directory) })
			})
		default:
			layout := newShardLayout(options.Size, files, directory, wire.GetGroupShard(groupID))
			report.ShardCount++
			report.RecordCount += layout.FileCount
			tasks.Go(func() error {
				if names != nil {
					layout.Names = names.describeShard(layout.Shard)
				}
				return fillShard(ctx, host, layout, members, options.Logger)
			})
		}
	}
	err = tasks.Wait()
	report.Seconds, report.Token = time.Since(start).Seconds(), authority.DeriveToken(accessKey)
	return report, err
}

func newStateMachine(groupID uint32) consensus.StateMachine {
	if groupID == wire.RootGroup {
		return catalog.NewRoot()
	}
	return catalog.NewShard()
}

func fillShard(ctx context.Context, host *consensus.Host, layout *shardLayout, members *wire.GroupMembers, logger *slog.Logger) error {
	groupID := wire.GetShardGroup(layout.Shard)
	err := host.ImportRecords(groupID, importID, func(write func(key, value []byte) error) error {
		return layout.WriteRecords(func(key, value []byte) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return write(key, value)
		})
	})
	if err == nil {
		// Every coordinator is filled separately, and needs the same time.
		err = host.Restore(groupID, consensus.RestoreOptions{Voters: members.Voters, Learners: members.Learners, Time: time.UnixMilli(1), ImportID: importID})
	}
	if err != nil {
		return fmt.Errorf("fill shard %d: %w", layout.Shard, err)
	}
	logger.Info("filled shard", "shard", layout.Shard, "records", layout.FileCount, "volumes", layout.VolumeCount)
	return nil
}
