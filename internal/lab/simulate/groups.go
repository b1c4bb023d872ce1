package simulate

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

// Agreement compares an assignment of peers to zones or networks with the true one, over all pairs of members.
type Agreement struct {
	// Precision is the share of the pairs assigned together that belong together, and Recall the share of the pairs that
	// belong together that are assigned together. Each is 1 if it has no pair.
	Precision float64 `json:"precision"`
	Recall    float64 `json:"recall"`
	// Count is the number of distinct values, and LargestShare the share of the members that have the most common one.
	Count        int     `json:"count"`
	LargestShare float64 `json:"largest_share"`
}

// GroupReport compares the declared and the learned labels with the trace's own labels, at the trace's end.
type GroupReport struct {
	Members          int       `json:"members"`
	DeclaredZones    Agreement `json:"declared_zones"`
	LearnedZones     Agreement `json:"learned_zones"`
	DeclaredNetworks Agreement `json:"declared_networks"`
	LearnedNetworks  Agreement `json:"learned_networks"`
	// MinOnlineGroups is the smallest number of online churn groups in any hour after the warm-up.
	MinOnlineGroups int `json:"min_online_groups"`
}

// WriteSummary writes the report as a table.
func (r *GroupReport) WriteSummary(writer io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%d members; at least %d churn groups online\n%-18s %9s %7s %7s %8s\n", r.Members, r.MinOnlineGroups, "", "precision", "recall", "count", "largest")
	names := []string{"Declared zones", "Learned zones", "Declared networks", "Learned networks"}
	for index, a := range []Agreement{r.DeclaredZones, r.LearnedZones, r.DeclaredNetworks, r.LearnedNetworks} {
		fmt.Fprintf(&text, "%-18s %9.3f %7.3f %7d %7.1f%%\n", names[index], a.Precision, a.Recall, a.Count, 100*a.LargestShare)
	}
	_, err := io.WriteString(writer, text.String())
	return err
}

// MeasureGroups shows the trace, modified by options.Scenario, to the policy without storing any volume.
func MeasureGroups(ctx context.Context, source *trace.Trace, options Options) (*GroupReport, error) {
	s, err := newSimulation(source, options)
	if err != nil {
		return nil, err
	}
	report := &GroupReport{MinOnlineGroups: len(s.peers)}
	for s.now < s.end {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		s.now += time.Hour
		if s.applyEvents(); s.now > s.start {
			report.MinOnlineGroups = min(report.MinOnlineGroups, s.population.CountOnlineGroups())
		}
	}
	var declaredZones, learnedZones, declaredNetworks, learnedNetworks contingencyTable
	for index := range source.Peers {
		peerIndex := policy.PeerIndex(index)
		if s.peers[index].nextSession == 0 || s.population.Classify(peerIndex) == policy.StateExpired {
			continue
		}
		report.Members++
		trueZone, trueNetwork := formatLabels(&source.Peers[index], index)
		zone, network := formatLabels(&s.trace.Peers[index], index)
		factors := s.population.GetFactors(peerIndex)
		declaredZones.add(trueZone, zone)
		declaredNetworks.add(trueNetwork, network)
		learnedZones.add(trueZone, strconv.Itoa(int(factors.Zone)))
		learnedNetworks.add(trueNetwork, strconv.Itoa(int(factors.Network)))
	}
	report.DeclaredZones, report.LearnedZones = declaredZones.computeAgreement(), learnedZones.computeAgreement()
	report.DeclaredNetworks, report.LearnedNetworks = declaredNetworks.computeAgreement(), learnedNetworks.computeAgreement()
	return report, nil
}

// formatLabels follows the policy: peers without a zone share one, and a peer without an ISP is a network of its own.
func formatLabels(peer *trace.Peer, index int) (zone, network string) {
	if peer.ISP == "" {
		return peer.FormatTimeZone(), strconv.Itoa(index)
	}
	return peer.FormatTimeZone(), "/" + peer.FormatISP()
}

// contingencyTable lists each member's true and assigned value.
type contingencyTable [][2]string

func (t *contingencyTable) add(trueValue, assignedValue string) {
	*t = append(*t, [2]string{trueValue, assignedValue})
}

func (t *contingencyTable) computeAgreement() Agreement {
	trueCounts, assignedCounts, cellCounts := map[string]int{}, map[string]int{}, map[[2]string]int{}
	// A member forms a pair with each earlier member that has its value.
	var truePairs, assignedPairs, correctPairs, largestCount int
	for _, cell := range *t {
		truePairs += trueCounts[cell[0]]
		assignedPairs += assignedCounts[cell[1]]
		correctPairs += cellCounts[cell]
		trueCounts[cell[0]]++
		assignedCounts[cell[1]]++
		cellCounts[cell]++
		largestCount = max(largestCount, assignedCounts[cell[1]])
	}
	return Agreement{
		Precision: 1 - stats.DivideOrZero(assignedPairs-correctPairs, assignedPairs),
		Recall:    1 - stats.DivideOrZero(truePairs-correctPairs, truePairs),
		Count:     len(assignedCounts), LargestShare: stats.DivideOrZero(largestCount, len(*t)),
	}
}
