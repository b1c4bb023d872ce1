package replay

import (
	"context"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/lab/usage"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	usageInterval    = 5 * time.Second
	readCountTimeout = 2 * time.Second
)

// StableShares says how much of the work fell to the 5% of all peers that were online longest during the warm-up.
type StableShares struct {
	PeerCount int `json:"peers"`
	// Stored bytes are the sizes of the peers' files at the window's end.
	StoredBytes      int64   `json:"stored_bytes"`
	TotalStoredBytes int64   `json:"total_stored_bytes"`
	StoredShare      float64 `json:"stored_share"`
	// Reads are the fetches for clients during the window, as counted by the gateways that answer at its end.
	ReadCount      int64   `json:"reads"`
	TotalReadCount int64   `json:"total_reads"`
	ReadShare      float64 `json:"read_share"`
	ReadBytes      int64   `json:"read_bytes"`
	TotalReadBytes int64   `json:"total_read_bytes"`
	ReadBytesShare float64 `json:"read_bytes_share"`
}

func (s *StableShares) add(other *StableShares) {
	s.PeerCount += other.PeerCount
	s.StoredBytes += other.StoredBytes
	s.TotalStoredBytes += other.TotalStoredBytes
	s.ReadCount += other.ReadCount
	s.TotalReadCount += other.TotalReadCount
	s.ReadBytes += other.ReadBytes
	s.TotalReadBytes += other.TotalReadBytes
	s.ReadBytesShare = stats.DivideOrZero(s.ReadBytes, s.TotalReadBytes)
	s.StoredShare = stats.DivideOrZero(s.StoredBytes, s.TotalStoredBytes)
	s.ReadShare = stats.DivideOrZero(s.ReadCount, s.TotalReadCount)
}

// peerMeter measures a slice's peers from outside. The cluster's first nodes are parallel to the plan's peers.
type peerMeter struct {
	plan      *plan
	cluster   *localcluster.Cluster
	client    *clusterclient.Client
	pool      *link.Pool
	getPeerID func(name string) uint64

	mutex  sync.Mutex
	shares *StableShares
	usage  usage.Report
}

// startMeasurement returns a function that ends the measurement and stores its results.
func (m *peerMeter) startMeasurement(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		initialReadCounts := m.fetchReadCounts(ctx)
		report := usage.Measure(ctx, usageInterval, m.listProcesses)
		readCounts, readBytes := map[uint64]int64{}, map[uint64]int64{}
		for key, count := range m.fetchReadCounts(context.WithoutCancel(ctx)) {
			// A gateway that restarted counts from zero.
			readCounts[key.peerID] += max(0, count.fetches-initialReadCounts[key].fetches)
			readBytes[key.peerID] += max(0, count.bytes-initialReadCounts[key].bytes)
		}
		shares := &StableShares{}
		for index, size := range m.measureDirectories() {
			peer := &m.plan.peers[index]
			peerID := m.getPeerID(peer.spec.Name)
			added := StableShares{TotalStoredBytes: size, TotalReadCount: readCounts[peerID], TotalReadBytes: readBytes[peerID]}
			if peer.isStable {
				added.PeerCount, added.StoredBytes, added.ReadCount, added.ReadBytes = 1, size, added.TotalReadCount, added.TotalReadBytes
			}
			shares.add(&added)
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.shares, m.usage = shares, report
	})
	return func() {
		cancel()
		group.Wait()
	}
}

type readCount struct{ fetches, bytes int64 }

type readCountKey struct {
	gatewayAddress string
	peerID         uint64
}

// fetchReadCounts returns the counts of the slice's peers, from the gateways that answer.
func (m *peerMeter) fetchReadCounts(ctx context.Context) map[readCountKey]readCount {
	counts, isLocal := map[readCountKey]readCount{}, map[uint64]bool{}
	for _, peer := range m.plan.peers {
		isLocal[m.getPeerID(peer.spec.Name)] = true
	}
	for _, address := range m.client.GetDirectory().GetGatewayAddresses() {
		callContext, cancel := context.WithTimeout(ctx, readCountTimeout)
		reads, _ := wire.GetPeerReads.Call(callContext, m.pool.Get(address), &wire.Empty{})
		cancel()
		for index, peerID := range reads.GetPeerIds() {
			if isLocal[peerID] {
				counts[readCountKey{address, peerID}] = readCount{reads.ReadCounts[index], reads.ReadBytes[index]}
			}
		}
	}
	return counts
}

func (m *peerMeter) getResults() (*StableShares, usage.Report) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.shares, m.usage
}

func (m *peerMeter) listProcesses() (processes []usage.Process) {
	for _, node := range m.cluster.Manifest().Nodes {
		if node.PID != 0 {
			processes = append(processes, usage.Process{Role: node.Role, PID: node.PID})
		}
	}
	return processes
}

// measureDirectories returns the total size of each peer's files. A file or directory that is gone counts as empty.
func (m *peerMeter) measureDirectories() []int64 {
	nodes := m.cluster.Manifest().Nodes[:len(m.plan.peers)]
	sizes := make([]int64, len(nodes))
	for index, node := range nodes {
		_ = filepath.WalkDir(node.DataDirectory, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				if info, err := entry.Info(); err == nil {
					sizes[index] += info.Size()
				}
			}
			return nil
		})
	}
	return sizes
}
