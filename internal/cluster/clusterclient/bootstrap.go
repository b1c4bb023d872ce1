package clusterclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const bootstrapRetryInterval = 100 * time.Millisecond

// Bootstrap creates a cluster on the given coordinators, waiting for unreachable ones until ctx ends. On success
// the cluster accepts credential.
//
// It resumes an interrupted run that had the same coordinators and settings. It never changes a cluster that has
// been in use, because an empty member of one has lost its votes and must rejoin as a learner. For such a cluster it
// returns nil if the cluster already has credential, and CodeConflict otherwise.
func Bootstrap(
	ctx context.Context, pool *link.Pool, coordinatorAddresses []string, settings *wire.Settings, credential *wire.Credential,
) error {
	directory, err := wire.NewDirectory(coordinatorAddresses, settings, credential)
	if err != nil {
		return err
	}
	// In a fixed order, the loser of two concurrent runs fails on the first coordinator, before it creates anything.
	addresses := slices.Sorted(slices.Values(coordinatorAddresses))
	existing, err := findExistingDirectory(ctx, pool, addresses)
	if err != nil {
		return err
	}
	for _, address := range addresses {
		if err := wire.CheckProgramVersion(ctx, retryingCaller{pool.Get(address)}, address, cmp.Or(existing, directory).CatalogVersion); err != nil {
			return err
		}
	}
	if err := assignBySite(ctx, pool, directory); err != nil {
		return err
	}
	hasCredential := true
	if existing != nil {
		hasCredential = slices.ContainsFunc(existing.Credentials, func(other *wire.Credential) bool {
			return proto.Equal(other, credential)
		})
		existingAddresses := slices.Sorted(slices.Values(existing.CoordinatorAddresses))
		switch {
		case !proto.Equal(existing.Settings, directory.Settings) || !slices.Equal(existingAddresses, addresses):
			return link.Errorf(link.CodeConflict, "the cluster is already initialized with coordinators %v and settings {%v}",
				existingAddresses, existing.Settings)
		case existing.Version > 1 && hasCredential:
			return nil
		case existing.Version > 1:
			return link.Errorf(link.CodeConflict, "the cluster is already initialized and in use (directory version %d)",
				existing.Version)
		}
		directory = existing
	}
	for _, isDryRun := range []bool{true, false} {
		for _, address := range addresses {
			request := &wire.BootstrapRequest{Directory: directory, DryRun: isDryRun, DialedAddress: address}
			if _, err := wire.Bootstrap.Call(ctx, retryingCaller{pool.Get(address)}, request); err != nil {
				return fmt.Errorf("initialize coordinator %s: %w", address, err)
			}
		}
	}
	if hasCredential {
		return nil
	}
	client := New(Options{Pool: pool, CoordinatorAddresses: addresses})
	defer client.Close()
	request := &wire.UpdateDirectoryRequest{AddCredential: credential}
	if _, err := UpdateDirectory(ctx, client.GetLeader(wire.RootGroup), request); err != nil {
		return fmt.Errorf("add the credential to the resumed cluster: %w", err)
	}
	return nil
}

// assignBySite gives a new directory the coordinators' sites, so that no replica has to move afterwards.
func assignBySite(ctx context.Context, pool *link.Pool, directory *wire.Directory) error {
	for _, address := range directory.CoordinatorAddresses {
		status, err := wire.GetCoordinatorStatus.Call(ctx, retryingCaller{pool.Get(address)}, &wire.Empty{})
		if err != nil {
			return fmt.Errorf("ask coordinator %s for its site: %w", address, err)
		}
		directory.SetSites(map[string]string{address: status.Site})
	}
	directory.Groups = nil
	return directory.AssignGroups()
}

// findExistingDirectory asks every coordinator and returns the newest directory, or nil when none has one.
func findExistingDirectory(ctx context.Context, pool *link.Pool, addresses []string) (*wire.Directory, error) {
	var newest *wire.Directory
	for _, address := range addresses {
		directory, err := wire.WatchDirectory.Call(ctx, retryingCaller{pool.Get(address)}, &wire.WatchDirectoryRequest{})
		switch {
		case liveness.IsResponse(err) && link.GetCode(err) == link.CodeUnavailable:
		case err != nil:
			return nil, fmt.Errorf("contact coordinator %s: %w", address, err)
		case newest != nil && newest.Epoch != directory.Epoch:
			return nil, link.Errorf(link.CodeConflict, "coordinator %s has epoch %d, but another has epoch %d",
				address, directory.Epoch, newest.Epoch)
		case directory.Version > newest.GetVersion():
			newest = directory
		}
	}
	return newest, nil
}

// retryingCaller repeats a call until the server responds or ctx ends.
type retryingCaller struct{ caller link.Caller }

func (r retryingCaller) Call(ctx context.Context, request link.Request) (link.Response, error) {
	var previousError error
	for {
		response, err := r.caller.Call(ctx, request)
		if liveness.IsResponse(err) {
			return response, err
		}
		if ctx.Err() == nil {
			previousError = err
		}
		if !syncutil.Sleep(ctx, bootstrapRetryInterval) {
			return link.Response{}, errors.Join(previousError, ctx.Err())
		}
	}
}
