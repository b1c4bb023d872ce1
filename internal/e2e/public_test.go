//go:build unix

package e2e

import (
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func TestPublicBucket(t *testing.T) {
	c, anonymous := startGalleryCluster(t), testCredential{}
	closed := []string{"403 GET /gallery/photo", "401 GET /v1/buckets/gallery/objects/photo", "403 OPTIONS /gallery/photo",
		"401 GET /v1/files/" + formatHash("photo") + " | X-Holdfast-Name: gallery/photo"}
	c.expectStatuses(anonymous, closed...)
	c.runClient(cliutil.ExitUsage, "bucket", "set", "gallery")
	c.runClient(cliutil.ExitNotFound, "bucket", "set", "unknown", "--public-read")
	c.runClient(cliutil.ExitSuccess, "bucket", "set", "gallery", "--public-read")
	c.expectStatuses(anonymous,
		"200 HEAD /gallery/photo", "206 GET /gallery/photo | Range: bytes=1-2", "200 GET /v1/buckets/gallery/metadata/photo", "404 GET /gallery/absent",
		"200 GET /gallery/photo?v=3", "200 GET /v1/buckets/gallery/objects/photo?v=3&utm_source=a",
		"403 GET /", "403 GET /gallery", "403 GET /gallery/?list-type=2", "403 GET /gallery/photo?tagging", "403 GET /gallery/photo?uploadId=1",
		"403 PUT /gallery/photo", "403 DELETE /gallery/photo", "400 GET /gallery/photo?response-content-type=text/html",
		"403 GET /archive/letter", "403 GET /archive/absent", "403 GET /unknown/letter", "404 GET /gallery/../archive/letter",
		"401 GET /v1/buckets", "401 GET /v1/buckets/gallery", "401 GET /v1/buckets/gallery/links/photo", "401 PUT /v1/buckets/gallery/objects/photo",
		"401 GET /v1/buckets/archive/objects/letter", "401 GET /v1/buckets/unknown/objects/letter", "401 PUT /v1/buckets/gallery/settings?public_read=false",
		"401 GET /v1/files/"+formatHash("photo"), "404 GET /v1/files/"+formatHash("confidential")+" | X-Holdfast-Name: gallery/photo",
		"401 GET /v1/files/"+formatHash("photo")+"/confirmation | X-Holdfast-Name: gallery/photo")
	const public = "public, max-age=60, must-revalidate"
	for _, prefix := range []string{"/gallery/", "/v1/buckets/gallery/objects/"} {
		for _, test := range []struct{ method, key, field, expected string }{
			{"GET", "photo", "Accept: */*", "200 * " + public}, {"GET", "photo", "If-None-Match: *", "304 * " + public},
			{"GET", "absent", "Accept: */*", "404 * no-store"}, {"OPTIONS", "photo", "Access-Control-Request-Method: GET", "204 * no-store"},
		} {
			status, header, _ := c.sendAs(anonymous, 0, test.method+" "+prefix+test.key, "", test.field)
			expectS3Value(t, fmt.Sprint(prefix, test), fmt.Sprint(status, " ", header.Get("Access-Control-Allow-Origin"), " ", header.Get("Cache-Control")), test.expected)
		}
	}
	c.runClient(cliutil.ExitSuccess, "bucket", "set", "gallery", "--public-read=false")
	c.expectStatuses(anonymous, closed...)
}

//nolint:bodyclose // sendRequest closes the bodies.
func TestNginxExample(t *testing.T) {
	program := findNginx(t)
	c := startGalleryCluster(t)
	proxy := c.startNginx(t, program, func(address string) string {
		return strings.NewReplacer("listen 80", "listen "+address,
			"127.0.0.1:7480", strings.TrimPrefix(c.access.Endpoints[0], "http://")).Replace(string(mustSucceed(fs.ReadFile(repository, "deploy/nginx/gallery.conf"))(t)))
	})
	c.expectResponse(t, 200, "PUT", c.access.Endpoints[0]+"/gallery/poster", "poster", "Cache-Control: max-age=3600")
	c.runClient(cliutil.ExitSuccess, "cp", "gallery/photo", "gallery/a b?é+%")
	c.runClient(cliutil.ExitSuccess, "bucket", "set", "gallery", "--public-read", "--max-age=0s")
	expectResponse := func(expectedPrefix, method, path string, headers ...string) {
		t.Helper()
		response, body := c.sendRequest(method, proxy+path, headers...)
		if actual := fmt.Sprint(response.StatusCode, " ", body); !strings.HasPrefix(actual, expectedPrefix) {
			t.Errorf("%s %s returned %q; expected %q", method, path, actual, expectedPrefix)
		}
	}
	expectResponse("206 os", "GET", "/poster", "Range", "bytes=1-2")
	expectResponse("412", "GET", "/poster", "Range", "bytes=1-2", "If-Match", `"other"`)
	expectResponse("200 poster", "GET", "/poster")
	c.expectResponse(t, 200, "PUT", c.access.Endpoints[0]+"/gallery/poster", "replacement")
	// A download in ranges, or a resumed one, would join two versions if any of these responses had the former one.
	expectResponse("206 re", "GET", "/poster", "Range", "bytes=0-1")
	expectResponse("200 replacement", "GET", "/poster")
	expectResponse("206 placement", "GET", "/poster", "Range", "bytes=2-")
	c.expectResponse(t, 200, "PUT", c.access.Endpoints[0]+"/gallery/letter", "letter", "X-Amz-Meta-Transcript: "+strings.Repeat("a", 8000))
	expectResponse("200 letter", "GET", "/letter")
	expectResponse("200 photo", "GET", "/photo")
	expectResponse("200 photo", "GET", "/a%20b%3F%C3%A9+%25")
	expectResponse("404", "GET", "//poster")
	expectResponse("404", "GET", "/other/../poster")
	for _, contentType := range []string{"text/plain", "image/jpeg"} {
		c.expectResponse(t, 200, "PUT", c.access.Endpoints[0]+"/gallery/retyped", "equal", "Cache-Control: max-age=1", "Content-Type: "+contentType)
		c.WaitUntil(func() error {
			if response, _ := c.sendRequest("GET", proxy+"/retyped"); response.Header.Get("Content-Type") != contentType {
				return fmt.Errorf("the proxy's header is %v; expected the type %s", response.Header, contentType)
			}
			return nil
		})
	}
	expectResponse("204", "OPTIONS", "/photo")
	expectResponse("403", "GET", "/")
	expectResponse("403", "DELETE", "/photo")
	expectResponse("400", "GET", "/../archive/letter")
	t.Run("SlowVisitor", func(t *testing.T) { c.checkNginxFollowsVisitor(t, program) })
	c.runClient(cliutil.ExitSuccess, "bucket", "set", "gallery", "--public-read=false")
	expectResponse("403", "GET", "/photo")
}
