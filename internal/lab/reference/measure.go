package reference

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/hostgroup"
	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/lab/usage"
)

const sampleInterval, coreSampleInterval = time.Second, 250 * time.Millisecond

// measurement is what one host observed during a phase.
type measurement struct {
	Load  *workload.Result
	Churn *replay.Report
	// Statuses are the first host's samples.
	Statuses []client.Status
	// Usage covers the servers. BusyShare covers the host's cores apart from those reserved for gateways.
	Usage     usage.Report
	BusyShare float64
	// GatewayCores has a sample for each coreSampleInterval, by index, for gateways with cores or a host of their own.
	GatewayCores map[int][]coreTime
	// KilledShardCount sums the shards that the killed coordinators led.
	KilledShardCount  int
	InterGatewayBytes int64
	Counters          map[string]float64
	// UplinkBytes covers all homes. Homes and PooledUplinks cover those whose peer ran throughout.
	UplinkBytes   int64
	Homes         map[int]homeMeasurement
	PooledUplinks homelink.Traffic
}

type homeMeasurement struct {
	DelayP95    time.Duration
	Utilization float64
}

// runPhase returns the report on the first host.
func (h *host) runPhase(ctx context.Context, phase *Phase, plan *workload.Plan) (report *PhaseReport, err error) {
	h.options.Logger.Info("restarting gateways", "phase", phase.Name)
	err = h.resetNodes(ctx, phase, h.population.findOnlineAtStart(phase), func(link homelink.Link) homelink.Link {
		if phase.HasAmpleLinks {
			return link.RemoveLimits()
		}
		return link
	})
	if err != nil {
		return nil, err
	}
	if err := h.runOnFirst(ctx, func(ctx context.Context) error { return h.advanceClock(ctx, phase) }); err != nil {
		return nil, err
	}
	h.options.Logger.Info("sending load", "phase", phase.Name, "reads_per_s", int(plan.ReadRate))
	local, err := h.measurePhase(ctx, phase, plan)
	if err != nil {
		return nil, err
	}
	measurements, err := hostgroup.Gather(ctx, h.group, local)
	if err != nil {
		return nil, err
	}
	err = h.runOnFirst(ctx, func(ctx context.Context) (err error) {
		report, err = h.buildPhaseReport(ctx, phase, plan, measurements)
		return err
	})
	return report, err
}

// advanceClock sets the system's clock, which cannot go back. A repeated evening is on its next day.
func (h *host) advanceClock(ctx context.Context, phase *Phase) error {
	current, next := h.clockTime+time.Duration(float64(time.Since(h.clockSetAt))*h.clockScale), phase.getTraceStart()
	for phase.Kind == kindEvening && next < current {
		next += day
	}
	return h.setClock(ctx, max(current, next), phase.getTimeScale())
}

func (h *host) setClock(ctx context.Context, traceTime time.Duration, scale float64) error {
	h.clockTime, h.clockSetAt, h.clockScale = traceTime, time.Now(), scale
	return h.system.setClock(ctx, traceTime, scale)
}

func newMeasurement() *measurement {
	return &measurement{Counters: map[string]float64{}, Homes: map[int]homeMeasurement{}, GatewayCores: map[int][]coreTime{}}
}

func (h *host) measurePhase(parent context.Context, phase *Phase, plan *workload.Plan) (*measurement, error) {
	m, now := newMeasurement(), time.Now()
	origin := now.Add(plan.Warmup)
	group, ctx := errgroup.WithContext(parent)
	if h.client != nil {
		group.Go(func() (err error) {
			m.Load, err = h.client.RunPlan(ctx, plan, h.files, origin)
			return err
		})
	}
	if slice, hasPeers := h.options.getSlice(h.options.HostIndex, rolePeer); hasPeers && phase.Kind == kindEvening {
		window := replay.Window{Start: phase.getTraceStart(), End: phase.getEveningStart() + time.Duration(phase.HourCount)*time.Hour, RealStart: now, TimeScale: phase.getTimeScale()}
		group.Go(func() error {
			churn, err := h.population.schedule.ReplayWindow(ctx, window, slice, h.peers)
			m.Churn = &churn
			return err
		})
	}
	group.Go(func() error { return h.injectOutages(ctx, phase, plan, origin, m) })
	// Each meter measures from its call until its context ends, and sets its own fields of m.
	window, cancel := context.WithDeadline(ctx, origin.Add(plan.Duration))
	defer cancel()
	syncutil.Sleep(ctx, time.Until(origin))
	for _, meter := range []func(context.Context, *measurement) error{h.measureProcessors, h.sampleGatewayCores, h.measureHomes, h.measureGateways, h.sampleStatuses} {
		group.Go(func() error { return meter(window, m) })
	}
	return m, cmp.Or(group.Wait(), parent.Err())
}

