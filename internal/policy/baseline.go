package policy

// These are the values of Settings.Name. All but NameHoldfast are baselines for measurements.
const (
	NameHoldfast = "holdfast"
	// NameCarbonite places copies at random, and repairs as soon as fewer than Floor are reachable.
	NameCarbonite = "carbonite"
	// NameMostAvailable repairs like NameCarbonite, and places each copy on the most available peer of a sample.
	NameMostAvailable = "most-available"
	// NameEager places copies at random, and repairs as soon as fewer than Target are reachable.
	NameEager = "eager"
	// NameTotalRecall places copies at random. Once fewer than Floor are reachable, it repairs until Target are.
	NameTotalRecall = "total-recall"
)

// ListNames returns the valid values of Settings.Name.
func ListNames() []string {
	return []string{NameHoldfast, NameCarbonite, NameTotalRecall, NameEager, NameMostAvailable}
}

// GetRepairRange returns the reachable count below which a volume's repair starts, and the count at which it stops.
// The coordinator uses Floor for both, whatever the policy.
func (s Settings) GetRepairRange() (startBelow, stopAt int) {
	switch s.Name {
	case NameEager:
		return s.Target, s.Target
	case NameTotalRecall:
		return s.Floor, s.Target
	}
	return s.Floor, s.Floor
}

func (s Settings) isBaseline() bool { return s.Name != "" && s.Name != NameHoldfast }

// assessBaselineVolume returns a repair that is due whenever a slot is free. Fewer reachable copies rank higher.
func (p *Planner) assessBaselineVolume(volume *Volume) (repair pendingRepair, isDue bool) {
	settings := &p.population.settings
	reachableCount, _ := p.population.countStates(volume.Holders)
	if _, stopAt := settings.GetRepairRange(); reachableCount == 0 || reachableCount >= stopAt {
		return repair, false
	}
	if reachableCount >= settings.Floor {
		// Eager repair saturates the uplinks, and its backlog is too long to be planned in every round.
		volume.WaitUntil = p.population.now + blockedWait
	}
	repair = pendingRepair{risk: 1 / float32(reachableCount), hasFreeSlot: p.population.countSlots(volume)-settings.Target < settings.Spare}
	return repair, repair.hasFreeSlot || len(volume.PartialHolders) > 0
}

// scoreBaselineCandidate is scoreCandidate without forecasts of the set and without prices.
func (p *Planner) scoreBaselineCandidate(s *search, index PeerIndex) bool {
	if !p.isEligible(s, index) {
		return false
	}
	score := p.random.Float64()
	if p.population.settings.Name == NameMostAvailable {
		score = 1 - p.population.GetAvailability(index)
	}
	if score < s.bestScore {
		s.best, s.bestScore = index, score
	}
	return true
}
