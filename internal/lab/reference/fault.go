package reference

import (
	"context"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	faultKill, faultPause, faultCut, faultSlow, faultThrottle = "kill", "pause", "cut", "slow", "throttle"

	// A slowed gateway runs for a tenth of each slowPeriod.
	slowPeriod              = 100 * time.Millisecond
	throttledBytesPerSecond = 100e6 / 8
)

var faultNames = []string{faultKill, faultPause, faultCut, faultSlow, faultThrottle}

// injectFault applies fault to a gateway from start to end.
func (h *host) injectFault(ctx context.Context, gateway *node, fault string, start, end time.Time) (err error) {
	if !syncutil.Sleep(ctx, time.Until(start)) {
		return nil
	}
	applyFor := func(duration time.Duration, apply, undo func() error) error {
		if err := apply(); err != nil {
			return fmt.Errorf("inject fault %s: %w", fault, err)
		}
		syncutil.Sleep(ctx, duration)
		return undo()
	}
	var bytesPerSecond uint64
	switch fault {
	case faultKill:
		return applyFor(time.Until(end), gateway.killProcess, gateway.startProcess)
	case faultPause:
		return applyFor(time.Until(end), gateway.pauseProcess, gateway.resumeProcess)
	case faultSlow:
		for err == nil && time.Now().Before(end) && syncutil.Sleep(ctx, slowPeriod/10) {
			err = applyFor(slowPeriod*9/10, gateway.pauseProcess, gateway.resumeProcess)
		}
		return err
	case faultThrottle:
		bytesPerSecond = throttledBytesPerSecond
	}
	limitOutput := func() error { return h.firewall.limitOutput(gateway.index, !h.options.IsSingleHost(), bytesPerSecond) }
	return applyFor(time.Until(end), limitOutput, h.firewall.removeLimits)
}
