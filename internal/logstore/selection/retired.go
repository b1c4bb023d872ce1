package selection

import (
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// DeletionDelay is how long a store keeps a group that has moved away. Until then, the group can return without a snapshot.
const DeletionDelay = ReplacementTimeout

// RetiredLogs times the logs that stores still announce of one group that does not use them. The zero value is empty.
type RetiredLogs struct {
	unusedSince map[string]time.Time
}

// ListDueStores records an observation, and returns the stores that have had an unused log at each one for DeletionDelay.
func (l *RetiredLogs) ListDueStores(group Group, announcements []*logstorepb.Announcement, now time.Time) (addresses []string) {
	previous := l.unusedSince
	l.unusedSince = map[string]time.Time{}
	for _, announcement := range announcements {
		address := announcement.Address
		if !slices.Contains(announcement.GroupIds, group.ID) || slices.Contains(group.Stores, address) {
			continue
		}
		since, isKnown := previous[address]
		if !isKnown {
			since = now
		}
		if l.unusedSince[address] = since; now.Sub(since) >= DeletionDelay {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
