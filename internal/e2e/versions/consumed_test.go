//go:build unix

package versions

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func TestRepeatedUndeleteUnderQuotaKeepsRestoredVersion(t *testing.T) {
	c := startCluster(t, nil)
	c.putNewContent("family/report")
	content := c.putNewContent("family/report")
	c.setQuota("family", 2000)
	c.deleteObject("family/report")
	for range 3 {
		c.RequireCommand(cliutil.ExitSuccess, "undelete", "family/report")
		c.requireContent("family/report", content)
		c.requireUsage("family", 2000)
	}
}

func TestUndeleteOfKeyWithOnlyRepeatedVersionsChangesNothing(t *testing.T) {
	c, content := startCluster(t, nil), makeContent()
	for range 2 {
		_, err := c.NewS3Client(0).PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("family"), Key: new("photo"), Body: bytes.NewReader(content)})
		c.Require(err)
	}
	for _, isDryRun := range []bool{true, false} {
		if result, err := c.API.Undelete(t.Context(), parseName("family/photo"), client.UndeleteOptions{IsDryRun: isDryRun}); err != nil || result.IsChanged {
			t.Fatalf("the undelete returned %+v and the error %v; expected an unchanged object", result, err)
		}
		c.requireVersions("family/photo", content)
	}
}

func TestKeyWithConsumedVersionStaysListedAfterPurgeOfLaterVersion(t *testing.T) {
	c := startCluster(t, nil)
	content := c.putNewContent("family/inbox")
	c.setQuota("family", 1000)
	asOf := markTime()
	c.RequireCommand(cliutil.ExitSuccess, "mv", "family/inbox", "family/album")
	c.deleteObject("family/album")
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "--as-of", asOf, "family/inbox")
	c.setQuota("family", 10000)
	var later struct {
		VersionID string `json:"version_id"`
	}
	c.Require(json.Unmarshal(c.RequireStatus(http.StatusOK, http.MethodPut, makePath("objects", "family/album"), []byte("later")).Body, &later))
	c.deleteObject("family/album")
	c.RequireCommand(cliutil.ExitSuccess, "rm", "--purge", "--version", later.VersionID, "family/album")
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "-r", "family")
	c.requireContent("family/album", content)
}

func TestRecursiveUndeleteRestoresKeysThatNeedSpaceFirst(t *testing.T) {
	c, contents := startCluster(t, nil), map[string][]byte{}
	for index := range 8 {
		for _, directory := range []string{"inbox", "videos"} {
			name := fmt.Sprintf("family/%s/%d", directory, index)
			contents[name] = c.putNewContent(name)
		}
	}
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/other", nil)
	c.setQuota("family", 16000)
	asOf := markTime()
	c.RequireCommand(cliutil.ExitSuccess, "mv", "-r", "family/inbox", "family/album")
	c.RequireCommand(cliutil.ExitSuccess, "rm", "-r", "family/album")
	c.RequireCommand(cliutil.ExitSuccess, "mv", "-r", "family/videos", "other/videos")
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "-r", "--as-of", asOf, "family")
	for name, content := range contents {
		c.requireContent(name, content)
	}
	c.requireUsage("family", 16000)
}

func TestUndeleteKeepsFreeSpaceForKeysThatNeedIt(t *testing.T) {
	c := startCluster(t, nil)
	c.putNewContent("family/inbox")
	content := c.putNewContent("family/video")
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/other", nil)
	c.setQuota("family", 2000)
	asOf := markTime()
	c.RequireCommand(cliutil.ExitSuccess, "mv", "family/inbox", "family/album")
	c.deleteObject("family/album")
	c.RequireCommand(cliutil.ExitSuccess, "mv", "family/video", "other/video")
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "--as-of", asOf, "family/inbox")
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "-r", "--as-of", asOf, "family")
	c.requireContent("family/video", content)
	c.requireUsage("family", 2000)
}
