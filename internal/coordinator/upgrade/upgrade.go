// Package upgrade raises the catalog version of each group to that of this program.
//
// A group's leader does so once every coordinator implements the version: first the shards, of which shard 0 is the last,
// and then the root group. So a directory with a version shows that every group has passed its checks.
//
// A catalog below version 4 has no log stores, which would show that its disks are current. Its leaders therefore compare it
// with what every registered gateway has seen, and halt a group that has lost a change.
//
// An Upgrader is safe for concurrent use.
package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// The interval between attempts is a tenth of the time since the first, within these limits.
	minAttemptInterval = 50 * time.Millisecond
	maxAttemptInterval = time.Second
	callTimeout        = 5 * time.Second
	// upgradeLossBallot makes the suspension of credentials idempotent. It is below every real ballot.
	upgradeLossBallot = 1
)

// Config is what an Upgrader depends on.
type Config struct {
	GetServer func(address string) link.Caller
	// GetDirectory returns nil while the root replica's disk may be old.
	GetDirectory func() *wire.Directory
	Logger       *slog.Logger
}

// Upgrader serves one coordinator.
type Upgrader struct {
	config Config
	// waitReasons has a string for each group ID whose leader waits.
	waitReasons sync.Map
	// destroyedGateways is a set of addresses.
	destroyedGateways sync.Map
}

// New returns an Upgrader.
func New(config Config) *Upgrader { return &Upgrader{config: config} }

// GetCatalogVersion returns the version that a replica has applied.
func GetCatalogVersion(group *consensus.Group) uint32 {
	if root, isRoot := group.StateMachine().(*catalog.Root); isRoot {
		return root.GetState().Meta.GetFormatVersion()
	}
	return group.StateMachine().(*catalog.Shard).GetMeta().GetCatalogVersion()
}

// ListShardVersions answers wire.ListShardVersions for a coordinator's groups.
func ListShardVersions(groups []*consensus.Group) *wire.ShardVersions {
	response := &wire.ShardVersions{Shards: map[uint32]*wire.ShardVersion{}}
	for _, group := range groups {
		if shard, isShard := group.StateMachine().(*catalog.Shard); isShard && group.GetStatus().IsLeader {
			meta := shard.GetMeta()
			response.Shards[meta.Shard] = &wire.ShardVersion{
				CatalogVersion: meta.CatalogVersion, HasRollback: meta.History.GetRollbackTimeMs() != 0, IsRecovering: meta.History.GetMayLackFiles(),
			}
		}
	}
	return response
}

// GetWaitReason returns why this coordinator, as a group's leader, has not raised its version, or "".
func (u *Upgrader) GetWaitReason(groupID uint32) string {
	value, _ := u.waitReasons.Load(groupID)
	reason, _ := value.(string)
	return reason
}

// ConfirmDestroyed ends the wait for gateways whose disks are lost.
func (u *Upgrader) ConfirmDestroyed(addresses []string) {
	for _, address := range addresses {
		u.destroyedGateways.Store(address, true)
	}
}

// RaiseVersion runs on a group's leader until the group has this program's catalog version, or ctx ends.
func (u *Upgrader) RaiseVersion(ctx context.Context, group *consensus.Group) {
	defer u.waitReasons.Delete(group.ID())
	r := &raise{Upgrader: u, group: group, startTime: time.Now(), logger: u.config.Logger.With("group", group.ID())}
	for GetCatalogVersion(group) < wire.CurrentCatalogVersion {
		switch err := r.runAttempt(ctx); {
		case err == nil:
			r.logger.Info("catalog version raised", "version", wire.CurrentCatalogVersion)
			return
		case ctx.Err() != nil:
			return
		case errors.Is(err, errLaterHistory):
			group.Halt(err.Error())
			return
		default:
			reason := "the upgrade is unfinished: " + err.Error()
			if previous, _ := u.waitReasons.Swap(group.ID(), reason); previous != reason {
				r.logger.Info("the catalog version cannot rise yet", "reason", err)
			}
		}
		syncutil.Sleep(ctx, min(max(time.Since(r.startTime)/10, minAttemptInterval), maxAttemptInterval))
	}
}

// raise is one leader's work on one group.
type raise struct {
	*Upgrader
	group     *consensus.Group
	startTime time.Time
	logger    *slog.Logger
	// checkedGateways is the set of addresses that have no later history.
	checkedGateways sync.Map
}

func (r *raise) runAttempt(ctx context.Context) error {
	directory := r.config.GetDirectory()
	if directory == nil {
		return errors.New("the root group has no leader")
	}
	// The root group also has the coordinators that are being removed.
	coordinators := directory.Groups[wire.RootGroup].ListAddresses()
	err := r.callServers(ctx, coordinators, func(ctx context.Context, address string, server link.Caller) error {
		return wire.CheckProgramVersion(ctx, server, address, wire.CurrentCatalogVersion)
	})
	if err != nil {
		return fmt.Errorf("every coordinator must run this release, or be removed: %w", err)
	}
	if GetCatalogVersion(r.group) < wire.CatalogVersion4 {
		if err := r.checkGateways(ctx, directory.GatewayAddresses, coordinators); err != nil {
			return err
		}
	}
	if r.group.ID() == wire.RootGroup {
		return r.raiseRoot(ctx, directory)
	}
	return r.raiseShard(ctx, directory)
}

