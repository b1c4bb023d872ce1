package locate

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	maxQueuedSearches = 4096
	maxLocateBatch    = 512
	maxLocateRounds   = 64
	maxLocateCalls    = 512
	locateCallTimeout = time.Second
	searchTimeout     = 5 * time.Second
	// slowLocateCallTimeout applies to the search that follows one in which a peer did not answer. It is below searchTimeout.
	slowLocateCallTimeout = 4500 * time.Millisecond
	// While a check of claims is running, those that arrived since get their own after claimHedgeDelay.
	claimHedgeDelay = 100 * time.Millisecond
	// A slow fetch from the holders that a search found repeats the search every searchRefreshInterval.
	searchRefreshInterval = 5 * time.Second
	// The checks of claims end when a fetch gives up, or after claimCheckTimeout.
	claimCheckTimeout = time.Minute
	// maxClaims bounds the peers that are heard about one file.
	maxClaims = 128
	// All of a gateway's searches make maxSearchCallRate calls a second after a burst, which takes about a third of a processor.
	// At a higher rate, the searches that follow a lapse of the leases can keep the gateways too busy to renew them.
	maxSearchCallRate, maxSearchCallBurst = 2000, 10_000
	// See speculativeSearch and admitSpeculativeSearch.
	speculativeCallInterval = 200 * time.Microsecond
	minSpeculativeInterval  = time.Second
)

// searchTerms limit a locator's rounds. Each starts peerInterval for each peer after the last, within the other two intervals.
type searchTerms struct {
	callTimeout, peerInterval, minInterval, maxInterval time.Duration
	// arrivalTimeout ends the wait for claims.
	arrivalTimeout time.Duration
	// isShared makes peerInterval apply to all gateways together.
	isShared bool
	// asksEveryPeer lets a search outlast arrivalTimeout, until its round has ended, while it has no holder for a read that still waits.
	asksEveryPeer bool
	listPeers     func(Peers) []uint64
}

var (
	fastSearch = searchTerms{locateCallTimeout, 50 * time.Microsecond, 25 * time.Millisecond, time.Minute, searchTimeout, false, true, Peers.ListOnlinePeers}
	// Longer rounds start less often, so that no more of them overlap.
	slowSearch = searchTerms{slowLocateCallTimeout, 225 * time.Microsecond, 112500 * time.Microsecond, time.Minute, searchTimeout, false, true, Peers.ListOnlinePeers}
	// pacedSearch is for files that the location index lacks. Nearly all of those do not exist, and any client can ask for them.
	pacedSearch = searchTerms{slowLocateCallTimeout, 2 * time.Millisecond, slowSearch.minInterval, 4 * time.Second, 2 * searchTimeout, false, false, Peers.ListOnlinePeers}
	// speculativeSearch is for copies that a current catalog does not list. It nearly always finds none, and every failed read asks for it.
	speculativeSearch = searchTerms{locateCallTimeout, speculativeCallInterval, fastSearch.minInterval, time.Minute, searchTimeout, true, false, Peers.ListOnlinePeers}
	// arrivalSearch completes a speculativeSearch that cannot ask every peer. The catalog lacks such copies only just after their peer's return.
	arrivalSearch = searchTerms{locateCallTimeout, speculativeCallInterval, slowSearch.minInterval, minSpeculativeInterval, searchTimeout, true, false, Peers.ListLatestArrivals}
)

// locator finds files by asking every online peer, for use when the catalog gives no current answer.
type locator struct {
	resolver *Resolver
	searches chan *search
	searchTerms
	// peerCount is that of the last round, and speculativeSearchTime when admitSpeculativeSearch last returned true.
	peerCount             atomic.Int64
	speculativeSearchTime atomic.Pointer[time.Time]
}

// search receives the claims about one file. The round closes claims when every peer has answered or timed out.
type search struct {
	id     crypt.FileID
	claims chan claim
	// deadline is when the search stops receiving claims, unless isExtended returns true. That may be nil.
	deadline   time.Time
	isExtended func() bool
	// hasTimeout is set, before claims is closed, if a peer did not answer in time.
	hasTimeout *atomic.Bool
}

func (s *search) isReceiving() bool {
	return time.Now().Before(s.deadline) || s.isExtended != nil && s.isExtended()
}

