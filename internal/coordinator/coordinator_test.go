package coordinator

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/lab/bigcatalog"
	"github.com/selwyn-commons/holdfast/internal/logstore/storehost"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const testShardCount = 2

var testSize = bigcatalog.Size{RecordCount: 20, VolumeCount: 4, PeerCount: 20}

// testCluster is two coordinators in this process, each with the only replica of one shard, and a log store.
type testCluster struct {
	t        *testing.T
	configs  []Config
	logStore storehost.StandaloneConfig
	settings *wire.Settings
	pool     *link.Pool
}

// reserveAddresses returns addresses below the ephemeral ports, which an outgoing connection could take, and above those
// of local clusters. Listening on the port before them keeps other tests away.
func reserveAddresses(t *testing.T, count int) (addresses []string) {
	const firstPort, endPort, blockSize = 31744, 32768, 8
	for port := firstPort; port < endPort && count < blockSize; port += blockSize {
		if reservation, err := new(net.ListenConfig).Listen(t.Context(), "tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			t.Cleanup(func() { testutil.RequireNoError(t, reservation.Close()) })
			for offset := range count {
				addresses = append(addresses, fmt.Sprint("127.0.0.1:", port+1+offset))
			}
			return addresses
		}
	}
	t.Fatalf("no block of ports from %d to %d is free", firstPort, endPort)
	return nil
}

func newTestCluster(t *testing.T, indexedFiles int64) *testCluster {
	addresses := reserveAddresses(t, 5)
	file := &identity.ClusterFile{Key: crypt.NewKey(), CoordinatorAddresses: addresses[:2]}
	c := &testCluster{t: t, settings: wire.NewDefaultSettings(), pool: link.NewPool(identity.NewAuthority(file.Key).NewClientTLS())}
	t.Cleanup(c.pool.Close)
	c.settings.ShardCount, c.settings.ReplicaCount = testShardCount, 1
	for index, address := range file.CoordinatorAddresses {
		c.configs = append(c.configs, Config{
			DataDirectory: t.TempDir(), ListenAddress: address, MetricsAddress: addresses[2+index], Cluster: file,
			IndexedFiles: indexedFiles, Logger: slog.New(slog.DiscardHandler),
		})
	}
	c.logStore = storehost.StandaloneConfig{ListenAddress: addresses[4], Config: storehost.Config{
		DataDirectory: t.TempDir(), AdvertiseAddress: addresses[4], Cluster: file, Logger: slog.New(slog.DiscardHandler),
	}}
	return c
}

func (c *testCluster) start() {
	storeResult := make(chan error, 1)
	go func() { storeResult <- storehost.Run(c.t.Context(), c.logStore) }()
	c.t.Cleanup(func() { testutil.RequireNoError(c.t, <-storeResult) })
	for _, config := range c.configs {
		result := make(chan error, 1)
		go func() { result <- Run(c.t.Context(), config) }()
		c.t.Cleanup(func() { testutil.RequireNoError(c.t, <-result) })
	}
}

// getPage returns the status and body of a page of a coordinator's metrics server, or 0 while it does not listen.
func (c *testCluster) getPage(index int, path string) (int, string) {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, "http://"+c.configs[index].MetricsAddress+path, nil)
	testutil.RequireNoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testutil.RequireNoError(c.t, err)
	return response.StatusCode, string(body)
}

func (c *testCluster) waitForHealth(expected int) {
	for index := range c.configs {
		testutil.WaitUntil(c.t, "/healthz has the expected status", func() bool {
			status, _ := c.getPage(index, "/healthz")
			return status == expected
		})
	}
}

// startFilledCluster returns the ID of a file of each shard, and the coordinator that leads shard 0.
func startFilledCluster(t *testing.T, indexedFiles int64) (c *testCluster, ids []crypt.FileID, leader link.Caller) {
	t.Parallel()
	c = newTestCluster(t, indexedFiles)
	for _, config := range c.configs {
		_, err := bigcatalog.Fill(t.Context(), bigcatalog.FillOptions{
			Size: testSize, Cluster: config.Cluster, Settings: c.settings, DataDirectory: config.DataDirectory,
			Address: config.ListenAddress, Logger: config.Logger,
		})
		testutil.RequireNoError(t, err)
	}
	c.start()
	session := operator.NewSession(&identity.ClusterFile{Key: c.configs[0].Cluster.Key, CoordinatorAddresses: []string{c.configs[0].ListenAddress}}, time.Minute, c.configs[0].Logger)
	defer session.Close()
	testutil.RequireNoError(t, session.RefillLogStores(t.Context(), time.Minute))
	c.waitForHealth(http.StatusOK)
	var directory *wire.Directory
	testutil.WaitUntil(t, "the directory is served", func() bool {
		directory, _ = wire.WatchDirectory.Call(t.Context(), c.pool.Get(c.configs[0].ListenAddress), &wire.WatchDirectoryRequest{})
		return directory != nil
	})
	leader = c.pool.Get(directory.Groups[wire.GetShardGroup(0)].Voters[0])
	testutil.WaitUntil(t, "shard 0 has a leader", func() bool {
		_, err := wire.GetShardStatus.Call(t.Context(), leader, &wire.ShardRequest{})
		return err == nil
	})
	key := c.configs[0].Cluster.Key
	return c, []crypt.FileID{testSize.GetFirstFileID(key, testShardCount, 0), testSize.GetFirstFileID(key, testShardCount, 1)}, leader
}

