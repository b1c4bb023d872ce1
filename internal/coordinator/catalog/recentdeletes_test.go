package catalog

import (
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestListDeadCopiesBeginsWithRequestedRecentDeletes(t *testing.T) {
	s := openHistoryShard(t)
	defer s.close()
	s.openVolume()
	for _, fileNumber := range []int{1, 2, 3} {
		s.uploadTo(fileNumber, 0)
		requireSuccess(t, s.execute(&catalogpb.RemoveReference{FileId: makeFileID(fileNumber)}).Err)
	}
	// No holder has confirmed a removal, so all three files follow.
	for recentCount, expected := range map[uint64][]byte{0: {1, 2, 3}, 2: {2, 3, 1, 2, 3}, 100: {1, 2, 3, 1, 2, 3}} {
		for _, limit := range []int{1, 2, 100} {
			var listed []byte
			for request, isLast := (&wire.ListDeadCopiesRequest{RecentDeleteCount: recentCount}), false; !isLast; isLast = len(request.Cursor) == 0 {
				page, err := s.ListDeadCopies(s.db, request, limit)
				requireSuccess(t, err)
				for _, entry := range page.Tombstones {
					listed = append(listed, entry.FileId[0])
				}
				request.Cursor = page.NextCursor
			}
			if !slices.Equal(listed, expected) {
				t.Errorf("pages of %d with %d recent deletes list %v; expected %v", limit, recentCount, listed, expected)
			}
		}
	}
}
