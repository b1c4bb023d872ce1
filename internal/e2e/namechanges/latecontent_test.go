//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/testutil"
)

// A put by name commits its file before the name's shard recognizes the idempotency key.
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
			_, err = c.SendRequest(0, http.MethodPut, makeObjectPath("photo"), content, "Idempotency-Key", "first")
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
	testutil.ExpectIntermittentFailure(t, "a late attempt of a put by name stores its content until its reference is released", symptom)
}
