package computed

import "testing"

func TestLayoutGivesEachPositionOneGeneration(t *testing.T) {
	for _, layout := range []ShardLayout{NewShardLayout(1000, 7), NewShardLayout(3, 7), NewShardLayout(14, 7)} {
		var position uint64
		for volumeIndex := range layout.VolumeCount {
			first, end := layout.GetPositions(volumeIndex)
			if first != position || end == first {
				t.Fatalf("volume %d of %+v has the positions %d to %d; expected some from %d", volumeIndex, layout, first, end, position)
			}
			for ; position < end; position++ {
				if foundIndex, generation := layout.FindVolume(position); foundIndex != volumeIndex || generation != position-first+1 {
					t.Fatalf("position %d of %+v is generation %d of volume %d", position, layout, generation, foundIndex)
				}
			}
		}
		if position != layout.FileCount {
			t.Errorf("the volumes of %+v have %d files", layout, position)
		}
	}
}
