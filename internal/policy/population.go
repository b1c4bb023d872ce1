package policy

import (
	"math"
	"time"
)

const (
	day = 24 * time.Hour

	// Each tick refreshes the forecasts of one batch of peers, so every forecast is at most three hours old.
	refreshTick       = 3 * time.Minute
	refreshBatchCount = 60

	// A peer's fair load is proportional to its capacity within these bounds.
	minShareCapacity = 50_000_000_000
	maxShareCapacity = 500_000_000_000
)

// Population is the policy's knowledge of all peers. Its slices are indexed by PeerIndex and are split by access
// pattern: repair scans statuses, placement samples profiles, and only updates touch peers.
type Population struct {
	settings Settings
	now      time.Duration
	// expiryDelay is added to DepartureTimeout.
	expiryDelay time.Duration

	statuses []peerStatus
	profiles []placementProfile
	peers    []peerRecord

	labels      labelTable
	departures  departureLog
	calibration calibration
	weekend     weekend
	// survivalModels is indexed by tenure class.
	survivalModels [len(tenureClassEnds) + 1]survivalModel

	// hasStaleFactors is set from a change by MergeLearnedLabels until the next learnGroups.
	hasStaleFactors bool

	// candidates lists the online peers that accept new data.
	candidates                                         []PeerIndex
	candidateGroups, candidateZones, candidateNetworks distinctCounter
	onlineGroups                                       distinctCounter
	onlineCount                                        int
	// memberLoadShare is the sum of loadShare over the members.
	memberLoadShare float64
	memberCount     int
	// memberHours is the decayed time over which the peers' meanMemberShare is taken, and maxMemberShare the largest of those.
	memberHours    float64
	maxMemberShare float32
	// memberUplink is the sum of the members' uplinks, and meanOnlineUplink that of uplink times availability.
	memberUplink, meanOnlineUplink float64
	// bandShares holds each band's fraction of the ranked peers. bandRevision counts the rankings.
	bandShares   [bandCount]float32
	bandRevision int
	capacity     *Capacity
}

type peerStatus struct {
	// absence is the observed offline time since the peer was last online, up to changedAt.
	absence   time.Duration
	changedAt time.Duration
	// sessionStart is the time of the last arrival.
	sessionStart time.Duration
	presence     Presence
	// isMember marks an accepting peer that has been online and had not expired at its last update.
	isMember bool
	// hasComputerID saves reading the peer's labels.
	hasComputerID bool
	// tenureClass is that at the end of the last session.
	tenureClass uint8
}

// placementProfile holds everything that scoring a candidate reads, in two cache lines.
type placementProfile struct {
	// weights is E[discount^online] in each slot, for the discount of computeCopyDiscount.
	weights slotValues
	// outageGain is the factor by which losing this peer raises a set's cost: 1 over the mean of weights.
	outageGain float32
	// loadShare is the peer's fair load relative to other peers.
	loadShare float32
	band      uint8
	// weekendPresence scales the probability of being online during the weekend. math.MaxUint8 means 1.
	weekendPresence uint8
	// uplinkUnits is the uplink in multiples of uplinkUnit, at least 1.
	uplinkUnits   uint16
	factors       Factors
	capacityBytes int64
}

type peerRecord struct {
	history    history
	forecast   forecast
	labels     peerLabels
	diskLosses diskLosses
	uplink     float64
	space      peerSpace
	// meanMemberShare is the mean over time of 1 over the number of members, or of 0 while the peer was none.
	meanMemberShare float32
	// bandGrowthFactor is the growth factor at the last assignBands, or 0 before it.
	bandGrowthFactor float32
	candidateIndex   int32
	isAccepting      bool
	hasBeenOnline    bool
	isWithdrawn      bool
}

// NewPopulation returns an empty Population. The settings must have passed Validate.
func NewPopulation(settings Settings) *Population {
	p := &Population{settings: settings, labels: newLabelTable(), capacity: unlimitedCapacity}
	p.calibration.updateFactors(1)
	p.updateSurvivalModels(1)
	return p
}

// AddPeer adds an accepting peer with presence Unknown and no history.
func (p *Population) AddPeer(spec PeerSpec) PeerIndex {
	index := PeerIndex(len(p.peers))
	p.statuses = append(p.statuses, peerStatus{changedAt: p.now})
	p.profiles = append(p.profiles, placementProfile{band: bandCount - 1})
	p.peers = append(p.peers, peerRecord{isAccepting: true, history: history{recordedUntil: p.now}})
	p.updateForecast(index)
	p.UpdatePeer(index, spec)
	return index
}

