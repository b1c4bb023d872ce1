//go:build unix

package filepages

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

var screenshotDirectory = flag.String("screenshot-directory", "", "where to save pictures of the pages")

const phoneWidth, phoneHeight = 360, 740

func TestMain(m *testing.M) { clustertest.Main(m) }

// page is a test's own bucket in the shared cluster, and its browser once open was called.
type page struct {
	*clustertest.Cluster
	bucket  string
	browser context.Context
}

// TestFileBrowser runs every test of the package on one cluster.
func TestFileBrowser(t *testing.T) {
	shared := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(4), 3
	})
	for name, run := range map[string]func(*page){
		"keyboard": testKeyboardOnPhone, "upload": testUpload, "hostile": testHostileNamesAndContent, "limits": testLimitedCredentials,
		"camera": testUploadOfCameraFiles, "paging": testPagingAndSearch, "video": testDroppedVideoPlays, "tickets": testTickets, "zip": testArchive, "zip64": testLargeArchive,
		"slow-moves": testMovesShrinkUntilVersionsArriveInTime, "publishing": testMoveAsksBeforePublishing, "targets": testMoveTargets, "outcomes": testUnknownOutcomes,
		"stale": testStalePage, "replacing": testUploadReplacements, "downloads": testDownloadsKeepBytesOrFail, "direction": testDirectionCharacters,
		"renamed": testVersionsUnderFormerNames, "hashing": testBarAdvancesDuringHashing, "unreadable": testDropReportsUnreadableNames,
		"backslashes": testChosenNamesKeepBackslashes, "uplink": testUploadsTakeTurnsOnSlowUplink, "upload-limit": testUploadLimitRisesAndStopEndsWait,
		"tone-marks": testSeparateToneMarksAreReused, "vanished": testVanishedFileIsNotStoredAsEmpty,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := *shared
			cluster.T = t
			cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/"+name, nil)
			run(&page{Cluster: &cluster, bucket: name})
		})
	}
}

func (p *page) getObjectPath(key string) string {
	return "/v1/buckets/" + p.bucket + "/objects/" + url.PathEscape(key)
}

func (p *page) putObject(key, contentType, content string) {
	p.T.Helper()
	p.RequireStatus(http.StatusOK, http.MethodPut, p.getObjectPath(key), []byte(content), "Content-Type", contentType)
}

// expectObject takes "" for an absent key.
func (p *page) expectObject(key, expected string) {
	p.T.Helper()
	response := p.WaitForAnswer(0, http.MethodGet, p.getObjectPath(key), nil)
	if expected == "" && response.StatusCode != http.StatusNotFound || expected != "" && string(response.Body) != expected {
		p.T.Errorf("key %q has status %d and the content %.100q; expected %.100q", key, response.StatusCode, response.Body, expected)
	}
}

type credential struct {
	Token     string `json:"token"`
	AccessKey string `json:"access_key"`
}

// createCredential returns once the gateway knows it.
func (p *page) createCredential(flags ...string) (created credential) {
	p.T.Helper()
	p.RequireOperatorCommand(cliutil.ExitSuccess, &created, append([]string{"credentials", "create", p.bucket}, flags...)...)
	p.WaitUntil(func() error {
		if p.WaitForAnswer(0, http.MethodGet, "/v1/limits", nil, "Authorization", "Bearer "+created.Token).StatusCode == http.StatusUnauthorized {
			return errors.New("the gateway does not know the new credential")
		}
		return nil
	})
	return created
}

func (p *page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.T.Helper()
	p.Require(chromedp.Do(p.browser, actions...))
}

func (p *page) evaluateScript(expression string) string {
	p.T.Helper()
	result, err := chromedp.Run(p.browser, chromedp.Evaluate[string]("(async () => String(await ("+expression+")))()", chromedp.EvalAwaitPromise))
	p.Require(err)
	return result
}