func (h *host) measureProcessors(ctx context.Context, m *measurement) error {
	before, errBefore := readCoreTimes()
	if errors.Is(errBefore, errors.ErrUnsupported) {
		return nil
	}
	m.Usage = usage.Measure(ctx, sampleInterval, func() (processes []usage.Process) {
		for _, n := range h.nodes {
			if n.role == rolePeer {
				continue
			}
			for _, pid := range n.listPIDs() {
				processes = append(processes, usage.Process{Role: string(n.role), PID: pid})
			}
		}
		return processes
	})
	after, err := readCoreTimes()
	m.BusyShare = after.sumCores(h.cores.shared).subtract(before.sumCores(h.cores.shared)).getBusyShare()
	return errors.Join(errBefore, err)
}

func (h *host) sampleGatewayCores(ctx context.Context, m *measurement) error {
	if h.options.IsSingleHost() && h.options.GatewayCoreCount == 0 {
		return nil
	}
	for next := time.Now(); syncutil.Sleep(ctx, time.Until(next)); next = next.Add(coreSampleInterval) {
		times, err := readCoreTimes()
		if err != nil {
			return err
		}
		for _, n := range h.gateways {
			m.GatewayCores[n.index] = append(m.GatewayCores[n.index], times.sumCores(n.cores))
		}
	}
	return nil
}

func (h *host) measureHomes(ctx context.Context, m *measurement) error {
	if h.network == nil {
		return nil
	}
	processes := map[*node]*childprocess.Process{}
	for _, n := range h.peers {
		processes[n] = n.getProcess()
		n.home.TakeStatistics()
	}
	<-ctx.Done()
	for n, process := range processes {
		uplink := &n.home.TakeStatistics().Uplink
		m.UplinkBytes += uplink.DeliveredBytes
		if process != nil && !process.HasExited() {
			capacity := float64(n.link.UplinkBytesPerSecond) * uplink.Duration.Seconds()
			m.Homes[n.index] = homeMeasurement{uplink.GetDelayQuantile(0.95), stats.DivideOrZero(float64(uplink.DeliveredBytes), capacity)}
			m.PooledUplinks.Add(uplink)
		}
	}
	return nil
}

// sumCounters returns the increase of a gateway's counters until ctx ends. A counter that falls was reset by a restart,
// which loses its increase since the last sample.
func (h *host) sumCounters(ctx context.Context, gatewayIndex int) map[string]float64 {
	var previous map[string]float64
	increases := map[string]float64{}
	for isLast := false; !isLast; syncutil.Sleep(ctx, sampleInterval) {
		isLast = ctx.Err() != nil
		current, err := h.system.fetchCounters(context.WithoutCancel(ctx), gatewayIndex)
		if err != nil {
			continue
		}
		for name, value := range current {
			if value >= previous[name] {
				value -= previous[name]
			}
			if previous != nil && value > 0 {
				increases[name] += value
			}
		}
		previous = current
	}
	return increases
}

func (h *host) measureGateways(ctx context.Context, m *measurement) error {
	var group sync.WaitGroup
	var mutex sync.Mutex
	defer group.Wait()
	for _, n := range h.gateways {
		group.Go(func() {
			increases := h.sumCounters(ctx, n.index)
			mutex.Lock()
			defer mutex.Unlock()
			for name, value := range increases {
				m.Counters[name] += value
			}
		})
	}
	if h.firewall == nil {
		return nil
	}
	before, errBefore := h.firewall.readInterGatewayBytes()
	<-ctx.Done()
	after, err := h.firewall.readInterGatewayBytes()
	m.InterGatewayBytes = after - before
	return errors.Join(errBefore, err)
}

func (h *host) sampleStatuses(ctx context.Context, m *measurement) error {
	for isRunning := h.isFirst(); isRunning; isRunning = syncutil.Sleep(ctx, sampleInterval) {
		if status, err := h.system.fetchStatus(ctx, 0); err == nil {
			m.Statuses = append(m.Statuses, status)
		}
	}
	return nil
}
