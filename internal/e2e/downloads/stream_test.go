//go:build unix

package downloads

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

func TestPlayerGetsStreamAndDownloadDoesNot(t *testing.T) {
	c := startVideoCluster(t, "video.mp4", 0)
	link, ranges := c.createLink(c.Manifest().S3.Endpoints[0], "--player"), []string{fmt.Sprintf("bytes=1-%d", videoBytes-2)}
	for _, userAgent := range []string{"AppleCoreMedia/1.0.0", "curl/8.0"} {
		response := c.startRequest(link, http.Header{"Range": ranges, "User-Agent": {userAgent}})
		body, err := io.ReadAll(response.Body)
		if c.Require(response.Body.Close()); err != nil || response.StatusCode != http.StatusPartialContent || !bytes.Equal(body, c.video[1:videoBytes-1]) {
			t.Errorf("%s got status %d and %d bytes (%v); expected the whole range", userAgent, response.StatusCode, len(body), err)
		}
		if isStreamed := response.Header["X-Accel-Buffering"] != nil; isStreamed != (userAgent != "curl/8.0") {
			t.Errorf("the response to %s is streamed: %t", userAgent, isStreamed)
		}
	}
}

// The holders need over a minute for the video, so the stream must have started without most of it.
func TestStreamIsAbortedWhenItsHoldersLeave(t *testing.T) {
	c := startVideoCluster(t, "video.mp4", videoBytes/peerCount/64)
	response := c.startRequest(c.createLink(c.Manifest().S3.Endpoints[0], "--player"),
		http.Header{"Range": {fmt.Sprintf("bytes=0-%d", videoBytes-1)}, "Sec-Fetch-Dest": {"video"}})
	defer response.Body.Close()
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RolePeer)...)
	body, err := io.ReadAll(response.Body)
	if response.ContentLength != videoBytes || err == nil || len(body) == 0 || !bytes.HasPrefix(c.video, body) {
		t.Errorf("the response has status %d and %d of %d bytes (%v); expected a prefix and an error", response.StatusCode, len(body), response.ContentLength, err)
	}
}
