package coordinator

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestEpochOfEarlierReleaseGetsItsRestoreTime(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	c.configs, c.settings.ShardCount = c.configs[:1], 1
	c.start()
	leader, restoreTime := c.pool.Get(c.configs[0].ListenAddress), time.Date(2026, time.June, 1, 0, 0, 0, 0, time.UTC)
	directory, err := wire.NewDirectory([]string{c.configs[0].ListenAddress}, c.settings, &wire.Credential{AccessKey: "KEY"})
	testutil.RequireNoError(t, err)
	directory.CatalogVersion = wire.CatalogVersion2
	testutil.WaitUntil(t, "the coordinator is restored", func() bool {
		_, err := wire.FinishRestore.Call(t.Context(), leader, &wire.FinishRestoreRequest{Directory: directory, TimeMs: restoreTime.UnixMilli()})
		return err == nil
	})
	testutil.WaitUntil(t, "the epoch has the restore's time", func() bool {
		current, _ := wire.WatchDirectory.Call(t.Context(), leader, &wire.WatchDirectoryRequest{})
		return time.UnixMilli(current.GetEpochTimeMs()).Truncate(time.Second).Equal(restoreTime)
	})
}
