// Package peertable is a coordinator's table of peers: who they are, whether they are online, and the policy's model of them.
//
// A PeerTable starts from the root group's history and then follows the gateways directly, so it needs no root quorum.
package peertable

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/coordinator/changeset"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	tickInterval = 50 * time.Millisecond
	// scanInterval is the real time between scans for peers that expired, which no presence event reports.
	scanInterval = 250 * time.Millisecond
	// The capacity is updated after scanInterval, plus capacityIntervalPerPeer for each peer, because that sorts all of them.
	capacityIntervalPerPeer = 200 * time.Microsecond
)

// Peer is one row of the table.
type Peer struct {
	ID    uint64
	Index policy.PeerIndex
	Spec  *wire.PeerSpec
	State policy.State
	// ComputerID, unless 0, is equal for the peers that count as one computer.
	ComputerID uint64
	// CanStore reports that the peer has room for new volumes, and is not outdated.
	CanStore bool
	// Accepting reports that the peer can store copies, and is neither distrusted nor slow.
	Accepting bool
	// Releasing reports that the peer asks for volumes to be taken off it.
	Releasing bool
	// Distrusted reports that the peer fails audits. It is then not accepting.
	Distrusted bool
	// IsSlow reports that the peer's uplink failed a probe. It is then not accepting.
	IsSlow bool
	// PassedProbeCount counts the calls of NotePassedProbe.
	PassedProbeCount uint32
	// IsPartitioned reports that the peer is unknown because it vanished together with a gateway and many others.
	IsPartitioned bool
	// BootID, ConnectionID and InventoryVersion change when the contents of the peer's disk may have.
	BootID, ConnectionID, InventoryVersion uint64
	// AbsenceVersion changes when a peer that is not online may have been connected without being observed.
	AbsenceVersion uint64
}

// IsOnline reports whether a gateway has the peer connected and serving.
func (p *Peer) IsOnline() bool { return p.State == policy.StateOnline }

// IsOutdated reports whether the peer last ran a release that gets no copies, evictions or drops.
func (p *Peer) IsOutdated() bool { return p.Spec.GetIsOutdated() }

// IsPresumedReachable reports whether the peer is online or cannot be observed.
func (p *Peer) IsPresumedReachable() bool { return p.IsOnline() || p.State == policy.StateUnknown }

// Source reports peers' presence. *presence.View implements it.
type Source interface {
	GetPeer(peerID uint64) (presence.State, *wire.PeerPresence)
	IsBehindPartition(peerID uint64) bool
	GetGatewaySilence() time.Duration
	ResumePartition(onlineTimes map[uint64]time.Time)
	GetObservationVersion() uint64
	ListOnlinePeers() []uint64
}

// Changes carries the latest row of each peer that changed. The subscribers share the rows, and must not modify them.
type Changes = changeset.Set[uint64, *Peer]

// Table is the peer table's contents. It is valid only inside PeerTable.Read.
type Table struct {
	Population *policy.Population
	// Peers is indexed by policy.PeerIndex.
	Peers []Peer
	// Now is the policy time.
	Now     time.Duration
	Summary Summary
	indexes map[uint64]policy.PeerIndex
	// sharedRows has an immutable copy of each row.
	sharedRows []*Peer
}

// Find returns a peer's row. A peer that was never added is in an unknown state and has no index.
func (t *Table) Find(peerID uint64) *Peer {
	if index, ok := t.indexes[peerID]; ok {
		return &t.Peers[index]
	}
	return &Peer{ID: peerID, Index: -1, State: policy.StateUnknown}
}

