package shardleader

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	requiredGroupCount = 3
	departureTimeout   = 3 * policyDay
	// reconcileTimeout is the service time within which a returning copy must fit the limit.
	reconcileTimeout = 10 * time.Second
	// maxVerificationAge is the service time for which a verified copy justifies the removal of another. It covers the
	// longest delay before a request is repeated.
	maxVerificationAge = 40 * time.Second
	oracleInterval     = 250 * time.Millisecond
)

// A rule names a kind of violation.
const (
	ruleAcknowledgement = "promise 1, acknowledgement"
	ruleExactRead       = "promise 2, exact reads"
	ruleReadability     = "promise 3, readability"
	ruleRemoval         = "promise 3, removal"
	ruleCopyLimit       = "promise 4, copy limit"
	ruleRefusal         = "refused upload"
	ruleConvergence     = "convergence"
)

type contentState int

const (
	contentAbsent contentState = iota
	contentPresent
	// contentUnknown means that a request is in progress, or has failed and may have taken effect.
	contentUnknown
)

// content is what the clients were told about one file ID, and its copies of all generations.
type content struct {
	index  int
	fileID []byte
	size   int64
	state  contentState
	// location is the acknowledged generation.
	location generationKey
	// isBusy reports that a client's request is in progress.
	isBusy bool

	// lostCopies were destroyed by a disk fault rather than by a request.
	copies, lostCopies []*diskCopy
	reservations       map[reservation]bool
}

// reservation is a write that the leader has permitted, so that it may have happened.
type reservation struct {
	generationKey
	disk      *disk
	placement uint32
}

type diskCopy struct {
	generationKey
	disk *disk
	// isCounted is false from the peer's expiry until the deadline for its reconciliation.
	isCounted bool
	// rejoinTime is the uninterrupted service time for which an uncounted copy had another reachable copy.
	rejoinTime         time.Duration
	verifiedAt, lostAt time.Time
}

func (c *diskCopy) isReachable() bool {
	return c.disk.isOnline && c.disk.readCode == 0 && !c.disk.hidesCopies
}

func (c *diskCopy) String() string {
	return fmt.Sprintf("\n  peer %d: %x/%d online=%t reachable=%t counted=%t", c.disk.id, c.volumeID, c.generation, c.disk.isOnline, c.isReachable(), c.isCounted)
}

// disk is a peer, and its files as the oracle last saw them.
type disk struct {
	*mockPeer
	scannedFiles map[uint64]seqset.Set
	// serviceTicks lists the oracle's ticks at which the peer could execute a request of a working leader.
	serviceTicks []time.Time
	// observedAbsence is the part of the current absence during which the coordinator could observe peers.
	observedAbsence time.Duration
}

func (d *disk) executesRequests() bool { return d.isOnline && !d.refusesRequests }

// confirmsRemoval is false if the peer fails a request that may name key. One request names several generations of a volume.
func (d *disk) confirmsRemoval(key generationKey) bool {
	return d.executesRequests() && (!d.keepsClaims || d.claims[key.volumeID].IsEmpty())
}

type violation struct{ rule, message string }

// oracle checks the promises from the mock disks and the clients' results. Committed slots only justify refusals, and
// records only dependsOnUnconfirmedCopy.
// Service time is time during which a peer is connected, and a leader has a quorum and can observe it.
// All methods require mockNetwork.mutex.
type oracle struct {
	network   *mockNetwork
	copyLimit int
	start     time.Time
	disks     []*disk
	contents  []*content
	owners    map[generationKey]*content
	// isRecorded reports whether the catalog has a copy on record.
	isRecorded func(*diskCopy) bool
	// events ends with firstViolation, if there is one.
	events         []string
	firstViolation *violation
	// counts shows which situations a run has reached.
	counts map[string]int
}

func newOracle(network *mockNetwork, copyLimit int) *oracle {
	o := &oracle{network: network, copyLimit: copyLimit, start: time.Now(), owners: map[generationKey]*content{}, counts: map[string]int{}}
	for _, peer := range network.peers {
		o.disks = append(o.disks, &disk{mockPeer: peer, scannedFiles: map[uint64]seqset.Set{}})
	}
	return o
}

func (o *oracle) logEvent(format string, arguments ...any) {
	if o.firstViolation == nil {
		o.events = append(o.events, fmt.Sprintf("%9.3f ", time.Since(o.start).Seconds())+fmt.Sprintf(format, arguments...))
	}
}

func (o *oracle) reportViolation(rule string, file *content, format string, arguments ...any) {
	if o.firstViolation == nil {
		o.logEvent("%s: file %d %s; the limit is %d, and its copies are %v", rule, file.index, fmt.Sprintf(format, arguments...), o.copyLimit, file.copies)
		o.firstViolation = &violation{rule, o.events[len(o.events)-1]}
	}
}

