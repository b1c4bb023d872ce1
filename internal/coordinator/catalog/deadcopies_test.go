package catalog

import (
	"maps"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestListDeadCopiesPagesThroughUnremovedGenerationsAndBounds(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	s.restore(s.advanceClock())
	s.beginTerm()
	type tombstone struct {
		fileNumber byte
		isBound    bool
	}
	expected := map[tombstone]int{{20, true}: 1}
	s.uploadAndDelete(20, 0)
	fileNumbers := map[[2]uint64]byte{}
	for fileNumber := range 12 {
		if fileNumber%4 == 0 {
			s.openVolume()
		}
		if s.uploadTo(fileNumber, 0); fileNumber%4 != 0 {
			file, err := ReadFile(s.db, makeFileID(fileNumber))
			requireSuccess(t, err)
			fileNumbers[[2]uint64{file.VolumeId, file.Generation}] = byte(fileNumber)
			requireSuccess(t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(fileNumber)}).Err)
			expected[tombstone{byte(fileNumber), false}], expected[tombstone{byte(fileNumber), true}] = 1, 1
		}
	}
	for _, limit := range []int{1, 2, 3, 9, 100} {
		listed := map[tombstone]int{}
		for cursor, isLast := []byte(nil), false; !isLast; isLast = len(cursor) == 0 {
			page, err := s.ListDeadCopies(s.db, &wire.ListDeadCopiesRequest{Cursor: cursor}, limit)
			if requireSuccess(t, err); len(page.Tombstones)+len(page.VolumeIds) > limit {
				t.Fatalf("a page has %d tombstones and %d volumes; the limit is %d", len(page.Tombstones), len(page.VolumeIds), limit)
			}
			for _, entry := range page.Tombstones {
				listed[tombstone{entry.FileId[0], entry.Epoch&wire.DeleteBoundFlag != 0}]++
			}
			for index, volumeID := range page.VolumeIds {
				for generation := range seqset.Set(page.DeadGenerations[index]).All() {
					listed[tombstone{fileNumbers[[2]uint64{volumeID, generation}], false}]++
				}
			}
			cursor = page.NextCursor
		}
		if !maps.Equal(listed, expected) {
			t.Errorf("pages of %d list %v; expected %v", limit, listed, expected)
		}
	}
	if _, err := s.ListDeadCopies(s.db, &wire.ListDeadCopiesRequest{Cursor: []byte{prefixVolume}}, 1); err == nil {
		t.Error("a truncated cursor was accepted")
	}
}
