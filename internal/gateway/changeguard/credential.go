package changeguard

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	directoryTimeout      = 3 * time.Second
	directoryPollInterval = 5 * time.Millisecond
)

// CheckCredential returns auth.ErrInvalidCredential if the request's credential has been revoked or has expired since it was
// authenticated. It first waits for a directory of minVersion, which a coordinator has just reported, or zero.
func CheckCredential(ctx context.Context, getDirectory func() *wire.Directory, minVersion uint64) error {
	actor := auth.GetActor(ctx)
	if actor == nil {
		return nil
	}
	for startedAt := time.Now(); getDirectory().GetVersion() < minVersion; {
		if time.Since(startedAt) > directoryTimeout || !syncutil.Sleep(ctx, directoryPollInterval) {
			return link.Errorf(link.CodeUnavailable, "this gateway lacks version %d of the cluster's credentials", minVersion)
		}
	}
	if !slices.ContainsFunc(getDirectory().GetCredentials(), func(entry *wire.Credential) bool { return entry.AccessKey == actor.AccessKey }) {
		return fmt.Errorf("%w: it was revoked during the request", auth.ErrInvalidCredential)
	}
	return actor.CheckExpiry()
}
