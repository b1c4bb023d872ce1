package shardleader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRoutineRepairLeavesBusySourceOnlyForFasterOne(t *testing.T) {
	const fastUplink = 10e6
	// The busy source takes 4 s for a batch, which the others need 0.5 s or 5 s for.
	for otherUplink, expectedSourceCount := range map[int64]int{8e6: 2, 0.8e6: 1} {
		t.Run(fmt.Sprint(otherUplink), func(t *testing.T) {
			runSimulation(t, layout{24, 12, 8, 4}, func(s *simulation) {
				files, holderIDs := s.uploadBatchedVolume()
				busyID := holderIDs[7]
				s.editPeers(func(peer *mockPeer) { peer.uplink = otherUplink }, holderIDs...)
				s.editPeers(func(peer *mockPeer) { peer.uplink, peer.queueTime = fastUplink, 4*time.Second }, busyID)
				time.Sleep(policyHour)
				var sourceIDs []uint64
				s.withLock(func() {
					s.onBatch = func(request *wire.CopyFilesRequest) { sourceIDs = append(sourceIDs, request.SourcePeerIds[0]) }
				})
				s.loseCopies(true, holderIDs[:4]...)
				time.Sleep(policyDay)
				s.requireCopyCount(6, files...)
				s.withLock(func() {
					if sourceIDs = slices.Compact(sourceIDs); sourceIDs[0] != busyID || len(sourceIDs) != expectedSourceCount {
						t.Errorf("the sources were %v; expected %d, beginning with %d", sourceIDs, expectedSourceCount, busyID)
					}
				})
			})
		})
	}
}
