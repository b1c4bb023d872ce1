package catalog

import (
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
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
	// No holder has confirmed a removal, so all three generations follow.
	for recentCount, expected := range map[uint64][]byte{0: nil, 2: {2, 3}, 100: {1, 2, 3}} {
		for _, limit := range []int{1, 2, 100} {
			var listed []byte
			var deadCount int64
			for request, isLast := (&wire.ListDeadCopiesRequest{RecentDeleteCount: recentCount}), false; !isLast; isLast = len(request.Cursor) == 0 {
				page, err := s.ListDeadCopies(s.db, request, limit)
				requireSuccess(t, err)
				for _, entry := range page.Tombstones {
					listed = append(listed, entry.FileId[0])
				}
				for _, generations := range page.DeadGenerations {
					deadCount += seqset.Set(generations).Count()
				}
				request.Cursor = page.NextCursor
			}
			if !slices.Equal(listed, expected) || deadCount != 3 {
				t.Errorf("pages of %d with %d recent deletes list %v and %d dead generations; expected %v and 3", limit, recentCount, listed, deadCount, expected)
			}
		}
	}
}
