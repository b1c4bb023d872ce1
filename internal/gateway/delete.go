package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// deleteTimeout outlasts the lease of an unreachable gateway.
	deleteTimeout = 30 * time.Second
	// deleteConfirmationTimeout outlasts one failed request for a lease, and its retry.
	deleteConfirmationTimeout = 1500 * time.Millisecond
	// maxNamedGateways bounds the gateways in the message of ErrDeletePending.
	maxNamedGateways = 16
)

// Delete deletes a file by hash, and returns nil once no gateway can serve it. It fails with ErrDeletePending while a
// gateway that may be running has not confirmed that, even if the file is absent, and with ErrReferenced while names refer to it.
func (g *Gateway) Delete(ctx context.Context, sha256 [32]byte) (found bool, err error) {
	return g.deleteFile(ctx, sha256, false)
}

// EndDelete is Delete after a wire.BeginFileDelete, and the purge of the file's versions.
func (g *Gateway) EndDelete(ctx context.Context, sha256 [32]byte) error {
	_, err := g.deleteFile(ctx, sha256, true)
	return err
}

// deleteFile takes wire.DeleteFileRequest.IsBegun.
func (g *Gateway) deleteFile(ctx context.Context, sha256 [32]byte, isBegun bool) (found bool, err error) {
	id := g.key.ComputeFileID(sha256)
	shard, err := g.shards.GetFileShard(ctx, id)
	if err != nil {
		return false, err
	}
	changeguard.WaitForDisconnect(ctx)
	ctx, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	for {
		found, deleted, err := g.deleteCurrentVersion(ctx, shard, id, isBegun)
		if errors.Is(err, auth.ErrInvalidCredential) || changeguard.IsVersionError(err) {
			return false, err
		}
		switch link.GetCode(err) {
		case link.CodeOK:
			if err := g.collectConfirmations(ctx, id, deleted); err != nil {
				return found, fmt.Errorf("%w: %w", ErrDeletePending, err)
			}
			return found, nil
		case link.CodeAborted:
		case link.CodeConflict:
			return false, fmt.Errorf("%w: %w", ErrReferenced, err)
		default:
			return false, fmt.Errorf("%w: shard %d did not confirm the delete: %w", ErrUnavailable, shard.Index, err)
		}
	}
}

// deleteCurrentVersion names the version that it deletes, so that a retried request which is still in a connection's
// buffer cannot delete a later upload. For an absent file it only waits for earlier deletes to reach the gateways.
// deleted covers the generations that this call or an earlier one deleted.
func (g *Gateway) deleteCurrentVersion(ctx context.Context, shard *shardclient.Shard, id crypt.FileID, isBegun bool) (found bool, deleted []*wire.Tombstone, err error) {
	// The purge of a begun delete's last version has removed the file's record.
	lookup := &wire.LookupRequest{Shard: shard.Index, FileId: id[:], Linearizable: true, AcceptsUnconfirmedAbsence: isBegun, PrecedesDelete: true}
	current, err := wire.Lookup.Call(ctx, shard.GetLeader(), lookup)
	if err != nil {
		return false, nil, err
	}
	expected := &wire.FileVersion{VolumeId: current.VolumeId, Generation: current.File.GetGeneration(), ReferenceVersion: current.ReferenceVersion}
	if current.Found && !isBegun {
		if err := changeguard.CheckVersion(ctx, expected.VolumeId, expected.Generation, expected.ReferenceVersion); err != nil {
			return false, nil, err
		}
		if !changeguard.NeedsVersion(ctx) {
			if err := changeguard.ProbeSilentClient(ctx); err != nil {
				return false, nil, err
			}
		}
	}
	answer, err := g.sendDelete(ctx, shard, &wire.DeleteFileRequest{Shard: shard.Index, FileId: id[:], Expected: expected, Pending: current.Pending, IsBegun: isBegun})
	if answer.GetIsRepeated() {
		// The expected version may be a later upload, which stays.
		current, err = wire.Lookup.Call(ctx, shard.GetLeader(), lookup)
	} else if current.Found {
		current.Deleted = expected
	} else if answer.GetIsPendingDead() {
		current.Deleted = current.Pending
	}
	if version := current.GetDeleted(); version != nil {
		deleted = append(deleted, &wire.Tombstone{FileId: id[:], VolumeId: version.VolumeId, Generation: version.Generation})
	}
	if bound := answer.GetDeleteBound(); bound != nil {
		deleted = append(deleted, &wire.Tombstone{Epoch: wire.DeleteBoundFlag, FileId: id[:], VolumeId: bound.VolumeId, Generation: bound.Generation})
	}
	return answer.GetFound(), deleted, err
}

