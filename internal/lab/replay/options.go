// Package replay starts a local cluster and starts and ends its peer processes as a churn trace says.
//
// The trace's first days are the warm-up, which is imported as uptime history; the hours after it are the window,
// which is replayed in compressed time. The cluster's policy clock is stopped at the end of the warm-up until churn
// starts, runs at the time scale during the window, and runs in real time afterwards.
// A Replay's Run, Finish and Stop are called in that order, one at a time; its other methods are safe for concurrent use.
package replay

import (
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	day            = 24 * time.Hour
	minVolumeBytes = 64 << 10
	maxTraceDays   = 3650
)

// Options describes a replay.
type Options struct {
	// Directory receives the cluster's data. It must not hold an earlier cluster.
	Directory string `json:"-"`
	// Executable is the holdfast program; empty selects the one beside this program.
	Executable string `json:"-"`
	// BasePort is the cluster's first port; 0 selects free ports.
	BasePort int `json:"-"`
	// PeerCount is the number of peers, chosen from the members during the window; 0 selects all of them.
	PeerCount  int     `json:"peers"`
	WarmupDays float64 `json:"warmup_days"`
	// PeersPerProcess, if above 1, runs the peers in the processes of a swarm.Swarm.
	PeersPerProcess int `json:"peers_per_process,omitempty"`
	// Hours is the length of the window; 0 selects the rest of the trace.
	Hours float64 `json:"hours"`
	// TimeScale is trace seconds per real second.
	TimeScale        float64 `json:"time_scale"`
	UplinkScale      float64 `json:"uplink_scale"`
	GatewayCount     int     `json:"gateways"`
	CoordinatorCount int     `json:"coordinators"`
	// PeerDelay is added to each round trip between a gateway and a peer.
	PeerDelay time.Duration `json:"peer_delay_ns,omitempty"`
	// SizeScale is gateway.Config.SizeScale. The load's options report it.
	SizeScale float64 `json:"-"`
	// GatewayDiskCacheBytes is localcluster.Options.GatewayDiskCacheBytes.
	GatewayDiskCacheBytes int64 `json:"gateway_disk_cache_bytes,omitempty"`
	// GatewayCacheBytes is the size of each gateway's cache in memory; 0 disables it.
	GatewayCacheBytes int64          `json:"gateway_cache_bytes"`
	PublicRead        bool           `json:"-"`
	Settings          *wire.Settings `json:"settings"`
	// ClusterFile, unless empty, is the cluster file of running servers, which replace the local ones and supply Settings.
	ClusterFile string `json:"-"`
	// Slice selects the peers that this machine runs. It needs ClusterFile.
	Slice partition.Slice `json:"-"`
	// Archive, unless nil, gives the peers their copies of a generated catalog's files. It needs ClusterFile.
	Archive *Archive `json:"-"`
	// StartTime, unless zero, is when Run starts the window.
	StartTime time.Time `json:"-"`
	// Seed determines the choice of peers and of silent departures.
	Seed uint64 `json:"seed"`
	// Logger receives progress; nil discards it.
	Logger *slog.Logger `json:"-"`
}

// NewDefaultOptions returns the defaults of the replay command, apart from the directory, port and volume size.
func NewDefaultOptions() Options {
	settings := wire.NewDefaultSettings()
	settings.IsTrial = new(true)
	settings.HeartbeatIntervalMs = 250
	return Options{
		WarmupDays: 7, Hours: 24, TimeScale: 720, UplinkScale: 1, GatewayCount: 2, CoordinatorCount: 1,
		GatewayCacheBytes: 16 << 20, Settings: settings, Seed: 1,
	}
}

// ScaleVolumeBytes returns the maximum volume size that holds as many files of meanFileSize as the archive's volumes do.
func ScaleVolumeBytes(meanFileSize int64) int64 {
	defaultBytes := wire.NewDefaultSettings().MaxVolumeBytes
	return max(minVolumeBytes, defaultBytes*min(meanFileSize, archive.MeanFileSize)/archive.MeanFileSize)
}

// Validate returns an error that names the first parameter that is out of range.
func (o *Options) Validate() error {
	switch {
	case o.PeerCount < 0:
		return fmt.Errorf("peers is %d; expected at least 0", o.PeerCount)
	case o.PeersPerProcess < 0:
		return fmt.Errorf("peers per process is %d; expected at least 1", o.PeersPerProcess)
	case !(o.WarmupDays >= 0 && o.WarmupDays <= maxTraceDays):
		return fmt.Errorf("warm-up days is %v; expected 0 to %d", o.WarmupDays, maxTraceDays)
	case !(o.Hours >= 0 && o.Hours <= 24*maxTraceDays):
		return fmt.Errorf("hours is %v; expected 0 to %d", o.Hours, 24*maxTraceDays)
	case !(o.TimeScale >= 1 && o.TimeScale <= 1e6):
		return fmt.Errorf("time scale is %v; expected 1 to 1000000", o.TimeScale)
	case !(o.UplinkScale > 0 && o.UplinkScale <= 1e6):
		return fmt.Errorf("uplink scale is %v; expected more than 0 and at most 1000000", o.UplinkScale)
	case o.Slice.GetCount() > 1 && o.ClusterFile == "":
		return fmt.Errorf("slice is %v; slices need the cluster file of shared servers", &o.Slice)
	case o.Archive != nil && (o.ClusterFile == "" || o.PeersPerProcess < 2 || o.PeerCount != 0):
		return fmt.Errorf("peers is %d, with %d per process; a generated archive needs all peers, in a swarm, and a cluster file",
			o.PeerCount, o.PeersPerProcess)
	case o.PeerDelay < 0:
		return fmt.Errorf("peer delay is %v; expected at least 0", o.PeerDelay)
	case o.GatewayCount < 1:
		return fmt.Errorf("gateways is %d; expected at least 1", o.GatewayCount)
	case o.CoordinatorCount < 1:
		return fmt.Errorf("coordinators is %d; expected at least 1", o.CoordinatorCount)
	}
	return o.Settings.Validate()
}

// GetWarmupDuration returns the trace time at which the window starts.
func (o *Options) GetWarmupDuration() time.Duration {
	return time.Duration(math.Round(o.WarmupDays * float64(day)))
}

// GetWindowDuration returns Hours as a duration of trace time.
func (o *Options) GetWindowDuration() time.Duration {
	return time.Duration(math.Round(o.Hours * float64(time.Hour)))
}

// ConvertToRealDuration returns the real time in which traceDuration is replayed.
func (o *Options) ConvertToRealDuration(traceDuration time.Duration) time.Duration {
	return time.Duration(float64(traceDuration) / o.TimeScale)
}

// GetDetectionTime returns the real time for which a silent departure goes unnoticed.
func (o *Options) GetDetectionTime() time.Duration {
	return wire.SilenceIntervals * o.Settings.GetHeartbeatInterval()
}
