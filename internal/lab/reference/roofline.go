package reference

import (
	"cmp"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
)

// payloadShare is TCP's payload in a 1500-byte packet.
const payloadShare = 1448.0 / 1500

// Roofline bounds what any scheduler could deliver in time over the online holders' uplinks, without a cache.
type Roofline struct {
	// ReachableCount counts the reads with an online holder, and FeasibleCount those that idle links would deliver in time.
	ReachableCount int `json:"reads_reachable"`
	FeasibleCount  int `json:"reads_feasible"`
	// ReadCount and Bytes are the most that the links can carry of the feasible reads. A part of a read counts as a fraction.
	ReadCount float64 `json:"reads"`
	Bytes     int64   `json:"bytes"`
	// AchievedShare is the reads in time over ReadCount.
	AchievedShare float64 `json:"achieved_share"`
}

// demand is a read. Its holders are keys of the online links, or are offline.
type demand struct {
	size    int64
	holders []int
}

// computeRoofline finds a maximum flow from reads to links. It adds the smallest reads first, which maximizes their count.
func computeRoofline(demands []demand, links map[int]homelink.Link, duration time.Duration) *Roofline {
	roofline, uplinks := &Roofline{}, map[int]*flowLink{}
	for index, link := range links {
		uplinks[index] = &flowLink{freeBytes: int64(payloadShare * float64(link.UplinkBytesPerSecond) * duration.Seconds()), assigned: map[*flowRead]int64{}}
	}
	slices.SortFunc(demands, func(a, b demand) int { return cmp.Compare(a.size, b.size) })
	for _, d := range demands {
		read, bytesByDeadline := &flowRead{}, 0.0
		for _, holder := range d.holders {
			if link, isOnline := links[holder]; isOnline {
				read.links = append(read.links, uplinks[holder])
				bytesByDeadline += payloadShare * float64(link.UplinkBytesPerSecond) * (archive.ComputeReadDeadline(d.size) - link.RoundTrip).Seconds()
			}
		}
		if len(read.links) > 0 {
			roofline.ReachableCount++
		}
		if bytesByDeadline < float64(d.size) {
			continue
		}
		remaining := d.size
		for added := int64(1); remaining > 0 && added > 0; remaining -= added {
			added = read.augmentFlow(remaining)
		}
		roofline.FeasibleCount++
		roofline.Bytes += d.size - remaining
		roofline.ReadCount += float64(d.size-remaining) / float64(d.size)
	}
	return roofline
}

type flowRead struct{ links []*flowLink }

type flowLink struct {
	freeBytes int64
	assigned  map[*flowRead]int64
	// isExhausted is set once no moving of reads can free any of the link's capacity.
	isExhausted bool
}

// augmentFlow assigns up to limit more bytes of r along a shortest chain of moves, and returns their number.
func (r *flowRead) augmentFlow(limit int64) int64 {
	// A move brings bytes of read to a link from source, which is nil for r's new bytes.
	type move struct {
		read   *flowRead
		source *flowLink
	}
	var queue []*flowLink
	moves := map[*flowLink]move{}
	visitLinks := func(m move) {
		for _, link := range m.read.links {
			if _, isVisited := moves[link]; !isVisited && !link.isExhausted {
				moves[link], queue = m, append(queue, link)
			}
		}
	}
	visitLinks(move{read: r})
	for checked, expanded := 0, 0; expanded < len(queue); expanded++ {
		for ; checked < len(queue); checked++ {
			last := queue[checked]
			if last.freeBytes == 0 {
				continue
			}
			limit = min(limit, last.freeBytes)
			for m := moves[last]; m.source != nil; m = moves[m.source] {
				limit = min(limit, m.source.assigned[m.read])
			}
			for link := last; link != nil; link = moves[link].source {
				link.assignBytes(moves[link].read, limit)
				if m := moves[link]; m.source != nil {
					m.source.assignBytes(m.read, -limit)
				}
			}
			return limit
		}
		for read := range queue[expanded].assigned {
			visitLinks(move{read, queue[expanded]})
		}
	}
	for _, link := range queue {
		link.isExhausted = true
	}
	return 0
}

func (l *flowLink) assignBytes(read *flowRead, byteCount int64) {
	l.freeBytes -= byteCount
	if l.assigned[read] += byteCount; l.assigned[read] == 0 {
		delete(l.assigned, read)
	}
}
