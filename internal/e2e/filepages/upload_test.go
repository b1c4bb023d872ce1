//go:build unix

package filepages

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// writeFiles returns a new directory named "album".
func (p *page) writeFiles(contents map[string]string) string {
	directory := filepath.Join(p.T.TempDir(), "album")
	for name, content := range contents {
		path := filepath.Join(directory, name)
		p.Require(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)))
	}
	return directory
}

func (p *page) chooseFiles(selector string, paths ...string) {
	p.T.Helper()
	p.runActions(chromedp.SetUploadFiles(chromedp.CSS(selector), paths))
}

func (p *page) dropDirectory(directory string) {
	p.T.Helper()
	for _, eventType := range []input.DispatchDragEventType{"dragEnter", "dragOver", "drop"} {
		data := &input.DragData{Items: []*input.DragDataItem{}, Files: []string{directory}, DragOperationsMask: 1}
		_, err := chromedp.Call(p.browser, input.DispatchDragEvent, input.DispatchDragEventParams{Type: eventType, X: 700, Y: 120, Data: data})
		p.Require(err)
	}
}

func testUpload(p *page) {
	// The sizes are around the boundaries of SHA-256's padding and of the chunks in which the page reads a file.
	contents := map[string]string{"inner/stuck é#?%.txt": "stuck", "caf\u00e9": "accent"}
	for _, size := range []int{55, 56, 64, 119, 2<<20 + 70} {
		contents[fmt.Sprint("size-", size)] = string(clustertest.MakeContent(size))
	}
	contents["empty"] = ""
	p.putObject("album/cafe\u0301", "text/plain", "accent")
	var isCutOff atomic.Bool
	var sentCount atomic.Int64
	target, err := url.Parse(p.Manifest().Gateways[0])
	p.Require(err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && isCutOff.Load() && strings.Contains(request.URL.Path, "stuck") {
			panic(http.ErrAbortHandler)
		} else if request.Method == http.MethodPut && !strings.Contains(request.URL.Path, "stuck") {
			sentCount.Add(1)
		}
		forwarder.ServeHTTP(writer, request)
	}))
	p.T.Cleanup(proxy.Close)
	directory := p.writeFiles(contents)

	isCutOff.Store(true)
	p.signIn(proxy.URL, p.Manifest().Token, "upload/")
	p.waitForRows("album/")
	p.chooseFiles("#directory-input", directory)
	p.waitForText(".job", "6 uploaded")
	p.waitForText(".job", "1 already stored")
	p.waitForText(".job [role=status]", "Trying again")
	p.waitForScript(`document.querySelector(".job progress").value > 0.9`)
	p.checkLayout("upload")
	p.pressControl("Stop")
	p.finishJob("Stopped before the end")

	// A new visit sends only what is left, and outlasts the outage.
	p.signIn(proxy.URL, p.Manifest().Token, "upload/")
	p.waitForRows("album/")
	sentCount.Store(0)
	p.chooseFiles("#directory-input", directory)
	p.waitForText(".job", "7 already stored")
	p.waitForText(".job [role=status]", "Trying again")
	isCutOff.Store(false)
	if p.finishJob("Finished: 7 already stored, 1 uploaded"); sentCount.Load() != 0 {
		p.T.Errorf("the page has sent %d stored files again", sentCount.Load())
	}
	p.expectObject("album/caf\u00e9", "")
	for name, content := range contents {
		if name != "caf\u00e9" && content != "" {
			p.expectObject("album/"+name, content)
		}
	}
	if response := p.RequireStatus(http.StatusOK, http.MethodHead, p.getObjectPath("album/inner/stuck é#?%.txt"), nil); response.Header.Get("Content-Type") != "text/plain; charset=utf-8" || response.Header["X-Holdfast-Mtime"] == nil {
		p.T.Errorf("the upload has the headers %v", response.Header)
	}

	// Other content of the same size replaces nothing until the user asks for that.
	changed := strings.Repeat("a", 64)
	p.chooseFiles("#directory-input", p.writeFiles(map[string]string{"size-64": changed}))
	p.waitForText(".job [role=status]", "Finished: 1 failed")
	p.expectObject("album/size-64", contents["size-64"])
	p.pressControl("Replace 1 existing file")
	p.waitForText(".job [role=status]", "Finished: 1 uploaded")
	p.expectObject("album/size-64", changed)
	p.expectNoScriptError()
}

