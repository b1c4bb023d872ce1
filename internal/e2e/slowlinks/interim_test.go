//go:build unix

package slowlinks

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// startCluster stores the object film in the bucket videos.
func startCluster(t *testing.T) *clustertest.Cluster {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(3), 3
	})
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/videos", nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/videos/objects/film", clustertest.MakeContent(9<<20))
	return c
}

// The file needs over two minutes.
func TestLongDownloadKeepsItsClientWaiting(t *testing.T) {
	c := startCluster(t)
	for _, name := range c.ListNodes(localcluster.RolePeer) {
		c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", c.GetNode(name).DataDirectory, "--uplink", "200kbit/s")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // That is boto3's timeout.
	defer cancel()
	response, err := sendBotoRequest(ctx, c, cancel)
	if err == nil {
		c.Require(response.Body.Close())
		t.Fatalf("status %d precedes any interim response", response.StatusCode)
	} else if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}

// sendBotoRequest sends boto3's request for the film.
func sendBotoRequest(ctx context.Context, c *clustertest.Cluster, onInterim func()) (*http.Response, error) {
	c.T.Helper()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		onInterim()
		return nil
	}})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Manifest().S3.Endpoints[0]+"/videos/film", nil)
	c.Require(err)
	c.SignS3Request(request)
	request.Header.Set("User-Agent", "Boto3/1.35.0 Botocore/1.35.0")
	return http.DefaultClient.Do(request)
}
