//go:build linux

package volunteers

import (
	"debug/buildinfo"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

const volunteerName = "<b>Zoë"

// startWithRelease starts a cluster in which a fourth peer gets every file, and the program of release v1.0.0 without arguments.
func startWithRelease(t *testing.T) (*desktop, *publisher) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(3), 4
	})
	d, p := newDesktop(c), newPublisher(t, nativePlatform)
	if *usesWine {
		p.platform = "windows-amd64"
	}
	program := p.unpackRelease(p.copyRelease("v1.0.0"), "v1.0.0")
	d.Require(d.runCommand(program))
	d.Require(os.RemoveAll(filepath.Dir(program)))
	d.openPage("Join the archive")
	requireProgramPackage(t, d.getProfilePath(filepath.Base(program)), "cmd/holdfast-peer")
	return d, p
}

// requireProgramPackage requires that the program at path was built from the package expected.
func requireProgramPackage(t *testing.T, path, expected string) {
	t.Helper()
	info, err := buildinfo.ReadFile(path)
	testutil.RequireNoError(t, err)
	if !strings.HasSuffix(info.Path, "/"+expected) {
		t.Fatalf("%s is a build of %s; expected %s", path, info.Path, expected)
	}
}

func (d *desktop) joinArchive(directory string) {
	d.T.Helper()
	invitation := d.CreateInvitation("--max-uses", "1")
	d.takeScreenshot("join")
	d.pressKeys("#invitation", invitation[:40])
	d.pressKeys("#name", volunteerName)
	d.pressKeys("#directory", d.formatPath(directory))
	d.pressKeys("#quota", "2")
	d.pressKeys("#has-cap", " ")
	d.pressKeys("#cap", "800"+kb.Enter)
	d.waitForText("truncated or mistyped")
	d.pressKeys("#invitation", kb.End+invitation[40:])
	d.pressKeys("#join-button", kb.Enter)
	d.waitForText("All is well")
	d.waitForText("of 2 GB")
	d.waitForText("Your cap is 800 GB a month")
}

// requireSoleService reads a file while only the volunteer is online.
func (d *desktop) requireSoleService(file clustertest.File) {
	d.T.Helper()
	others := d.ListNodes(localcluster.RolePeer)
	d.ApplyToNodes(d.KillNode, others...)
	d.WaitUntil(func() error { return d.CheckRead(file) })
	d.ApplyToNodes(d.StartNode, others...)
	d.WaitForHolders(file, "online", 4)
}

func (d *desktop) waitForSentMegabytes(minimum float64) {
	d.T.Helper()
	d.WaitUntil(func() error {
		text, err := d.evaluateScript(`document.getElementById("sent").innerText`)
		if megabytes, _ := strconv.ParseFloat(strings.TrimSuffix(text, " MB"), 64); megabytes < minimum {
			return errors.Join(err, fmt.Errorf("the page shows %q as sent; expected at least %v MB", text, minimum))
		}
		return nil
	})
}

func (d *desktop) leaveArchive(directory string) {
	d.T.Helper()
	d.pressKeys("#leave-panel summary", kb.Enter)
	d.pressKeys("#leave-button", kb.Enter)
	d.waitForText("You have left the archive")
	d.takeScreenshot("left")
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		d.T.Errorf("after the leave, the directory has %v, %v", entries, err)
	}
	if d.runLoginItem() == nil {
		d.T.Error("the login item outlasted the leave")
	}
	d.WaitUntil(func() error {
		if body := d.WaitForAnswer(0, http.MethodGet, "/dashboard/api/overview", nil).Body; !strings.Contains(string(body), `"left":1`) {
			return fmt.Errorf("the dashboard's overview is %s; expected one peer that has left", body)
		}
		return nil
	})
}

func TestNewUserJoinsUpdatesAndLeaves(t *testing.T) {
	d, p := startWithRelease(t)
	directory := filepath.Join(t.TempDir(), "my copies")
	d.joinArchive(directory)
	d.WaitForPeersOnline(4)
	file := d.Upload(clustertest.MakeContent(3_000_000))
	d.WaitForHolders(file, "online", 4)
	d.requireSoleService(file)
	d.waitForSentMegabytes(3)
	d.takeScreenshot("serving")

	p.publishRelease(d.Cluster, cliutil.ExitSuccess, p.copyRelease("v1.1.0"), shortSoakTime)
	waitForRollout(d.Cluster, `"state":"complete"`, `"healthy":1`)
	d.waitForText("This page is not connected")
	d.openPage("Version v1.1.0.")
	programName := "holdfast"
	if *usesWine {
		programName += ".exe"
	}
	requireProgramPackage(t, d.getProfilePath(programName), "cmd/holdfast-peer")
	// The first release fails as a peer, and the second as the page, after it has passed its trial.
	for index, fatalArgument := range []string{"--" + peer.TrialFlag, "serve"} {
		setFatalArgument(t, d.getProfilePath(""), fatalArgument)
		p.publishRelease(d.Cluster, cliutil.ExitSuccess, p.copyRelease(fmt.Sprintf("v1.%d.0", index+2)), shortSoakTime)
		waitForRollout(d.Cluster, `"state":"stopped"`, "exit status 3")
		d.openPage(fmt.Sprintf("Version v1.1.0. The update to v1.%d.0 did not work here", index+2))
	}

	d.pressKeys("#quit", kb.Enter)
	d.WaitForPeersOnline(3)
	d.stopProgram()
	d.Require(d.runLoginItem())
	d.openPage("Version v1.1.0.")
	d.waitForSentMegabytes(3)
	d.requireSoleService(file)
	d.leaveArchive(directory)
	d.WaitForHolders(file, "online", 3)
	d.Require(d.CheckRead(file))
}

