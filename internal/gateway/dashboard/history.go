package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxNamedGroups is the number of groups that a chart shows by name.
	maxNamedGroups = 9
	// maxHistorySeconds is the span at which a history is loaded again, to drop what the coordinators have pruned.
	maxHistorySeconds = 63 * daySeconds
)

type presence uint32

const (
	presenceUnknown presence = iota
	presenceOffline
	presenceOnline
	presenceBits = 2
)

// transition is the seconds since the history's start, followed by presenceBits bits of the new presence.
type transition uint32

func (t transition) getPresence() presence { return presence(t & (1<<presenceBits - 1)) }

// history is a copy of the root group's uptime history. A published history is immutable: its successor only appends
// beyond the lengths of its slices.
type history struct {
	epoch   uint32
	version uint64
	cursor  []byte
	// start and end are policy times in seconds.
	start, end int64
	// indexes maps a peer ID to its element of transitions and of presences, which repeats the last transition compactly.
	indexes     map[uint64]int32
	transitions [][]transition
	presences   []presence
	// charts memoizes the results of chartOnline.
	charts sync.Map
}

// loadHistory extends previous with the observations since, or starts again if the coordinators replaced their history.
func (d *Dashboard) loadHistory(ctx context.Context, previous *history) (*history, error) {
	h := &history{indexes: map[uint64]int32{}}
	if previous != nil && previous.end-previous.start < maxHistorySeconds {
		h = &history{
			epoch: previous.epoch, version: previous.version, cursor: previous.cursor, start: previous.start, end: previous.end,
			indexes: maps.Clone(previous.indexes), transitions: slices.Clone(previous.transitions), presences: slices.Clone(previous.presences),
		}
	}
	err := d.tryCoordinators(func(coordinator link.Caller) error {
		for {
			page, err := call(ctx, wire.ReadHistoryPage, coordinator, &wire.HistoryPageRequest{Cursor: h.cursor})
			if err != nil {
				return err
			}
			if len(h.cursor) > 0 && (page.Epoch != h.epoch || page.HistoryVersion != h.version) {
				h = &history{indexes: map[uint64]int32{}}
			} else if err := h.addPage(page); err != nil || !page.HasMore {
				return err
			}
		}
	})
	if err != nil {
		return nil, fmt.Errorf("no coordinator returned the uptime history: %w", err)
	}
	return h, nil
}

func (h *history) addPage(page *wire.HistoryPage) error {
	observation := &wire.Observation{}
	for _, encoded := range page.Observations {
		if err := proto.Unmarshal(encoded, observation); err != nil {
			return fmt.Errorf("decode observation: %w", err)
		}
		second := max(0, observation.PolicyMs/1000)
		if len(h.transitions) == 0 {
			h.start, h.end = second, second
		}
		h.end = max(h.end, second)
		h.addTransitions(observation.UnknownPeerIds, second, presenceUnknown)
		h.addTransitions(observation.OfflinePeerIds, second, presenceOffline)
		h.addTransitions(observation.OnlinePeerIds, second, presenceOnline)
	}
	h.epoch, h.version, h.cursor = page.Epoch, page.HistoryVersion, page.Cursor
	if !page.HasMore && len(h.transitions) > 0 {
		h.end = max(h.end, page.LastObservationMs/1000)
	}
	return nil
}

func (h *history) addTransitions(peerIDs []uint64, second int64, state presence) {
	for _, peerID := range peerIDs {
		index, isKnown := h.indexes[peerID]
		if !isKnown {
			index = int32(len(h.transitions))
			h.indexes[peerID], h.transitions, h.presences = index, append(h.transitions, nil), append(h.presences, state)
		} else if h.presences[index] == state {
			continue
		}
		h.transitions[index], h.presences[index] = append(h.transitions[index], transition(second-h.start)<<presenceBits|transition(state)), state
	}
}

