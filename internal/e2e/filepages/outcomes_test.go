//go:build unix

package filepages

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/chromedp/chromedp"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func (p *page) deleteRow(name string) {
	p.T.Helper()
	p.pressControl("Select " + name)
	p.pressControl("Delete")
	p.waitForText("dialog", "Delete "+name+"?")
	p.pressControl("Delete")
}

func (p *page) createLink(key string) string {
	p.T.Helper()
	link, err := p.API.CreateLink(p.T.Context(), client.Name{Bucket: p.bucket, Key: key}, client.LinkOptions{})
	p.Require(err)
	return link.URL
}

func testUnknownOutcomes(p *page) {
	for _, key := range []string{"album/a", "album/b", "letter"} {
		p.putObject(key, "text/plain", key)
	}
	first := p.createCredential()
	p.signIn(p.Manifest().Gateways[0], first.Token, p.bucket+"/")
	// Stop is pressed just before the page sees the answer to the request that deletes.
	p.evaluateScript(`(() => {
		const { send } = XMLHttpRequest.prototype;
		XMLHttpRequest.prototype.send = function (body) {
			if (body?.includes("none, ")) this.addEventListener("readystatechange", () => this.readyState === 2 && document.querySelector(".job button").click());
			send.call(this, body);
		};
	})()`)
	p.deleteRow("album/")
	p.waitForText(".job [role=status]", "Stopped before the end: 2 with an unknown outcome.")
	p.waitForText(".job ul", "album/b: Stopped; the change may still have been made")
	p.waitForRows("letter")
	link := p.evaluateScript(`import("/files/api.js").then((api) => api.callAPI("GET", "/v1/buckets/outcomes/links/letter")).then(({ url }) => url)`)

	// The tab's next user sees nothing of that job.
	p.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", first.AccessKey)
	p.evaluateScript(`dispatchEvent(new Event("fileschanged"))`)
	p.submitText("Access token", p.Manifest().Token)
	p.pressControl("outcomes/")
	p.waitForScript(`!document.querySelector(".job")`)
	p.expectNoScriptError()
	p.runActions(chromedp.Navigate(link))
	p.waitForText("h1", "This link has expired")
}

func testStalePage(p *page) {
	contents := map[string]string{}
	for index := range 201 {
		contents[fmt.Sprintf("%03d", index)] = ""
	}
	p.RequireCommand(cliutil.ExitSuccess, "put", p.writeFiles(contents), "stale/many")
	p.putObject("photo", "text/plain", "first")
	p.putObject("renamed", "text/plain", "renamed")
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, p.bucket+"/")
	p.waitForRows("many/", "photo", "renamed")
	p.RequireCommand(cliutil.ExitSuccess, "mv", "stale/renamed", "stale/other/renamed")
	p.deleteRow("renamed")
	p.waitForText(".job ul", "already been moved or deleted")
	p.finishJob("Finished: 1 failed")

	p.waitForRows("many/", "other/", "photo")
	p.putObject("photo", "text/plain", "second")
	p.pressControl("photo")
	p.waitForText(".viewer", "second")
	p.pressControl("Make a link")
	p.putObject("photo", "text/plain", "third")
	p.pressControl("Make link")
	p.waitForText("dialog + dialog [role=alert]", "was replaced after you opened it")

	p.evaluateScript(`location.hash = "path=stale/absent/"`)
	p.waitForText("#listing-status", "This folder does not exist")
	p.evaluateScript(`location.hash = "path=stale/many/"`)
	p.waitForText("#listing-status", "The first 200 items")
	p.evaluateScript(`document.getElementById("more").click()`)
	p.waitForText("#listing-status", "201 items")
	p.evaluateScript(`document.getElementById("select-all").click()`)
	p.RequireStatus(http.StatusNoContent, http.MethodDelete, p.getObjectPath("many/007"), nil)
	p.putObject("many/000 new", "text/plain", "new")
	// Two jobs end at once.
	p.evaluateScript(`[1, 2].forEach(() => dispatchEvent(new Event("fileschanged")))`)
	p.waitForText("#listing-status", "201 items. 1 selected item is no longer here.")
	p.waitForText("#selection-count", "200 selected")
	p.expectNoScriptError()
}

