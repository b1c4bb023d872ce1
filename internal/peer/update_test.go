package peer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"aead.dev/minisign"

	"github.com/selwyn-commons/holdfast/internal/base/buildinfo"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/release"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestPeerDeclinesEveryOfferButALaterSignedRelease(t *testing.T) {
	c, directory, programDirectory := newFakeCluster(t, 1), t.TempDir(), t.TempDir()
	publicKey, privateKey, err := minisign.GenerateKey(nil)
	testutil.RequireNoError(t, err)
	invitation, _ := c.invite()
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		if err := Run(ctx, Config{
			DataDirectory: directory, Invitation: invitation, Logger: slog.New(slog.DiscardHandler), SharedProcess: true,
			Updates: &Updates{Executable: filepath.Join(programDirectory, "holdfast"), Version: "v1.9.0", ProgramName: release.MainProgramName, PublicKeys: []string{publicKey.String()}},
		}); err != nil {
			t.Error(err)
		}
	})
	signRelease := func(version, platform string) *wire.SignedRelease {
		checksums := fmt.Appendf(nil, "%x  holdfast-%s-%s.tar.gz\n", sha256.Sum256(nil), version, platform)
		return &wire.SignedRelease{Checksums: checksums, Signature: minisign.Sign(privateKey, checksums)}
	}
	expectDecline := func(release *wire.SignedRelease, reason string) {
		t.Helper()
		var response *wire.OfferUpdateResponse
		testutil.WaitUntil(t, "the peer decides", func() bool {
			response, err = wire.OfferUpdate.Call(ctx, c.gateways[c.addresses[0]], &wire.OfferUpdateRequest{Release: release})
			return err != nil || response.State != wire.PeerUpdate_STATE_OFFERED
		})
		if response.GetState() != wire.PeerUpdate_STATE_DECLINED || !strings.Contains(response.Reason, reason) {
			t.Errorf("the offer of %q returned {%v}, %v; expected a decline with %q", release.GetChecksums(), response, err, reason)
		}
	}
	platform := buildinfo.GetPlatform()
	renamed := signRelease("v1.8.0", platform)
	renamed.Checksums = signRelease("v2.0.0", platform).Checksums
	expectDecline(renamed, "not signed")
	expectDecline(nil, "not signed")
	for _, release := range []*wire.SignedRelease{signRelease("v1.8.0", platform), signRelease("v1.9.0", platform), signRelease("v1.9.0-rc.1", platform), signRelease("v2.0.0", "plan9-mips")} {
		expectDecline(release, "that is later than v1.9.0")
	}
	// The gateway answers with other bytes than the signed ones.
	expectDecline(signRelease("v1.10.0", platform), "does not match its checksum")
	if err := os.Remove(programDirectory); err != nil {
		t.Errorf("the failed download left a file: %v", err)
	}
	expectDecline(signRelease("v1.10.0", platform), "not writable")
	_, err = Control(ctx, directory, Change{DeclinesUpdates: new(true)})
	testutil.RequireNoError(t, err)
	expectDecline(signRelease("v1.10.0", platform), "turned updates off")
}

func TestLifetimeTotalsAddUpAcrossRestarts(t *testing.T) {
	c, directory := newFakeCluster(t, 1), t.TempDir()
	invitation, _ := c.invite()
	var previous Totals
	for range 2 {
		stop := startPeer(t, directory, invitation)
		c.waitForLinks(c.addresses...)
		running, err := Control(t.Context(), directory, Change{})
		testutil.RequireNoError(t, err)
		stop()
		c.waitForLinks()
		stopped, err := Control(t.Context(), directory, Change{})
		testutil.RequireNoError(t, err)
		if total := stopped.Lifetime; running.SentBytes == 0 || total.SentBytes < previous.SentBytes+running.SentBytes ||
			total.ReceivedBytes < previous.ReceivedBytes+running.ReceivedBytes || !previous.Since.IsZero() && !total.Since.Equal(previous.Since) {
			t.Fatalf("the totals are %+v; expected %+v plus %d bytes sent and %d received", total, previous, running.SentBytes, running.ReceivedBytes)
		}
		previous = stopped.Lifetime
	}
}