// integratePeer adds each of a peer's intervals to the integral of its presence, unless that is nil.
func (h *history) integratePeer(peerID uint64, integrals [presenceOnline + 1]*integral, since int64) {
	peerIndex, isKnown := h.indexes[peerID]
	if !isKnown {
		return
	}
	list, end := h.transitions[peerIndex], h.end
	for index := len(list) - 1; index >= 0 && end > since; index-- {
		start := h.start + int64(list[index]>>presenceBits)
		if target := integrals[list[index].getPresence()]; target != nil {
			target.addInterval(start, end, 1)
		}
		end = start
	}
}

// addLastSeen replaces each absent peer by a copy that has the end of its last online interval.
func (h *history) addLastSeen(peers []*Peer) {
	for position, peer := range peers {
		peerIndex, isKnown := h.indexes[peer.id]
		if !isKnown || peer.State == "online" {
			continue
		}
		end := h.end
		for _, change := range slices.Backward(h.transitions[peerIndex]) {
			if change.getPresence() == presenceOnline {
				peers[position] = new(*peer)
				peers[position].LastSeenSeconds = end
				break
			}
			end = h.start + int64(change>>presenceBits)
		}
	}
}

// Series is the mean number of online peers of one group in each bin.
type Series struct {
	Name   string    `json:"name"`
	Values []float32 `json:"values"`
}

// OnlineChart is the online peers over time, by the group that each peer is in now.
type OnlineChart struct {
	Axis
	// Groups holds the groups with the most peers. Other sums the remaining OtherGroupCount groups.
	Groups          []Series  `json:"groups"`
	Other           []float32 `json:"other"`
	OtherGroupCount int       `json:"other_group_count"`
	// Unknown is the peers that could not be observed.
	Unknown []float32 `json:"unknown"`
}

// groupings holds the values of the group parameter.
var groupings = map[string]func(*Peer) string{
	"churn_group": func(peer *Peer) string { return peer.ChurnGroup },
	"time_zone":   func(peer *Peer) string { return peer.TimeZone },
	"network":     func(peer *Peer) string { return peer.Network },
}

func (h *history) chartOnline(peers []*Peer, getGroup func(*Peer) string, span int64) OnlineChart {
	peerCounts := map[string]int{}
	for _, peer := range peers {
		peerCounts[getGroup(peer)]++
	}
	names := slices.SortedFunc(maps.Keys(peerCounts), func(a, b string) int { return cmp.Or(peerCounts[b]-peerCounts[a], cmp.Compare(a, b)) })
	names = names[:min(len(names), maxNamedGroups)]
	slices.Sort(names)
	axis := newAxis(h.start, h.end, span, 0)
	integrals, other, unknown := map[string]*integral{}, newIntegral(axis), newIntegral(axis)
	for _, name := range names {
		integrals[name] = newIntegral(axis)
	}
	for _, peer := range peers {
		h.integratePeer(peer.id, [...]*integral{presenceUnknown: unknown, presenceOnline: cmp.Or(integrals[getGroup(peer)], other)}, axis.Start)
	}
	chart := OnlineChart{Axis: axis, Groups: []Series{}, Other: other.listMeans(), OtherGroupCount: len(peerCounts) - len(names), Unknown: unknown.listMeans()}
	for _, name := range names {
		chart.Groups = append(chart.Groups, Series{name, integrals[name].listMeans()})
	}
	return chart
}

// Uptime is one peer's seconds of each presence in each hour, for whole UTC days. The rest of an hour precedes the
// peer's first observation or follows the history's end.
type Uptime struct {
	Axis
	Peer    *Peer     `json:"peer"`
	Online  []float64 `json:"online_seconds"`
	Offline []float64 `json:"offline_seconds"`
	Unknown []float64 `json:"unknown_seconds"`
}

func (h *history) chartUptime(peer *Peer) Uptime {
	axis := Axis{End: (h.end + daySeconds - 1) / daySeconds * daySeconds, Step: hourSeconds}
	axis.Start = max(h.start/daySeconds*daySeconds, axis.End-rangeSeconds["8w"])
	online, offline, unknown := newIntegral(axis), newIntegral(axis), newIntegral(axis)
	h.integratePeer(peer.id, [...]*integral{presenceUnknown: unknown, presenceOffline: offline, presenceOnline: online}, axis.Start)
	return Uptime{axis, peer, online.listSums(), offline.listSums(), unknown.listSums()}
}
