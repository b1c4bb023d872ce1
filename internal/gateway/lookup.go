package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// lookupHedgeDelay is the time after which a lookup asks one more replica.
	lookupHedgeDelay = 30 * time.Millisecond
	// A lookup waits confirmationTimeout for a current answer when it has an unconfirmed one, and lookupTimeout when
	// it has none. The outage values apply once the leader is known to be unreachable.
	confirmationTimeout       = 500 * time.Millisecond
	outageConfirmationTimeout = 60 * time.Millisecond
	lookupTimeout             = 2500 * time.Millisecond
	outageLookupTimeout       = 400 * time.Millisecond

	// A fetch refreshes an older location in the background. One with incomplete holders changes sooner.
	locationRefreshAge           = time.Minute
	incompleteLocationRefreshAge = 5 * time.Second
	// silentLocationRefreshInterval applies while no holder answers.
	silentLocationRefreshInterval = time.Second
)

// location says where a file is. Only its atomic fields change.
type location struct {
	fetch.File
	shard                     *shard
	deleteCount, cacheVersion uint64
	createdAt                 time.Time
	isHashed                  atomic.Bool
	// isStored is set once no tombstone restricts the file's cached bytes, or a holder has returned a segment.
	isStored atomic.Bool
	// refresh is the latest lookup for a successor.
	refresh atomic.Pointer[pendingLookup]
}

// resolution is the result of a lookup.
type resolution struct {
	file *location
	// isConfirmed means that the file existed after the read began, according to the catalog.
	isConfirmed bool
}

// lookupMode says how much a lookup may rely on earlier answers.
type lookupMode uint8

const (
	// lookupFast accepts any current answer, and during an outage the first holders that it finds.
	lookupFast lookupMode = iota
	// lookupFresh follows a failed fetch. It is linearizable, and during an outage takes a replica's answer, or else
	// asks every peer.
	lookupFresh
	// lookupPeers follows a failed fetch from a replica's answer, which may be stale. It only asks every peer.
	lookupPeers
)

type lookupKey struct {
	id   crypt.FileID
	mode lookupMode
}

type pendingLookup struct {
	startedAt time.Time
	done      chan struct{}
	result    resolution
	err       error
}

// resolveFile establishes that a file exists and where it is.
func (g *Gateway) resolveFile(ctx context.Context, sha256 [32]byte) (resolution, error) {
	id := g.cache.getFileID(&g.key, sha256)
	shard, err := g.getFileShard(ctx, id)
	if err != nil {
		return resolution{}, err
	}
	// The lease is checked first: it vouches for the cache's state from now on, not for an entry read earlier.
	if shard.hasLease() {
		if file := shard.getCachedLocation(id); file != nil && file.IsFromCatalog {
			return resolution{file: file, isConfirmed: true}, nil
		}
		if file := shard.lookUpInBatch(ctx, id); file != nil {
			return resolution{file: file, isConfirmed: true}, nil
		}
	}
	return shard.lookUpFile(ctx, lookupKey{id, lookupFast})
}

