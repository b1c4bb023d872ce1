package operator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/syncutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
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
				if link.GetCode(err) == link.CodeInvalid { // A gateway of an earlier release has no such method.
					directory, err = wire.GetConfirmedDirectory.Call(ctx, gateway, &wire.Empty{})
				}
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

// waitForLatestEpoch returns the client's directory, unless a gateway has one of a restore that replaced it.
func (s *Session) waitForLatestEpoch(ctx context.Context) (*wire.Directory, error) {
	s.gatewayQuery.Do(func() {
		s.gatewayDirectories, _ = s.listGatewayDirectories(ctx, s.client.GetDirectory().GatewayAddresses, epochQueryTimeout)
	})
	// The first coordinator that answered may be the only one with an old disk.
	for deadline := time.Now().Add(statusTimeout); ; {
		own := s.client.GetDirectory()
		index := slices.IndexFunc(s.gatewayDirectories, func(other *wire.Directory) bool {
			return other.Epoch != own.Epoch && other.EpochTimeMs > own.EpochTimeMs
		})
		if index < 0 {
			return own, nil
		}
		if later := s.gatewayDirectories[index]; time.Now().After(deadline) || !syncutil.Sleep(ctx, pollInterval) {
			return nil, link.Errorf(link.CodeUnavailable, "the coordinators %v have epoch %d, which a restore replaced with epoch %d on %v; "+
				"start those on their current disks, and use that restore's cluster file", own.CoordinatorAddresses, own.Epoch, later.Epoch, later.CoordinatorAddresses)
		}
	}
}
