package shardleader

const (
	// Each tick examines minRotatedVolumes of the volumes with work, or as many as reach all of them in maxRotationTicks.
	minRotatedVolumes = 256
	maxRotationTicks  = 20
	// While all shards together have about smallBacklog volumes with work or fewer, each tick visits them all. Otherwise a volume
	// waits for one part in revisitDivisor of the time since its last event, and at most for maxRevisitTicks.
	smallBacklog    = 64
	revisitDivisor  = 4
	maxRevisitTicks = 600
)

// queuedVolume is obsolete once its state has another work.
type queuedVolume struct {
	state *volumeState
	work  *volumeWork
}

func (v queuedVolume) isCurrent() bool { return v.work != nil && v.state.work == v.work }

// volumeFIFO is a queue whose zero value is empty.
type volumeFIFO []queuedVolume

func (f *volumeFIFO) takeFirst() (first queuedVolume) {
	if first, *f = (*f)[0], (*f)[1:]; len(*f) == 0 {
		*f = nil
	}
	return first
}

// queuePosition is a volumeWork's membership of the lists of workQueue.
type queuePosition struct {
	// eventTick is the tick of the last event, and revisitTick the earliest at which the rotation visits the volume.
	eventTick, revisitTick int64
	isReady                bool
	isBlocked              [taskKindCount]bool
}

// workQueue decides which volumes maintenance visits, so that a backlog that only waits costs almost nothing. A visit follows each
// assessment, the end of each task, and the end of a limit that refused one. Only the maintenance goroutine may use it.
type workQueue struct {
	shardCount int
	tick       int64
	ready      volumeFIFO
	// blocked has the volumes whose task was refused at its kind's limit.
	blocked [taskKindCount]volumeFIFO
	// rotation has every volume with work. Its visits, ever further apart, cover whatever only needs time to pass.
	rotation volumeFIFO
	// visited is the volume whose tasks are being started, or the zero value.
	visited queuedVolume
}

// noteEvent has a volume, which may be obsolete, visited at the next tick.
func (q *workQueue) noteEvent(volume queuedVolume) {
	if volume.isCurrent() {
		volume.work.position.eventTick, volume.work.position.revisitTick = q.tick, q.tick
		q.markReady(volume)
	}
}

func (q *workQueue) markReady(volume queuedVolume) {
	if !volume.work.position.isReady {
		volume.work.position.isReady, q.ready = true, append(q.ready, volume)
	}
}

// blockVisited has the visited volume, if there is one, visited again once a task of kind may start.
func (q *workQueue) blockVisited(kind taskKind) {
	if volume := q.visited; volume.isCurrent() && !volume.work.position.isBlocked[kind] {
		volume.work.position.isBlocked[kind], q.blocked[kind] = true, append(q.blocked[kind], volume)
	}
}

// rotate runs once for each tick.
func (q *workQueue) rotate() {
	q.tick++
	isSmall := len(q.rotation)*q.shardCount <= smallBacklog
	for range min(len(q.rotation), max(minRotatedVolumes, len(q.rotation)/maxRotationTicks)) {
		volume := q.rotation.takeFirst()
		if !volume.isCurrent() {
			continue
		}
		q.rotation = append(q.rotation, volume)
		if position := &volume.work.position; isSmall || position.revisitTick <= q.tick {
			position.revisitTick = q.tick + min((q.tick-position.eventTick)/revisitDivisor, maxRevisitTicks)
			q.markReady(volume)
		}
	}
}

// takeNext returns the next volume to visit, or the zero value. Those that have waited for a limit come first.
func (q *workQueue) takeNext(isAtLimit func(taskKind) bool) queuedVolume {
	for kind := range taskKindCount {
		for len(q.blocked[kind]) > 0 && !isAtLimit(kind) {
			if volume := q.blocked[kind].takeFirst(); volume.isCurrent() {
				volume.work.position.isBlocked[kind] = false
				return volume
			}
		}
	}
	for len(q.ready) > 0 {
		if volume := q.ready.takeFirst(); volume.isCurrent() {
			volume.work.position.isReady = false
			return volume
		}
	}
	return queuedVolume{}
}
