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
	// CachePath, when set, names a file that stores the directory, so that a gateway which restarts with every
	// coordinator down reaches the peers and the other gateways.
	CachePath string
	// OnDirectory, when set, receives each directory, in order and never concurrently. New calls it for a cached one.
	// It must not call Close.
	OnDirectory func(*wire.Directory)
	// AsksGateways makes the client follow the gateways' directories while most coordinators are unreachable.
	AsksGateways bool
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

	// cachedDirectory is the directory that New loaded, or nil.
	cachedDirectory *wire.Directory

	// watchMutex guards the next three fields, and serializes the adoption of directories.
	watchMutex sync.Mutex
	watchers   map[string]*watcher
	// announcedAddresses are the coordinators that an operator or a gateway named last.
	announcedAddresses []string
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
		watchers:     make(map[string]*watcher),
		members:      make(map[string]*member),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	if options.CachePath != "" {
		if directory, err := loadCache(options.CachePath); err == nil {
			c.cachedDirectory = directory
			c.publishDirectory(directory)
		} else if !errors.Is(err, fs.ErrNotExist) {
			options.Logger.Warn("ignoring the cached directory", "error", err)
		}
	}
	c.updateWatchers()
	if options.AsksGateways {
		c.waitGroup.Go(c.askGatewaysDuringOutages)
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
