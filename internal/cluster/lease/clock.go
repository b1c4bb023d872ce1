package lease

import (
	"slices"
	"time"
)

// maxClockStep is the most that the wall clock may have gained on the monotonic one since a reading.
const maxClockStep = 100 * time.Millisecond

// measureClockStep returns that gain since local, a result of time.Now.
func measureClockStep(local time.Time) time.Duration {
	now := time.Now()
	return now.Round(0).Sub(local) - now.Sub(local)
}

// reading says that a coordinator's clock read remote at some time after this process's read local.
type reading struct {
	local  time.Time
	remote time.Duration
}

// remoteClock converts the times of one coordinator's process into local times that are not later.
type remoteClock struct {
	id            uint64
	leaseDuration time.Duration
	// readings has the latest, and before it one or two that are about a lease's duration apart in all.
	readings []reading
}

// addReading records that a call which was sent at sentAt arrived at arrival.
func (c *remoteClock) addReading(id uint64, sentAt time.Time, arrival time.Duration) {
	if id != c.id {
		c.id, c.readings = id, nil
	}
	c.readings = append(c.listRetainedReadings(), reading{sentAt, arrival})
}

// dropSteppedReadings forgets the readings from before a step of the wall clock or a suspend. A lease that derives from one
// would be expired. measureStep is measureClockStep.
func (c *remoteClock) dropSteppedReadings(measureStep func(local time.Time) time.Duration) {
	c.readings = slices.DeleteFunc(c.readings, func(earlier reading) bool { return measureStep(earlier.local) > maxClockStep })
}

// listRetainedReadings returns those that stay beside the next.
func (c *remoteClock) listRetainedReadings() []reading {
	switch {
	case len(c.readings) < 3:
		return c.readings
	case c.readings[2].remote-c.readings[1].remote > c.leaseDuration/2:
		return c.readings[1:]
	}
	return c.readings[:2]
}

// getEarliest returns the earliest time that convertTime accepts after the next addReading of the same clock.
func (c *remoteClock) getEarliest() time.Duration {
	if len(c.readings) == 0 {
		return 0
	}
	return c.listRetainedReadings()[0].remote
}

// convertTime uses only a reading before remote, so a remote clock that stood still makes the result earlier. It counts at most
// leaseDuration on that clock, which bounds the effect of its rate. Each reading gives a lower bound, and it returns the highest,
// because the reading of a delayed call would shorten the lease by that delay.
func (c *remoteClock) convertTime(remote time.Duration) (local time.Time, isKnown bool) {
	for _, earlier := range c.readings {
		elapsed := remote - earlier.remote
		if converted := earlier.local.Add(min(elapsed, c.leaseDuration)); elapsed >= 0 && (!isKnown || converted.After(local)) {
			local, isKnown = converted, true
		}
	}
	return local, isKnown
}
