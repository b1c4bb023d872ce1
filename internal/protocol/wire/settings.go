package wire

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	defaultTarget        = 8
	maxCopyLimit         = 64
	minHeartbeatInterval = 50 * time.Millisecond
	minVolumeBytes       = 4 << 10
)

// NewArchiveSettings is NewDefaultSettings for a cluster that may grow. Shards cannot be added later, and these hold a billion named
// files at 12 million each. They divide evenly among 3, 4, 6, 7 or 12 coordinators.
func NewArchiveSettings() *Settings {
	settings := NewDefaultSettings()
	settings.ShardCount = 84
	return settings
}

// NewDefaultSettings returns the settings of a small production cluster with one replica per shard.
func NewDefaultSettings() *Settings {
	return &Settings{
		ShardCount:          4,
		ReplicaCount:        1,
		Target:              defaultTarget,
		Spare:               4,
		Floor:               ChooseFloor(defaultTarget),
		DepartureTimeoutMs:  (72 * time.Hour).Milliseconds(),
		HeartbeatIntervalMs: (5 * time.Second).Milliseconds(),
		MaxVolumeBytes:      256 << 20,
	}
}

// ChooseFloor returns the default floor for a target. It is high enough that a file which has lost a copy soon falls below it.
func ChooseFloor(target uint32) uint32 { return max(target, AcknowledgementGroups+2) - 2 }

// GetUrgentFloor returns the number of reachable copies below which a file is at risk. It equals that of policy.Settings.
func (s *Settings) GetUrgentFloor() int { return int(min(s.GetFloor(), AcknowledgementGroups)) }

// ChooseReplicaCount returns the largest of 1, 3 and 5 that coordinatorCount allows.
func ChooseReplicaCount(coordinatorCount int) uint32 {
	switch {
	case coordinatorCount >= 5:
		return 5
	case coordinatorCount >= 3:
		return 3
	}
	return 1
}

// GetDepartureTimeout returns the policy time for which an offline peer's copies count toward the limit.
func (s *Settings) GetDepartureTimeout() time.Duration {
	return time.Duration(s.GetDepartureTimeoutMs()) * time.Millisecond
}

// GetHeartbeatInterval returns the real time between a gateway's pings of a peer.
func (s *Settings) GetHeartbeatInterval() time.Duration {
	return time.Duration(s.GetHeartbeatIntervalMs()) * time.Millisecond
}

// GetCopyLimit returns target plus spare.
func (s *Settings) GetCopyLimit() int { return int(s.GetTarget()) + int(s.GetSpare()) }

// Validate returns an error that names the first setting that is out of range.
func (s *Settings) Validate() error {
	switch {
	case s.GetShardCount() < 1 || s.ShardCount > MaxShardCount:
		return fmt.Errorf("shards is %d; expected 1 to %d", s.GetShardCount(), MaxShardCount)
	case s.ReplicaCount != 1 && s.ReplicaCount != 3 && s.ReplicaCount != 5:
		return fmt.Errorf("replicas is %d; expected 1, 3 or 5", s.ReplicaCount)
	case s.Target < AcknowledgementGroups:
		return fmt.Errorf("target is %d; an upload needs at least %d copies", s.Target, AcknowledgementGroups)
	case s.GetCopyLimit() > maxCopyLimit:
		return fmt.Errorf("target %d plus spare %d exceeds %d", s.Target, s.Spare, maxCopyLimit)
	case s.Floor < 1 || s.Floor > s.Target:
		return fmt.Errorf("floor is %d; expected 1 to target (%d)", s.Floor, s.Target)
	case s.DepartureTimeoutMs <= 0:
		return fmt.Errorf("departure timeout is %v; expected at least 1ms", s.GetDepartureTimeout())
	case s.GetHeartbeatInterval() < minHeartbeatInterval:
		return fmt.Errorf("heartbeat interval is %v; expected at least %v", s.GetHeartbeatInterval(), minHeartbeatInterval)
	case s.MaxVolumeBytes < minVolumeBytes:
		return fmt.Errorf("maximum volume size is %d bytes; expected at least %d", s.MaxVolumeBytes, minVolumeBytes)
	}
	return ValidateRetentionMs(s.GetRetentionMs())
}

// RaiseCopyCounts gives s the higher of both numbers of copies. A lower limit would remove copies for good.
func (s *Settings) RaiseCopyCounts(other *Settings) {
	s.Target, s.Spare, s.Floor = max(s.Target, other.GetTarget()), max(s.Spare, other.GetSpare()), max(s.Floor, other.GetFloor())
}

// NewDirectory returns the first directory of a cluster, with a random epoch.
func NewDirectory(coordinatorAddresses []string, settings *Settings, credential *Credential) (*Directory, error) {
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	directory := &Directory{
		Epoch:                1 + rand.Uint32N(MaxEpoch),
		Version:              1,
		CatalogVersion:       CurrentCatalogVersion,
		Settings:             settings,
		CoordinatorAddresses: coordinatorAddresses,
		Credentials:          []*Credential{credential},
	}
	if len(slices.Compact(slices.Sorted(slices.Values(coordinatorAddresses)))) != len(coordinatorAddresses) {
		return nil, fmt.Errorf("coordinator addresses %v contain a duplicate", coordinatorAddresses)
	}
	if err := directory.AssignGroups(); err != nil {
		return nil, err
	}
	return directory, nil
}
