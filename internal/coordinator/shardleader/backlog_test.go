package shardleader

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

func TestLargeBacklogIsScannedInSeveralCalls(t *testing.T) {
	// No machine visits this many volumes within scanBudget.
	const volumeCount = 500_000
	index := &stateIndex{working: make(map[*volumeState]struct{}, volumeCount)}
	m := &maintenance{index: index, transfers: &transferScheduler{index: index}, cleanups: &cleanupScheduler{index: index}}
	volume := &catalog.Volume{Pending: seqset.Of(1)}
	for range volumeCount {
		m.index.working[&volumeState{volume: volume, work: &volumeWork{}}] = struct{}{}
	}
	m.startVolumeTasks(t.Context())
	if len(m.index.working) == 0 {
		t.Fatal("one call visited every volume; expected it to stop at scanBudget")
	}
	for len(m.unscanned) > 0 {
		m.startVolumeTasks(t.Context())
	}
	if len(m.index.working) > 0 {
		t.Errorf("%d idle volumes remain after a whole pass; expected 0", len(m.index.working))
	}
}
