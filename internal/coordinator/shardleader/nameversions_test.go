package shardleader

import (
	"context"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestEachVersionIsDistinguishableFromEarlierOnes(t *testing.T) {
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	rapid.Check(t, func(t *rapid.T) {
		versions, stored := &newNameLeases(nil).versions, &wire.ObjectRecord{}
		var latestSecond int64
		// Each operation lists its remaining steps. A step returns false while it is blocked.
		var operations [][]func() bool
		for _, modifiedMs := range rapid.SliceOfN(rapid.SampledFrom([]int64{0, 1100, 1900, 2100, 2900, 3000}), 2, 6).Draw(t, "modifiedMs") {
			var change *versionChange
			var object, seen *wire.ObjectRecord
			if modifiedMs != 0 {
				object = &wire.ObjectRecord{ModifiedMs: modifiedMs, Sha256: []byte{byte(len(operations))}}
			}
			commitChange := func() bool {
				if stored = object; object == nil {
					stored = &wire.ObjectRecord{}
				} else if modifiedMs/1000 <= latestSecond && object.EarlierModifiedMs/1000 < latestSecond {
					t.Fatalf("version %v follows one of second %d", object, latestSecond)
				}
				latestSecond = max(latestSecond, modifiedMs/1000)
				return true
			}
			operations = append(operations, []func() bool{
				func() bool { change = versions.beginChange("key", object); return true },
				func() bool { seen = stored; return true },
				func() bool { change.stampObject(seen); return true },
				func() bool { return change.waitForPredecessors(cancelled) == nil },
				commitChange,
				func() bool { change.finishChange(); return true },
			})
		}
		for len(operations) > 0 {
			index := rapid.IntRange(0, len(operations)-1).Draw(t, "index")
			for attemptCount := 1; !operations[index][0](); attemptCount++ {
				if index = (index + 1) % len(operations); attemptCount == len(operations) {
					t.Fatal("every change is blocked")
				}
			}
			if operations[index] = operations[index][1:]; len(operations[index]) == 0 {
				operations = slices.Delete(operations, index, index+1)
			}
		}
	})
}
