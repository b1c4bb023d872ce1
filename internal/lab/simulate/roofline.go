package simulate

import (
	"cmp"
	"math"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// rooflinePassCount is the number of times that every volume's reads are routed again.
const rooflinePassCount = 60

// holderShare is the part of a volume's reads that one holder serves.
type holderShare struct {
	peerIndex int
	share     float64
}

// measureRoofline records the online peers' uplinks, and the read rate that they can carry.
func (s *simulation) measureRoofline(hour *HourReport) {
	uplinks := make([]float64, len(s.peers))
	for index, p := range s.peers {
		if uplinks[index] = p.uplink; p.isOnline {
			hour.OnlineUplinkBytesPerSecond += p.uplink
		}
	}
	var volumes [][]holderShare
	for _, current := range s.shards {
		for id := range current.volumes {
			var holders []holderShare
			for _, index := range current.volumes[id].holders {
				if s.peers[index].isOnline {
					holders = append(holders, holderShare{peerIndex: int(index)})
				}
			}
			if len(holders) > 0 {
				volumes = append(volumes, holders)
			}
		}
	}
	hour.RooflineBytesPerSecond = computeRoofline(uplinks, volumes)
}

// computeRoofline returns the highest rate of reads, equal for all volumes, that exceeds no uplink. It fills each volume's
// least utilized holders in turn, which converges to the best routing from below.
func computeRoofline(uplinks []float64, volumes [][]holderShare) float64 {
	loads := make([]float64, len(uplinks))
	getUtilization := func(holder holderShare) float64 { return loads[holder.peerIndex] / uplinks[holder.peerIndex] }
	for range rooflinePassCount {
		for _, holders := range volumes {
			for _, holder := range holders {
				loads[holder.peerIndex] -= holder.share
			}
			slices.SortFunc(holders, func(a, b holderShare) int { return cmp.Compare(getUtilization(a), getUtilization(b)) })
			load, uplink, level := 1.0, 0.0, math.Inf(1)
			for _, holder := range holders {
				if getUtilization(holder) < level {
					load, uplink = load+loads[holder.peerIndex], uplink+uplinks[holder.peerIndex]
					level = load / uplink
				}
			}
			for index, holder := range holders {
				holders[index].share = max(level*uplinks[holder.peerIndex]-loads[holder.peerIndex], 0)
				loads[holder.peerIndex] += holders[index].share
			}
		}
	}
	maxUtilization := 0.0
	for index, load := range loads {
		maxUtilization = max(maxUtilization, load/uplinks[index])
	}
	return stats.DivideOrZero(float64(len(volumes)), maxUtilization)
}
