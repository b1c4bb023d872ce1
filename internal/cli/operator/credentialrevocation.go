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

const (
	revocationTimeout      = 5 * time.Second
	revocationPollInterval = 20 * time.Millisecond
)

// RevokeCredential returns nil once no gateway can accept a credential. If it fails with CodeUnavailable after the change,
// a repetition only waits again.
func (s *Session) RevokeCredential(ctx context.Context, accessKey string) error {
	directory, err := s.UpdateDirectory(ctx, &wire.UpdateDirectoryRequest{RemoveAccessKey: accessKey})
	if err != nil {
		return err
	}
	if pending := s.WaitForGateways(ctx, directory); len(pending) > 0 {
		return link.Errorf(link.CodeUnavailable, "credential %s is revoked, but the gateways %v have not confirmed that and may still accept it for reads; "+
			"repeat the command once they are back, or after holdfast gateways remove", accessKey, pending)
	}
	return nil
}

// WaitForGateways waits until every gateway that may be running enforces committed, which is the root group's directory after
// a change. It returns the gateways that have not confirmed that in time. One that registers later gets a later directory.
func (s *Session) WaitForGateways(ctx context.Context, committed *wire.Directory) (pending []string) {
	pending = committed.ListAwaitedGateways()
	var calls sync.WaitGroup
	for index, address := range pending {
		calls.Go(func() {
			if s.waitForGateway(ctx, address, committed) {
				pending[index] = ""
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(pending, func(address string) bool { return address == "" })
}

// waitForGateway reports whether a gateway adopts committed, or stops, within revocationTimeout.
func (s *Session) waitForGateway(ctx context.Context, address string, committed *wire.Directory) bool {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	hasChange := func(directory *wire.Directory) bool {
		return directory.GetEpoch() == committed.Epoch && directory.Version >= committed.Version
	}
	for {
		enforced, _ := wire.GetConfirmedDirectory.Call(ctx, s.pool.Get(address), &wire.Empty{}) // It is nil after an error.
		if latest := s.client.GetDirectory(); hasChange(enforced) && !enforced.HasReplacedGateway(address) || hasChange(latest) && !latest.AwaitsGateway(address) {
			return true
		}
		if !syncutil.Sleep(ctx, revocationPollInterval) {
			return false
		}
	}
}
