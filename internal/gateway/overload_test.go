package gateway

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// linkLoad is photos on peers with log-normal uplinks and round trips of 20 to 120 ms.
type linkLoad struct {
	gateways []*Gateway
	files    []testFile
	random   *rand.Rand
	// capacity is the sum of the uplinks, and meanSize that of the files, in bytes.
	capacity, meanSize float64
}

func newLinkLoad(t *testing.T, c *mockCluster, g *Gateway) *linkLoad {
	l := &linkLoad{gateways: []*Gateway{g, c.startGateway(t, withoutCache)}, random: rand.New(rand.NewPCG(1, 2))}
	for _, peer := range c.peers {
		uplink := max(int64(1e6*math.Exp(0.8*l.random.NormFloat64())), 125_000)
		peer.uplink.Store(uplink)
		peer.latency.Store(int64(20*time.Millisecond) + l.random.Int64N(int64(100*time.Millisecond)))
		peer.spec, l.capacity = &wire.PeerSpec{UplinkBytesPerSecond: uplink}, l.capacity+float64(uplink)
	}
	return l
}

func (l *linkLoad) addFiles(c *mockCluster, fileCount int) {
	for seed := range fileCount {
		var holders []uint64
		for _, index := range l.random.Perm(len(c.peers))[:5] {
			holders = append(holders, uint64(index+1))
		}
		file := c.addFile(uint64(seed), int(500_000*math.Exp(0.7*l.random.NormFloat64())), holders...)
		l.meanSize += float64(len(file.data)) / float64(fileCount)
		file.data = nil
		l.files = append(l.files, file)
	}
}

// offerReads sends factor times the capacity for duration, and returns the bytes that were offered and were in time.
func (l *linkLoad) offerReads(ctx context.Context, factor float64, duration time.Duration, readers *sync.WaitGroup) (offeredBytes, timelyBytes *atomic.Int64) {
	offeredBytes, timelyBytes = new(atomic.Int64), new(atomic.Int64)
	random := rand.New(rand.NewPCG(uint64(factor*100), 3))
	for index, end := random.IntN(len(l.files)), time.Now().Add(duration); time.Now().Before(end); index++ {
		file, g := l.files[index%len(l.files)], l.gateways[random.IntN(len(l.gateways))]
		offeredBytes.Add(file.entry.SealedSize)
		readers.Go(func() {
			startedAt := time.Now()
			if content, err := g.Read(ctx, file.sha256, 0, -1); err == nil {
				if content.Close(); time.Since(startedAt) <= g.reader.ComputeDeadline(content.Length) {
					timelyBytes.Add(file.entry.SealedSize)
				}
			}
		})
		time.Sleep(health.ConvertSeconds(random.ExpFloat64() * l.meanSize / (factor * l.capacity)))
	}
	return offeredBytes, timelyBytes
}

func TestReadsRecoverFromShortUplinkOverload(t *testing.T) {
	runSimulation(t, 12, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		l := newLinkLoad(t, c, g)
		l.addFiles(c, 100)
		var readers sync.WaitGroup
		offered, timely := l.offerReads(t.Context(), 5, 3*time.Second, &readers)
		time.Sleep(10 * time.Second)
		laterOffered, laterTimely := l.offerReads(t.Context(), 0.2, 3*time.Second, &readers)
		readers.Wait()
		if timely.Load() == 0 || timely.Load() == offered.Load() || laterTimely.Load() != laterOffered.Load() {
			t.Errorf("%d of %d bytes were in time during the overload, and %d of %d afterwards; expected some, then all",
				timely.Load(), offered.Load(), laterTimely.Load(), laterOffered.Load())
		}
		time.Sleep(time.Minute)
	})
}