// PeerTable guards the table and keeps it current.
type PeerTable struct {
	source Source
	clock  *clock

	mutex       sync.RWMutex
	table       Table
	computers   computerTable
	subscribers []*Changes
	// distrustCounts and slowCounts are the numbers of shard leaders that distrust each peer, and that found it slow.
	distrustCounts, slowCounts map[uint64]int
	// stablePeers is replaced, never modified. rankedAt is the policy time of that.
	stablePeers atomic.Pointer[map[uint64]bool]
	rankedAt    time.Duration
	gap         gap
	// onlineTimes has the policy time at which this peer table last saw each peer online.
	onlineTimes map[uint64]time.Duration
	// reports has the presence from which each online peer's row was last refreshed.
	reports map[uint64]*wire.PeerPresence
	// lastTickAt is the real time at which Run last advanced the table.
	lastTickAt time.Time
	// isBlind is set while no peer is online, as when this coordinator is cut off.
	isBlind bool
	// earliestSilence is the policy time before which, by the history, no current silence of a gateway began.
	earliestSilence time.Duration
}

// Load builds a peer table from the root group's records. getClock returns the directory's current clock.
func Load(history History, getClock func() *wire.Clock, source Source) (*PeerTable, error) {
	r, err := history.replayToEnd()
	if err != nil {
		return nil, err
	}
	r.source, r.distrustCounts, r.onlineTimes = source, map[uint64]int{}, map[uint64]time.Duration{}
	r.slowCounts, r.reports = map[uint64]int{}, map[uint64]*wire.PeerPresence{}
	// Nobody observed the peers between the last observation and now.
	for index := range r.table.Peers {
		r.table.Population.Observe(policy.PeerIndex(index), policy.Unknown, r.table.Now)
	}
	r.clock = newClock(getClock, r.table.Now)
	r.advance(r.clock.getTime())
	r.openGap()
	source.ResumePartition(r.listOnlineTimes())
	// Like the absences, the delay omits the unobserved time until CloseGap.
	r.earliestSilence = r.table.Now - time.Duration(history.Root.Meta.ExpiryDelayMs)*time.Millisecond
	r.delayExpiry()
	r.refreshAll()
	r.rankStablePeers()
	r.table.Population.UpdateCapacity()
	return r, nil
}

// ConvertSettings returns the policy's part of the cluster's settings.
func ConvertSettings(settings *wire.Settings) policy.Settings {
	return policy.Settings{
		Target: int(settings.Target), Spare: int(settings.Spare), Floor: int(settings.Floor),
		DepartureTimeout: settings.GetDepartureTimeout(), Name: settings.Policy,
	}
}

// Run follows the source until ctx ends. changedPeers names the peers whose presence changed.
func (r *PeerTable) Run(ctx context.Context, changedPeers *changeset.Set[uint64, struct{}]) {
	timer := time.NewTimer(tickInterval)
	defer timer.Stop()
	var observationVersion uint64
	var lastScan, lastCapacityUpdate time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			timer.Reset(syncutil.GetTimeToTick(tickInterval))
		case <-changedPeers.Ready():
		}
		r.mutex.Lock()
		// The monotonic clock may stop while the machine sleeps, so the wall clock is compared too.
		now := time.Now()
		wasPaused := !r.lastTickAt.IsZero() && max(now.Sub(r.lastTickAt), now.Round(0).Sub(r.lastTickAt.Round(0))) > minPause
		if r.lastTickAt = now; wasPaused {
			r.skipPause()
		}
		r.advance(r.clock.getTime())
		r.delayExpiry()
		if version := r.source.GetObservationVersion(); version != observationVersion || wasPaused {
			observationVersion = version
			r.refreshAll()
		}
		for peerID := range changedPeers.Take() {
			r.refresh(peerID, true)
		}
		if time.Since(lastScan) >= scanInterval {
			lastScan = time.Now()
			for index := range r.table.Peers {
				if peer := &r.table.Peers[index]; peer.State == policy.StateDeparted || peer.State == policy.StateExpired {
					r.publish(*peer)
				}
			}
		}
		if time.Since(lastCapacityUpdate) >= scanInterval+time.Duration(len(r.table.Peers))*capacityIntervalPerPeer {
			lastCapacityUpdate = time.Now()
			r.table.Population.UpdateCapacity()
		}
		if r.table.Now-r.rankedAt >= stableRankingInterval {
			r.rankStablePeers()
		}
		r.mutex.Unlock()
	}
}