// UpdatePeer replaces a peer's declaration and keeps its history.
func (p *Population) UpdatePeer(index PeerIndex, spec PeerSpec) {
	p.removeFromTotals(index)
	peer, profile := &p.peers[index], &p.profiles[index]
	peer.uplink = spec.estimateUplink()
	profile.uplinkUnits = uint16(math.Ceil(peer.uplink / uplinkUnit))
	p.updateWeights(index)
	profile.capacityBytes = math.MaxInt64
	if spec.CapacityBytes > 0 {
		profile.capacityBytes = spec.CapacityBytes
	}
	// The peer reports its capacity and its uplink itself, so their influence is bounded.
	profile.loadShare = float32(min(max(profile.capacityBytes, minShareCapacity), maxShareCapacity)) / maxShareCapacity
	profile.loadShare = max(profile.loadShare, float32(min(peer.uplink/maxShareUplink, 1)))
	p.addToTotals(index)
	p.labels.applySpec(&peer.labels, index, spec, p.now)
	p.assignComputer(index, spec.ComputerID)
}

// SetAccepting sets whether a peer may be selected for new data.
func (p *Population) SetAccepting(index PeerIndex, isAccepting bool) {
	if p.peers[index].isAccepting != isAccepting {
		p.removeFromTotals(index)
		p.peers[index].isAccepting = isAccepting
		p.addToTotals(index)
	}
}

// Observe advances to now and records that the peer has had the given presence since then.
func (p *Population) Observe(index PeerIndex, presence Presence, now time.Duration) {
	p.Advance(now)
	status, peer := &p.statuses[index], &p.peers[index]
	if status.presence == presence {
		return
	}
	p.recordPresence(index, presence)
	p.recordHistory(index)
	if status.presence == Online {
		status.tenureClass = getTenureClass(peer.history.observedHours.sum())
	}
	absence := p.getAbsence(index)
	switch {
	case presence == Online:
		if peer.hasBeenOnline && absence > 0 {
			p.recordTransition(index, arrival)
		}
		if !peer.hasBeenOnline || absence > 0 {
			status.sessionStart = p.now
		}
		peer.hasBeenOnline, absence = true, 0
	case presence == Offline && status.presence == Online:
		p.recordTransition(index, departure)
	}
	p.removeFromTotals(index)
	status.presence, status.changedAt, status.absence = presence, p.now, absence
	p.addToTotals(index)
}

// Advance sets the current time and runs the forecast and churn group updates that are due. After a jump of any
// length it updates each peer once.
func (p *Population) Advance(now time.Duration) {
	if now <= p.now {
		return
	}
	previous := p.now
	p.now = now
	p.scanForOutages()
	lastTick := int64(now / refreshTick)
	for tick := max(int64(previous/refreshTick), lastTick-refreshBatchCount) + 1; tick <= lastTick; tick++ {
		for index := PeerIndex(tick % refreshBatchCount); int(index) < len(p.peers); index += refreshBatchCount {
			p.removeFromTotals(index)
			p.recordHistory(index)
			p.updateForecast(index)
			p.addToTotals(index)
		}
	}
	if elapsed := now.Truncate(calibrationInterval) - previous.Truncate(calibrationInterval); elapsed > 0 {
		decay := math.Exp(-float64(elapsed) / float64(historyLifetime))
		p.calibration.updateFactors(decay)
		p.updateSurvivalModels(decay)
		p.recordMemberShares(elapsed, decay)
		p.assignBands()
		if now/periodDuration != previous/periodDuration {
			p.learnWeekend()
		}
	}
	if now/day != previous/day || p.hasStaleFactors {
		p.learnGroups()
	}
}

// Classify returns the peer's state at the time of the last Observe or Advance.
func (p *Population) Classify(index PeerIndex) State {
	switch presence := p.statuses[index].presence; {
	case presence == Online:
		return StateOnline
	case p.getAbsence(index)-p.expiryDelay >= p.settings.DepartureTimeout:
		return StateExpired
	case presence == Offline || p.getAbsence(index) >= p.settings.DepartureTimeout:
		return StateDeparted
	}
	return StateUnknown
}