// claim is a peer's unverified statement that it has a file.
type claim struct {
	peerID, volumeID, generation uint64
	size                         int64
	isPending                    bool
}

// startLocator returns a locator that runs until the Resolver closes.
func startLocator(r *Resolver, terms searchTerms) *locator {
	l := &locator{resolver: r, searches: make(chan *search, maxQueuedSearches), searchTerms: terms}
	r.config.StartGoroutine(l.runRounds)
	return l
}

// searchPeers returns a location whose size a chunk has authenticated, or nil. A silent peer delays a search that finds
// the file by at most locateCallTimeout. Only a failed search waits longer, because that peer may be a slow holder.
func (r *Resolver) searchPeers(shard *shard, key lookupKey) *Location {
	var hasTimeout atomic.Bool
	var file *Location
	if key.mode == lookupPeers && shard.hasLease() {
		file = r.searchUnlistedCopies(shard, key, &hasTimeout)
	} else {
		file = r.locator.locateFile(shard, key, &hasTimeout)
	}
	// With a lease, the failed fetch has already waited for the current holders.
	if file != nil || !hasTimeout.Load() || key.mode == lookupPeers && shard.hasLease() {
		return file
	}
	if file = r.slowLocator.locateFile(shard, lookupKey{key.id, lookupFast}, &hasTimeout); file != nil {
		return file
	}
	// Later reads share this search, so it must find a holder that connected during the wait.
	return r.locator.locateFile(shard, key, &hasTimeout)
}

// searchUnlistedCopies is searchPeers while the catalog is current.
func (r *Resolver) searchUnlistedCopies(shard *shard, key lookupKey, hasTimeout *atomic.Bool) (file *Location) {
	l := r.speculativeLocator
	if l.admitSpeculativeSearch() {
		file = l.locateFile(shard, key, hasTimeout)
	}
	if file == nil && l.computeRoundInterval(l.peerCount.Load()) > minSpeculativeInterval {
		file = r.arrivalLocator.locateFile(shard, key, hasTimeout)
	}
	return file
}

// computeRoundInterval returns the time that a round for peerCount peers takes from the locator's rate of calls.
func (l *locator) computeRoundInterval(peerCount int64) time.Duration {
	if l.isShared {
		peerCount *= int64(len(l.resolver.config.Cluster.GetDirectory().GetGatewayAddresses()))
	}
	return time.Duration(peerCount) * l.peerInterval
}

// admitSpeculativeSearch refuses a search that could wait longer than minSpeculativeInterval for its round.
func (l *locator) admitSpeculativeSearch() bool {
	interval := l.computeRoundInterval(l.peerCount.Load())
	last := l.speculativeSearchTime.Load()
	if interval <= minSpeculativeInterval {
		l.speculativeSearchTime.Store(new(time.Now()))
		return true
	}
	return (last == nil || time.Since(*last) >= interval) && l.speculativeSearchTime.CompareAndSwap(last, new(time.Now()))
}

// startSearch returns the claims of the next round, or nil if too many searches are queued.
func (l *locator) startSearch(id crypt.FileID, hasTimeout *atomic.Bool, isExtended func() bool) <-chan claim {
	pending := &search{id: id, claims: make(chan claim, maxClaims), deadline: time.Now().Add(l.arrivalTimeout), isExtended: isExtended, hasTimeout: hasTimeout}
	select {
	case l.searches <- pending:
		return pending.claims
	default:
		return nil
	}
}

