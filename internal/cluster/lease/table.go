package lease

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Source has the changes that one shard's leader passes to gateways in one term.
type Source interface {
	// GetCursor returns the end of the changes for the request's gateway. The zero value refuses it a lease.
	GetCursor(request *wire.RenewLeasesRequest) Cursor
	// ListChanges returns the changes between after, which may be of another term, and at least the last result of GetCursor.
	ListChanges(request *wire.RenewLeasesRequest, after Cursor) (*wire.LeaseUpdate, error)
}

// Table records which gateways may be using what they have cached from one shard, for one term.
type Table struct {
	kind   Kind
	source Source
	// confirmLeadership returns nil only if no successor of the Table had been created when it was called.
	confirmLeadership func(context.Context) error
	// inheritedExpiry is when the leases of earlier terms have all ended.
	inheritedExpiry time.Time

	mutex sync.Mutex
	// server is nil before Server.AddTable.
	server  *Server
	holders map[uint64]*holder
	waiters map[*waiter]struct{}
	// confirmationStart and confirmationEnd are those of the last successful confirmation.
	confirmationStart, confirmationEnd time.Time
	// isAwaited is set while a call needs a confirmation for a new lease.
	isConfirming, isAwaited bool
}

type holder struct {
	expiry       time.Time
	acknowledged Cursor
}

// waiter has, by gateway ID, the leases that a revocation still awaits. done is closed after the last acknowledgement.
type waiter struct {
	leases map[uint64]awaitedLease
	done   chan struct{}
}

type awaitedLease struct {
	expiry   time.Time
	required Cursor
}

// NewTable must be called after the election that begins its term.
func NewTable(kind Kind, source Source, confirmLeadership func(context.Context) error) *Table {
	return &Table{
		kind: kind, source: source, confirmLeadership: confirmLeadership, inheritedExpiry: time.Now().Add(kind.GetMaxWait()),
		holders: map[uint64]*holder{}, waiters: map[*waiter]struct{}{},
	}
}

// WaitForAll returns once no gateway has a lease without the changes up to required, which the Source must already list.
func (t *Table) WaitForAll(ctx context.Context, required Cursor) error {
	t.mutex.Lock()
	requiredByGateway := make(map[uint64]Cursor, len(t.holders))
	for gatewayID := range t.holders {
		requiredByGateway[gatewayID] = required
	}
	t.mutex.Unlock()
	return t.WaitFor(ctx, requiredByGateway)
}

// WaitFor is WaitForAll for some gateways, by ID. A lease that is granted after this call comes with the changes, so only the current ones matter.
func (t *Table) WaitFor(ctx context.Context, required map[uint64]Cursor) error {
	t.mutex.Lock()
	w := &waiter{leases: t.listAwaitedLeases(required), done: make(chan struct{})}
	if t.waiters[w] = struct{}{}; t.server != nil {
		t.server.wakeGateways(maps.Keys(w.leases))
	}
	t.mutex.Unlock()
	defer func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.waiters, w)
	}()
	for expiry := t.removeEndedLeases(w); !expiry.IsZero(); expiry = t.removeEndedLeases(w) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-w.done:
		case <-time.After(time.Until(expiry)):
		}
	}
	if remaining := time.Until(t.inheritedExpiry); remaining > 0 && !syncutil.Sleep(ctx, remaining) {
		return ctx.Err()
	}
	return nil
}

// listAwaitedLeases requires t.mutex.
func (t *Table) listAwaitedLeases(required map[uint64]Cursor) map[uint64]awaitedLease {
	leases, now := map[uint64]awaitedLease{}, time.Now()
	for gatewayID, cursor := range required {
		if h := t.holders[gatewayID]; h != nil && now.Before(h.expiry) && !h.acknowledged.includes(cursor) {
			leases[gatewayID] = awaitedLease{h.expiry, cursor}
		}
	}
	return leases
}

// removeEndedLeases returns the earliest expiry among those that remain, or zero without any.
func (t *Table) removeEndedLeases(w *waiter) (earliest time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for gatewayID, lease := range w.leases {
		if !now.Before(lease.expiry) {
			delete(w.leases, gatewayID)
		} else if earliest.IsZero() || lease.expiry.Before(earliest) {
			earliest = lease.expiry
		}
	}
	return earliest
}

