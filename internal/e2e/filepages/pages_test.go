//go:build unix

package filepages

import (
	"archive/zip"
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

const renameLabel = "New name, with its bucket and folders"

func (p *page) makePhoto(width int) string {
	photo, encoded := image.NewRGBA(image.Rect(0, 0, width, 400)), &bytes.Buffer{}
	for index := range width * 400 {
		photo.Set(index%width, index/width, color.RGBA{uint8(index % width / 4), uint8(index / width / 2), 160, 255})
	}
	p.Require(png.Encode(encoded, photo))
	return encoded.String()
}

// downloadFile presses a control, and returns the content of the file that the browser saves.
func (p *page) downloadFile(label, fileName string) []byte {
	p.T.Helper()
	return p.saveDownload(fileName, func() { p.pressControl(label) })
}

func (p *page) saveDownload(fileName string, startDownload func()) (content []byte) {
	p.T.Helper()
	outputDirectory := p.T.TempDir()
	_, err := chromedp.Call(p.browser, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: outputDirectory})
	p.Require(err)
	startDownload()
	// Chromium creates an empty file of that name, and then replaces it by the complete download.
	p.WaitUntil(func() (err error) {
		if content, err = os.ReadFile(filepath.Join(outputDirectory, fileName)); err == nil && len(content) == 0 {
			err = fmt.Errorf("%s is empty", fileName)
		}
		return err
	})
	return content
}

func (p *page) downloadArchive(fileName string) map[string]string {
	p.T.Helper()
	content, files := p.downloadFile("Download ZIP", fileName), map[string]string{}
	reader, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	p.Require(err)
	for _, file := range reader.File {
		var content []byte
		if !file.Mode().IsDir() {
			content, err = fs.ReadFile(reader, file.Name)
			p.Require(err)
		}
		files[file.Name] = string(content)
	}
	return files
}

func testKeyboardOnPhone(p *page) {
	const longName = "A very long name of a letter from the harbour_board_to_the_council_of_1998.txt"
	first, second := p.makePhoto(600), p.makePhoto(800)
	p.putObject("1998/beach.png", "image/png", first)
	p.putObject("1998/beach.png", "image/png", second)
	p.putObject("1998/"+longName, "text/plain", "Dear council")
	p.signIn(p.Manifest().Gateways[0], "wrong", "")
	p.runActions(chromedp.EmulateViewport(phoneWidth, phoneHeight, chromedp.EmulateMobile))
	p.waitForText("#login-error", "nvalid")
	p.submitText("Access token", p.Manifest().Token)
	p.pressControl("keyboard/")
	p.pressControl("1998/")
	p.waitForRows(longName, "beach.png")

	p.pressControl("beach.png")
	p.waitForScript(`document.querySelector(".viewer img")?.naturalWidth === 800`)
	p.waitForText(".versions", "Replaced")
	p.checkLayout("phone-preview")
	p.runActions(chromedp.KeyEvent(kb.ArrowRight))
	p.waitForText(".viewer", "Dear council")
	p.checkLayout("phone-text")
	p.pressControl("Previous")
	p.pressControl("Restore")
	p.waitForScript(`document.querySelector(".viewer img")?.naturalWidth === 600`)
	if string(p.downloadFile("Download", "beach.png")) != first {
		p.T.Error("the download is not the restored version")
	}
	p.pressControl("Make a link")
	p.pressControl("Make link")
	p.waitForScript(`document.activeElement.id === "link"`)
	p.checkLayout("phone-link")
	if link := p.evaluateScript("document.activeElement.value"); string(p.fetchURL(link).Body) != first {
		p.T.Errorf("the link %s does not give the photo", link)
	}
	p.pressControl("Close")
	p.waitForScript(`document.querySelectorAll("dialog").length === 1`)
	p.runActions(chromedp.KeyEvent(kb.Escape))
	p.waitForScript(`!document.querySelector("dialog")`)

	p.pressControl("Select beach.png")
	p.checkLayout("phone-listing")
	p.pressControl("Move or rename")
	p.submitText(renameLabel, "keyboard/1998/"+longName)
	p.waitForText(".job ul", "exists with different content")
	p.checkLayout("phone-failure")
	p.finishJob("Finished: 1 failed")
	p.pressControl("Select beach.png")
	p.pressControl("Move or rename")
	p.submitText(renameLabel, "keyboard/1998/summer/")
	p.finishJob("Finished: 1 moved")
	p.waitForRows("summer/", longName)
	p.pressControl("New folder")
	p.submitText("Name", "empty")
	p.waitForText("#listing-status", "This folder is empty")

	p.pressControl("keyboard")
	p.waitForRows("1998/")
	p.pressControl("Select 1998/")
	p.pressControl("Move or rename")
	p.submitText(renameLabel, "keyboard/1998/inner")
	p.waitForText("dialog [role=alert]", "inside it")
	p.submitText(renameLabel, "keyboard/1999")
	p.finishJob("Finished: 2 moved")
	p.waitForRows("1999/")
	p.pressControl("Select all shown")
	p.pressControl("Delete")
	p.waitForText("dialog", "restore the files for 30 days")
	p.pressControl("Delete")
	p.finishJob("Finished: 2 deleted")
	p.expectObject("1999/summer/beach.png", "")
	p.pressControl("Show deleted")
	p.waitForRows("1999/")
	p.pressControl("Select 1999/")
	p.pressControl("Restore")
	p.waitForText("dialog", "also one that was deleted earlier")
	p.pressControl("Restore all")
	p.finishJob("Finished: 2 restored")
	p.pressControl("Hide deleted")
	p.waitForText("#toggle-deleted", "Show deleted")
	p.pressControl("1999/")
	p.waitForRows("empty/", "summer/", longName)
	expected := map[string]string{"1999/empty/": "", "1999/summer/beach.png": first, "1999/" + longName: "Dear council"}
	if files := p.downloadArchive("1999.zip"); fmt.Sprint(files) != fmt.Sprint(expected) {
		p.T.Errorf("the archive has %.40q", files)
	}
	p.expectNoScriptError()
	p.pressControl("Sign out")
	p.waitForScript(`document.activeElement.id === "token" && sessionStorage.length === 0 && !document.cookie`)
}

