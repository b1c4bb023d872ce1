package locate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// it has none. outageLookupTimeout applies once the leader is known to be unreachable.
	confirmationTimeout = 500 * time.Millisecond
	lookupTimeout       = 2500 * time.Millisecond
	outageLookupTimeout = 400 * time.Millisecond
)

var errOutage = errors.New("the shard's leader is unreachable")

// resolution is the result of a lookup.
type resolution struct {
	file *Location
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

// lookUpFile coalesces lookups. One that began before the caller may predate an acknowledged upload or delete, so
// its "not found" is never accepted, and its confirmation only while it is still current.
func (s *shard) lookUpFile(ctx context.Context, key lookupKey) (*Location, error) {
	s.addWaitingReads(key.id, 1)
	defer s.addWaitingReads(key.id, -1)
	for isFirst := true; ; isFirst = false {
		pending, isNew := s.joinLookup(key)
		select {
		case <-pending.done:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
		if isFirst && !isNew && s.mayBeOutdated(pending) {
			continue
		}
		if pending.err == nil && !pending.result.isConfirmed && s.isDeleted(pending.result.file) {
			return nil, fmt.Errorf("%w: %w, and the copies that were found are deleted", ErrUnavailable, ErrNoCatalogAnswer)
		}
		return pending.result.file, pending.err
	}
}

func (s *shard) addWaitingReads(id crypt.FileID, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waitingReadCounts[id] += count; s.waitingReadCounts[id] == 0 {
		delete(s.waitingReadCounts, id)
	}
}

func (s *shard) hasWaitingRead(id crypt.FileID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.waitingReadCounts[id] > 0
}

// mayBeOutdated reports whether a finished lookup may have missed a change that no tombstone shows.
func (s *shard) mayBeOutdated(finished *pendingLookup) bool {
	switch result := finished.result; {
	case finished.err != nil:
		return errors.Is(finished.err, ErrNotFound)
	case result.isConfirmed:
		return !s.isCurrent(result.file) || s.tombstones.isSuspended(result.file.ID)
	default:
		return result.file.cacheVersion != s.cacheVersion.Load()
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
	s.resolver.config.StartGoroutine(func() {
		pending.result, pending.err = s.runLookup(key)
		s.mutex.Lock()
		delete(s.lookups, key)
		s.mutex.Unlock()
		close(pending.done)
	})
	return pending, true
}

// runLookup asks the catalog, and falls back to an unconfirmed location and then to the peers.
func (s *shard) runLookup(key lookupKey) (resolution, error) {
	r := s.resolver
	r.config.Metrics.Lookups.Inc()
	if key.mode == lookupPeers {
		return s.resolveWithoutCatalog(key, nil, false)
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
		r.dropFile(key.id)
		return resolution{}, err
	}
	r.config.Metrics.UnconfirmedLookups.Inc()
	resolved, fallbackErr := s.resolveWithoutCatalog(key, query.unconfirmed, query.isAbsentFromIndex)
	if fallbackErr != nil {
		return resolution{}, fmt.Errorf("%w, and %w: %w", fallbackErr, ErrNoCatalogAnswer, err)
	}
	return resolved, nil
}

// resolveWithoutCatalog returns file or, if that is nil or may be deleted, the location that the peers report.
func (s *shard) resolveWithoutCatalog(key lookupKey, file *Location, isAbsentFromIndex bool) (resolution, error) {
	r := s.resolver
	if !s.hasLease() {
		r.otherGateways.copyTombstones(key.id)
	}
	switch {
	// A reachable leader gives no answer for the files that an accepted loss has forgotten, which do exist.
	case file == nil && isAbsentFromIndex && key.mode == lookupFast && s.lease.HasFailed():
		file = r.pacedLocator.locateFile(s, key, new(atomic.Bool))
	case file == nil || s.isDeleted(file) || s.mayPredateDelete(file):
		file = r.searchPeers(s, key)
	}
	if file == nil {
		return resolution{}, fmt.Errorf("%w: no current copy was found", ErrUnavailable)
	}
	return resolution{file: s.cacheUnconfirmedLocation(key.mode, file)}, nil
}

// cacheUnconfirmedLocation returns the location to use. The cached result of a search replaces that of a fast lookup:
// the search may have ended during that lookup, and have followed the failure of the same location.
func (s *shard) cacheUnconfirmedLocation(mode lookupMode, file *Location) *Location {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cached := s.getCachedLocation(file.ID); mode == lookupFast && cached != nil && !cached.IsFromCatalog && !s.isDeleted(cached) {
		return cached
	}
	s.cacheLocationLocked(file)
	return file
}

// catalogQuery is one lookup's requests to a shard's leader, its replicas and its location index.
type catalogQuery struct {
	shard        *shard
	id           crypt.FileID
	cacheVersion uint64
	// unconfirmed is the best location so far that may predate a delete.
	unconfirmed       *Location
	isAbsentFromIndex bool

	answers       chan lookupAnswer
	pendingCount  int
	replicas      []link.Caller
	replicaCount  int
	hasAskedIndex bool
}

type lookupAnswer struct {
	response *wire.LookupResponse
	err      error
	// indexed replaces response and err.
	indexed                    *indexAnswer
	isFromLeader, isLinearized bool
}

// run returns a current location, ErrNotFound, or the leader's failure.
func (q *catalogQuery) run(mode lookupMode) (*Location, error) {
	s := q.shard
	if s.isInOutage() && q.findFallback(mode) {
		return nil, errOutage
	}
	startedAt := time.Now()
	ctx, cancel := context.WithCancel(s.resolver.ctx)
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
	return nil, fmt.Errorf("%s on the leader of shard %d: %w", wire.Lookup.Name, s.index, failure)
}

// findFallback reports whether a fast lookup has a location that spares it the wait for an unreachable leader.
func (q *catalogQuery) findFallback(mode lookupMode) bool {
	if mode == lookupFast && !q.hasFallback() {
		answer := q.shard.lookUpInIndex(q.shard.resolver.ctx, q.id)
		q.unconfirmed, q.isAbsentFromIndex, q.hasAskedIndex = cmp.Or(answer.file, q.unconfirmed), answer.isAbsent, true
	}
	return mode == lookupFast && q.hasFallback()
}

func (q *catalogQuery) hasFallback() bool {
	return q.unconfirmed != nil && !q.shard.isDeleted(q.unconfirmed)
}

// isBetterFallback reports whether a replica's answer replaces q.unconfirmed. A location that peers reported stays,
// because the search may have followed the failure of this same answer.
func (q *catalogQuery) isBetterFallback(file *Location) bool {
	best := q.unconfirmed
	return best == nil || q.shard.isDeleted(best) || (best.IsFromCatalog && file.deleteCount >= best.deleteCount)
}

func (q *catalogQuery) getTimeout() time.Duration {
	isOutage := q.shard.isInOutage()
	hasFallback := q.hasFallback()
	switch {
	case hasFallback && isOutage:
		return 0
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
	q.shard.resolver.config.StartGoroutine(func() {
		answer.response, answer.err = wire.Lookup.Call(ctx, caller, request)
		select {
		case q.answers <- answer:
		case <-ctx.Done():
		}
	})
}

// askNextReplica asks the presumed leader last: without a quorum it still reports the files that it has. It asks the
// location index together with the first replica.
func (q *catalogQuery) askNextReplica(ctx context.Context) {
	r := q.shard.resolver
	if !q.hasAskedIndex {
		q.hasAskedIndex, q.pendingCount = true, q.pendingCount+1
		r.config.StartGoroutine(func() {
			select {
			case q.answers <- lookupAnswer{indexed: new(q.shard.lookUpInIndex(ctx, q.id))}:
			case <-ctx.Done():
			}
		})
	}
	if q.replicas == nil {
		q.replicas = r.config.Cluster.ListReplicas(wire.GetShardGroup(q.shard.index))
	}
	if q.replicaCount < len(q.replicas) {
		q.replicaCount++
		r.config.Metrics.Hedges.Inc()
		q.sendRequest(ctx, q.replicas[q.replicaCount%len(q.replicas)], lookupAnswer{})
	}
}

func (q *catalogQuery) parseAnswer(answer lookupAnswer) (*Location, error) {
	if indexed := answer.indexed; indexed != nil {
		if q.isAbsentFromIndex = indexed.isAbsent; indexed.file == nil {
			return nil, ErrNotFound
		}
		return indexed.file, nil
	}
	if answer.err != nil {
		return nil, answer.err
	}
	// A replica can lack the lift.
	if answer.response.GetIsBlocked() && answer.isLinearized {
		return nil, ErrNotFound
	}
	found := answer.response.GetLocation()
	return q.shard.newLocation(q.id, &found, q.cacheVersion, time.Now())
}

// newLocation takes the shard's cacheVersion from before the request. It retains found.Holders.
func (s *shard) newLocation(id crypt.FileID, found *wire.Location, cacheVersion uint64, now time.Time) (*Location, error) {
	if !found.IsFound() {
		return nil, ErrNotFound
	}
	size, err := crypt.ComputePlainSize(found.SealedSize)
	if err != nil {
		return nil, err
	}
	file := &Location{
		File: fetch.File{
			ID: id, Size: size, VolumeID: found.VolumeID, Generation: found.Generation, IsFromCatalog: true,
			Holders: found.Holders, RecordedCount: found.RecordedCount, StableHolders: found.StableHolders,
		},
		shard: s, deleteCount: found.DeleteCount, cacheVersion: cacheVersion, createdAt: now,
	}
	file.Source = file
	return file, nil
}
