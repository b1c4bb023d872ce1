package peer

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	trafficCheckInterval = time.Second
	// The budget file charges 1/prepaidDivisor of the daily budget in advance, so that a crash forgets no traffic.
	prepaidDivisor = 64
)

// trafficLimiter is the state of the monthly cap and the quiet hours.
type trafficLimiter struct {
	counter     link.TrafficCounter
	restriction atomic.Int32
	// checkWakeup is signalled when the settings change, and saveWakeup when the budget file is due.
	checkWakeup, saveWakeup chan struct{}

	// mutex is never held during I/O on the data directory.
	mutex  sync.Mutex
	budget trafficBudget
	// The budget includes the counter's total up to chargedBytes, and its file up to prepaidBytes.
	chargedBytes, prepaidBytes int64
}

// selectLowerLimit returns the lower of two limits, of which 0 is unlimited.
func selectLowerLimit(left, right int64) int64 { return min(cmp.Or(left, right), cmp.Or(right, left)) }

func (d *daemon) getRestriction() restriction { return restriction(d.traffic.restriction.Load()) }

// getSendLimit returns the bytes per second that the peer may send now, or 0 for no limit.
func (d *daemon) getSendLimit() int64 {
	settings := d.settings.Load()
	if d.getRestriction() == restrictionNone {
		return settings.UplinkBytesPerSecond
	}
	return selectLowerLimit(settings.UplinkBytesPerSecond, computePacedRate(settings.MonthlyTrafficBytes))
}

// updateRestriction charges the traffic since its last call, applies the settings at now, and returns the budget.
func (d *daemon) updateRestriction(now time.Time) trafficBudget {
	t := &d.traffic
	t.mutex.Lock()
	defer t.mutex.Unlock()
	settings := d.settings.Load()
	sentBytes, receivedBytes := t.counter.GetBytes()
	totalBytes, isCapChanged := sentBytes+receivedBytes, settings.MonthlyTrafficBytes != t.budget.MonthlyBytes
	t.budget.chargeBytes(totalBytes-t.chargedBytes, now)
	t.chargedBytes = totalBytes
	if isCapChanged {
		t.budget.setCap(settings.MonthlyTrafficBytes)
		t.budget.chargeBytes(0, now)
	}
	if isCapChanged || t.budget.MonthlyBytes > 0 && totalBytes >= t.prepaidBytes {
		t.prepaidBytes = totalBytes + int64(t.budget.getDailyBytes()/prepaidDivisor)
		syncutil.Notify(t.saveWakeup)
	}
	current := t.budget.restriction
	if now.UnixMilli() < settings.PausedUntilMs {
		current = restrictionPaused
	} else if settings.QuietHours.contains(now) {
		current = restrictionQuietHours
	}
	if t.restriction.Swap(int32(current)) != int32(current) {
		d.logger.Info("traffic restriction changed", "restriction", cmp.Or(current.String(), "none"))
		syncutil.Notify(d.linkWakeup)
	}
	d.uplink.Load().SetLimit(d.getSendLimit())
	return t.budget
}

// enforceTrafficLimits returns when ctx ends. Without a cap, quiet hours or a pause, it sets no timer.
func (d *daemon) enforceTrafficLimits(ctx context.Context) {
	for {
		var tick <-chan time.Time
		if settings := d.settings.Load(); settings.MonthlyTrafficBytes > 0 || settings.QuietHours.text != "" || d.getRestriction() == restrictionPaused {
			tick = time.After(trafficCheckInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-d.traffic.checkWakeup:
		case <-tick:
			d.updateRestriction(time.Now())
		}
	}
}

// saveBudgetChanges runs apart from the enforcement, so that a stalled disk does not delay that. Once linksClosed is
// closed, it saves the budget without the advance charge and returns.
func (d *daemon) saveBudgetChanges(linksClosed <-chan struct{}) {
	saveBudget := func(budget trafficBudget) {
		if !d.isOwnDirectory(d.directory) {
			return
		}
		if err := budget.save(d.directory); err != nil {
			d.logger.Warn("cannot save the traffic budget; a restart would forget recent traffic", "error", err)
		}
	}
	for {
		select {
		case <-d.traffic.saveWakeup:
			budget := d.updateRestriction(time.Now())
			budget.SpentBytes += budget.getDailyBytes() / prepaidDivisor
			saveBudget(budget)
		case <-linksClosed:
			if budget := d.updateRestriction(time.Now()); budget.MonthlyBytes > 0 {
				saveBudget(budget)
			}
			return
		}
	}
}
