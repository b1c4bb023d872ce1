package replay

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

const (
	// connectGrace and rejoinGrace are the real times after its start by which a peer is assumed to be online in the
	// cluster's view: after an ordinary absence, and after expiry, when its copies are reconciled first.
	connectGrace = time.Second
	rejoinGrace  = 5 * time.Second
)

// NodeController is the part of localcluster.Cluster that churn needs.
type NodeController interface {
	StartNode(name string) error
	KillNode(name string) error
	PauseNode(name string) error
	WipeNode(name string) error
}

// peerState is the replay's own record of a peer, independent of the cluster's.
type peerState struct {
	isRunning, hasStarted bool
	// isKnown is false until the peer has been online; lastOnline is then the trace time at which it last was.
	isKnown    bool
	lastOnline time.Duration
	// onlineAfter is the real time at which the grace of a running peer ends.
	onlineAfter time.Time
}

// churnDriver applies a plan to processes. Each peer has its own goroutine, so a slow start delays no other peer.
type churnDriver struct {
	plan    *plan
	options *Options
	nodes   NodeController
	// loss ends when the peers with isLost must depart.
	loss      context.Context
	startLoss context.CancelFunc

	mutex sync.Mutex
	// Trace time is traceBase + (now - realBase) * scale.
	traceBase time.Duration
	realBase  time.Time
	scale     float64
	states    []peerState
	lags      []time.Duration
	counts    EventCounts
	// processVersion increases whenever a process starts or ends.
	processVersion uint64
}

func newChurnDriver(p *plan, options *Options) *churnDriver {
	d := &churnDriver{plan: p, options: options, traceBase: p.start, states: make([]peerState, len(p.peers))}
	d.loss, d.startLoss = context.WithCancel(context.Background())
	for index, peer := range p.peers {
		state := &d.states[index]
		state.isRunning, state.hasStarted = peer.onlineAtStart, peer.onlineAtStart
		for _, session := range peer.history {
			if session.End-session.Start >= observationInterval || session.End > p.start {
				state.isKnown, state.lastOnline = true, min(session.End, p.start)
			}
		}
	}
	return d
}

// setScale changes the rate of trace time from now on, and returns the current trace time.
func (d *churnDriver) setScale(scale float64, now time.Time) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.traceBase, d.realBase, d.scale = d.getTraceTimeLocked(now), now, scale
	return d.traceBase
}

func (d *churnDriver) getTraceTimeLocked(now time.Time) time.Duration {
	return d.traceBase + time.Duration(float64(now.Sub(d.realBase))*d.scale)
}

// runWindow replays the window from realStart, and returns at its end. No peer is left paused.
func (d *churnDriver) runWindow(ctx context.Context, realStart time.Time) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range d.plan.peers {
		if d.plan.peers[index].isLost {
			group.Go(func() error { return d.runPeerUntilLoss(ctx, index, realStart) })
		} else {
			group.Go(func() error { return d.runPeer(ctx, index, realStart) })
		}
	}
	group.Go(func() error { return sleepUntil(ctx, d.convertToRealTime(realStart, d.plan.end)) })
	return group.Wait()
}

func (d *churnDriver) convertToRealTime(realStart time.Time, traceTime time.Duration) time.Time {
	return realStart.Add(d.options.ConvertToRealDuration(traceTime - d.plan.start))
}

func (d *churnDriver) runPeer(ctx context.Context, index int, realStart time.Time) error {
	events := d.plan.peers[index].events
	for eventIndex, event := range events {
		scheduled := d.convertToRealTime(realStart, event.time)
		if err := sleepUntil(ctx, scheduled); err != nil {
			return err
		}
		if event.online {
			if err := d.startPeer(index, event.wiped); err != nil {
				return err
			}
			d.recordEvent(event, scheduled)
			continue
		}
		nextTime := d.plan.end
		if eventIndex+1 < len(events) {
			nextTime = events[eventIndex+1].time
		}
		if err := d.stopPeer(ctx, index, event, scheduled, d.convertToRealTime(realStart, nextTime)); err != nil {
			return err
		}
	}
	return nil
}

