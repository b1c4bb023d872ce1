package policy

import "time"

const (
	// The delay after a cancelled repair starts at minRepairBackoff, and grows by repairBackoffGrowth up to getMaxRepairDelay.
	minRepairBackoff    = 10 * time.Minute
	repairBackoffGrowth = 4
	// It starts again if no repair is cancelled within repairBackoffLifetime of its end.
	repairBackoffLifetime = day
)

// RepairBackoff keeps a holder with many short absences from starting a volume's repair again with each. It must not
// delay a volume at risk, or one that stays below Floor when its departed holders return. The zero value has no delay.
type RepairBackoff struct {
	// Until is the time before which the volume is not repaired.
	Until time.Duration
	delay time.Duration
}

// ExtendBackoff notes that a holder's return has cancelled a volume's repair.
func (p *Population) ExtendBackoff(backoff *RepairBackoff) {
	if p.now > backoff.Until+repairBackoffLifetime {
		backoff.delay = 0
	}
	backoff.delay = min(max(repairBackoffGrowth*backoff.delay, minRepairBackoff), p.settings.getMaxRepairDelay())
	backoff.Until = p.now + backoff.delay
}
