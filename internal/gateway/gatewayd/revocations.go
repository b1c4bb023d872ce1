package gatewayd

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Every peer keeps an authenticated record of the revocations, which outlasts all servers' disks. A peer can withhold it
// or show an old one, but cannot invent a revocation. A gateway merges each peer's record and its own directory, both ways.
const (
	exchangeTimeout       = 2 * time.Second
	exchangeRetryInterval = 2 * time.Second
	maxExchanges          = 64
	maxExchangeAttempts   = 4
	// Rounds are startupRoundInterval apart for startupPeriod.
	roundInterval        = time.Second
	startupRoundInterval = 50 * time.Millisecond
	startupPeriod        = 10 * time.Second
	// tombstoneWitnessCount peers get each round's last tombstone. The others get it when they connect.
	tombstoneWitnessCount = 16
	recordMACBytes        = 16
)

// revocationPeers is the part of hub.Hub that the exchange uses.
type revocationPeers interface {
	ListOnlinePeers() []uint64
	GetPeer(peerID uint64) (presence.State, *wire.PeerPresence)
	IsLocal(peerID uint64) bool
	Route(peerID uint64) link.Caller
	SetWitnessBootID(peerID, bootID uint64)
}

// revocationExchange keeps the peers' records current, and collects what they show.
type revocationExchange struct {
	key     crypt.Key
	address string
	peers   revocationPeers
	// getOwnRecord returns what this gateway contributes, or nil before its first directory.
	getOwnRecord     func() *wire.RevocationRecord
	adoptRevocations func(*wire.Directory)
	hasAllLeases     func() bool
	// pollTime is when followLeases last selected peers. Only run uses it.
	pollTime time.Time
	// recentBootIDs has the peers' processes that kept a record, and were online, when the gateway's disk was last known to be current.
	recentBootIDs map[uint64]uint64
	// flushes receives channels, which are closed after the next round.
	flushes chan chan struct{}

	mutex    sync.Mutex
	offers   map[uint64]recordOffer
	answered map[uint64]bool
	evidence peerEvidence
}

// recordOffer is the last exchange with a peer.
type recordOffer struct {
	bootID, connectionID uint64
	record               *wire.RevocationRecord
	// retryTime is zero unless it failed.
	retryTime time.Time
}

// peerEvidence is what the peers have shown since the gateway's start.
type peerEvidence struct {
	// answerCount peers have answered, of which recordCount are of a release that keeps a record.
	answerCount, recordCount int
	firstRecordTime          time.Time
	// recentCount is the size of recentBootIDs, and recentRecordCount of those processes have answered.
	recentCount, recentRecordCount int
	// recentDowngradeCount of the recent peers have answered from a release that keeps no record.
	recentDowngradeCount int
	// latest is the latest record's directory, or nil.
	latest *wire.Directory
	// refuted is what latest was when the gateway last had every lease. The coordinators' directory replaces that record, which may be of a lost history.
	refuted *wire.Directory
	// lastTombstone is this gateway's latest, or nil.
	lastTombstone *wire.TimedTombstone
	// tombstoneTimesMs has each shard's latest time of this gateway. It is replaced, never modified.
	tombstoneTimesMs []int64
}

func computeRecordMAC(key crypt.Key, encoded []byte) []byte {
	mac := key.Derive("revocation record v1", encoded)
	return mac[:recordMACBytes]
}

func sealRecord(key crypt.Key, record *wire.RevocationRecord) ([]byte, error) {
	encoded, err := proto.Marshal(record)
	return append(computeRecordMAC(key, encoded), encoded...), err
}

// openRecord returns a record without content unless a gateway made sealed.
func openRecord(key crypt.Key, sealed []byte) *wire.RevocationRecord {
	mac, encoded := sealed[:min(len(sealed), recordMACBytes)], sealed[min(len(sealed), recordMACBytes):]
	record := &wire.RevocationRecord{}
	if !hmac.Equal(mac, computeRecordMAC(key, encoded)) || proto.Unmarshal(encoded, record) != nil || record.Directory == nil {
		return &wire.RevocationRecord{Directory: extractRevocations(nil)}
	}
	return record
}

// extractRevocations returns the part of a directory, which may be nil, that peers keep.
func extractRevocations(directory *wire.Directory) *wire.Directory {
	return (&wire.Directory{
		CatalogVersion: wire.CatalogVersion3, EpochTimeMs: directory.GetEpochTimeMs(), Version: directory.GetVersion(), GatewayAddresses: directory.GetGatewayAddresses(),
	}).MergeRevocations(directory)
}

