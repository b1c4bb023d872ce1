//go:build unix

package versions

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (c testCluster) describeFile(content []byte) clustertest.File {
	c.T.Helper()
	var list client.CopyList
	c.WaitUntil(func() (err error) {
		list, err = c.API.ListCopies(c.T.Context(), computeHash(content))
		return err
	})
	return clustertest.File{Content: content, Hash: computeHash(content), FileID: list.FileID}
}

// setPolicyTime moves the only clock that a test can move in real processes. Its first call needs a cluster without files.
func (c testCluster) setPolicyTime(now time.Time) {
	c.T.Helper()
	clock := &wire.Clock{RealMs: time.Now().UnixMilli(), PolicyMs: now.UnixMilli(), Scale: 1}
	_, err := wire.UpdateDirectory.Call(c.T.Context(), c.Client().GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{Clock: clock})
	c.Require(err)
}

func TestUndeleteReturnsBytesThatRepeatedKeylessRequestsReplaced(t *testing.T) {
	const peerCount = 9
	c := startCluster(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.Peers = 3, 3, localcluster.GeneratePeers(peerCount)
		options.Settings.ReplicaCount, options.Settings.Target = 3, 3
	})
	c.setPolicyTime(time.Now())
	c.putNewContent("family/deleted")
	c.deleteObject("family/deleted")
	repeatedContent := c.putNewContent("family/overwritten")
	later := map[string]clustertest.File{
		"family/deleted": c.describeFile(c.putNewContent("family/deleted")), "family/overwritten": c.describeFile(c.putNewContent("family/overwritten")),
	}
	c.WaitForAnswer(1, http.MethodDelete, makePath("objects", "family/deleted"), nil)
	c.WaitForAnswer(2, http.MethodPut, makePath("objects", "family/overwritten"), repeatedContent)
	c.RequireStatus(http.StatusNotFound, http.MethodGet, makePath("objects", "family/deleted"), nil)
	c.requireContent("family/overwritten", repeatedContent)

	// Only repair of the retained version can outlast the departure of all its first holders.
	holders := c.WaitForHolders(later["family/deleted"], "online", 3)
	for index, holder := range holders {
		c.ApplyToNodes(c.KillNode, holder)
		c.WaitForPeersOnline(peerCount - 1 - index)
		for _, file := range later {
			c.WaitUntil(func() error {
				online, err := c.ListHolders(file, "online")
				if err == nil && len(online) < 3 {
					err = fmt.Errorf("a retained version has the online holders %v", online)
				}
				return err
			})
		}
	}
	c.setPolicyTime(time.Now().AddDate(1, 0, 0))
	c.ApplyToNodes(c.KillNode, c.ListNodes("coordinator")...)
	c.ApplyToNodes(c.StartNode, c.ListNodes("coordinator")...)
	c.sweepAllReferences()

	for name, file := range later {
		c.RequireCommand(cliutil.ExitSuccess, "undelete", name)
		c.requireContent(name, file.Content)
	}
	c.ApplyToNodes(c.StartNode, holders...)
	later["repeated"] = c.describeFile(repeatedContent)
	c.requireSummary(2, 0, "rm", "-r", "--purge", "family")
	c.waitForCounts(0, 0)
	for _, file := range later {
		c.WaitForDiskCopies(file, 0)
	}
}

func TestVersionExpiresWithRetentionOfItsDelete(t *testing.T) {
	c := startCluster(t, nil)
	kept := c.putNewContent("family/kept")
	replaced := c.putNewContent("family/kept")
	const retention = 2 * time.Second
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "retention", retention.String())
	expiring, deletedAt := c.describeFile(c.putNewContent("family/expiring")), time.Now()
	c.deleteObject("family/expiring")
	c.ApplyToNodes(c.KillNode, c.ListNodes("coordinator")...)
	c.ApplyToNodes(c.StartNode, c.ListNodes("coordinator")...)
	if c.waitForCounts(2, 1); time.Since(deletedAt) < retention {
		t.Errorf("the version expired after %v; expected at least %v", time.Since(deletedAt), retention)
	}
	c.WaitForDiskCopies(expiring, 0)
	c.RequireCommand(cliutil.ExitNotFound, "undelete", "family/expiring")

	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "retention", "0s")
	unretained := c.putNewContent("family/unretained")
	c.deleteObject("family/unretained")
	c.RequireStatus(http.StatusNotFound, http.MethodGet, makeFilePath(unretained), nil)
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "family/kept")
	c.requireContent("family/kept", kept)
	c.requireVersions("family/kept", replaced, kept)
}

func TestPartsEqualWritesAndMovesRetainNothing(t *testing.T) {
	c, ctx := startCluster(t, nil), t.Context()
	api, bucket, key, content := c.NewS3Client(0), new("family"), new("video"), makeContent()
	upload, err := api.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	c.Require(err)
	var part *s3.UploadPartOutput
	for _, body := range [][]byte{makeContent(), content} {
		part, err = api.UploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(body)})
		c.Require(err)
	}
	_, err = api.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
	})
	c.Require(err)
	c.RequireStatus(http.StatusOK, http.MethodPut, makePath("objects", "family/photo"), c.putNewContent("family/photo"))
	c.RequireCommand(cliutil.ExitSuccess, "mv", "family/photo", "other/photo")
	c.waitForCounts(2, 0)
	_, err = api.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key})
	c.Require(err)
	c.requireVersions("family/video", content)
}

