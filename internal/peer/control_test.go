package peer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestExcessVolumesBringPacksWithinQuota(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var volumes []pack.VolumeUsage
		var totalBytes, keptBytes, largestBytes int64
		for index, size := range rapid.SliceOf(rapid.Int64Range(1, 1000)).Draw(t, "sizes") {
			volumes = append(volumes, pack.VolumeUsage{VolumeID: uint64(index), ExtentBytes: size, PackBytes: size})
			totalBytes, largestBytes = totalBytes+size, max(largestBytes, size)
		}
		quotaBytes := rapid.Int64Range(1, 5000).Draw(t, "quota")
		selected := selectExcessVolumes(volumes, quotaBytes)
		for _, volume := range volumes {
			if !slices.Contains(selected, volume.VolumeID) {
				keptBytes += volume.PackBytes
			}
		}
		if keptBytes > quotaBytes || keptBytes < min(totalBytes, quotaBytes-quotaBytes/quotaMarginDivisor-largestBytes) {
			t.Fatalf("%d of %d bytes are kept under a quota of %d", keptBytes, totalBytes, quotaBytes)
		}
	})
}

func TestControlNeedsTokenAndDeclaresChanges(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, 1)
	invitation, _ := c.invite()
	startPeer(t, directory, invitation)
	c.waitForLinks(c.addresses...)
	_, err := Control(t.Context(), directory, Change{QuotaBytes: new(int64(1e9)), UplinkBytesPerSecond: new(int64(1e6))})
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, "the gateway has the new spec", func() bool {
		spec := c.gateways[c.addresses[0]].hello.Load().Spec
		return spec.QuotaBytes == 1e9 && spec.UplinkBytesPerSecond == 1e6
	})

	path := filepath.Join(directory, controlFileName)
	if info, err := os.Stat(path); err != nil || runtime.GOOS != "windows" && info.Mode().Perm() != 0o600 {
		t.Fatalf("control file is %v, %v; expected mode 0600", info, err)
	}
	original, err := os.ReadFile(path)
	var file controlFile
	testutil.RequireNoError(t, errors.Join(err, json.Unmarshal(original, &file)))
	file.RequestToken = "wrong"
	modified, err := json.Marshal(file)
	testutil.RequireNoError(t, errors.Join(err, os.WriteFile(path, modified, 0o600)))
	_, wrongTokenErr := callControl(t.Context(), directory, Change{Leaving: new(true)})
	testutil.RequireNoError(t, os.WriteFile(path, original, 0o600))
	if status, err := Control(t.Context(), directory, Change{}); wrongTokenErr == nil || err != nil || status.Leaving {
		t.Fatalf("a wrong token returned %v and left status %+v, %v", wrongTokenErr, status, err)
	}
}

func TestLeaveEndsOnlyAfterEveryShardReports(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, 1)
	invitation, _ := c.invite()
	startPeer(t, directory, invitation)
	c.waitForLinks(c.addresses...)
	_, err := Control(t.Context(), directory, Change{Leaving: new(true)})
	testutil.RequireNoError(t, err)
	g := c.gateways[c.addresses[0]]
	for shard := range uint32(2) {
		_, err = wire.PollReleases.Call(t.Context(), g, &wire.PollReleasesRequest{Shard: shard, ShardCount: 2, HeldVolumeCount: int64(shard)})
		testutil.RequireNoError(t, err)
		if status, err := Control(t.Context(), directory, Change{}); err != nil || !status.Running {
			t.Fatalf("after the report of shard %d, status is %+v, %v", shard, status, err)
		}
	}
	testutil.WaitUntil(t, "the directory is empty", func() bool {
		// The peer may stop before it responds.
		_, _ = wire.PollReleases.Call(t.Context(), g.conn.Load(), &wire.PollReleasesRequest{Shard: 1, ShardCount: 2})
		entries, err := os.ReadDir(directory)
		return err == nil && len(entries) == 0
	})
}

func TestPeerReconnectsAfterAddressChange(t *testing.T) {
	c := newFakeCluster(t, 1)
	g := c.gateways[c.addresses[0]]
	address, changeAddress := startAddressChanger(t, g.address)
	c.addresses[0] = address
	invitation, _ := c.authority.NewInvitation(identity.InvitationOptions{GatewayAddresses: c.addresses})
	startPeer(t, t.TempDir(), invitation)
	testutil.WaitUntil(t, "the peer is linked", g.isLinked)
	for range 2 {
		previous := g.conn.Load()
		changeAddress()
		testutil.WaitUntil(t, fmt.Sprint("a link replaces the one from ", previous.RemoteAddr()), func() bool { return g.conn.Load() != previous })
		_, err := wire.Inventory.Call(t.Context(), g, &wire.InventoryRequest{})
		testutil.RequireNoError(t, err)
	}
}

// startAddressChanger proxies to a gateway. A call of changeAddress makes the open connections discard their traffic
// without closing, as they do when a computer's address changes.
func startAddressChanger(t *testing.T, gatewayAddress string) (address string, changeAddress func()) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	var epoch atomic.Int64
	forward := func(destination, source net.Conn, connectionEpoch int64) {
		defer source.Close()
		context.AfterFunc(t.Context(), func() { _ = source.Close() })
		buffer := make([]byte, 32<<10)
		for {
			count, err := source.Read(buffer)
			if err != nil {
				return
			} else if epoch.Load() == connectionEpoch {
				_, _ = destination.Write(buffer[:count])
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if upstream, err := new(net.Dialer).DialContext(t.Context(), "tcp", gatewayAddress); err == nil {
				go forward(upstream, conn, epoch.Load())
				go forward(conn, upstream, epoch.Load())
			}
		}
	}()
	return listener.Addr().String(), func() { epoch.Add(1) }
}
