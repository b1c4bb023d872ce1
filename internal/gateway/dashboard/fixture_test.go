package dashboard

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// fixtureStart is not at the start of a bin.
const fixtureStart = 20_000*daySeconds + 1234

// mockCluster answers the dashboard's calls from its fields, which a test may change between requests.
type mockCluster struct {
	mux          *link.Mux
	directory    *wire.Directory
	rows         []*wire.PeerTableRow
	observations [][]byte
	endSecond    int64
	version      uint64
	// shards has a nil element for a shard that is down.
	shards     []*wire.ShardUsage
	peerTotals [2]struct{ StoredBytes, FilesAtRisk, UnreachableFiles map[uint64]int64 }
	// movedShards have changed their leader since GetShardUsage.
	movedShards       []uint32
	reads             *wire.PeerReads
	isCoordinatorDown bool

	dashboard *Dashboard
	handler   http.Handler
	token     string
}

func (c *mockCluster) GetDirectory() *wire.Directory { return c.directory }
func (c *mockCluster) GetLeader(uint32) link.Caller  { return c.mux }

// ListReplicas starts with a replica that serves no method.
func (c *mockCluster) ListReplicas(uint32) []link.Caller {
	if c.isCoordinatorDown {
		return []link.Caller{link.NewMux()}
	}
	return []link.Caller{link.NewMux(), c.mux}
}

// newMockCluster has two empty shards, and peers with IDs from 1 in 24 time zones and 200 networks.
func newMockCluster(t testing.TB, peerCount int) *mockCluster {
	c := &mockCluster{mux: link.NewMux(), reads: &wire.PeerReads{}, directory: &wire.Directory{
		Settings: wire.NewDefaultSettings(), GatewayAddresses: []string{"gateway"},
		Credentials: []*wire.Credential{{AccessKey: "KEY", ReadOnly: true}},
	}}
	c.directory.Settings.ShardCount = 2
	for shard := range uint64(2) {
		c.shards = append(c.shards, &wire.ShardUsage{Incarnation: shard + 1, Status: &wire.ShardStatus{ChurnGroupsAccepting: 3}})
		c.peerTotals[shard].StoredBytes = map[uint64]int64{}
	}
	for index := range peerCount {
		zone, network := int32(index%24-11)*60, fmt.Sprint("isp-", index/24%200)
		c.rows = append(c.rows, &wire.PeerTableRow{
			PeerId: uint64(index + 1), State: "online", ChurnGroup: fmt.Sprint(zone, "/", network), Availability: float32(index%11) / 10,
			Spec: &wire.PeerSpec{Name: fmt.Sprintf("Peer-%05d", index), TimeZoneMinutes: &zone, Network: network, QuotaBytes: 1000},
		})
	}
	c.registerHandlers()
	authority := identity.NewAuthority(crypt.Key{1})
	keyring := auth.NewKeyring(authority)
	keyring.SetDirectory(c.directory)
	c.dashboard = New(Config{
		Cluster: c, GetGateway: func(string) link.Caller { return c.mux }, Keyring: keyring, SamplesPath: filepath.Join(t.TempDir(), "samples"),
		GetState: func() *wire.GatewayStatus { return &wire.GatewayStatus{IsReady: true} },
	})
	c.handler, c.token = c.dashboard.Wrap(http.NotFoundHandler()), authority.DeriveToken("KEY")
	return c
}

