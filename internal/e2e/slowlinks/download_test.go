//go:build unix

package slowlinks

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/clustertest"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestLongDownloadKeepsItsClientWaiting(t *testing.T) {
	// The file needs over two minutes. boto3 waits for a byte for one.
	const fileBytes, clientTimeout = 9 << 20, time.Minute
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(3), 3
	})
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/videos", nil)
	content := clustertest.MakeContent(fileBytes)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/videos/objects/film", content)
	for _, name := range c.ListNodes(localcluster.RolePeer) {
		c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", c.GetNode(name).DataDirectory, "--uplink", "200kbit/s")
	}
	var readers errgroup.Group
	for _, location := range []string{
		c.Manifest().S3.Endpoints[0] + "/videos/film", c.Manifest().Gateways[0] + "/v1/buckets/videos/objects/film",
		fmt.Sprintf("%s/v1/files/%x", c.Manifest().Gateways[0], sha256.Sum256(content)),
	} {
		ctx, cancel := context.WithTimeout(t.Context(), clientTimeout)
		defer cancel()
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
			cancel()
			return nil
		}})
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
		c.Require(err)
		if strings.Contains(location, "/v1/") {
			request.Header.Set("Authorization", "Bearer "+c.Manifest().Token)
		} else {
			c.SignS3Request(request)
		}
		readers.Go(func() error {
			response, err := http.DefaultClient.Do(request)
			if errors.Is(err, context.Canceled) {
				return nil
			} else if err == nil {
				err = errors.Join(fmt.Errorf("%s answered %d before any interim response", location, response.StatusCode), response.Body.Close())
			}
			return err
		})
	}
	c.Require(readers.Wait())
}
