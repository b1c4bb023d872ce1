package shardleader

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// versionRetention is how long a deleted object's time is kept. It allows for gateways' clocks that differ by seconds.
const versionRetention = 5 * time.Second

// nameVersions sets ObjectRecord.EarlierModifiedMs, without which a date in a precondition could not tell two versions
// of one second apart. The leader sets it before it proposes a change, so replicas of any release store equal records.
type nameVersions struct {
	mutex     sync.Mutex
	histories map[string]*versionHistory
	sweptAt   time.Time
}

// versionHistory has what one key's stored record may not show.
type versionHistory struct {
	// latestMs is the latest modification time of a version that may have been replaced or deleted.
	latestMs int64
	// pending has the unfinished changes, in the order of their start.
	pending    []*versionChange
	finishedAt time.Time
}

// versionChange is an unfinished change. The mutex of versions guards it.
type versionChange struct {
	versions *nameVersions
	history  *versionHistory
	// object is nil for a delete.
	object       *wire.ObjectRecord
	isConcurrent bool
	done         chan struct{}
}

// beginChange must precede the read of the key's stored record.
func (v *nameVersions) beginChange(key string, object *wire.ObjectRecord) *versionChange {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if now := time.Now(); now.Sub(v.sweptAt) > versionRetention {
		v.sweptAt = now
		maps.DeleteFunc(v.histories, func(_ string, history *versionHistory) bool {
			return len(history.pending) == 0 && now.Sub(history.finishedAt) > versionRetention
		})
	}
	if v.histories[key] == nil {
		v.histories[key] = &versionHistory{}
	}
	change := &versionChange{versions: v, history: v.histories[key], object: object, done: make(chan struct{})}
	for _, other := range change.history.pending {
		other.isConcurrent, change.isConcurrent = true, true
	}
	change.history.pending = append(change.history.pending, change)
	return change
}

// stampObject takes the key's stored record, which is empty if there is none.
func (c *versionChange) stampObject(stored *wire.ObjectRecord) {
	c.versions.mutex.Lock()
	defer c.versions.mutex.Unlock()
	earlierMs := max(c.history.latestMs, stored.EarlierModifiedMs)
	// A repeated upload commits the same version again.
	if c.object.GetModifiedMs() != stored.ModifiedMs || !bytes.Equal(c.object.GetSha256(), stored.Sha256) {
		earlierMs = max(earlierMs, stored.ModifiedMs)
	}
	if c.object == nil {
		c.history.latestMs = earlierMs
		return
	}
	for _, other := range c.history.pending {
		if other != c {
			earlierMs = max(earlierMs, other.object.GetModifiedMs())
		}
	}
	if earlierMs/1000 < c.object.ModifiedMs/1000 {
		earlierMs = 0
	}
	c.object.EarlierModifiedMs = earlierMs
}

// waitForPredecessors keeps this change from overtaking one whose stamp does not cover this object's second.
func (c *versionChange) waitForPredecessors(ctx context.Context) error {
	c.versions.mutex.Lock()
	predecessors := slices.Clone(c.history.pending[:slices.Index(c.history.pending, c)])
	predecessors = slices.DeleteFunc(predecessors, func(other *versionChange) bool {
		return other.object == nil || other.object.EarlierModifiedMs/1000 >= c.object.GetModifiedMs()/1000
	})
	c.versions.mutex.Unlock()
	for _, other := range predecessors {
		select {
		case <-other.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (c *versionChange) finishChange() {
	c.versions.mutex.Lock()
	defer c.versions.mutex.Unlock()
	history := c.history
	history.pending, history.finishedAt = slices.DeleteFunc(history.pending, func(other *versionChange) bool { return other == c }), time.Now()
	// A later change finds the object in the stored record, but a concurrent one may replace it unseen.
	if c.isConcurrent {
		history.latestMs = max(history.latestMs, c.object.GetModifiedMs())
	}
	close(c.done)
}
