package replay

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const unlabelledNetworkPrefix = "unlabelled-"

// plan is everything that a replay does to its peers. It depends only on the trace and the options.
type plan struct {
	// start and end delimit the window, in trace time.
	start, end  time.Duration
	peers       []peerPlan
	isResampled bool
}

type peerPlan struct {
	spec     *wire.PeerSpec
	sessions []trace.Session
	// history has the sessions that started by the window's start. The last may extend beyond it.
	history       []trace.Session
	onlineAtStart bool
	// events alternate between arrivals and departures inside the window.
	events []peerEvent
	// returnsAfterEnd is false for a peer that has left permanently by the window's end.
	returnsAfterEnd bool
	// isStable is set for the peers that were online longest during the warm-up.
	isStable bool
	// wipedAfterEnd is set when the peer is offline at the window's end and its next session has an empty disk.
	wipedAfterEnd bool
	// The rest is set only with Options.Archive. index is that among the peers of all slices.
	member trace.Peer
	index  int
	isLost bool
}

type peerEvent struct {
	time                  time.Duration
	online, wiped, silent bool
}

func buildPlan(source *trace.Trace, options *Options) (*plan, error) {
	p := &plan{start: options.GetWarmupDuration(), end: source.Duration}
	if options.Hours > 0 {
		p.end = p.start + options.GetWindowDuration()
	}
	if p.end > source.Duration || p.start >= p.end {
		return nil, fmt.Errorf("warm-up days %v and hours %v do not fit in the trace's %.2f days", options.WarmupDays, options.Hours, source.Duration.Hours()/24)
	}
	members := source.ListMembers(p.start, p.end)
	if options.Archive != nil {
		members = source.ListMembers(0, p.end) // Former members have copies on record.
	}
	if len(members) == 0 {
		return nil, fmt.Errorf("the trace has no member between %v and %v", p.start, p.end)
	}
	for sampleCount := len(source.Peers); len(members) < options.PeerCount; {
		sampleCount = sampleCount*options.PeerCount/len(members) + 1
		members, p.isResampled = source.Resample(sampleCount, options.Seed).ListMembers(p.start, p.end), true
	}
	random := rand.New(rand.NewPCG(options.Seed, 0))
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	if options.PeerCount > 0 {
		members = members[:options.PeerCount]
	}
	for index, member := range members {
		peer := p.planPeer(member.Sessions, source.Duration-options.Settings.GetDepartureTimeout(), random)
		peer.spec = buildPeerSpec(index, member, options.UplinkScale)
		if options.Archive != nil {
			peer.member, peer.index = member, index
			peer.spec.QuotaBytes = int64(float64(member.CapacityBytes) * options.UplinkScale)
			peer.isLost = random.Float64() < options.Archive.LostShare
		}
		p.peers = append(p.peers, peer)
	}
	p.markStablePeers()
	return p, nil
}

func (p *plan) markStablePeers() {
	uptimes, indexes := make([]time.Duration, len(p.peers)), make([]int, len(p.peers))
	for index, peer := range p.peers {
		indexes[index] = index
		for _, session := range peer.history {
			uptimes[index] += min(session.End, p.start) - session.Start
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(uptimes[b], uptimes[a]) })
	for _, index := range indexes[:len(indexes)*archive.StablePeerPercent/100] {
		p.peers[index].isStable = true
	}
}

// filterPeers removes the peers of other slices.
func (p *plan) filterPeers(slice partition.Slice) {
	var peers []peerPlan
	for index, peer := range p.peers {
		if slice.Contains(index) {
			peers = append(peers, peer)
		}
	}
	p.peers = peers
}

// planPeer treats a last session that ends before permanentDepartureLimit as a permanent departure.
// After that limit, the trace ends too soon to tell, and the peer is assumed to return.
func (p *plan) planPeer(sessions []trace.Session, permanentDepartureLimit time.Duration, random *rand.Rand) peerPlan {
	lastEnd := sessions[len(sessions)-1].End
	peer := peerPlan{sessions: sessions, returnsAfterEnd: lastEnd >= p.end || lastEnd > permanentDepartureLimit}
	for _, session := range sessions {
		if session.Start >= p.end {
			peer.wipedAfterEnd = session.Wiped
			break
		}
		if session.Start <= p.start {
			peer.history = append(peer.history, session)
			peer.onlineAtStart = session.End > p.start
		} else {
			peer.events = append(peer.events, peerEvent{time: session.Start, online: true, wiped: session.Wiped})
		}
		if session.End >= p.end {
			break
		}
		if session.End > p.start {
			peer.events = append(peer.events, peerEvent{time: session.End, silent: random.IntN(2) == 0})
		}
	}
	return peer
}

func buildPeerSpec(index int, peer trace.Peer, uplinkScale float64) *wire.PeerSpec {
	spec := &wire.PeerSpec{Name: fmt.Sprintf("peer-%d", index), Network: peer.ISP, QuotaBytes: peer.CapacityBytes}
	if peer.UplinkBytesPerSecond > 0 {
		spec.UplinkBytesPerSecond = max(1, int64(float64(peer.UplinkBytesPerSecond)*uplinkScale))
	}
	if spec.Network == "" {
		// The gateway would substitute the address prefix, which all peers on loopback share.
		spec.Network = fmt.Sprint(unlabelledNetworkPrefix, index)
	}
	if peer.HasTimeZone {
		spec.TimeZoneMinutes = proto.Int32(int32(peer.TimeZoneMinutes))
	}
	return spec
}

// GenerateTrace returns a synthetic trace with enough peers and days for options.
func GenerateTrace(options *Options) (*trace.Trace, error) {
	// extraTraceDays extends a generated trace beyond the window, so that permanent departures can be told from absences.
	const extraTraceDays = 7
	days := int(math.Ceil(options.WarmupDays+options.Hours/24)) + extraTraceDays
	// Some members have no session before the window's end or after its start. The surplus avoids resampling.
	peerCount := options.PeerCount + options.PeerCount/4
	generateOptions := trace.GenerateOptions{PeerCount: peerCount, Days: days, Seed: options.Seed}
	if err := generateOptions.Validate(); err != nil {
		return nil, err
	}
	return trace.Generate(generateOptions), nil
}
