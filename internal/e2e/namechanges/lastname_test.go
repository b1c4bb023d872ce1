//go:build unix

package namechanges

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestFileEndsWithANameThatWasJustOverwritten(t *testing.T) {
	// After releaseTimeout, an overwrite leaves the release of the replaced reference to the background.
	const releaseTimeout = 2 * time.Second
	c := startClusterWithoutRetention(t)
	var checkCount int
	overwriteAndDelete := func(overwrittenKey string, replacement []byte, lastKey string, content []byte) {
		startedAt := time.Now()
		c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath(overwrittenKey), replacement)
		isInTime := time.Since(startedAt) < releaseTimeout
		c.deleteObject(lastKey)
		if !isInTime {
			c.waitForDeletion(content)
			return
		}
		c.RequireStatus(http.StatusNotFound, http.MethodHead, makeFilePath(content), nil)
		checkCount++
	}
	for index := 0; checkCount < 20; index++ {
		if index == 40 {
			t.Fatalf("only %d of 80 overwrites took less than %v; expected 20", checkCount, releaseTimeout)
		}
		content, key := makeContent(), fmt.Sprint("photo-", index)
		c.putObject(key, content)
		overwriteAndDelete(key, content, key, content)

		// The overwritten name may be in another shard than the last one.
		c.putObject("other", content)
		c.putObject(key, content)
		overwriteAndDelete("other", makeContent(), key, content)
	}
}