// locateFile is one search of searchPeers. It sets hasTimeout if a peer did not answer in time.
func (l *locator) locateFile(shard *shard, key lookupKey, hasTimeout *atomic.Bool) *Location {
	ctx, cancel := context.WithTimeout(l.resolver.ctx, claimCheckTimeout)
	defer cancel()
	cacheVersion := shard.cacheVersion.Load()
	var isVerified atomic.Bool
	isExtended := func() bool {
		return l.asksEveryPeer && ctx.Err() == nil && !isVerified.Load() && shard.hasWaitingRead(key.id)
	}
	arrivals := l.startSearch(key.id, hasTimeout, isExtended)
	if arrivals == nil {
		return nil
	}

	var claims []claim
	var verified *Location
	// Checks run beside each other, so that no slow claimant holds up another's claim.
	results, hedges := make(chan *Location, maxClaims), time.NewTicker(claimHedgeDelay)
	defer hedges.Stop()
	arrivalTimer := time.NewTimer(l.arrivalTimeout)
	defer arrivalTimer.Stop()
	checkedCount, runningCount, isHedgeDue := 0, 0, false
	for ctx.Err() == nil && (verified == nil || arrivals != nil && (key.mode != lookupFast || len(arrivals) > 0)) {
		// Take every claim that has arrived before checking any, so that one fetch can hedge across them.
		if unchecked := claims[checkedCount:]; verified == nil && len(arrivals) == 0 && len(unchecked) > 0 && (runningCount == 0 || isHedgeDue) {
			checkedCount, runningCount, isHedgeDue = len(claims), runningCount+1, false
			hedges.Reset(claimHedgeDelay)
			l.resolver.config.StartGoroutine(func() {
				select {
				case results <- l.verifyClaims(ctx, shard, key.id, unchecked):
				case <-ctx.Done():
				}
			})
		}
		if arrivals == nil && runningCount == 0 {
			break
		}
		select {
		case next, ok := <-arrivals:
			if !ok {
				arrivals = nil
			} else if next.isPending && key.mode != lookupPeers {
				continue // Its upload may never be committed. In lookupPeers, the file is known to exist.
			} else if len(claims) < maxClaims && !slices.Contains(claims, next) && !shard.tombstones.covers(key.id, next.volumeID, next.generation) {
				claims = append(claims, next)
			}
		case result := <-results:
			verified, runningCount = cmp.Or(verified, result), runningCount-1
			isVerified.Store(verified != nil)
		case <-arrivalTimer.C:
			if arrivals != nil && isExtended() {
				arrivalTimer.Reset(l.callTimeout)
				continue
			}
			// Later reads share this search, so it must find a holder that connects during a slow check.
			if arrivals = nil; verified == nil && runningCount > 0 {
				arrivals = l.startSearch(key.id, hasTimeout, isExtended)
				arrivalTimer.Reset(l.arrivalTimeout)
			}
		case <-hedges.C:
			isHedgeDue = true
		case <-ctx.Done():
		}
	}
	if verified == nil {
		return nil
	}
	file := buildClaimedLocation(shard, key.id, claims, claim{volumeID: verified.VolumeID, size: verified.Size})
	file.cacheVersion, file.Source = cacheVersion, file
	return file
}

// buildClaimedLocation lists the peers that agree with model about the file's volume and size.
func buildClaimedLocation(shard *shard, id crypt.FileID, claims []claim, model claim) *Location {
	file := &Location{File: fetch.File{ID: id, Size: model.size, VolumeID: model.volumeID}, shard: shard, createdAt: time.Now(), loadCount: shard.loadCount.Load()}
	for _, other := range claims {
		if other.volumeID == model.volumeID && other.size == model.size {
			file.Holders, file.Generation = append(file.Holders, other.peerID), max(file.Generation, other.generation)
		}
	}
	file.RecordedCount = len(file.Holders)
	return file
}

// verifyClaims reads the last chunk for each distinct claim. A chunk is bound to the file's size, so it opens only
// under the true one.
func (l *locator) verifyClaims(ctx context.Context, shard *shard, id crypt.FileID, claims []claim) *Location {
	for index, model := range claims {
		if slices.ContainsFunc(claims[:index], func(c claim) bool { return c.volumeID == model.volumeID && c.size == model.size }) {
			continue
		}
		file := buildClaimedLocation(shard, id, claims, model)
		last := crypt.CoverBytes(max(file.Size-1, 0), 1)
		if l.resolver.config.Fetch(ctx, fetch.Range{
			Terms: fetch.Terms{Deadline: time.Now().Add(locateCallTimeout), IsContinuation: true}, File: &file.File, Chunks: last,
			Cipher: l.resolver.config.Key.NewFileCipher(id, file.Size), Sink: make(discardingSink, last.GetPlainLength(file.Size)),
		}) == nil {
			return file
		}
	}
	return nil
}

// discardingSink is the buffer of a fetch of one chunk.
type discardingSink []byte

func (s discardingSink) GetBuffer(int64) []byte { return s }
func (discardingSink) FinishChunk(int64)        {}

