package consensus

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// proposeRandomCommands commits commandCount random 100-byte commands and returns their sorted latencies.
func proposeRandomCommands(b *testing.B, group *Group, clientCount, commandCount int) []time.Duration {
	latencies := make([]time.Duration, commandCount)
	var nextIndex atomic.Int64
	var clients sync.WaitGroup
	for client := range clientCount {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(uint64(client), 0))
			for index := nextIndex.Add(1) - 1; index < int64(commandCount); index = nextIndex.Add(1) - 1 {
				command := make([]byte, 0, 104)
				for len(command) < 100 {
					command = binary.LittleEndian.AppendUint64(command, random.Uint64())
				}
				startTime := time.Now()
				if _, err := group.Propose(context.Background(), command[:100]); err != nil {
					b.Error(err)
					return
				}
				latencies[index] = time.Since(startTime)
			}
		})
	}
	clients.Wait()
	slices.Sort(latencies)
	return latencies
}

func BenchmarkPropose(b *testing.B) {
	for _, voterCount := range []int{1, 3} {
		for _, clientCount := range []int{1, 64, 1024} {
			b.Run(fmt.Sprintf("voters=%d/clients=%d", voterCount, clientCount), func(b *testing.B) {
				group := startDiskCluster(b, voterCount, voterCount).waitForLeader().getGroup()
				b.ResetTimer()
				latencies := proposeRandomCommands(b, group, clientCount, b.N)
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commands/s")
				b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}

// BenchmarkSnapshot times the addition of a learner to a group of b.N records. Run it with -benchtime Nx.
func BenchmarkSnapshot(b *testing.B) {
	c := startDiskCluster(b, 2, 1)
	proposeRandomCommands(b, c.waitForLeader().getGroup(), 1024, b.N)
	b.ResetTimer()
	c.changeMembers(c.nodes[:1], c.nodes[1:])
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "records/s")
}

// BenchmarkFailover times the gap from a leader's stop to the next commit. Run it with -benchtime Nx.
func BenchmarkFailover(b *testing.B) {
	c := startDiskCluster(b, 3, 3)
	var gaps []time.Duration
	for range b.N {
		time.Sleep(observationPeriod) // campaignAtStart ends meanwhile
		leader, startTime := c.waitForLeader(), time.Now()
		stopNodes(leader)
		c.commitCommands(1)
		gaps = append(gaps, time.Since(startTime))
		startNodes(leader)
		c.verifyReplicas(c.nodes...)
	}
	slices.Sort(gaps)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(gaps[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(gaps[b.N-1].Seconds()*1000, "max-ms")
}
