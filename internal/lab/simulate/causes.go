package simulate

import "time"

// longAbsence separates holidays and faults from the absences of a daily routine.
const longAbsence = 18 * time.Hour

// RepairBreakdown divides repair by its cause, which is decided in hindsight. Its first five fields add up to all repair.
type RepairBreakdown struct {
	// Replacement is for volumes with fewer existing copies than the most that they have had.
	Replacement float64 `json:"replacement"`
	// LongAbsence is for other volumes with a holder whose absence lasts over longAbsence, and Routine for the rest.
	LongAbsence float64 `json:"long_absence"`
	Routine     float64 `json:"routine"`
	// Incomplete transfers made no copy. Verification precedes the removal of a surplus copy.
	Incomplete   float64 `json:"incomplete"`
	Verification float64 `json:"verification"`
	// Destroyed counts the copies that permanent departures and wipes ended. In a steady state, repair replaces them all.
	Destroyed float64 `json:"destroyed"`
}

func (b *RepairBreakdown) addScaled(other *RepairBreakdown, factor float64) {
	b.Replacement += factor * other.Replacement
	b.LongAbsence += factor * other.LongAbsence
	b.Routine += factor * other.Routine
	b.Incomplete += factor * other.Incomplete
	b.Verification += factor * other.Verification
	b.Destroyed += factor * other.Destroyed
}

// findCause returns the total to which a repair of the volume that starts now belongs.
func (h *shard) findCause(id int32) *float64 {
	s, v := h.simulation, &h.volumes[id]
	if h.countExistingCopies(id) < v.maxCopyCount {
		return &h.totals.breakdown.Replacement
	}
	for _, index := range v.holders {
		p := &s.peers[index]
		if p.isOnline || s.isCopyDestroyed(index) {
			continue
		}
		absenceEnd := s.trace.Duration
		if sessions := s.trace.Peers[index].Sessions[p.nextSession:]; len(sessions) > 0 {
			absenceEnd = sessions[0].Start
		}
		if absenceEnd-p.onlineUntil > longAbsence {
			return &h.totals.breakdown.LongAbsence
		}
	}
	return &h.totals.breakdown.Routine
}

// recordCopyCount updates the volume's maxCopyCount after a write.
func (h *shard) recordCopyCount(id int32) {
	h.volumes[id].maxCopyCount = max(h.volumes[id].maxCopyCount, h.countExistingCopies(id))
}
