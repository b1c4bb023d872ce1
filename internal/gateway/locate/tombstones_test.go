package locate

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

func TestTombstoneCoversEarlierGenerationsOfItsVolumeAndBoundThoseOfAll(t *testing.T) {
	table, id := newTombstoneTable(0), crypt.FileID{1}
	for _, added := range []tombstone{{volumeID: 1, generation: 9}, {volumeID: 1, generation: 2}, {generation: 5, isBound: true}} {
		_, decoded, err := decodeTombstone(added.encode(id))
		if err != nil || decoded != added {
			t.Fatalf("tombstone %+v was decoded as %+v (%v)", added, decoded, err)
		}
		table.add(id, decoded)
	}
	for _, test := range []struct {
		volumeID, generation uint64
		expected             bool
	}{{1, 9, true}, {1, 10, false}, {2, 5, true}, {2, 6, false}} {
		if actual := table.covers(id, test.volumeID, test.generation); actual != test.expected {
			t.Errorf("covers is %t for %+v", actual, test)
		}
	}
}

func TestLoadEvictsOnlyOldTombstonesThatItOmits(t *testing.T) {
	const retainedCount, fileCount = 3, 10
	table, added := newTombstoneTable(retainedCount), tombstone{volumeID: 1, generation: 1}
	for index := range byte(fileCount) {
		table.add(crypt.FileID{index}, added)
	}
	// The first load fails.
	table.beginLoad()
	table.beginLoad()
	table.add(crypt.FileID{0}, added)
	table.finishLoad(deadCopies{2: seqset.Of(4)})
	if !table.covers(crypt.FileID{99}, 2, 4) || table.covers(crypt.FileID{99}, 2, 3) || table.covers(crypt.FileID{99}, 3, 4) {
		t.Error("expected the load to cover exactly generation 4 of volume 2, of any file")
	}
	for index := range byte(fileCount) {
		if actual, expected := table.covers(crypt.FileID{index}, 1, 1), index == 0 || index >= fileCount-retainedCount; actual != expected {
			t.Errorf("covers is %t for file %d; expected %t", actual, index, expected)
		}
	}
}

func TestRevocableTombstoneEndsWithLoadThatOmitsIt(t *testing.T) {
	table, id := newTombstoneTable(10), crypt.FileID{1}
	table.add(id, tombstone{generation: 9, isBound: true, isRevocable: true})
	table.add(id, tombstone{generation: 5, isBound: true})
	if messages := table.appendMessages(nil, id); !table.covers(id, 1, 9) || len(messages) != 1 || messages[0].Generation != 5 {
		t.Errorf("the messages are %v; expected generation 9 to be covered, and only 5 to be passed on", messages)
	}
	table.beginLoad()
	if table.finishLoad(deadCopies{}); table.covers(id, 1, 6) || !table.covers(id, 1, 5) {
		t.Error("expected the load to leave only the irrevocable bound of generation 5")
	}
}