// Read calls visit with the table locked against changes. visit must not call the PeerTable.
func (r *PeerTable) Read(visit func(*Table)) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	visit(&r.table)
}

// GetPeer returns a copy of a peer's row.
func (r *PeerTable) GetPeer(peerID uint64) Peer {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return *r.table.Find(peerID)
}

// AddPeer makes sure that a peer has a row, and returns its shared copy. A shard can name a peer that the history lacks.
func (r *PeerTable) AddPeer(peerID uint64) *Peer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, ok := r.table.indexes[peerID]; !ok {
		r.refresh(peerID, false)
	}
	return r.table.sharedRows[r.table.indexes[peerID]]
}

// Subscribe returns a set that holds every row at first, and then each row that changes, until cancel is called.
func (r *PeerTable) Subscribe() (changes *Changes, cancel func()) {
	changes = changeset.New[uint64, *Peer]()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, peer := range r.table.sharedRows {
		changes.Put(peer.ID, peer)
	}
	r.subscribers = append(r.subscribers, changes)
	return changes, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.subscribers = slices.DeleteFunc(r.subscribers, func(other *Changes) bool { return other == changes })
	}
}

// ConvertToRealTime returns how long a span of policy time lasts at the clock's current scale, at most limit.
func (r *PeerTable) ConvertToRealTime(span, limit time.Duration) time.Duration {
	if scale := r.clock.getScale(); float64(span) < scale*float64(limit) {
		return time.Duration(float64(span) / scale)
	}
	return limit
}

func (r *PeerTable) advance(now time.Duration) {
	r.table.Now = max(r.table.Now, now)
	r.table.Population.Advance(r.table.Now)
}

// delayExpiry keeps the slots of the peers that may be connected to a silent gateway.
func (r *PeerTable) delayExpiry() {
	silence := float64(r.source.GetGatewaySilence()) * r.clock.getScale()
	r.table.Population.SetExpiryDelay(time.Duration(min(silence, float64(r.table.Now-r.earliestSilence))))
}

// putPeer adds a peer or, with a spec, updates its declaration. It returns the peer's row with that spec.
func (r *PeerTable) putPeer(peerID uint64, spec *wire.PeerSpec) Peer {
	index, ok := r.table.indexes[peerID]
	if !ok {
		index = r.table.Population.AddPeer(convertSpec(spec))
		r.addRow(peerID, index)
	}
	peer := r.table.Peers[index]
	if spec != nil && spec != peer.Spec && !proto.Equal(spec, peer.Spec) {
		peer.Spec = spec
		r.declarePeer(index, spec)
	}
	return peer
}

func (r *PeerTable) addRow(peerID uint64, index policy.PeerIndex) {
	r.table.indexes[peerID] = index
	row := Peer{ID: peerID, Index: index, State: policy.StateUnknown}
	r.table.Peers, r.table.sharedRows = append(r.table.Peers, row), append(r.table.sharedRows, &row)
}

func convertSpec(spec *wire.PeerSpec) policy.PeerSpec {
	return policy.PeerSpec{
		TimeZoneMinutes: int(spec.GetTimeZoneMinutes()), HasTimeZone: spec != nil && spec.TimeZoneMinutes != nil,
		Network: spec.GetNetwork(), CapacityBytes: spec.GetQuotaBytes(), UplinkBytesPerSecond: spec.GetUplinkBytesPerSecond(),
		MeasuredUplinkBytesPerSecond: spec.GetMeasuredUplinkBytesPerSecond(),
	}
}

func (r *PeerTable) observeAll(peerIDs []uint64, observed policy.Presence) {
	for _, peerID := range peerIDs {
		r.table.Population.Observe(r.putPeer(peerID, nil).Index, observed, r.table.Now)
	}
}