func (p *Population) getAbsence(index PeerIndex) time.Duration {
	status := &p.statuses[index]
	if status.presence == Offline {
		return status.absence + (p.now - status.changedAt)
	}
	return status.absence
}

// GetFactors returns the peer's current correlation factors.
func (p *Population) GetFactors(index PeerIndex) Factors { return p.profiles[index].factors }

// GetGroupName returns the name of the peer's churn group, such as "UTC+05:30/example". Distinct groups have
// distinct names.
func (p *Population) GetGroupName(index PeerIndex) string {
	return p.labels.formatGroupName(p.profiles[index].factors)
}

// GetAvailability returns the fraction of its recent history for which the peer was online. It is low for a newcomer.
func (p *Population) GetAvailability(index PeerIndex) float64 {
	return float64(p.peers[index].forecast.uptime)
}

// countPeers returns the number of peers that have been added.
func (p *Population) countPeers() int { return len(p.peers) }

// CountOnline returns the number of online peers.
func (p *Population) CountOnline() int { return p.onlineCount }

// CountOnlineGroups returns the number of churn groups that have an online peer.
func (p *Population) CountOnlineGroups() int { return p.onlineGroups.distinctCount }

// CountAcceptingGroups returns the number of churn groups that have an online, accepting peer with room for uploads.
func (p *Population) CountAcceptingGroups() int { return p.candidateGroups.distinctCount }

// GetRequiredSpread returns how many zones and networks a file's holders span where peers have room for that: 2 if the
// accepting online peers span that many, else 1. No acknowledgement waits for it.
func (p *Population) GetRequiredSpread() (zoneCount, networkCount int) {
	return min(max(p.candidateZones.distinctCount, 1), 2), min(max(p.candidateNetworks.distinctCount, 1), 2)
}

// removeFromTotals and addToTotals enclose every change to a peer's presence, declaration, forecast or factors.
func (p *Population) removeFromTotals(index PeerIndex) {
	p.adjustTotals(index, -1)
	if peer := &p.peers[index]; peer.isAccepting && p.statuses[index].presence == Online {
		last := p.candidates[len(p.candidates)-1]
		p.candidates[peer.candidateIndex], p.peers[last].candidateIndex = last, peer.candidateIndex
		p.candidates = p.candidates[:len(p.candidates)-1]
	}
}

func (p *Population) addToTotals(index PeerIndex) {
	peer, status := &p.peers[index], &p.statuses[index]
	status.isMember = peer.isAccepting && peer.hasBeenOnline && p.Classify(index) != StateExpired
	p.adjustTotals(index, 1)
	if peer.isAccepting && status.presence == Online {
		peer.candidateIndex = int32(len(p.candidates))
		p.candidates = append(p.candidates, index)
	}
}

func (p *Population) adjustTotals(index PeerIndex, delta int32) {
	peer, status, profile := &p.peers[index], &p.statuses[index], &p.profiles[index]
	if status.isMember {
		p.memberLoadShare += float64(delta) * float64(profile.loadShare)
		p.memberCount += int(delta)
		p.memberUplink += float64(delta) * peer.uplink
		p.meanOnlineUplink += float64(delta) * peer.uplink * float64(peer.forecast.availability)
	}
	if status.presence != Online {
		return
	}
	p.onlineCount += int(delta)
	p.onlineGroups.add(profile.factors.Group, delta)
	if peer.isAccepting {
		if p.HasUploadRoom(index, 1) {
			p.candidateGroups.add(profile.factors.Group, delta)
		}
		p.candidateZones.add(profile.factors.Zone, delta)
		p.candidateNetworks.add(profile.factors.Network, delta)
	}
}

// distinctCounter is a multiset of small non-negative integers.
type distinctCounter struct {
	counts        []int32
	distinctCount int
}

func (c *distinctCounter) add(value, delta int32) {
	c.counts = extendSlice(c.counts, int(value)+1)
	if c.counts[value] == 0 {
		c.distinctCount++
	}
	if c.counts[value] += delta; c.counts[value] == 0 {
		c.distinctCount--
	}
}

// extendSlice appends zero values until values has at least length elements.
func extendSlice[T any](values []T, length int) []T {
	if len(values) >= length {
		return values
	}
	return append(values, make([]T, length-len(values))...)
}