func (d *churnDriver) startPeer(index int, wiped bool) error {
	name := d.plan.peers[index].spec.Name
	if wiped {
		if err := d.nodes.WipeNode(name); err != nil {
			return fmt.Errorf("wipe %s: %w", name, err)
		}
	}
	if err := d.nodes.StartNode(name); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now, state, grace := time.Now(), &d.states[index], connectGrace
	if state.isKnown && !d.isCountedLocked(state, now.Add(connectGrace)) {
		grace = rejoinGrace
	}
	state.isRunning, state.hasStarted, state.onlineAfter = true, true, now.Add(grace)
	d.processVersion++
	return nil
}

// stopPeer ends a session. A silent peer stays paused until the gateways have timed it out, or until killDeadline.
func (d *churnDriver) stopPeer(ctx context.Context, index int, event peerEvent, scheduled, killDeadline time.Time) error {
	name := d.plan.peers[index].spec.Name
	d.mutex.Lock()
	now, state := time.Now(), &d.states[index]
	if !now.Before(state.onlineAfter) {
		state.isKnown, state.lastOnline = true, d.getTraceTimeLocked(now)
	}
	state.isRunning = false
	d.mutex.Unlock()

	if event.silent {
		// The process may have crashed, or been ended by a fault test that read its pid from cluster.json.
		if err := d.nodes.PauseNode(name); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return fmt.Errorf("pause %s: %w", name, err)
		}
		d.recordEvent(event, scheduled)
		// One more interval passes, so that the timeout and not the kill's FIN reveals the departure.
		if detected := time.Now().Add(d.options.GetDetectionTime() + d.options.Settings.GetHeartbeatInterval()); detected.Before(killDeadline) {
			killDeadline = detected
		}
		_ = sleepUntil(ctx, killDeadline) // Cancellation only brings the kill forward.
	}
	if err := d.nodes.KillNode(name); err != nil {
		return fmt.Errorf("kill %s: %w", name, err)
	}
	if !event.silent {
		d.recordEvent(event, scheduled)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.processVersion++
	return nil
}

// startReturningPeers starts every stopped peer that has not left permanently.
func (d *churnDriver) startReturningPeers() error {
	var group errgroup.Group
	for index, state := range d.listPeerStatuses() {
		if peer := d.plan.peers[index]; peer.returnsAfterEnd && !state.IsRunning {
			group.Go(func() error { return d.startPeer(index, peer.wipedAfterEnd) })
		}
	}
	return group.Wait()
}

func (d *churnDriver) recordEvent(event peerEvent, scheduled time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lags = append(d.lags, time.Since(scheduled))
	if event.online {
		d.counts.ArrivalCount++
	} else {
		d.counts.DepartureCount++
	}
	if event.silent {
		d.counts.SilentDepartureCount++
	}
	if event.wiped {
		d.counts.WipeCount++
	}
}

func (d *churnDriver) isCountedLocked(state *peerState, now time.Time) bool {
	if state.isRunning && !now.Before(state.onlineAfter) {
		return true
	}
	return state.isKnown && d.getTraceTimeLocked(now)-state.lastOnline < d.options.Settings.GetDepartureTimeout()
}

func (d *churnDriver) listPeerStatuses() []PeerStatus {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	statuses := make([]PeerStatus, len(d.states))
	for index := range d.states {
		state := &d.states[index]
		statuses[index] = PeerStatus{
			Name: d.plan.peers[index].spec.Name, IsRunning: state.isRunning, HasStarted: state.hasStarted, IsCounted: d.isCountedLocked(state, now),
		}
	}
	return statuses
}

func (d *churnDriver) countRunningPeers() (count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index := range d.states {
		if d.states[index].isRunning {
			count++
		}
	}
	return count
}

func (d *churnDriver) getProcessVersion() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.processVersion
}

func (d *churnDriver) buildReport() Report {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	report := Report{
		PeerCount: len(d.plan.peers), IsResampled: d.plan.isResampled, Hours: (d.plan.end - d.plan.start).Hours(),
		TimeScale: d.options.TimeScale, DetectionTraceMinutes: d.options.GetDetectionTime().Minutes() * d.options.TimeScale,
		EventCounts: d.counts, PeersPerProcess: max(d.options.PeersPerProcess, 1),
	}
	report.describePeers(d.plan)
	lags := stats.ComputePercentiles(d.lags)
	report.EventLagP50Milliseconds, report.EventLagP99Milliseconds, report.EventLagMaxMilliseconds = lags.P50, lags.P99, lags.Max
	return report
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	syncutil.Sleep(ctx, time.Until(deadline))
	return ctx.Err()
}
