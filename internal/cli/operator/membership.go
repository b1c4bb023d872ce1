package operator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/cluster/liveness"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// statusTimeout is the time after which a server that does not answer counts as down.
	statusTimeout = 3 * time.Second
	// electionTimeout is how long a change of coordinators waits for elections and restarts to end before it is refused.
	electionTimeout = 5 * time.Second
)

// Statuses maps the address of each coordinator that answered to its status.
type Statuses map[string]*wire.CoordinatorStatus

// FindReplica returns a coordinator's replica of a group, or nil.
func (s Statuses) FindReplica(address string, groupID int) *wire.ReplicaStatus {
	replicas := s[address].GetReplicas()
	if index := slices.IndexFunc(replicas, func(replica *wire.ReplicaStatus) bool { return int(replica.GroupId) == groupID }); index >= 0 {
		return replicas[index]
	}
	return nil
}

// listSites returns each coordinator's site, by address.
func (s Statuses) listSites() map[string]string {
	sites := map[string]string{}
	for address, status := range s {
		sites[address] = status.Site
	}
	return sites
}

// findLeaderAddress returns an empty address if no coordinator that answered leads the group.
func (s Statuses) findLeaderAddress(groupID int) string {
	for address := range s {
		if s.FindReplica(address, groupID).GetIsLeader() {
			return address
		}
	}
	return ""
}

func (s Statuses) findLeader(groupID int) *wire.ReplicaStatus {
	return s.FindReplica(s.findLeaderAddress(groupID), groupID)
}

func (s *Session) getCoordinatorStatus(ctx context.Context, address string) (*wire.CoordinatorStatus, error) {
	status, err := wire.GetCoordinatorStatus.Call(ctx, timeoutCaller{s.pool.Get(address), statusTimeout}, &wire.Empty{})
	if err != nil {
		return nil, link.Errorf(link.CodeUnavailable, "no coordinator with this cluster's key answers at %s: %v", address, err)
	}
	return status, nil
}

func (s *Session) waitForCoordinator(ctx context.Context, address string, timeout time.Duration) (status *wire.CoordinatorStatus, err error) {
	err = s.waitUntil(ctx, timeout, func() (err error) {
		status, err = s.getCoordinatorStatus(ctx, address)
		return err
	})
	return status, err
}

// GetCoordinatorStatuses asks the directory's coordinators, those that are being removed included.
func (s *Session) GetCoordinatorStatuses(ctx context.Context, directory *wire.Directory) Statuses {
	statuses := Statuses{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, address := range directory.Groups[wire.RootGroup].ListAddresses() {
		calls.Go(func() {
			if status, err := s.getCoordinatorStatus(ctx, address); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[address] = status
			}
		})
	}
	calls.Wait()
	return statuses
}

// IsGatewayRunning reports whether a gateway answers at an address and, unless its release does not tell, advertises it.
func (s *Session) IsGatewayRunning(ctx context.Context, address string) bool {
	identity, err := wire.GetGatewayIdentity.Call(ctx, timeoutCaller{s.pool.Get(address), statusTimeout}, &wire.Empty{})
	if err != nil {
		return liveness.IsResponse(err)
	}
	return identity.AdvertisedAddress == address
}