func isLater(directory, other *wire.Directory) bool {
	return cmp.Or(cmp.Compare(directory.GetEpochTimeMs(), other.GetEpochTimeMs()), cmp.Compare(directory.GetVersion(), other.GetVersion())) > 0
}

func deleteReadmitted(revokedIDs []uint64, counts, otherCounts map[uint64]uint32) []uint64 {
	return slices.DeleteFunc(revokedIDs, func(id uint64) bool { return otherCounts[id] > counts[id] })
}

// mergeRecords returns stored with what own adds.
func mergeRecords(stored, own *wire.RevocationRecord) *wire.RevocationRecord {
	directory := proto.CloneOf(stored.Directory)
	directory.RevokedPeerIds = deleteReadmitted(directory.RevokedPeerIds, directory.PeerReadmissionCounts, own.Directory.PeerReadmissionCounts)
	directory.RevokedInvitationIds = deleteReadmitted(directory.RevokedInvitationIds, directory.InvitationReadmissionCounts, own.Directory.InvitationReadmissionCounts)
	if isLater(own.Directory, directory) && (own.Directory.EpochTimeMs != directory.EpochTimeMs || !slices.Equal(own.Directory.GatewayAddresses, directory.GatewayAddresses)) {
		directory.EpochTimeMs, directory.Version, directory.GatewayAddresses = own.Directory.EpochTimeMs, own.Directory.Version, own.Directory.GatewayAddresses
	}
	merged := &wire.RevocationRecord{Directory: directory.MergeRevocations(own.Directory), LastTombstones: map[string]*wire.TimedTombstone{}}
	maps.Copy(merged.LastTombstones, stored.LastTombstones)
	for address, last := range own.LastTombstones {
		if !proto.Equal(last.Tombstone, stored.LastTombstones[address].GetTombstone()) {
			merged.LastTombstones[address] = last
		}
	}
	merged.TombstoneTimes = map[string]*wire.TombstoneTimes{}
	maps.Copy(merged.TombstoneTimes, stored.TombstoneTimes)
	for address, times := range own.TombstoneTimes {
		merged.TombstoneTimes[address] = &wire.TombstoneTimes{TimesMs: mergeTimes(stored.TombstoneTimes[address].GetTimesMs(), times.TimesMs)}
	}
	// The times of many gateways and shards must not make the peer refuse the revocations.
	if proto.Size(merged)+recordMACBytes > wire.MaxSealedRevocationsBytes {
		merged.TombstoneTimes = nil
	}
	return merged
}

// mergeTimes returns a new slice with the later time of each index.
func mergeTimes(timesMs, otherTimesMs []int64) []int64 {
	merged := make([]int64, max(len(timesMs), len(otherTimesMs)))
	copy(merged, timesMs)
	for index, timeMs := range otherTimesMs {
		merged[index] = max(merged[index], timeMs)
	}
	return merged
}

// setRecentPeers precedes run.
func (e *revocationExchange) setRecentPeers(bootIDs map[uint64]uint64) {
	e.recentBootIDs, e.evidence.recentCount = bootIDs, len(bootIDs)
}

func (e *revocationExchange) getEvidence() peerEvidence {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.evidence
}

// run returns when ctx ends.
func (e *revocationExchange) run(ctx context.Context) {
	for startTime := time.Now(); ; {
		interval := syncutil.GetTimeToTick(roundInterval)
		if time.Since(startTime) < startupPeriod {
			interval = startupRoundInterval
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
			e.runRound(ctx)
		case done := <-e.flushes:
			e.runRound(ctx)
			close(done)
		}
	}
}

