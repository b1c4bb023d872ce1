//go:build unix

package redirects

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// pageFunctions each describe what a page can learn about a URL.
const pageFunctions = `
async function loadImage(url, crossOrigin = null) {
	const image = Object.assign(new Image(), { crossOrigin, src: url }), canvas = new OffscreenCanvas(1, 1).getContext("2d");
	await image.decode();
	canvas.drawImage(image, 0, 0);
	try { canvas.getImageData(0, 0, 1, 1); } catch { return image.naturalWidth + " opaque"; }
	return image.naturalWidth + " readable";
}
async function fetchHash(url, options) {
	const response = await fetch(url, options), digest = new Uint8Array(await crypto.subtle.digest("SHA-256", await response.arrayBuffer()));
	return [response.status, response.headers.has("ETag"), Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("")].join(" ");
}`

// browserCase runs script, which has URL in place of the photo's. HASH in expected is the photo's too.
type browserCase struct {
	name, bucket     string
	getURL           func(photo) string
	script, expected string
	isRedirected     bool
}

func (c cluster) countArrivals() (count int) {
	_, rest, _ := strings.Cut(string(c.WaitForAnswer(1, http.MethodGet, "/metrics", nil).Body), "\nholdfast_gateway_redirect_arrivals_total ")
	_, err := fmt.Sscan(rest, &count)
	c.Require(err)
	return count
}

func (c cluster) runInPage(browser context.Context, pageURL string, cases ...browserCase) {
	c.Require(chromedp.Do(browser, chromedp.Navigate(pageURL)))
	for _, test := range cases {
		c.WaitUntil(func() error {
			p, previousCount := c.addPhoto(test.bucket), c.countArrivals()
			script := pageFunctions + "; " + strings.Replace(test.script, "URL", fmt.Sprintf("%q", test.getURL(p)), 1) + ".catch((error) => error.name)"
			actual, err := chromedp.Run(browser, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise))
			c.Require(err)
			isRedirected := c.countArrivals() > previousCount
			// Only a direct answer may be a refusal by a busy machine.
			if expected := strings.Replace(test.expected, "HASH", p.hash, 1); isRedirected && (actual != expected || !test.isRedirected) {
				c.T.Errorf("%s is redirected, and gives %q; expected %q and isRedirected %v", test.name, actual, expected, test.isRedirected)
			} else if actual != expected || isRedirected != test.isRedirected {
				return fmt.Errorf("%s is not redirected, and gives %q; expected %q and isRedirected %v", test.name, actual, expected, test.isRedirected)
			}
			return nil
		})
	}
}

func TestPageCannotTellRedirectFromDirectAnswer(t *testing.T) {
	c, browser := startCluster(t), clustertest.StartBrowser(t)
	site := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(writer, "<!doctype html>") }))
	defer site.Close()
	entryURL := c.Manifest().Gateways[0]
	byName := func(p photo) string { return entryURL + p.getPath() }
	byHash := func(p photo) string { return entryURL + "/v1/files/" + p.hash }
	byVirtualHost := func(p photo) string {
		return strings.Replace(c.Manifest().S3.Endpoints[0], "127.0.0.1", p.bucket+".s3.localhost", 1) + "/" + p.hash
	}
	fetchWithToken := func(headers, options string) string {
		return fmt.Sprintf(`fetchHash(URL, {headers: {Authorization: "Bearer %s", %s}, %s})`, c.Manifest().Token, headers, options)
	}
	opaque, readable := fmt.Sprint(photoWidth, " opaque"), fmt.Sprint(photoWidth, " readable")

	c.runInPage(browser, site.URL,
		browserCase{"a public image", "public", byName, "loadImage(URL)", opaque, true},
		browserCase{"a virtual-hosted image", "public", byVirtualHost, "loadImage(URL)", opaque, true},
		browserCase{"a link's image", "private", c.createLink, "loadImage(URL)", opaque, true},
		browserCase{"a public image with CORS", "public", byName, `loadImage(URL, "anonymous")`, readable, true},
		browserCase{"a public fetch", "public", byName, "fetchHash(URL)", "200 true HASH", true},
		browserCase{"a range", "public", byName, `fetchHash(URL, {headers: {Range: "bytes=0-"}})`, "206 true HASH", false},
		browserCase{"a link's fetch without a rule", "private", c.createLink, "fetchHash(URL)", "TypeError", false},
	)
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "private", "--cors-origin", site.URL)
	c.runInPage(browser, site.URL,
		browserCase{"a link's fetch with credentials", "private", c.createLink, `fetchHash(URL, {credentials: "include"})`, "200 true HASH", true},
		browserCase{"a fetch with a token", "private", byName, fetchWithToken("", ""), "200 true HASH", true},
		browserCase{"a fetch with a preflight", "private", byName, fetchWithToken(`"X-Trace": "1"`, ""), "200 true HASH", true},
	)
	c.runInPage(browser, entryURL+"/healthz",
		browserCase{"a fetch of the page's origin", "private", byHash, fetchWithToken("", `credentials: "include"`), "200 true HASH", true},
		browserCase{"an image of the page's origin", "public", byName, "loadImage(URL)", readable, false},
	)
	// This page's policy forbids every other origin.
	c.runInPage(browser, entryURL+"/files/", browserCase{
		"the file browser's read for a ZIP archive", "private", func(p photo) string { return "/v1/files/" + p.hash },
		fmt.Sprintf(`import("./api.js").then((api) => { api.connection.token = %q; return api.callAPI("GET", URL, {responseType: "blob"}); }).then((blob) => String(blob.size > 0))`, c.Manifest().Token),
		"true", false,
	})
}
