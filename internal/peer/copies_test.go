package peer

import (
	"bytes"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var (
	copyData = bytes.Repeat([]byte("sixteen bytes..."), 1<<14)
	copyFile = &wire.FileEntry{FileId: make([]byte, 32), Generation: 1, SealedSize: int64(len(copyData))}
)

// startStagedPeer starts a peer that has one staged copy.
func startStagedPeer(t *testing.T, c *fakeCluster, directory, invitation string) (g *fakeGateway, stop func()) {
	g, stop = c.gateways[c.addresses[0]], startPeer(t, directory, invitation)
	_, _, err := wire.Append.CallWithPayload(t.Context(), g, &wire.AppendRequest{
		VolumeId: 1, Placement: 1, File: copyFile, Staged: true, PayloadCrc32C: crc32.Checksum(copyData, crc32.MakeTable(crc32.Castagnoli)),
	}, copyData)
	testutil.RequireNoError(t, err)
	return g, stop
}

func (g *fakeGateway) activateCopy() {
	_, err := wire.Activate.Call(g.cluster.t.Context(), g, &wire.PlacementRequest{VolumeId: 1, Placement: 1})
	testutil.RequireNoError(g.cluster.t, err)
}

func (g *fakeGateway) readCopy() error {
	request := &wire.ReadRequest{VolumeId: 1, FileId: copyFile.FileId, Length: copyFile.SealedSize}
	_, _, err := wire.Read.CallWithPayload(g.cluster.t.Context(), g, request, nil)
	return err
}

func (g *fakeGateway) getHealth() *wire.PeerHealth {
	health, _ := wire.Ping.Call(g.cluster.t.Context(), g, &wire.PingRequest{})
	return health
}

func TestQuotaThatIsLoweredDuringTransferStartsRelease(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, 1)
	invitation, _ := c.invite()
	g, _ := startStagedPeer(t, c, directory, invitation)
	_, err := Control(t.Context(), directory, Change{QuotaBytes: new(int64(100_000))})
	testutil.RequireNoError(t, err)
	g.activateCopy()
	testutil.WaitUntil(t, "the peer asks for a release", func() bool { return g.getHealth().GetReleasing() })
}

func TestLeaveKeepsDamagedCopy(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, 1)
	invitation, _ := c.invite()
	g, stop := startStagedPeer(t, c, directory, invitation)
	g.activateCopy()
	stop()
	path := filepath.Join(directory, "packs", "0000000000000001.pack")
	testutil.RequireNoError(t, os.Truncate(path, int64(len(copyData))))

	stop = startPeer(t, directory, "")
	testutil.WaitUntil(t, "the peer serves", func() bool { return g.getHealth().GetServing() })
	_, err := Control(t.Context(), directory, Change{Leaving: new(true)})
	testutil.RequireNoError(t, err)
	_, _ = wire.PollReleases.Call(t.Context(), g.conn.Load(), &wire.PollReleasesRequest{ShardCount: 1}) // A peer that leaves may not respond.
	stop()
	_, err = os.Stat(path)
	testutil.RequireNoError(t, err)
}

func TestDamagedCopyIsListedOnlyAsSuch(t *testing.T) {
	c := newFakeCluster(t, 1)
	directory, g := createDirectoryWithCopy(t, c), c.gateways[c.addresses[0]]
	testutil.RequireNoError(t, os.Truncate(filepath.Join(directory, "packs", "0000000000000001.pack"), int64(len(copyData))))
	startPeer(t, directory, "")
	inventory, err := wire.Inventory.Call(t.Context(), g, &wire.InventoryRequest{})
	if err != nil || len(inventory.Volumes) != 0 || len(inventory.DamagedVolumes) != 1 {
		t.Errorf("the inventory is %v with error %v; expected only one damaged volume", inventory, err)
	}
	for includesDamaged, expectedCount := range map[bool]int{false: 0, true: 1} {
		page, err := wire.ListFiles.Call(t.Context(), g, &wire.ListFilesRequest{VolumeId: 1, IncludesDamaged: includesDamaged})
		if err != nil || len(page.Files) != expectedCount {
			t.Errorf("with includes_damaged %t, the page is %v with error %v; expected %d files", includesDamaged, page, err, expectedCount)
		}
	}
}