func (r *PeerTable) refreshAll() {
	onlinePeerIDs := r.source.ListOnlinePeers()
	if r.isBlind && len(onlinePeerIDs) > 0 {
		r.openGap()
	}
	r.isBlind = len(onlinePeerIDs) == 0
	for _, peerID := range onlinePeerIDs {
		r.putPeer(peerID, nil)
	}
	for _, peer := range r.table.Peers {
		// Uploads wait for the mutex, and nearly all online peers are unchanged.
		if _, report := r.source.GetPeer(peer.ID); report == nil || report != r.reports[peer.ID] {
			r.refresh(peer.ID, peer.State == policy.StateExpired)
		}
	}
}

// refresh reads one peer's presence from the source. mayHaveVisited means that a whole connection may have been missed.
func (r *PeerTable) refresh(peerID uint64, mayHaveVisited bool) {
	state, report := r.source.GetPeer(peerID)
	peer, observed := r.putPeer(peerID, addMeasuredUplink(report, r.table.Find(peerID).Spec)), policy.Unknown
	peer.Distrusted, peer.IsPartitioned = r.distrustCounts[peerID] > 0, state == presence.Unknown && r.source.IsBehindPartition(peerID)
	peer.IsSlow = r.slowCounts[peerID] > 0
	delete(r.reports, peerID)
	switch state {
	case presence.Online:
		observed, r.reports[peerID] = policy.Online, report
		peer.CanStore = report.GetHealth().GetAccepting() && !peer.IsOutdated()
		peer.Accepting = peer.CanStore && !peer.Distrusted && !peer.IsSlow
		peer.BootID, peer.ConnectionID = report.GetBootId(), report.GetConnectionId()
		peer.InventoryVersion, peer.Releasing = report.GetHealth().GetInventoryVersion(), report.GetHealth().GetReleasing()
		r.table.Population.SetAccepting(peer.Index, peer.Accepting)
		r.table.Population.SetWithdrawn(peer.Index, peer.Distrusted || report.GetSpec().GetIsLeaving())
		if freeBytes, isKnown := report.GetHealth().ComputeFreeBytes(report.GetSpec()); isKnown {
			r.table.Population.SetSpace(peer.Index, report.GetHealth().GetUsedBytes(), freeBytes)
		}
	case presence.Offline:
		observed = policy.Offline
	case presence.Unknown:
	}
	r.noteOnlineTime(&peer)
	if mayHaveVisited && observed != policy.Online {
		peer.AbsenceVersion++
	}
	r.table.Population.Observe(peer.Index, observed, r.table.Now)
	r.publish(peer)
}

// addMeasuredUplink returns the reported declaration with the latest measurement, so that the history records both.
// A peer that reports no measurement, as after a restart, keeps the previous one.
func addMeasuredUplink(report *wire.PeerPresence, previous *wire.PeerSpec) *wire.PeerSpec {
	spec := report.GetSpec()
	measured := cmp.Or(report.GetHealth().GetMeasuredUplinkBytesPerSecond(), previous.GetMeasuredUplinkBytesPerSecond())
	if spec != nil && spec.MeasuredUplinkBytesPerSecond != measured {
		spec = proto.CloneOf(spec)
		spec.MeasuredUplinkBytesPerSecond = measured
	}
	return spec
}

// publish stores a row with its current state, and passes it to the subscribers if it changed.
func (r *PeerTable) publish(peer Peer) {
	peer.State, peer.ComputerID = r.table.Population.Classify(peer.Index), r.table.Population.GetComputerID(peer.Index)
	if peer != r.table.Peers[peer.Index] {
		r.shareRow(peer)
		r.promoteOnlinePeer(r.computers.getComputerID(peer.Index))
	}
}

func (r *PeerTable) shareRow(peer Peer) {
	row := r.table.storeRow(peer)
	for _, subscriber := range r.subscribers {
		subscriber.Put(peer.ID, row)
	}
}