// sendDelete fences a delete by hash as package changeguard describes. request has the version from an earlier lookup.
func (g *Gateway) sendDelete(ctx context.Context, shard *shardclient.Shard, request *wire.DeleteFileRequest) (*wire.DeleteFileResponse, error) {
	clock, err := wire.GetNames.Call(ctx, shard.GetLeader(), &wire.GetNamesRequest{Shard: shard.Index})
	if err != nil {
		return nil, err
	}
	deadline := changeguard.NewDeadline(clock.LeaderTime)
	request.Deadline, request.RequestKey = deadline.LeaderTime, changeguard.ComputeFileDeleteKey(ctx, request.FileId)
	request.OperationMs = time.Now().UnixMilli()
	if err := cmp.Or(changeguard.CheckCredential(ctx, g.cluster.GetDirectory, clock.DirectoryVersion), changeguard.CheckClient(ctx)); err != nil {
		return nil, err
	}
	answer, err := wire.DeleteFile.Call(ctx, shard.GetLeader(), request)
	if code := link.GetCode(err); code != link.CodeOK && code != link.CodeAborted && code != link.CodeConflict {
		deadline.WaitForExpiry(ctx)
	}
	return answer, err
}

// collectConfirmations follows the commit of a delete, and fails unless every gateway that may be running confirms it.
func (g *Gateway) collectConfirmations(ctx context.Context, id crypt.FileID, deleted []*wire.Tombstone) error {
	failures, gatewayCount, err := g.askAwaitedGateways(ctx, id, deleted)
	if err != nil || len(failures) == 0 {
		return err
	}
	return describeUnconfirmed(failures, gatewayCount)
}

// ListUnconfirmedGateways follows the commit of a delete, and returns the sorted addresses of the gateways that may be
// running and do not confirm it.
func (g *Gateway) ListUnconfirmedGateways(ctx context.Context, id crypt.FileID, deleted []*wire.Tombstone) ([]string, error) {
	failures, _, err := g.askAwaitedGateways(ctx, id, deleted)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return slices.Sorted(maps.Keys(failures)), nil
}

var errReplacedGateway = errors.New("an earlier process at this address recorded no stop; once it has ended, run holdfast gateways remove --confirm-stopped")

// askAwaitedGateways returns the errors of the gateways that may be running and do not confirm a delete, by address. One that
// registers later loads the delete itself. It keeps no state, so a repeated delete gets the same guarantee through any gateway.
func (g *Gateway) askAwaitedGateways(ctx context.Context, id crypt.FileID, deleted []*wire.Tombstone) (failures map[string]error, gatewayCount int, err error) {
	directory, err := g.readCurrentDirectory(ctx)
	if err != nil {
		return nil, 0, err
	}
	failures = g.requestConfirmations(ctx, directory, &wire.ConfirmDeleteRequest{Epoch: directory.Epoch, FileId: id[:], Tombstones: deleted})
	for _, address := range directory.GatewayAddresses {
		if directory.HasReplacedGateway(address) {
			failures[address] = errReplacedGateway
		}
	}
	if len(failures) > 0 {
		// A gateway may have recorded its stop meanwhile.
		if current, err := g.readCurrentDirectory(ctx); err == nil {
			maps.DeleteFunc(failures, func(address string, _ error) bool { return !current.AwaitsGateway(address) })
		}
	}
	return failures, len(directory.GatewayAddresses), nil
}

// describeUnconfirmed names the gateways first by their public IDs, because a response omits the causes that have an address.
func describeUnconfirmed(failures map[string]error, gatewayCount int) error {
	addresses := slices.Sorted(maps.Keys(failures))
	addresses = addresses[:min(len(addresses), maxNamedGateways)]
	ids := make([]string, len(addresses))
	for index, address := range addresses {
		ids[index] = owner.ComputeGatewayID(address).String()
	}
	return fmt.Errorf("%d of %d gateways did not confirm, with the IDs %v in holdfast gateways list: addresses %v: %w",
		len(failures), gatewayCount, ids, addresses, failures[addresses[0]])
}

// readCurrentDirectory is a linearizable read, because this gateway's directory may lack a gateway that has just registered.
func (g *Gateway) readCurrentDirectory(ctx context.Context) (*wire.Directory, error) {
	ctx, cancel := context.WithTimeout(ctx, shardclient.CallTimeout)
	defer cancel()
	directory, err := wire.ReadDirectory.Call(ctx, g.cluster.GetLeader(wire.RootGroup), &wire.Empty{})
	if err != nil {
		return nil, fmt.Errorf("list the registered gateways: %w", err)
	}
	return directory, nil
}

// requestConfirmations returns the errors of the gateways that did not confirm, by address.
func (g *Gateway) requestConfirmations(ctx context.Context, directory *wire.Directory, request *wire.ConfirmDeleteRequest) map[string]error {
	ctx, cancel := context.WithTimeout(ctx, deleteConfirmationTimeout)
	defer cancel()
	failures := map[string]error{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, address := range directory.ListAwaitedGateways() {
		request := proto.CloneOf(request)
		request.Resources = directory.GatewayIncarnations[address].GetResources()
		calls.Go(func() {
			if _, err := g.requestConfirmation(ctx, address, request); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures[address] = err
			}
		})
	}
	calls.Wait()
	return failures
}

func (g *Gateway) requestConfirmation(ctx context.Context, address string, request *wire.ConfirmDeleteRequest) (*wire.Empty, error) {
	if address == g.address {
		return g.confirmDelete(ctx, request)
	}
	return wire.ConfirmDelete.Call(ctx, g.getGateway(address), request)
}
