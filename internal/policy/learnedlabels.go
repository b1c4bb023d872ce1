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
)

// LearnedLabel is a zone or network that an outage has shown. It lasts longer than the stored history of presence, so
// a coordinator stores it too.
type LearnedLabel struct {
	Kind LabelKind
	Name string
	// Time is that of the last evidence.
	Time time.Duration
}

func (l *peerLabels) listLearned() [labelKindCount]*learnedLabel {
	return [...]*learnedLabel{labelZone: &l.learnedZone, labelExcludedZone: &l.excludedZone, labelNetwork: &l.learnedNetwork, labelSuspectedNetwork: &l.suspectedNetwork}
}

// ListLearnedLabels returns the peer's learned labels.
func (p *Population) ListLearnedLabels(index PeerIndex) (labels []LearnedLabel) {
	for kind, learned := range p.peers[index].labels.listLearned() {
		names := p.labels.zoneNames
		if LabelKind(kind) >= labelNetwork {
			names = p.labels.networkNames
		}
		if learned.label != noLabel {
			labels = append(labels, LearnedLabel{LabelKind(kind), names[learned.label], learned.time})
		}
	}
	return labels
}

// SetLearnedLabels replaces the peer's learned labels by a result of ListLearnedLabels, from any Population. It needs
// exclusive access. The factors change when the time next advances.
func (p *Population) SetLearnedLabels(index PeerIndex, labels []LearnedLabel) {
	for kind, learned := range p.peers[index].labels.listLearned() {
		intern, replacement := p.labels.internZone, noLearnedLabel
		if LabelKind(kind) >= labelNetwork {
			intern = p.labels.internNetwork
		}
		for _, label := range labels {
			if label.Kind == LabelKind(kind) {
				replacement = learnedLabel{intern(label.Name), label.Time}
			}
		}
		p.hasStaleFactors = p.hasStaleFactors || replacement.label != learned.label
		*learned = replacement
	}
}