func TestOverloadedUplinksKeepTheirGoodputAndRecover(t *testing.T) {
	runSimulation(t, 12, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const duration = 20 * time.Second
		l := newLinkLoad(t, c, g)
		light := *l
		l.addFiles(c, 400)
		light.addFiles(c, 40)
		for _, factor := range []float64{2, 5} {
			var readers sync.WaitGroup
			var lightOffered, lightTimely *atomic.Int64
			l.offerReads(t.Context(), factor, 8*time.Second, &readers)
			readers.Go(func() {
				lightOffered, lightTimely = light.offerReads(admission.WithClient(t.Context(), &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}, false), 0.1, duration, &readers)
			})
			_, timely := l.offerReads(t.Context(), factor, duration, &readers)
			l.offerReads(t.Context(), 0.5, 10*time.Second, &readers)
			laterOffered, laterTimely := l.offerReads(t.Context(), 0.5, 10*time.Second, &readers)
			readers.Wait()
			goodput := float64(timely.Load()+lightTimely.Load()) / l.capacity / duration.Seconds()
			lightShare, laterShare := float64(lightTimely.Load())/float64(lightOffered.Load()), float64(laterTimely.Load())/float64(laterOffered.Load())
			t.Logf("at %v times the capacity: goodput %.2f, a light client %.2f, 10 s later %.2f", factor, goodput, lightShare, laterShare)
			if goodput < 0.85 || lightShare < 0.9 || laterShare < 0.97 {
				t.Error("expected at least 0.85, 0.9 and 0.97")
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestSaturatedHoldersGetNoOtherFilesRefused(t *testing.T) {
	runSimulation(t, 4, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		// The mock links finish the messages that they are sending.
		defer time.Sleep(time.Hour)
		// Peer 1 is asked for four times its uplink, and the others for a third of theirs.
		const size, uplink, interval = 400_000, 4e6, 25 * time.Millisecond
		var files []testFile
		for seed := range uint64(120) {
			files = append(files, c.addFile(seed, size, 1), c.addFile(1000+seed, size, 2+seed%3))
		}
		for index, peer := range c.peers {
			peer.spec = &wire.PeerSpec{UplinkBytesPerSecond: uplink * int64(1+3*min(index, 1))}
			peer.uplink.Store(peer.spec.UplinkBytesPerSecond)
		}
		entry := c.startGateway(t, Config{GetCacheOwner: func(uint64) link.Caller { return c.getGateway(g.address) }})
		var readers sync.WaitGroup
		var timelyCounts [2]atomic.Int64
		const warmupCount, measuredCount = 400, 400
		for index := range warmupCount + measuredCount {
			readers.Go(func() {
				startedAt := time.Now()
				_, err := readRange(t.Context(), entry, files[index%len(files)], 0, -1)
				if err != nil && !errors.Is(err, ErrOverloaded) {
					t.Error(err)
				} else if err == nil && index >= warmupCount && time.Since(startedAt) <= g.reader.ComputeDeadline(size) {
					timelyCounts[index%2].Add(1)
				}
			})
			time.Sleep(interval / 2)
		}
		readers.Wait()
		saturated, other := timelyCounts[0].Load(), timelyCounts[1].Load()
		if t.Logf("%d reads of the saturated peer and %d of the others were in time", saturated, other); saturated < 35 || other < 180 {
			t.Error("expected at least 35 of a possible 50, and 180 of 200")
		}
	})
}

func TestParallelReadsAreNotRefusedAfterAnOverload(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		// The mock links finish the messages that they are sending.
		defer time.Sleep(time.Hour)
		var files []testFile
		for seed := range uint64(300) {
			files = append(files, c.addFile(seed, 100_000, 1, 2, 3))
		}
		for _, peer := range c.peers {
			peer.spec = &wire.PeerSpec{UplinkBytesPerSecond: 200_000}
			peer.uplink.Store(peer.spec.UplinkBytesPerSecond)
		}
		var fileCount atomic.Int64
		countRefusals := func(workerCount int, duration time.Duration) int64 {
			var workers sync.WaitGroup
			var refusalCount atomic.Int64
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			for range workerCount {
				workers.Go(func() {
					for ctx.Err() == nil {
						if _, err := readRange(ctx, g, files[fileCount.Add(1)%int64(len(files))], 0, -1); errors.Is(err, ErrOverloaded) {
							refusalCount.Add(1)
							time.Sleep(time.Second)
						}
					}
				})
			}
			workers.Wait()
			return refusalCount.Load()
		}
		if overloaded, later := countRefusals(200, 20*time.Second), countRefusals(64, 30*time.Second); overloaded == 0 || later > 0 {
			t.Errorf("200 workers had %d refusals, and then 64 had %d; expected some, then 0", overloaded, later)
		}
	})
}

func TestSlowHolderGetsNoReadDroppedAtBusyGateway(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		// The mock links finish the messages that they are sending.
		defer time.Sleep(time.Hour)
		// Peer 1 is asked for 20 times its uplink. Peer 2 is idle, but too slow for a deadline.
		for _, peer := range c.peers[:2] {
			peer.spec = &wire.PeerSpec{UplinkBytesPerSecond: 100_000}
			peer.uplink.Store(peer.spec.UplinkBytesPerSecond)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		for seed := range uint64(200) {
			file := c.addFile(seed, 100_000, 1)
			readers.Go(func() { _, _ = readRange(ctx, g, file, 0, -1) })
			time.Sleep(50 * time.Millisecond)
		}
		if _, err := readRange(ctx, g, c.addFile(200, 100_000, 1), 0, -1); !errors.Is(err, ErrOverloaded) {
			t.Errorf("a read of the saturated holder returned %v; expected %v", err, ErrOverloaded)
		} else if message := err.Error(); !strings.Contains(message, "holders have queued") || strings.Contains(message, "uplink") {
			// A starved gateway causes the same queue.
			t.Errorf("the error is %q; expected it to name the holders' queues, and not their uplinks", message)
		}
		expectRead(t, g, c.addFile(201, 1000_000, 2), nil)
		expectRead(t, g, c.addFile(202, 1000_000, 1, 3), nil)
	})
}

func TestOverloadedDownlinksKeepTheirGoodputWithoutExtraCopies(t *testing.T) {
	for _, factor := range []int{2, 5} {
		t.Run(fmt.Sprint(factor), func(t *testing.T) {
			runSimulation(t, mockTarget+4, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				// Each target takes one upload a second.
				const size, seconds = 1500_000, 30
				for _, peer := range c.peers {
					peer.downlink.Store(size)
				}
				var uploads sync.WaitGroup
				var timelyCount atomic.Int64
				end := time.Now().Add(seconds * time.Second)
				for seed := range factor * seconds {
					uploads.Go(func() {
						if _, err := storeFile(t, g, c.generateFile(uint64(seed), size), size); err == nil && time.Now().Before(end) {
							timelyCount.Add(1)
						} else if err != nil && !errors.Is(err, ErrOverloaded) {
							t.Errorf("an upload returned %v; expected %v", err, ErrOverloaded)
						}
					})
					time.Sleep(time.Second / time.Duration(factor))
				}
				time.Sleep(10 * time.Second)
				expectStore(t, g, c.generateFile(1000, size), true)
				recoveryTime := time.Since(end)
				uploads.Wait()
				if count := timelyCount.Load(); count < seconds*9/10 || c.peers[mockTarget].appendCount.Load() > 0 {
					t.Errorf("%d of a possible %d uploads were acknowledged, and a spare holder got %d appends", count, seconds, c.peers[mockTarget].appendCount.Load())
				}
				t.Logf("%d acknowledgements; an upload 10 s after the overload ended %v after it", timelyCount.Load(), recoveryTime)
				time.Sleep(time.Minute)
			})
		})
	}
}
