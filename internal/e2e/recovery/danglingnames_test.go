//go:build unix

package recovery

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

// checkNameIsAbsent returns an error if a listing has key. Unlike a read, a listing does not depend on the name's file.
func (c testCluster) checkNameIsAbsent(key string) error {
	c.T.Helper()
	if strings.Contains(string(c.RequireStatus(http.StatusOK, http.MethodGet, bucketPath, nil).Body), strconv.Quote(key)) {
		return fmt.Errorf("the bucket lists %q, whose content was purged", key)
	}
	return nil
}

func TestLostMoveOfPurgedContentRestoresNoNameBeforeRecover(t *testing.T) {
	c, source, _ := loseMove(t, 0, func(c testCluster, _, destination string) { c.purgeObject(destination) })
	testutil.ExpectFailure(t, "an accepted loss restores the former name of purged content", c.checkNameIsAbsent(source))
}

func TestRecoverRemovesFormerNameOfPurgedContentAfterSecondLoss(t *testing.T) {
	c, source, _ := loseMove(t, 0, func(c testCluster, _, destination string) { c.purgeObject(destination) })
	c.loseLogStores()
	c.AcceptLoss()
	c.startPeers()
	// The exit code becomes ExitSuccess once no name dangles.
	c.waitForExitCode(cliutil.ExitDegraded, "recover", "--forget-lost", "--finish")
	testutil.ExpectFailure(t, "after a second accepted loss, recover keeps the former name of purged content", c.checkNameIsAbsent(source))
}

// This is TestUploadGivesDanglingNameItsReference without its run of recover.
func TestUploadBeforeRecoverGivesDanglingNameItsReference(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	purged, overwritten, otherPath := c.makeFile(0), c.makeFile(0), getObjectPath("other")
	purgedPaths := []string{getObjectPath(c.makeKey("first", 1)), getObjectPath(c.makeKey("second", 1))}
	overwrittenPath := getObjectPath(c.makeKey("third", 1))
	contentByPath := map[string][]byte{purgedPaths[0]: purged.Content, purgedPaths[1]: purged.Content, overwrittenPath: overwritten.Content}
	for path, content := range contentByPath {
		c.RequireStatus(http.StatusOK, http.MethodPut, path, content)
	}
	c.loseChangesOfShard(func() {
		for path := range contentByPath {
			c.RequireStatus(http.StatusNoContent, http.MethodDelete, path, nil)
		}
		c.WaitForDiskCopies(purged, 0)
		c.WaitForDiskCopies(overwritten, 0)
	})
	c.RequireStatus(http.StatusOK, http.MethodPut, otherPath, overwritten.Content)
	c.RequireStatus(http.StatusOK, http.MethodPut, otherPath, purged.Content)
	c.requireContent(purgedPaths[0], purged.Content)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, otherPath+"?purge=true", nil)
	c.sweepReferences()
	for path, content := range contentByPath {
		c.requireContent(path, content)
	}

	c.RequireStatus(http.StatusNoContent, http.MethodDelete, purgedPaths[0]+"?purge=true", nil)
	c.requireContent(purgedPaths[1], purged.Content)
	// The release of an unconfirmed reference from before the loss can pin its file.
	c.sweepReferences()
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, purgedPaths[1]+"?purge=true", nil)
	c.WaitForDiskCopies(purged, 0)
}

func TestPurgeBeforeRecoverKeepsContentOfDanglingVersion(t *testing.T) {
	c := startClusterWithRetention(t)
	file, path := c.makeFile(0), getObjectPath(c.makeKey("kept", 1))
	c.RequireStatus(http.StatusOK, http.MethodPut, path, file.Content)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, path, nil)
	c.loseChangesOfShard(func() {
		c.RequireStatus(http.StatusNoContent, http.MethodDelete, path+"?purge=true", nil)
		c.WaitForDiskCopies(file, 0)
	})
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("other"), file.Content)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath("other")+"?purge=true", nil)
	c.sweepReferences()
	c.requireFiles(file)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, path+"?purge=true", nil)
	c.WaitForDiskCopies(file, 0)
}
