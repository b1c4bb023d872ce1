package computed

// Holders says which peers start with each volume. Its first index is the shard, and its second the volume's index there.
// The values are the peers' indexes, in order of placement number from 1.
type Holders [][][]uint32

// ListPlacements returns the placements of each peer that isSelected, by the peer's index.
func (h Holders) ListPlacements(isSelected func(peerIndex int) bool) map[int][]Placement {
	placements := map[int][]Placement{}
	for shard, volumes := range h {
		for volumeIndex, peerIndexes := range volumes {
			for position, peerIndex := range peerIndexes {
				if index := int(peerIndex); isSelected(index) {
					placements[index] = append(placements[index], Placement{uint32(shard), uint32(volumeIndex), uint32(position + 1)})
				}
			}
		}
	}
	return placements
}