func testHostileNamesAndContent(p *page) {
	const script, markupName = `<script>document.title = sessionStorage.getItem("holdfast-files-token")</script>`, `<img src=x onerror=alert(1)>"&#%?.html`
	p.putObject(markupName, "text/html", "<title>stored</title>"+script)
	p.putObject("drawing.svg", "image/svg+xml", `<svg xmlns="http://www.w3.org/2000/svg" width="9" height="9"><title>stored</title>`+script+"</svg>")
	p.putObject("photo\u202egpj.exe", "<b>constructor</b>", "program")
	p.putObject("../../outside", "text/plain", "outside")
	p.putObject("..", "text/plain", "dots")
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, "hostile/")
	p.waitForRows("../", "..", markupName, "drawing.svg", `photo\u202egpj.exe`)
	p.pressControl(markupName)
	p.waitForText(".viewer pre", script)
	p.pressControl("Next")
	p.waitForScript(`document.querySelector(".viewer img")?.naturalWidth === 9`)
	ticketURL := p.evaluateScript(`document.querySelector(".viewer img").src`)
	p.pressControl("Next")
	p.waitForText("dialog", "<b>constructor</b>")
	p.waitForScript(`!document.querySelector("main img, dialog b, dialog script") && document.title.startsWith("hostile")`)
	p.pressControl("Close")

	files := p.downloadArchive("hostile.zip")
	if len(files) != 5 || files["hostile/_"] != "dots" || files["hostile/_ (2)/_/outside"] != "outside" {
		p.T.Errorf("the archive has %.40q", files)
	}
	// No browser can put that key into a URL.
	p.pressControl("Select ..")
	p.pressControl("Delete")
	p.waitForText("dialog", "Delete ..?")
	p.pressControl("Delete")
	p.finishJob("Finished: 1 deleted")
	p.RequireStatus(http.StatusNotFound, http.MethodGet, "/v1/buckets/hostile/metadata/%2E%2E", nil)
	p.expectNoScriptError()

	htmlURL := p.Manifest().Gateways[0] + p.requestTicket(p.Manifest().Token, markupName)
	// The browser has the drawing in its cache, and revalidates it.
	for _, url := range []string{ticketURL, htmlURL} {
		if p.runActions(chromedp.Navigate(url)); p.evaluateScript(`document.title + " " + origin`) != "stored null" {
			p.T.Errorf("%s has the title and origin %s", url, p.evaluateScript(`document.title + " " + origin`))
		}
	}
}

