package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/words"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	undeclaredLabel = "undeclared"
	unknownVersion  = "unknown"
)

// Peer is one row of the peer table.
type Peer struct {
	ID         string `json:"peer_id"`
	Name       string `json:"name"`
	State      string `json:"state"`
	ChurnGroup string `json:"churn_group"`
	TimeZone   string `json:"time_zone"`
	Network    string `json:"network"`
	// Version and Platform are empty for a program that reports none.
	Version  string `json:"version"`
	Platform string `json:"platform"`
	// LastSeenSeconds is the policy time at which an absent peer was last online. Only the peer table has it, and only within the uptime history.
	LastSeenSeconds int64 `json:"last_seen_seconds,omitempty"`
	// Availability is the forecast fraction of time for which the peer is online.
	Availability float32 `json:"availability"`
	QuotaBytes   int64   `json:"quota_bytes"`
	StoredBytes  int64   `json:"stored_bytes"`
	ReadCount    int64   `json:"read_count"`
	ReadBytes    int64   `json:"read_bytes"`
	// UplinkBytesPerSecond is the lower of the declared and the measured rate, or 0 if neither is known.
	UplinkBytesPerSecond int64 `json:"uplink_bytes_per_second"`
	// LacksShards means that StoredBytes may be too low, and LacksGateways the same for the reads.
	LacksShards   bool `json:"lacks_shards,omitempty"`
	LacksGateways bool `json:"lacks_gateways,omitempty"`

	id                            uint64
	isLeaving                     bool
	filesAtRisk, unreachableFiles int64
	// searchText is the lower-case text that a search matches.
	searchText string
}

// snapshot is the cluster's state at one time. Only its memoized results change after loadSnapshot.
type snapshot struct {
	// peers is sorted by name.
	peers         []*Peer
	peersByID     map[uint64]*Peer
	overview      Overview
	volumesAtRisk []*wire.VolumeAtRisk
	volunteers    []Volunteer
	// shards has nil for each that did not answer.
	shards []*wire.ShardUsage
	// orders memoizes the peers in each sort order.
	orders sync.Map
}

func (d *Dashboard) loadSnapshot(ctx context.Context, isForPage bool) (*snapshot, error) {
	directory := d.config.Cluster.GetDirectory()
	if directory == nil {
		return nil, errNoDirectory
	}
	var group sync.WaitGroup
	var shards []*wire.ShardUsage
	var shardErrors []error
	var peerUsages []*wire.PeerUsage
	group.Go(func() {
		shards, shardErrors = d.fetchShards(ctx, directory, !isForPage)
		peerUsages = d.fetchPeerUsages(ctx, shards, shardErrors)
	})
	reads, readsErr := &peerReads{}, error(nil)
	if isForPage {
		group.Go(func() { reads, readsErr = d.peerReads.getValue(ctx) })
	}
	coordinators := directory.ListCoordinators()
	coordinatorErrors := make([]error, len(coordinators))
	for index, address := range coordinators {
		group.Go(func() {
			emptyPage := &wire.PeerTablePageRequest{StartIndex: math.MaxInt32}
			_, coordinatorErrors[index] = call(ctx, wire.ReadPeerTablePage, d.config.GetCoordinator(address), emptyPage)
		})
	}
	s := &snapshot{}
	err := d.tryCoordinators(func(coordinator link.Caller) error { return s.readPeerTable(ctx, coordinator) })
	group.Wait()
	if err != nil {
		return nil, fmt.Errorf("no coordinator returned the peer table: %w", err)
	}
	if readsErr != nil {
		return nil, readsErr
	}
	for _, peerID := range directory.RevokedPeerIds {
		if peer := s.peersByID[peerID]; peer != nil {
			peer.State = "revoked"
		}
	}
	for index, err := range shardErrors {
		if err != nil {
			s.overview.MissingShards = append(s.overview.MissingShards, index)
		}
	}
	for index, err := range coordinatorErrors {
		if err != nil {
			s.overview.MissingCoordinators = append(s.overview.MissingCoordinators, coordinators[index])
		}
	}
	s.shards, s.overview.MissingGateways = shards, reads.missingGateways
	s.overview.CoordinatorCount, s.overview.MissingCoordinatorCount = len(coordinators), len(s.overview.MissingCoordinators)
	s.addLoad(peerUsages, reads)
	s.summarize(directory, shards, d.samples.listSamples())
	return s, nil
}

func (s *snapshot) getMetricsLifetime() time.Duration {
	if len(s.overview.MissingShards) > 0 {
		return 0
	}
	return min(time.Duration(len(s.peers))*metricsAgePerPeer, maxMetricsAge)
}

