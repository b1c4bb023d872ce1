package peer

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestStalledLinkIsReplacedBeforeItTimesOut(t *testing.T) {
	t.Parallel()
	g := startDialingPeer(t)
	_, err := wire.Ping.Call(t.Context(), g, &wire.PingRequest{HeartbeatIntervalMs: 4000})
	testutil.RequireNoError(t, err)
	stalled := g.conn.Load()
	g.silentConn.Store(stalled)
	testutil.WaitUntil(t, "a new link is admitted", func() bool { return g.conn.Load() != stalled })
	testutil.RequireNoError(t, stalled.Err())
}
