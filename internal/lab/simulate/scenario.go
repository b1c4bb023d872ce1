package simulate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

// LargestLabel selects the ISP or time zone that the most peers declare.
const LargestLabel = "largest"

// Scenario modifies a trace before it is simulated. Outages select peers by the trace's original labels.
type Scenario struct {
	// OutageISP or OutageTimeZone, a UTC offset in hours, selects the peers that lose their connections.
	OutageISP, OutageTimeZone string
	// OutageShare instead selects that fraction of the peers at random. They leave within an hour, and return within six.
	OutageShare float64
	// An outage of OutageHours starts at each of OutageDays, which are days since the trace's start.
	OutageDays  []float64
	OutageHours float64
	// DepartureShare is the fraction of peers that leave permanently within the hour that starts at DepartureDay.
	DepartureShare, DepartureDay float64
	// StripLabels is the fraction of peers that declare nothing. CorruptLabels is the fraction that declare the labels
	// of a random other peer.
	StripLabels, CorruptLabels float64
}

func (s *Scenario) validate() error {
	hasLabel := s.OutageISP != "" || s.OutageTimeZone != ""
	switch {
	case !(s.OutageShare >= 0 && s.OutageShare <= 1) || s.OutageShare > 0 && hasLabel:
		return fmt.Errorf("outage share is %v; expected 0 to 1, and 0 with an outage ISP or time zone", s.OutageShare)
	case s.OutageISP != "" && s.OutageTimeZone != "":
		return fmt.Errorf("outage ISP is %q and outage time zone is %q; expected only one", s.OutageISP, s.OutageTimeZone)
	case (hasLabel || s.OutageShare > 0) != (len(s.OutageDays) > 0):
		return fmt.Errorf("outage days are %v; an outage needs both its days and an ISP, time zone or share", s.OutageDays)
	case !(s.OutageHours > 0 && s.OutageHours <= 10_000):
		return fmt.Errorf("outage hours is %v; expected more than 0 and at most 10000", s.OutageHours)
	case !(s.DepartureShare >= 0 && s.DepartureShare <= 1):
		return fmt.Errorf("departure share is %v; expected 0 to 1", s.DepartureShare)
	case (s.DepartureShare > 0) != (s.DepartureDay != 0):
		return fmt.Errorf("departure share is %v and departure day is %v; a mass departure needs both", s.DepartureShare, s.DepartureDay)
	case !(s.StripLabels >= 0 && s.CorruptLabels >= 0 && s.StripLabels+s.CorruptLabels <= 1):
		return fmt.Errorf("strip labels is %v and corrupt labels is %v; expected fractions whose sum is at most 1", s.StripLabels, s.CorruptLabels)
	}
	return nil
}

func (s *Scenario) getOutageLength() time.Duration { return convertDays(s.OutageHours / 24) }

// apply returns the modified trace and the number of peers that the outages select.
func (s *Scenario) apply(source *trace.Trace, seed uint64) (*trace.Trace, int, error) {
	for _, startDay := range s.OutageDays {
		if !(startDay >= 0 && startDay < source.Duration.Hours()/24) {
			return nil, 0, fmt.Errorf("outage day is %v; expected 0 to the trace's %.2f days", startDay, source.Duration.Hours()/24)
		}
	}
	if !(s.DepartureDay >= 0 && s.DepartureDay < source.Duration.Hours()/24) {
		return nil, 0, fmt.Errorf("departure day is %v; expected 0 to the trace's %.2f days", s.DepartureDay, source.Duration.Hours()/24)
	}
	isSelected, err := s.buildSelector(source)
	if err != nil {
		return nil, 0, err
	}
	result, selectedCount := &trace.Trace{Peers: slices.Clone(source.Peers), Duration: source.Duration}, 0
	random := rand.New(rand.NewPCG(seed, 0x6c61_6265))
	for index := range result.Peers {
		peer := &result.Peers[index]
		if isSelected(peer) {
			selectedCount++
			for _, startDay := range s.OutageDays {
				peer.RemoveInterval(convertDays(startDay), convertDays(startDay)+s.getOutageLength())
			}
		}
		if s.OutageShare > 0 && random.Float64() < s.OutageShare {
			selectedCount++
			for _, startDay := range s.OutageDays {
				start, end := convertDays(startDay), convertDays(startDay)+s.getOutageLength()
				peer.RemoveInterval(start+time.Duration(random.Int64N(int64(min(time.Hour, end-start+1)))), end+time.Duration(random.Int64N(int64(6*time.Hour))))
			}
		}
		// A peer that joins later is not a member yet.
		if start := convertDays(s.DepartureDay); s.DepartureShare > 0 && random.Float64() < s.DepartureShare && len(peer.Sessions) > 0 && peer.Sessions[0].Start < start {
			peer.RemoveInterval(start+time.Duration(random.Int64N(int64(time.Hour))), source.Duration)
		}
		switch draw := random.Float64(); {
		case draw < s.StripLabels:
			peer.ISP, peer.TimeZoneMinutes, peer.HasTimeZone = "", 0, false
		case draw < s.StripLabels+s.CorruptLabels:
			other := &source.Peers[random.IntN(len(source.Peers))]
			peer.ISP, peer.TimeZoneMinutes, peer.HasTimeZone = other.ISP, other.TimeZoneMinutes, other.HasTimeZone
		}
	}
	return result, selectedCount, nil
}

func (s *Scenario) buildSelector(source *trace.Trace) (func(*trace.Peer) bool, error) {
	if s.OutageISP == "" && s.OutageTimeZone == "" {
		return func(*trace.Peer) bool { return false }, nil
	}
	kind, label, formatLabel := "ISP", strings.ToLower(s.OutageISP), (*trace.Peer).FormatISP
	if s.OutageTimeZone != "" {
		kind, label, formatLabel = "time zone", strings.ToLower(s.OutageTimeZone), (*trace.Peer).FormatTimeZone
		if hours, err := strconv.ParseFloat(label, 64); err == nil && math.Abs(hours) <= 24 {
			label = formatLabel(&trace.Peer{TimeZoneMinutes: int(math.Round(60 * hours)), HasTimeZone: true})
		}
	}
	labels, peerCounts := source.RankLabels(formatLabel)
	if label == LargestLabel && len(labels) > 0 {
		label = labels[0]
	}
	if peerCounts[label] == 0 {
		return nil, fmt.Errorf("outage %s is %q, which none of the trace's peers declares", kind, label)
	}
	return func(peer *trace.Peer) bool { return formatLabel(peer) == label }, nil
}
