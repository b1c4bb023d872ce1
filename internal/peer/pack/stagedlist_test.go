package pack

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func TestStagedPlacementIsListedUntilDiscarded(t *testing.T) {
	f := newFixture(t)
	f.stageFiles(5, makeFile(1, 1, 100))
	listed := f.ListStagedPlacements(0)
	f.expectTrue(len(listed) == 1 && listed[0].VolumeId == testVolume && listed[0].Placement == 5, "shard 0 has the staged placements %v", listed)
	f.expectTrue(len(f.ListStagedPlacements(1)) == 0, "shard 1 has a staged placement of shard 0")
	f.expectCode(f.DiscardStaged(listed[0]), link.CodeOK)
	f.expectTrue(len(f.ListStagedPlacements(0)) == 0, "a discarded placement is listed")
}
