package shardleader

import (
	"errors"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
)

const (
	// maxDestinationWait bounds the time for which a volume waits for the destination of its interrupted repair.
	maxDestinationWait = time.Minute
	// maxResumptionDoubles keeps the backoff of the attempts in that time from delaying the next destination.
	maxResumptionDoubles = 3
	// interruptionRetention is the time for which a peer keeps the parts of an unfinished file.
	interruptionRetention = time.Hour
)

// interruption describes a repair whose destination may keep parts of a large file. The volume's next repair prefers that peer.
type interruption struct {
	peerID uint64
	// resumableBytes is the size of those parts, as far as a gateway has reported it.
	resumableBytes int64
	endTime        time.Time
	// wait is the time from endTime in which no other destination is chosen, and no failure counts against this one.
	wait time.Duration
}

// getResumingPeer returns the peer that may keep parts of an interrupted repair, or 0.
func (s *volumeState) getResumingPeer() uint64 {
	if s.interruption == nil || time.Since(s.interruption.endTime) > interruptionRetention {
		return 0
	}
	return s.interruption.peerID
}

func (s *volumeState) forgetInterruption(peerID uint64) {
	if s.interruption != nil && s.interruption.peerID == peerID {
		s.interruption = nil
	}
}

// selectResumingJob returns the one of a failed repair's jobs whose destination the next repair should prefer, or nil.
func selectResumingJob(jobs []*copyJob) (best *copyJob) {
	for _, job := range jobs {
		if !job.isLagging && !errors.Is(job.result, errBatchNotShared) && (best == nil || job.resumableBytes > best.resumableBytes) {
			best = job
		}
	}
	return best
}

func (i *interruption) isWaiting() bool { return i != nil && time.Since(i.endTime) < i.wait }

// noteStagedHolders precedes a term's first task, so a staged holder is the destination of an earlier leader's transfer.
func (s *volumeState) noteStagedHolders() {
	for index := range s.volume.Holders {
		if holder := &s.volume.Holders[index]; holder.State == catalog.HolderStaged {
			s.interruption = &interruption{peerID: holder.PeerID, endTime: time.Now()}
		}
	}
}

// noteInterruption follows a failed repair, and reports whether its destination should get another attempt without
// blame. Each wait needs more stored bytes than the last, so a peer that keeps failing is still replaced.
func (s *volumeState) noteInterruption(job *copyJob, duration time.Duration) bool {
	last := interruption{peerID: job.destination.PeerID}
	if s.getResumingPeer() == last.peerID && job.copied.IsEmpty() {
		last = *s.interruption
	}
	switch {
	case job.isDestinationFull:
		return false
	case job.resumableBytes > last.resumableBytes:
		// A restart would cost the duration of the attempts so far.
		s.interruption = &interruption{last.peerID, job.resumableBytes, time.Now(), min(last.wait+duration, maxDestinationWait)}
	case job.isProgressUnknown && !job.hasPeerFailed:
		if last.endTime.IsZero() {
			s.interruption = &interruption{peerID: last.peerID, endTime: time.Now()}
		}
	default:
		return last.isWaiting()
	}
	return true
}

// isWaitingForDestination reports whether a volume's repair waits for the peer that has its parts: for the fence of its
// earlier placement, or for its return.
func (x *stateIndex) isWaitingForDestination(state *volumeState) bool {
	if holder := state.volume.FindPeer(state.getResumingPeer()); holder != nil && holder.State == catalog.HolderStaged {
		return state.getOverdueDestination() != holder.PeerID && x.findRetainedHolder(state) != holder
	}
	return state.interruption.isWaiting() && !x.peers[state.interruption.peerID].IsOnline()
}
