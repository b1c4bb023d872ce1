//go:build unix

package recovery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func TestRecoverListsOnlyVolumesThatDiffer(t *testing.T) {
	c := startCluster(t, nil)
	backupPath := c.TakeBackup()
	file, _ := c.uploadNewFile()
	c.loseServers(backupPath)
	c.requireRecovery(1)
	// The holders are on record once the leader has admitted them.
	c.WaitUntil(func() error {
		result := c.RunCommand("recover", "--cluster-file", c.Manifest().ClusterFile)
		if result.ExitCode != cliutil.ExitSuccess || !strings.Contains(result.Log, " differing_volumes=0") || strings.Contains(result.Log, " volumes=0") {
			return fmt.Errorf("recover exited with %d and logged %q; expected volumes, and none that differs", result.ExitCode, result.Log)
		}
		return nil
	})
	c.requireFiles(file)
}
