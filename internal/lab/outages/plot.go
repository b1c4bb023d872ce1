package outages

import (
	"fmt"
	"math"

	"github.com/selwyn-commons/holdfast/internal/lab/plot"
)

// marginHours are plotted before and after an outage.
const marginHours = 2

// SavePlot draws the first outage of the largest time zone and of the largest ISP, and the repair during the first of them.
func (r *Report) SavePlot(path string) error {
	var panels []plot.Panel
	var largestZone, largestISP []Result
	for _, result := range r.Results {
		selected := &largestZone
		if result.Target.ISP != "" {
			selected = &largestISP
		}
		if len(*selected) == 0 || (*selected)[0].Target == result.Target {
			*selected = append(*selected, result)
		}
	}
	for _, results := range [][]Result{largestZone, largestISP} {
		if len(results) == 0 {
			continue
		}
		unavailable, repair := r.buildPanels(results)
		if panels = append(panels, unavailable); len(panels) == 1 {
			panels = append(panels, repair)
		}
	}
	return plot.SavePNG(path, panels)
}

func (r *Report) buildPanels(results []Result) (unavailable, repair plot.Panel) {
	target := results[0].Target
	unavailable = plot.Panel{
		Title:  fmt.Sprintf("Loss of %v (%.0f%% of peers) for %g h", target, 100*target.PeerShare, r.OutageHours),
		XLabel: "Hours since the outage began", YLabel: "Unreachable files, ppm",
	}
	repair = plot.Panel{Title: "Repair during that outage", XLabel: unavailable.XLabel, YLabel: "Percent of stored bytes per hour"}
	for _, result := range results {
		var hours, unavailablePPM, repairPercent []float64
		for _, hour := range result.Hours {
			if offset := float64(hour.Hour) + 0.5 - 24*result.Outages[0].StartDay; math.Abs(offset-r.OutageHours/2) <= r.OutageHours/2+marginHours {
				hours, unavailablePPM, repairPercent = append(hours, offset), append(unavailablePPM, hour.UnavailablePPM), append(repairPercent, hour.RepairPercent)
			}
		}
		unavailable.Series = append(unavailable.Series, plot.Series{Name: result.Policy, X: hours, Y: unavailablePPM})
		repair.Series = append(repair.Series, plot.Series{Name: result.Policy, X: hours, Y: repairPercent})
	}
	return unavailable, repair
}