func testUploadReplacements(p *page) {
	p.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "retention", "--bucket", p.bucket, "0s")
	p.putObject("old", "text/plain", "stored")
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, p.bucket+"/")
	p.waitForRows("old")
	p.waitForScript(`(import("/files/buckets.js").then(async (module) => { window.retention = await module.describeRetention("replacing"); }), window.retention === "")`)
	first, second := p.writeFiles(map[string]string{"photo": "first", "old": "new"}), p.writeFiles(map[string]string{"photo": "second"})
	p.chooseFiles("#file-input", first+"/photo", second+"/photo", first+"/old")
	p.waitForText(".job [role=status]", "Finished: 1 uploaded, 2 failed")
	p.waitForText(".job ul", "photo: Another file of this upload has the same name")
	p.pressControl("Replace 1 existing file")
	p.waitForText("dialog", "This is final")
	p.expectObject("old", "stored")
	p.pressControl("Replace")
	p.waitForText(".job [role=status]", "Finished: 1 uploaded.")
	p.expectObject("old", "new")
	p.expectObject("photo", "first")
	p.expectNoScriptError()
}

// A Mac writes decomposed names, and a memory card has raw photos and AppleDouble files.
func testUploadOfCameraFiles(p *page) {
	const composed, decomposed = "Z\u00fcrich", "Zu\u0308rich"
	p.putObject("album/"+composed+"/"+decomposed+"/first", "text/plain", "first")
	types := map[string]string{"a.CR2": "image/x-canon-cr2", "._a.JPG": "application/applefile", "b.JPG": "image/png"}
	contents, inner := map[string]string{}, decomposed+"/"+composed+"/"
	contents[inner+"a.CR2"], contents[inner+"._a.JPG"], contents[inner+"b.JPG"] = "II*\x00", "\x00\x05\x16\x07", "\x89PNG\r\n\x1a\n"
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, "camera/")
	p.waitForRows("album/")
	p.chooseFiles("#directory-input", p.writeFiles(contents))
	p.waitForText(".job", "leaves out empty folders")
	p.finishJob("Finished: 3 uploaded")
	for name, expected := range types {
		path := p.getObjectPath("album/" + composed + "/" + decomposed + "/" + name)
		if actual := p.RequireStatus(http.StatusOK, http.MethodHead, path, nil).Header.Get("Content-Type"); actual != expected {
			p.T.Errorf("%s has the type %q; expected %q", name, actual, expected)
		}
	}
	p.pressControl("album/")
	p.waitForRows(composed + "/")
	p.pressControl("New folder")
	p.focusControl("Name")
	p.evaluateScript(fmt.Sprintf("document.activeElement.value = %q", decomposed))
	p.pressControl("Create")
	p.waitForRows(decomposed + "/")
	p.RequireStatus(http.StatusNotFound, http.MethodHead, p.getObjectPath("album/"+decomposed+"/"), nil)
	p.RequireStatus(http.StatusBadRequest, http.MethodPut, p.getObjectPath("typed")+"?detect_type=true", []byte("text"), "Content-Type", "text/plain")
	p.expectNoScriptError()
}