func (p *page) expectControls(expected ...string) {
	p.T.Helper()
	p.waitForScript(fmt.Sprintf(`[...document.querySelectorAll("main > .toolbar button, #select-all")].filter((element) => element.checkVisibility()).map(%s).join() === %q`,
		labelFunction, strings.Join(expected, ",")))
}

func testLimitedCredentials(p *page) {
	gateway := p.Manifest().Gateways[0]
	p.putObject("ada/letter", "text/plain", "letter")
	p.putObject("other/letter", "text/plain", "secret")

	p.signIn(gateway, p.createCredential("--read-only", "--prefix", "limits/ada").Token, "")
	p.pressControl("limits/ada/")
	p.waitForRows("letter")
	p.expectControls("Search", "Download ZIP", "Show deleted")
	p.pressControl("letter")
	p.waitForText(".viewer", "letter")
	p.evaluateScript(`location.hash = "path=limits/other"`)
	p.waitForText("#listing-status", "is limited to names under")

	donor := p.createCredential("--write-only", "--prefix", "limits/ada")
	p.signIn(gateway, donor.Token, "limits/other/")
	p.waitForText("#listing-status", "cannot list")
	p.expectControls("Upload files", "Upload folder", "New folder")
	directory := p.writeFiles(map[string]string{"gift": "gift", "letter": "forgery"})
	p.chooseFiles("#file-input", directory+"/gift", directory+"/letter")
	p.waitForText(".job [role=status]", "Finished: 1 uploaded, 1 failed")
	p.waitForScript(`document.querySelectorAll(".job button").length === 1`)
	p.expectObject("ada/gift", "gift")
	p.expectObject("ada/letter", "letter")
	p.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", donor.AccessKey)
	p.chooseFiles("#file-input", directory+"/gift")
	p.waitForScript(`document.activeElement.id === "token" && sessionStorage.length === 0`)

	p.signIn(gateway, p.createCredential("--role", "backup").Token, "")
	p.waitForText("#login-error", "cannot use buckets")
}

func testPagingAndSearch(p *page) {
	p.putObject("albums/Ōtaki/Zoe\u0308 at the beach.JPG", "image/png", p.makePhoto(900))
	var names []string
	for index := range 205 {
		names = append(names, fmt.Sprintf("scan %03d.png", index))
	}
	directory := map[string]string{}
	for _, name := range names {
		directory[name] = "content"
	}
	p.RequireCommand(cliutil.ExitSuccess, "put", p.writeFiles(directory), "paging/")
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, "paging")
	p.waitForRows(slices.Concat([]string{"albums/"}, names[:199])...)
	p.checkLayout("listing")
	p.runActions(chromedp.Click(chromedp.CSS("#more")))
	p.waitForRows(slices.Concat([]string{"albums/"}, names)...)
	p.runActions(chromedp.SendKeys(chromedp.CSS("#search"), "beach zoë otaki"+kb.Enter))
	p.waitForText("#listing-status", "1 match.")
	p.expectNoScriptError()
	p.runActions(chromedp.Reload())
	p.waitForRows("albums/Ōtaki/Zoe\u0308 at the beach.JPG")
	p.runActions(chromedp.Click(chromedp.CSS("#rows .name")))
	p.waitForScript(`document.querySelector(".viewer img")?.naturalWidth === 900`)
	p.checkLayout("preview")
	p.RequireStatus(http.StatusOK, http.MethodGet, "/files", nil)
}
