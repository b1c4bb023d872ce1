//go:build unix

package versions

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// requireRepeatable expects a status from a request, and again from its second attempt after between.
func (c testCluster) requireRepeatable(status int, method, path string, body []byte, between func()) clustertest.Response {
	c.T.Helper()
	key := []string{"Idempotency-Key", computeHash(makeContent())}
	c.RequireStatus(status, method, path, body, key...)
	between()
	return c.RequireStatus(status, method, path, body, key...)
}

func TestRetryOfRequestWithNothingToDoChangesNothing(t *testing.T) {
	c, content, reason := startCluster(t, nil), makeContent(), []byte(`{"reason": "test"}`)
	path := makeFilePath(content) + "/takedown"
	takeDown := func() { c.RequireStatus(http.StatusOK, http.MethodPut, path, reason) }
	lift := func() { c.RequireStatus(http.StatusOK, http.MethodDelete, path, nil) }
	takeDown()
	c.requireRepeatable(http.StatusOK, http.MethodPut, path, reason, func() {
		lift()
		c.RequireStatus(http.StatusOK, http.MethodPut, makePath("objects", "family/later"), content)
	})
	c.requireContent("family/later", content)
	c.requireRepeatable(http.StatusOK, http.MethodDelete, path, nil, takeDown)
	c.RequireStatus(http.StatusUnavailableForLegalReasons, http.MethodPut, "/v1/files", content)
	// The record of the takedown has the key of only its latest start.
	lift()
	c.requireRepeatable(http.StatusOK, http.MethodPut, path, reason, func() { lift(); takeDown(); lift() })
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/files", content)

	c.putNewContent("family/letter")
	var result client.UndeleteResult
	response := c.requireRepeatable(http.StatusOK, http.MethodPut, makePath("undelete", "family/letter")+"?as_of="+time.Now().UTC().Add(time.Minute).Format(time.RFC3339), nil,
		func() { content = c.putNewContent("family/letter") })
	if c.Require(json.Unmarshal(response.Body, &result)); result.IsChanged || result.SHA256 == computeHash(content) {
		t.Errorf("the second attempt of the undelete returns %+v; expected the first one's result", result)
	}

	move := fmt.Appendf(nil, `{"changes": [{"action": "move", "key": "letter", "source": "family/inbox", "source_sha256": %q}]}`, computeHash(content))
	c.requireRepeatable(http.StatusOK, http.MethodPost, "/v1/buckets/family/bulk", move, func() {
		c.RequireStatus(http.StatusOK, http.MethodPut, makePath("objects", "family/inbox"), content)
	})
	c.requireContent("family/inbox", content)
}

func TestRetryOfAppliedChangeIsNotRefused(t *testing.T) {
	c := startCluster(t, nil)
	first, second := c.putNewContent("family/inbox"), []byte(nil)
	c.requireRepeatable(http.StatusOK, http.MethodPut, makePath("objects", "family/filed")+"?overwrite=false&move_from=family/inbox&source_sha256="+computeHash(first), nil,
		func() { second = c.putNewContent("family/inbox") })
	c.requireContent("family/filed", first)
	c.requireContent("family/inbox", second)
	c.requireRepeatable(http.StatusOK, http.MethodPut, makePath("objects", "family/copy")+"?copy_from=family/inbox", nil, func() { c.deleteObject("family/inbox") })
	c.requireRepeatable(http.StatusOK, http.MethodPut, makePath("undelete", "family/inbox")+"?overwrite=false", nil, func() { c.putNewContent("family/inbox") })
	c.requireRepeatable(http.StatusOK, http.MethodPut, makePath("objects", "family/new")+"?overwrite=false", makeContent(), func() { c.putNewContent("family/new") })

	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/other", nil)
	c.requireRepeatable(http.StatusNoContent, http.MethodDelete, "/v1/buckets/other", nil, func() {
		c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/other", nil)
		c.putNewContent("other/key")
	})
	c.setQuota("other", 2000)
	c.requireRepeatable(http.StatusOK, http.MethodPut, makePath("objects", "other/last"), makeContent(), func() { c.deleteObject("other/last") })
}

