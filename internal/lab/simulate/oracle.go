package simulate

import (
	"sort"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

const (
	// The oracle starts a transfer oracleLeadTime before a volume would become unreachable.
	oracleLeadTime = 30 * time.Minute
	// Its destination stays online for at least oracleSessionLength, if any peer does.
	oracleSessionLength = 4 * time.Hour
)

// planOracleRepairs copies only the volumes that are below floor and are about to have no online holder.
func (h *shard) planOracleRepairs(volumes []policy.Volume) (plans []policy.Transfer) {
	s := h.simulation
	for _, v := range volumes {
		source := v.Holders[0]
		for _, index := range v.Holders {
			if s.peers[index].onlineUntil > s.peers[source].onlineUntil {
				source = index
			}
		}
		limit := min(s.now+oracleLeadTime, s.end)
		if !s.peers[source].isOnline || s.findCoverageEnd(v.Holders, s.peers[source].onlineUntil, limit) >= limit ||
			h.countCopies(int32(v.ID))-h.settings.Target >= h.settings.Spare {
			continue
		}
		for length := oracleSessionLength; length >= oracleLeadTime; length /= 2 {
			destination, isFound := h.planner.SelectAdditionalHolder(v.Holders, v.Bytes, func(index policy.PeerIndex) bool {
				return s.peers[index].onlineUntil >= min(s.now+length, s.end)
			})
			if isFound {
				plans = append(plans, policy.Transfer{VolumeID: v.ID, Source: source, Destination: destination, Bytes: v.Bytes})
				break
			}
		}
	}
	return plans
}

// findCoverageEnd returns the first time from start at which no holder is online with its copy, or one at or after limit.
func (s *simulation) findCoverageEnd(holders []policy.PeerIndex, start, limit time.Duration) time.Duration {
	for previous := time.Duration(-1); previous < start && start < limit; {
		previous = start
		for _, index := range holders {
			start = max(start, findSessionEnd(s.trace.Peers[index].Sessions[s.peers[index].nextSession:], start))
		}
	}
	return start
}

// findSessionEnd returns the end of the last session that starts by now, or 0 if there is none or a wipe precedes it.
func findSessionEnd(sessions []trace.Session, now time.Duration) (end time.Duration) {
	for _, session := range sessions[:sort.Search(len(sessions), func(index int) bool { return sessions[index].Start > now })] {
		if session.Wiped {
			return 0
		}
		end = session.End
	}
	return end
}