// ChangeCoordinators adds a coordinator, removes some, or both; added may be empty. It returns once the
// replicas have moved. Repeating an interrupted change resumes it. saveAddresses must write the cluster file.
func (s *Session) ChangeCoordinators(
	ctx context.Context, added string, removed []string, waitTimeout time.Duration, saveAddresses func([]string) error,
) (*wire.Directory, error) {
	directory, err := s.GetCurrentDirectory(ctx)
	if err != nil {
		return nil, err
	}
	request := &wire.UpdateDirectoryRequest{AddCoordinator: added}
	if len(removed) > 0 {
		request.RemoveCoordinator, request.RemoveFurtherCoordinators = removed[0], removed[1:]
	}
	if err := s.checkChange(ctx, directory, request); err != nil {
		return nil, fmt.Errorf("%w; nothing was changed", err)
	}
	if directory, err = s.UpdateDirectory(ctx, request); err != nil {
		return nil, err
	}
	if directory, err = s.waitForChange(ctx, directory, waitTimeout); err != nil {
		return nil, err
	}
	// A released coordinator answers no more, and the directory forgets it. So the next run after an interruption needs
	// a cluster file that names both the remaining coordinators and the removed ones.
	addresses := directory.ListCoordinators()
	for _, address := range removed {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	if err := saveAddresses(addresses); err != nil {
		return nil, err
	}
	for _, address := range directory.Groups[wire.RootGroup].Learners {
		if !slices.Contains(directory.CoordinatorAddresses, address) {
			if directory, err = s.UpdateDirectory(ctx, &wire.UpdateDirectoryRequest{ReleaseCoordinator: address}); err != nil {
				return nil, err
			}
		}
	}
	if directory, err = s.waitForChange(ctx, directory, waitTimeout); err != nil {
		return nil, err
	}
	return directory, saveAddresses(directory.CoordinatorAddresses)
}

// SetReplicaCount chooses the replica count or, with zero, lets it follow the coordinators. It returns once the replicas have moved.
func (s *Session) SetReplicaCount(ctx context.Context, count uint32, waitTimeout time.Duration) (*wire.Directory, error) {
	directory, err := s.GetCurrentDirectory(ctx)
	if err != nil {
		return nil, err
	}
	request := &wire.UpdateDirectoryRequest{SetReplicaCount: &count}
	if err := s.checkChange(ctx, directory, request); err != nil {
		return nil, fmt.Errorf("%w; nothing was changed", err)
	}
	if directory, err = s.UpdateDirectory(ctx, request); err != nil {
		return nil, err
	}
	return s.waitForChange(ctx, directory, waitTimeout)
}

func (s *Session) waitForChange(ctx context.Context, directory *wire.Directory, timeout time.Duration) (*wire.Directory, error) {
	directory, err := s.waitForPlacement(ctx, directory, timeout)
	if err != nil {
		return nil, fmt.Errorf("%w; the change continues; keep every coordinator running, and run the command again to finish it", err)
	}
	return directory, nil
}

// waitForPlacement returns once the groups have the members of directory or of a later one, which it returns. The root group
// assigns them again when it learns a coordinator's site, or raises the catalog version.
func (s *Session) waitForPlacement(ctx context.Context, directory *wire.Directory, timeout time.Duration) (*wire.Directory, error) {
	err := s.waitUntil(ctx, timeout, func() error {
		statuses := s.GetCoordinatorStatuses(ctx, directory)
		if leader := statuses.findLeaderAddress(wire.RootGroup); leader != "" {
			latest, err := wire.WatchDirectory.Call(ctx, timeoutCaller{s.pool.Get(leader), statusTimeout}, &wire.WatchDirectoryRequest{})
			if err == nil && latest.Epoch == directory.Epoch && latest.Version > directory.Version {
				directory = latest
			}
		}
		return checkPlacement(directory, statuses)
	})
	return directory, err
}

// checkChange refuses a change that could not finish, or that would leave a group without a running majority. It adds the site
// of an added coordinator to request.
func (s *Session) checkChange(ctx context.Context, current *wire.Directory, request *wire.UpdateDirectoryRequest) error {
	if (request.SetReplicaCount != nil || len(request.RemoveFurtherCoordinators) > 0) && !current.HasCatalogVersion(wire.CatalogVersion6) {
		return link.Errorf(link.CodeConflict, "the catalog has version %d; upgrade every coordinator first", current.CatalogVersion)
	}
	added := request.AddCoordinator
	for _, removed := range append([]string{request.RemoveCoordinator}, request.RemoveFurtherCoordinators...) {
		isResumed := slices.Contains(s.ClusterFile.CoordinatorAddresses, removed) && (added == "" || slices.Contains(current.CoordinatorAddresses, added))
		if known := current.ListCoordinators(); removed != "" && !slices.Contains(known, removed) && !isResumed {
			return link.Errorf(link.CodeNotFound, "%s is not a coordinator; the coordinators are %v", removed, known)
		}
	}
	if added != "" {
		status, err := s.waitForCoordinator(ctx, added, electionTimeout)
		if err != nil {
			return fmt.Errorf("%w; start it first", err)
		}
		request.SetSites = map[string]string{added: status.Site}
	}
	next := proto.CloneOf(current)
	if err := next.ApplyAssignmentChanges(request); err != nil && request.RemoveCoordinator != "" {
		return link.Errorf(link.CodeConflict, "%v; use holdfast coordinators replace, or first holdfast settings replicas", err)
	} else if err != nil {
		return link.Errorf(link.CodeConflict, "%v", err)
	}
	if added != "" {
		// The dry run fails if the coordinator advertises another address, or has the data of another epoch.
		if _, err := wire.Bootstrap.Call(ctx, s.getServer(added), &wire.BootstrapRequest{Directory: next, DryRun: true, DialedAddress: added}); err != nil {
			return err
		}
	}
	err := s.waitUntil(ctx, electionTimeout, func() error { return checkQuorums(next, s.GetCoordinatorStatuses(ctx, next)) })
	if err != nil && ctx.Err() == nil {
		return link.Errorf(link.CodeConflict, "%v", err)
	}
	return err
}

func checkQuorums(next *wire.Directory, statuses Statuses) error {
	for groupID, members := range next.Groups {
		leader := statuses.findLeader(groupID)
		if leader == nil {
			return fmt.Errorf("group %d has no leader; start its voters", groupID)
		}
		down := slices.DeleteFunc(slices.Clone(members.Voters), func(address string) bool { return statuses[address] != nil })
		isNewVoter := func(address string) bool { return !slices.Contains(leader.Members.Voters, address) }
		if 2*len(down) >= len(members.Voters) || slices.ContainsFunc(down, isNewVoter) {
			return fmt.Errorf("group %d would depend on %v, which do not answer; start or replace them first, or remove them all in one command", groupID, down)
		}
	}
	return nil
}

// checkPlacement returns nil when every group has a leader and its intended members, and the running ones are current.
func checkPlacement(directory *wire.Directory, statuses Statuses) error {
	isSameSet := func(left, right []string) bool {
		return slices.Equal(slices.Sorted(slices.Values(left)), slices.Sorted(slices.Values(right)))
	}
	var unfinished []int
	for groupID, members := range directory.Groups {
		actual := statuses.findLeader(groupID).GetMembers()
		isBehind := func(address string) bool {
			return statuses[address] != nil && !statuses.FindReplica(address, groupID).GetIsCurrent()
		}
		if !isSameSet(actual.GetVoters(), members.Voters) || !isSameSet(actual.GetLearners(), members.Learners) ||
			slices.ContainsFunc(members.ListAddresses(), isBehind) {
			unfinished = append(unfinished, groupID)
		}
	}
	if len(unfinished) > 0 {
		return fmt.Errorf("%d of %d groups are ready; group %d is not", len(directory.Groups)-len(unfinished), len(directory.Groups), unfinished[0])
	}
	return nil
}