func TestJoinWithCopiedDirectoryKeepsItsSettings(t *testing.T) {
	d, _ := startWithRelease(t)
	directory := filepath.Join(t.TempDir(), "copies")
	d.pressKeys("#updates", " ")
	d.joinArchive(directory)

	// Another computer has the directory, and no state of the page.
	d.stopProgram()
	d.Require(errors.Join(os.Remove(d.getProfilePath("desktop.json")), d.runLoginItem()))
	d.openPage("Join the archive")
	d.pressKeys("#directory", d.formatPath(directory))
	d.pressKeys("#has-cap", " ")
	d.pressKeys("#cap", "900"+kb.Enter)
	d.waitForText("Your cap is 900 GB a month")
	d.Require(d.checkText("of 2 GB"))
	if settings, err := os.ReadFile(filepath.Join(directory, "holdfast-peer.json")); !strings.Contains(string(settings), `"declines_updates": true`) {
		t.Errorf("the settings are %s, %v; expected declines_updates to stay true", settings, err)
	}
}

func TestPagePausesMovesAndShowsProblems(t *testing.T) {
	d, _ := startWithRelease(t)
	d.checkIsolation()
	source, destination := filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "new")
	d.joinArchive(source)
	d.WaitForPeersOnline(4)
	file := d.Upload(clustertest.MakeContent(1_000_000))
	d.WaitForHolders(file, "online", 4)

	d.pressKeys("#pause-button", kb.Enter)
	d.waitForText("Holdfast is offline until")
	d.WaitForPeersOnline(3)
	d.pressKeys("#resume", kb.Enter)
	d.WaitForPeersOnline(4)

	// Keys that are typed before the panel has filled its form would be overwritten.
	d.waitForScript(`(document.getElementById("quota").value = "") === ""`)
	d.pressKeys("#settings-panel summary", kb.Enter)
	d.waitForScript(`document.getElementById("quota").value === "2"`)
	d.pressKeys("#quota", "99999999999"+kb.Enter)
	d.waitForScript(`document.getElementById("quota").validity.rangeOverflow`)
	d.pressKeys("#save", "")
	d.pressKeys("#quota", "99999999"+kb.Enter)
	d.waitForText("expected at most the size of the disk")
	d.pressKeys("#updates", " ")
	d.pressKeys("#has-quiet", " ")
	quietStart, quietEnd := time.Now().Add(6*time.Hour), time.Now().Add(7*time.Hour)
	d.pressKeys("#quiet-start", quietStart.Format("0304PM"))
	d.pressKeys("#quiet-end", quietEnd.Format("0304PM"))
	d.pressKeys("#quota", "1.5"+kb.Enter)
	d.waitForText("of 1.5 GB")
	d.waitForText("Saved.")
	d.waitForScript(`Boolean(fetch("api/change", { method: "POST", headers: { Authorization: "Bearer " + history.state }, body: '{"quota_bytes": 2500000000}' }))`)
	d.waitForScript(`document.getElementById("quota").value === "2.5" && !document.getElementById("saved").textContent`)
	d.pressKeys("#move-panel summary", kb.Enter)
	d.pressKeys("#destination", d.formatPath(source)+kb.Enter)
	d.waitForText("already has a peer's files")
	d.takeScreenshot("settings")
	d.pressKeys("#move-button", "")
	if *usesWine {
		d.pressKeys("#destination", `"`+d.formatPath(destination)+`"`+kb.Enter)
	} else {
		d.interruptMove(source, destination)
	}
	d.waitForText("The copies were moved to " + d.formatPath(destination) + ".\n")
	d.requireSoleService(file)
	if entries, err := os.ReadDir(source); err != nil || len(entries) > 0 {
		t.Errorf("after the move, the source has %v, %v", entries, err)
	}
	settings, err := os.ReadFile(filepath.Join(destination, "holdfast-peer.json"))
	for _, expected := range []string{`"declines_updates": true`, quietStart.Format(`"15:04-`) + quietEnd.Format(`15:04"`)} {
		if !strings.Contains(string(settings), expected) {
			t.Errorf("after the move, the settings are %s, %v; expected %s", settings, err, expected)
		}
	}

	// The drive is removed while the peer runs.
	d.Require(os.Rename(destination, destination+".away"))
	d.waitForText("The copies cannot be found")
	d.Require(os.Rename(destination+".away", destination))
	d.waitForText("All is well")

	// The drive is missing at the next login.
	d.stopProgram()
	d.Require(errors.Join(os.Rename(destination, destination+".away"), d.runLoginItem()))
	d.openPage("The copies cannot be found")
	d.takeScreenshot("missing")
	d.Require(os.Rename(destination+".away", destination))
	d.waitForText("All is well")

	// With only two other holders online, the leave waits.
	other := d.ListNodes(localcluster.RolePeer)[0]
	d.Require(d.KillNode(other))
	d.WaitForHolders(file, "online", 3)
	d.pressKeys("#leave-panel summary", kb.Enter)
	d.pressKeys("#leave-button", kb.Enter)
	d.waitForText("no suitable peer is online")
	d.takeScreenshot("leaving")
	d.pressKeys("#pause-button", kb.Enter)
	d.waitForText("Paused, and leaving the archive")
	d.pressKeys("#stay", kb.Enter)
	d.waitForScript(`document.getElementById("headline").textContent === "Paused"`)
	d.pressKeys("#resume", kb.Enter)
	d.waitForText("All is well")
	d.Require(d.StartNode(other))
	d.leaveArchive(destination)
}