func (c *mockCluster) registerHandlers() {
	const pageLength = 1000
	wire.ReadPeerTablePage.Handle(c.mux, func(_ context.Context, request *wire.PeerTablePageRequest) (*wire.PeerTablePage, error) {
		rows := c.rows[min(int(request.StartIndex), len(c.rows)):]
		return &wire.PeerTablePage{Rows: rows[:min(len(rows), pageLength)], HasMore: len(rows) > pageLength, PolicyMs: 1000 * c.endSecond}, nil
	})
	wire.ReadHistoryPage.Handle(c.mux, func(_ context.Context, request *wire.HistoryPageRequest) (*wire.HistoryPage, error) {
		cursor, _ := binary.Uvarint(request.Cursor)
		start := min(int(cursor), len(c.observations))
		end := min(start+pageLength, len(c.observations))
		return &wire.HistoryPage{
			Observations: c.observations[start:end], Cursor: binary.AppendUvarint(nil, uint64(end)), HasMore: end < len(c.observations),
			HistoryVersion: c.version, LastObservationMs: 1000 * c.endSecond,
		}, nil
	})
	wire.GetShardUsage.Handle(c.mux, func(_ context.Context, request *wire.ShardUsageRequest) (*wire.ShardUsage, error) {
		if c.shards[request.Shard] == nil {
			return nil, link.Errorf(link.CodeUnavailable, "shard is down")
		}
		return c.shards[request.Shard], nil
	})
	wire.GetPeerUsage.Handle(c.mux, func(_ context.Context, request *wire.PeerUsageRequest) (*wire.PeerUsage, error) {
		usage := &wire.PeerUsage{MissingShards: c.movedShards}
		for _, row := range c.rows {
			var storedBytes, filesAtRisk, unreachableFiles int64
			for _, shard := range request.SummedShards {
				if totals := c.peerTotals[shard]; !slices.Contains(c.movedShards, shard) {
					storedBytes, filesAtRisk = storedBytes+totals.StoredBytes[row.PeerId], filesAtRisk+totals.FilesAtRisk[row.PeerId]
					unreachableFiles += totals.UnreachableFiles[row.PeerId]
				}
			}
			usage.PeerIds, usage.StoredBytes = append(usage.PeerIds, row.PeerId), append(usage.StoredBytes, storedBytes)
			usage.FilesAtRisk, usage.UnreachableFiles = append(usage.FilesAtRisk, filesAtRisk), append(usage.UnreachableFiles, unreachableFiles)
		}
		return usage, nil
	})
	wire.GetPeerReads.Handle(c.mux, func(context.Context, *wire.Empty) (*wire.PeerReads, error) { return c.reads, nil })
}

// generateHistory appends one observation a minute, of changeCount random peers. visit sees each minute's presences.
func (c *mockCluster) generateHistory(t testing.TB, random *rand.Rand, minuteCount, changeCount int, visit func(second int64, states map[uint64]presence)) {
	c.endSecond = max(c.endSecond, fixtureStart)
	for range minuteCount {
		states := map[uint64]presence{}
		for range changeCount {
			states[uint64(1+random.IntN(len(c.rows)))] = presence(random.IntN(3))
		}
		var lists [3][]uint64
		for peerID, state := range states {
			lists[state] = append(lists[state], peerID)
		}
		encoded, err := proto.Marshal(&wire.Observation{
			PolicyMs: 1000 * c.endSecond, UnknownPeerIds: lists[presenceUnknown], OfflinePeerIds: lists[presenceOffline], OnlinePeerIds: lists[presenceOnline],
		})
		if err != nil {
			t.Fatal(err)
		}
		c.observations = append(c.observations, encoded)
		if visit != nil {
			visit(c.endSecond, states)
		}
		c.endSecond += 60
	}
}

func (c *mockCluster) expireCaches() {
	c.dashboard.snapshot.expiryTime, c.dashboard.history.expiryTime = time.Time{}, time.Time{}
	c.dashboard.metricsSnapshot.expiryTime, c.dashboard.peerReads.expiryTime = time.Time{}, time.Time{}
}

func (c *mockCluster) sendRequest(path, authorization string) *httptest.ResponseRecorder {
	recorder, request := httptest.NewRecorder(), httptest.NewRequestWithContext(context.Background(), http.MethodGet, path, nil)
	request.Header.Set("Authorization", authorization)
	c.handler.ServeHTTP(recorder, request)
	return recorder
}

func fetchJSON[Body any](t testing.TB, c *mockCluster, path string) (body Body) {
	t.Helper()
	response := c.sendRequest("/dashboard/api/"+path, "Bearer "+c.token)
	if err := json.Unmarshal(response.Body.Bytes(), &body); err != nil || response.Code != http.StatusOK {
		t.Fatalf("%s: status %d, body %.300s, error %v", path, response.Code, response.Body, err)
	}
	return body
}
