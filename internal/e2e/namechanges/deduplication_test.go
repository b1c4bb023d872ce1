//go:build unix

package namechanges

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// Only three slots exist, so known content cannot go to other peers, while new content can.
func TestRefusalForOfflineHoldersRevealsOnlyThatContentIsStored(t *testing.T) {
	c := testCluster{clustertest.Start(t, func(options *localcluster.Options) { options.Settings.Target, options.Settings.Spare = 3, 0 })}
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/gallery", nil)
	curator, _ := c.createCredential("curator", "--bucket=gallery")
	private := c.Upload(makeContent())
	const privatePath = "/v1/buckets/secret-bucket/objects/secret-key"
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/secret-bucket", nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, privatePath, private.Content)
	c.ApplyToNodes(c.KillNode, c.WaitForHolders(private, "online", 3)...)
	c.WaitForPeersOnline(len(c.Options.Peers) - 3)
	const path = "/v1/buckets/gallery/objects/guess"
	c.RequireStatus(http.StatusOK, http.MethodPut, path, makeContent(), "Authorization", curator)
	response, err := c.SendRequest(0, http.MethodPut, path, private.Content, "Authorization", curator)
	c.Require(err)
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("the upload of stored content has status %d; expected 503", response.StatusCode)
	}
	if answer := fmt.Sprint(response.Header, string(response.Body)); strings.Contains(answer, "secret") {
		t.Errorf("the refusal names the other bucket or its key: %s", answer)
	}
	for _, forbiddenPath := range []string{"/v1/files/" + private.Hash, "/v1/files/" + private.Hash + "/copies", privatePath} {
		c.RequireStatus(http.StatusForbidden, http.MethodGet, forbiddenPath, nil, "Authorization", curator)
	}
}

func TestWriterCannotTellStoredContentFromNewContent(t *testing.T) {
	c := testCluster{clustertest.Start(t, func(options *localcluster.Options) { options.Settings.Target, options.Settings.Spare = 3, 0 })}
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/gallery", nil)
	curator, _ := c.createCredential("curator", "--bucket=gallery")
	stored := c.Upload(makeContent())
	c.ApplyToNodes(c.KillNode, c.WaitForHolders(stored, "online", 3)...)
	c.WaitForPeersOnline(len(c.Options.Peers) - 3)
	const path = "/v1/buckets/gallery/objects/guess"
	c.RequireStatus(http.StatusOK, http.MethodPut, path, makeContent(), "Authorization", curator)
	response, err := c.SendRequest(0, http.MethodPut, path, stored.Content, "Authorization", curator)
	c.Require(err)
	var symptom error
	switch response.StatusCode {
	case http.StatusOK:
	case http.StatusServiceUnavailable:
		symptom = errors.New("stored content has status 503, and new content 200")
	default:
		t.Fatalf("the upload of stored content has status %d; expected 200 or 503", response.StatusCode)
	}
	testutil.ExpectFailure(t, "a writer can learn that content is stored", symptom)
}
