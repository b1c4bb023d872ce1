package replay

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/lab/computed"
	"github.com/selwyn-commons/holdfast/internal/lab/swarm"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Archive describes the copies that the peers have at the start. With it, a replay also has the trace's former members, and
// scales the quotas like the uplinks.
type Archive struct {
	Index computed.IndexConfig
	// Holders has the indexes of Warmup.Peers.
	Holders computed.Holders
	// GatewayAddresses replaces the directory's, which a lagging coordinator may give incomplete.
	GatewayAddresses []string
	// LostShare is the share of the peers that LosePeers ends.
	LostShare float64
	// LogDirectory, unless empty, receives the logs of the swarm's hosts.
	LogDirectory string
}

// Warmup is the part of a replay that precedes its window.
type Warmup struct {
	// Peers have the replay's names as their IDs, and the trace's quotas and uplinks.
	Peers       []trace.Peer
	OnlineCount int
	plan        *plan
}

// PlanWarmup returns the warm-up of the replay that source and options determine. options.Archive must be set, but may be empty.
func PlanWarmup(source *trace.Trace, options Options) (*Warmup, error) {
	p, err := buildPlan(source, &options)
	if err != nil {
		return nil, err
	}
	w := &Warmup{plan: p}
	for _, peer := range p.peers {
		member := peer.member
		member.ID = peer.spec.Name
		if w.Peers = append(w.Peers, member); peer.onlineAtStart {
			w.OnlineCount++
		}
	}
	return w, nil
}

// BuildHistory returns the stopped clock and the history that ImportHistory would give a cluster at the time now.
func (w *Warmup) BuildHistory(now time.Time, peerIDs []uint64) (*wire.Clock, []*wire.ImportHistoryRequest) {
	origin := computePolicyOrigin(now)
	clock := &wire.Clock{RealMs: now.UnixMilli(), PolicyMs: origin.Add(w.plan.start).UnixMilli()}
	return clock, splitHistory(w.plan.buildHistory(origin, peerIDs))
}

func (r *Replay) prepareSwarm() {
	archive := r.options.Archive
	if archive == nil {
		return
	}
	// At a lower priority, the peers would be the first to starve, and every server's CPU time would appear as late reads.
	r.swarm.LogDirectory, r.swarm.KeepsPriority = archive.LogDirectory, true
	placements := archive.Holders.ListPlacements(r.options.Slice.Contains)
	for _, peer := range r.driver.plan.peers {
		r.swarm.ReplaceDisk(peer.spec.Name, swarm.DiskRequest{Index: archive.Index, Placements: placements[peer.index]})
	}
}

// archiveNodes makes a wipe remove the computed copies too.
type archiveNodes struct {
	NodeController
	replay *Replay
}

func (n archiveNodes) WipeNode(name string) error {
	n.replay.swarm.ReplaceDisk(name, swarm.DiskRequest{Index: n.replay.options.Archive.Index})
	return n.NodeController.WipeNode(name)
}

// ListProcessIDs returns those of the swarm's hosts.
func (r *Replay) ListProcessIDs() []int { return r.swarm.ListProcessIDs() }

// LosePeers makes Archive.LostShare of the peers depart during Run, and stay away until FinishEarly.
func (r *Replay) LosePeers() { r.driver.startLoss() }

// runPeerUntilLoss is runPeer for a peer with isLost.
func (d *churnDriver) runPeerUntilLoss(ctx context.Context, index int, realStart time.Time) error {
	peerContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.loss, cancel)()
	end := d.convertToRealTime(realStart, d.plan.end)
	err := d.runPeer(peerContext, index, realStart)
	if err == nil {
		err = sleepUntil(peerContext, end)
	}
	if ctx.Err() != nil || !errors.Is(err, context.Canceled) {
		return err
	}
	d.mutex.Lock()
	isRunning := d.states[index].isRunning
	d.mutex.Unlock()
	if !isRunning {
		return nil
	}
	return d.stopPeer(ctx, index, peerEvent{silent: index%2 == 0}, time.Now(), end)
}

// FinishEarly is Finish after a Run that may have been cancelled. It starts every peer that has a later session, lost ones
// included, with the disk that it has.
func (r *Replay) FinishEarly(ctx context.Context) error {
	d, now := r.driver, time.Now()
	if err := r.setClockScale(ctx, r.getClient(), 1, now); err != nil {
		return err
	}
	traceTime := d.setScale(1, now)
	var group errgroup.Group
	for index, status := range d.listPeerStatuses() {
		if peer := &d.plan.peers[index]; !status.IsRunning && peer.sessions[len(peer.sessions)-1].End > traceTime {
			group.Go(func() error { return d.startPeer(index, false) })
		}
	}
	return group.Wait()
}
