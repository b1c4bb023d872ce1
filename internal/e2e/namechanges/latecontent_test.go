//go:build unix

package namechanges

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// A put by name commits its file before its name, so the file's shard must recognize the idempotency key too.
func TestLateAttemptOfPutByNameRevivesNoDeletedFile(t *testing.T) {
	const attemptCount = 20
	c, content := startCluster(t), makeContent()
	c.Upload(content)
	c.putObject("photo", content, "Idempotency-Key", "first")
	c.deleteObject("photo")
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, makeFilePath(content), nil)
	results := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < attemptCount && err == nil; index++ {
			var response clustertest.Response
			response, err = c.SendRequest(0, http.MethodPut, makeObjectPath("photo"), content, "Idempotency-Key", "first")
			if err == nil && response.StatusCode != http.StatusOK && response.StatusCode != http.StatusServiceUnavailable {
				err = fmt.Errorf("the late attempt has status %d: %s; expected 200", response.StatusCode, response.Body)
			}
		}
		results <- err
	}()
	var symptom error
	for len(results) == 0 {
		if c.WaitForAnswer(1, http.MethodGet, makeFilePath(content), nil).StatusCode == http.StatusOK {
			symptom = errors.New("the deleted file is served by hash")
		}
	}
	c.Require(<-results)
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath("photo"), nil)
	c.waitForDeletion(content)
	c.Require(symptom)
	c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath("photo"), content, "Idempotency-Key", "first")
}

// Each refused attempt has stored and released the file, as one does that fails before the commit of its name.
func TestRetryOfPutWhoseFileWasReleasedStoresIt(t *testing.T) {
	c := startCluster(t)
	for _, refusalCount := range []int{1, 3, 20} {
		key, content, api := fmt.Sprint("photo-", refusalCount), makeContent(), c.NewS3Client(0)
		sendPut := func() error {
			_, err := api.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: bytes.NewReader(content), IfNoneMatch: new("*")},
				s3.WithAPIOptions(smithyhttp.SetHeaderValue("Idempotency-Key", key)))
			return err
		}
		c.putObject(key, makeContent())
		for range refusalCount {
			c.WaitUntil(func() error {
				if err := sendPut(); err == nil || !strings.Contains(err.Error(), "PreconditionFailed") {
					return errors.Join(errors.New("expected PreconditionFailed"), err)
				}
				return nil
			})
			c.waitForDeletion(content)
		}
		c.deleteObject(key)
		c.WaitUntil(sendPut)
		c.requireContent(makeObjectPath(key), content)
	}
}
