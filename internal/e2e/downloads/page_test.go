//go:build unix

package downloads

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

var navigationHeader = http.Header{"Accept": {"text/html"}}

// startBalancer sends the page's request to the first gateway, and the download to the second. onDownload runs before that.
func (c *videoCluster) startBalancer(onDownload func()) (endpoint string) {
	server := httptest.NewServer(&httputil.ReverseProxy{FlushInterval: -1, Rewrite: func(proxied *httputil.ProxyRequest) {
		address := c.Manifest().S3.Endpoints[0]
		if proxied.In.URL.Query().Has("download_from") {
			onDownload()
			address = c.Manifest().S3.Endpoints[1]
		}
		proxied.Out.URL = &url.URL{Scheme: "http", Host: strings.TrimPrefix(address, "http://"), Opaque: proxied.In.URL.EscapedPath(), RawQuery: proxied.In.URL.RawQuery}
	}})
	c.T.Cleanup(server.Close)
	return server.URL
}

func TestBrowserDownloadsPreparedFileThroughOtherGateway(t *testing.T) {
	const fileName = "Sommer 1970 & Mädchen.mp4"
	c, outputDirectory := startVideoCluster(t, fileName, 0), t.TempDir()
	// Only the gateway that has prepared the file can then serve it.
	link := c.createLink(c.startBalancer(func() {
		for _, name := range c.ListNodes(localcluster.RolePeer) {
			if err := c.PauseNode(name); err != nil {
				t.Error(err)
			}
		}
	}), "--download-page")
	ctx, cancel := context.WithTimeout(clustertest.StartBrowser(t), 4*clustertest.WaitTimeout)
	defer cancel()
	c.Require(chromedp.Do(ctx, chromedp.Navigate("about:blank")))
	_, err := chromedp.Call(ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: outputDirectory})
	c.Require(err)
	c.Require(chromedp.Do(ctx, chromedp.Navigate(link)))
	c.WaitUntil(func() error {
		if saved, err := os.ReadFile(filepath.Join(outputDirectory, fileName)); !bytes.Equal(saved, c.video) {
			return fmt.Errorf("the saved file has %d bytes (%v); expected the video", len(saved), err)
		}
		return nil
	})
	text, err := chromedp.Run(ctx, chromedp.Evaluate[string](`document.body.innerText`))
	if !strings.Contains(text, fileName) || !strings.Contains(text, "The file is ready") || strings.Contains(text, "% collected") {
		t.Errorf("the page shows %q (%v); expected the name and only the last state", text, err)
	}
}

func TestPageShowsProgressAndFailure(t *testing.T) {
	c := startVideoCluster(t, "<b>video.mp4", videoBytes/peerCount/16)
	response := c.startRequest(c.createLink(c.Manifest().S3.Endpoints[0], "--download-page"), navigationHeader)
	defer response.Body.Close()
	var page bytes.Buffer
	for progress := regexp.MustCompile(`>[1-9]\d?% collected`); !progress.Match(page.Bytes()); {
		if _, err := io.CopyN(&page, response.Body, 1); err != nil {
			t.Fatalf("the page ended without progress (%v): %s", err, &page)
		}
	}
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RolePeer)...)
	_, err := page.ReadFrom(response.Body)
	if text := page.String(); err != nil || !strings.Contains(text, "temporarily unavailable") || strings.Contains(text, "refresh") || strings.Contains(text, "<b>") {
		t.Errorf("the page is %s (%v); expected an escaped name and an error", text, err)
	}
}

func TestDownloadToolGetsFileFromPageLink(t *testing.T) {
	c := startVideoCluster(t, "video.mp4", 0)
	link := c.createLink(c.Manifest().S3.Endpoints[0], "--download-page")
	for _, suffix := range []string{"", "&download_from=0123456789abcdef"} {
		response := c.startRequest(link+suffix, http.Header{"Accept": {"*/*"}})
		body, err := io.ReadAll(response.Body)
		if c.Require(response.Body.Close()); err != nil || !bytes.Equal(body, c.video) {
			t.Errorf("the link with %q got status %d and %d bytes (%v); expected the video", suffix, response.StatusCode, len(body), err)
		}
	}
}
