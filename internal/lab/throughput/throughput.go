// Package throughput measures the peak request rate of Holdfast, SeaweedFS, MinIO and nginx with one closed-loop client.
//
// The systems run one after another on loopback, each on an empty directory and with fresh random content. Every body
// is compared with what was uploaded, and any error ends the run.
package throughput

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
)

const (
	apiNative = "native"
	apiS3     = "s3"

	protocolHTTP  = "http"
	protocolHTTPS = "https"
	protocolHTTP2 = "h2"

	// Random files of minFileBytes are distinct.
	minFileBytes      = 16
	maxLargeFileBytes = 1 << 30

	minLoadFactor, maxLoadFactor = 0.01, 100
	maxPeakRate                  = 1_000_000
)

// workload is one kind of request.
type workload struct{ isUpload, isLarge bool }

var workloads = map[string]workload{
	"get-small": {},
	"get-large": {isLarge: true},
	"put-small": {isUpload: true},
	"put-large": {isUpload: true, isLarge: true},
}

// Run measures each workload on each API of each system, over each protocol.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if min(options.SmallFileCount, options.LargeFileCount) < options.ConnectionCount {
		options.Logger.Warn("with fewer files than connections, concurrent reads share fetches, which raises uncached rates",
			"small_files", options.SmallFileCount, "large_files", options.LargeFileCount, "connections", options.ConnectionCount)
	}
	report, content := &Report{Options: options}, newContentSource(int(options.LargeFileBytes))
	for _, protocol := range options.Protocols {
		for _, name := range options.Systems {
			results, err := measureSystem(ctx, &options, name, protocol, content)
			if err != nil {
				return nil, fmt.Errorf("%s over %s: %w", name, protocol, err)
			}
			report.Results = append(report.Results, results...)
		}
	}
	return report, nil
}

// measureSystem keeps the system's directory after a failure.
func measureSystem(ctx context.Context, options *Options, name, protocol string, content *contentSource) (results []Result, err error) {
	directory, err := os.MkdirTemp(options.Directory, "throughput-")
	if err != nil {
		return nil, err
	}
	s := &system{options: options, directory: directory, protocol: protocol, endpoints: map[string]endpoint{}, debugAddresses: map[string]string{}}
	defer func() {
		s.stopProcesses()
		if err == nil || ctx.Err() != nil {
			err = errors.Join(err, os.RemoveAll(directory))
		} else {
			options.Logger.Warn("keeping the failed run's data and logs", "directory", directory)
		}
	}()
	if err := s.createCertificate(); err != nil {
		return nil, err
	}
	if err := systemStarters[name](ctx, s); err != nil {
		return nil, err
	}
	for _, workloadName := range options.Workloads {
		for _, api := range options.APIs {
			if s.endpoints[api] == nil || isRedundant(options, name, workloads[workloadName]) {
				continue
			}
			m := measurement{system: s, endpoint: s.endpoints[api], content: content, Result: Result{System: name, API: api, Protocol: protocol, Workload: workloadName}}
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
