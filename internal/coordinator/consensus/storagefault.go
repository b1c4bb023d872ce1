package consensus

import (
	"cmp"
	"time"
)

// storageStatus is the result of a replica's latest check of its storage.
type storageStatus struct {
	// readFault is set if the replica may be unable to answer. writeFault is set if it cannot append to its log now.
	readFault, writeFault error
	checkedAt             time.Time
}

func (s *storageStatus) getFault() error { return cmp.Or(s.readFault, s.writeFault) }

// checkStorage runs once per heartbeat.
func (r *replica) checkStorage() {
	status := &storageStatus{readFault: r.monitor.checkReads(), checkedAt: time.Now()}
	if r.monitor.waitingWriteCount.Load() > 0 {
		status.writeFault = errDiskFull
	} else if r.writer.isStalled() {
		status.writeFault = errWriteStalled
	}
	previous := r.storageStatus.Swap(status).getFault()
	if fault := status.getFault(); fault != nil && previous == nil {
		r.logger.Warn("the replica has a storage fault, and leads only if no other can", "error", fault)
	} else if fault == nil && previous != nil {
		r.logger.Info("the replica's storage fault has ended")
	}
}

func (r *replica) hasStorageFault() bool { return r.storageStatus.Load().getFault() != nil }

// GetStorageFault returns the reason for which the replica cannot read or write its database, or nil.
func (g *Group) GetStorageFault() error {
	status := g.storageStatus.Load()
	if fault := status.getFault(); fault != nil || time.Since(status.checkedAt) < stallTimeout {
		return fault
	}
	return errLoopBlocked // The Raft loop itself reads old log entries.
}

// mustStepDown reports whether a leader's storage keeps it from serving, while that of other members may not.
func (r *replica) mustStepDown() bool {
	status := r.storageStatus.Load()
	// A transfer away from a stalled write helps only if the others commit without this disk. If all disks are slow
	// or full, it would abort every write and could leave the group without a leader for reads.
	return status.readFault != nil || status.writeFault != nil && r.commitHistory[0] > r.log.committedIndex
}

// planTransfer selects the first healthy one of successors, other than this replica, that reports neither a storage fault nor unreachable stores.
func (r *replica) planTransfer(successors []string) membershipStep {
	canLead := r.findHealthyMembers()
	for _, member := range r.contacts {
		if member.hasStorageFault || member.storeAccess == storesUnreachable {
			delete(canLead, member.address)
		}
	}
	return planLeadershipTransfer(successors, r.address, canLead)
}
