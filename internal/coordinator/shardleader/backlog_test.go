package shardleader

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

func addBacklog(index *stateIndex, volumeCount int) (states []*volumeState) {
	volume := &catalog.Volume{Pending: seqset.Of(1)}
	for range volumeCount {
		states = append(states, &volumeState{volume: volume})
		index.getWork(states[len(states)-1])
	}
	return states
}

func TestLargeBacklogIsScannedInSeveralCalls(t *testing.T) {
	// No machine visits this many volumes within scanBudget.
	const volumeCount = 500_000
	index := &stateIndex{queue: &workQueue{}}
	m := &maintenance{
		index: index, runner: &taskRunner{queue: index.queue}, transfers: &transferScheduler{index: index}, cleanups: &cleanupScheduler{index: index}, repairs: &repairScheduler{},
	}
	addBacklog(index, volumeCount)
	m.startVolumeTasks(t.Context())
	if len(index.queue.ready) == 0 {
		t.Fatal("one call visited every volume; expected it to stop at scanBudget")
	}
	for len(index.queue.ready) > 0 {
		m.startVolumeTasks(t.Context())
	}
	for range volumeCount / minRotatedVolumes {
		index.queue.rotate()
	}
	if index.hasWork() {
		t.Errorf("%d idle volumes remain after their visits; expected 0", len(index.queue.rotation))
	}
}

func TestWaitingVolumesAreVisitedByEventAndOtherwiseRarely(t *testing.T) {
	const volumeCount = 2000
	queue, isAtLimit := &workQueue{shardCount: 1}, true
	states := addBacklog(&stateIndex{queue: queue}, volumeCount)
	changed, blocked := states[volumeCount-1], states[volumeCount-2]
	runTick := func() map[*volumeState]bool {
		isVisited := map[*volumeState]bool{}
		for queue.rotate(); ; isVisited[queue.visited.state] = true {
			if queue.visited = queue.takeNext(func(taskKind) bool { return isAtLimit }); !queue.visited.isCurrent() {
				return isVisited
			}
			if queue.visited.state == blocked && isAtLimit {
				queue.blockVisited(taskTrim)
			}
		}
	}
	if visitCount := len(runTick()); visitCount != volumeCount {
		t.Fatalf("the first tick visited %d volumes; expected all %d", visitCount, volumeCount)
	}
	for range revisitDivisor * maxRevisitTicks {
		runTick()
	}
	visitCounts := map[*volumeState]int{}
	for range maxRevisitTicks + maxRotationTicks {
		for state := range runTick() {
			visitCounts[state]++
		}
	}
	for _, state := range states {
		if visitCounts[state] < 1 || visitCounts[state] > 2 {
			t.Fatalf("%d ticks without events visited a volume %d times; expected once or twice", maxRevisitTicks+maxRotationTicks, visitCounts[state])
		}
	}
	queue.noteEvent(queuedVolume{changed, changed.work})
	isAtLimit = false
	if isVisited := runTick(); !isVisited[changed] || !isVisited[blocked] {
		t.Errorf("the changed volume was visited: %t, and the one that waited for a limit: %t; expected both", isVisited[changed], isVisited[blocked])
	}
}
