// Package load generates open-loop HTTP traffic against a cluster and checks every answer.
//
// Requests arrive as a Poisson process whatever the cluster does, and latency is measured from each request's
// scheduled time. File content is an AES-CTR key stream under a key that is random for each Generator, so it is fresh,
// incompressible and checked without being stored. A Generator's Preload, Run and Audit are called one at a time.
package load

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
)

const (
	// DefaultMeanFileSize is the default of Options.MeanFileSize.
	DefaultMeanFileSize = 16 << 10

	maxMeanFileSize = 1 << 30
	minSizeScale    = 1e-5
	maxRate         = 10_000_000
	maxHourCount    = 10_000
	// lateReadTimeout is how long a read continues after its deadline, so that late bodies are measured and checked.
	lateReadTimeout = 4 * time.Second
	// uploadTimeout is added to a file's read deadline to give the timeout of its upload.
	uploadTimeout = 30 * time.Second
)

// Options describes the traffic.
type Options struct {
	// Gateways are base URLs; requests rotate over them.
	Gateways []string `json:"-"`
	Token    string   `json:"-"`
	// FileCount is the number of files that Preload uploads.
	FileCount    int   `json:"files"`
	MeanFileSize int64 `json:"mean_file_size"`
	// Archive, unless nil, has files that the cluster stores already. They get most reads, and all deletes.
	Archive *Archive `json:"-"`
	// FixedSize gives every file MeanFileSize bytes instead of a log-normal size.
	FixedSize bool `json:"fixed_size"`
	// ZipfExponent skews popularity; 0 is uniform.
	ZipfExponent float64 `json:"zipf"`
	// NameShare is the share of the files that are uploaded, read and deleted by name, and not by hash.
	NameShare float64 `json:"name_share,omitempty"`
	// ReadRate, UploadRate and DeleteRate are requests per second.
	ReadRate   float64 `json:"read_rate"`
	UploadRate float64 `json:"upload_rate"`
	DeleteRate float64 `json:"delete_rate,omitempty"`
	// MaxInFlight bounds the concurrent requests of each of those kinds.
	MaxInFlight int `json:"max_in_flight"`
	// SizeScale is the factor by which the files are smaller than those that they represent, whose deadlines apply; 0 is 1.
	SizeScale float64 `json:"size_scale,omitempty"`
	// Slice is this generator's part of the files and of the rates, which are totals over all slices.
	Slice partition.Slice `json:"-"`
	// StartTime, unless zero, is when Run sends its first request.
	StartTime time.Time `json:"-"`
	// HealthInterval, unless zero, is the time between health checks during Run and Audit. Gateways that fail one get no requests.
	HealthInterval time.Duration `json:"-"`
	// BalancesLoad sends each request to the gateway with the fewest in flight, instead of to each in turn.
	BalancesLoad bool `json:"-"`
	// BulkConcurrency is the number of concurrent requests of Preload and Audit.
	BulkConcurrency int `json:"-"`
	// Seed determines sizes, arrival times and popularity, but not content.
	Seed     uint64        `json:"seed"`
	Duration time.Duration `json:"-"`
	// Drain, unless zero, is how long reads may continue after Duration. One that is then within its deadline is no miss.
	Drain time.Duration `json:"-"`
	// TimeScale is trace seconds per real second; it sets the length of the report's hours.
	TimeScale float64 `json:"-"`
	// StatusInterval is the time between requests for the status; 0 selects one that suits TimeScale.
	StatusInterval time.Duration `json:"-"`
	// RetryTimeout is how long Preload and Audit retry without any success before they fail.
	RetryTimeout time.Duration `json:"-"`
	// OnAcknowledged, when set, receives the hash of each acknowledged upload. It must not block.
	OnAcknowledged func(hash [32]byte) `json:"-"`
	// OnRead, when set, receives the result of each read of Run. It must not block.
	OnRead func(ReadResult) `json:"-"`
	// Logger receives progress; nil discards it.
	Logger *slog.Logger `json:"-"`
}

