package wire

import (
	"cmp"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/link"
)

// Methods that the dashboard calls: two on any coordinator, one on a shard's leader, and one on a gateway.
var (
	ReadRosterPage  = link.Method[RosterPageRequest, RosterPage]{ID: 190, Name: "ReadRosterPage"}
	ReadHistoryPage = link.Method[HistoryPageRequest, HistoryPage]{ID: 191, Name: "ReadHistoryPage"}
	GetShardUsage   = link.Method[ShardUsageRequest, ShardUsage]{ID: 192, Name: "GetShardUsage"}
	GetPeerReads    = link.Method[Empty, PeerReads]{ID: 193, Name: "GetPeerReads"}
)

const maxVolumesAtRisk = 20

// SelectVolumesAtRisk sorts volumes by reachable copies and then by file count, and returns the worst twenty.
func SelectVolumesAtRisk(volumes []*VolumeAtRisk) []*VolumeAtRisk {
	slices.SortFunc(volumes, func(a, b *VolumeAtRisk) int {
		return cmp.Or(cmp.Compare(a.ReachableCopies, b.ReachableCopies), cmp.Compare(b.FileCount, a.FileCount), cmp.Compare(a.VolumeId, b.VolumeId))
	})
	return volumes[:min(len(volumes), maxVolumesAtRisk)]
}
