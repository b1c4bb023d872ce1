package lease

import (
	"context"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// minHoldTime is the least wait that is worth a timer.
	minHoldTime = 2 * time.Millisecond
	// Rounds stop roundsAfterCall after the last call, so that a late call still finds a recent confirmation.
	roundsAfterCall = 4
	// A response whose updates exceed maxUpdateBytes leaves its other shards to the next call.
	maxUpdateBytes = link.MaxMessageSize / 4
)

// Server grants one coordinator's leases of one kind. The lock order is Table.mutex, then Server.mutex.
type Server struct {
	kind   Kind
	logger *slog.Logger
	// The clock of the protocol is the time since origin.
	clockID uint64
	origin  time.Time

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// remainingRounds is set to roundsAfterCall by each call, and decremented by each round.
	remainingRounds atomic.Int64

	mutex sync.Mutex
	// tables is keyed by shard. It is replaced, never modified.
	tables map[uint32]*Table
	// wakeups has the channel of each gateway's waiting call.
	wakeups map[uint64]chan struct{}
	// callers has the gateways that have called since the end of the last round. previousCallerCount is their number at that time.
	callers             map[uint64]struct{}
	previousCallerCount int
	// roundEnd is closed, and replaced, when the next round of confirmations has ended.
	roundEnd chan struct{}
}

// StartServer serves kind on mux until Close.
func StartServer(kind Kind, mux *link.Mux, logger *slog.Logger) *Server {
	s := &Server{
		kind: kind, logger: logger, clockID: rand.Uint64() | 1, origin: time.Now(),
		wakeups: map[uint64]chan struct{}{}, callers: map[uint64]struct{}{}, roundEnd: make(chan struct{}),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.startGoroutine(s.runRounds)
	kind.Method.Handle(mux, s.renewLeases)
	return s
}

// Close waits for the Server's goroutines.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
}

func (s *Server) startGoroutine(run func(context.Context)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() == nil {
		s.goroutines.Go(func() { run(s.ctx) })
	}
}

// AddTable grants a shard's leases from table until remove is called, or another table replaces it.
func (s *Server) AddTable(shard uint32, table *Table) (remove func()) {
	table.mutex.Lock()
	table.server = s
	table.mutex.Unlock()
	s.editTables(func(tables map[uint32]*Table) { tables[shard] = table })
	s.wakeAll()
	return func() {
		s.editTables(func(tables map[uint32]*Table) {
			if tables[shard] == table {
				delete(tables, shard)
			}
		})
	}
}

func (s *Server) editTables(edit func(map[uint32]*Table)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tables := map[uint32]*Table{}
	maps.Copy(tables, s.tables)
	edit(tables)
	s.tables = tables
}

func (s *Server) getTables() map[uint32]*Table {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tables
}

func (s *Server) wakeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, wakeup := range s.wakeups {
		syncutil.Notify(wakeup)
	}
}

func (s *Server) wakeGateways(gatewayIDs iter.Seq[uint64]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for gatewayID := range gatewayIDs {
		syncutil.Notify(s.wakeups[gatewayID])
	}
}

// runRounds confirms every shard once in each renewal interval, and then answers the waiting calls. A shard whose confirmation is
// late delays no other, and is renewed by the next answer, or at once if its leases would not last until then.
func (s *Server) runRounds(ctx context.Context) {
	syncutil.Sleep(ctx, syncutil.GetTimeToTick(s.kind.RenewInterval)%s.kind.RenewInterval)
	for ticks := time.Tick(s.kind.RenewInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if s.remainingRounds.Add(-1) < 0 {
			continue
		}
		tables := s.getTables()
		finished, timeout := make(chan struct{}, len(tables)), time.After(s.kind.getRoundTimeout())
		for _, table := range tables {
			table.mutex.Lock()
			table.startConfirmation(func() { finished <- struct{}{} })
			table.mutex.Unlock()
		}
		for remainingCount := len(tables); remainingCount > 0; remainingCount-- {
			select {
			case <-finished:
			case <-timeout:
				remainingCount = 0
			}
		}
		s.mutex.Lock()
		close(s.roundEnd)
		s.roundEnd, s.previousCallerCount = make(chan struct{}), len(s.callers)
		clear(s.callers)
		s.mutex.Unlock()
	}
}

