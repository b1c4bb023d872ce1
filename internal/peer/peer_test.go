package peer

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func expectRunError(t *testing.T, directory, invitation, expected string) {
	t.Helper()
	if err := runPeer(t.Context(), directory, invitation); !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("Run returned %v; expected an error that contains %q", err, expected)
	}
}

func TestPeerServesFilesAndRestartsWithoutInvitation(t *testing.T) {
	directory, c, ctx := t.TempDir(), newFakeCluster(t, 1), t.Context()
	g := c.gateways[c.addresses[0]]
	invitation, _ := c.invite()
	stop := startPeer(t, directory, invitation)
	data, placement := []byte("sixteen bytes..."), &wire.PlacementRequest{VolumeId: 1, Placement: 1}
	file := &wire.FileEntry{FileId: make([]byte, 32), Generation: 1, SealedSize: int64(len(data))}
	_, _, err := wire.Append.CallWithPayload(ctx, g, &wire.AppendRequest{
		VolumeId: 1, Placement: 1, File: file, Staged: true, PayloadCrc32C: crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)),
	}, data)
	testutil.RequireNoError(t, err)
	_, err = wire.Activate.Call(ctx, g, placement)
	testutil.RequireNoError(t, err)
	expectRunError(t, directory, "", "in use")
	stop()

	startPeer(t, directory, "")
	read := &wire.ReadRequest{VolumeId: 1, FileId: file.FileId, Length: file.SealedSize}
	if _, actual, err := wire.Read.CallWithPayload(ctx, g, read, nil); err != nil || !bytes.Equal(actual, data) {
		t.Fatalf("Read returned %q, %v", actual, err)
	}
	if inventory, err := wire.Inventory.Call(ctx, g, &wire.InventoryRequest{}); len(inventory.GetVolumes()) != 1 {
		t.Fatalf("Inventory returned %v, %v", inventory, err)
	}
	if copies, err := Inspect(directory); len(copies) != 1 || !copies[0].Intact {
		t.Fatalf("Inspect returned %v, %v", copies, err)
	}
	_, err = wire.DropVolume.Call(ctx, g, &wire.DropVolumeRequest{VolumeId: placement.VolumeId, Placement: placement.Placement})
	testutil.RequireNoError(t, err)
	if _, _, err := wire.Read.CallWithPayload(ctx, g, read, nil); link.GetCode(err) != link.CodeNotFound {
		t.Fatalf("Read after DropVolume returned %v", err)
	}
	if name, count := g.hello.Load().Spec.Name, c.enrollCount.Load(); name != "alice" || count != 1 {
		t.Fatalf("name is %q after %d enrolments; expected alice after 1", name, count)
	}
}

func TestLinksFailOverAndReturnToPreferredGateways(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, 4)
	invitation, _ := c.invite()
	stop := startPeer(t, directory, invitation)
	ranked := wire.RankGateways(c.authority.DerivePeerID("alice", nil), c.addresses)
	c.waitForLinks(ranked[0], ranked[1])

	first, second := c.gateways[ranked[0]], c.gateways[ranked[1]]
	first.isRefusing.Store(true)
	testutil.RequireNoError(t, first.conn.Load().Close())
	c.waitForLinks(ranked[1], ranked[2])
	second.isRefusing.Store(true)
	second.isSilent.Store(true)
	c.waitForLinks(ranked[2], ranked[3])
	second.isSilent.Store(false)
	first.isRefusing.Store(false)
	second.isRefusing.Store(false)
	c.waitForLinks(ranked[0], ranked[1])

	// The stored list replaces the invitation's only gateway.
	stop()
	c.waitForLinks()
	for _, address := range c.addresses[:3] {
		c.gateways[address].isRefusing.Store(true)
	}
	startPeer(t, directory, "")
	c.waitForLinks(c.addresses[3])
}

func TestPingAddsGateway(t *testing.T) {
	c := newFakeCluster(t, 2)
	addresses := c.addresses
	c.addresses = addresses[:1]
	invitation, _ := c.invite()
	startPeer(t, t.TempDir(), invitation)
	testutil.WaitUntil(t, "the added gateway is linked", func() bool {
		_, err := wire.Ping.Call(t.Context(), c.gateways[addresses[0]], &wire.PingRequest{GatewayAddresses: addresses})
		return err == nil && c.gateways[addresses[1]].isLinked()
	})
}

func TestCertificateIsRenewedAndSaved(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, 1)
	invitation, _ := c.invite()
	stop := startPeer(t, directory, invitation)
	c.waitForLinks(c.addresses...)
	stop()
	path := filepath.Join(directory, IdentityFileName)
	original, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	c.needsRenewal.Store(true)
	startPeer(t, directory, "")
	testutil.WaitUntil(t, "the identity file changes", func() bool {
		current, err := os.ReadFile(path)
		return err == nil && !bytes.Equal(current, original)
	})
}

func TestPermanentFailuresEndRun(t *testing.T) {
	directory, c, other := t.TempDir(), newFakeCluster(t, 1), newFakeCluster(t, 1)
	invitation, invitationID := c.invite()
	expectRunError(t, directory, "", "supply an invitation")
	expectRunError(t, directory, "text", "malformed invitation")
	misdirected, _ := other.authority.NewInvitation(identity.InvitationOptions{GatewayAddresses: c.addresses})
	expectRunError(t, directory, misdirected, "another cluster")

	stop := startPeer(t, directory, invitation)
	c.waitForLinks(c.addresses...)
	stop()
	c.waitForLinks()
	foreign, _ := other.invite()
	expectRunError(t, directory, foreign, "another cluster")
	c.revokedInvitationID.Store(invitationID)
	expectRunError(t, directory, invitation, "revoked")
	expectRunError(t, t.TempDir(), invitation, "rejected the invitation")

	replacement, _ := c.invite()
	startPeer(t, directory, replacement)
	c.waitForLinks(c.addresses...)
}

func TestPeerStopsServingWhenDirectoryIsReplaced(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not rename a directory that has open files")
	}
	directory, c := filepath.Join(t.TempDir(), "data"), newFakeCluster(t, 1)
	invitation, _ := c.invite()
	startPeer(t, directory, invitation)
	waitForServing := func(expected bool) {
		testutil.WaitUntil(t, fmt.Sprint("serving is ", expected), func() bool {
			health, err := wire.Ping.Call(t.Context(), c.gateways[c.addresses[0]], &wire.PingRequest{})
			return err == nil && health.Serving == expected
		})
	}
	waitForServing(true)
	testutil.RequireNoError(t, os.Rename(directory, directory+".old"))
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(directory+".old")))
	waitForServing(false)
	testutil.RequireNoError(t, os.RemoveAll(directory))
	testutil.RequireNoError(t, os.Rename(directory+".old", directory))
	waitForServing(true)
}

func TestBackoffStartsShortAndIsCapped(t *testing.T) {
	for failureCount := 1; failureCount < 100; failureCount++ {
		backoff := computeBackoff(failureCount, time.Second)
		if backoff < minBackoff/2 || backoff > time.Second || (failureCount <= 2 && backoff > 100*time.Millisecond) {
			t.Fatalf("backoff after %d failures is %v", failureCount, backoff)
		}
	}
}

func FuzzIdentityFile(f *testing.F) {
	key := strings.Repeat("A", 43) + "="
	f.Add([]byte(`{"version":1,"ca_public_key":"` + key + `","key_seed":"` + key + `","gateway_addresses":["a:1"]}`))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if parsed, err := parseEnrollment(data); err == nil {
			parsed.newTLSConfig()
		}
	})
}
