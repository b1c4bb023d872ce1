package check

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"
)

// span is the life of one intact copy on one disk. The copy appeared between notBefore and from, and disappeared
// between until and notAfter, which is maxTime if the last sample has it.
type span struct {
	peer                             string
	notBefore, from, until, notAfter Time
}

func (s *span) isCertain(start, end Time) bool { return s.from <= start && end <= s.until }

func (s *span) isPossible(start, end Time) bool { return s.notBefore <= end && start <= s.notAfter }

// disks is what the samples show.
type disks struct {
	// spans of a file are in order of appearance.
	spans   map[FileKey][]*span
	samples map[string][]interval
}

func newDisks(samples []Sample, clockError time.Duration) *disks {
	d := &disks{spans: map[FileKey][]*span{}, samples: map[string][]interval{}}
	slices.SortFunc(samples, func(a, b Sample) int { return cmp.Compare(a.Start, b.Start) })
	openSpans := map[string]map[FileKey]*span{}
	for _, sample := range samples {
		current, previous := interval{sample.Start - clockError, sample.End + clockError}, interval{minTime, minTime}
		if earlier := d.samples[sample.Peer]; len(earlier) > 0 {
			previous = earlier[len(earlier)-1]
		} else {
			openSpans[sample.Peer] = map[FileKey]*span{}
		}
		d.samples[sample.Peer] = append(d.samples[sample.Peer], current)
		open, removed := openSpans[sample.Peer], sample.Removed
		if sample.IsFull {
			missing := maps.Clone(open)
			for _, key := range sample.Added {
				delete(missing, key)
			}
			removed = listSortedKeys(missing)
		}
		for _, key := range removed {
			if ended := open[key]; ended != nil {
				ended.until, ended.notAfter = previous.start, current.end
				delete(open, key)
			}
		}
		for _, key := range sample.Added {
			if open[key] == nil {
				open[key] = &span{peer: sample.Peer, notBefore: previous.start, from: current.end, notAfter: maxTime}
				d.spans[key] = append(d.spans[key], open[key])
			}
		}
	}
	for peer, open := range openSpans {
		for _, remaining := range open {
			remaining.until = d.samples[peer][len(d.samples[peer])-1].start
		}
	}
	return d
}

// findNextSample returns the end of the peer's first sample that starts after the time, or maxTime.
func (d *disks) findNextSample(peer string, after Time) Time {
	samples := d.samples[peer]
	index := sort.Search(len(samples), func(i int) bool { return samples[i].start > after })
	if index == len(samples) {
		return maxTime
	}
	return samples[index].end
}
