package wire

import (
	"cmp"
	"slices"
)

const maxVolumesAtRisk = 20

// SelectVolumesAtRisk sorts volumes by reachable copies and then by file count, and returns the worst twenty.
func SelectVolumesAtRisk(volumes []*VolumeAtRisk) []*VolumeAtRisk {
	slices.SortFunc(volumes, func(a, b *VolumeAtRisk) int {
		return cmp.Or(cmp.Compare(a.ReachableCopies, b.ReachableCopies), cmp.Compare(b.FileCount, a.FileCount), cmp.Compare(a.VolumeId, b.VolumeId))
	})
	return volumes[:min(len(volumes), maxVolumesAtRisk)]
}