func testDroppedVideoPlays(p *page) {
	program, err := exec.LookPath("ffmpeg")
	if err != nil {
		testutil.ReportMissingPrerequisite(p.T, err)
	}
	directory := p.writeFiles(map[string]string{"inner/notes": "notes"})
	p.Require(os.Mkdir(filepath.Join(directory, "unused"), 0o700))
	ctx, cancel := context.WithTimeout(p.T.Context(), clustertest.WaitTimeout)
	defer cancel()
	p.Require(exec.CommandContext(ctx, program, "-nostdin", "-f", "lavfi", "-i", "testsrc=duration=3:rate=5:size=160x120", filepath.Join(directory, "film.webm")).Run())
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, "video/")
	p.waitForText("#listing-status", "This folder is empty")
	p.dropDirectory(directory)
	p.waitForText(".job [role=status]", "2 uploaded")
	p.waitForText(".job [role=status]", "1 kept as an empty folder")
	p.finishJob("Finished")
	p.RequireStatus(http.StatusOK, http.MethodHead, p.getObjectPath("album/unused/"), nil)
	p.expectObject("album/inner/notes", "notes")
	p.pressControl("album/")
	p.pressControl("film.webm")
	p.waitForScript(`document.querySelector("video")?.duration > 2`)
	p.evaluateScript(`Object.assign(document.querySelector("video"), { muted: true, currentTime: 2 }).play()`)
	p.waitForScript(`document.querySelector("video").ended`)
	p.expectNoScriptError()
}

// The page cannot read the file beyond its first chunks.
func testBarAdvancesDuringHashing(p *page) {
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, p.bucket+"/")
	p.waitForRows()
	p.evaluateScript(`import("/files/upload.js").then(({ startUpload }) => {
		const file = { size: 8 << 20, slice: (start, end) => (start < 4 << 20 ? new Blob([new Uint8Array(end - start)]) : { arrayBuffer: () => new Promise(() => {}) }) };
		startUpload({ max_file_bytes: file.size }, "hashing/", [{ path: "hashing/video", file }]);
	})`)
	p.waitForScript(`document.querySelector(".job progress")?.value === 0.25`)
}

func testDropReportsUnreadableNames(p *page) {
	if runtime.GOOS != "linux" {
		p.T.Skip("the filesystem may refuse names that are not UTF-8")
	}
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, p.bucket+"/")
	p.waitForRows()
	p.dropDirectory(p.writeFiles(map[string]string{"a": "first", "inner/caf\xe9": "file", "M\xfcnchen/b": "directory", "z": "last"}))
	p.waitForText(".job [role=status]", "Finished: 2 uploaded, 2 failed.")
	p.waitForText(".job ul", "album/inner/\ufffd: The browser cannot read the name")
	p.waitForText(".job ul", "album/\ufffd: The browser cannot read the name")
	p.expectObject("album/a", "first")
	p.expectObject("album/z", "last")
	p.expectNoScriptError()
}

