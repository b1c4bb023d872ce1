// Package throughput measures the peak request rate of Holdfast, SeaweedFS and MinIO with one closed-loop client.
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

// Run measures each workload on each API of each system.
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
