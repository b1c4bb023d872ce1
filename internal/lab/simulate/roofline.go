package simulate

import (
	"math"
	"math/rand/v2"

	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// rooflinePassCount is the number of times that every volume's reads are routed again.
const rooflinePassCount = 60

// holderShare is the part of a volume's reads that one holder serves.
type holderShare struct {
	peerIndex int
	share     float64
}

// measureUplinks records the online peers' uplinks, the read rate that they can carry, and the late reads at the current rate.
func (s *simulation) measureUplinks(hour *HourReport) {
	uplinks := make([]float64, len(s.peers))
	for index, p := range s.peers {
		if uplinks[index] = p.uplink; p.isOnline {
			hour.OnlineUplinkBytesPerSecond += p.uplink
		}
	}
	var volumes [][]holderShare
	var holders []holderShare
	for _, current := range s.shards {
		for id := range current.volumes {
			start := len(holders)
			for _, index := range current.volumes[id].holders {
				if s.peers[index].isOnline {
					holders = append(holders, holderShare{peerIndex: int(index)})
				}
			}
			if len(holders) > start {
				volumes = append(volumes, holders[start:])
			}
		}
	}
	hour.RooflineBytesPerSecond = computeRoofline(uplinks, volumes)
	if rate := s.getReadRate(); rate > 0 && len(volumes) > 0 {
		hour.LateReadPPM = 1e6 * estimateLateShare(uplinks, volumes, rate, rand.New(rand.NewPCG(s.options.Seed, uint64(hour.Hour))))
	}
}

// computeRoofline returns the highest rate of reads, equal for all volumes, that exceeds no uplink. It fills each volume's
// least utilized holders in turn, which converges to the best routing from below.
func computeRoofline(uplinks []float64, volumes [][]holderShare) float64 {
	loads := make([]float64, len(uplinks))
	for range rooflinePassCount {
		for _, holders := range volumes {
			removeShares(holders, loads)
			splitLoad(holders, uplinks, loads, 1)
		}
	}
	maxUtilization := 0.0
	for index, load := range loads {
		maxUtilization = max(maxUtilization, load/uplinks[index])
	}
	return stats.DivideOrZero(float64(len(volumes)), maxUtilization)
}

func removeShares(holders []holderShare, loads []float64) {
	for _, holder := range holders {
		loads[holder.peerIndex] -= holder.share
	}
}

// splitLoad adds amount to the loads of the least utilized holders, so that these reach one utilization, which it
// returns. It sets the holders' shares.
func splitLoad(holders []holderShare, uplinks, loads []float64, amount float64) (level float64) {
	level = math.Inf(1)
	for previousCount := len(holders) + 1; ; {
		load, uplink, count := amount, 0.0, 0
		for _, holder := range holders {
			if loads[holder.peerIndex] < level*uplinks[holder.peerIndex] {
				load, uplink, count = load+loads[holder.peerIndex], uplink+uplinks[holder.peerIndex], count+1
			}
		}
		if count == 0 || count >= previousCount {
			break
		}
		level, previousCount = load/uplink, count
	}
	for index, holder := range holders {
		holders[index].share = max(level*uplinks[holder.peerIndex]-loads[holder.peerIndex], 0)
		loads[holder.peerIndex] += holders[index].share
	}
	return level
}