// runRounds starts one round for each batch of searches. A round waits for its last answers beside the next, so that silent
// peers delay that little.
func (l *locator) runRounds() {
	r := l.resolver
	var rounds errgroup.Group
	rounds.SetLimit(maxLocateRounds)
	defer rounds.Wait() //nolint:errcheck // Rounds return no error.
	for {
		batch := map[crypt.FileID][]*search{}
		for len(batch) == 0 || len(batch) < maxLocateBatch && len(l.searches) > 0 {
			select {
			case next := <-l.searches:
				if next.isReceiving() {
					batch[next.id] = append(batch[next.id], next)
				}
			case <-r.ctx.Done():
				return
			}
		}
		peerIDs := slices.Clone(l.listPeers(r.config.Peers))
		l.peerCount.Store(int64(len(peerIDs)))
		rand.Shuffle(len(peerIDs), func(i, j int) { peerIDs[i], peerIDs[j] = peerIDs[j], peerIDs[i] })
		isSent := make(chan struct{})
		rounds.Go(func() error {
			l.runRound(batch, peerIDs, isSent)
			return nil
		})
		l.waitForNextRound(int64(len(peerIDs)))
		<-isSent
	}
}

// waitForNextRound keeps the interval of pacedSearch during an overload. Slow lookups and fetches start searches, whose
// calls would take up to a processor, and make further ones slow.
func (l *locator) waitForNextRound(peerCount int64) {
	r, interval := l.resolver, min(max(l.computeRoundInterval(peerCount), l.minInterval), l.maxInterval)
	if syncutil.Sleep(r.ctx, interval) && r.config.IsOverloaded != nil && r.config.IsOverloaded() {
		syncutil.Sleep(r.ctx, max(min(time.Duration(peerCount)*pacedSearch.peerInterval, pacedSearch.maxInterval)-interval, 0))
	}
}

// runRound starts no call once no search receives its claims. It closes isSent once it has started the last.
func (l *locator) runRound(batch map[crypt.FileID][]*search, peerIDs []uint64, isSent chan<- struct{}) {
	l.resolver.config.Metrics.SearchRounds.Inc()
	request := &wire.LocateRequest{}
	var receiving []*search
	for id, searches := range batch {
		request.FileIds, receiving = append(request.FileIds, id[:]), append(receiving, searches...)
	}
	var calls errgroup.Group
	var hasTimeout atomic.Bool
	calls.SetLimit(maxLocateCalls)
	for _, peerID := range peerIDs {
		if l.resolver.searchCalls.Wait(l.resolver.ctx) != nil {
			break
		}
		for len(receiving) > 0 && !receiving[0].isReceiving() {
			receiving = receiving[1:]
		}
		if len(receiving) == 0 {
			break
		}
		l.resolver.config.Metrics.SearchCalls.Inc()
		calls.Go(func() error {
			if !l.askPeer(peerID, request, batch) {
				hasTimeout.Store(true)
			}
			return nil
		})
	}
	close(isSent)
	_ = calls.Wait() // The calls return no error.
	for _, searches := range batch {
		for _, pending := range searches {
			if hasTimeout.Load() {
				pending.hasTimeout.Store(true)
			}
			close(pending.claims)
		}
	}
}

// askPeer reports whether the call ended before its timeout.
func (l *locator) askPeer(peerID uint64, request *wire.LocateRequest, batch map[crypt.FileID][]*search) bool {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(l.resolver.ctx, l.callTimeout)
	defer cancel()
	answer, err := wire.Locate.Call(ctx, l.resolver.config.Peers.Route(peerID), request)
	if err != nil {
		// A relay or the peer may report the deadline just before ctx does.
		return time.Since(startedAt) < l.callTimeout/2
	}
	isClaimed := map[crypt.FileID]bool{}
	for _, located := range answer.Files {
		id, idErr := crypt.ParseFileID(located.GetFile().GetFileId())
		size, sizeErr := crypt.ComputePlainSize(located.GetFile().GetSealedSize())
		// A peer has one claim for each file, which a deleted copy in another volume must not use up.
		if idErr != nil || sizeErr != nil || isClaimed[id] || l.resolver.getShard(id).tombstones.covers(id, located.VolumeId, located.GetFile().GetGeneration()) {
			continue
		}
		isClaimed[id] = true
		for _, pending := range batch[id] {
			select {
			case pending.claims <- claim{peerID: peerID, volumeID: located.VolumeId, generation: located.GetFile().GetGeneration(), size: size, isPending: located.IsPending}:
			default:
			}
		}
	}
	return true
}
