// Package household measures how a peer's link shares an emulated home connection with the household.
//
// Each trial runs package link between one home and several gateways, over the kernel's TCP. There is no disk.
package household

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	bytesPerMegabit     = 1e6 / 8
	maxTrialCount       = 2000
	maxKernelBurstBytes = 1 << 20
)

// pacers create an Uplink for a link of the given rate.
var pacers = map[string]func(bytesPerSecond int64) *link.Uplink{
	"none":     func(int64) *link.Uplink { return link.NewFixedUplink(0) },
	"manual":   func(rate int64) *link.Uplink { return link.NewFixedUplink(rate * 9 / 10) },
	"adaptive": func(int64) *link.Uplink { return link.NewUplink(0) },
}

// Options is a grid. Every combination is one trial, and all trials run at once.
type Options struct {
	UplinkMbits       []float64
	RoundTrips        []time.Duration
	LossRates         []float64
	Pacers, Scenarios []string
	GatewayCount      int
	// KernelBurstBytes is that of homelink.Link.
	KernelBurstBytes int
	Duration         time.Duration
	Seed             uint64
}

// NewDefaultOptions returns a grid that needs a few cores.
func NewDefaultOptions() Options {
	return Options{
		UplinkMbits: []float64{1, 5, 20}, RoundTrips: []time.Duration{20 * time.Millisecond, 120 * time.Millisecond},
		LossRates: []float64{0.0001}, Pacers: []string{"none", "adaptive"}, Scenarios: slices.Sorted(maps.Keys(scenarios)),
		GatewayCount: 8, Duration: 30 * time.Second, Seed: 1,
	}
}

// Validate returns an error that names the first invalid option.
func (o *Options) Validate() error {
	trialCount := len(o.UplinkMbits) * len(o.RoundTrips) * len(o.LossRates) * len(o.Pacers) * len(o.Scenarios)
	switch {
	case trialCount < 1 || trialCount > maxTrialCount:
		return fmt.Errorf("the grid has %d trials; expected 1 to %d", trialCount, maxTrialCount)
	case slices.ContainsFunc(o.UplinkMbits, func(rate float64) bool { return !(rate >= 0.1 && rate <= 1000) }):
		return fmt.Errorf("uplinks are %v; expected 0.1 to 1000 Mbit/s", o.UplinkMbits)
	case slices.Min(o.RoundTrips) < 0 || slices.Max(o.RoundTrips) > time.Second:
		return fmt.Errorf("round trips are %v; expected 0s to 1s", o.RoundTrips)
	case slices.ContainsFunc(o.LossRates, func(rate float64) bool { return !(rate >= 0 && rate <= 0.1) }):
		return fmt.Errorf("loss rates are %v; expected 0 to 0.1", o.LossRates)
	case slices.ContainsFunc(o.Pacers, func(name string) bool { return pacers[name] == nil }):
		return fmt.Errorf("pacers are %v; expected some of %v", o.Pacers, slices.Sorted(maps.Keys(pacers)))
	case slices.ContainsFunc(o.Scenarios, func(name string) bool { return scenarios[name] == nil }):
		return fmt.Errorf("scenarios are %v; expected some of %v", o.Scenarios, slices.Sorted(maps.Keys(scenarios)))
	case o.GatewayCount < 1 || o.GatewayCount > 128:
		return fmt.Errorf("gateway count is %d; expected 1 to 128", o.GatewayCount)
	case o.KernelBurstBytes != 0 && (o.KernelBurstBytes < homelink.MinKernelBurstBytes || o.KernelBurstBytes > maxKernelBurstBytes):
		return fmt.Errorf("tbf burst is %d bytes; expected 0, or %d to %d", o.KernelBurstBytes, homelink.MinKernelBurstBytes, maxKernelBurstBytes)
	case o.Duration < time.Second || o.Duration > time.Hour:
		return fmt.Errorf("duration is %v; expected 1s to 1h", o.Duration)
	}
	return nil
}

