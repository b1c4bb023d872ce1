package clusterclient

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// confirmationTest is a client whose cache and coordinators have version 4 of epoch 7, and no root leader.
type confirmationTest struct {
	*testCluster
	client *Client
	// serverDirectory is the first coordinator's confirmed directory, or nil.
	serverDirectory atomic.Pointer[wire.Directory]
	queryCount      atomic.Int64
}

func startConfirmationTest(t *testing.T) *confirmationTest {
	t.Parallel()
	c := &confirmationTest{testCluster: startCluster(t, 3, 3)}
	c.leader.Store(nil)
	c.setDirectory(c.makeDirectory(7, 4))
	wire.GetConfirmedDirectory.Handle(c.coordinators[0].mux, func(context.Context, *wire.Empty) (*wire.Directory, error) {
		c.queryCount.Add(1)
		if directory := c.serverDirectory.Load(); directory != nil {
			return directory, nil
		}
		return nil, link.Errorf(link.CodeUnavailable, "not confirmed")
	})
	cachePath := filepath.Join(t.TempDir(), "directory")
	expectCode(t, saveCache(cachePath, c.makeDirectory(7, 4)), link.CodeOK)
	c.client = c.newClient(Options{CachePath: cachePath, OnConfirmedDirectory: func(*wire.Directory) {}})
	return c
}

// waitForAttempt returns once a whole attempt at confirmation has failed.
func (c *confirmationTest) waitForAttempt() {
	expectedCount := c.queryCount.Load() + 2
	waitUntil(c.t, "the client asks again", func() bool { return c.queryCount.Load() >= expectedCount })
}

func (c *confirmationTest) waitForConfirmation(epoch uint32, version uint64) {
	c.t.Helper()
	waitUntil(c.t, "the expected directory is confirmed", func() bool {
		confirmed := c.client.GetConfirmedDirectory()
		return confirmed.GetEpoch() == epoch && confirmed.GetVersion() == version
	})
}

func TestRunningServerConfirmsDirectoryUnlessItLags(t *testing.T) {
	c := startConfirmationTest(t)
	c.serverDirectory.Store(c.makeDirectory(7, 3))
	c.waitForAttempt()
	if confirmed := c.client.GetConfirmedDirectory(); confirmed != nil {
		t.Fatalf("the confirmed directory is %v; expected none", confirmed)
	}
	c.serverDirectory.Store(c.makeDirectory(7, 6))
	c.waitForConfirmation(7, 6)
	c.setDirectory(c.makeDirectory(7, 8))
	c.waitForConfirmation(7, 8)
}

func TestEachEpochNeedsConfirmation(t *testing.T) {
	c := startConfirmationTest(t)
	c.leader.Store(c.coordinators[0])
	c.waitForConfirmation(7, 4)
	c.leader.Store(nil)
	c.setDirectory(c.makeDirectory(3, 9))
	c.waitForAttempt()
	c.waitForConfirmation(7, 4)
	c.leader.Store(c.coordinators[0])
	c.waitForConfirmation(3, 9)
}
