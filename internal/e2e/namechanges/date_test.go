//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// waitForNextSecond separates two events for HTTP dates, which have whole seconds.
func (c testCluster) waitForNextSecond() {
	second := time.Now().Unix()
	c.WaitUntil(func() error {
		if time.Now().Unix() == second {
			return errors.New("the clock is still in the same second")
		}
		return nil
	})
}

func TestDateDuringOverwritePrecedesNewVersion(t *testing.T) {
	c := startCluster(t)
	// The leader commits the name of an absent key in a batch.
	for key, isDeleted := range map[string]bool{"replaced": false, "deleted": true} {
		c.runSubtest(key, func(c testCluster) {
			path, content := makeObjectPath(key), makeContent()
			c.putObject(key, content)
			c.waitForNextSecond()
			upload := c.prepareUpload(c.NewS3Client(0), key, makeContent())
			c.waitForNextSecond()
			date := time.Now().UTC().Format(http.TimeFormat)
			if c.requireContent(path, content); isDeleted {
				c.deleteObject(key)
			}
			c.Require(upload.sendCompletion())
			c.RequireStatus(http.StatusPreconditionFailed, http.MethodGet, path, nil, "If-Unmodified-Since", date)
			lastModified := c.RequireStatus(http.StatusOK, http.MethodGet, path, nil, "If-Modified-Since", date).Header.Get("Last-Modified")
			c.RequireStatus(http.StatusNotModified, http.MethodGet, path, nil, "If-Modified-Since", lastModified)
			c.waitForNextSecond()
			c.RequireStatus(http.StatusNotModified, http.MethodGet, path, nil, "If-Modified-Since", time.Now().UTC().Format(http.TimeFormat))
		})
	}
}

func TestMultipartObjectIsStoredAtItsCompletion(t *testing.T) {
	c := startCluster(t)
	upload := c.prepareUpload(c.NewS3Client(0), "video", makeContent())
	c.waitForNextSecond()
	since := time.Now().Format(time.RFC3339)
	c.Require(upload.sendCompletion())
	c.RequireCommand(cliutil.ExitSuccess, "find", bucket, "--stored-since", since)
	c.RequireCommand(cliutil.ExitSuccess, "find", bucket+"/video", "--stored-since", since)
	c.RequireCommand(cliutil.ExitNotFound, "find", bucket, "--stored-before", since)
}
