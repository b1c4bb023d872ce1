//go:build unix

package slowlinks

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/clustertest"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// startCluster stores the object film in the bucket videos.
func startCluster(t *testing.T, fileBytes int) *clustertest.Cluster {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(3), 3
	})
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/videos", nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/videos/objects/film", clustertest.MakeContent(fileBytes))
	return c
}

// The file needs over two minutes.
func TestLongDownloadKeepsItsClientWaiting(t *testing.T) {
	c := startCluster(t, 9<<20)
	for _, name := range c.ListNodes(localcluster.RolePeer) {
		c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", c.GetNode(name).DataDirectory, "--uplink", "200kbit/s")
	}
	requireInterimResponse(c, http.MethodGet, nil)
}

// The upload waits for the paused coordinator until its call times out.
func TestLongUploadKeepsItsClientWaiting(t *testing.T) {
	c := startCluster(t, 1000)
	c.ApplyToNodes(c.PauseNode, c.ListNodes(localcluster.RoleCoordinator)...)
	requireInterimResponse(c, http.MethodPut, clustertest.MakeContent(1000))
}

// requireInterimResponse sends boto3's request for the film, and expects an interim response within its timeout.
func requireInterimResponse(c *clustertest.Cluster, method string, body []byte) {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.T.Context(), time.Minute)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		cancel()
		return nil
	}})
	request, err := http.NewRequestWithContext(ctx, method, c.Manifest().S3.Endpoints[0]+"/videos/film", bytes.NewReader(body))
	c.Require(err)
	c.SignS3Request(request)
	request.Header.Set("User-Agent", "Boto3/1.35.0 Botocore/1.35.0")
	response, err := http.DefaultClient.Do(request)
	if err == nil {
		c.Require(response.Body.Close())
		c.T.Fatalf("the %s has status %d before any interim response", method, response.StatusCode)
	} else if !errors.Is(err, context.Canceled) {
		c.T.Fatal(err)
	}
}