func testChosenNamesKeepBackslashes(p *page) {
	contents := map[string]string{`notes\`: "notes", `inner/b\c`: "backslash", "inner/b/c": "slash"}
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, p.bucket+"/")
	p.waitForRows()
	p.chooseFiles("#directory-input", p.writeFiles(contents))
	p.waitForText(".job [role=status]", "Finished: 3 uploaded.")
	for name, content := range contents {
		p.expectObject("album/"+name, content)
	}
	p.expectNoScriptError()
}

func testVanishedFileIsNotStoredAsEmpty(p *page) {
	directory := p.writeFiles(map[string]string{"empty": "", "photo": "photo"})
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, p.bucket+"/")
	p.waitForRows()
	// The file is removed after the browser has listed it, and before the page gets it.
	p.evaluateScript(`addEventListener("change", (event) => { event.stopPropagation(); window.isListed = true; }, { capture: true, once: true })`)
	p.chooseFiles("#directory-input", directory)
	p.waitForScript("window.isListed")
	p.Require(os.Remove(filepath.Join(directory, "photo")))
	p.evaluateScript(`document.getElementById("directory-input").dispatchEvent(new Event("change"))`)
	p.waitForText(".job [role=status]", "Finished")
	p.expectObject("album/photo", "")
	p.RequireStatus(http.StatusOK, http.MethodHead, p.getObjectPath("album/empty"), nil)
	p.finishJob("Finished: 1 uploaded, 1 failed.")
	p.expectNoScriptError()
}

// sharedUplink answers uploads with 408, as a gateway does on a connection that is fast enough for only one.
type sharedUplink struct {
	forwarder http.Handler
	// runningCount is the number of uploads without an answer, and startCount that of all uploads.
	runningCount, startCount atomic.Int64
}

func (u *sharedUplink) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPut {
		u.forwarder.ServeHTTP(writer, request)
		return
	}
	index, isShared := u.startCount.Add(1), u.runningCount.Add(1) > 1
	body, err := io.ReadAll(request.Body)
	// An upload lasts until the page has had time to start or repeat another one.
	time.Sleep(time.Second)
	isShared = isShared || u.startCount.Load() != index
	if u.runningCount.Add(-1); isShared || err != nil {
		writer.WriteHeader(http.StatusRequestTimeout)
		return
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	u.forwarder.ServeHTTP(writer, request)
}

func testUploadsTakeTurnsOnSlowUplink(p *page) {
	const fileCount = 4
	target, err := url.Parse(p.Manifest().Gateways[0])
	p.Require(err)
	uplink := &sharedUplink{forwarder: httputil.NewSingleHostReverseProxy(target)}
	proxy := httptest.NewServer(uplink)
	p.T.Cleanup(proxy.Close)
	contents := map[string]string{}
	for index := range fileCount {
		contents[fmt.Sprint(index)] = fmt.Sprint("slow photo ", index)
	}
	p.signIn(proxy.URL, p.Manifest().Token, p.bucket+"/")
	p.waitForRows()
	// The test counts the page's attempts, because Chromium itself repeats a request after a 408 on a reused connection.
	p.evaluateScript(`(() => {
		const { send } = XMLHttpRequest.prototype;
		window.slowCount = 0;
		XMLHttpRequest.prototype.send = function (body) {
			this.addEventListener("load", () => { slowCount += this.status === 408; });
			send.call(this, body);
		};
	})()`)
	p.chooseFiles("#directory-input", p.writeFiles(contents))
	p.waitForText(".job [role=status]", "Finished: 4 uploaded.")
	if p.evaluateScript(fmt.Sprint("slowCount <= ", fileCount)) != "true" {
		p.T.Errorf("%s attempts got 408; expected at most the first of each of %d files", p.evaluateScript("slowCount"), fileCount)
	}
	for name, content := range contents {
		p.expectObject("album/"+name, content)
	}
	p.expectNoScriptError()
}

func testUploadLimitRisesAndStopEndsWait(p *page) {
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, p.bucket+"/")
	p.waitForRows()
	const expected = "abort,stopped,endless,concurrent"
	if actual := p.evaluateScript(`import("/files/uploadlimit.js").then(async ({ sendWithinUploadLimit }) => {
		const events = [], controller = new AbortController(), record = (name) => async () => events.push(name);
		await sendWithinUploadLimit(() => Promise.reject({ status: 408 }), 1).catch(() => {});
		let finishLarge;
		sendWithinUploadLimit(() => new Promise((resolve) => { finishLarge = resolve; }), 2 ** 40);
		const stopped = sendWithinUploadLimit(record("stopped"), 0, controller.signal);
		events.push("abort");
		controller.abort();
		await stopped;
		sendWithinUploadLimit(() => new Promise(record("endless")), 1);
		const waiting = sendWithinUploadLimit(record("concurrent"), 1);
		finishLarge();
		await Promise.race([waiting, new Promise((resolve) => setTimeout(resolve))]);
		return events;
	})`); actual != expected {
		p.T.Errorf("the events are %s; expected %s", actual, expected)
	}
}

// The Vietnamese keyboard of Windows writes neither NFC nor NFD.
func testSeparateToneMarksAreReused(p *page) {
	const stored, composed = "Vi\u00ea\u0323t", "Vi\u1ec7t"
	p.putObject("album/"+stored+"/first", "text/plain", "first")
	directory := p.writeFiles(map[string]string{composed + "/page": "page"})
	p.RequireCommand(cliutil.ExitSuccess, "put", filepath.Join(directory, composed, "page"), p.bucket+"/album/"+composed+"/command")
	p.expectObject("album/"+stored+"/command", "page")
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, p.bucket+"/")
	p.waitForRows("album/")
	p.chooseFiles("#directory-input", directory)
	p.finishJob("Finished: 1 uploaded")
	p.expectObject("album/"+stored+"/page", "page")
	p.expectNoScriptError()
}
