// Package background keeps a server's bulk work behind its lookups, leases and Raft.
//
// Go has no priorities, so the work cooperates. It computes only during a Turn, of which a Class grants a few at a time, and it
// yields every millisecond. Each turn begins behind the goroutines that are runnable. journal/background-class.md has the measurements.
package background

import (
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Kind is a queue of a Class. The kinds that have work share the time by their weights, however many tasks each has.
type Kind int

// The kinds of work.
const (
	// Planning assesses volumes and plans their repairs.
	Planning Kind = iota
	// Monitoring serves scrapes and the dashboard.
	Monitoring
	// Search serves searches for names and the change feed.
	Search
	// Check serves fsck and its like.
	Check
	// Backup reads the catalog for a backup.
	Backup
	// CatchUp reads and writes the snapshots for replicas and log stores.
	CatchUp
	// Indexing fills the file indexes and the gateways' location indexes.
	Indexing
	kindCount
)

const (
	// coresPerSlot leaves three quarters of a server's cores to the foreground.
	coresPerSlot = 4
	// timeSlice is the time after which Yield ends a turn.
	timeSlice = time.Millisecond
	// maxTurnDuration is the time after which a turn loses its slot, so that one that waits for a disk or a lock stops no other.
	maxTurnDuration = 100 * time.Millisecond
	// planningWeight gives planning at least half of the time beside all other kinds, whose weight is 1.
	planningWeight = time.Duration(kindCount - 1)
)

var kindNames = [kindCount]string{"planning", "monitoring", "search", "check", "backup", "catch_up", "indexing"}

// Class is safe for concurrent use. A nil Class runs all work at once.
type Class struct {
	mutex         sync.Mutex
	freeSlotCount int
	queues        [kindCount]queue
	// virtualTime is that of the queue that got the last turn.
	virtualTime time.Duration
}

type queue struct {
	waiting []*slot
	// virtualTime is the queue's weighted use. The queue with the lowest gets the next turn.
	virtualTime        time.Duration
	usedTime, waitTime time.Duration
}

// slot is one grant. The mutex of its Class guards it.
type slot struct {
	kind                 Kind
	queueTime, startTime time.Time
	granted              chan struct{}
	expiry               *time.Timer
	isReleased           bool
}

// NewClass returns the class of a server that may use coreCount cores.
func NewClass(coreCount int) *Class { return &Class{freeSlotCount: max(1, coreCount/coresPerSlot)} }

// Turn is the permission to compute. Only the function that Run has passed it to may use it.
type Turn struct {
	class     *Class
	slot      *slot
	startTime time.Time
}

// Run calls work during a turn. work should call Yield often. It should wait neither for other servers nor in another Run.
func (c *Class) Run(kind Kind, work func(*Turn)) {
	turn := &Turn{class: c}
	if c != nil {
		turn.begin(kind)
		defer func() { c.releaseSlot(turn.slot) }()
	}
	work(turn)
}

// Yield lets the foreground and other background work run, once the turn has had its time slice.
func (t *Turn) Yield() {
	if t.class != nil && time.Since(t.startTime) >= timeSlice {
		t.begin(t.slot.kind)
	}
}

// begin queues before it releases the previous slot, so that the task competes for that one.
func (t *Turn) begin(kind Kind) {
	c, next := t.class, &slot{kind: kind, queueTime: time.Now(), granted: make(chan struct{})}
	c.mutex.Lock()
	q := &c.queues[kind]
	// A kind saves no credit while it has no work.
	q.waiting, q.virtualTime = append(q.waiting, next), max(q.virtualTime, c.virtualTime)
	if t.slot != nil {
		c.chargeSlot(t.slot)
	}
	c.grantSlots()
	c.mutex.Unlock()
	<-next.granted
	// A woken goroutine would run before those that were runnable already.
	runtime.Gosched()
	t.slot, t.startTime = next, time.Now()
}

func (c *Class) releaseSlot(released *slot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.chargeSlot(released)
	c.grantSlots()
}

// chargeSlot frees a slot, unless it has expired. It requires the mutex, and so does grantSlots.
func (c *Class) chargeSlot(released *slot) {
	if released.isReleased {
		return
	}
	released.expiry.Stop()
	released.isReleased = true
	c.freeSlotCount++
	q, duration := &c.queues[released.kind], time.Since(released.startTime)
	if q.usedTime += duration; released.kind == Planning {
		duration /= planningWeight
	}
	// The added nanosecond orders turns that a coarse clock gives no duration.
	q.virtualTime += duration + 1
}

func (c *Class) grantSlots() {
	for c.freeSlotCount > 0 {
		var q *queue
		for kind := range c.queues {
			if other := &c.queues[kind]; len(other.waiting) > 0 && (q == nil || other.virtualTime < q.virtualTime) {
				q = other
			}
		}
		if q == nil {
			return
		}
		next := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		c.freeSlotCount, c.virtualTime = c.freeSlotCount-1, max(c.virtualTime, q.virtualTime)
		next.startTime, next.expiry = time.Now(), time.AfterFunc(maxTurnDuration, func() { c.releaseSlot(next) })
		q.waitTime += next.startTime.Sub(next.queueTime)
		close(next.granted)
	}
}

var (
	kindLabels = []string{"kind"}
	usedMetric = prometheus.NewDesc("holdfast_background_seconds_total", "Time for which background work has run.", kindLabels, nil)
	waitMetric = prometheus.NewDesc("holdfast_background_wait_seconds_total", "Time for which tasks have waited to run in the background.", kindLabels, nil)
)

// Collect is a prometheus.CollectorFunc.
func (c *Class) Collect(metrics chan<- prometheus.Metric) {
	c.mutex.Lock()
	queues := c.queues
	c.mutex.Unlock()
	for kind, q := range queues {
		metrics <- prometheus.MustNewConstMetric(usedMetric, prometheus.CounterValue, q.usedTime.Seconds(), kindNames[kind])
		metrics <- prometheus.MustNewConstMetric(waitMetric, prometheus.CounterValue, q.waitTime.Seconds(), kindNames[kind])
	}
}
