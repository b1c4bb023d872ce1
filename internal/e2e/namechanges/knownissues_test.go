//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// The gateway gets the same bytes as from a client that still waits.
func TestHeldRequestWithoutVersionKeepsLaterUpload(t *testing.T) {
	c, transport := startCluster(t), &delayingTransport{}
	api := s3.New(c.NewS3Client(0).Options(), func(options *s3.Options) {
		options.HTTPClient, options.Retryer = &http.Client{Transport: transport}, aws.NopRetryer{}
	})
	if _, err := api.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("photo")}); err == nil {
		t.Fatal("the held delete succeeded")
	}
	c.putObject("photo", makeContent())
	response, err := http.DefaultTransport.RoundTrip(transport.delayed)
	c.Require(err)
	c.Require(response.Body.Close())
	var symptom error
	if c.WaitForAnswer(0, http.MethodHead, makeObjectPath("photo"), nil).StatusCode == http.StatusNotFound {
		symptom = errors.New("the later upload is deleted")
	}
	testutil.ExpectFailure(t, "an S3 request that a proxy delivers after its client gave up can undo a later write", symptom)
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