func (r *raise) raiseRoot(ctx context.Context, directory *wire.Directory) error {
	shards, err := r.checkShards(ctx, directory)
	if err != nil {
		return err
	}
	// An unfinished recovery becomes an accepted loss, which may include revocations.
	if GetCatalogVersion(r.group) < wire.CatalogVersion4 && slices.ContainsFunc(shards, (*wire.ShardVersion).GetIsRecovering) {
		r.logger.Warn("the upgrade suspends the credentials, because an unfinished recovery may have undone revocations; see holdfast credentials resume")
		loss := &catalogpb.AcceptLoss{Ballot: upgradeLossBallot, TimeMs: time.Now().UnixMilli()}
		if _, err := catalog.Propose(ctx, r.group, &catalogpb.RootCommand{Command: &catalogpb.RootCommand_AcceptLoss{AcceptLoss: loss}}); err != nil {
			return err
		}
	}
	_, err = catalog.Propose(ctx, r.group, &catalogpb.RootCommand{
		Command: &catalogpb.RootCommand_RaiseCatalogVersion{RaiseCatalogVersion: wire.CurrentCatalogVersion},
	})
	return err
}

func (r *raise) raiseShard(ctx context.Context, directory *wire.Directory) error {
	batch := &catalogpb.CommandBatch{Commands: []*catalogpb.ShardCommand{
		{Command: &catalogpb.ShardCommand_RaiseCatalogVersion{RaiseCatalogVersion: wire.CurrentCatalogVersion}},
	}}
	// Shard 0 has the buckets. No record shows whether an earlier release closed them at a rollback, which any shard may have detected.
	if r.group.ID() == wire.GetShardGroup(0) && GetCatalogVersion(r.group) < wire.CatalogVersion4 {
		shards, err := r.checkShards(ctx, directory)
		if err == nil && slices.ContainsFunc(shards, (*wire.ShardVersion).GetHasRollback) {
			batch.Commands = append(batch.Commands, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_ClosePublicBuckets{ClosePublicBuckets: &wire.Empty{}}})
			err = r.group.View(r.logPublicBuckets)
		}
		if err != nil {
			return err
		}
	}
	_, err := catalog.Propose(ctx, r.group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Batch{Batch: batch}})
	return err
}

// logPublicBuckets precedes the command, whose result a change of the leader could lose.
func (r *raise) logPublicBuckets(reader pebble.Reader) error {
	buckets, err := catalog.ListPublicBuckets(reader)
	if len(buckets) > 0 {
		r.logger.Warn("the upgrade closes the public buckets, because an earlier rollback may have reopened them; open each with holdfast bucket set --public-read",
			"buckets", buckets)
	}
	return err
}

// CheckShardLeaders fails unless every shard has a leader with this program's version.
func (u *Upgrader) CheckShardLeaders(ctx context.Context) error {
	directory := u.config.GetDirectory()
	if directory == nil {
		return errors.New("the root group has no leader")
	}
	shards, _ := u.listShardLeaders(ctx, directory) // Only the coordinators that lead must answer.
	return checkShardVersions(shards, directory, wire.RootGroup)
}

// checkShards fails unless every other shard has this program's version. The result includes the group's own shard.
func (r *raise) checkShards(ctx context.Context, directory *wire.Directory) ([]*wire.ShardVersion, error) {
	shards, err := r.listShardLeaders(ctx, directory)
	return slices.Collect(maps.Values(shards)), cmp.Or(err, checkShardVersions(shards, directory, r.group.ID()))
}

// listShardLeaders returns the shards that the answering coordinators lead, even with an error.
func (u *Upgrader) listShardLeaders(ctx context.Context, directory *wire.Directory) (map[uint32]*wire.ShardVersion, error) {
	var mutex sync.Mutex
	shards := map[uint32]*wire.ShardVersion{}
	return shards, u.callServers(ctx, directory.Groups[wire.RootGroup].ListAddresses(), func(ctx context.Context, _ string, server link.Caller) error {
		response, err := wire.ListShardVersions.Call(ctx, server, &wire.Empty{})
		mutex.Lock()
		defer mutex.Unlock()
		maps.Copy(shards, response.GetShards())
		return err
	})
}

// checkShardVersions fails if a shard is missing, or if one other than that of ownGroupID lacks this program's version.
func checkShardVersions(shards map[uint32]*wire.ShardVersion, directory *wire.Directory, ownGroupID uint32) error {
	for index := range directory.Settings.ShardCount {
		if shard := shards[index]; shard == nil || shard.CatalogVersion < wire.CurrentCatalogVersion && wire.GetShardGroup(index) != ownGroupID {
			return fmt.Errorf("group %d has no leader with catalog version %d", wire.GetShardGroup(index), wire.CurrentCatalogVersion)
		}
	}
	return nil
}

// callServers runs call for all addresses at once. Of several errors it returns an errLaterHistory, or else the first.
func (u *Upgrader) callServers(ctx context.Context, addresses []string, call func(ctx context.Context, address string, server link.Caller) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	failures := make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() { failures[index] = call(ctx, address, u.config.GetServer(address)) })
	}
	calls.Wait()
	for _, failure := range failures {
		if err == nil || errors.Is(failure, errLaterHistory) {
			err = failure
		}
	}
	return err
}