// Result describes one trial. Shares are of the link's rate in IP bytes, of which payload can be at most 96.5%.
type Result struct {
	Scenario    string  `json:"scenario"`
	UplinkMbits float64 `json:"uplink_mbit_s"`
	RoundTripMs int64   `json:"round_trip_ms"`
	LossRate    float64 `json:"loss_rate"`
	Pacer       string  `json:"pacer"`
	// FirstEstimate and LastEstimate are the measured capacity before and after the scenario, as shares.
	FirstEstimate float64 `json:"first_estimate"`
	LastEstimate  float64 `json:"last_estimate"`
	// PaddingBytes is what the first estimate cost.
	PaddingBytes int64 `json:"padding_bytes"`
	// Utilization is the share that reached the gateways as TCP payload.
	Utilization float64 `json:"utilization"`
	// DownlinkUtilization is the share of the downlink that carried IP bytes.
	DownlinkUtilization float64 `json:"downlink_utilization"`
	// HouseholdDelayP95Ms is what the echoes of another program in the home took beyond the round trip without queues.
	HouseholdDelayP95Ms int64 `json:"household_delay_p95_ms"`
	// These delays are those of the emulated queues, and 0 with the kernel's.
	UplinkDelayP95Ms   int64 `json:"uplink_delay_p95_ms"`
	DownlinkDelayP95Ms int64 `json:"downlink_delay_p95_ms"`
	PingP99Ms          int64 `json:"ping_p99_ms"`
	PhotoP50Ms         int64 `json:"photo_p50_ms"`
	PhotoP99Ms         int64 `json:"photo_p99_ms"`
	// LatePhotoCount of the PhotoCount photos passed their deadline.
	PhotoCount     int   `json:"photo_count"`
	LatePhotoCount int64 `json:"late_photo_count"`
}

// Report is the results in the order of the grid.
type Report []Result

// WriteSummary writes a table.
func (r Report) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "scenario\tMbit/s\tRTT ms\tloss\tpacer\testimates\tpadding MB\tup used\thousehold p95\tup p95\tdown used\tdown p95\tping p99\tphoto p50\tphoto p99\tlate")
	for _, row := range r {
		fmt.Fprintf(table, "%s\t%g\t%d\t%g%%\t%s\t%.0f%% %.0f%%\t%.1f\t%.1f%%\t%d\t%d\t%.0f%%\t%d\t%d\t%d\t%d\t%d/%d\n",
			row.Scenario, row.UplinkMbits, row.RoundTripMs, 100*row.LossRate, row.Pacer, 100*row.FirstEstimate, 100*row.LastEstimate,
			float64(row.PaddingBytes)/1e6, 100*row.Utilization, row.HouseholdDelayP95Ms, row.UplinkDelayP95Ms,
			100*row.DownlinkUtilization, row.DownlinkDelayP95Ms, row.PingP99Ms, row.PhotoP50Ms, row.PhotoP99Ms, row.LatePhotoCount, row.PhotoCount)
	}
	return table.Flush()
}

func (o *Options) listTrials() (report Report) {
	for _, scenario := range o.Scenarios {
		for _, mbits := range o.UplinkMbits {
			for _, roundTrip := range o.RoundTrips {
				for _, lossRate := range o.LossRates {
					for _, pacer := range o.Pacers {
						report = append(report, Result{
							Scenario: scenario, UplinkMbits: mbits, RoundTripMs: roundTrip.Milliseconds(), LossRate: lossRate, Pacer: pacer,
						})
					}
				}
			}
		}
	}
	return report
}

// Run executes the grid. It has the requirements of homelink.NewNetwork.
func Run(ctx context.Context, options Options) (Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	network, err := homelink.NewNetwork(options.Seed)
	if err != nil {
		return nil, err
	}
	defer network.Close()
	report := options.listTrials()
	failures := make([]error, len(report))
	var trials sync.WaitGroup
	for index := range report {
		trials.Go(func() { failures[index] = runTrial(ctx, network, &options, &report[index]) })
	}
	trials.Wait()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return report, errors.Join(failures...)
}
