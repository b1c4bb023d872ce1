// Package throughput measures the peak request rate of Holdfast, SeaweedFS and MinIO with one closed-loop client.
//
// The systems run one after another on loopback, each on an empty directory and with fresh random content. Every body
// is compared with what was uploaded, and any error ends the run.
package throughput

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	apiNative = "native"
	apiS3     = "s3"

	smallFileBytes = 16 << 10
	largeFileBytes = 1536 << 10
)

// workload is one kind of request.
type workload struct {
	isUpload bool
	fileSize int
}

var workloads = map[string]workload{
	"get-small": {fileSize: smallFileBytes},
	"get-large": {fileSize: largeFileBytes},
	"put-small": {isUpload: true, fileSize: smallFileBytes},
	"put-large": {isUpload: true, fileSize: largeFileBytes},
}

// Options describes a run.
type Options struct {
	Systems   []string `json:"systems"`
	APIs      []string `json:"apis"`
	Workloads []string `json:"workloads"`
	// ServerCPUs is a CPU list for taskset. It applies to every server process.
	ServerCPUs      string        `json:"server_cpus"`
	ConnectionCount int           `json:"connections"`
	Duration        time.Duration `json:"duration_ns"`
	Warmup          time.Duration `json:"warmup_ns"`
	SmallFileCount  int           `json:"small_files"`
	LargeFileCount  int           `json:"large_files"`
	// ZipfExponent is zero for uniform reads.
	ZipfExponent float64  `json:"zipf_exponent"`
	PeerCount    int      `json:"peers"`
	GatewayCount int      `json:"gateways"`
	CacheBytes   int64    `json:"gateway_cache_bytes"`
	GatewayFlags []string `json:"gateway_flags"`
	PeerFlags    []string `json:"peer_flags"`

	Executable string `json:"-"`
	// Directory is the parent of each system's temporary directory.
	Directory string `json:"-"`
	// ProfileDirectory, if not empty, receives a CPU profile of one Holdfast process per role and measurement.
	ProfileDirectory string       `json:"-"`
	Logger           *slog.Logger `json:"-"`
}

// NewDefaultOptions returns the defaults of the throughput command.
func NewDefaultOptions() Options {
	return Options{
		Systems: []string{"holdfast", "holdfast-uncached", "holdfast-target-3"}, APIs: []string{apiNative, apiS3},
		Workloads:       []string{"get-small", "get-large", "put-small"},
		ConnectionCount: 64, Duration: 5 * time.Second, Warmup: time.Second, SmallFileCount: 10_000, LargeFileCount: 256,
		PeerCount: 12, GatewayCount: 1, CacheBytes: 2 << 30,
	}
}

// Validate returns an error that names the first parameter that is out of range.
func (o *Options) Validate() error {
	err := errors.Join(
		checkNames("systems", o.Systems, slices.Sorted(maps.Keys(systemStarters))),
		checkNames("apis", o.APIs, []string{apiNative, apiS3}),
		checkNames("workloads", o.Workloads, slices.Sorted(maps.Keys(workloads))))
	switch {
	case err != nil:
		return err
	case min(o.ConnectionCount, o.SmallFileCount, o.LargeFileCount, o.PeerCount, o.GatewayCount) < 1:
		return fmt.Errorf("connections is %d, small files %d, large files %d, peers %d and gateways %d; expected at least 1 each",
			o.ConnectionCount, o.SmallFileCount, o.LargeFileCount, o.PeerCount, o.GatewayCount)
	case o.Duration < time.Second || o.Warmup < 0:
		return fmt.Errorf("duration is %v and warmup %v; expected at least 1s and 0s", o.Duration, o.Warmup)
	case !(o.ZipfExponent >= 0 && o.ZipfExponent <= 4):
		return fmt.Errorf("zipf exponent is %v; expected 0 to 4", o.ZipfExponent)
	}
	return nil
}

