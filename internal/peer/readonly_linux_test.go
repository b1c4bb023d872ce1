package peer

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestPeerStartsAndServesOnReadOnlyDisk(t *testing.T) {
	runOnSmallDisk(t, func(directory string) {
		c := newFakeCluster(t, 1)
		invitation, _ := c.invite()
		g, stop := startStagedPeer(t, c, directory, invitation)
		g.activateCopy()
		stop()
		c.waitForLinks()
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "packs", "0000000000000001.pack.tmp"), nil, 0o600))
		testutil.RequireNoError(t, syscall.Mount("", directory, "", syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))

		var peer sync.WaitGroup
		t.Cleanup(peer.Wait)
		peer.Go(func() {
			config := Config{DataDirectory: directory, Logger: slog.New(slog.DiscardHandler), SharedProcess: true, UpdateSettings: func(s *Settings) { s.Network = "changed" }}
			if err := Run(t.Context(), config); err != nil {
				t.Errorf("Run returned %v", err)
			}
		})
		testutil.RequireNoError(t, g.readCopy())
		testutil.WaitUntil(t, "the peer serves but does not accept", func() bool {
			health := g.getHealth()
			return health.GetServing() && !health.GetAccepting()
		})
		testutil.RequireNoError(t, syscall.Mount("", directory, "", syscall.MS_REMOUNT, ""))
	})
}
