package clusterclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// watchTimeout exceeds the ten seconds for which a coordinator holds a watch.
	watchTimeout       = 15 * time.Second
	watchRetryInterval = 100 * time.Millisecond
)

// watcher is the long poll of one coordinator. Every coordinator is watched, because one that is cut off from its
// quorum keeps answering with an old directory.
type watcher struct {
	cancel context.CancelFunc
	// The result of the latest poll. Both are nil until the first ends.
	directory *wire.Directory
	err       error
}

// updateWatchers watches the configured and announced coordinators, those of the directory, and those that a directory of another
// epoch names. The caller holds watchMutex.
func (c *Client) updateWatchers() {
	current := c.GetDirectory()
	addresses := slices.Concat(c.options.CoordinatorAddresses, c.announcedAddresses, current.ListCoordinators())
	for _, address := range addresses {
		if w := c.watchers[address]; w != nil && w.directory.GetEpoch() != current.GetEpoch() {
			addresses = append(addresses, w.directory.GetCoordinatorAddresses()...)
		}
	}
	for address, w := range c.watchers {
		if !slices.Contains(addresses, address) {
			w.cancel()
			delete(c.watchers, address)
		}
	}
	for _, address := range addresses {
		if c.watchers[address] == nil {
			ctx, cancel := context.WithCancel(c.ctx)
			w := &watcher{cancel: cancel}
			c.watchers[address] = w
			c.waitGroup.Go(func() { c.watchCoordinator(ctx, address, w) })
		}
	}
}

func (c *Client) watchCoordinator(ctx context.Context, address string, w *watcher) {
	var previous *wire.Directory
	for ctx.Err() == nil {
		request := &wire.WatchDirectoryRequest{Epoch: previous.GetEpoch(), Version: previous.GetVersion()}
		callCtx, cancel := link.WithProgressTimeout(ctx, watchTimeout)
		directory, err := wire.WatchDirectory.Call(callCtx, c.options.Pool.Get(address), request)
		cancel()
		if err == nil {
			err = validateDirectory(directory)
		}
		if err != nil {
			directory = nil
		}
		c.recordWatchResult(ctx, w, directory, err)
		if err != nil || directory.Epoch == request.Epoch && directory.Version == request.Version {
			syncutil.Sleep(ctx, watchRetryInterval)
		}
		previous = directory
	}
}

func (c *Client) recordWatchResult(ctx context.Context, w *watcher, directory *wire.Directory, err error) {
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	if ctx.Err() != nil {
		return
	}
	previous := w.directory
	w.directory, w.err = directory, err
	own := c.GetDirectory()
	next := selectDirectory(own, c.watchers)
	if next != own {
		c.adoptDirectory(next)
	}
	if directory != nil && directory.EpochTimeMs < next.EpochTimeMs && directory.Epoch != previous.GetEpoch() {
		c.options.Logger.Warn("ignoring coordinators of an epoch that a restore replaced", "coordinators", directory.CoordinatorAddresses,
			"epoch", directory.Epoch, "current_epoch", next.Epoch)
	}
	c.updateWatchers()
}

func (c *Client) adoptDirectory(directory *wire.Directory) {
	if c.options.CachePath != "" {
		c.updateCache(directory)
	}
	c.publishDirectory(directory)
}

func (c *Client) publishDirectory(directory *wire.Directory) {
	isFirst := c.directory.Swap(directory) == nil
	c.pruneMembers(directory)
	if c.options.OnDirectory != nil {
		c.options.OnDirectory(directory)
	}
	if isFirst {
		close(c.hasDirectory)
	}
}

func (c *Client) getWatchError() error {
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	var failures []error
	for _, address := range slices.Sorted(maps.Keys(c.watchers)) {
		if w := c.watchers[address]; w.err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", address, w.err))
		} else {
			failures = append(failures, fmt.Errorf("%s: no response", address))
		}
	}
	return errors.Join(failures...)
}

// selectDirectory returns the directory to follow, which is current unless a watcher has a better one.
//
// Another epoch replaces the current one only when a majority of its own coordinators report it, and never if it is
// earlier. So a coordinator that starts with a disk from before a restore changes nothing. Epochs with the same time
// have no order, so then those coordinators must also outnumber the ones that report the current epoch or have yet to answer.
func selectDirectory(current *wire.Directory, watchers map[string]*watcher) *wire.Directory {
	for _, address := range slices.Sorted(maps.Keys(watchers)) {
		switch candidate := watchers[address].directory; {
		case candidate == nil:
		case current == nil:
			current = candidate
		case candidate.Epoch == current.Epoch:
			if candidate.Version > current.Version {
				current = candidate
			}
		case candidate.EpochTimeMs >= current.EpochTimeMs:
			candidateCount, _ := countReports(candidate, watchers)
			currentCount, pendingCount := countReports(current, watchers)
			isLater := candidate.EpochTimeMs > current.EpochTimeMs || candidateCount > currentCount+pendingCount
			if isLater && 2*candidateCount > len(candidate.CoordinatorAddresses) {
				current = candidate
			}
		}
	}
	return current
}

// countReports counts the directory's coordinators that report its epoch, and those whose first poll is running.
func countReports(directory *wire.Directory, watchers map[string]*watcher) (reportCount, pendingCount int) {
	for _, address := range directory.CoordinatorAddresses {
		switch w := watchers[address]; {
		case w == nil || w.directory == nil && w.err == nil:
			pendingCount++
		case w.directory.GetEpoch() == directory.Epoch:
			reportCount++
		}
	}
	return reportCount, pendingCount
}

func validateDirectory(directory *wire.Directory) error {
	if err := directory.GetSettings().Validate(); err != nil {
		return fmt.Errorf("directory has invalid settings: %w", err)
	}
	if directory.Epoch == 0 || len(directory.Groups) != 1+int(directory.Settings.ShardCount) {
		return fmt.Errorf("directory has epoch %d and %d groups; expected a nonzero epoch and %d groups",
			directory.Epoch, len(directory.Groups), 1+directory.Settings.ShardCount)
	}
	return nil
}
