package household

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const pingInterval = 250 * time.Millisecond

var (
	content [1 << 20]byte

	errFinished = errors.New("the trial has finished")
)

// trial is one home with its links to the gateways.
type trial struct {
	ctx context.Context
	// stop ends ctx, and every task with it. The first cause is the trial's result.
	stop    context.CancelCauseFunc
	tasks   sync.WaitGroup
	options *Options
	home    *homelink.Home
	link    homelink.Link
	// conns are the gateways' ends.
	conns                 []*link.Conn
	latePhotoCount        atomic.Int64
	pings, photos, echoes latencyLog
}

type latencyLog struct {
	mutex     sync.Mutex
	latencies []time.Duration
}

func (l *latencyLog) recordSince(start time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latencies = append(l.latencies, time.Since(start))
}

// getQuantileMs requires that recording has ended.
func (l *latencyLog) getQuantileMs(share float64) int64 {
	if len(l.latencies) == 0 {
		return 0
	}
	slices.Sort(l.latencies)
	return l.latencies[int(share*float64(len(l.latencies)))].Milliseconds()
}

func runTrial(ctx context.Context, network *homelink.Network, options *Options, result *Result) (err error) {
	rate := result.UplinkMbits * bytesPerMegabit
	t := &trial{options: options, link: homelink.NewLink(int64(rate), time.Duration(result.RoundTripMs)*time.Millisecond, result.LossRate)}
	t.link.KernelBurstBytes = options.KernelBurstBytes
	if t.home, err = network.AddHome(t.link); err != nil {
		return err
	}
	t.ctx, t.stop = context.WithCancelCause(ctx)
	t.stop(t.measureScenario(result, rate))
	t.tasks.Wait()
	if err := context.Cause(t.ctx); !errors.Is(err, errFinished) {
		return fmt.Errorf("scenario %s at %g Mbit/s: %w", result.Scenario, result.UplinkMbits, err)
	}
	result.PhotoCount, result.LatePhotoCount = len(t.photos.latencies), t.latePhotoCount.Load()
	result.HouseholdDelayP95Ms = t.echoes.getQuantileMs(0.95) - result.RoundTripMs
	result.PingP99Ms, result.PhotoP50Ms, result.PhotoP99Ms = t.pings.getQuantileMs(0.99), t.photos.getQuantileMs(0.5), t.photos.getQuantileMs(0.99)
	return nil
}

// measureScenario returns errFinished after a success.
func (t *trial) measureScenario(result *Result, rate float64) error {
	uplink := pacers[result.Pacer](int64(rate))
	if err := t.connectGateways(uplink); err != nil {
		return err
	}
	t.home.TakeStatistics()
	uplink.MeasureCapacity(t.ctx)
	syncutil.Sleep(t.ctx, time.Second)
	result.FirstEstimate = float64(uplink.GetMeasurement().BytesPerSecond) / rate
	result.PaddingBytes = t.home.TakeStatistics().Uplink.DeliveredBytes

	scenarios[result.Scenario](t)
	t.home.TakeStatistics()
	initialBytes := t.sumReceivedBytes()
	t.tasks.Go(t.sendPings)
	if err := t.startEchoes(); err != nil {
		return err
	}
	syncutil.Sleep(t.ctx, t.options.Duration)
	traffic := t.home.TakeStatistics()
	result.Utilization = float64(t.sumReceivedBytes()-initialBytes) / traffic.Uplink.Duration.Seconds() / rate
	result.DownlinkUtilization = float64(traffic.Downlink.DeliveredBytes) / traffic.Downlink.Duration.Seconds() / float64(t.link.DownlinkBytesPerSecond)
	result.UplinkDelayP95Ms = traffic.Uplink.GetDelayQuantile(0.95).Milliseconds()
	result.DownlinkDelayP95Ms = traffic.Downlink.GetDelayQuantile(0.95).Milliseconds()
	result.LastEstimate = float64(uplink.GetMeasurement().BytesPerSecond) / rate
	return errFinished
}

func (t *trial) connectGateways(uplink *link.Uplink) error {
	authority := identity.NewAuthority(crypt.NewKey())
	listener, err := t.listenOnHost()
	if err != nil {
		return err
	}
	opened := make(chan *link.Conn, t.options.GatewayCount)
	t.tasks.Go(func() {
		t.stop(link.Serve(t.ctx, listener, authority.NewServerTLS(), func(tls.ConnectionState) (link.Options, error) {
			return link.Options{OnOpen: func(conn *link.Conn) { opened <- conn }}, nil
		}))
	})
	mux := link.NewMux()
	wire.Read.HandleWithPayload(mux, func(_ context.Context, request *wire.ReadRequest, _ []byte) (*wire.ReadResponse, []byte, error) {
		return nil, content[:request.Length], nil
	})
	options := link.Options{Handler: mux, Uplink: uplink, DialSocket: func(ctx context.Context, address string) (net.Conn, error) {
		return t.dialFromHome(ctx, "tcp", address)
	}}
	for range t.options.GatewayCount {
		conn, err := link.Dial(t.ctx, listener.Addr().String(), authority.NewClientTLS(), options)
		if err != nil {
			return err
		}
		context.AfterFunc(t.ctx, func() { _ = conn.Close() })
		select {
		case accepted := <-opened:
			t.conns = append(t.conns, accepted)
		case <-conn.Done():
			return conn.Err()
		}
	}
	return nil
}

func (t *trial) listenOnHost() (net.Listener, error) {
	return new(net.ListenConfig).Listen(t.ctx, "tcp", homelink.HostAddress+":0")
}

func (t *trial) dialFromHome(ctx context.Context, network, address string) (socket net.Conn, err error) {
	err = t.home.Run(func() error {
		socket, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return socket, err
}

// sendPings makes small calls on the connection that carries the download.
func (t *trial) sendPings() {
	for syncutil.Sleep(t.ctx, pingInterval) {
		t.tasks.Go(func() {
			defer t.pings.recordSince(time.Now())
			t.readBytes(t.ctx, t.conns[0], 0, 0)
		})
	}
}

// readBytes stops the trial if the call fails before ctx ends.
func (t *trial) readBytes(ctx context.Context, conn *link.Conn, length int, deadline time.Duration) {
	_, _, err := wire.Read.CallWithPayload(ctx, conn, &wire.ReadRequest{Length: int64(length), DeadlineMs: int32(deadline.Milliseconds())}, nil)
	if err != nil && ctx.Err() == nil {
		t.stop(err)
	}
}

func (t *trial) sumReceivedBytes() (total int64) {
	for _, conn := range t.conns {
		total += conn.GetReceivedBytes()
	}
	return total
}
