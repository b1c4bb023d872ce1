package peer

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// contactPeriod identifies a time without an outage, in which gateways kept reaching this process. A shard's leader cannot
// fence a write during an outage, and may replace its copy. So a repair's write names the period in which it was requested.
// The zero value is ready for concurrent use.
type contactPeriod struct {
	mutex sync.Mutex
	id    uint64
	// The period ends timeout after lastTime.
	lastTime time.Time
	timeout  time.Duration
}

// getID returns the current period's ID, which is not 0.
func (c *contactPeriod) getID() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endSilentPeriod()
	return c.id
}

// noteHeartbeat follows a gateway's heartbeat. That gateway ends the session after silenceTimeout without a further one.
func (c *contactPeriod) noteHeartbeat(silenceTimeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endSilentPeriod()
	c.lastTime, c.timeout = time.Now(), silenceTimeout
}

// endSilentPeriod requires the mutex. After a pause it runs for whichever request is read first.
func (c *contactPeriod) endSilentPeriod() {
	if c.id == 0 || syncutil.GetAge(c.lastTime) > c.timeout {
		c.id, c.lastTime = rand.Uint64()|1, time.Now()
	}
}
