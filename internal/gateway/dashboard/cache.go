package dashboard

import (
	"context"
	"sync"
	"time"
)

const (
	// idleTimeout is how long a value that nobody reads stays in memory.
	idleTimeout = 10 * time.Minute
	loadTimeout = time.Minute
)

// cache holds one immutable value. Concurrent readers share one load, which a reader's cancellation does not stop.
type cache[Value any] struct {
	// load receives the last value that loaded, or the zero value.
	load func(ctx context.Context, previous Value) (Value, error)
	// getMaxAge, if not nil, limits the lifetime of a value whose load may have been slow only because a server was.
	getMaxAge func(Value) time.Duration
	// getMinAge, if not nil, extends the lifetime of a value that is costly for other servers, even beyond maxCacheAge.
	getMinAge func(Value) time.Duration

	mutex      sync.Mutex
	value      Value
	err        error
	expiryTime time.Time
	// loaded is not nil during a load, and is closed at its end.
	loaded chan struct{}
}

// getValue returns the result of a load that has not expired. A failure is cached too, and never hidden by an older value.
func (c *cache[Value]) getValue(ctx context.Context) (value Value, err error) {
	c.mutex.Lock()
	if time.Now().After(c.expiryTime) {
		if c.loaded == nil {
			c.loaded = make(chan struct{})
			go c.reload(context.WithoutCancel(ctx), c.value)
		}
		loaded := c.loaded
		c.mutex.Unlock()
		select {
		case <-loaded:
		case <-ctx.Done():
			return value, ctx.Err()
		}
		c.mutex.Lock()
	}
	defer c.mutex.Unlock()
	return c.value, c.err
}

func (c *cache[Value]) reload(ctx context.Context, previous Value) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	start := time.Now()
	value, err := c.load(ctx, previous)
	var lifetime time.Duration
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err = err; err == nil {
		c.value, lifetime = value, min(costFactor*time.Since(start), maxCacheAge)
		if c.getMaxAge != nil {
			lifetime = min(lifetime, c.getMaxAge(value))
		}
		if c.getMinAge != nil {
			lifetime = max(lifetime, c.getMinAge(value))
		}
	}
	c.expiryTime = time.Now().Add(max(lifetime, minCacheAge))
	close(c.loaded)
	c.loaded = nil
}

func (c *cache[Value]) evictIfIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.expiryTime) > idleTimeout {
		var empty Value
		c.value = empty
	}
}
