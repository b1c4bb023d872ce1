//go:build unix

package slowlinks

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/clustertest"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestLongDownloadKeepsItsClientWaiting(t *testing.T) {
	// The file needs over two minutes, and the client's timeout is twice the interval of the S3 endpoint's keepalives.
	const fileBytes, clientTimeout = 9 << 20, 10 * time.Second
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(3), 3
	})
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/videos", nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/videos/objects/film", clustertest.MakeContent(fileBytes))
	for _, name := range c.ListNodes(localcluster.RolePeer) {
		c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", c.GetNode(name).DataDirectory, "--uplink", "200kbit/s")
	}
	ctx, cancel := context.WithTimeout(t.Context(), clientTimeout)
	defer cancel()
	var hasReceivedByte atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { hasReceivedByte.Store(true) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Manifest().S3.Endpoints[0]+"/videos/film", nil)
	c.Require(err)
	c.SignS3Request(request)
	var symptom error
	switch response, err := http.DefaultClient.Do(request); {
	case err == nil:
		c.Require(response.Body.Close())
	case !errors.Is(err, context.DeadlineExceeded):
		t.Fatal(err)
	case !hasReceivedByte.Load():
		symptom = err
	}
	testutil.ExpectIntermittentFailure(t, "a download gets no byte until all of it is verified", symptom)
}