func testDownloadsKeepBytesOrFail(p *page) {
	var members bytes.Buffer
	for _, text := range []string{"first member", "second member"} {
		writer := gzip.NewWriter(&members)
		_, err := writer.Write([]byte(text))
		p.Require(errors.Join(err, writer.Close()))
	}
	_, err := p.NewS3Client(0).PutObject(p.T.Context(), &s3.PutObjectInput{
		Bucket: &p.bucket, Key: new("crawl.gz"), Body: bytes.NewReader(members.Bytes()), ContentEncoding: new("gzip"),
	})
	p.Require(err)
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, p.bucket+"/")
	p.pressControl("crawl.gz")
	if content := p.downloadFile("Download", "crawl.gz"); !bytes.Equal(content, members.Bytes()) {
		p.T.Errorf("the download has %q; expected the stored bytes", content)
	}

	// The gateway answers as if no holder were online, and the page's delays are short.
	p.evaluateScript(`(() => {
		const { open } = XMLHttpRequest.prototype, setTimer = setTimeout, refusal = { code: "unavailable", message: "no holder is online" };
		window.fetch = async () => Response.json(refusal, { status: 503 });
		window.setTimeout = (action) => setTimer(action);
		XMLHttpRequest.prototype.open = function (method, url) {
			open.call(this, method, url);
			if (url.startsWith("/v1/files/") && !window.isOnline) this.send = () => Object.defineProperties(this, { status: { value: 503 }, response: { value: refusal } }).onloadend();
		};
	})()`)
	p.pressControl("Download")
	p.waitForText("dialog .error", "Cannot download crawl.gz: no holder is online")
	p.pressControl("Close")
	p.pressControl("Download ZIP")
	p.waitForText(".job ul", "crawl.gz: No holder is online")
	p.finishJob("Stopped before the end: 1 failed")

	p.evaluateScript(`(window.isOnline = true, Blob.prototype.arrayBuffer = () => Promise.reject(new DOMException("", "NotReadableError")))`)
	p.pressControl("Download ZIP")
	p.waitForText(".job [role=status]", "too large for this browser's storage")
	p.waitForText("#notice", "downloads.zip was not saved")
	p.expectNoScriptError()

	p.runActions(chromedp.Navigate("about:blank"))
	link := p.createLink("crawl.gz") + "&download_page=true"
	if content := p.saveDownload("crawl.gz", func() { p.evaluateScript(fmt.Sprintf("void setTimeout(() => { location = %q; })", link)) }); !bytes.Equal(content, members.Bytes()) {
		p.T.Errorf("the download page has saved %q; expected the stored bytes", content)
	}
}

func testDirectionCharacters(p *page) {
	const key, escaped = "\u200fphoto.jpg\u061c\u202e.exe", `\u200fphoto.jpg\u061c\u202e.exe`
	p.putObject(key, "text/plain", "program")
	p.putObject("\u05d0.jpg\u05d0.exe", "text/plain", "program")
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, p.bucket+"/")
	p.waitForRows("\u05d0.jpg\u05d0.exe", escaped)
	p.waitForScript(`!document.querySelector("#rows :dir(rtl)")`)
	response := p.startRequest(p.createLink(key)+"&download_page=true", "Accept", "text/html", "Sec-Fetch-Mode", "navigate", "Sec-Fetch-Dest", "document")
	if body := string(p.readResponse(response).Body); !strings.Contains(body, "<h1>"+escaped+"</h1>") {
		p.T.Errorf("the download page is %q; expected the heading %s", body, escaped)
	}
}
