// Package policy decides where volumes are stored and when they are repaired. It performs no I/O and reads no clock:
// equal calls and seeds give equal decisions, so the coordinator and the simulator run the same code.
//
// A Population holds what is known about the peers: presence, history, forecasts and churn groups. A Planner holds
// one shard's load and transfer budgets, and makes that shard's decisions from a Population.
//
// Every now parameter is a duration since a fixed origin, such as the Unix epoch, and never decreases.
//
// AddPeer, UpdatePeer, SetAccepting, Observe and Advance need exclusive access to the Population. Its other methods,
// and methods of different Planners, may run concurrently. One Planner is not safe for concurrent use.
package policy

import (
	"fmt"
	"slices"
	"time"
)

// RequiredGroupCount is the number of churn groups that a volume's holders must span. It equals
// wire.AcknowledgementGroups, which this package cannot import.
const RequiredGroupCount = 3

// Settings are the cluster's redundancy parameters.
type Settings struct {
	// Target is the number of holders of a new volume.
	Target int
	// Spare is the number of copies that repair may add above Target.
	Spare int
	// Floor is the number of reachable copies below which repair may start.
	Floor int
	// DepartureTimeout is the observed offline time after which a peer's copies stop counting toward Target+Spare.
	DepartureTimeout time.Duration
	// Name is one of ListNames. "" means NameHoldfast.
	Name string
}

// Validate returns an error that names the first setting that is out of range.
func (s Settings) Validate() error {
	switch {
	case s.Name != "" && !slices.Contains(ListNames(), s.Name):
		return fmt.Errorf("policy is %q; expected one of %q", s.Name, ListNames())
	case s.Target < RequiredGroupCount:
		return fmt.Errorf("target is %d; expected at least %d", s.Target, RequiredGroupCount)
	case s.Spare < 0:
		return fmt.Errorf("spare is %d; expected at least 0", s.Spare)
	case s.Floor < 1 || s.Floor > s.Target:
		return fmt.Errorf("floor is %d; expected 1 to target (%d)", s.Floor, s.Target)
	case s.DepartureTimeout <= 0:
		return fmt.Errorf("departure timeout is %v; expected a positive duration", s.DepartureTimeout)
	}
	return nil
}

// GetUrgentFloor returns the number of reachable copies below which a file is at risk, and waits for a bounded time only.
// Between it and Floor, a file is repaired only to replace copies that are probably lost.
func (s Settings) GetUrgentFloor() int { return min(s.Floor, RequiredGroupCount) }

// PeerIndex identifies a peer within one Population. AddPeer assigns consecutive indexes from 0.
type PeerIndex int32

const noPeer PeerIndex = -1

// PeerSpec is what a peer declares about itself.
type PeerSpec struct {
	TimeZoneMinutes int
	HasTimeZone     bool
	// Network is compared without case or surrounding spaces. An empty one is a network of its own.
	Network string
	// ComputerID, unless 0, is equal for the peers of one computer. They have the same factors, whatever is learned about each.
	ComputerID uint64
	// CapacityBytes and UplinkBytesPerSecond are unlimited when 0.
	CapacityBytes, UplinkBytesPerSecond int64
	// MeasuredUplinkBytesPerSecond is unknown when 0.
	MeasuredUplinkBytesPerSecond int64
}

// Presence is one observation of a peer.
type Presence uint8

// Time in presence Unknown counts neither as history nor as absence.
const (
	Unknown Presence = iota
	Offline
	Online
)

// State classifies a peer, and so each of its copies.
type State uint8

const (
	// StateOnline is a peer that is observed online.
	StateOnline State = iota
	// StateUnknown is a peer that cannot be observed and has not expired. Its copies count as reachable.
	StateUnknown
	// StateDeparted is a peer that is observed offline and has not expired.
	StateDeparted
	// StateExpired is a peer whose observed offline time since it was last online is at least DepartureTimeout,
	// plus the delay of SetExpiryDelay.
	StateExpired
)

// IsReachable reports whether a copy in this state counts toward Floor.
func (s State) IsReachable() bool { return s == StateOnline || s == StateUnknown }

// Factors are a peer's correlation factors. Two peers have the same Group exactly when they have the same Zone and
// Network. Values are comparable only within one Population, and change when it learns from history.
type Factors struct{ Group, Zone, Network int32 }

// CountSpread returns the numbers of distinct groups, zones and networks in factors.
func CountSpread(factors []Factors) (groups, zones, networks int) {
	for index, current := range factors {
		earlier := factors[:index]
		if !slices.ContainsFunc(earlier, func(other Factors) bool { return other.Group == current.Group }) {
			groups++
		}
		if !slices.ContainsFunc(earlier, func(other Factors) bool { return other.Zone == current.Zone }) {
			zones++
		}
		if !slices.ContainsFunc(earlier, func(other Factors) bool { return other.Network == current.Network }) {
			networks++
		}
	}
	return groups, zones, networks
}
