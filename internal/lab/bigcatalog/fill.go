package bigcatalog

import (
	"context"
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
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/lab/computed"
	"github.com/selwyn-commons/holdfast/internal/lab/numbered"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	importID = 1
	// AccessKey is that of a generated catalog's first credential.
	AccessKey = "GENERATEDCATALOG0000"
)

// FillOptions describes one coordinator's part of a generated catalog. Only DataDirectory and Address differ between
// the coordinators.
type FillOptions struct {
	Size
	// HasNames gives each file a name in numbered.Bucket. The last was uploaded at UploadEnd.
	HasNames      bool
	UploadEnd     time.Time
	Cluster       *identity.ClusterFile
	Settings      *wire.Settings
	DataDirectory string
	// Address is the coordinator's advertised address.
	Address string
	// Sites has each coordinator's site by address, if it has one.
	Sites map[string]string
	// Archive is nil for records without content.
	Archive *Archive
	Logger  *slog.Logger
}

// Archive describes a catalog whose files a replay's peers serve.
type Archive struct {
	Files       *numbered.Files
	ListHolders func(shard uint32, volumeIndex uint64) (peerIDs []uint64)
	// Clock and History are written with the records, because running coordinators refuse both once a shard has files.
	Clock   *wire.Clock
	History []*wire.ImportHistoryRequest
	// Credentials are added to the one with AccessKey.
	Credentials []*wire.Credential
}

// FillReport describes what Fill wrote.
type FillReport struct {
	ShardCount  int     `json:"shards"`
	RecordCount uint64  `json:"records"`
	Seconds     float64 `json:"seconds"`
	Token       string  `json:"token"`
}

// NewDirectory returns the first directory of a generated catalog, but with a random epoch.
func NewDirectory(coordinatorAddresses []string, sites map[string]string, settings *wire.Settings) (*wire.Directory, error) {
	directory, err := wire.NewDirectory(coordinatorAddresses, settings, &wire.Credential{AccessKey: AccessKey, Name: "lab"})
	if err != nil {
		return nil, err
	}
	directory.SetSites(sites)
	directory.Groups = nil
	return directory, directory.AssignGroups()
}

// Fill replaces holdfast init for one coordinator: it creates a data directory whose replicas have the
// generated records, in the format of a restore.
func Fill(ctx context.Context, options FillOptions) (report FillReport, err error) {
	start := time.Now()
	directory, err := NewDirectory(options.Cluster.CoordinatorAddresses, options.Sites, options.Settings)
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
	directory.Epoch = computed.DeriveEpoch(options.Cluster.Key)
	var content *numbered.Files
	if options.Archive != nil {
		content, directory.Clock = options.Archive.Files, options.Archive.Clock
		directory.Credentials = append(directory.Credentials, options.Archive.Credentials...)
	}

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

	files := generateFiles(options.Cluster.Key, content, options.RecordCount, options.Settings.ShardCount)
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
				return host.Bootstrap(groupID, members.Voters, members.Learners, func(batch *pebble.Batch) error {
					return seedRoot(batch, directory, options.Archive)
				})
			})
		default:
			shard := wire.GetGroupShard(groupID)
			report.ShardCount++
			report.RecordCount += uint64(len(files.numbersByShard[shard]))
			tasks.Go(func() error {
				layout := newShardLayout(options.Size, files, directory, shard)
				if names != nil {
					layout.Names = names.describeShard(layout)
				}
				if options.Archive != nil {
					layout.ListHolders = func(volumeIndex uint64) []uint64 { return options.Archive.ListHolders(shard, volumeIndex) }
				}
				return fillShard(ctx, host, layout, members, options.Logger)
			})
		}
	}
	err = tasks.Wait()
	report.Seconds, report.Token = time.Since(start).Seconds(), authority.DeriveToken(AccessKey)
	return report, err
}

func seedRoot(batch *pebble.Batch, directory *wire.Directory, archive *Archive) error {
	if err := catalog.SeedRoot(batch, directory); err != nil || archive == nil {
		return err
	}
	root := catalog.NewRoot()
	if err := root.Load(batch); err != nil {
		return err
	}
	for _, request := range archive.History {
		command, err := proto.Marshal(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_ImportHistory{ImportHistory: request}})
		if err == nil {
			_, err = root.Apply(batch, command)
		}
		if err != nil {
			return fmt.Errorf("write the uptime history: %w", err)
		}
	}
	return nil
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
