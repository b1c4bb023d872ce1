package shardleader

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// holderClass is the set of purposes for which a holder counts. Which files it has is a separate question.
type holderClass uint8

const (
	// classOnline holders serve reads. Distrusted ones are included, because whatever they return is verified.
	classOnline holderClass = 1 << iota
	// classTrusted holders do not fail audits.
	classTrusted
	// classTimely holders' uplinks are not known to be below minServingRate.
	classTimely
	// classPresumed holders are online, or cannot be observed.
	classPresumed
	// classCounted holders' copies count toward the copy limit.
	classCounted
	// classWritable holders have a slot, and are not staged, being dropped or outdated.
	classWritable
	// classExpirable holders have a slot that may be given away.
	classExpirable

	// classReachable holders take part in uploads.
	classReachable = classOnline | classTrusted
	// classServing copies count toward floor, and classExpected ones postpone a repair.
	classServing  = classReachable | classTimely
	classExpected = classPresumed | classTrusted | classTimely
	// classMember holders count toward target: each new file of the volume is written to them, at once or later.
	classMember = classWritable | classCounted
	// classReliable copies may justify the drop of another holder's.
	classReliable = classWritable | classReachable
)

// classifyHolder is the one function that combines a holder's state in the catalog with its peer's state in the peer table.
func classifyHolder(holder *catalog.Holder, peer *peertable.Peer) (class holderClass) {
	if peer.IsOnline() {
		class |= classOnline
	}
	if peer.IsPresumedReachable() {
		class |= classPresumed
	}
	if !peer.Distrusted {
		class |= classTrusted
	}
	if !isTooSlow(peer) {
		class |= classTimely
	}
	if holder.IsWritable() && !peer.IsOutdated() {
		class |= classWritable
	}
	if peer.State != policy.StateExpired {
		class |= classCounted
	} else if holder.State == catalog.HolderActive {
		class |= classExpirable
	}
	return class
}

// minServingRate, in bytes per second, delivers one chunk within readProbeTimeout.
const minServingRate = crypt.SealedChunkSize / int64(readProbeTimeout/time.Second)

// isTooSlow needs a failed probe, or both reported rates to be low: a peer with a monthly cap sends faster than it
// declares, and a measurement can be older than a raised limit.
func isTooSlow(peer *peertable.Peer) bool {
	declared, measured := peer.Spec.GetUplinkBytesPerSecond(), peer.Spec.GetMeasuredUplinkBytesPerSecond()
	return peer.IsSlow || min(declared, measured) > 0 && max(declared, measured) < minServingRate
}

func (c holderClass) includes(required holderClass) bool { return c&required == required }

// classifier returns a holder's class in one view of the peer table.
type classifier func(*catalog.Holder) holderClass

// newClassifier returns the classifier for a caller that has locked the peer table.
func newClassifier(table *peertable.Table) classifier {
	return func(holder *catalog.Holder) holderClass { return classifyHolder(holder, table.Find(holder.PeerID)) }
}

// countCopies counts the copies of the holders whose class includes required.
func countCopies(volume *catalog.Volume, getClass classifier, required holderClass) coverage {
	return computeCoverage(volume, func(holder *catalog.Holder) seqset.Set {
		if !getClass(holder).includes(required) {
			return ""
		}
		return volume.ListCopies(holder)
	})
}

// formatState returns the state that ListCopies reports.
func formatState(holder *catalog.Holder, class holderClass) string {
	switch {
	case class.includes(classOnline) && holder.State == catalog.HolderExpired:
		return "rejoining"
	case class.includes(classOnline):
		return "online"
	case class.includes(classCounted):
		return "departed"
	}
	return "expired"
}
