package gatewayd

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// directoryReadTimeout outlasts an election.
	directoryReadTimeout = 1500 * time.Millisecond
	// minDirectoryReadInterval bounds the load that clients without a credential put on the root group.
	minDirectoryReadInterval = 20 * time.Millisecond
	// directoryFailureLifetime is how long a failed read answers further requests, so that they do not queue during an outage.
	directoryFailureLifetime = time.Second
)

// accessKeyChecker tells an invalid access key from one whose creation the gateway has missed. It is safe for concurrent use.
type accessKeyChecker struct {
	getDirectory func() *wire.Directory
	root         link.Caller

	// mutex serializes the reads, and guards the times and the result of the latest. directory is nil after a failure.
	mutex              sync.Mutex
	startedAt, endedAt time.Time
	directory          *wire.Directory
}

// confirmAbsence implements auth.Keyring.ConfirmAbsence. A malformed or revoked accessKey needs no coordinator.
func (c *accessKeyChecker) confirmAbsence(ctx context.Context, accessKey string) bool {
	if !identity.IsAccessKey(accessKey) || slices.Contains(c.getDirectory().GetRevokedAccessKeys(), accessKey) {
		return true
	}
	current := c.readCurrentDirectory(ctx)
	return current != nil && !slices.ContainsFunc(current.Credentials, func(entry *wire.Credential) bool { return entry.AccessKey == accessKey })
}

// readCurrentDirectory returns the result of a linearizable read that began after the call, or nil. Concurrent calls share one.
func (c *accessKeyChecker) readCurrentDirectory(ctx context.Context) *wire.Directory {
	calledAt := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.startedAt.After(calledAt) || c.directory == nil && time.Since(c.endedAt) < directoryFailureLifetime {
		return c.directory
	}
	syncutil.Sleep(ctx, time.Until(c.startedAt.Add(minDirectoryReadInterval)))
	ctx, cancel := context.WithTimeout(ctx, directoryReadTimeout)
	defer cancel()
	c.startedAt, c.directory = time.Now(), nil
	if directory, err := wire.ReadDirectory.Call(ctx, c.root, &wire.Empty{}); err == nil {
		c.directory = directory
	}
	c.endedAt = time.Now()
	return c.directory
}
