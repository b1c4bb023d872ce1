//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/clustertest"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
	"github.com/selwyn-commons/holdfast/internal/testutil"
)

// No attempt of the delete reaches a gateway while its client waits, so the archive has nothing to refuse it by.
func TestHeldRequestOfFailedChangeKeepsLaterUpload(t *testing.T) {
	c, transport := startCluster(t), &delayingTransport{}
	archive, err := client.New(client.Options{
		Gateways: c.Manifest().Gateways, Token: c.Manifest().Token, HTTPClient: &http.Client{Transport: transport}, MaxAttempts: 1,
	})
	c.Require(err)
	defer archive.Close()
	if err := archive.DeleteObject(t.Context(), client.Name{Bucket: bucket, Key: "photo"}); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("the delete returned %v; expected client.ErrUnavailable", err)
	}
	c.putObject("photo", makeContent())
	response, err := http.DefaultTransport.RoundTrip(transport.delayed)
	c.Require(err)
	c.Require(response.Body.Close())
	var symptom error
	if c.WaitForAnswer(0, http.MethodHead, makeObjectPath("photo"), nil).StatusCode == http.StatusNotFound {
		symptom = errors.New("the later upload is deleted")
	}
	testutil.ExpectFailure(t, "a request that a proxy delivers after its client gave up can undo a later write", symptom)
}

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

// The overwritten version's reference is released in the background, so the delete may not be that of the last one.
func TestFileEndsWithANameThatWasJustOverwritten(t *testing.T) {
	c := startCluster(t)
	var symptom error
	for attempt := 0; attempt < 20 && symptom == nil; attempt++ {
		content := makeContent()
		c.putObject("photo", content)
		c.putObject("photo", content)
		c.deleteObject("photo")
		if c.WaitForAnswer(0, http.MethodHead, makeFilePath(content), nil).StatusCode == http.StatusOK {
			symptom = errors.New("the file is served by hash after the delete of its last name")
		}
		c.waitForDeletion(content)
	}
	testutil.ExpectIntermittentFailure(t, "a file outlives its last name by about a second after an overwrite", symptom)
}
