package policy

import "time"

// LabelKind is what an outage has shown about a peer. The values are stored, so they never change.
type LabelKind uint32

const (
	labelZone LabelKind = iota
	labelExcludedZone
	labelNetwork
	labelSuspectedNetwork
	labelKindCount

	// These have a time and no name.
	labelDiskLoss         LabelKind = 0x20
	labelRepeatedDiskLoss LabelKind = 0x21
	// labelRemovalFlag marks the removal of a label. A program ignores the kinds that it does not know.
	labelRemovalFlag LabelKind = 0x40
)

// LearnedLabel is a zone or network that an outage has shown, or the loss of a disk. The stored history of presence
// does not keep it, so a coordinator stores it too.
type LearnedLabel struct {
	Kind LabelKind
	Name string
	// Time is that of the last evidence.
	Time time.Duration
}

func (l *peerLabels) listLearned() [labelKindCount]*learnedLabel {
	return [...]*learnedLabel{labelZone: &l.learnedZone, labelExcludedZone: &l.excludedZone, labelNetwork: &l.learnedNetwork, labelSuspectedNetwork: &l.suspectedNetwork}
}

// ListLearnedLabels returns the peer's learned labels, and the removals of those that it had.
func (p *Population) ListLearnedLabels(index PeerIndex) (labels []LearnedLabel) {
	for kind, learned := range p.peers[index].labels.listLearned() {
		names := p.labels.zoneNames
		if LabelKind(kind) >= labelNetwork {
			names = p.labels.networkNames
		}
		if learned.label != noLabel {
			labels = append(labels, LearnedLabel{LabelKind(kind), names[learned.label], learned.time})
		} else if learned.time > 0 {
			labels = append(labels, LearnedLabel{Kind: LabelKind(kind) | labelRemovalFlag, Time: learned.time})
		}
	}
	return append(labels, p.peers[index].diskLosses.listLabels(p.now)...)
}

// MergeLearnedLabels takes from a result of ListLearnedLabels, of any Population, what is later than the peer's own
// evidence. So a Population that missed an outage cannot erase what another has learned from it. MergeLearnedLabels
// needs exclusive access. The factors change when the time next advances.
func (p *Population) MergeLearnedLabels(index PeerIndex, labels []LearnedLabel) {
	p.peers[index].diskLosses.mergeLabels(labels)
	for kind, learned := range p.peers[index].labels.listLearned() {
		intern := p.labels.internZone
		if LabelKind(kind) >= labelNetwork {
			intern = p.labels.internNetwork
		}
		for _, label := range labels {
			if label.Kind&^labelRemovalFlag != LabelKind(kind) || label.Time <= learned.time {
				continue
			}
			replacement := learnedLabel{noLabel, label.Time}
			if label.Kind == LabelKind(kind) {
				replacement.label = intern(label.Name)
			}
			p.hasStaleFactors = p.hasStaleFactors || replacement.label != learned.label
			*learned = replacement
		}
	}
}