func (s *snapshot) readPeerTable(ctx context.Context, coordinator link.Caller) error {
	s.peers, s.peersByID = nil, map[uint64]*Peer{}
	for index, hasMore := 0, true; hasMore; {
		page, err := call(ctx, wire.ReadPeerTablePage, coordinator, &wire.PeerTablePageRequest{StartIndex: uint32(index)})
		if err != nil {
			return err
		}
		for _, row := range page.Rows {
			// A peer table that is rebuilt between two pages can repeat a row.
			if s.peersByID[row.PeerId] == nil {
				peer := convertRow(row)
				s.peers, s.peersByID[row.PeerId] = append(s.peers, peer), peer
			}
		}
		index, hasMore, s.overview.TimeMs = index+len(page.Rows), page.HasMore, page.PolicyMs
	}
	slices.SortFunc(s.peers, func(a, b *Peer) int { return strings.Compare(a.searchText, b.searchText) })
	return nil
}

func convertRow(row *wire.PeerTableRow) *Peer {
	peer := &Peer{
		id: row.PeerId, ID: formatID(row.PeerId), State: row.State, ChurnGroup: row.ChurnGroup, TimeZone: undeclaredLabel,
		Network: cmp.Or(row.Spec.GetNetwork(), undeclaredLabel), Availability: row.Availability, QuotaBytes: row.Spec.GetQuotaBytes(),
	}
	peer.UplinkBytesPerSecond, peer.isLeaving = row.Spec.GetKnownUplink(), row.Spec.GetIsLeaving()
	peer.Version, peer.Platform = row.Spec.GetProgramVersion(), row.Spec.GetPlatform()
	peer.Name = cmp.Or(row.Spec.GetName(), peer.ID)
	if row.Spec != nil && row.Spec.TimeZoneMinutes != nil {
		peer.TimeZone = time.Unix(0, 0).In(time.FixedZone("", 60*int(*row.Spec.TimeZoneMinutes))).Format("UTC-07:00")
	}
	peer.searchText = words.FoldText(strings.Join([]string{peer.Name, peer.ID, peer.ChurnGroup, peer.TimeZone, peer.Network, cmp.Or(peer.Version, unknownVersion), peer.Platform}, "\n"))
	return peer
}

func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// addLoad adds the stored bytes and reads to the peers, which shows those that have left.
func (s *snapshot) addLoad(usages []*wire.PeerUsage, reads *peerReads) {
	for _, usage := range usages {
		for index, peerID := range usage.PeerIds {
			if peer := s.peersByID[peerID]; peer != nil {
				peer.StoredBytes += usage.StoredBytes[index]
				peer.filesAtRisk += usage.FilesAtRisk[index]
				peer.unreachableFiles += usage.UnreachableFiles[index]
			}
		}
	}
	for _, peer := range s.peers {
		peer.ReadCount, peer.ReadBytes = reads.counts[peer.id], reads.bytes[peer.id]
		peer.LacksShards, peer.LacksGateways = len(s.overview.MissingShards) > 0, len(reads.missingGateways) > 0
		if peer.isLeaving && peer.StoredBytes == 0 && !peer.LacksShards && (peer.State == "departed" || peer.State == "expired") {
			peer.State = "left"
		}
	}
}

// peerOrders compares peers by each value of the sort parameter. Numbers descend, and ties keep the order of names.
var peerOrders = map[string]func(a, b *Peer) int{
	"name":         func(_, _ *Peer) int { return 0 },
	"availability": func(a, b *Peer) int { return cmp.Compare(b.Availability, a.Availability) },
	"stored_bytes": func(a, b *Peer) int { return cmp.Compare(b.StoredBytes, a.StoredBytes) },
	"read_count":   func(a, b *Peer) int { return cmp.Compare(b.ReadCount, a.ReadCount) },
}

// PeerPage is a page of the peers that match a search.
type PeerPage struct {
	MatchCount int     `json:"match_count"`
	Peers      []*Peer `json:"peers"`
	// IsComplete is false when a shard or gateway did not answer, so that stored bytes or reads are too low.
	IsComplete bool `json:"is_complete"`
}

type peerQuery struct {
	search, state, order string
	offset, limit        int
}

func (s *snapshot) findPeers(query peerQuery) PeerPage {
	sorted := memoize(&s.orders, query.order, func() []*Peer { return slices.SortedStableFunc(slices.Values(s.peers), peerOrders[query.order]) })
	page := PeerPage{Peers: []*Peer{}, IsComplete: len(s.overview.MissingShards)+len(s.overview.MissingGateways) == 0}
	searchWords := words.SplitSearch(query.search)
	for _, peer := range sorted {
		if (query.state == "" || peer.State == query.state) && words.ContainsAll(peer.searchText, searchWords) {
			if page.MatchCount >= query.offset && len(page.Peers) < query.limit {
				page.Peers = append(page.Peers, peer)
			}
			page.MatchCount++
		}
	}
	return page
}

// memoize returns the result of compute, which runs once per key of results.
func memoize[Value any](results *sync.Map, key any, compute func() Value) Value {
	getResult, _ := results.LoadOrStore(key, sync.OnceValue(compute))
	return getResult.(func() Value)()
}
