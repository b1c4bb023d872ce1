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

// RevokeCredential returns nil once every registered gateway refuses a credential. If it fails with CodeUnavailable
// after the change, a repetition only waits again.
func (s *Session) RevokeCredential(ctx context.Context, accessKey string) error {
	directory, err := s.UpdateDirectory(ctx, &wire.UpdateDirectoryRequest{RemoveAccessKey: accessKey})
	if err != nil {
		return err
	}
	if pending := s.SpreadRevocations(ctx, directory, accessKey); len(pending) > 0 {
		return link.Errorf(link.CodeUnavailable, "credential %s is revoked, but the gateways %v have not confirmed that and may still accept it for reads; "+
			"repeat the command once they are back, or after holdfast gateways remove", accessKey, pending)
	}
	return nil
}

// SpreadRevocations waits until the gateways and their peers have the revocations of directory, and returns the gateways
// that have not confirmed them in time. accessKey is that of a revoked credential, or empty.
func (s *Session) SpreadRevocations(ctx context.Context, directory *wire.Directory, accessKey string) (pending []string) {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	pending = make([]string, len(directory.GatewayAddresses))
	var calls sync.WaitGroup
	for index, address := range directory.GatewayAddresses {
		calls.Go(func() {
			if !s.waitForRevocation(ctx, address, directory, accessKey) {
				pending[index] = address
				return
			}
			// The peers keep the revocation beyond the servers' disks. A gateway of an earlier release has no such method.
			_, _ = wire.FlushRevocations.Call(ctx, s.pool.Get(address), &wire.Empty{})
		})
	}
	calls.Wait()
	return slices.DeleteFunc(pending, func(address string) bool { return address == "" })
}

// waitForRevocation reports whether a gateway has adopted committed, or a later directory, before ctx ends.
func (s *Session) waitForRevocation(ctx context.Context, address string, committed *wire.Directory, accessKey string) bool {
	for {
		directory, err := wire.GetConfirmedDirectory.Call(ctx, s.pool.Get(address), &wire.Empty{})
		// After a rollback, a gateway's directory can have a higher version and still the credential.
		if err == nil && directory.Epoch == committed.Epoch && directory.Version >= committed.Version &&
			!slices.ContainsFunc(directory.Credentials, func(entry *wire.Credential) bool { return entry.AccessKey == accessKey }) {
			return true
		}
		if !syncutil.Sleep(ctx, revocationPollInterval) {
			return false
		}
	}
}
