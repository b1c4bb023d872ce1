package evaluate

import (
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/lab/simulate"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

const (
	// habitChangeShare of the peers get a new routine within a week, which starts on habitChangeDay in the scenario of that name.
	habitChangeShare, habitChangeDay = 0.3, 28
	// departureShare of the peers leave permanently, departureLeadDays before the run ends.
	departureShare, departureLeadDays = 0.3, 7
	// absenceShare of the peers are away for absenceHours, from absenceLeadDays before the run ends.
	absenceShare, absenceHours, absenceLeadDays = 0.6, 48, 3.5
	// peakGrowthBytes is one member's daily part of 10,000 uploads a minute.
	peakGrowthBytes = 720e6
	// The last quarter has outageCount outages, which start at evenly spaced times of the day.
	outageCount = 4
	// firstOutageDay is during the warm-up, and late enough for the policy to recognize an outage.
	firstOutageDay = 4.5
)

// choice is one valid value of an option.
type choice[T any] struct {
	name  string
	value T
}

func listNames[T any](choices []choice[T]) (names []string) {
	for _, current := range choices {
		names = append(names, current.name)
	}
	return names
}

// validateNames returns an error unless names is a subset of valid that is not empty.
func validateNames(option string, names, valid []string) error {
	if len(names) == 0 {
		return fmt.Errorf("%ss is empty; expected some of %q", option, valid)
	}
	for _, name := range names {
		if !slices.Contains(valid, name) {
			return fmt.Errorf("%s is %q; expected one of %q", option, name, valid)
		}
	}
	return nil
}

func selectChoices[T any](choices []choice[T], names []string) []choice[T] {
	return slices.DeleteFunc(slices.Clone(choices), func(current choice[T]) bool { return !slices.Contains(names, current.name) })
}

type scenario struct {
	days, peerCount int
	// rooflineIntervalHours is coprime to 24 and 7, so that the samples cover all hours and weekdays.
	rooflineIntervalHours int
	habitChangeShare      float64
	growthBytesPerPeerDay int64
	// reportsLastQuarter selects the steady state instead of the whole run.
	reportsLastQuarter bool
}

// scenarios are in ascending order of their running time.
var scenarios = []choice[scenario]{
	{"60-days", scenario{days: 60, peerCount: 4000, rooflineIntervalHours: 43}},
	{"habit-change", scenario{days: 60, peerCount: 4000, rooflineIntervalHours: 43, habitChangeShare: habitChangeShare}},
	{"full", scenario{days: 100, peerCount: 2000, rooflineIntervalHours: 43, growthBytesPerPeerDay: peakGrowthBytes, reportsLastQuarter: true}},
	{"1-year", scenario{days: 365, peerCount: 1000, rooflineIntervalHours: 89, reportsLastQuarter: true}},
	{"3-years", scenario{days: 1095, peerCount: 1000, rooflineIntervalHours: 269, reportsLastQuarter: true}},
}

var populations = []choice[trace.GenerateOptions]{
	{trace.UplinksTiered, trace.GenerateOptions{}},
	{trace.UplinksSlow, trace.GenerateOptions{Uplinks: trace.UplinksSlow}},
	{"online-65", trace.GenerateOptions{AbsenceReduction: 0.23, Uplinks: trace.UplinksSlow}},
	{"online-70", trace.GenerateOptions{AbsenceReduction: 0.35}},
	{"online-75", trace.GenerateOptions{AbsenceReduction: 0.35, IrregularAbsenceReduction: 0.55}},
	{"bimodal", trace.GenerateOptions{IrregularAbsenceReduction: 0.8}},
	{"heavy-tailed", trace.GenerateOptions{AbsenceReduction: 0.3, LifetimeShape: 0.58}},
	{"capped", trace.GenerateOptions{AbsenceReduction: 0.35, CappedShare: 0.3, QuietHoursShare: 0.3}},
}

// disaster adds an event to the last quarter of a run that ends on model.EndDay.
type disaster func(description *trace.GenerateOptions, model *simulate.Options)

const noDisaster = "none"

var disasters = []choice[disaster]{
	{noDisaster, func(*trace.GenerateOptions, *simulate.Options) {}},
	{"departure", func(_ *trace.GenerateOptions, model *simulate.Options) {
		model.Scenario.DepartureShare, model.Scenario.DepartureDay = departureShare, float64(model.EndDay-departureLeadDays)
	}},
	{"absence", func(_ *trace.GenerateOptions, model *simulate.Options) {
		model.Scenario.OutageShare, model.Scenario.OutageHours = absenceShare, absenceHours
		model.Scenario.OutageDays = []float64{float64(model.EndDay) - absenceLeadDays}
	}},
	{"zone-outages", func(description *trace.GenerateOptions, model *simulate.Options) {
		model.Scenario.OutageTimeZone = simulate.LargestLabel
		addOutages(description, model)
	}},
	{"network-outages", func(description *trace.GenerateOptions, model *simulate.Options) {
		model.Scenario.OutageISP = simulate.LargestLabel
		addOutages(description, model)
	}},
	{"undeclared-network-outages", func(description *trace.GenerateOptions, model *simulate.Options) {
		model.Scenario.OutageISP, model.Scenario.OutageDays = simulate.LargestLabel, []float64{firstOutageDay}
		addOutages(description, model)
		model.Scenario.StripLabels, model.Scenario.CorruptLabels = 1, 0
	}},
	{"habit-change", func(description *trace.GenerateOptions, model *simulate.Options) {
		description.HabitChangeShare, description.HabitChangeDay = habitChangeShare, model.EndDay*5/6
	}},
}

// addOutages spreads outages over the last fifth of the run. They select peers by their true labels, of which the
// policy sees as many missing and wrong ones as a generated trace has.
func addOutages(description *trace.GenerateOptions, model *simulate.Options) {
	description.HasTrueLabels = true
	model.Scenario.StripLabels, model.Scenario.CorruptLabels = trace.MissingLabelShare, trace.WrongLabelShare
	for index := range outageCount {
		startDay := model.EndDay - (outageCount-index)*model.EndDay/5/outageCount
		model.Scenario.OutageDays = append(model.Scenario.OutageDays, float64(startDay)+float64(index)/outageCount)
	}
}

// ListScenarios returns the valid values of Options.Scenarios.
func ListScenarios() []string { return listNames(scenarios) }

// ListPopulations returns the valid values of Options.Populations.
func ListPopulations() []string { return listNames(populations) }

// ListDisasters returns the valid values of Options.Disasters.
func ListDisasters() []string { return listNames(disasters) }
