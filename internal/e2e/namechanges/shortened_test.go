//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestOnlyOpenRangeIsShortenedAndNoCacheKeepsIt(t *testing.T) {
	c, content := startCluster(t), clustertest.MakeContent(5<<20)
	c.putObject("film", content)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/"+bucket+"/settings?public_read=true", nil)
	gateway := c.Manifest().Gateways[0]
	for _, target := range []string{c.Manifest().S3.Endpoints[0] + "/" + bucket + "/film", gateway + makeObjectPath("film"), gateway + makeFilePath(content)} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
		c.Require(err)
		request.Header = http.Header{"Range": {"bytes=0-"}, "Sec-Fetch-Dest": {"video"}, "User-Agent": {"Mozilla/5.0 Chrome/156.0"}}
		if target == gateway+makeFilePath(content) {
			request.Header.Set("Authorization", "Bearer "+c.Manifest().Token)
		}
		var response *http.Response
		sendRequest := func() error {
			response, err = http.DefaultClient.Do(request)
			c.Require(err)
			if c.Require(response.Body.Close()); response.StatusCode != http.StatusPartialContent {
				return errors.New(response.Status)
			}
			return nil
		}
		c.WaitUntil(sendRequest)
		if vary := response.Header.Get("Vary"); response.ContentLength >= int64(len(content)) || vary != "Sec-Fetch-Dest, User-Agent, Accept-Encoding" {
			t.Errorf("%s returned %d bytes with Vary %q; expected a prefix that varies by the player's headers", target, response.ContentLength, vary)
		}
		if cacheControl := response.Header.Get("Cache-Control"); cacheControl != "no-store" {
			t.Errorf("%s returned a prefix with Cache-Control %q; expected no-store", target, cacheControl)
		}
		// A cache that fetches slices forwards the player's other headers.
		request.Header.Set("Range", "bytes=0-4194303")
		if c.WaitUntil(sendRequest); response.ContentLength != 4<<20 || response.Header.Get("Cache-Control") == "no-store" {
			t.Errorf("%s returned %d bytes with the header %v; expected a whole slice that can be cached", target, response.ContentLength, response.Header)
		}
	}
}
