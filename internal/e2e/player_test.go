//go:build unix

package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func (c *s3Cluster) createPlayerLink(endpoint, key string) string {
	return strings.TrimSpace(string(runProgram(c.T, nil, clustertest.Executable, "link", "--player", "--s3-endpoint", endpoint,
		"--gateway", c.Manifest().Gateways[0], "--token", c.Manifest().Token, *s3Bucket+"/"+key)))
}

func TestPlayersDecodeEveryFrameOfPlayerLink(t *testing.T) {
	requirePrograms(t, "ffmpeg")
	c := startS3Cluster(t, func(options *localcluster.Options) { options.Settings.Target = 3 })
	path := filepath.Join(t.TempDir(), "video.mkv")
	// The 100 frames have 11.5 MB, which is more than a block.
	runProgram(t, nil, "ffmpeg", "-f", "lavfi", "-i", "testsrc2=duration=10:size=320x240:rate=10", "-c:v", "rawvideo", path)
	c.putObject("video.mkv", "video/x-matroska", mustSucceed(os.ReadFile(path))(t))
	link := c.createPlayerLink(c.access.Endpoints[0], "video.mkv")
	frames := runProgram(t, nil, "ffmpeg", "-i", path, "-f", "rawvideo", "-")
	const mpv = "mpv --no-config --ytdl=no --really-quiet --of=rawvideo --ovc=rawvideo --o=- "
	for name, test := range map[string]struct {
		command  string
		expected []byte
	}{
		"mpv":              {mpv + link, frames},
		"mpv_seek":         {mpv + "--start=5 " + link, frames[len(frames)/2:]},
		"ffmpeg":           {"ffmpeg -i " + link + " -f rawvideo -", frames},
		"ffmpeg_reconnect": {"ffmpeg -reconnect 1 -headers Sec-Fetch-Dest:video -i " + link + " -f rawvideo -", frames},
	} {
		t.Run(name, func(t *testing.T) {
			command := strings.Fields(test.command)
			requirePrograms(t, command[0])
			if actual := runProgram(t, []string{"HOME=" + t.TempDir()}, command...); !bytes.Equal(actual, test.expected) {
				t.Errorf("the %d decoded bytes differ from the %d expected", len(actual), len(test.expected))
			}
		})
	}
}

// Chromium reads the index at the end of an MP4 file first. Its HTTP cache then requests the gap as a closed range.
func TestBrowserPlaysVideoWithTrailingIndexInShortRanges(t *testing.T) {
	requirePrograms(t, "ffmpeg", "chromium")
	c := startS3Cluster(t, func(options *localcluster.Options) { options.Settings.Target = 3 })
	path := filepath.Join(t.TempDir(), "video.mp4")
	runProgram(t, nil, "ffmpeg", "-f", "lavfi", "-i", "testsrc2=duration=30:size=320x240:rate=10,noise=alls=50:allf=t",
		"-c:v", "libx264", "-preset", "ultrafast", "-b:v", "4M", path)
	c.putObject("video.mp4", "video/mp4", mustSucceed(os.ReadFile(path))(t))
	proxy := httputil.NewSingleHostReverseProxy(mustSucceed(url.Parse(c.access.Endpoints[0]))(t))
	proxy.ModifyResponse = func(response *http.Response) error {
		if header := response.Request.Header; response.ContentLength > 2<<20 {
			t.Errorf("Range %q with If-Range %q got %d bytes; expected at most 2 MiB", header.Get("Range"), header.Get("If-Range"), response.ContentLength)
		}
		return nil
	}
	endpoint := httptest.NewServer(proxy)
	t.Cleanup(endpoint.Close)
	link := c.createPlayerLink(endpoint.URL, "video.mp4")
	site := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `<html><video muted src="%s" onloadedmetadata="this.playbackRate = 16; this.play()"></video>`, link)
	}))
	t.Cleanup(site.Close)
	browser, cancel := context.WithTimeout(startBrowser(t), 4*clustertest.WaitTimeout)
	defer cancel()
	// The second page starts with what the first left in the HTTP cache.
	for _, page := range []string{"/first", "/second"} {
		c.Require(chromedp.Do(browser, chromedp.Navigate(site.URL+page)))
		c.WaitUntil(func() error {
			state, err := chromedp.Run(browser, chromedp.Evaluate[string](`(video = document.querySelector("video"), String([video.currentTime, video.error?.message]))`))
			if state != "30," {
				return errors.Join(err, fmt.Errorf("the position and error are %q; expected the end at 30 s", state))
			}
			return nil
		})
	}
}
