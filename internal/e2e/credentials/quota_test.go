//go:build unix

package credentials

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func (c testCluster) requireUsage(expected client.Usage) {
	c.T.Helper()
	var list client.UsageList
	c.Require(json.Unmarshal(c.RequireCommand(cliutil.ExitSuccess, "du", "--json"), &list))
	single, err := c.API.GetUsage(c.T.Context(), "gifts")
	if c.Require(err); len(list.Buckets) != 2 || list.Buckets[0].Usage != expected || single.Usage != expected {
		c.T.Fatalf("the usage is %+v and %+v; expected %+v", list, single, expected)
	}
}

func TestQuotaCountsEveryRouteAtEveryGateway(t *testing.T) {
	c, content := startCluster(t, 2), clustertest.MakeContent(300)
	writer := c.createCredential("--bucket", "gifts", "--allow-purge")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "quota", "--bucket", "gifts", "1kB")
	c.putObject("gifts/departed", content)
	departed, err := c.API.StatObject(t.Context(), client.Name{Bucket: "gifts", Key: "departed"})
	c.Require(err)
	c.RequireCommand(cliutil.ExitSuccess, "mv", "gifts/departed", "staff/photo")
	c.putObject("gifts/deleted", clustertest.MakeContent(300))
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, makeObjectPath("gifts/deleted"), nil)
	partPath := "/gifts/film?uploadId=" + c.createUpload(writer, "gifts/film")
	entityTag := c.sendAs(writer, true, http.MethodPut, partPath+"&partNumber=1", clustertest.MakeContent(300)).Header.Get("ETag")
	if response := c.WaitForAnswer(1, http.MethodPut, makeObjectPath("gifts/photo"), content); response.StatusCode != http.StatusOK {
		t.Fatalf("a write within the quota has status %d", response.StatusCode)
	}
	full := client.Usage{ObjectCount: 1, ObjectBytes: 300, VersionCount: 1, VersionBytes: 300, PartCount: 1, PartBytes: 300, TotalBytes: 900}
	c.requireUsage(full)

	for path, body := range map[string][]byte{
		makeObjectPath("gifts/new"): clustertest.MakeContent(101), makeObjectPath("gifts/photo"): clustertest.MakeContent(300),
		makeObjectPath("gifts/new") + "?copy_from=gifts/photo": nil, makeObjectPath("gifts/new") + "?move_from=staff/photo": nil,
		"/v1/buckets/gifts/undelete/departed?version=" + departed.VersionID: nil,
	} {
		if code := c.RequireStatus(http.StatusForbidden, http.MethodPut, path, body).Header.Get(client.ErrorCodeHeader); code != "quota_exceeded" {
			t.Errorf("PUT %s has the code %q", path, code)
		}
	}
	for _, response := range []clustertest.Response{
		c.sendAs(writer, true, http.MethodPut, "/gifts/new", content), c.sendAs(writer, true, http.MethodPut, partPath+"&partNumber=2", content),
		c.sendAs(writer, true, http.MethodPut, partPath+"&partNumber=2", nil, "X-Amz-Copy-Source:gifts/photo"),
	} {
		if !bytes.Contains(response.Body, []byte("<Code>QuotaExceeded")) {
			t.Errorf("an S3 write has status %d: %s", response.StatusCode, response.Body)
		}
	}
	c.requireUsage(full)

	// None of these adds bytes.
	c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/gifts/undelete/deleted", nil)
	c.requireUsage(client.Usage{ObjectCount: 2, ObjectBytes: 600, PartCount: 1, PartBytes: 300, TotalBytes: 900})
	c.putObject("gifts/photo", content)
	c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath("gifts/moved")+"?move_from=gifts/photo", nil)
	c.sendAs(writer, true, http.MethodPost, partPath, fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", entityTag))
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, makeObjectPath("gifts/deleted")+"?purge=true", nil)
	c.putObject("gifts/last", clustertest.MakeContent(400))
	c.requireUsage(client.Usage{ObjectCount: 3, ObjectBytes: 1000, TotalBytes: 1000})
	c.RequireCommand(cliutil.ExitDenied, "cp", "staff/photo", "gifts/new")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "quota", "--bucket", "gifts", "none")
	c.RequireCommand(cliutil.ExitSuccess, "cp", "staff/photo", "gifts/new")
	c.RequireCommand(cliutil.ExitNotFound, "du", "absent")
}

