package operator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// epochQueryTimeout is the delay that a silent gateway adds to a command.
const epochQueryTimeout = time.Second

// listGatewayDirectories returns the directories of the gateways at addresses, and of those that an answer names. They
// may be old, which harms nothing that only rises: revocations, numbers of copies and the epoch's time.
func (s *Session) listGatewayDirectories(
	ctx context.Context, addresses []string, timeout time.Duration,
) (directories []*wire.Directory, failures map[string]error) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	isAsked, failures := map[string]bool{}, map[string]error{}
	var askGateways func(addresses []string)
	askGateways = func(addresses []string) {
		for _, address := range addresses {
			if isAsked[address] {
				continue
			}
			isAsked[address] = true
			calls.Go(func() {
				gateway := timeoutCaller{s.pool.Get(address), timeout}
				directory, err := wire.GetStoredDirectory.Call(ctx, gateway, &wire.Empty{})
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					failures[address] = err
					return
				}
				directories = append(directories, directory)
				askGateways(directory.GatewayAddresses)
			})
		}
	}
	mutex.Lock()
	askGateways(addresses)
	mutex.Unlock()
	calls.Wait()
	return directories, failures
}

// collectGatewayDirectories asks those of addresses that the session has not asked yet, and returns all answers so far.
func (s *Session) collectGatewayDirectories(ctx context.Context, addresses []string) []*wire.Directory {
	s.gatewayMutex.Lock()
	defer s.gatewayMutex.Unlock()
	unasked := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return slices.Contains(s.askedGateways, address) })
	directories, _ := s.listGatewayDirectories(ctx, unasked, epochQueryTimeout)
	s.askedGateways, s.gatewayDirectories = append(s.askedGateways, unasked...), append(s.gatewayDirectories, directories...)
	return s.gatewayDirectories
}

// waitForLatestEpoch returns the client's directory, unless a gateway at addresses, or one that was asked earlier, has one
// of a restore that replaced it.
func (s *Session) waitForLatestEpoch(ctx context.Context, addresses []string) (*wire.Directory, error) {
	directories := s.collectGatewayDirectories(ctx, addresses)
	// The first coordinator that answered may be the only one with an old disk.
	for deadline := time.Now().Add(statusTimeout); ; {
		own := s.client.GetDirectory()
		later := findLaterEpoch(own, directories)
		if later == nil {
			return own, nil
		}
		if time.Now().After(deadline) || !syncutil.Sleep(ctx, pollInterval) {
			return nil, link.Errorf(link.CodeUnavailable, "the coordinators %v have epoch %d, which a restore replaced with epoch %d on %v; "+
				"start those on their current disks, and use that restore's cluster file", own.CoordinatorAddresses, own.Epoch, later.Epoch, later.CoordinatorAddresses)
		}
	}
}

// findLaterEpoch returns one of others whose epoch replaced that of directory, or nil.
func findLaterEpoch(directory *wire.Directory, others []*wire.Directory) *wire.Directory {
	for _, other := range others {
		if other.Epoch != directory.Epoch && other.EpochTimeMs > directory.EpochTimeMs {
			return other
		}
	}
	return nil
}
