//go:build unix

package downloads

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const (
	peerCount = 3
	// videoBytes is above the size of a response that stays in memory.
	videoBytes = 12 << 20
)

func TestMain(m *testing.M) { clustertest.Main(m, TestPlayerGetsStreamAndDownloadDoesNot) }

// videoCluster has two gateways without caches, and one video.
type videoCluster struct {
	*clustertest.Cluster
	name  string
	video []byte
}

func startVideoCluster(t *testing.T, key string, uplinkBytesPerSecond int64) *videoCluster {
	c := &videoCluster{name: "films/" + key, video: clustertest.MakeContent(videoBytes)}
	c.Cluster = clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.Peers, options.Settings.Target = 2, localcluster.GeneratePeers(peerCount), peerCount
		for _, peer := range options.Peers {
			peer.Spec.UplinkBytesPerSecond = uplinkBytesPerSecond
		}
	})
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/films", nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/films/objects/"+url.PathEscape(key), c.video, "Content-Type", "video/mp4")
	return c
}

func (c *videoCluster) createLink(endpoint string, flag string) string {
	return strings.TrimSpace(string(c.RequireCommand(cliutil.ExitSuccess, "link", flag, "--s3-endpoint", endpoint, c.name)))
}

// startRequest returns at the response's header.
func (c *videoCluster) startRequest(link string, header http.Header) *http.Response {
	request, err := http.NewRequestWithContext(c.T.Context(), http.MethodGet, link, nil)
	c.Require(err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	c.Require(err)
	return response
}
