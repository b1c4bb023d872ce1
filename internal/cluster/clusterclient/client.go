// Package clusterclient follows the cluster's directory and routes calls to the leaders of its Raft groups.
//
// All methods are safe for concurrent use. A call may be executed more than once, so an error such as CodeAborted can
// follow its own success. A caller that then sends a new request needs a key by which the leader recognizes it.
package clusterclient

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Options configures a Client.
type Options struct {
	Pool *link.Pool
	// CoordinatorAddresses are watched in addition to those in the directory.
	CoordinatorAddresses []string
	// CachePath, when set, names a file that stores the directory, so that a gateway can restart with every
	// coordinator down.
	CachePath string
	// OnDirectory, when set, receives each directory, in order and never concurrently. New calls it for a cached one.
	// It must not call Close.
	OnDirectory func(*wire.Directory)
	// OnConfirmedDirectory, when set, is like OnDirectory, but receives a directory only after a coordinator quorum, or a
	// server that kept running, has confirmed that it does not come from an old disk.
	OnConfirmedDirectory func(*wire.Directory)
	// AwaitsPeers, when set, delays the confirmations that may lack a revocation: one by a server without a quorum, and
	// that of a restored epoch which the cache lacks.
	AwaitsPeers func() bool
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Client is a connection to a cluster's coordinators.
type Client struct {
	options   Options
	ctx       context.Context
	cancel    context.CancelFunc
	waitGroup sync.WaitGroup

	directory    atomic.Pointer[wire.Directory]
	hasDirectory chan struct{}
	groups       sync.Map // group ID to *group

	// cachedEpoch is the epoch of the directory that New loaded, or zero.
	cachedEpoch        uint32
	confirmedDirectory atomic.Pointer[wire.Directory]
	// epochChanges has an element when a directory of an unconfirmed epoch was published since keepConfirmed last checked.
	epochChanges chan struct{}

	// watchMutex guards watchers and serializes the adoption of directories.
	watchMutex sync.Mutex
	watchers   map[string]*watcher
	// cacheWrite is closed when the latest write of the cache has ended. It is nil before the first.
	cacheWrite chan struct{}

	memberMutex sync.Mutex
	members     map[string]*member
}

// New starts following the directory.
func New(options Options) *Client {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	options.CoordinatorAddresses = slices.Clone(options.CoordinatorAddresses)
	c := &Client{
		options:      options,
		hasDirectory: make(chan struct{}),
		epochChanges: make(chan struct{}, 1),
		watchers:     make(map[string]*watcher),
		members:      make(map[string]*member),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	if options.CachePath != "" {
		if directory, err := loadCache(options.CachePath); err == nil {
			c.cachedEpoch = directory.Epoch
			c.publishDirectory(directory)
		} else if !errors.Is(err, fs.ErrNotExist) {
			options.Logger.Warn("ignoring the cached directory", "error", err)
		}
	}
	c.updateWatchers()
	if options.OnConfirmedDirectory != nil {
		c.waitGroup.Go(c.keepConfirmed)
	}
	return c
}

// GetDirectory returns the newest known directory, or nil before the first. It may come from an old disk. The caller
// must not modify it.
func (c *Client) GetDirectory() *wire.Directory { return c.directory.Load() }

// WaitForDirectory returns the directory once one is known and OnDirectory has received it.
func (c *Client) WaitForDirectory(ctx context.Context) (*wire.Directory, error) {
	select {
	case <-c.hasDirectory:
		return c.GetDirectory(), nil
	default:
	}
	select {
	case <-c.hasDirectory:
		return c.GetDirectory(), nil
	case <-c.ctx.Done():
		return nil, errClosed
	case <-ctx.Done():
		return nil, link.Errorf(link.CodeUnavailable,
			"no coordinator of %v returned the directory (%v); check that they are running and initialized: %v",
			c.options.CoordinatorAddresses, ctx.Err(), c.getWatchError())
	}
}

var errClosed = link.Errorf(link.CodeUnavailable, "the cluster client is closed")

// Close stops the client's goroutines. It does not close the pool.
func (c *Client) Close() {
	c.watchMutex.Lock()
	c.cancel()
	c.watchMutex.Unlock()
	c.waitGroup.Wait()
	c.memberMutex.Lock()
	defer c.memberMutex.Unlock()
	for _, member := range c.members {
		member.Close()
	}
}
