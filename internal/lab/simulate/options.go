// Package simulate runs the coordinator's policy code against a churn trace, without processes, sockets or disks.
//
// Arrivals and departures happen at their exact times, and unreachable time is integrated exactly. The policy observes
// a departure after the detection delay, and plans once per step. Shards run in parallel and share only state that is
// updated between steps, so a result depends on the trace and the options alone, not on the number of cores.
package simulate

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	day = 24 * time.Hour

	// NameOracle is the policy that places like policy.NameHoldfast and repairs with knowledge of the trace's future.
	NameOracle = "oracle"
	// UnlimitedSpare is the value of Settings.Spare that removes the copy limit.
	UnlimitedSpare = math.MaxInt32

	maxVolumeCount = 50_000_000
	maxTarget      = 64
)

// Options are the parameters of Run.
type Options struct {
	// Settings.Name may also be NameOracle.
	Settings policy.Settings
	Seed     uint64
	// WarmupDays of history precede the first upload.
	WarmupDays float64
	// ShardCount is the number of planners. 0 selects one per 1,000 members, from 4 to 32.
	ShardCount int
	// BytesPerPeer times the number of members is the archive's final size.
	BytesPerPeer, VolumeBytes int64
	// GrowthBytesPerPeerDay is what clients try to upload after the fill, beyond BytesPerPeer.
	GrowthBytesPerPeerDay int64
	// ComputerIDs has the policy.PeerSpec.ComputerID of the peers that share a computer, by their IDs in the trace.
	ComputerIDs map[string]uint64
	// MaxExtraDestinations is as in policy.Volume.
	MaxExtraDestinations int
	// PreloadedVolumeCount, unless 0, replaces BytesPerPeer: that many volumes are uploaded at once, and none later.
	PreloadedVolumeCount int
	// ReadBytesPerSecond is the read load that passes the gateways' caches, per member, at the archive's final size.
	ReadBytesPerSecond int64
	// RooflineDay, unless 0, is the day of the trace whose hours report the uplinks' roofline.
	RooflineDay int
	// RooflineIntervalHours, unless 0, also measures the roofline in each hour whose number is a multiple of it.
	RooflineIntervalHours int
	// EndDay, unless 0, ends the run before the trace does. The rest of the trace then shows which departures were permanent.
	EndDay int
	// DetectionDelay is the time from a departure until the policy observes it.
	DetectionDelay time.Duration
	// InstantDetectionShare is the fraction of departures that close their connections, and so are observed at once.
	InstantDetectionShare float64
	// Step is the time between planning rounds. It must divide an hour.
	Step time.Duration
	// RepairDelay is the time for which a volume is below floor before the policy sees it.
	RepairDelay time.Duration
	// IsSerial runs all shards on one goroutine, which is faster when every core has a run of its own.
	IsSerial bool
	Scenario Scenario
	Logger   *slog.Logger
}

// NewDefaultOptions returns the product's settings and the archive's load.
func NewDefaultOptions() Options {
	defaults := wire.NewDefaultSettings()
	settings := peertable.ConvertSettings(defaults)
	settings.Name = policy.NameHoldfast
	return Options{
		Settings: settings, Seed: 1, WarmupDays: 7,
		MaxExtraDestinations: policy.MaxExtraDestinations,
		BytesPerPeer:         10e9, VolumeBytes: defaults.MaxVolumeBytes,
		// 40,000 reads of 1.5 MB per second over 30,000 peers, of which caches serve three quarters.
		ReadBytesPerSecond: 500_000,
		DetectionDelay:     wire.SilenceIntervals * defaults.GetHeartbeatInterval(), Step: 30 * time.Second,
		Scenario: Scenario{OutageHours: 12},
		Logger:   slog.New(slog.DiscardHandler),
	}
}

// ListPolicies returns the valid values of Settings.Name.
func ListPolicies() []string { return append(policy.ListNames(), NameOracle) }

// Validate returns an error that names the first option that is out of range.
func (o *Options) Validate() error {
	switch {
	case !slices.Contains(ListPolicies(), o.Settings.Name):
		return fmt.Errorf("policy is %q; expected one of %q", o.Settings.Name, ListPolicies())
	case o.Settings.Target > maxTarget:
		return fmt.Errorf("target is %d; expected at most %d", o.Settings.Target, maxTarget)
	case !(o.WarmupDays >= 0 && o.WarmupDays <= 10_000):
		return fmt.Errorf("warm-up days is %v; expected 0 to 10000", o.WarmupDays)
	case o.ShardCount < 0 || o.ShardCount > wire.MaxShardCount:
		return fmt.Errorf("shards is %d; expected 0 to %d", o.ShardCount, wire.MaxShardCount)
	case o.BytesPerPeer < 1 || o.VolumeBytes < 1:
		return fmt.Errorf("bytes per peer is %d and volume bytes is %d; expected positive sizes", o.BytesPerPeer, o.VolumeBytes)
	case o.GrowthBytesPerPeerDay < 0 || o.MaxExtraDestinations < 0:
		return fmt.Errorf("growth is %d and extra destinations is %d; expected at least 0", o.GrowthBytesPerPeerDay, o.MaxExtraDestinations)
	case o.ReadBytesPerSecond < 0:
		return fmt.Errorf("read rate is %d; expected at least 0", o.ReadBytesPerSecond)
	case o.RooflineDay < 0:
		return fmt.Errorf("roofline day is %d; expected at least 0", o.RooflineDay)
	case o.RooflineIntervalHours < 0 || o.EndDay < 0:
		return fmt.Errorf("roofline interval is %d and end day is %d; expected at least 0", o.RooflineIntervalHours, o.EndDay)
	case o.DetectionDelay < 0 || o.RepairDelay < 0:
		return fmt.Errorf("detection delay is %v and repair delay is %v; expected at least 0", o.DetectionDelay, o.RepairDelay)
	case o.Step < time.Second || time.Hour%o.Step != 0:
		return fmt.Errorf("step is %v; expected a divisor of 1h of at least 1s", o.Step)
	}
	if err := o.getPolicySettings().Validate(); err != nil {
		return err
	}
	return o.Scenario.validate()
}

func (o *Options) getPolicySettings() policy.Settings {
	settings := o.Settings
	if settings.Name == NameOracle {
		settings.Name = policy.NameHoldfast
	}
	return settings
}

func convertDays(days float64) time.Duration { return time.Duration(days * float64(day)) }
