//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// Only three slots exist, so known content cannot go to other peers, while new content can.
func TestRefusalForOfflineHoldersDoesNotRevealContent(t *testing.T) {
	c := testCluster{clustertest.Start(t, func(options *localcluster.Options) { options.Settings.Target, options.Settings.Spare = 3, 0 })}
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/gallery", nil)
	curator, _ := c.createCredential("curator", "--bucket=gallery")
	private := c.Upload(makeContent())
	c.ApplyToNodes(c.KillNode, c.WaitForHolders(private, "online", 3)...)
	c.WaitForPeersOnline(len(c.Options.Peers) - 3)
	const path = "/v1/buckets/gallery/objects/guess"
	c.RequireStatus(http.StatusOK, http.MethodPut, path, makeContent(), "Authorization", curator)
	response, err := c.SendRequest(0, http.MethodPut, path, private.Content, "Authorization", curator)
	c.Require(err)
	var symptom error
	if response.StatusCode == http.StatusServiceUnavailable {
		symptom = errors.New("stored content gets 503, and other content 200")
	}
	testutil.ExpectFailure(t, "a limited credential can tell from an upload that the archive has its content", symptom)
}
