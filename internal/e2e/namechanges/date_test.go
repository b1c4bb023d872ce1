//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/testutil"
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
	c, content := startCluster(t), makeContent()
	c.putObject("video", content)
	c.waitForNextSecond()
	upload := c.prepareUpload(c.NewS3Client(0), "video", makeContent())
	c.waitForNextSecond()
	date := time.Now().UTC().Format(http.TimeFormat)
	c.requireContent(makeObjectPath("video"), content)
	c.Require(upload.sendCompletion())
	var symptom error
	if c.WaitForAnswer(0, http.MethodGet, makeObjectPath("video"), nil, "If-Modified-Since", date).StatusCode == http.StatusNotModified {
		symptom = errors.New("the date of the earlier version's download gets 304")
	}
	testutil.ExpectFailure(t, "a version is dated by the start of its upload", symptom)
}
