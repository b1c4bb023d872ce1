package trace

// peerKind is how a volunteer uses the computer.
type peerKind int

const (
	// stablePeer is a server that only restarts.
	stablePeer peerKind = iota
	// irregularPeer alternates sessions and absences at any time of day.
	irregularPeer
	// habitualPeer follows a daily habit in local time, which changes occasionally.
	habitualPeer
)

var kindWeights = []float64{stablePeer: 5, irregularPeer: 52, habitualPeer: 43}

const (
	meanHabitHours = 90 * hoursPerDay
	// Most habits end in the local hour that starts at eveningHour.
	eveningHour = 22
)

// habit is a daily online period in local hours. An endHour above 24 is on the next day.
type habit struct {
	startHour, endHour, endDeviation float64
	// The probabilities that the computer is used on a given day.
	weekdayProbability, weekendProbability float64
	// weekendShift moves startHour on Saturdays and Sundays.
	weekendShift float64
}

// drawActivity returns the periods in which the computer is on, from the burn-in to the trace's end. They may overlap.
func (g *generator) drawActivity(kind peerKind, zoneHours float64) []interval {
	switch kind {
	case stablePeer:
		return g.drawAlternatingActivity(7*hoursPerDay, 0.2)
	case irregularPeer:
		sessionHours := g.drawLogNormal(6.2, 0.35)
		return g.drawAlternatingActivity(sessionHours, (1-g.options.IrregularAbsenceReduction)*sessionHours*g.drawLogNormal(0.4, 0.4))
	}
	return g.drawHabitualActivity(zoneHours)
}

// replaceRoutine returns activity up to a random time in the week of habit changes, and a newly drawn one after it.
func (g *generator) replaceRoutine(activity []interval, zoneHours float64) []interval {
	changeHour := (float64(g.options.HabitChangeDay) + 7*g.random.Float64()) * hoursPerDay
	for index := range activity {
		activity[index].end = min(activity[index].end, changeHour)
	}
	for _, period := range g.drawActivity(peerKind(g.drawIndex(kindWeights)), zoneHours) {
		activity = append(activity, interval{max(period.start, changeHour), period.end})
	}
	return activity
}

func (g *generator) drawAlternatingActivity(medianSessionHours, medianAbsenceHours float64) (activity []interval) {
	for hour := -burnInHours * (1 + g.random.Float64()); hour < g.endHour; {
		end := hour + g.drawLogNormal(medianSessionHours, 0.9)
		activity = append(activity, interval{hour, end})
		hour = end + g.drawLogNormal(medianAbsenceHours, 1.1)
	}
	return activity
}

func (g *generator) drawHabitualActivity(zoneHours float64) (activity []interval) {
	const saturday, interruptionProbability, overnightProbability = 5, 0.55, 0.04
	current := g.drawHabit()
	for dayIndex := -2; float64(dayIndex-1)*hoursPerDay < g.endHour; dayIndex++ {
		if g.random.Float64() < float64(hoursPerDay)/meanHabitHours {
			current = g.drawHabit()
		}
		startHour, probability := current.startHour, current.weekdayProbability
		if (dayIndex+7)%7 >= saturday {
			startHour, probability = startHour+current.weekendShift, current.weekendProbability
		}
		if g.random.Float64() >= probability {
			continue
		}
		midnight := float64(dayIndex)*hoursPerDay - zoneHours
		period := interval{midnight + g.drawNormal(startHour, 0.8), midnight + g.drawNormal(current.endHour, current.endDeviation)}
		if g.random.Float64() < overnightProbability {
			period.end += hoursPerDay
		}
		if g.random.Float64() < interruptionProbability {
			interruption := period.start + g.random.Float64()*(period.end-period.start)
			activity = append(activity, interval{period.start, interruption})
			period.start = interruption + g.drawLogNormal(0.5, 1)
		}
		activity = append(activity, period)
	}
	return activity
}

func (g *generator) drawHabit() habit {
	const allDayHabit, eveningHabit, officeHabit, lateHabit = 0, 1, 2, 3
	result := habit{endHour: g.drawNormal(eveningHour+0.5, 0.28), endDeviation: 0.28, weekdayProbability: 0.95, weekendProbability: 0.88}
	switch g.drawIndex([]float64{allDayHabit: 55, eveningHabit: 20, officeHabit: 13, lateHabit: 12}) {
	case allDayHabit:
		result.startHour, result.weekendShift = g.drawNormal(8, 1), 1.5
	case eveningHabit:
		result.startHour, result.weekendShift = min(g.drawNormal(17, 1), 20), -5
	case officeHabit:
		result.startHour, result.endHour, result.endDeviation = g.drawNormal(8.5, 0.7), g.drawNormal(17.5, 0.8), 0.7
		result.weekendProbability = 0.15
	case lateHabit:
		result.startHour, result.endHour, result.endDeviation = g.drawNormal(14, 2), g.drawNormal(25.5, 1), 1
	}
	return result
}