func TestEmptyMountPointIsNoFinishedLeave(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	waitForRemoval, err := WatchRemoval(directory)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, waitForRemoval(t.Context()))
	testutil.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	if waitForRemoval(t.Context()) == nil {
		t.Error("another, empty directory at the same path counts as a finished leave")
	}
}

func TestDriveThatIsMountedAfterStartIsUsed(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not rename a directory that has open files")
	}
	for _, name := range []string{"alice", ""} {
		drive, directory, c := filepath.Join(t.TempDir(), "drive"), filepath.Join(t.TempDir(), "data"), newFakeCluster(t, 1)
		invitation, _ := c.authority.NewInvitation(identity.InvitationOptions{GatewayAddresses: c.addresses, PeerName: name})
		g, stop := startStagedPeer(t, c, drive, invitation)
		g.activateCopy()
		stop()
		c.waitForLinks()

		stop = startPeer(t, directory, invitation)
		c.waitForLinks(c.addresses...)
		if name == "" { // The mount point keeps another peer ID from an earlier start without the drive.
			stop()
			c.waitForLinks()
			startPeer(t, directory, invitation)
			c.waitForLinks(c.addresses...)
		}
		testutil.RequireNoError(t, os.Rename(directory, directory+".covered"))
		testutil.RequireNoError(t, os.Symlink(drive, directory))
		testutil.WaitUntil(t, "the drive's copy is readable", func() bool { return g.getHealth().GetServing() && g.readCopy() == nil })
	}
}

func TestDirectoryWithCopiesKeepsItsPeerID(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, 1)
	invitation, invitationID := c.invite()
	g, stop := startStagedPeer(t, c, directory, invitation)
	g.activateCopy()
	stop()
	c.revokedInvitationID.Store(invitationID)
	shared, _ := c.authority.NewInvitation(identity.InvitationOptions{GatewayAddresses: c.addresses})
	expectRunError(t, directory, shared, `an invitation with the name "alice"`)

	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, IdentityFileName)))
	expectRunError(t, directory, shared, `an invitation with the name "alice"`)

	replacement, _ := c.invite()
	startPeer(t, directory, replacement)
	testutil.RequireNoError(t, g.readCopy())
}

// createDirectoryWithCopy returns the directory of a stopped peer that joined with a shared invitation.
func createDirectoryWithCopy(t *testing.T, c *fakeCluster) string {
	directory := t.TempDir()
	shared, _ := c.authority.NewInvitation(identity.InvitationOptions{GatewayAddresses: c.addresses})
	g, stop := startStagedPeer(t, c, directory, shared)
	g.activateCopy()
	stop()
	c.waitForLinks()
	return directory
}

func TestLostIdentityIsNotReplacedByAnotherName(t *testing.T) {
	for _, isFromEarlierRelease := range []bool{false, true} {
		c := newFakeCluster(t, 1)
		directory := createDirectoryWithCopy(t, c)
		original, err := readEnrollment(directory)
		testutil.RequireNoError(t, err)
		if isFromEarlierRelease {
			testutil.RequireNoError(t, os.Remove(pack.GetIdentityCopyPath(directory)))
			stop := startPeer(t, directory, "")
			c.waitForLinks(c.addresses...)
			stop()
			c.waitForLinks()
		}
		testutil.RequireNoError(t, os.Remove(filepath.Join(directory, IdentityFileName)))
		personal, _ := c.invite()
		startPeer(t, directory, personal)
		testutil.RequireNoError(t, c.gateways[c.addresses[0]].readCopy())
		restored, err := readEnrollment(directory)
		testutil.RequireNoError(t, err)
		if restored.principal.PeerID != original.principal.PeerID {
			t.Errorf("the directory has its copies and peer ID %016x; expected %016x", restored.principal.PeerID, original.principal.PeerID)
		}
	}
}

