package mainjob

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
)

// Options describes a benchmark. Run sets the load's gateways, token, duration, time scale and seed from the replay.
type Options struct {
	// TraceDirectory is empty for a generated trace.
	TraceDirectory string `json:"trace"`
	// Replay.Directory is empty for a temporary directory, which is removed unless the run fails.
	Replay replay.Options `json:"replay"`
	Load   load.Options   `json:"load"`
	// DiskScanCount is the number of checks of the copy limit during the window. One more follows the audit.
	DiskScanCount int `json:"disk_scans"`
	// CacheWarmup is the duration of unmeasured reads before the window.
	CacheWarmup time.Duration `json:"cache_warmup_ns,omitempty"`
	// SkipsAudit ends the run with the window.
	SkipsAudit bool `json:"skips_audit,omitempty"`
	// Faults are injected in turn, each in an equal period of the window.
	Faults []string     `json:"faults,omitempty"`
	Logger *slog.Logger `json:"-"`
}

// NewBenchmarkOptions returns the defaults of the benchmark command.
func NewBenchmarkOptions() Options {
	options := Options{Replay: replay.NewDefaultOptions(), Load: load.NewDefaultOptions(), DiskScanCount: 2}
	options.Replay.PeerCount = 300
	// Deadlines are not scaled. Below 0.2, a 20 Mbit/s peer cannot send 1 MB in 2 s even when it is idle.
	options.Replay.UplinkScale = 0.25
	options.Load.FileCount, options.Load.ReadRate, options.Load.UploadRate = 20_000, 5000, 20
	return options
}

// Validate returns an error that names the first parameter that is out of range.
func (o *Options) Validate() error {
	if o.DiskScanCount < 0 {
		return fmt.Errorf("disk scans is %d; expected at least 0", o.DiskScanCount)
	}
	for _, fault := range o.Faults {
		if !slices.Contains(faultNames, fault) {
			return fmt.Errorf("fault is %q; expected one of %v", fault, faultNames)
		}
	}
	if err := o.Replay.Validate(); err != nil {
		return err
	}
	if o.TraceDirectory == "" && (o.Replay.PeerCount == 0 || o.Replay.Hours == 0) {
		return fmt.Errorf("peers is %d and hours is %v; a generated trace needs both to be positive", o.Replay.PeerCount, o.Replay.Hours)
	}
	return o.Load.Validate()
}