func checkNames(parameter string, names, allowed []string) error {
	for _, name := range names {
		if !slices.Contains(allowed, name) {
			return fmt.Errorf("%s contains %q; expected any of %s", parameter, name, strings.Join(allowed, ", "))
		}
	}
	return nil
}

// Result is one measurement.
type Result struct {
	System            string  `json:"system"`
	API               string  `json:"api"`
	Workload          string  `json:"workload"`
	RequestsPerSecond float64 `json:"requests_per_s"`
	P50Milliseconds   float64 `json:"p50_ms"`
	P99Milliseconds   float64 `json:"p99_ms"`
	// CPUMicroseconds is the servers' CPU time per request, by role. It is empty on systems other than Linux.
	CPUMicroseconds map[string]float64 `json:"cpu_us_per_request"`
	// PeerByteRatio is the bytes that Holdfast's gateways fetched from peers, over the bytes that clients read.
	PeerByteRatio float64 `json:"peer_byte_ratio,omitempty"`
}

// Report is the result of a run.
type Report struct {
	Options Options  `json:"options"`
	Results []Result `json:"results"`
}

// WriteSummary prints the report for a person.
func (r *Report) WriteSummary(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 1, ' ', 0)
	_, _ = fmt.Fprintln(table, "system\tapi\tworkload\treq/s\tp50 ms\tp99 ms\tpeer bytes\tCPU us/request") // Flush reports write errors.
	for _, result := range r.Results {
		var costs []string
		for _, role := range slices.Sorted(maps.Keys(result.CPUMicroseconds)) {
			if cost := result.CPUMicroseconds[role]; cost >= 0.5 {
				costs = append(costs, fmt.Sprintf("%s %.0f", role, cost))
			}
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%.0f\t%.2f\t%.1f\t%.3f\t%s\n", result.System, result.API, result.Workload,
			result.RequestsPerSecond, result.P50Milliseconds, result.P99Milliseconds, result.PeerByteRatio, strings.Join(costs, ", "))
	}
	return table.Flush()
}

// Run measures each workload on each API of each system.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	report, content := &Report{Options: options}, newContentSource()
	for _, name := range options.Systems {
		results, err := measureSystem(ctx, &options, name, content)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		report.Results = append(report.Results, results...)
	}
	return report, nil
}

// measureSystem keeps the system's directory after a failure.
func measureSystem(ctx context.Context, options *Options, name string, content *contentSource) (results []Result, err error) {
	directory, err := os.MkdirTemp(options.Directory, "throughput-")
	if err != nil {
		return nil, err
	}
	s := &system{options: options, directory: directory, endpoints: map[string]endpoint{}, debugAddresses: map[string]string{}}
	defer func() {
		s.stopProcesses()
		if err == nil || ctx.Err() != nil {
			err = errors.Join(err, os.RemoveAll(directory))
		} else {
			options.Logger.Warn("keeping the failed run's data and logs", "directory", directory)
		}
	}()
	if err := systemStarters[name](ctx, s); err != nil {
		return nil, err
	}
	for _, workloadName := range options.Workloads {
		for _, api := range options.APIs {
			if s.endpoints[api] == nil || isRedundant(options, name, workloads[workloadName]) {
				continue
			}
			m := measurement{system: s, endpoint: s.endpoints[api], content: content, Result: Result{System: name, API: api, Workload: workloadName}}
			if err := m.measureWorkload(ctx, workloads[workloadName]); err != nil {
				return nil, fmt.Errorf("%s on the %s API: %w", workloadName, api, err)
			}
			options.Logger.Info("measured", "system", name, "api", api, "workload", workloadName, "requests_per_s", int(m.RequestsPerSecond))
			results = append(results, m.Result)
		}
	}
	return results, nil
}

// isRedundant reports whether a variant of Holdfast would only repeat a measurement of the plain one.
func isRedundant(options *Options, name string, w workload) bool {
	return slices.Contains(options.Systems, "holdfast") && (name == "holdfast-uncached" && w.isUpload || name == "holdfast-target-3" && !w.isUpload)
}