// interruptMove cancels one move, kills the program during a second one, and logs in again. A named pipe among the
// source's files holds each move after the first pack.
func (d *desktop) interruptMove(source, destination string) {
	d.T.Helper()
	pipePath := filepath.Join(source, "packs", "ffffffffffffffff.index")
	startMove := func() *os.File {
		d.Require(syscall.Mkfifo(pipePath, 0o600))
		pipe, err := os.OpenFile(pipePath, os.O_RDWR, 0)
		d.Require(err)
		d.pressKeys("#destination", `"`+destination+`"`+kb.Enter)
		d.waitForText("50% done")
		return pipe
	}
	pipe := startMove()
	d.takeScreenshot("moving")
	d.pressKeys("#cancel-move", kb.Enter)
	d.WaitUntil(func() error {
		_, err := pipe.Write([]byte{0})
		return errors.Join(err, d.checkText("because the move was cancelled"))
	})
	d.waitForText("All is well")
	if entries, err := os.ReadDir(destination); errors.Join(err, pipe.Close()) != nil || len(entries) > 0 {
		d.T.Errorf("after a cancelled move, the destination has %v, %v", entries, err)
	}

	d.pressKeys("#move-panel summary", kb.Enter)
	pipe = startMove()
	d.killProgram()
	d.Require(errors.Join(pipe.Close(), os.Remove(pipePath), d.runLoginItem()))
	d.openPage("The copies were moved")
}

// checkIsolation lets another site and another user try to quit the program, which then still serves the page.
func (d *desktop) checkIsolation() {
	d.T.Helper()
	url, token, err := d.readLink()
	d.Require(err)
	if !*usesWine {
		opened, openedErr := os.ReadFile(d.openedPath)
		info, err := os.Stat(d.linkPath)
		if d.Require(errors.Join(openedErr, err)); string(opened) != "file://"+d.linkPath+"\n" || info.Mode() != 0o600 {
			d.T.Errorf("the browser got the arguments %q, and the link has mode %v; expected only a private file", opened, info.Mode())
		}
	}
	if address, _ := d.evaluateScript("location.href + document.cookie"); address != url {
		d.T.Errorf("the address and cookies are %q; expected %s", address, url)
	}
	site := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `<!doctype html><body><script>
const getOutcome = (request) => request.then((response) => response.type, () => "blocked");
const frame = Object.assign(document.createElement("iframe"), { src: "%[1]s#%[2]s" });
Promise.all([
  getOutcome(fetch("%[1]sapi/quit", { method: "POST", body: "{}", mode: "no-cors" })),
  getOutcome(fetch("%[1]sapi/quit", { method: "POST", body: "{}", headers: { Authorization: "Bearer %[2]s" } })),
  getOutcome(fetch("%[1]s")),
  new Promise((resolve) => { frame.onload = () => resolve("loaded"); document.body.append(frame); }),
]).then((outcomes) => document.body.append(String(outcomes)));
</script>`, url, token)
	}))
	defer site.Close()
	d.Require(chromedp.Do(d.browser, chromedp.Navigate(site.URL)))
	d.waitForText("blocked,blocked,blocked,loaded")
	frames, err := chromedp.Call(d.browser, page.GetFrameTree, cdp.Empty{})
	d.Require(err)
	for _, child := range frames.FrameTree.ChildFrames {
		if strings.HasPrefix(child.Frame.URL, url) {
			d.T.Errorf("another site has a frame with %s", child.Frame.URL)
		}
	}
	d.Require(chromedp.Do(d.browser, chromedp.Navigate(url)))
	d.waitForText("This page is not connected")
	d.openPage("Join the archive")
}