func countCopiesIf(file *content, isIncluded func(*diskCopy) bool) (count int) {
	for _, stored := range file.copies {
		if isIncluded(stored) {
			count++
		}
	}
	return count
}

func (c *content) findCopy(peerID uint64, key generationKey) *diskCopy {
	return c.copies[slices.IndexFunc(c.copies, func(stored *diskCopy) bool { return stored.disk.id == peerID && stored.generationKey == key })]
}

func (o *oracle) observeGeneration(file *content, key generationKey) {
	if owner := o.owners[key]; owner == nil {
		o.owners[key] = file
	} else if owner != file {
		o.reportViolation(ruleExactRead, file, "was given generation %x/%d of file %d", key.volumeID, key.generation, owner.index)
	}
}

func (o *oracle) observeReservation(peerID uint64, key generationKey, placement uint32) {
	o.owners[key].reservations[reservation{key, o.disks[peerID-1], placement}] = true
}

// observeSlot accepts a committed slot as a reservation only if the leader could take its peer for online, or the peer
// may have an earlier generation.
func (o *oracle) observeSlot(peerID uint64, key generationKey, placement uint32) {
	if peer := o.disks[peerID-1]; peer.isOnline || time.Since(peer.lastSeen) < oracleInterval || o.listBlockingPeers(o.owners[key])[peerID] {
		o.observeReservation(peerID, key, placement)
	}
}

func (o *oracle) findContent(fileID []byte) *content {
	return o.contents[slices.IndexFunc(o.contents, func(file *content) bool { return slices.Equal(file.fileID, fileID) })]
}

func (o *oracle) observeRead(peer *mockPeer, key generationKey) {
	o.owners[key].findCopy(peer.id, key).verifiedAt = time.Now()
}

func (o *oracle) observeRequest(peer *mockPeer) {
	for _, removed := range o.scanDisk(o.disks[peer.id-1]) {
		o.checkRemoval(removed)
	}
}

func (o *oracle) observeDiskFault(peer *mockPeer) {
	for _, lost := range o.scanDisk(o.disks[peer.id-1]) {
		file := o.owners[lost.generationKey]
		lost.lostAt, file.lostCopies = time.Now(), append(file.lostCopies, lost)
	}
}

// scanDisk checks the limit for each copy that a disk has gained, and returns the copies that it no longer has.
func (o *oracle) scanDisk(peer *disk) (removed []*diskCopy) {
	var volumeIDs []uint64
	for volumeID, pack := range peer.packs {
		if pack.files != peer.scannedFiles[volumeID] {
			volumeIDs = append(volumeIDs, volumeID)
		}
	}
	slices.Sort(volumeIDs)
	for _, volumeID := range volumeIDs {
		previous, current := peer.scannedFiles[volumeID], peer.packs[volumeID].files
		peer.scannedFiles[volumeID] = current
		for generation := range previous.Subtract(current).All() {
			key := generationKey{volumeID, generation}
			file := o.owners[key]
			stored := file.findCopy(peer.id, key)
			file.copies, removed = slices.DeleteFunc(file.copies, func(other *diskCopy) bool { return other == stored }), append(removed, stored)
			o.logEvent("file %d: peer %d no longer has %x/%d", file.index, peer.id, volumeID, generation)
		}
		for generation := range current.Subtract(previous).All() {
			key := generationKey{volumeID, generation}
			file := o.owners[key]
			file.copies = append(file.copies, &diskCopy{generationKey: key, disk: peer, isCounted: true, verifiedAt: time.Now()})
			o.logEvent("file %d: peer %d stores %x/%d", file.index, peer.id, volumeID, generation)
			o.checkCopyLimit(file)
		}
	}
	return removed
}

// expireCopies must also precede each change of a peer's last sighting.
func (o *oracle) expireCopies(files ...*content) {
	for _, file := range files {
		for _, stored := range file.copies {
			if stored.isCounted && !stored.disk.isOnline && time.Since(stored.disk.lastSeen) >= departureTimeout {
				stored.isCounted = false
				o.logEvent("file %d: peer %d has expired", file.index, stored.disk.id)
			}
		}
	}
}

func (o *oracle) checkCopyLimit(file *content) {
	o.expireCopies(file)
	if count := countCopiesIf(file, func(stored *diskCopy) bool { return stored.isCounted }); count > o.copyLimit {
		o.reportViolation(ruleCopyLimit, file, "has %d copies on online and recently departed peers", count)
	}
}