func (e *revocationExchange) flushRevocations(ctx context.Context, _ *wire.Empty) (*wire.Empty, error) {
	done := make(chan struct{})
	select {
	case e.flushes <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
	return &wire.Empty{}, ctx.Err()
}

func (e *revocationExchange) runRound(ctx context.Context) {
	own := e.getOwnRecord()
	if own == nil {
		return
	}
	e.followLeases()
	var calls errgroup.Group
	calls.SetLimit(maxExchanges)
	// Most peers share an earlier record, so each is compared once.
	hasSameRevocations := map[*wire.RevocationRecord]bool{}
	selectedCount := 0
	for rank, peerID := range e.peers.ListOnlinePeers() {
		e.mutex.Lock()
		offer, hasOffer := e.offers[peerID]
		isAwaited := e.recentBootIDs[peerID] != 0 && !e.answered[peerID]
		e.mutex.Unlock()
		// A gateway may have no link of its own.
		if rank >= sufficientPeerCount && !e.peers.IsLocal(peerID) && !isAwaited {
			continue
		}
		selectedCount++
		isWitness := selectedCount <= tombstoneWitnessCount
		_, report := e.peers.GetPeer(peerID)
		if _, isKnown := hasSameRevocations[offer.record]; !isKnown {
			hasSameRevocations[offer.record] = proto.Equal(offer.record.GetDirectory(), own.Directory)
		}
		next := recordOffer{bootID: report.GetBootId(), connectionID: report.GetConnectionId(), record: own}
		isCurrent := hasSameRevocations[offer.record] && (!isWitness || proto.Equal(offer.record.LastTombstones[e.address], own.LastTombstones[e.address]) &&
			proto.Equal(offer.record.TombstoneTimes[e.address], own.TombstoneTimes[e.address]))
		if hasOffer && offer.bootID == next.bootID && offer.connectionID == next.connectionID && (isCurrent || time.Now().Before(offer.retryTime)) {
			continue
		}
		calls.Go(func() error {
			if err := e.exchangeRecord(ctx, peerID, next.bootID, own); err != nil {
				next.record, next.retryTime = nil, time.Now().Add(exchangeRetryInterval)
			}
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.offers[peerID] = next
			return nil
		})
	}
	_ = calls.Wait() // The calls return no error.
}

// followLeases makes a gateway that lacks a lease read a few peers' records again. It may be cut off from the servers, and
// learn only from the peers that it was removed, or that a credential was revoked.
func (e *revocationExchange) followLeases() {
	if latest := e.getEvidence().latest; e.hasAllLeases() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.evidence.refuted = latest
		return
	}
	if time.Since(e.pollTime) < roundInterval/2 {
		return
	}
	e.pollTime = time.Now()
	peerIDs := slices.DeleteFunc(e.peers.ListOnlinePeers(), func(peerID uint64) bool { return !e.peers.IsLocal(peerID) })
	rand.Shuffle(len(peerIDs), func(i, j int) { peerIDs[i], peerIDs[j] = peerIDs[j], peerIDs[i] })
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, peerID := range peerIDs[:min(len(peerIDs), sufficientPeerCount)] {
		if time.Now().After(e.offers[peerID].retryTime) {
			delete(e.offers, peerID)
		}
	}
}

func (e *revocationExchange) exchangeRecord(ctx context.Context, peerID, bootID uint64, own *wire.RevocationRecord) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	request := &wire.ExchangeRevocationsRequest{}
	for range maxExchangeAttempts {
		response, err := wire.ExchangeRevocations.Call(ctx, e.peers.Route(peerID), request)
		if link.GetCode(err) == link.CodeInvalid { // A peer of an earlier release has no such method.
			e.peers.SetWitnessBootID(peerID, 0)
			e.countAnswer(peerID, bootID, nil)
			return nil
		}
		if err != nil || len(request.Sealed) > 0 && bytes.Equal(response.Sealed, request.Sealed) {
			return err
		}
		stored := openRecord(e.key, response.Sealed)
		e.adoptRevocations(stored.Directory)
		e.peers.SetWitnessBootID(peerID, bootID)
		e.countAnswer(peerID, bootID, stored)
		merged, digest := mergeRecords(stored, own), sha256.Sum256(response.Sealed)
		if proto.Equal(merged, stored) {
			return nil
		}
		request.ExpectedSha256 = digest[:]
		if request.Sealed, err = sealRecord(e.key, merged); err != nil {
			return err
		}
	}
	return errors.New("other gateways keep replacing the peer's record")
}

// countAnswer follows the adoption of a record's revocations. stored is nil for a peer of an earlier release.
func (e *revocationExchange) countAnswer(peerID, bootID uint64, stored *wire.RevocationRecord) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	evidence := &e.evidence
	if !e.answered[peerID] {
		e.answered[peerID] = true
		if evidence.answerCount++; stored != nil {
			if evidence.recordCount++; evidence.recordCount == 1 {
				evidence.firstRecordTime = time.Now()
			}
		}
		// A peer that has restarted since may have been off during a delete or a revocation.
		if stored != nil && bootID != 0 && e.recentBootIDs[peerID] == bootID {
			evidence.recentRecordCount++
		} else if stored == nil && e.recentBootIDs[peerID] != 0 {
			evidence.recentDowngradeCount++
		}
	}
	if isLater(stored.GetDirectory(), evidence.latest) {
		evidence.latest = stored.Directory
	}
	if last := stored.GetLastTombstones()[e.address]; last.GetTimeMs() > evidence.lastTombstone.GetTimeMs() {
		evidence.lastTombstone = last
	}
	evidence.tombstoneTimesMs = mergeTimes(evidence.tombstoneTimesMs, stored.GetTombstoneTimes()[e.address].GetTimesMs())
}
