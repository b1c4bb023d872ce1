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
	response, err := sendSDKRequest(ctx, c, "Boto3/1.35.0 Botocore/1.35.0", http.MethodGet, nil, cancel)
	if err == nil {
		c.Require(response.Body.Close())
		t.Fatalf("status %d precedes any interim response", response.StatusCode)
	} else if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}

// The upload waits for the paused coordinator until its call times out, which is after the Ruby SDK's first interim response.
// nginx needs the end of the connection.
func TestLongUploadKeepsItsClientWaiting(t *testing.T) {
	c := startCluster(t)
	c.ApplyToNodes(c.PauseNode, c.ListNodes(localcluster.RoleCoordinator)...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var interimCount atomic.Int32
	response, err := sendSDKRequest(ctx, c, "aws-sdk-ruby3/3.226.0", http.MethodPut, clustertest.MakeContent(1000), func() { interimCount.Add(1) })
	c.Require(err)
	if c.Require(response.Body.Close()); interimCount.Load() == 0 || !response.Close {
		t.Errorf("status %d follows %d interim responses, and Close is %v; expected some, and true", response.StatusCode, interimCount.Load(), response.Close)
	}
}

// sendSDKRequest sends a signed request for the film.
func sendSDKRequest(ctx context.Context, c *clustertest.Cluster, userAgent, method string, body []byte, onInterim func()) (*http.Response, error) {
	c.T.Helper()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		onInterim()
		return nil
	}})
	request, err := http.NewRequestWithContext(ctx, method, c.Manifest().S3.Endpoints[0]+"/videos/film", bytes.NewReader(body))
	c.Require(err)
	c.SignS3Request(request)
	request.Header.Set("User-Agent", userAgent)
	return http.DefaultClient.Do(request)
}