// Either order of the two requests is right, but the delete must take effect wholly or not at all.
func TestDeleteByHashThatRacesWithNewNameIsAtomic(t *testing.T) {
	c := startCluster(t, nil)
	for trial := range 40 {
		first, second := fmt.Sprint("family/first", trial), fmt.Sprint("family/second", trial)
		content, isUpload := c.putNewContent(first), trial%2 == 0
		c.RequireStatus(http.StatusOK, http.MethodPut, makePath("objects", second)+"?move_from="+first, nil)
		c.RequireStatus(http.StatusOK, http.MethodPut, makePath("objects", first)+"?copy_from="+second, nil)
		c.deleteObject(first)
		c.deleteObject(second)
		var write clustertest.Response
		var writer errgroup.Group
		writer.Go(func() (err error) {
			if isUpload {
				write, err = c.SendRequest(0, http.MethodPut, makePath("objects", second), content)
			} else {
				time.Sleep(time.Duration(trial) * 200 * time.Microsecond) // This varies the order.
				write, err = c.SendRequest(0, http.MethodPut, makePath("undelete", second), nil)
			}
			return err
		})
		deletion, err := c.SendRequest(0, http.MethodDelete, makeFilePath(content), nil)
		c.Require(err)
		if c.Require(writer.Wait()); write.StatusCode == http.StatusOK {
			c.requireContent(second, content)
		}
		switch deletion.StatusCode {
		case http.StatusConflict:
			c.requireVersions(first, content)
		case http.StatusNoContent:
			if c.requireVersions(first); !isUpload {
				c.RequireStatus(http.StatusNotFound, http.MethodGet, makeFilePath(content), nil)
			}
		case http.StatusServiceUnavailable, http.StatusAccepted:
		default:
			t.Fatalf("the delete has status %d: %s", deletion.StatusCode, deletion.Body)
		}
	}
}

func TestRetryOfUploadSucceedsAfterItsBucketWasDeleted(t *testing.T) {
	c, content := startCluster(t, nil), makeContent()
	sendRequests := func(status int, idempotencyKey string) {
		t.Helper()
		c.RequireStatus(status, http.MethodPut, makePath("objects", "family/photo"), content, "Idempotency-Key", idempotencyKey)
		c.RequireStatus(status, http.MethodPut, makePath("objects", "family/moved")+"?move_from=family/photo", nil, "Idempotency-Key", idempotencyKey)
	}
	sendRequests(http.StatusOK, "first")
	c.deleteObject("family/moved")
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, "/v1/buckets/family", nil)
	sendRequests(http.StatusOK, "first")
	sendRequests(http.StatusNotFound, "second")
	c.RequireStatus(http.StatusNotFound, http.MethodGet, "/v1/buckets/family", nil)
}

func TestRetryOfAttachmentSucceedsAfterItsContentWasPurged(t *testing.T) {
	c := startCluster(t, nil)
	for _, query := range []string{"", "&overwrite=false"} {
		path := makePath("objects", "family/second") + "?attach=" + computeHash(c.putNewContent("family/first")) + query
		c.requireRepeatable(http.StatusOK, http.MethodPut, path, nil, func() {
			c.Require(c.API.PurgeObject(t.Context(), client.Name{Bucket: "family", Key: "first"}))
			c.Require(c.API.PurgeObject(t.Context(), client.Name{Bucket: "family", Key: "second"}))
		})
		c.RequireStatus(http.StatusNotFound, http.MethodPut, path, nil, "Idempotency-Key", "other")
		c.RequireStatus(http.StatusNotFound, http.MethodGet, makePath("objects", "family/second"), nil)
	}
}

func TestRetryOfUploadSucceedsAfterOtherKeyTookItsSpace(t *testing.T) {
	c, content := startCluster(t, nil), makeContent()
	c.setQuota("family", len(content))
	c.requireRepeatable(http.StatusOK, http.MethodPut, makePath("objects", "family/first"), content, func() {
		c.Require(c.API.PurgeObject(t.Context(), client.Name{Bucket: "family", Key: "first"}))
		c.putNewContent("family/second")
	})
	c.RequireStatus(http.StatusForbidden, http.MethodPut, makePath("objects", "family/first"), content, "Idempotency-Key", "other")
	c.RequireStatus(http.StatusNotFound, http.MethodGet, makePath("objects", "family/first"), nil)
}

func TestRetryOfPartCopySucceedsAfterItsSourceWasDeleted(t *testing.T) {
	c, bucket, key := startCluster(t, nil), new("family"), new("video")
	api := c.NewS3Client(0)
	c.putNewContent("family/source")
	upload, err := api.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	c.Require(err)
	copyPart := func(idempotencyKey string) (*s3.UploadPartCopyOutput, error) {
		input := &s3.UploadPartCopyInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: new("family/source")}
		return api.UploadPartCopy(t.Context(), input, s3.WithAPIOptions(smithyhttp.SetHeaderValue("Idempotency-Key", idempotencyKey)))
	}
	first, err := copyPart("first")
	c.Require(err)
	c.deleteObject("family/source")
	repeated, err := copyPart("first")
	if c.Require(err); *repeated.CopyPartResult.ETag != *first.CopyPartResult.ETag {
		t.Errorf("the second attempt has the ETag %s; expected %s", *repeated.CopyPartResult.ETag, *first.CopyPartResult.ETag)
	}
	if _, err := copyPart("second"); err == nil {
		t.Error("a new copy of the deleted source has succeeded")
	}
}
