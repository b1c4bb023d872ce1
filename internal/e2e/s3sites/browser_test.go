//go:build unix

package s3sites

import (
	"context"
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/chromedp/chromedp"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// fetchInPage returns the status, the ETag if the page may read it, and the body of a fetch. It returns "TypeError" if CORS forbids that.
func (s site) fetchInPage(browser context.Context, url, options string) string {
	s.T.Helper()
	script := fmt.Sprintf(`fetch(%s, %s).then(async response => [response.status, response.headers.has("ETag"), await response.text()].join(), error => error.name)`,
		requireResult(json.Marshal(url))(s), options)
	return requireResult(chromedp.Run(browser, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise)))(s)
}

func testBrowser(s site) {
	const document = `<title>stored</title><script>document.title = "ran"</script>`
	ctx, browser, page := s.T.Context(), clustertest.StartBrowser(s.T), http.NewServeMux()
	server := httptest.NewServer(page)
	defer server.Close()
	// Chromium resolves every name under localhost, so the form can use a virtual-hosted address.
	action := strings.Replace(s.Manifest().S3.Endpoints[1], "127.0.0.1", *s.bucket+".s3.localhost", 1)
	form := fmt.Sprintf(`<form method="post" enctype="multipart/form-data" action="%s">`, action)
	for name, value := range s.presignForm(s.s3, time.Hour, map[string]string{"success_action_redirect": server.URL + "/done", "Content-Type": "text/html"}) {
		form += fmt.Sprintf(`<input type="hidden" name="%s" value="%s">`, name, html.EscapeString(value))
	}
	form += `<input type="file" name="file"><button name="upload">Upload</button></form>`
	for path, body := range map[string]string{"/": form, "/done": `<p id="done">Done`} {
		page.HandleFunc(path, func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprint(writer, `<!doctype html><meta charset="utf-8">`+body)
		})
	}
	path := filepath.Join(s.T.TempDir(), "é 1.html")
	s.Require(os.WriteFile(path, []byte(document), 0o600))
	s.Require(chromedp.Do(browser, chromedp.Navigate(server.URL)))
	browser, cancel := context.WithTimeout(browser, 3*clustertest.WaitTimeout)
	defer cancel()
	answer := requireResult(chromedp.RunResponse(browser, chromedp.SetUploadFiles(chromedp.CSS(`[name="file"]`), []string{path}), chromedp.Click(chromedp.CSS("button"))))(s)
	if !strings.HasPrefix(answer.URL, server.URL+"/done?bucket=browser") {
		s.T.Fatalf("the form leads to %s, with status %d", answer.URL, answer.Status)
	}
	s.expectEqual("the form's object", s.readObject("inbox/é 1.html", nil), document)

	putURL := requireResult(s3.NewPresignClient(s.s3).PresignPutObject(ctx, &s3.PutObjectInput{Bucket: s.bucket, Key: new("script")}))(s).URL
	apiURL := s.Manifest().Gateways[1] + "/v1/buckets/browser/objects/script"
	sendRequests := func() []string {
		return []string{
			s.fetchInPage(browser, putURL, `{method: "PUT", body: "text", headers: {"Content-Type": "image/png"}}`),
			s.fetchInPage(browser, s.presignGet("script"), `{headers: {Range: "bytes=-2"}}`),
			s.fetchInPage(browser, apiURL, fmt.Sprintf(`{headers: {Authorization: "Bearer %s"}}`, s.Manifest().Token)),
		}
	}
	s.expectEqual("the requests without a rule", sendRequests(), "[TypeError TypeError TypeError]")
	s.expectEqual("the refused upload", s.readObject("script", nil), "NoSuchKey")
	s.setBucket("--cors-origin", strings.ToUpper(server.URL)+"/")
	s.expectEqual("the requests with a rule", sendRequests(), "[200,true, 206,true,xt 200,true,text]")

	s.Require(chromedp.Do(browser, chromedp.Navigate(s.presignGet("inbox/é 1.html"))))
	s.expectEqual("the title of the uploaded page", requireResult(chromedp.Run(browser, chromedp.Title()))(s), "stored")
}
