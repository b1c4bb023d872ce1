//go:build unix

package e2e

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// lyingPeer is a mock peer that stores nothing, acknowledges every write, and lists every file of every volume.
type lyingPeer struct {
	volumeIDs                            []uint64
	readCount, inventoryCount, pingCount atomic.Uint64
	isSilent                             atomic.Bool
}

func (p *lyingPeer) newMux() *link.Mux {
	mux := link.NewMux()
	wire.Ping.Handle(mux, func(ctx context.Context, _ *wire.PingRequest) (*wire.PeerHealth, error) {
		if p.isSilent.Load() {
			<-ctx.Done()
		}
		return &wire.PeerHealth{Serving: true, Accepting: true, UsedBytes: math.MinInt64, InventoryVersion: p.pingCount.Add(1)}, ctx.Err()
	})
	wire.Read.HandleWithPayload(mux, func(_ context.Context, request *wire.ReadRequest, _ []byte) (*wire.ReadResponse, []byte, error) {
		// The answers are wrong bytes, too few, too many, and a denial. The queue length attracts further reads.
		lengths := []int64{request.Length, request.Length / 2, request.Length + 4096}
		choice := int(p.readCount.Add(1)) % (len(lengths) + 1)
		if choice == len(lengths) {
			return nil, nil, link.Errorf(link.CodeNotFound, "no such file")
		}
		return &wire.ReadResponse{QueuedBytes: math.MinInt64}, clustertest.MakeContent(int(lengths[choice])), nil
	})
	wire.Append.HandleWithPayload(mux, func(context.Context, *wire.AppendRequest, []byte) (*wire.AppendResponse, []byte, error) {
		return &wire.AppendResponse{Complete: true}, nil, nil
	})
	wire.AppendFiles.HandleWithPayload(mux, func(_ context.Context, request *wire.AppendFilesRequest, _ []byte) (*wire.AppendFilesResponse, []byte, error) {
		return &wire.AppendFilesResponse{Statuses: make([]*wire.ItemStatus, len(request.Files))}, nil, nil
	})
	// A repair asks an active holder for its contact ID before it writes.
	wire.ListDamagedCopies.Handle(mux, func(context.Context, *wire.DamagedCopiesRequest) (*wire.DamagedCopiesResponse, error) {
		return nil, nil
	})
	everything := []byte(seqset.Range(0, seqset.MaxValue))
	wire.Activate.Handle(mux, func(context.Context, *wire.PlacementRequest) (*wire.VolumeInventory, error) {
		return &wire.VolumeInventory{Generations: everything}, nil
	})
	wire.Inventory.Handle(mux, func(context.Context, *wire.InventoryRequest) (*wire.InventoryResponse, error) {
		response := &wire.InventoryResponse{}
		for _, volumeID := range p.volumeIDs {
			response.Volumes = append(response.Volumes, &wire.VolumeInventory{VolumeId: volumeID, Placement: math.MaxUint32, Generations: everything})
		}
		switch p.inventoryCount.Add(1) % 3 {
		case 0:
			response.Volumes[0].Generations = []byte{0xff}
		case 1:
			for volumeID := range uint64(20_000) {
				response.Volumes = append(response.Volumes, &wire.VolumeInventory{VolumeId: volumeID, Generations: everything})
			}
		}
		return response, nil
	})
	return mux
}

// replacePeer kills one of the test's peers, and connects a mock with its identity to the test's gateway.
func (c *testCluster) replacePeer(name string, handler link.Caller) *link.Conn {
	c.T.Helper()
	c.ApplyToNodes(c.KillNode, name)
	data, err := os.ReadFile(filepath.Join(c.GetNode(name).DataDirectory, "identity.json"))
	c.Require(err)
	var stored struct {
		CAPublicKey      []byte   `json:"ca_public_key"`
		KeySeed          []byte   `json:"key_seed"`
		Certificate      []byte   `json:"certificate"`
		GatewayAddresses []string `json:"gateway_addresses"`
	}
	c.Require(json.Unmarshal(data, &stored))
	config := identity.NewPeerTLS(stored.CAPublicKey, ed25519.NewKeyFromSeed(stored.KeySeed), stored.Certificate)
	spec := c.Options.Peers[slices.IndexFunc(c.Options.Peers, func(peer localcluster.PeerOptions) bool { return peer.Spec.Name == name })].Spec
	var conn *link.Conn
	c.WaitUntil(func() error {
		if conn, err = link.Dial(c.T.Context(), stored.GatewayAddresses[0], config, link.Options{Handler: handler}); err != nil {
			return err
		}
		// The mock claims to have run for a year.
		hello := &wire.HelloRequest{BootId: 1, ProtocolVersion: wire.PeerProtocolVersion, RunningMs: 365 * 24 * 3600_000, Spec: spec, Health: &wire.PeerHealth{Serving: true, Accepting: true}}
		if _, err = wire.Hello.Call(c.T.Context(), conn, hello); err != nil {
			conn.Close()
		}
		return err
	})
	c.T.Cleanup(func() { conn.Close() })
	return conn
}

// listVolumeIDs returns the first 64 volume IDs of the term that stored a file in a cluster of one shard.
func (c *testCluster) listVolumeIDs(file clustertest.File) (volumeIDs []uint64) {
	location, err := wire.Lookup.Call(c.T.Context(), c.Client().GetLeader(wire.GetShardGroup(0)), &wire.LookupRequest{FileId: c.decodeFileID(file)})
	c.Require(err)
	for counter := range uint64(64) {
		volumeIDs = append(volumeIDs, wire.MakeVolumeID(0, wire.GetVolumeTag(location.VolumeId), counter+1))
	}
	return volumeIDs
}

func TestLyingPeerCausesNoWrongBytesAndStopsCounting(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Peers = localcluster.GeneratePeers(6)
		options.Settings.ShardCount, options.Settings.Target, options.Settings.MaxVolumeBytes = 1, 3, 4096
	})
	var files []clustertest.File
	var holders [][]string
	for range 8 {
		file := cluster.UploadOnce(clustertest.MakeContent(70_000))
		files, holders = append(files, file), append(holders, cluster.WaitForHolders(file, "online", 3))
	}
	name, mock := holders[0][0], &lyingPeer{volumeIDs: cluster.listVolumeIDs(files[0])}
	cluster.replacePeer(name, mock.newMux())
	cluster.WaitForPeersOnline(6)
	for range 4 {
		files = append(files, cluster.UploadOnce(clustertest.MakeContent(70_000)))
	}

	cluster.WaitUntil(func() (failure error) {
		for index, file := range files {
			cluster.Require(cluster.CheckRead(file))
			listed, err := cluster.ListHolders(file, "online")
			cluster.Require(err)
			honest := slices.DeleteFunc(cluster.ListDiskCopies(file), func(other string) bool { return other == name })
			if index < len(holders) && slices.ContainsFunc(holders[index], func(other string) bool { return other != name && !slices.Contains(honest, other) }) {
				t.Fatalf("copies were on %v and are on %v", holders[index], honest)
			}
			if len(honest) < 3 {
				failure = fmt.Errorf("file %d has copies on %v, and the catalog lists %v; expected three honest holders", index, honest, listed)
			}
		}
		if failure == nil && (mock.readCount.Load() < 4 || mock.inventoryCount.Load() < 3) {
			failure = fmt.Errorf("the mock has answered only %d reads and %d inventories", mock.readCount.Load(), mock.inventoryCount.Load())
		}
		return failure
	})

	// The connection stays open, but uptime is measured by answers.
	mock.isSilent.Store(true)
	cluster.WaitForPeersOnline(5)
}