// checkRemoval requires a freshly verified copy that no request has removed.
func (o *oracle) checkRemoval(removed *diskCopy) {
	file := o.owners[removed.generationKey]
	// A read returns any generation of the file's volume.
	if file.state != contentPresent || removed.volumeID != file.location.volumeID {
		return
	}
	// A peer that denies a copy has lost it, as far as anybody else can tell. A request that relies on the denial can arrive after the peer's healing.
	deniedAt, isDenied := removed.disk.deniedAt.Load(string(file.fileID))
	if removed.disk.hidesCopies || isDenied && time.Since(deniedAt.(time.Time)) <= wire.FencingTokenLifetime {
		removed.lostAt, file.lostCopies = time.Now(), append(file.lostCopies, removed)
		return
	}
	o.counts["removals of a live copy"]++
	ticks, cutoff := removed.disk.serviceTicks, o.start
	if index := len(ticks) - int(maxVerificationAge/oracleInterval); index >= 0 {
		cutoff = ticks[index]
	}
	if !slices.ContainsFunc(slices.Concat(file.copies, file.lostCopies), func(other *diskCopy) bool { return other.verifiedAt.After(cutoff) }) {
		o.reportViolation(ruleRemoval, file, "was removed from peer %d, and no remaining copy is freshly verified", removed.disk.id)
	}
}

// advanceTime is called every oracleInterval. isServing reports that one leader was working throughout that interval.
func (o *oracle) advanceTime(isServing bool) {
	for _, peer := range o.disks {
		if isServing && peer.executesRequests() {
			peer.serviceTicks = append(peer.serviceTicks, time.Now())
		}
		if peer.isOnline || time.Since(peer.lastSeen) <= oracleInterval {
			peer.observedAbsence = 0
		} else if !o.network.isUnobserved {
			peer.observedAbsence += oracleInterval
		}
	}
	for _, file := range o.contents {
		reachableCount := countCopiesIf(file, (*diskCopy).isReachable)
		for _, stored := range file.copies {
			hasOtherCopy := reachableCount > 1 || reachableCount == 1 && !stored.isReachable()
			// A copy that its peer denies returns only when the peer reveals it.
			if stored.isCounted || !isServing || !stored.disk.isOnline || stored.disk.hidesCopies || time.Since(stored.disk.lastSeen) < oracleInterval {
				stored.rejoinTime = 0
			} else if !hasOtherCopy {
				stored.rejoinTime = 0
				o.counts["ticks with a sole returning copy"]++
			} else if o.dependsOnUnconfirmedCopy(file) {
				stored.rejoinTime = 0
				o.counts["ticks with an unconfirmed copy"]++
			} else if stored.rejoinTime += oracleInterval; stored.rejoinTime >= reconcileTimeout {
				stored.isCounted = true
				o.counts["returning copies kept"]++
				o.logEvent("file %d: peer %d counts again", file.index, stored.disk.id)
			}
		}
		o.checkCopyLimit(file)
	}
}

// dependsOnUnconfirmedCopy reports whether file is over the limit only by copies that no leader can tell from empty slots, and
// each removal would otherwise leave fewer than three copies, or cost one of three churn groups.
func (o *oracle) dependsOnUnconfirmedCopy(file *content) bool {
	confirmed := slices.DeleteFunc(slices.Clone(file.copies), func(stored *diskCopy) bool {
		hasExpired := !stored.isCounted && !stored.disk.isOnline
		return hasExpired || !stored.disk.confirmsRemoval(stored.generationKey) && !o.isRecorded(stored)
	})
	countGroupsWithout := func(removed *diskCopy) int {
		groups := map[string]bool{}
		for _, stored := range confirmed {
			if stored != removed {
				groups[stored.disk.spec.Network] = true
			}
		}
		return min(len(groups), requiredGroupCount)
	}
	presentCount := countCopiesIf(file, func(stored *diskCopy) bool { return stored.isCounted || stored.disk.isOnline })
	return presentCount > o.copyLimit && len(confirmed) <= o.copyLimit && !slices.ContainsFunc(confirmed, func(stored *diskCopy) bool {
		return stored.disk.confirmsRemoval(stored.generationKey) && len(confirmed) > requiredGroupCount && countGroupsWithout(stored) == countGroupsWithout(nil)
	})
}

// countSyncedGroups counts the churn groups that have a generation, or lost it to a disk fault after uploadStart.
func (o *oracle) countSyncedGroups(key generationKey, uploadStart time.Time) int {
	groups, file := map[string]bool{}, o.owners[key]
	for _, stored := range slices.Concat(file.copies, file.lostCopies) {
		if stored.generationKey == key && (stored.lostAt.IsZero() || stored.lostAt.After(uploadStart)) {
			groups[stored.disk.spec.Network] = true
		}
	}
	return len(groups)
}

