//go:build unix

package recovery

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const movedBytes = 1000

// startClusterWithQuota has room for two objects of movedBytes, and one at source, which is in shard 1.
func startClusterWithQuota(t *testing.T) (c testCluster, source string) {
	c = startClusterWithRetention(t)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "quota", "--bucket", "archive", "2000B")
	source = c.makeKey("source", 1)
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(source), clustertest.MakeContent(movedBytes))
	return c, source
}

func (c testCluster) requireUsage(expectedBytes int64) {
	c.T.Helper()
	var usage struct {
		TotalBytes int64 `json:"total_bytes"`
	}
	if c.Require(json.Unmarshal(c.RequireStatus(http.StatusOK, http.MethodGet, bucketPath+"/usage", nil).Body, &usage)); usage.TotalBytes != expectedBytes {
		c.T.Fatalf("total_bytes is %d; expected %d", usage.TotalBytes, expectedBytes)
	}
}

func TestRestoreOfBackupCountsNamesOfUndoneMovesOnce(t *testing.T) {
	c, source := startClusterWithQuota(t)
	keys := []string{source, c.makeKey("first", 0), c.makeKey("second", 0)}
	for index, destination := range keys[1:] {
		var moved client.Object
		c.Require(json.Unmarshal(c.RequireStatus(http.StatusOK, http.MethodGet, bucketPath+"/metadata/"+source, nil).Body, &moved))
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(destination)+"?move_from=archive/"+source, nil)
		c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/undelete/"+source+"?as_of="+moved.WrittenAt.UTC().Format(time.RFC3339Nano), nil)
		if c.requireUsage(movedBytes); index == 0 {
			c.loseServers(c.TakeBackup())
			c.requireUsage(movedBytes)
		}
	}
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("other"), clustertest.MakeContent(movedBytes))
	for _, key := range keys {
		c.requireUsage(2 * movedBytes)
		c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath(key)+"?purge=true", nil)
	}
	c.requireUsage(movedBytes)
}

// The source's shard loses the charge, and the destination's keeps its share.
func TestMixedLossCountsObjectWhoseChargeIsLost(t *testing.T) {
	c, source := startClusterWithQuota(t)
	c.loseChangesOfShard(func() {
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(c.makeKey("moved", 0))+"?move_from=archive/"+source, nil)
	})
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath(source)+"?purge=true", nil)
	c.requireUsage(movedBytes)
}
