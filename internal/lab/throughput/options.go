package throughput

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"
)

// Options describes a run.
type Options struct {
	Systems   []string `json:"systems"`
	APIs      []string `json:"apis"`
	Workloads []string `json:"workloads"`
	Protocols []string `json:"protocols"`
	// ServerCPUs is a CPU list for taskset. It applies to every server process, unless GatewayCPUs does.
	ServerCPUs      string        `json:"server_cpus"`
	GatewayCPUs     string        `json:"gateway_cpus"`
	ConnectionCount int           `json:"connections"`
	Duration        time.Duration `json:"duration_ns"`
	Warmup          time.Duration `json:"warmup_ns"`
	SmallFileCount  int           `json:"small_files"`
	LargeFileCount  int           `json:"large_files"`
	SmallFileBytes  int64         `json:"small_file_bytes"`
	LargeFileBytes  int64         `json:"large_file_bytes"`
	// LoadFactors are multiples of the peak rate, each of which is then offered in an open loop. A positive PeakRate,
	// in requests per second, replaces the measured one.
	LoadFactors []float64 `json:"load_factors"`
	PeakRate    float64   `json:"peak_rate"`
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
		Workloads: []string{"get-small", "get-large", "put-small"}, Protocols: []string{protocolHTTP},
		ConnectionCount: 64, Duration: 5 * time.Second, Warmup: time.Second, SmallFileCount: 10_000, LargeFileCount: 256,
		PeerCount: 12, GatewayCount: 1, CacheBytes: 2 << 30, SmallFileBytes: 16 << 10, LargeFileBytes: 1536 << 10,
	}
}

// Validate returns an error that names the first parameter that is out of range.
func (o *Options) Validate() error {
	err := errors.Join(
		checkNames("systems", o.Systems, slices.Sorted(maps.Keys(systemStarters))),
		checkNames("apis", o.APIs, []string{apiNative, apiS3}),
		checkNames("protocols", o.Protocols, []string{protocolHTTP, protocolHTTPS, protocolHTTP2}),
		checkNames("workloads", o.Workloads, slices.Sorted(maps.Keys(workloads))))
	switch {
	case err != nil:
		return err
	case min(o.ConnectionCount, o.SmallFileCount, o.LargeFileCount, o.PeerCount, o.GatewayCount) < 1:
		return fmt.Errorf("connections is %d, small files %d, large files %d, peers %d and gateways %d; expected at least 1 each",
			o.ConnectionCount, o.SmallFileCount, o.LargeFileCount, o.PeerCount, o.GatewayCount)
	case o.SmallFileBytes < minFileBytes || o.LargeFileBytes < o.SmallFileBytes || o.LargeFileBytes > maxLargeFileBytes:
		return fmt.Errorf("small file bytes is %d and large file bytes %d; expected ascending values from %d to %d",
			o.SmallFileBytes, o.LargeFileBytes, minFileBytes, maxLargeFileBytes)
	case slices.ContainsFunc(o.LoadFactors, func(factor float64) bool { return !(factor >= minLoadFactor && factor <= maxLoadFactor) }):
		return fmt.Errorf("load factors is %v; expected values from %v to %v", o.LoadFactors, minLoadFactor, maxLoadFactor)
	case o.PeakRate != 0 && !(o.PeakRate >= 1 && o.PeakRate <= maxPeakRate && len(o.LoadFactors) > 0):
		return fmt.Errorf("peak rate is %v and load factors %v; expected 0, or 1 to %d with a load factor", o.PeakRate, o.LoadFactors, maxPeakRate)
	case slices.ContainsFunc(o.Protocols, func(protocol string) bool { return protocol != protocolHTTP }) &&
		(slices.Contains(o.Systems, "seaweedfs") || slices.Contains(o.Systems, "minio")):
		return fmt.Errorf("protocols is %v; expected only %s with seaweedfs and minio", o.Protocols, protocolHTTP)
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
