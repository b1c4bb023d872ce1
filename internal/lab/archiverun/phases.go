package archiverun

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// DefaultPhases gives each kind of background work its own phase, and then runs them all beside a mass repair. A quiet
// phase precedes the loss, which makes the reads of large files late that began before it.
const DefaultPhases = "cold=20s,quiet=40s,scrape=40s,dashboard=30s,search=30s,backup=30s,quiet=20s,loss=50s," +
	"scrape+dashboard+search+backup=40s"

const (
	// activityLoss starts the loss of Parameters.LostShare of the peers, which outlasts its phase.
	activityLoss = "loss"
	maxDuration  = 2 * time.Hour
)

// activityNames includes two that only label a phase.
var activityNames = []string{"cold", "quiet", activityScrape, activityDashboard, activitySearch, activityBackup, activityLoss}

// Phase is a part of a measurement that has its own figures.
type Phase struct {
	// Name has the activities, joined by plus signs.
	Name     string
	Duration time.Duration
}

func (p Phase) hasActivity(name string) bool {
	return slices.Contains(strings.Split(p.Name, "+"), name)
}

// ParsePhases parses text such as "quiet=30s,scrape+search=1m".
func ParsePhases(text string) (phases []Phase, err error) {
	for item := range strings.SplitSeq(text, ",") {
		name, durationText, _ := strings.Cut(item, "=")
		duration, err := time.ParseDuration(durationText)
		if err != nil || duration < time.Second || duration > maxDuration || duration%time.Second != 0 {
			return nil, fmt.Errorf("duration of phase %q is %q; expected whole seconds from 1s to %v", name, durationText, maxDuration)
		}
		for activity := range strings.SplitSeq(name, "+") {
			if !slices.Contains(activityNames, activity) {
				return nil, fmt.Errorf("activity is %q; expected one of %v", activity, activityNames)
			}
		}
		if phases = append(phases, Phase{name, duration}); sumDurations(phases) > maxDuration {
			return nil, fmt.Errorf("the phases last over %v; expected at most that", maxDuration)
		}
	}
	return phases, nil
}

func sumDurations(phases []Phase) (total time.Duration) {
	for _, phase := range phases {
		total += phase.Duration
	}
	return total
}