// ReadResult describes one read. One that is correct but late has not failed.
type ReadResult struct {
	Hash              [32]byte
	ScheduledTime     time.Time
	Latency, Deadline time.Duration
	HasFailed         bool
	// IsMiss is set if the read has failed or is late.
	IsMiss bool
	// Cause is the key in Report.MissCauses, or empty. Detail has a failure's error or response.
	Cause, Detail string
	IsCacheHit    bool
}

// NewDefaultOptions returns the defaults of the load command.
func NewDefaultOptions() Options {
	return Options{
		FileCount: 1000, MeanFileSize: DefaultMeanFileSize, ZipfExponent: 0.9, ReadRate: 1000, UploadRate: 10,
		MaxInFlight: 4096, Seed: 1, Duration: time.Minute, TimeScale: 1, RetryTimeout: 30 * time.Second, BulkConcurrency: 64,
	}
}

// Validate returns an error that names the first traffic parameter that is out of range.
func (o *Options) Validate() error {
	switch {
	case o.FileCount < 0:
		return fmt.Errorf("files is %d; expected at least 0", o.FileCount)
	case o.FileCount == 0 && o.ReadRate > 0 && o.Archive == nil:
		return errors.New("files is 0; reads need at least 1 preloaded file")
	case o.FileCount > 0 && o.FileCount < o.Slice.GetCount():
		return fmt.Errorf("files is %d; expected at least 1 for each of the %d slices", o.FileCount, o.Slice.GetCount())
	case !(o.SizeScale == 0 || o.SizeScale >= minSizeScale && o.SizeScale <= 1):
		return fmt.Errorf("size scale is %v; expected %v to 1", o.SizeScale, minSizeScale)
	case o.BulkConcurrency < 1:
		return fmt.Errorf("bulk concurrency is %d; expected at least 1", o.BulkConcurrency)
	case o.Drain < 0:
		return fmt.Errorf("drain is %v; expected at least 0", o.Drain)
	case o.HealthInterval < 0:
		return fmt.Errorf("health interval is %v; expected at least 0", o.HealthInterval)
	case o.MeanFileSize < minFileSize || o.MeanFileSize > maxMeanFileSize:
		return fmt.Errorf("mean file size is %d bytes; expected %d to %d", o.MeanFileSize, minFileSize, maxMeanFileSize)
	case !(o.ZipfExponent >= 0 && o.ZipfExponent <= 4):
		return fmt.Errorf("zipf exponent is %v; expected 0 to 4", o.ZipfExponent)
	case !(o.ReadRate >= 0 && o.ReadRate <= maxRate):
		return fmt.Errorf("read rate is %v; expected 0 to %d per second", o.ReadRate, maxRate)
	case !(o.UploadRate >= 0 && o.UploadRate <= maxRate):
		return fmt.Errorf("upload rate is %v; expected 0 to %d per second", o.UploadRate, maxRate)
	case !(o.DeleteRate >= 0 && o.DeleteRate <= maxRate):
		return fmt.Errorf("delete rate is %v; expected 0 to %d per second", o.DeleteRate, maxRate)
	case !(o.NameShare >= 0 && o.NameShare <= 1):
		return fmt.Errorf("name share is %v; expected 0 to 1", o.NameShare)
	case o.MaxInFlight < 1:
		return fmt.Errorf("max in flight is %d; expected at least 1", o.MaxInFlight)
	case !(o.TimeScale > 0) || math.IsInf(o.TimeScale, 0):
		return fmt.Errorf("time scale is %v; expected a positive number", o.TimeScale)
	case o.Duration <= 0:
		return fmt.Errorf("duration is %v; expected a positive duration", o.Duration)
	case o.Duration.Hours()*o.TimeScale > maxHourCount:
		return fmt.Errorf("duration %v at time scale %v exceeds %d trace hours", o.Duration, o.TimeScale, maxHourCount)
	}
	return nil
}

// computeDeadline returns the read deadline of the file that one of size bytes represents.
func (o *Options) computeDeadline(size int64) time.Duration {
	return archive.ComputeReadDeadline(int64(float64(size) / cmp.Or(o.SizeScale, 1)))
}

// getSliceSeed returns Seed for the first slice, and a seed of its own for each other one.
func (o *Options) getSliceSeed() uint64 { return o.Seed + uint64(o.Slice.Index)<<32 }
