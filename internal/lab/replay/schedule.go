package replay

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Member is a peer of a Schedule.
type Member struct {
	// Spec is what ImportHistory records. The caller may change it before that.
	Spec     *wire.PeerSpec
	Sessions []trace.Session
}

// IsOnline reports whether the member has a session at traceTime.
func (m Member) IsOnline(traceTime time.Duration) bool {
	return slices.ContainsFunc(m.Sessions, func(s trace.Session) bool { return s.Start <= traceTime && traceTime < s.End })
}

// Schedule is a replay for a caller that runs the processes itself, and may replay several windows.
// Its methods must be called one at a time.
type Schedule struct{ replay Replay }

// NewSchedule selects the members as Start does. options.Logger must be set.
func NewSchedule(source *trace.Trace, options Options) (*Schedule, error) {
	p, err := buildPlan(source, &options)
	if err != nil {
		return nil, err
	}
	s := &Schedule{Replay{options: options, origin: computePolicyOrigin(time.Now())}}
	s.replay.driver = newChurnDriver(p, &s.replay.options)
	return s, nil
}

// ListMembers returns the members of all slices.
func (s *Schedule) ListMembers() (members []Member) {
	for _, peer := range s.replay.driver.plan.peers {
		members = append(members, Member{peer.spec, peer.sessions})
	}
	return members
}

// ImportHistory stops a new cluster's policy time at the end of the warm-up, and imports every member's history.
func (s *Schedule) ImportHistory(ctx context.Context, client *clusterclient.Client, getPeerID func(name string) uint64) error {
	return s.replay.importWarmup(ctx, client, getPeerID)
}

// SetClock moves the cluster's policy time forward to traceTime, from which it runs at scale.
func (s *Schedule) SetClock(ctx context.Context, client *clusterclient.Client, traceTime time.Duration, scale float64) error {
	s.replay.driver.traceBase, s.replay.driver.scale = traceTime, 0
	return s.replay.setClockScale(ctx, client, scale, time.Now())
}

// Window is a part of the trace, and the real time at which it is replayed.
type Window struct {
	Start, End time.Duration
	RealStart  time.Time
	TimeScale  float64
}

// ReplayWindow applies the window's events to the slice's members. Exactly those that are online at its start must be running.
func (s *Schedule) ReplayWindow(ctx context.Context, window Window, slice partition.Slice, nodes NodeController) (Report, error) {
	options := s.replay.options
	options.TimeScale = window.TimeScale
	p, random := &plan{start: window.Start, end: window.End}, rand.New(rand.NewPCG(options.Seed, 1))
	for _, member := range s.ListMembers() {
		peer := p.planPeer(member.Sessions, 0, random)
		peer.spec = member.Spec
		p.peers = append(p.peers, peer)
	}
	p.filterPeers(slice)
	driver := newChurnDriver(p, &options)
	driver.nodes = nodes
	err := driver.runWindow(ctx, window.RealStart)
	return driver.buildReport(), err
}
