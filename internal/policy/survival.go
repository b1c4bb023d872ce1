package policy

import (
	"math"
	"time"
)

const (
	// Survival is tabulated for each survivalStep of absence. A peer that has not returned after maxAbsence has left.
	survivalStep      = time.Hour
	maxAbsence        = 21 * day
	survivalStepCount = int(maxAbsence / survivalStep)
	// A copy counts as lost after maxAbsenceTimeouts times DepartureTimeout, whatever the history shows.
	maxAbsenceTimeouts = 4
	// The prior is that a peer's odds of returning are even after priorEvenOddsHours, and fall with the square of the
	// absence. It has the weight of priorAbsenceCount absences in each bucket.
	priorEvenOddsHours = 96
	priorAbsenceCount  = 10
)

// absenceBucketEnds are in multiples of survivalStep.
var absenceBucketEnds = [...]int{3, 6, 12, 18, 24, 36, 48, 72, 96, 132, 180, 252, 360, survivalStepCount}

// tenureClassEnds divide peers by the hours for which they were observed before an absence. Many volunteers try the peer
// and never return, which says nothing about those who have stayed.
var tenureClassEnds = [...]float32{newcomerHours, 7 * 24}

func getTenureClass(observedHours float32) (class uint8) {
	for int(class) < len(tenureClassEnds) && observedHours >= tenureClassEnds[class] {
		class++
	}
	return class
}

// survivalModel estimates whether an absent peer returns, from how absences of that length ended in its tenure class. It
// estimates rates of return, so absences that still last are evidence too.
type survivalModel struct {
	// returns holds the number of returns in each bucket as actual, and the hours of absence in it as predicted.
	returns       [len(absenceBucketEnds)]correction
	probabilities [survivalStepCount]float32
}

// addAbsence records that an absence lasted from one age to another.
func (m *survivalModel) addAbsence(startAge, endAge time.Duration) {
	for bucket := 0; bucket < len(absenceBucketEnds) && startAge < endAge; bucket++ {
		if end := min(time.Duration(absenceBucketEnds[bucket])*survivalStep, endAge); startAge < end {
			m.returns[bucket].predicted += (end - startAge).Hours()
			startAge = end
		}
	}
}

func (m *survivalModel) addReturn(age time.Duration) {
	for bucket, end := range absenceBucketEnds {
		if age <= time.Duration(end)*survivalStep {
			m.returns[bucket].actual++
			return
		}
	}
}

// updateProbabilities multiplies the evidence by decay, and recomputes the probabilities.
func (m *survivalModel) updateProbabilities(decay float64) {
	// This is the prior's rate of return, integrated over all longer absences.
	integratePrior := func(step int) float64 {
		return math.Log1p(math.Pow(priorEvenOddsHours/(float64(step+1)*survivalStep.Hours()), 2))
	}
	lossProbability := 1.0
	for bucket := len(absenceBucketEnds) - 1; bucket >= 0; bucket-- {
		start, end := 0, absenceBucketEnds[bucket]
		if bucket > 0 {
			start = absenceBucketEnds[bucket-1]
		}
		hours := float64(end-start) * survivalStep.Hours()
		rate := m.returns[bucket].update(decay, (integratePrior(start)-integratePrior(end))/hours, priorAbsenceCount*hours)
		stepFactor := math.Exp(-float64(rate) * survivalStep.Hours())
		for step := end - 1; step >= start; step-- {
			lossProbability *= stepFactor
			m.probabilities[step] = float32(1 - lossProbability)
		}
	}
}

func (p *Population) getSurvivalModel(index PeerIndex) *survivalModel {
	return &p.survivalModels[p.statuses[index].tenureClass]
}

func (p *Population) updateSurvivalModels(decay float64) {
	for class := range p.survivalModels {
		p.survivalModels[class].updateProbabilities(decay)
	}
}

// estimateSurvival returns the probability that a holder's copies will be reachable again.
func (p *Population) estimateSurvival(index PeerIndex) float32 {
	if p.Classify(index).IsReachable() {
		return 1
	}
	absence := p.getAbsence(index)
	if absence >= maxAbsence || absence/maxAbsenceTimeouts >= p.settings.DepartureTimeout {
		return 0
	}
	return p.getSurvivalModel(index).probabilities[absence/survivalStep]
}
