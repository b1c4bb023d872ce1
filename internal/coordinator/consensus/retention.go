package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// retentionPolicy says how much of the applied log a replica keeps.
type retentionPolicy struct {
	// entryCount entries are kept, or as many as fit in byteCount.
	entryCount, byteCount uint64
	// A leader also keeps up to maxByteCount for a member or store that is receiving a snapshot or was heard within memberTimeout.
	maxByteCount  uint64
	memberTimeout time.Duration
}

var defaultRetention = retentionPolicy{entryCount: 50_000, byteCount: 64 << 20, maxByteCount: 8 << 30, memberTimeout: 5 * time.Minute}

// compactLog deletes the applied entries that the retention policy does not keep, a quarter of the kept number or more at a time.
func (r *replica) compactLog() {
	policy, meanBytes, applied := r.host.config.retention, r.log.getMeanEntryBytes(), r.log.applied.Index
	keptCount := min(policy.entryCount, policy.byteCount/meanBytes)
	limits := []uint64{applied - min(applied, keptCount)}
	if r.gate != nil {
		oldestKept := applied - min(applied, policy.maxByteCount/meanBytes)
		r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if r.outgoingSnapshots[id] || time.Since(r.contacts[id].heardAt) < policy.memberTimeout {
				limits = append(limits, max(progress.Match, oldestKept))
			}
		})
		for _, progress := range r.gate.progress {
			if time.Since(progress.HeardAt) < policy.memberTimeout {
				limits = append(limits, max(progress.SyncedIndex, progress.SnapshotIndex, oldestKept))
			}
		}
	}
	if index := slices.Min(limits); index > r.log.compacted.Index+keptCount/4 {
		task := writeTask{deleteFrom: r.log.compacted.Index + 1, deleteTo: index + 1}
		r.log.compactThrough(index)
		task.compacted = r.log.getPosition(index)
		r.writer.queued = append(r.writer.queued, task)
	}
}
