package locate

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
)

const (
	// A fetch that fails within quickFailureTime is repeated once after retryDelay even if the holders are unchanged:
	// its requests were refused, as during a reconnect, and did not time out.
	quickFailureTime = time.Second
	retryDelay       = 50 * time.Millisecond

	// A fetch refreshes an older location in the background. One with incomplete holders changes sooner.
	locationRefreshAge           = time.Minute
	incompleteLocationRefreshAge = 5 * time.Second
	// silentLocationRefreshInterval applies while no holder answers.
	silentLocationRefreshInterval = time.Second
)

// Location says where a file is. Only its atomic fields change.
type Location struct {
	fetch.File
	// IsHashed is set once a whole read had the expected SHA-256.
	IsHashed atomic.Bool

	shard                     *shard
	deleteCount, cacheVersion uint64
	createdAt                 time.Time
	// loadCount is the shard's when a search built the location.
	loadCount uint64
	// refresh is the latest lookup for a successor.
	refresh atomic.Pointer[pendingLookup]
}

// ReadWithRetries calls readFile with the location and, while that fails with ErrUnavailable, with newer ones.
func (file *Location) ReadWithRetries(ctx context.Context, readFile func(*Location) error) error {
	startedAt := time.Now()
	file.RefreshIfOld(startedAt)
	err := readFile(file)
	if errors.Is(err, ErrUnavailable) && ctx.Err() == nil {
		return retryFetch(ctx, file, readFile, err, time.Since(startedAt) < quickFailureTime)
	}
	return err
}

// retryFetch follows a read from the location failed, which returned err. It ends with a search of all peers,
// because even a current location omits a peer whose copies the leader has yet to read back. Each reader repeats the lookup itself: a
// "not found" inside a shared fetch could predate a later reader.
func retryFetch(ctx context.Context, failed *Location, readFile func(*Location) error, err error, isQuickFailure bool) error {
	for _, mode := range []lookupMode{lookupFresh, lookupPeers} {
		fresh, lookupErr := failed.shard.lookUpFile(ctx, lookupKey{failed.ID, mode})
		switch {
		case errors.Is(lookupErr, ErrNotFound):
			return lookupErr
		case lookupErr != nil:
			return err
		case hasNewHolders(fresh, failed) || (isQuickFailure && syncutil.Sleep(ctx, retryDelay)):
			err = readFile(fresh)
		}
		if !fresh.IsFromCatalog || !errors.Is(err, ErrUnavailable) || ctx.Err() != nil {
			break
		}
		failed = fresh
	}
	return err
}

func hasNewHolders(fresh, old *Location) bool {
	return fresh.VolumeID != old.VolumeID || fresh.Generation != old.Generation ||
		slices.ContainsFunc(fresh.Holders, func(peerID uint64) bool { return !slices.Contains(old.Holders, peerID) })
}

// RefreshIfOld picks up new holders without delaying a read.
func (file *Location) RefreshIfOld(now time.Time) {
	maxAge := locationRefreshAge
	if file.RecordedCount < len(file.Holders) || file.DamagedHolders.Load() != 0 {
		maxAge = incompleteLocationRefreshAge
	}
	if file.IsFromCatalog && now.Sub(file.createdAt) > maxAge {
		file.startRefresh(now, maxAge)
	}
}

// startRefresh returns the latest refresh, and starts one if that is older than interval.
func (file *Location) startRefresh(now time.Time, interval time.Duration) *pendingLookup {
	pending := file.refresh.Load()
	if pending == nil || now.Sub(pending.startedAt) > interval {
		mode := lookupFast
		if !file.IsFromCatalog {
			mode = lookupPeers
		}
		pending, _ = file.shard.joinLookup(lookupKey{file.ID, mode})
		file.refresh.Store(pending)
	}
	return pending
}

// FindSuccessor implements fetch.File.Source. It does not wait.
func (file *Location) FindSuccessor() *fetch.File {
	interval := silentLocationRefreshInterval
	if !file.IsFromCatalog {
		interval = searchRefreshInterval
	}
	pending := file.startRefresh(time.Now(), interval)
	select {
	case <-pending.done:
		if next := pending.result.file; pending.err == nil && hasNewHolders(next, file) && !file.shard.isDeleted(next) {
			return &next.File
		}
	default:
	}
	return nil
}