// acknowledge requires t.mutex. A delayed call's cursor changes nothing.
func (t *Table) acknowledge(gatewayID uint64, cursor Cursor) {
	h := t.holders[gatewayID]
	if h == nil || h.acknowledged.includes(cursor) {
		return
	}
	h.acknowledged = cursor
	for w := range t.waiters {
		if lease, isAwaited := w.leases[gatewayID]; isAwaited && cursor.includes(lease.required) {
			if delete(w.leases, gatewayID); len(w.leases) == 0 {
				close(w.done)
			}
		}
	}
}

// poll is one shard's part of a call.
type poll struct {
	request *wire.RenewLeasesRequest
	cursor  Cursor
	// earliestStart is that of a lease which the gateway can use.
	earliestStart time.Time
	// now is a recent time, which the polls of one call share. An earlier one only grants leases that are of no use.
	now time.Time
}

// checkPoll records the gateway's progress, and reports whether its call should be answered now.
func (t *Table) checkPoll(p poll) (isReady bool) {
	latest := t.source.GetCursor(p.request)
	if latest.ID == 0 {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if latest.includes(p.cursor) {
		if t.acknowledge(p.request.GatewayId, p.cursor); p.cursor != latest {
			return true
		}
	}
	if t.hasLease(p, latest) {
		return t.needsEarlyRenewal(t.holders[p.request.GatewayId], p.now) && t.canGrant(p, latest)
	}
	if t.canGrant(p, latest) {
		return true
	}
	t.isAwaited = true
	t.startConfirmation(func() {})
	return false
}

// needsEarlyRenewal requires t.mutex. It reports whether a lease can be extended, and may end before the next round does.
// That follows a late call or a late confirmation.
func (t *Table) needsEarlyRenewal(h *holder, now time.Time) bool {
	start := h.expiry.Add(-t.kind.GetMaxWait())
	return t.confirmationStart.After(start) && start.Add(t.kind.Duration).Sub(now) < t.kind.RenewInterval+t.kind.getRoundTimeout()
}

// hasLease requires t.mutex.
func (t *Table) hasLease(p poll, latest Cursor) bool {
	h := t.holders[p.request.GatewayId]
	return p.cursor.ID == latest.ID && h != nil && p.now.Before(h.expiry)
}

// canGrant requires t.mutex. A new lease needs a recent confirmation, so that a deposed leader does not take gateways back from its successor.
func (t *Table) canGrant(p poll, latest Cursor) bool {
	return !t.confirmationStart.Before(p.earliestStart) && p.now.Sub(t.confirmationStart) < t.kind.Duration &&
		(t.hasLease(p, latest) || p.now.Sub(t.confirmationEnd) < t.kind.RenewInterval/2)
}

// answerPoll returns the start of a lease, or zero, and the update that must precede it, or nil.
func (t *Table) answerPoll(p poll) (start time.Time, update *wire.LeaseUpdate, err error) {
	latest := t.source.GetCursor(p.request)
	if latest.ID == 0 {
		return start, nil, nil
	}
	start = t.recordLease(p, latest)
	// The lease is recorded before the changes are read, so each change is in this response or waits for this lease.
	if t.source.GetCursor(p.request) == p.cursor {
		return start, nil, nil
	}
	if start.IsZero() && p.cursor.ID != latest.ID {
		return start, nil, nil
	}
	update, err = t.source.ListChanges(p.request, p.cursor)
	return start, update, err
}

func (t *Table) recordLease(p poll, latest Cursor) (start time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.canGrant(p, latest) {
		return start
	}
	h := t.holders[p.request.GatewayId]
	if h == nil {
		now := time.Now()
		maps.DeleteFunc(t.holders, func(_ uint64, other *holder) bool { return now.After(other.expiry) })
		h = &holder{}
		t.holders[p.request.GatewayId] = h
	}
	h.expiry = t.confirmationStart.Add(t.kind.GetMaxWait())
	return t.confirmationStart
}

// startConfirmation requires t.mutex. It calls finish when the confirmation has ended, or at once if one is running already.
func (t *Table) startConfirmation(finish func()) {
	server := t.server
	if t.isConfirming {
		finish()
		return
	}
	t.isConfirming = true
	server.startGoroutine(func(ctx context.Context) {
		defer finish()
		start := time.Now()
		err := t.confirmLeadership(ctx)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.isConfirming = false; err != nil {
			return
		}
		if t.confirmationStart, t.confirmationEnd = start, time.Now(); t.isAwaited || t.confirmationEnd.Sub(start) >= t.kind.getRoundTimeout() {
			t.isAwaited = false
			server.wakeAll()
		}
	})
}