// call is a request that has arrived.
type call struct {
	request                *wire.RenewLeasesRequest
	arrival, earliestStart time.Time
}

func (c call) getPoll(shard uint32, now time.Time) poll {
	return poll{c.request, Cursor{c.request.CursorIds[shard], c.request.CursorCounts[shard]}, c.earliestStart, now}
}

func (c call) hasShard(shard uint32) bool { return int64(shard) < int64(len(c.request.CursorIds)) }

func (s *Server) renewLeases(ctx context.Context, request *wire.RenewLeasesRequest) (*wire.RenewLeasesResponse, error) {
	if len(request.CursorIds) != len(request.CursorCounts) {
		return nil, link.Errorf(link.CodeInvalid, "cursor_ids has %d elements and cursor_counts %d; expected equal numbers", len(request.CursorIds), len(request.CursorCounts))
	}
	now := time.Now()
	c := call{request, now, now}
	if request.ClockId == s.clockID {
		c.earliestStart = s.origin.Add(time.Duration(request.EarliestNs))
	}
	if err := s.waitForAnswer(ctx, c); err != nil {
		return nil, err
	}
	response := &wire.RenewLeasesResponse{ClockId: s.clockID, ArrivalNs: int64(c.arrival.Sub(s.origin)), LeaseMs: s.kind.Duration.Milliseconds()}
	hasFailed, updateBytes, answerTime := false, 0, time.Now()
	for shard, table := range s.getTables() {
		if !c.hasShard(shard) || updateBytes > maxUpdateBytes {
			continue
		}
		start, update, err := table.answerPoll(c.getPoll(shard, answerTime))
		if err != nil {
			s.logger.Warn("a shard's changes cannot be listed, so its lease is not renewed", "shard", shard, "error", err)
			hasFailed = true
			continue
		}
		if update != nil {
			update.Shard, response.Updates = shard, append(response.Updates, update)
			updateBytes += proto.Size(update)
		}
		if !start.IsZero() {
			response.RenewedShards, response.StartOffsetsNs = append(response.RenewedShards, shard), append(response.StartOffsetsNs, int64(start.Sub(c.arrival)))
		}
	}
	if hasFailed {
		// The next call would be answered at once for the same changes.
		syncutil.Sleep(ctx, retryInterval)
	}
	return response, nil
}

// waitForAnswer returns when a shard has a change or a new lease for the gateway, or else at the end of the next round.
func (s *Server) waitForAnswer(ctx context.Context, c call) error {
	wakeup, gatewayID := make(chan struct{}, 1), c.request.GatewayId
	s.mutex.Lock()
	s.wakeups[gatewayID], s.callers[gatewayID] = wakeup, struct{}{}
	// The waiting calls would be too few, because they omit the gateways whose answer or next call is in transit.
	otherCount := max(len(s.callers), s.previousCallerCount) - 1
	holdTime, roundEnd := min(time.Duration(otherCount)*s.kind.callSpacing, s.kind.RenewInterval/2), s.roundEnd
	s.mutex.Unlock()
	s.remainingRounds.Store(roundsAfterCall)
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.wakeups[gatewayID] == wakeup {
			delete(s.wakeups, gatewayID)
		}
	}()
	for !s.checkPolls(c) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-roundEnd:
			return nil
		case <-wakeup:
		}
	}
	if remaining := holdTime - time.Since(c.arrival); remaining >= minHoldTime && !syncutil.Sleep(ctx, remaining) {
		return ctx.Err()
	}
	return nil
}

// checkPolls visits every shard, because each records the gateway's progress.
func (s *Server) checkPolls(c call) (isReady bool) {
	now := time.Now()
	for shard, table := range s.getTables() {
		isReady = c.hasShard(shard) && table.checkPoll(c.getPoll(shard, now)) || isReady
	}
	return isReady
}
