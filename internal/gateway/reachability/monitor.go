// Package reachability decides whether a gateway that is cut off should leave a load balancer's pool.
//
// A gateway cannot tell its own isolation from an outage that all gateways share. So unless it is isolated, it leaves only on evidence: the
// answer of a gateway that is serving and reaches more. That relation has no cycle, so the best gateway always stays. If the
// other gateway cannot be called, a peer passes the question on. The answer has a MAC, so a peer can only withhold it.
//
// A gateway that reaches every shard and every other gateway sends nothing. All methods are safe for concurrent use.
package reachability

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	roundInterval     = 500 * time.Millisecond
	askedGatewayCount = 3
	// A deficit counts once it has lasted minDeficitDuration, because gateways notice an election or a peer at different times.
	minDeficitDuration = time.Second
	// evidenceLifetime outlasts a round in which every call times out.
	evidenceLifetime = 2*roundInterval + directTimeout + relayTimeout
	// A gateway lacks routes if another one's score exceeds its own by more than one part in scoreMarginDivisor.
	scoreMarginDivisor = 16
	// With one peer in isolationDivisor, most files of eight copies have no reachable holder.
	isolationDivisor = 16
	// The usual number of peers is sampled every usualPeerInterval, and falls by at most half each time.
	usualPeerInterval = 10 * time.Second
)

// Deficit is what a gateway lacks, compared with another one.
type Deficit uint8

// The values of Deficit.
const (
	DeficitNone Deficit = iota
	DeficitCatalog
	DeficitRoutes
)

// Config is what a Monitor depends on.
type Config struct {
	Key crypt.Key
	// Address is this gateway's address in the directory.
	Address string
	// GetDirectory may return nil.
	GetDirectory func() *wire.Directory
	GetGateway   func(address string) link.Caller
	// IsReady reports whether the gateway is confirmed, and is neither starting nor stopping.
	IsReady func() bool
	// CountShards and CountPeers return the fields of wire.Reachability.
	CountShards, CountPeers  func() int64
	CountUnreachableGateways func() int
	// ListLocalPeers returns the peers that are connected to this gateway, in a slice that the caller may modify.
	ListLocalPeers func() []uint64
	GetPeer        func(peerID uint64) link.Caller
	Logger         *slog.Logger
}

// Monitor compares a gateway with the others.
type Monitor struct {
	config Config
	// evidence is nil while no other gateway is known to reach more.
	evidence atomic.Pointer[evidence]
	// relayPeerID is the last peer that passed a request on, or 0.
	relayPeerID atomic.Uint64
	// usualPeerCount is from the time in which this gateway reached another server.
	usualPeerCount atomic.Int64

	// mutex guards peerCount, which is cached because every peer may ask for it.
	mutex           sync.Mutex
	peerCount       int64
	peerCountExpiry time.Time
}

// evidence is a series of answers from gateways that reach more. address and deficit are those of the last.
type evidence struct {
	address             string
	deficit             Deficit
	firstTime, lastTime time.Time
}

// NewMonitor returns a Monitor that reports no deficit before Run.
func NewMonitor(config Config) *Monitor { return &Monitor{config: config} }

// GetDeficit returns the reason for which this gateway should get no requests, or DeficitNone.
func (m *Monitor) GetDeficit() Deficit {
	if e := m.getCurrentEvidence(); e != nil && e.lastTime.Sub(e.firstTime) >= minDeficitDuration {
		return e.deficit
	}
	return DeficitNone
}

func (m *Monitor) getCurrentEvidence() *evidence {
	if e := m.evidence.Load(); e != nil && time.Since(e.lastTime) < evidenceLifetime {
		return e
	}
	return nil
}

// IsIsolated reports whether this gateway is one of several, and reaches no other server and almost none of its usual peers.
// That needs no evidence, because it would fail most requests even as the last gateway.
func (m *Monitor) IsIsolated() bool {
	return m.lacksAllServers() && m.countPeers() <= m.usualPeerCount.Load()/isolationDivisor
}

func (m *Monitor) lacksAllServers() bool {
	otherCount := len(m.config.GetDirectory().GetGatewayAddresses()) - 1
	return otherCount > 0 && m.config.CountUnreachableGateways() >= otherCount && m.config.CountShards() == 0
}

