// Package health is a gateway's table of peers: their load, speed and liveness as this gateway sees them.
//
// All methods are safe for concurrent use.
package health

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A TailEstimator moves by tailStep for each sample, within the two limits.
	tailQuantile       = 0.95
	tailStep           = 0.05
	initialTailLatency = 10 * time.Millisecond
	minTailLatency     = 4 * time.Millisecond
	maxTailLatency     = 400 * time.Millisecond
)

// Peers reaches peers and reports their presence.
type Peers interface {
	// RouteData prefers a link of this gateway's own to the peer.
	RouteData(peerID uint64) link.Caller
	GetPeer(peerID uint64) (presence.State, *wire.PeerPresence)
	IsLocal(peerID uint64) bool
	// GetIdleTime returns the time since this gateway last received a byte from the peer; ok is false without a link.
	GetIdleTime(peerID uint64) (idleTime time.Duration, ok bool)
	// ConfirmSilence reports whether the peer's process answers nothing for some seconds, although its network works.
	ConfirmSilence(ctx context.Context, peerID uint64) bool
}

// Config is what a Table depends on.
type Config struct {
	Peers Peers
	// Context ends the probes, which run through StartGoroutine.
	Context        context.Context
	StartGoroutine func(func())
	OnProbe        func()
	// OnNetworkDelay, if not nil, receives each measurement of a networkMeter. It must not block.
	OnNetworkDelay func(time.Duration)
}

// Table keeps what a gateway has measured about peers.
type Table struct {
	config Config
	peers  sync.Map // peer ID to *Peer
	// fetchTail is the time that fetches take beyond their transfer time; probeTail is the round trip of probes.
	fetchTail, probeTail TailEstimator
	latePeers            latePeerSet
	network              networkMeter
}

// NewTable returns an empty table.
func NewTable(config Config) *Table {
	t := &Table{config: config}
	t.fetchTail.nanoseconds.Store(int64(initialTailLatency))
	t.probeTail.nanoseconds.Store(int64(initialTailLatency))
	return t
}

// GetPeer returns a peer's row, and adds it if necessary.
func (t *Table) GetPeer(peerID uint64) *Peer {
	peer, ok := t.peers.Load(peerID)
	if !ok {
		peer, _ = t.peers.LoadOrStore(peerID, &Peer{
			table: t, ID: peerID, copyWindow: NewCopyQueue(copyWindowBytes),
		})
	}
	return peer.(*Peer)
}

// GetTailLatency returns the 95th percentile of the time that fetches take beyond their transfer time.
func (t *Table) GetTailLatency() time.Duration { return t.fetchTail.GetLatency() }

// GetPeerReads returns what each peer has served to this gateway's reads.
func (t *Table) GetPeerReads(context.Context, *wire.Empty) (*wire.PeerReads, error) {
	reads := &wire.PeerReads{}
	for _, value := range t.peers.Range {
		peer := value.(*Peer)
		peer.mutex.Lock()
		reads.PeerIds = append(reads.PeerIds, peer.ID)
		reads.ReadCounts, reads.ReadBytes = append(reads.ReadCounts, peer.reads.count), append(reads.ReadBytes, peer.reads.bytes)
		peer.mutex.Unlock()
	}
	return reads, nil
}

// TailEstimator tracks the 95th percentile of a stream of latencies.
type TailEstimator struct{ nanoseconds atomic.Int64 }

// GetLatency returns the percentile.
func (e *TailEstimator) GetLatency() time.Duration { return time.Duration(e.nanoseconds.Load()) }

// AddSample may lose a concurrent update, which only skips a sample.
func (e *TailEstimator) AddSample(sample time.Duration) {
	tail, factor := e.GetLatency(), 1-tailStep*(1-tailQuantile)
	if sample > tail {
		factor = 1 + tailStep*tailQuantile
	}
	e.nanoseconds.Store(int64(min(max(time.Duration(float64(tail)*factor), minTailLatency), maxTailLatency)))
}

// Peer is one row of a Table.
type Peer struct {
	ID    uint64
	table *Table
	// silentSince is the time of the first probe or failure that no answer has followed; nil if there is none.
	silentSince atomic.Pointer[time.Time]
	// latency is reads.latencySeconds in nanoseconds.
	latency    atomic.Int64
	copyWindow *CopyQueue
	// copyBacklog is the bytes of the reservations for background writes.
	copyBacklog atomic.Int64
	// waiterCounts has, by rank, the number of parts that wait for a reservation, and continuationCounts of those
	// among them whose files have had one.
	waiterCounts, continuationCounts [rankCount]atomic.Int32
	// SourcePace and DestinationPace describe the peer's background reads and writes.
	SourcePace, DestinationPace CopyPace
	lastCopyGate                lastCopyGate
	// slowUntil is nil unless the peer has been a slow source.
	slowUntil atomic.Pointer[time.Time]

	// mutex guards the remaining fields, and the changes of silentSince.
	mutex                                sync.Mutex
	presence                             cachedPresence
	reads                                readState
	writes                               writeState
	answeredAt, probedAt, penalizedUntil time.Time
	servedAt                             time.Time
	// silenceConfirmedAt is the end of the last successful Peers.ConfirmSilence.
	silenceConfirmedAt             time.Time
	isProbing, isConfirmingSilence bool
}
