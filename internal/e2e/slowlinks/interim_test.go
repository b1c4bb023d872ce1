//go:build unix

package slowlinks

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync/atomic"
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
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // That is boto3's timeout.
	defer cancel()
	response, err := sendBotoRequest(ctx, c, http.MethodGet, nil, cancel)
	if err == nil {
		c.Require(response.Body.Close())
		t.Fatalf("status %d precedes any interim response", response.StatusCode)
	} else if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}

// The upload waits for the paused coordinator until its call times out. nginx needs the end of the connection.
func TestLongUploadKeepsItsClientWaiting(t *testing.T) {
	c := startCluster(t, 1000)
	c.ApplyToNodes(c.PauseNode, c.ListNodes(localcluster.RoleCoordinator)...)
	var interimCount atomic.Int32
	response, err := sendBotoRequest(t.Context(), c, http.MethodPut, clustertest.MakeContent(1000), func() { interimCount.Add(1) })
	c.Require(err)
	if c.Require(response.Body.Close()); interimCount.Load() == 0 || !response.Close {
		t.Errorf("status %d follows %d interim responses, and Close is %v; expected some, and true", response.StatusCode, interimCount.Load(), response.Close)
	}
}

// sendBotoRequest sends boto3's request for the film.
func sendBotoRequest(ctx context.Context, c *clustertest.Cluster, method string, body []byte, onInterim func()) (*http.Response, error) {
	c.T.Helper()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		onInterim()
		return nil
	}})
	request, err := http.NewRequestWithContext(ctx, method, c.Manifest().S3.Endpoints[0]+"/videos/film", bytes.NewReader(body))
	c.Require(err)
	c.SignS3Request(request)
	request.Header.Set("User-Agent", "Boto3/1.35.0 Botocore/1.35.0")
	return http.DefaultClient.Do(request)
}
