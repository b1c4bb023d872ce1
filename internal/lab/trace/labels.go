package trace

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// FormatTimeZone returns the declared UTC offset in hours, or "" if there is none.
func (p *Peer) FormatTimeZone() string {
	if !p.HasTimeZone {
		return ""
	}
	return formatNumber(float64(p.TimeZoneMinutes) / 60)
}

// FormatISP returns the declared ISP in lower case, or "" if there is none.
func (p *Peer) FormatISP() string { return strings.ToLower(p.ISP) }

// RankLabels returns the peers' labels, most frequent first, and the number of peers with each. It omits "".
func (t *Trace) RankLabels(formatLabel func(*Peer) string) (labels []string, peerCounts map[string]int) {
	peerCounts = map[string]int{}
	for index := range t.Peers {
		peerCounts[formatLabel(&t.Peers[index])]++
	}
	delete(peerCounts, "")
	return slices.SortedFunc(maps.Keys(peerCounts), func(a, b string) int {
		return cmp.Or(cmp.Compare(peerCounts[b], peerCounts[a]), cmp.Compare(a, b))
	}), peerCounts
}