// checkAcknowledgement takes the result of countSyncedGroups from the time of the commit.
func (o *oracle) checkAcknowledgement(file *content, key generationKey, groupCount int) {
	if groupCount < requiredGroupCount {
		o.reportViolation(ruleAcknowledgement, file, "was acknowledged with copies in %d churn groups", groupCount)
	}
	if file.state == contentPresent {
		o.counts["uploads of known content"]++
	}
	file.state, file.location = contentPresent, key
}

// checkLookup checks the answer to a lookup, which is the zero key for an absent file.
func (o *oracle) checkLookup(file *content, key generationKey, holderIDs []uint64) {
	isFound := key != generationKey{}
	switch {
	case isFound && (file.state == contentAbsent || o.owners[key] != file):
		o.reportViolation(ruleExactRead, file, "is found at %x/%d, which is deleted or another file", key.volumeID, key.generation)
	case file.state != contentPresent:
	case key != file.location:
		o.reportViolation(ruleExactRead, file, "was acknowledged at %x, and its lookup returns %x", file.location, key)
	case slices.ContainsFunc(file.copies, func(stored *diskCopy) bool {
		return stored.isReachable() && stored.volumeID == key.volumeID && slices.Contains(holderIDs, stored.disk.id)
	}):
	case slices.ContainsFunc(file.copies, func(stored *diskCopy) bool { return stored.isReachable() && stored.generationKey == key }):
		o.reportViolation(ruleReadability, file, "has a reachable copy, but none on its listed holders %v", holderIDs)
	}
}

// forgetFencedReservations is called when the leader has had the time to confirm every request to an online peer.
func (o *oracle) forgetFencedReservations() {
	for _, file := range o.contents {
		maps.DeleteFunc(file.reservations, func(write reservation, _ bool) bool {
			return write.disk.confirmsRemoval(write.generationKey) && write.disk.getPack(write.volumeID).isFenced(write.placement, write.generation)
		})
	}
}

// listBlockingPeers returns the unexpired peers that may have a copy of file, and do not confirm its removal.
func (o *oracle) listBlockingPeers(file *content) map[uint64]bool {
	blockingPeers := map[uint64]bool{}
	addIfBlocking := func(peer *disk, key generationKey) {
		if !peer.confirmsRemoval(key) && peer.observedAbsence < departureTimeout+policyHour {
			blockingPeers[peer.id] = true
		}
	}
	for write := range file.reservations {
		addIfBlocking(write.disk, write.generationKey)
	}
	for _, stored := range file.copies {
		addIfBlocking(stored.disk, stored.generationKey)
	}
	return blockingPeers
}

// checkRefusal checks an upload that a quiet cluster refused. Only promises 1 and 4 justify that: fewer than three
// groups are online, or copies that cannot be removed leave no slots for three more.
func (o *oracle) checkRefusal(file *content, onlineGroupCount int, refusal error) {
	blockingPeers := o.listBlockingPeers(file)
	if onlineGroupCount >= requiredGroupCount && len(blockingPeers)+requiredGroupCount <= o.copyLimit {
		o.reportViolation(ruleRefusal, file, "was refused (%v) with %d groups online, and only peers %v may have a copy that cannot be removed",
			refusal, onlineGroupCount, slices.Sorted(maps.Keys(blockingPeers)))
	}
}

// checkConvergence requires that online peers have no dead generation, and floor copies of each file that has one.
func (o *oracle) checkConvergence(configuredFloor int, getFloor func(*content) int) {
	for _, file := range o.contents {
		floor := getFloor(file)
		isLive := func(stored *diskCopy) bool {
			return file.state == contentPresent && stored.generationKey == file.location
		}
		// Below floor, a dead generation in the live one's volume is a readable copy.
		liveCount := countCopiesIf(file, func(stored *diskCopy) bool { return isLive(stored) && stored.isReachable() })
		isBelowFloor := file.state == contentPresent && liveCount < configuredFloor
		if count := countCopiesIf(file, func(stored *diskCopy) bool {
			return stored.disk.isOnline && !isLive(stored) && (!isBelowFloor || stored.volumeID != file.location.volumeID)
		}); count > 0 {
			o.reportViolation(ruleConvergence, file, "has %d copies of dead generations on online peers", count)
		}
		// A blocking peer whose copy is reachable takes no slot away from the reachable copies.
		blockingPeers := o.listBlockingPeers(file)
		for _, stored := range file.copies {
			if stored.isReachable() {
				delete(blockingPeers, stored.disk.id)
			}
		}
		// A dead generation is a source for repair, and does not count toward floor.
		if countCopiesIf(file, (*diskCopy).isReachable) > 0 && liveCount < min(floor, o.copyLimit-len(blockingPeers)) {
			o.reportViolation(ruleConvergence, file, "has %d reachable copies of its live generation; the floor is %d", liveCount, floor)
		}
	}
}
