package controlplane

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

const maxConcurrentCalls = 16

var errWrongAnswer = errors.New("wrong answer")

// recorder collects a phase's requests. It is safe for concurrent use.
type recorder struct {
	mutex         sync.Mutex
	latencies     map[string][]time.Duration
	failureCounts map[string]int
	wrongAnswer   error
}

// timeRequest records request, and then the result of verify, which is not timed.
func (r *recorder) timeRequest(kind string, request, verify func() error) {
	startTime := time.Now()
	err := request()
	latency := time.Since(startTime)
	if err == nil {
		err = verify()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.latencies[kind] = append(r.latencies[kind], latency); err != nil {
		r.failureCounts[kind]++
	}
	if errors.Is(err, errWrongAnswer) {
		r.wrongAnswer = err
	}
}

func waitForDuration(duration time.Duration) func(context.Context, *recorder) {
	return func(ctx context.Context, _ *recorder) { syncutil.Sleep(ctx, duration) }
}

// processCounters has totals since a process started, and its current memory.
type processCounters struct {
	cpuSeconds                float64
	writeCount, residentBytes int64
}

func sumProcessCounters(manifest localcluster.Manifest, role string) (sum processCounters, err error) {
	for _, node := range manifest.Nodes {
		if node.Role != role {
			continue
		}
		counters, err := readProcessCounters(node.PID)
		if err != nil {
			return sum, fmt.Errorf("measure %s: %w", node.Name, err)
		}
		sum = processCounters{sum.cpuSeconds + counters.cpuSeconds, sum.writeCount + counters.writeCount, sum.residentBytes + counters.residentBytes}
	}
	return sum, nil
}

type peerTraffic struct {
	readTime                 time.Time
	sentBytes, receivedBytes int64
}

// nodeCounters has what the nodes report about themselves.
type nodeCounters struct {
	leaseLapseCount int64
	trafficByPeer   map[string]peerTraffic
}

func readNodeCounters(ctx context.Context, manifest localcluster.Manifest) (nodeCounters, error) {
	counters := nodeCounters{trafficByPeer: map[string]peerTraffic{}}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for _, url := range manifest.Gateways {
		calls.Go(func() error {
			lapseCount, err := countLeaseLapses(ctx, url, manifest.Token)
			mutex.Lock()
			defer mutex.Unlock()
			counters.leaseLapseCount += lapseCount
			return err
		})
	}
	for _, node := range manifest.Nodes {
		if node.Role != localcluster.RolePeer {
			continue
		}
		calls.Go(func() error {
			status, err := peer.Control(ctx, node.DataDirectory, peer.Change{})
			if err == nil && !status.Running {
				err = fmt.Errorf("%s is not running", node.Name)
			}
			mutex.Lock()
			defer mutex.Unlock()
			counters.trafficByPeer[node.Name] = peerTraffic{time.Now(), status.SentBytes, status.ReceivedBytes}
			return err
		})
	}
	err := calls.Wait()
	return counters, err
}

func countLeaseLapses(ctx context.Context, gatewayURL, token string) (lapseCount int64, err error) {
	metrics, err := httpfetch.FetchBodyWithToken(ctx, gatewayURL+"/metrics", token)
	if err != nil {
		return 0, err
	}
	for _, name := range []string{"holdfast_gateway_file_lease_lapses_total", "holdfast_gateway_name_lease_lapses_total"} {
		_, rest, _ := strings.Cut(string(metrics), "\n"+name+" ")
		field, _, _ := strings.Cut(rest, "\n")
		value, err := strconv.ParseFloat(field, 64)
		if err != nil {
			return 0, fmt.Errorf("read %s of %s: %w", name, gatewayURL, err)
		}
		lapseCount += int64(value)
	}
	return lapseCount, nil
}

// measurePhase reads the nodes' own counters outside the period whose CPU time it measures.
func measurePhase(ctx context.Context, manifest localcluster.Manifest, options Options, run func(context.Context, *recorder)) (Phase, error) {
	syncutil.Sleep(ctx, options.Warmup)
	nodesBefore, nodesErr := readNodeCounters(ctx, manifest)
	gatewaysBefore, gatewaysErr := sumProcessCounters(manifest, localcluster.RoleGateway)
	before, err := sumProcessCounters(manifest, localcluster.RoleCoordinator)
	if err := errors.Join(nodesErr, gatewaysErr, err); err != nil {
		return Phase{}, err
	}
	requests, startTime := &recorder{latencies: map[string][]time.Duration{}, failureCounts: map[string]int{}}, time.Now()
	run(ctx, requests)
	seconds := time.Since(startTime).Seconds()
	after, err := sumProcessCounters(manifest, localcluster.RoleCoordinator)
	gatewaysAfter, gatewaysErr := sumProcessCounters(manifest, localcluster.RoleGateway)
	nodesAfter, nodesErr := readNodeCounters(ctx, manifest)
	phase := Phase{
		CoordinatorCores: (after.cpuSeconds - before.cpuSeconds) / seconds, CoordinatorWritesPerSecond: float64(after.writeCount-before.writeCount) / seconds,
		CoordinatorResidentBytes: after.residentBytes, LeaseLapseCount: nodesAfter.leaseLapseCount - nodesBefore.leaseLapseCount,
		MeanGatewayCores: (gatewaysAfter.cpuSeconds - gatewaysBefore.cpuSeconds) / seconds / float64(len(manifest.Gateways)), Operations: map[string]Operation{},
	}
	for name, last := range nodesAfter.trafficByPeer {
		first := nodesBefore.trafficByPeer[name]
		byteCount := max(last.sentBytes-first.sentBytes, last.receivedBytes-first.receivedBytes)
		phase.BusiestPeerBitsPerSecond = max(phase.BusiestPeerBitsPerSecond, 8*float64(byteCount)/last.readTime.Sub(first.readTime).Seconds())
	}
	for kind, latencies := range requests.latencies {
		phase.Operations[kind] = Operation{float64(len(latencies)) / seconds, requests.failureCounts[kind], stats.ComputePercentiles(latencies)}
	}
	return phase, errors.Join(requests.wrongAnswer, nodesErr, gatewaysErr, err)
}