func TestEqualContentCannotPassQuota(t *testing.T) {
	c, content := startCluster(t, 1), clustertest.MakeContent(400)
	writer := c.createCredential("--bucket", "gifts")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "quota", "--bucket", "gifts", "1kB")
	requireS3Put := func(expected int, path string, body []byte, headers ...string) (versionID string) {
		t.Helper()
		response := c.sendAs(writer, true, http.MethodPut, path, body, headers...)
		if response.StatusCode != expected {
			t.Fatalf("PUT %s with %q has status %d; expected %d: %s", path, headers, response.StatusCode, expected, response.Body)
		}
		return response.Header.Get("X-Amz-Version-Id")
	}
	// A client that deletes its previous version must not delete the current one.
	firstID := requireS3Put(http.StatusOK, "/gifts/photo", content, "Amz-Sdk-Invocation-Id:first")
	secondID := requireS3Put(http.StatusOK, "/gifts/photo", content, "Amz-Sdk-Invocation-Id:second")
	if retriedID := requireS3Put(http.StatusOK, "/gifts/photo", content, "Amz-Sdk-Invocation-Id:second"); firstID == secondID || retriedID != secondID {
		t.Fatalf("two puts have the version IDs %q and %q, and the second one's retry %q", firstID, secondID, retriedID)
	}
	requireS3Put(http.StatusForbidden, "/gifts/photo", content, "Amz-Sdk-Invocation-Id:third")
	requireS3Put(http.StatusForbidden, "/gifts/photo", content, "Content-Type:image/gif")
	requireS3Put(http.StatusForbidden, "/gifts/photo", nil, "X-Amz-Copy-Source:gifts/photo", "X-Amz-Metadata-Directive:REPLACE", "Content-Type:image/gif")
	c.RequireStatus(http.StatusForbidden, http.MethodPut, makeObjectPath("gifts/photo"), content, "Content-Type", "image/gif")
	c.RequireStatus(http.StatusForbidden, http.MethodPut, "/v1/buckets/gifts/metadata/photo", nil, "Content-Type", "image/gif", "X-Holdfast-Sha256", fmt.Sprintf("%x", sha256.Sum256(content)))
	// These keep the current version.
	c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath("gifts/photo")+"?overwrite=false", content, "Content-Type", "image/gif")
	requireS3Put(http.StatusOK, "/gifts/photo?tagging", []byte("<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"))
	c.requireUsage(client.Usage{ObjectCount: 1, ObjectBytes: 400, VersionCount: 1, VersionBytes: 400, TotalBytes: 800})
	c.RequireCommand(cliutil.ExitSuccess, "rm", "--purge", "--version", firstID, "gifts/photo")
	if !bytes.Equal(c.RequireStatus(http.StatusOK, http.MethodGet, makeObjectPath("gifts/photo"), nil).Body, content) {
		t.Error("the object has other content after the purge of its earlier version")
	}
}

func TestEqualS3PutWithoutDeletePermissionHasItsOwnVersion(t *testing.T) {
	c, content := startCluster(t, 1), clustertest.MakeContent(200)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "quota", "--bucket", "gifts", "500")
	for _, flag := range []string{"--append-only", "--write-only"} {
		writer := c.createCredential(flag)
		sendPut := func(invocationID string) clustertest.Response {
			return c.sendAs(writer, true, http.MethodPut, "/gifts/photo", content, "Amz-Sdk-Invocation-Id:"+invocationID)
		}
		getVersionID := func(invocationID string) string { return sendPut(invocationID).Header.Get("X-Amz-Version-Id") }
		firstID, secondID, retriedID := getVersionID("first"), getVersionID("second"), getVersionID("second")
		if status := sendPut("third").StatusCode; firstID == secondID || retriedID != secondID || status != http.StatusForbidden {
			t.Fatalf("with %s, two puts and a retry have the version IDs %q, %q and %q, and a put beyond the quota has status %d", flag, firstID, secondID, retriedID, status)
		}
		c.RequireCommand(cliutil.ExitSuccess, "rm", "--purge", "--version", firstID, "gifts/photo")
		if !bytes.Equal(c.RequireStatus(http.StatusOK, http.MethodGet, makeObjectPath("gifts/photo"), nil).Body, content) {
			t.Error("the object has other content after the purge of its earlier version")
		}
		c.RequireCommand(cliutil.ExitSuccess, "rm", "--purge", "gifts/photo")
	}
}

func TestConcurrentWritesFillQuotaExactly(t *testing.T) {
	const fittingCount, writerCount, size = 20, 32, 100
	c := startCluster(t, 1)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "quota", "--bucket", "gifts", fmt.Sprint(fittingCount*size))
	var writers sync.WaitGroup
	var storedCount atomic.Int64
	for index := range writerCount {
		writers.Go(func() {
			content := clustertest.MakeContent(size)
			if err := clustertest.Poll(clustertest.WaitTimeout, func() error {
				response, err := c.SendRequest(0, http.MethodPut, makeObjectPath(fmt.Sprint("gifts/", index)), content)
				if response.StatusCode == http.StatusOK {
					storedCount.Add(1)
				} else if err == nil && response.StatusCode != http.StatusForbidden {
					err = fmt.Errorf("the put has status %d", response.StatusCode)
				}
				return err
			}); err != nil {
				t.Error(err)
			}
		})
	}
	if writers.Wait(); storedCount.Load() != fittingCount {
		t.Errorf("%d writes have succeeded; expected %d", storedCount.Load(), fittingCount)
	}
	c.requireUsage(client.Usage{ObjectCount: fittingCount, ObjectBytes: fittingCount * size, TotalBytes: fittingCount * size})
}
