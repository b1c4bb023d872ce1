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

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// deleteTimeout outlasts the lease of an unreachable gateway.
	deleteTimeout = 30 * time.Second
	// deleteConfirmationTimeout outlasts one failed request for a lease, and its retry.
	deleteConfirmationTimeout = 1500 * time.Millisecond
	leasePollInterval         = 10 * time.Millisecond
)

// Delete deletes a file by hash, and returns nil once no gateway can serve it. It fails with ErrDeletePending while a
// registered gateway has not confirmed that, even if the file is absent, and with ErrReferenced while names refer to it.
func (g *Gateway) Delete(ctx context.Context, sha256 [32]byte) (found bool, err error) {
	id := g.key.ComputeFileID(sha256)
	shard, err := g.getFileShard(ctx, id)
	if err != nil {
		return false, err
	}
	changeguard.WaitForDisconnect(ctx)
	ctx, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	for {
		found, deleted, err := shard.deleteCurrentVersion(ctx, id)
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
			return false, fmt.Errorf("%w: shard %d did not confirm the delete: %w", ErrUnavailable, shard.index, err)
		}
	}
}

// deleteCurrentVersion names the version that it deletes, so that a retried request which is still in a connection's
// buffer cannot delete a later upload. For an absent file it only waits for earlier deletes to reach the gateways.
// deleted covers the generations that this call or an earlier one deleted. It lacks the epoch.
func (s *shard) deleteCurrentVersion(ctx context.Context, id crypt.FileID) (found bool, deleted []*wire.Tombstone, err error) {
	current, err := wire.Lookup.Call(ctx, s.getLeader(), &wire.LookupRequest{Shard: s.index, FileId: id[:], Linearizable: true})
	if err != nil {
		return false, nil, err
	}
	expected := &wire.FileVersion{VolumeId: current.VolumeId, Generation: current.File.GetGeneration(), ReferenceVersion: current.ReferenceVersion}
	if current.Found {
		if err := changeguard.CheckVersion(ctx, expected.VolumeId, expected.Generation, expected.ReferenceVersion); err != nil {
			return false, nil, err
		}
		if !changeguard.NeedsVersion(ctx) {
			if err := changeguard.ProbeSilentClient(ctx); err != nil {
				return false, nil, err
			}
		}
	}
	answer, err := s.sendDelete(ctx, &wire.DeleteFileRequest{Shard: s.index, FileId: id[:], Expected: expected, Pending: current.Pending})
	if answer.GetIsRepeated() {
		// The expected version may be a later upload, which stays.
		current, err = wire.Lookup.Call(ctx, s.getLeader(), &wire.LookupRequest{Shard: s.index, FileId: id[:], Linearizable: true})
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
func (s *shard) sendDelete(ctx context.Context, request *wire.DeleteFileRequest) (*wire.DeleteFileResponse, error) {
	clock, err := wire.GetNames.Call(ctx, s.getLeader(), &wire.GetNamesRequest{Shard: s.index})
	if err != nil {
		return nil, err
	}
	deadline := changeguard.NewDeadline(clock.LeaderTime)
	request.Deadline, request.RequestKey = deadline.LeaderTime, changeguard.ComputeRequestKey(ctx, "delete_file", request.FileId)
	request.OperationMs = time.Now().UnixMilli()
	if err := cmp.Or(changeguard.CheckCredential(ctx, s.gateway.cluster.GetDirectory, clock.DirectoryVersion), changeguard.CheckClient(ctx)); err != nil {
		return nil, err
	}
	answer, err := wire.DeleteFile.Call(ctx, s.getLeader(), request)
	if code := link.GetCode(err); code != link.CodeOK && code != link.CodeAborted && code != link.CodeConflict {
		deadline.WaitForExpiry(ctx)
	}
	return answer, err
}

// collectConfirmations asks every registered gateway to confirm a delete. It keeps no state, so a repeated delete gets
// the same guarantee through any gateway and from any leader.
func (g *Gateway) collectConfirmations(ctx context.Context, id crypt.FileID, deleted []*wire.Tombstone) error {
	directory, err := g.readCurrentDirectory(ctx)
	if err != nil {
		return err
	}
	request := &wire.ConfirmDeleteRequest{FileId: id[:], Tombstones: deleted}
	for _, tombstone := range deleted {
		tombstone.Epoch |= directory.Epoch
	}
	for {
		if err := g.requestAllConfirmations(ctx, directory, request); err != nil {
			return err
		}
		// A gateway that has registered meanwhile may have copied another's tombstones before this one arrived there.
		current, err := g.readCurrentDirectory(ctx)
		if err != nil || slices.Equal(current.GatewayAddresses, directory.GatewayAddresses) && maps.Equal(current.RegistrationIds, directory.RegistrationIds) {
			return err
		}
		directory = current
	}
}

// readCurrentDirectory is a linearizable read, because this gateway's directory may lack a gateway that has just registered.
func (g *Gateway) readCurrentDirectory(ctx context.Context) (*wire.Directory, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	directory, err := wire.UpdateDirectory.Call(ctx, g.cluster.GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{})
	if err != nil {
		return nil, fmt.Errorf("list the registered gateways: %w", err)
	}
	return directory, nil
}

func (g *Gateway) requestAllConfirmations(ctx context.Context, directory *wire.Directory, request *wire.ConfirmDeleteRequest) error {
	ctx, cancel := context.WithTimeout(ctx, deleteConfirmationTimeout)
	defer cancel()
	failures := make([]error, len(directory.GatewayAddresses))
	var calls sync.WaitGroup
	for index, address := range directory.GatewayAddresses {
		calls.Go(func() { failures[index] = g.requestConfirmation(ctx, address, request) })
	}
	calls.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		return fmt.Errorf("%d of %d gateways did not confirm: %w", len(failures), len(directory.GatewayAddresses), failures[0])
	}
	return nil
}

func (g *Gateway) requestConfirmation(ctx context.Context, address string, request *wire.ConfirmDeleteRequest) (err error) {
	if address == g.address {
		// A stalled disk must not outlast ctx, as on another gateway.
		result := make(chan error, 1)
		g.startGoroutine(func() {
			_, err := g.confirmDelete(ctx, request)
			result <- err
		})
		select {
		case err = <-result:
		case <-ctx.Done():
			err = ctx.Err()
		}
	} else {
		_, err = wire.ConfirmDelete.Call(ctx, g.getGateway(address), request)
	}
	if err != nil {
		return fmt.Errorf("gateway %s: %w", address, err)
	}
	return nil
}

// confirmDelete stores the tombstone and waits for the shard's lease. DeleteFile has returned, so any lease that is
// valid now includes the delete.
func (g *Gateway) confirmDelete(ctx context.Context, request *wire.ConfirmDeleteRequest) (*wire.Empty, error) {
	id, err := crypt.ParseFileID(request.FileId)
	if err != nil {
		return nil, link.Errorf(link.CodeInvalid, "%w", err)
	}
	if err := g.storeTombstones(request.Tombstones); err != nil {
		return nil, err
	}
	shard, err := g.getFileShard(ctx, id)
	if err != nil {
		return nil, err
	}
	for !shard.hasLease() {
		if !syncutil.Sleep(ctx, leasePollInterval) {
			return nil, link.Errorf(link.CodeUnavailable, "no lease of shard %d: %w", shard.index, ctx.Err())
		}
	}
	return &wire.Empty{}, g.tombstones.syncFile()
}
