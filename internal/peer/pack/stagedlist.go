package pack

import "github.com/selwyn-commons/holdfast/internal/protocol/wire"

// ListStagedPlacements returns the placements of a shard that have a staged pack, other than a suspended one.
func (s *Store) ListStagedPlacements(shard uint32) (placements []*wire.PlacementRequest) {
	for key, staged := range s.listStagedPacks() {
		staged.mu.Lock()
		if wire.GetVolumeShard(key.volumeID) == shard && !staged.isSuspended {
			placements = append(placements, &wire.PlacementRequest{VolumeId: key.volumeID, Placement: key.placement})
		}
		staged.mu.Unlock()
	}
	return placements
}
