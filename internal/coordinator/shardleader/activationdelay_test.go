package shardleader

import (
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestOnlyBatchesAfterStagedFilesDelayActivation(t *testing.T) {
	runSimulation(t, layout{6, 6, 3, 4}, func(s *simulation) {
		files := s.uploadFiles(maxBatchFiles+1, tinyFileSize)
		var actual []bool
		s.withLock(func() {
			s.onBatch = func(request *wire.CopyFilesRequest) { actual = append(actual, request.DelaysActivation) }
		})
		s.setOnline(false, s.listDiskCopies(files[0])[2:]...)
		s.waitForCondition("three copies are readable", policyDay, func() bool { return len(s.listReadableCopies(files[maxBatchFiles])) >= 3 })
		s.withLock(func() {
			if expected := []bool{false, true}; !slices.Equal(actual, expected) {
				s.t.Errorf("delays_activation of a repair's batches is %v; expected %v", actual, expected)
			}
		})
	})
}