// signIn starts the browser if needed, and opens a directory at gateway. The test fails if the page throws an exception or
// breaks its content security policy.
func (p *page) signIn(gateway, token, directory string) {
	p.T.Helper()
	if p.browser == nil {
		browser, cancel := context.WithTimeout(clustertest.StartBrowser(p.T), 5*clustertest.WaitTimeout)
		p.T.Cleanup(cancel)
		p.browser = browser
	} else {
		p.expectNoScriptError()
		p.evaluateScript("sessionStorage.clear()")
	}
	p.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(gateway+"/files/#"+url.Values{"path": {directory}}.Encode()))
	p.evaluateScript(`(window.problems = [], ["error", "unhandledrejection", "securitypolicyviolation"].forEach((name) =>
		addEventListener(name, (event) => problems.push(event.message ?? event.reason ?? event.violatedDirective))))`)
	p.waitForScript(`document.activeElement.id === "token"`)
	p.runActions(chromedp.KeyEvent(token + kb.Enter))
}

func (p *page) expectNoScriptError() {
	p.T.Helper()
	if problems := p.evaluateScript("problems"); problems != "" {
		p.T.Errorf("the page has the errors %s", problems)
	}
}

func (p *page) waitForScript(expression string) {
	p.T.Helper()
	p.WaitUntil(func() error {
		text, err := chromedp.Run(p.browser, chromedp.Evaluate[string]("("+expression+") ? '' : 'page: ' + document.body.innerText"))
		if text != "" {
			err = fmt.Errorf("%s is false; %.3000s", expression, text)
		}
		return err
	})
}

func (p *page) waitForText(selector, text string) {
	p.T.Helper()
	p.waitForScript(fmt.Sprintf("document.querySelector(%q)?.innerText.includes(%q)", selector, text))
}

// waitForRows waits until the listing is loaded, and has exactly these names.
func (p *page) waitForRows(names ...string) {
	p.T.Helper()
	p.waitForScript(fmt.Sprintf(`!/^$|…/.test(document.getElementById("listing-status").textContent) && [...document.querySelectorAll("#rows .name")].map((link) => link.textContent).join("|") === %q`,
		strings.Join(names, "|")))
}

const labelFunction = `((element) => element.ariaLabel ?? (element.matches("a, button") ? element.textContent : element.labels?.[0]?.firstChild.textContent))`

// focusControl presses Tab until the control with a label has the focus.
func (p *page) focusControl(label string) {
	p.T.Helper()
	p.waitForScript(fmt.Sprintf(`[...document.querySelectorAll("a, button, input")].some((element) => element.checkVisibility() && %s(element) === %q)`, labelFunction, label))
	for range 80 {
		if p.evaluateScript(labelFunction+"(document.activeElement)") == label {
			return
		}
		p.runActions(chromedp.KeyEvent(kb.Tab))
	}
	p.T.Fatalf("Tab does not reach %q", label)
}

// pressControl activates a control with the keyboard.
func (p *page) pressControl(label string) {
	p.T.Helper()
	key := kb.Enter
	if p.focusControl(label); strings.HasPrefix(label, "Select ") {
		key = " "
	}
	p.runActions(chromedp.KeyEvent(key))
}

// submitText replaces the text of a field, and submits its form.
func (p *page) submitText(label, text string) {
	p.T.Helper()
	p.focusControl(label)
	p.evaluateScript("document.activeElement.select()")
	p.runActions(chromedp.KeyEvent(text + kb.Enter))
}

// finishJob waits for the result of the latest job, and dismisses that.
func (p *page) finishJob(result string) {
	p.T.Helper()
	p.waitForText(".job [role=status]", result)
	p.pressControl("Dismiss")
}

// checkLayout requires that nothing scrolls sideways.
func (p *page) checkLayout(name string) {
	p.T.Helper()
	p.waitForScript(fmt.Sprintf(`[document.documentElement, ...document.querySelectorAll("dialog")].every((element) => element.scrollWidth <= element.clientWidth) && [%d, 1400].includes(innerWidth)`, phoneWidth))
	if *screenshotDirectory != "" {
		picture, err := chromedp.Run(p.browser, chromedp.CaptureScreenshot())
		p.Require(errors.Join(err, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), picture, 0o600)))
	}
}