// Run updates GetDeficit until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var sampledAt time.Time
	for previous := DeficitNone; syncutil.Sleep(ctx, syncutil.GetTimeToTick(roundInterval)); {
		if time.Since(sampledAt) >= usualPeerInterval && m.config.IsReady() && !m.lacksAllServers() {
			sampledAt = time.Now()
			m.usualPeerCount.Store(max(m.countPeers(), m.usualPeerCount.Load()/2))
		}
		directory := m.config.GetDirectory()
		lacksShard := m.config.CountShards() < int64(directory.GetSettings().GetShardCount())
		if m.config.IsReady() && (lacksShard || m.config.CountUnreachableGateways() > 0) {
			m.runRound(ctx, directory, lacksShard)
		} else {
			m.evidence.Store(nil)
		}
		if current := m.GetDeficit(); current != previous {
			if previous = current; current == DeficitNone {
				m.config.Logger.Info("no other gateway is known to reach more shards or peers")
			} else {
				m.config.Logger.Warn("another gateway reaches more shards or peers; /healthz is 503", "gateway", m.evidence.Load().address)
			}
		}
	}
}

// runRound asks the gateway of the current evidence, and random others.
func (m *Monitor) runRound(ctx context.Context, directory *wire.Directory, lacksShard bool) {
	previous := m.getCurrentEvidence()
	addresses := slices.DeleteFunc(directory.ListAwaitedGateways(), func(address string) bool { return address == m.config.Address })
	rand.Shuffle(len(addresses), func(left, right int) { addresses[left], addresses[right] = addresses[right], addresses[left] })
	if previous != nil {
		addresses = slices.Insert(slices.DeleteFunc(addresses, func(address string) bool { return address == previous.address }), 0, previous.address)
	}
	addresses = addresses[:min(len(addresses), askedGatewayCount)]
	hasAnswer, hasEvidence := false, false
	// recordAnswer reports whether the round can end.
	recordAnswer := func(address string, other *wire.Reachability) bool {
		hasAnswer, addresses = true, slices.DeleteFunc(slices.Clone(addresses), func(asked string) bool { return asked == address })
		next := &evidence{address: address, deficit: findDeficit(m.measureReachability(), other), firstTime: time.Now(), lastTime: time.Now()}
		if hasEvidence = next.deficit != DeficitNone; hasEvidence {
			if previous != nil {
				next.firstTime = previous.firstTime
			}
			m.evidence.Store(next)
		} else if previous != nil && address == previous.address {
			m.evidence.Store(nil)
		}
		return hasEvidence
	}
	askGateways(ctx, directTimeout, addresses, m.askDirectly, recordAnswer)
	// A stopped gateway is common, and alone is no reason to involve peers.
	if !hasEvidence && (lacksShard || !hasAnswer || previous != nil) {
		askGateways(ctx, relayTimeout, addresses, m.askThroughPeer, recordAnswer)
	}
}

// findDeficit compares scores, which are the numbers of peers. That of the gateway with more shards counts twice, because
// reads by hash need only peers, and all other requests need both.
func findDeficit(own, other *wire.Reachability) Deficit {
	ownScore, otherScore, deficit := own.PeerCount+1, other.PeerCount+1, DeficitRoutes
	if other.ShardCount > own.ShardCount {
		otherScore, deficit = 2*otherScore, DeficitCatalog
	} else if other.ShardCount < own.ShardCount {
		ownScore *= 2
	}
	if !other.IsServing || other.EpochTimeMs < own.EpochTimeMs || otherScore <= ownScore+ownScore/scoreMarginDivisor {
		return DeficitNone
	}
	return deficit
}

func (m *Monitor) measureReachability() *wire.Reachability {
	return &wire.Reachability{
		IsServing: m.config.IsReady() && m.GetDeficit() == DeficitNone, ShardCount: m.config.CountShards(), PeerCount: m.countPeers(),
		EpochTimeMs: m.config.GetDirectory().GetEpochTimeMs(),
	}
}

func (m *Monitor) countPeers() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := time.Now(); now.After(m.peerCountExpiry) {
		m.peerCount, m.peerCountExpiry = m.config.CountPeers(), now.Add(roundInterval/2)
	}
	return m.peerCount
}
