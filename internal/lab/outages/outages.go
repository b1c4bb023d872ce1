// Package outages simulates the loss of each time zone and of the largest ISPs under several policies.
package outages

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/lab/simulate"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

const (
	// An outage of at least isolatedShare of the peers causes enough repair to protect against the next one, so each of
	// its start times has its own simulation.
	isolatedShare = 0.2
	// followUpHours are simulated after the last outage, so that copies on peers that never return expire.
	followUpHours = 96
)

// Options are the parameters of Run.
type Options struct {
	// Simulation.Scenario supplies the outages' start days and length, and the changes to labels.
	Simulation simulate.Options
	// Baselines run without the copy limit.
	Baselines []string
	// ZoneCount and ISPCount are the numbers of the largest time zones and ISPs that fail.
	ZoneCount, ISPCount int
	// ObservedDay, unless 0, is the start of an earlier outage of the same peers, from which the policy can learn.
	ObservedDay float64
}

// Validate returns an error that names the first parameter that is out of range, whatever the trace.
func (o *Options) Validate() error {
	days := o.Simulation.Scenario.OutageDays
	switch {
	case len(days) == 0 || !(slices.Min(days) > o.Simulation.WarmupDays):
		return fmt.Errorf("outage days are %v; expected at least one, each after the %v warm-up days", days, o.Simulation.WarmupDays)
	case !(o.ObservedDay >= 0 && o.ObservedDay < slices.Min(days)):
		return fmt.Errorf("observed day is %v; expected 0 to the first outage day, %v", o.ObservedDay, slices.Min(days))
	}
	for _, name := range o.listPolicies() {
		simulation := o.buildSimulationOptions(name, Target{ISP: simulate.LargestLabel}, days)
		if err := simulation.Validate(); err != nil {
			return err
		}
	}
	return nil
}

func (o *Options) listPolicies() []string {
	return append([]string{o.Simulation.Settings.Name}, o.Baselines...)
}

func (o *Options) buildSimulationOptions(policyName string, target Target, days []float64) simulate.Options {
	simulation := o.Simulation
	simulation.SelectPolicy(policyName)
	if o.ObservedDay > 0 {
		days = append([]float64{o.ObservedDay}, days...)
	}
	scenario := &simulation.Scenario
	scenario.OutageTimeZone, scenario.OutageISP, scenario.OutageDays = target.TimeZone, target.ISP, days
	return simulation
}

// Target is a time zone or an ISP.
type Target struct {
	// TimeZone is a UTC offset in hours.
	TimeZone  string  `json:"time_zone,omitempty"`
	ISP       string  `json:"isp,omitempty"`
	PeerShare float64 `json:"peer_share"`
}

func (t Target) String() string {
	if t.ISP != "" {
		return "ISP " + t.ISP
	}
	return "zone " + t.TimeZone
}

// Result describes the outages of one target under one policy.
type Result struct {
	Target    Target                  `json:"target"`
	Policy    string                  `json:"policy"`
	LostFiles int64                   `json:"lost_files"`
	Outages   []simulate.OutageReport `json:"outages"`
	// Hours are those of the simulation that has the first outage.
	Hours []simulate.HourReport `json:"-"`
}

// Report has one Result for each target and policy.
type Report struct {
	OutageHours float64  `json:"outage_hours"`
	Results     []Result `json:"results"`
}

// WriteSummary writes one row for each Result, with means and maxima over the start times.
func (r *Report) WriteSummary(writer io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Simulated outages of %g hours; unreachable files in ppm, recovery to 100 ppm in hours\n", r.OutageHours)
	fmt.Fprintf(&text, "%-16s %5s %-15s %8s %8s %9s %7s %7s %5s\n", "Target", "Peers", "Policy", "Mean", "Peak", "Recovery", "Longest", "Repair", "Lost")
	for _, result := range r.Results {
		var meanPPM, peakPPM, meanHours, longestHours, repairPercent float64
		for _, outage := range result.Outages {
			count, hours := float64(len(result.Outages)), outage.RecoverySeconds/time.Hour.Seconds()
			meanPPM, meanHours, repairPercent = meanPPM+outage.UnavailablePPM/count, meanHours+hours/count, repairPercent+outage.RepairPercent/count
			peakPPM, longestHours = max(peakPPM, outage.PeakUnavailablePPM), max(longestHours, hours)
		}
		fmt.Fprintf(&text, "%-16s %4.0f%% %-15s %8.1f %8.0f %9.1f %7.1f %6.1f%% %5d\n",
			result.Target, 100*result.Target.PeerShare, result.Policy, meanPPM, peakPPM, meanHours, longestHours, repairPercent, result.LostFiles)
	}
	_, err := io.WriteString(writer, text.String())
	return err
}

// job is one simulation, which adds its outages to Results[resultIndex].
type job struct {
	resultIndex int
	options     simulate.Options
	report      *simulate.Report
}

// Run simulates every target under every policy, one simulation per core.
func Run(ctx context.Context, source *trace.Trace, options Options) (*Report, error) {
	report, jobs, err := planJobs(source, options)
	if err != nil {
		return nil, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, current := range jobs {
		group.Go(func() (err error) {
			scenario := &current.options.Scenario
			endHours := 24*slices.Max(scenario.OutageDays) + scenario.OutageHours + followUpHours
			current.report, err = simulate.Run(groupContext, source.Truncate(time.Duration(endHours*float64(time.Hour))), current.options)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, current := range jobs {
		result, outages := &report.Results[current.resultIndex], current.report.Outages
		if options.ObservedDay > 0 {
			outages = outages[1:]
		}
		result.Outages, result.LostFiles = append(result.Outages, outages...), result.LostFiles+current.report.LostFiles
		if result.Hours == nil {
			result.Hours = current.report.Hours
		}
	}
	return report, nil
}

func planJobs(source *trace.Trace, options Options) (*Report, []*job, error) {
	if err := options.Validate(); err != nil {
		return nil, nil, err
	}
	days, targets := options.Simulation.Scenario.OutageDays, listTargets(source, max(options.ZoneCount, 0), max(options.ISPCount, 0))
	if len(targets) == 0 {
		return nil, nil, fmt.Errorf("zones is %d and ISPs is %d, which selects none of the trace's labels", options.ZoneCount, options.ISPCount)
	}
	report := &Report{OutageHours: options.Simulation.Scenario.OutageHours}
	var jobs []*job
	for _, target := range targets {
		daysPerJob := len(days)
		if target.PeerShare >= isolatedShare {
			daysPerJob = 1
		}
		for _, name := range options.listPolicies() {
			for jobDays := range slices.Chunk(days, daysPerJob) {
				jobs = append(jobs, &job{resultIndex: len(report.Results), options: options.buildSimulationOptions(name, target, jobDays)})
			}
			report.Results = append(report.Results, Result{Target: target, Policy: name})
		}
	}
	return report, jobs, nil
}

// listTargets returns the largest declared time zones, then the largest declared ISPs.
func listTargets(source *trace.Trace, zoneCount, ispCount int) (targets []Target) {
	zones, peerCounts := source.RankLabels((*trace.Peer).FormatTimeZone)
	for _, zone := range zones[:min(zoneCount, len(zones))] {
		targets = append(targets, Target{TimeZone: zone, PeerShare: float64(peerCounts[zone]) / float64(len(source.Peers))})
	}
	isps, peerCounts := source.RankLabels((*trace.Peer).FormatISP)
	for _, isp := range isps[:min(ispCount, len(isps))] {
		targets = append(targets, Target{ISP: isp, PeerShare: float64(peerCounts[isp]) / float64(len(source.Peers))})
	}
	return targets
}