// lookUpFile coalesces lookups. One that began before the caller may predate an acknowledged upload or delete, so
// its "not found" is never accepted, and its confirmation only while it is still current.
func (s *shard) lookUpFile(ctx context.Context, key lookupKey) (resolution, error) {
	for isFirst := true; ; isFirst = false {
		pending, isNew := s.joinLookup(key)
		select {
		case <-pending.done:
		case <-ctx.Done():
			return resolution{}, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
		mayBeOutdated := isFirst && !isNew &&
			(errors.Is(pending.err, ErrNotFound) || (pending.result.isConfirmed && !s.isCurrent(pending.result.file)))
		if mayBeOutdated {
			continue
		}
		if pending.err == nil && !pending.result.isConfirmed && s.isDeleted(pending.result.file) {
			return resolution{}, fmt.Errorf("%w: the catalog did not answer, and the copies that were found are deleted", ErrUnavailable)
		}
		return pending.result, pending.err
	}
}

func (s *shard) joinLookup(key lookupKey) (pending *pendingLookup, isNew bool) {
	s.mutex.Lock()
	if pending = s.lookups[key]; pending != nil {
		s.mutex.Unlock()
		return pending, false
	}
	pending = &pendingLookup{startedAt: time.Now(), done: make(chan struct{})}
	s.lookups[key] = pending
	s.mutex.Unlock()
	s.gateway.startGoroutine(func() {
		pending.result, pending.err = s.runLookup(key)
		s.mutex.Lock()
		delete(s.lookups, key)
		s.mutex.Unlock()
		close(pending.done)
	})
	return pending, true
}

// refreshIfOld picks up new holders without delaying a read.
func (file *location) refreshIfOld(now time.Time) {
	maxAge := locationRefreshAge
	if file.RecordedCount < len(file.Holders) || file.DamagedHolders.Load() != 0 {
		maxAge = incompleteLocationRefreshAge
	}
	if now.Sub(file.createdAt) > maxAge {
		file.startRefresh(now, maxAge)
	}
}

// startRefresh returns the latest refresh, and starts one if that is older than interval.
func (file *location) startRefresh(now time.Time, interval time.Duration) *pendingLookup {
	pending := file.refresh.Load()
	if pending == nil || now.Sub(pending.startedAt) > interval {
		mode := lookupFast
		if !file.IsFromCatalog {
			mode = lookupPeers
		}
		pending, _ = file.shard.joinLookup(lookupKey{file.ID, mode})
		file.refresh.Store(pending)
	}
	return pending
}

// FindSuccessor implements fetch.File.Source. It does not wait.
func (file *location) FindSuccessor() *fetch.File {
	interval := silentLocationRefreshInterval
	if !file.IsFromCatalog {
		interval = searchRefreshInterval
	}
	pending := file.startRefresh(time.Now(), interval)
	select {
	case <-pending.done:
		if next := pending.result.file; pending.err == nil && hasNewHolders(next, file) && !file.shard.isDeleted(next) {
			return &next.File
		}
	default:
	}
	return nil
}

// runLookup asks the catalog, and falls back to an unconfirmed location and then to the peers.
func (s *shard) runLookup(key lookupKey) (resolution, error) {
	g := s.gateway
	g.metrics.lookups.Inc()
	if key.mode == lookupPeers {
		return s.resolveWithoutCatalog(key, nil)
	}
	query := catalogQuery{shard: s, id: key.id, cacheVersion: s.cacheVersion.Load()}
	if key.mode == lookupFast {
		query.unconfirmed = s.getCachedLocation(key.id)
	}
	file, err := query.run(key.mode)
	if err == nil {
		s.cacheLocation(file)
		return resolution{file: file, isConfirmed: true}, nil
	}
	if errors.Is(err, ErrNotFound) {
		g.dropFile(key.id)
		return resolution{}, err
	}
	g.metrics.unconfirmedLookups.Inc()
	resolved, fallbackErr := s.resolveWithoutCatalog(key, query.unconfirmed)
	if fallbackErr != nil {
		return resolution{}, fmt.Errorf("%w, and the catalog did not answer: %w", fallbackErr, err)
	}
	return resolved, nil
}

// resolveWithoutCatalog returns file or, if that is nil or may be deleted, the location that the peers report.
func (s *shard) resolveWithoutCatalog(key lookupKey, file *location) (resolution, error) {
	g := s.gateway
	// Deletes wait only for registered gateways.
	if !slices.Contains(g.cluster.GetDirectory().GetGatewayAddresses(), g.address) || g.isRemovalWitnessed != nil && g.isRemovalWitnessed() {
		return resolution{}, fmt.Errorf("%w: this gateway is not registered", ErrUnavailable)
	}
	select {
	case <-g.hasAskedForTombstones:
	case <-g.ctx.Done():
		return resolution{}, fmt.Errorf("%w: the gateway is closed", ErrUnavailable)
	}
	// A public read awaits no confirmation of the disk, but a running replica that lacks the file may have its tombstone.
	if g.readsBeforeConfirmation && file == nil && s.getTombstoneState() == tombstonesUnconfirmed {
		select {
		case <-s.hasAskedReplicas:
		case <-g.ctx.Done():
			return resolution{}, fmt.Errorf("%w: the gateway is closed", ErrUnavailable)
		}
	}
	if !s.hasLease() {
		g.tombstoneSources.copyMissedTombstones()
	}
	isFound, state := file != nil && !s.isDeleted(file), s.getTombstoneState()
	if state == tombstonesUnloaded {
		return resolution{}, fmt.Errorf("%w: this gateway has not loaded the tombstones of shard %d", ErrUnavailable, s.index)
	}
	if state == tombstonesLost {
		return resolution{}, fmt.Errorf("%w: the peers show that this gateway's disk lacks deletes", ErrUnavailable)
	}
	// A server's confirmation covers only the directory. A running replica that has the file substitutes for the peers' quorum,
	// and lookupPeers follows a lookup that was permitted.
	if state == tombstonesUnconfirmed && !g.readsBeforeConfirmation && !isFound && key.mode != lookupPeers {
		return resolution{}, fmt.Errorf("%w: the peers have not confirmed this gateway's tombstones of shard %d", ErrUnavailable, s.index)
	}
	if !isFound || s.mayPredateDelete(file) {
		file = g.searchPeers(s, key)
	}
	if file == nil {
		return resolution{}, fmt.Errorf("%w: no current copy was found", ErrUnavailable)
	}
	return resolution{file: s.cacheUnconfirmedLocation(key.mode, file)}, nil
}

// cacheUnconfirmedLocation returns the location to use. The cached result of a search replaces that of a fast lookup:
// the search may have ended during that lookup, and have followed the failure of the same location.
func (s *shard) cacheUnconfirmedLocation(mode lookupMode, file *location) *location {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cached := s.getCachedLocation(file.ID); mode == lookupFast && cached != nil && !cached.IsFromCatalog && !s.isDeleted(cached) {
		return cached
	}
	s.cacheLocationLocked(file)
	return file
}

// catalogQuery is one lookup's requests to a shard's leader and replicas.
type catalogQuery struct {
	shard        *shard
	id           crypt.FileID
	cacheVersion uint64
	// unconfirmed is the best location so far that may predate a delete.
	unconfirmed *location

	answers      chan lookupAnswer
	pendingCount int
	replicas     []link.Caller
	replicaCount int
}

type lookupAnswer struct {
	response                   *wire.LookupResponse
	err                        error
	isFromLeader, isLinearized bool
}

// run returns a current location, ErrNotFound, or the leader's failure.
func (q *catalogQuery) run(mode lookupMode) (*location, error) {
	s, startedAt := q.shard, time.Now()
	ctx, cancel := context.WithCancel(s.gateway.ctx)
	defer cancel()
	q.answers = make(chan lookupAnswer)
	isLinearized := mode == lookupFresh || !s.hasLease()
	q.sendRequest(ctx, s.getLeader(), lookupAnswer{isFromLeader: true, isLinearized: isLinearized})
	ticker := time.NewTicker(lookupHedgeDelay)
	defer ticker.Stop()

	failure := context.DeadlineExceeded
	for q.pendingCount > 0 && time.Since(startedAt) < q.getTimeout() {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
			q.askNextReplica(ctx)
		case answer := <-q.answers:
			q.pendingCount--
			file, err := q.parseAnswer(answer)
			switch {
			case errors.Is(err, ErrNotFound) && answer.isFromLeader:
				return nil, err
			case err != nil:
				if answer.isFromLeader {
					failure = err
				}
				q.askNextReplica(ctx)
			case answer.isLinearized || (mode == lookupFast && s.isCurrent(file)):
				return file, nil
			default:
				if q.isBetterFallback(file) {
					q.unconfirmed = file
				}
				if !isLinearized {
					isLinearized = true
					q.sendRequest(ctx, s.getLeader(), lookupAnswer{isFromLeader: true, isLinearized: true})
				}
			}
		}
	}
	return nil, &leaderError{method: wire.Lookup.Name, shard: s.index, cause: failure}
}