func TestPacksOfUnknownOrOtherPeerAreRefused(t *testing.T) {
	c := newFakeCluster(t, 1)
	directory, other := createDirectoryWithCopy(t, c), createDirectoryWithCopy(t, c)
	testutil.RequireNoError(t, os.Rename(filepath.Join(other, IdentityFileName), filepath.Join(directory, IdentityFileName)))
	expectRunError(t, directory, "", "has the packs of peer")

	testutil.RequireNoError(t, os.Remove(pack.GetIdentityCopyPath(other)))
	shared, _ := c.authority.NewInvitation(identity.InvitationOptions{GatewayAddresses: c.addresses})
	personal, _ := c.invite()
	for _, invitation := range []string{shared, personal} {
		expectRunError(t, other, invitation, "has copies but no "+IdentityFileName)
	}
}

func TestRefusedDuplicateDialsNoFurtherGateway(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, homeLinkCount+1)
	invitation, _ := c.authority.NewInvitation(identity.InvitationOptions{GatewayAddresses: c.addresses, PeerName: "alice"})
	ranked := wire.RankGateways(c.authority.DerivePeerID("alice", nil), c.addresses)
	conflict := link.Errorf(link.CodeConflict, "peer is already connected")
	for _, address := range ranked[:homeLinkCount] {
		c.gateways[address].helloError.Store(&conflict)
	}
	startPeer(t, directory, invitation)
	testutil.WaitUntil(t, "the peer was refused repeatedly, and has no link", func() bool {
		return c.gateways[ranked[0]].refusalCount.Load() > 3 && !c.gateways[ranked[homeLinkCount]].isLinked()
	})
	for _, address := range ranked[:homeLinkCount] {
		c.gateways[address].helloError.Store(nil)
	}
	c.waitForLinks(ranked[:homeLinkCount]...)
}

func TestConfirmationAnswersChallenge(t *testing.T) {
	c := newFakeCluster(t, 1)
	invitation, _ := c.invite()
	startPeer(t, t.TempDir(), invitation)
	g, checksum := c.gateways[c.addresses[0]], crc32.Checksum(copyData, crc32.MakeTable(crc32.Castagnoli))
	valid := &wire.Challenge{Offset: 1003, Length: 64, Nonce: wire.NewProofNonce()}
	for index, test := range []struct {
		challenge *wire.Challenge
		expected  []byte
	}{{valid, wire.ComputeProof(valid.Nonce, copyData[1003:][:64])}, {&wire.Challenge{Offset: -1, Length: 64}, nil}} {
		volumeID := uint64(2*index + 1)
		single, _, err := wire.Append.CallWithPayload(t.Context(), g, &wire.AppendRequest{
			VolumeId: volumeID, Placement: 1, File: copyFile, PayloadCrc32C: checksum, Challenge: test.challenge,
		}, copyData)
		testutil.RequireNoError(t, err)
		shared, _, err := wire.AppendFiles.CallWithPayload(t.Context(), g, &wire.AppendFilesRequest{
			VolumeId: volumeID + 1, Placement: 1, Files: []*wire.FileEntry{copyFile}, PayloadCrc32C: checksum, Challenges: []*wire.Challenge{test.challenge},
		}, copyData)
		testutil.RequireNoError(t, err)
		if !bytes.Equal(single.Digest, test.expected) || len(shared.Digests) != 1 || !bytes.Equal(shared.Digests[0], test.expected) {
			t.Errorf("challenge %v got the digests %x and %x; expected %x", test.challenge, single.Digest, shared.Digests, test.expected)
		}
	}
}