func lookUpLocations(t *testing.T, caller link.Caller, ids ...crypt.FileID) (locations []wire.Location) {
	response, err := wire.LookupBatch.Call(t.Context(), caller, wire.NewLookupBatchRequest(ids, testShardCount))
	testutil.RequireNoError(t, err)
	for _, location := range response.ListLocations(len(ids)) {
		locations = append(locations, location)
	}
	if len(locations) != len(ids) {
		t.Fatalf("%d files have %d answers", len(ids), len(locations))
	}
	return locations
}

func TestBatchAgreesWithSingleLookups(t *testing.T) {
	for name, indexedFiles := range map[string]int64{"full index": ChooseIndexedFiles(0), "partial index": 2, "no index": 0} {
		t.Run(name, func(t *testing.T) {
			_, ids, leader := startFilledCluster(t, indexedFiles)
			single, err := wire.Lookup.Call(t.Context(), leader, &wire.LookupRequest{FileId: ids[0][:]})
			testutil.RequireNoError(t, err)
			mixed := lookUpLocations(t, leader, ids[1], crypt.FileID{31: 1}, ids[0])
			if mixed[0].IsFound() || mixed[1].IsFound() {
				t.Errorf("another shard's file and an absent one are %+v; expected neither to be found", mixed[:2])
			}
			for _, actual := range []wire.Location{mixed[2], lookUpLocations(t, leader, ids[0])[0]} {
				if !actual.IsFound() || actual.VolumeID != single.VolumeId || actual.Generation != single.File.GetGeneration() ||
					actual.SealedSize != single.File.GetSealedSize() || !slices.Equal(actual.Holders[:actual.RecordedCount], single.PeerIds) {
					t.Errorf("the batch returned %+v; expected %v", actual, single)
				}
			}
		})
	}
}

func TestDeletedFileLeavesBatchesAtOnce(t *testing.T) {
	_, ids, leader := startFilledCluster(t, ChooseIndexedFiles(0))
	before := lookUpLocations(t, leader, ids[0])[0]
	response, err := wire.DeleteFile.Call(t.Context(), leader, &wire.DeleteFileRequest{
		FileId: ids[0][:], Expected: &wire.FileVersion{VolumeId: before.VolumeID, Generation: before.Generation},
	})
	if err != nil || !response.Found {
		t.Fatalf("the delete returned %v, %v", response, err)
	}
	if after := lookUpLocations(t, leader, ids[0])[0]; after.IsFound() {
		t.Errorf("the deleted file is at %+v", after)
	}
}

func TestMisdirectedAndMalformedCallsAreRefused(t *testing.T) {
	_, ids, leader := startFilledCluster(t, ChooseIndexedFiles(0))
	expectCode := func(name string, expected link.Code) func(any, error) {
		return func(_ any, err error) {
			if link.GetCode(err) != expected {
				t.Errorf("%s returned %v; expected code %v", name, err, expected)
			}
		}
	}
	ctx := t.Context()
	expectCode("a lookup of another shard", link.CodeNotLeader)(wire.Lookup.Call(ctx, leader, &wire.LookupRequest{Shard: 1, FileId: ids[1][:]}))
	expectCode("a lookup of the root group", link.CodeNotLeader)(wire.Lookup.Call(ctx, leader, &wire.LookupRequest{Shard: 1<<32 - 1}))
	expectCode("an upload to another shard", link.CodeNotLeader)(wire.BeginUpload.Call(ctx, leader, &wire.BeginUploadRequest{Shard: 1, FileId: ids[1][:]}))
	expectCode("an upload with a short ID", link.CodeInvalid)(wire.BeginUpload.Call(ctx, leader, &wire.BeginUploadRequest{FileId: []byte{1}}))
	expectCode("a batch without shards", link.CodeInvalid)(wire.LookupBatch.Call(ctx, leader, wire.NewLookupBatchRequest(ids, 0)))
}

func TestBootstrapMakesCoordinatorsHealthyOnce(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, ChooseIndexedFiles(0))
	c.start()
	c.waitForHealth(http.StatusServiceUnavailable)
	addresses, credential := c.configs[0].Cluster.CoordinatorAddresses, &wire.Credential{AccessKey: "TESTACCESSKEY0000000", Name: "test"}
	testutil.RequireNoError(t, clusterclient.Bootstrap(t.Context(), c.pool, addresses, c.settings, credential))
	c.waitForHealth(http.StatusOK)
	if _, page := c.getPage(0, "/metrics"); !strings.Contains(page, `holdfast_raft_has_leader{group="0"} 1`) {
		t.Errorf("the metrics report no leader of the root group:\n%s", page)
	}
	other, err := wire.NewDirectory(addresses, c.settings, credential)
	testutil.RequireNoError(t, err)
	if _, err := wire.Bootstrap.Call(t.Context(), c.pool.Get(addresses[0]), &wire.BootstrapRequest{Directory: other}); link.GetCode(err) != link.CodeConflict {
		t.Errorf("the bootstrap of another cluster returned %v; expected a conflict", err)
	}
}

func TestNegativeIndexLimitIsRefused(t *testing.T) {
	if err := Run(context.Background(), Config{IndexedFiles: -1}); err == nil || !strings.Contains(err.Error(), "indexed-files is -1") {
		t.Errorf("Run returned %v; expected an error that names the value", err)
	}
}