// isBetterFallback reports whether a replica's answer replaces q.unconfirmed. A location that peers reported stays,
// because the search may have followed the failure of this same answer.
func (q *catalogQuery) isBetterFallback(file *location) bool {
	best := q.unconfirmed
	return best == nil || q.shard.isDeleted(best) || (best.IsFromCatalog && file.deleteCount >= best.deleteCount)
}

func (q *catalogQuery) getTimeout() time.Duration {
	isOutage := q.shard.isLeaderUnreachable.Load()
	hasFallback := q.unconfirmed != nil && !q.shard.isDeleted(q.unconfirmed)
	switch {
	case hasFallback && isOutage:
		return outageConfirmationTimeout
	case hasFallback:
		return confirmationTimeout
	case isOutage:
		return outageLookupTimeout
	}
	return lookupTimeout
}

// sendRequest delivers answer, completed with the call's result, to q.answers.
func (q *catalogQuery) sendRequest(ctx context.Context, caller link.Caller, answer lookupAnswer) {
	q.pendingCount++
	request := &wire.LookupRequest{Shard: q.shard.index, FileId: q.id[:], Linearizable: answer.isLinearized}
	q.shard.gateway.startGoroutine(func() {
		answer.response, answer.err = wire.Lookup.Call(ctx, caller, request)
		select {
		case q.answers <- answer:
		case <-ctx.Done():
		}
	})
}

// askNextReplica asks the presumed leader last: without a quorum it still reports the files that it has.
func (q *catalogQuery) askNextReplica(ctx context.Context) {
	g := q.shard.gateway
	if q.replicas == nil {
		q.replicas = g.cluster.ListReplicas(wire.GetShardGroup(q.shard.index))
	}
	if q.replicaCount < len(q.replicas) {
		q.replicaCount++
		g.metrics.lookupHedges.Inc()
		q.sendRequest(ctx, q.replicas[q.replicaCount%len(q.replicas)], lookupAnswer{})
	}
}

func (q *catalogQuery) parseAnswer(answer lookupAnswer) (*location, error) {
	if answer.err != nil {
		return nil, answer.err
	}
	found := answer.response.GetLocation()
	return q.shard.newLocation(q.id, &found, q.cacheVersion, time.Now())
}

// newLocation takes the shard's cacheVersion from before the request. It retains found.Holders.
func (s *shard) newLocation(id crypt.FileID, found *wire.Location, cacheVersion uint64, now time.Time) (*location, error) {
	if !found.IsFound() {
		return nil, ErrNotFound
	}
	size, err := crypt.ComputePlainSize(found.SealedSize)
	if err != nil {
		return nil, err
	}
	file := &location{
		File: fetch.File{
			ID: id, Size: size, VolumeID: found.VolumeID, Generation: found.Generation, IsFromCatalog: true,
			Holders: found.Holders, RecordedCount: found.RecordedCount, StableHolders: found.StableHolders,
		},
		shard: s, deleteCount: found.DeleteCount, cacheVersion: cacheVersion, createdAt: now,
	}
	file.Source = file
	return file, nil
}
