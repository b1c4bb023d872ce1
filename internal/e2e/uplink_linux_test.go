package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

var uplinkPhaseDuration = flag.Duration("uplink-phase", 2*time.Second, "length of each phase of TestUplinkLimitHoldsUnderReadsAndRepair")

const (
	testUplinkRate = 20_000_000 / 8
	// uplinkSlackBytes is the bucket's burst, its overdraft and a quantum, which are 90 ms of the rate, and some log lines.
	uplinkSlackBytes = testUplinkRate / 10
	// Reads of uplinkReadSize every uplinkReadInterval take 30% of two uplinks.
	uplinkReadSize     = 50_000
	uplinkReadInterval = time.Second / 30
)

// writeSample is the kernel's count of the bytes that a process has written, as of some time between two others.
type writeSample struct {
	earliest, latest time.Time
	bytes            float64
}

func (c *testCluster) sampleWrites(ctx context.Context, name string) (samples []writeSample) {
	nodes := c.Manifest().Nodes
	process, err := procfs.NewProc(nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Name == name })].PID)
	for isLast := false; err == nil && !isLast; {
		isLast = len(samples) > 0 && !syncutil.Sleep(ctx, 100*time.Millisecond)
		earliest := time.Now()
		var counters procfs.ProcIO
		counters, err = process.IO()
		samples = append(samples, writeSample{earliest, time.Now(), float64(counters.WChar)})
	}
	if err != nil {
		c.T.Errorf("read the I/O counters of %s: %v", name, err)
	}
	return samples
}

// checkUplinkLimit checks every interval between two samples, and returns the highest utilization over at least a second.
// A slow machine cannot make it fail.
func checkUplinkLimit(t *testing.T, name string, samples []writeSample) (peakUtilization float64) {
	for index, first := range samples {
		for _, last := range samples[index+1:] {
			sentBytes, seconds := last.bytes-first.bytes, last.latest.Sub(first.earliest).Seconds()
			if limit := testUplinkRate*seconds + uplinkSlackBytes; sentBytes > limit {
				t.Fatalf("%s sent %.0f bytes in %.3f s; its uplink allows %.0f", name, sentBytes, seconds, limit)
			}
			if seconds >= 1 {
				peakUtilization = max(peakUtilization, sentBytes/seconds/testUplinkRate)
			}
		}
	}
	return peakUtilization
}

// runUplinkPhase sends reads with Poisson arrivals, checks the uplinks of sources, and logs the latencies.
func (c *testCluster) runUplinkPhase(phase string, sources []string, files []clustertest.File, meanInterval time.Duration) {
	ctx, cancel := context.WithCancel(c.T.Context())
	var samplers, readers sync.WaitGroup
	samples := make([][]writeSample, len(sources))
	for index, name := range sources {
		samplers.Go(func() { samples[index] = c.sampleWrites(ctx, name) })
	}
	repairBytes, startedAt := c.GetStatus().RepairBytesTotal, time.Now()
	random, latencies := rand.New(rand.NewPCG(1, 2)), make([]time.Duration, *uplinkPhaseDuration/meanInterval)
	var refusalCount atomic.Int64
	for index := range latencies {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(meanInterval)))
		readers.Go(func() {
			sentAt := time.Now()
			err := c.CheckRead(files[index%len(files)])
			// Only a load above the uplinks' capacity may be refused, and a retry after the advised delay must then succeed.
			for meanInterval < uplinkReadInterval && time.Since(sentAt) < clustertest.WaitTimeout {
				refusal, isResponse := errors.AsType[*client.Error](err)
				if !isResponse || !strings.Contains(refusal.Message, "are saturated") {
					break
				}
				if refusal.RetryAfter <= 0 {
					c.T.Errorf("%s: a refusal has no Retry-After: %v", phase, refusal)
				}
				refusalCount.Add(1)
				time.Sleep(refusal.RetryAfter)
				err = c.CheckRead(files[index%len(files)])
			}
			if err != nil {
				c.T.Errorf("%s: %v", phase, err)
			}
			latencies[index] = time.Since(sentAt)
		})
	}
	readers.Wait()
	cancel()
	samplers.Wait()
	// A sixth of the overload exceeds the capacity. The rest of the bound is for a machine that delays the peers.
	if count := int(refusalCount.Load()); count > len(latencies)*2/3 {
		c.T.Errorf("%s: %d reads met %d refusals; expected at most two for every three", phase, len(latencies), count)
	}
	var sentBytes, peakUtilization float64
	for index, name := range sources {
		peakUtilization = max(peakUtilization, checkUplinkLimit(c.T, name, samples[index]))
		sentBytes += samples[index][len(samples[index])-1].bytes - samples[index][0].bytes
	}
	if sentBytes < float64(len(latencies)*uplinkReadSize)/4 {
		c.T.Errorf("%s: the counters show %.0f bytes for %d reads of %d bytes", phase, sentBytes, len(latencies), uplinkReadSize)
	}
	slices.Sort(latencies)
	c.T.Logf("%s: %d reads, %d refusals, p50 %v, p99 %v; utilization %.3f on average and %.3f at the peak; %d repair bytes",
		phase, len(latencies), refusalCount.Load(), latencies[len(latencies)/2], latencies[len(latencies)*99/100],
		sentBytes/time.Since(startedAt).Seconds()/float64(len(sources)*testUplinkRate), peakUtilization, c.GetStatus().RepairBytesTotal-repairBytes)
}

// The latencies are a measurement, and are not asserted.
func TestUplinkLimitHoldsUnderReadsAndRepair(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.GatewayCount, options.Peers = 2, localcluster.GeneratePeers(7)
		options.Settings.Target, options.Settings.MaxVolumeBytes = 3, testUplinkRate/2
		for index := range options.Peers {
			options.Peers[index].Spec.UplinkBytesPerSecond, options.Peers[index].Stopped = testUplinkRate, index >= 3
		}
	})
	var files []clustertest.File
	for range 64 {
		files = append(files, c.UploadOnce(clustertest.MakeContent(uplinkReadSize)))
	}
	// Repair has enough to saturate both sources for one and a half phases.
	for range int(uplinkPhaseDuration.Seconds() * 3) {
		c.UploadOnce(clustertest.MakeContent(testUplinkRate))
	}
	peers := c.ListNodes(localcluster.RolePeer)
	sources := peers[:2]
	c.ApplyToNodes(c.KillNode, peers[2])
	c.WaitForPeersOnline(2)
	c.runUplinkPhase("no repair", sources, files, uplinkReadInterval)
	c.runUplinkPhase("overload", sources, files, uplinkReadInterval/4)

	// Repair starts once it has destinations.
	c.ApplyToNodes(c.StartNode, peers[3:]...)
	c.WaitUntil(func() error {
		if status := c.GetStatus(); status.RepairBytesTotal == 0 {
			return fmt.Errorf("no repair has started: %+v", status)
		}
		return nil
	})
	c.runUplinkPhase("repair", sources, files, uplinkReadInterval)
	c.WaitForHolders(files[0], "online", 3)
}
