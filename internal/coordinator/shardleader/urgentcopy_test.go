package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestOnlyCopiesOfFilesBelowFloorAreUrgent(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 4}, func(s *simulation) {
		var urgencies []bool
		s.withLock(func() {
			s.onBatch = func(request *wire.CopyFilesRequest) { urgencies = append(urgencies, request.IsUrgent) }
		})
		file, _, _ := s.storeWithUndeliveredCopies()
		time.Sleep(time.Minute) // The clock is virtual.
		s.requireReadable(4, file)
		s.setOnline(false, s.listDiskCopies(file)[1:]...)
		time.Sleep(3 * time.Minute)
		s.withLock(func() {
			if expected := []bool{false, true, true}; !slices.Equal(urgencies, expected) {
				s.t.Errorf("is_urgent of an undelivered copy and two repairs is %v; expected %v", urgencies, expected)
			}
		})
	})
}