func TestDeleteByHashPurgesVersionsOnlyIfItSucceeds(t *testing.T) {
	c := startCluster(t, nil)
	content := c.putNewContent("family/first")
	c.RequireCommand(cliutil.ExitSuccess, "cp", "family/first", "family/second")
	c.deleteObject("family/first")
	c.RequireCommand(cliutil.ExitConflict, "rm", computeHash(content))
	versionID := c.requireVersions("family/first", content)[0].VersionID
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "family/first")
	c.requireSummary(2, 0, "rm", "-r", "family")
	c.RequireCommand(cliutil.ExitSuccess, "rm", "--purge", "family/second")
	c.RequireCommand(cliutil.ExitSuccess, "rm", computeHash(content))
	c.RequireStatus(http.StatusNotFound, http.MethodGet, makeFilePath(content), nil)
	c.requireVersions("family/first")

	log, err := os.ReadFile(c.GetNode("gateway-0").LogFile)
	c.Require(err)
	for _, record := range []string{
		"undelete bucket=family key=first version=" + versionID, "purge bucket=family key=second", "purge bucket=family key=first version=" + versionID,
	} {
		if !strings.Contains(string(log), "msg=audit action="+record+" confirmed=true") {
			t.Errorf("the audit log lacks %q", record)
		}
	}
}

func TestRepeatedOrLateRequestKeepsLaterVersions(t *testing.T) {
	c, content := startCluster(t, nil), makeContent()
	retainContent := func() {
		c.RequireStatus(http.StatusOK, http.MethodPut, makePath("objects", "family/key"), content)
		c.deleteObject("family/key")
	}
	for _, path := range []string{makePath("objects", "family/key") + "?purge=true", makeFilePath(content)} {
		retainContent()
		c.RequireStatus(http.StatusNoContent, http.MethodDelete, path, nil, "Idempotency-Key", "repeated")
		retainContent()
		c.RequireStatus(http.StatusNoContent, http.MethodDelete, path, nil, "Idempotency-Key", "repeated")
		c.RequireStatus(http.StatusPreconditionRequired, http.MethodDelete, path, nil, client.ReplacesHeader, "none")
		c.requireVersions("family/key", content)
	}
	c.putNewContent("family/key")
	for range 2 {
		c.RequireStatus(http.StatusOK, http.MethodPut, makePath("undelete", "family/key"), nil, "Idempotency-Key", "repeated")
		c.requireContent("family/key", content)
	}
}

// Each undelete races with its version's purge or expiry, and with sweeps that abort every unnamed reference at once.
func TestUndeleteThatRacesWithEndOfVersionHasItsFileOrFails(t *testing.T) {
	const keyCount = 40
	c, ctx := startCluster(t, func(options *localcluster.Options) { options.Settings.SetRetention(time.Millisecond) }), t.Context()
	contents, results := make([][]byte, keyCount), make([]error, keyCount)
	getName := func(index int) string { return fmt.Sprint("family/", index) }
	for index := range contents {
		contents[index] = c.putNewContent(getName(index))
	}
	store, done := c.openStore(), make(chan struct{})
	var sweeper, clients sync.WaitGroup
	sweeper.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(20 * time.Millisecond):
				_ = store.Sweep(ctx, time.Now(), time.Time{}) // The final sweep must succeed.
			}
		}
	})
	deadline := time.Now().Add(2500 * time.Millisecond)
	for index := range contents {
		clients.Go(func() {
			name := parseName(getName(index))
			for hasTime := true; hasTime && results[index] == nil; hasTime = time.Now().Before(deadline) {
				results[index] = c.API.DeleteObject(ctx, name)
				var purge sync.WaitGroup
				if index%2 == 1 {
					purge.Go(func() {
						for c.API.PurgeObject(ctx, name) != nil && time.Since(deadline) < clustertest.WaitTimeout {
							time.Sleep(time.Millisecond)
						}
					})
				}
				_, err := c.API.Undelete(ctx, name, client.UndeleteOptions{})
				purge.Wait()
				results[index] = errors.Join(results[index], err)
			}
		})
	}
	time.AfterFunc(time.Until(deadline), func() { close(done) })
	clients.Wait()
	sweeper.Wait()
	c.sweepAllReferences()
	var nameCount int64
	for index, content := range contents {
		exists := c.WaitForAnswer(0, http.MethodHead, makePath("objects", getName(index)), nil).StatusCode == http.StatusOK
		if isPurged := index%2 == 1; exists && isPurged || !exists && !isPurged && results[index] == nil {
			t.Errorf("%s exists: %v; it was purged: %v; its last undelete returned %v", getName(index), exists, isPurged, results[index])
		}
		if exists {
			c.requireContent(getName(index), content)
			nameCount++
		}
	}
	c.waitForCounts(nameCount, 0)
}
