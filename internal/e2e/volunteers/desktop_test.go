//go:build linux

package volunteers

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

var (
	usesWine            = flag.Bool("wine", false, "run the Windows release under Wine, in the prefix that tools/wine-test.sh prepares")
	screenshotDirectory = flag.String("screenshots", "", "directory for screenshots of the page")
)

// maxTabStops exceeds the number of the page's controls.
const maxTabStops = 40

var linkPattern = regexp.MustCompile(`href="(http://127\.0\.0\.1:\d+/)#(\w+)"`)

// desktop is a volunteer's computer, with a home directory of its own, and a browser that is used only by keyboard.
type desktop struct {
	*clustertest.Cluster
	home, linkPath, openedPath string
	environment                []string
	browser                    context.Context
}

func newDesktop(c *clustertest.Cluster) *desktop {
	scripts := c.T.TempDir()
	d := &desktop{Cluster: c, home: filepath.Join(c.T.TempDir(), "Zoë O'Neil"), openedPath: filepath.Join(scripts, "opened")}
	c.Require(os.Mkdir(d.home, 0o700))
	c.Require(os.WriteFile(filepath.Join(scripts, "xdg-open"), []byte("#!/bin/sh\necho \"$@\" > \"${0%/*}/opened\"\n"), 0o700))
	d.environment = []string{"HOME=" + d.home, "DISPLAY=:99", "PATH=" + scripts + ":" + os.Getenv("PATH")}
	if *usesWine {
		d.environment = append(d.environment, "DISPLAY=", "WINEPREFIX="+os.Getenv("WINEPREFIX"), "TMPDIR="+os.TempDir(), "WINEDEBUG=-all", "LC_ALL=C.UTF-8")
		d.home = filepath.Join(os.Getenv("WINEPREFIX"), "drive_c", "users", runProgram(c.T, nil, "id", "-un"))
	}
	d.linkPath, d.browser = filepath.Join(d.home, "holdfast-page.html"), clustertest.StartBrowser(c.T)
	c.T.Cleanup(d.stopProgram)
	return d
}

// formatPath returns a path as the volunteer would type it.
func (d *desktop) formatPath(path string) string {
	if *usesWine {
		return "Z:" + strings.ReplaceAll(path, "/", `\`)
	}
	return path
}

func (d *desktop) getProfilePath(name string) string {
	if *usesWine {
		return filepath.Join(d.home, "AppData", "Local", "Holdfast", name)
	}
	return filepath.Join(d.home, ".local", "share", "holdfast", name)
}

// runCommand does not read the output, because under Wine the background program would keep a pipe open.
func (d *desktop) runCommand(arguments ...string) error {
	if *usesWine {
		arguments = append([]string{"wine"}, arguments...)
	}
	ctx, cancel := context.WithTimeout(d.T.Context(), 2*clustertest.WaitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = d.environment
	return command.Run()
}

// runLoginItem does what the system does at login. It fails if there is no login item.
func (d *desktop) runLoginItem() error {
	if *usesWine {
		return errors.Join(d.runCommand("reg", "query", `HKCU\Software\Microsoft\Windows\CurrentVersion\Run`, "/v", "Holdfast"),
			d.runCommand(d.getProfilePath("holdfast.exe"), "peer", "page", "--no-browser"))
	}
	entry, err := os.ReadFile(filepath.Join(d.home, ".config", "autostart", "holdfast.desktop"))
	if err != nil {
		return err
	}
	return d.runCommand("sh", "-c", string(regexp.MustCompile(`(?m)^Exec=(.*)`).FindSubmatch(entry)[1]))
}

func (d *desktop) readLink() (url, token string, err error) {
	content, err := os.ReadFile(d.linkPath)
	if match := linkPattern.FindStringSubmatch(string(content)); match != nil {
		return match[1], match[2], nil
	}
	return "", "", errors.Join(err, fmt.Errorf("%s has no link", d.linkPath))
}

// stopProgram ends the background program, which is not a child of the test.
func (d *desktop) stopProgram() {
	if log, _ := os.ReadFile(d.getProfilePath("holdfast.log")); d.T.Failed() {
		d.T.Logf("log of the background program:\n%s", log)
	}
	d.WaitUntil(func() error {
		url, token, err := d.readLink()
		if err != nil {
			return nil
		}
		request, _ := http.NewRequest(http.MethodPost, url+"api/quit", strings.NewReader("{}"))
		request.Header.Set("Authorization", "Bearer "+token)
		if response, err := http.DefaultClient.Do(request); err == nil {
			_ = response.Body.Close()
		}
		return errors.New("the background program is running")
	})
}

// killProgram ends the process of the program that this test has installed, as a power cut would.
func (d *desktop) killProgram() {
	d.T.Helper()
	killProcesses(d.Cluster, d.getProfilePath("holdfast"))
	d.waitForText("This page is not connected")
}

// killProcesses ends the processes of executable, which must be a file of this test.
func killProcesses(c *clustertest.Cluster, executable string) {
	c.T.Helper()
	links, err := filepath.Glob("/proc/[0-9]*/exe")
	c.Require(err)
	for _, link := range links {
		if target, _ := os.Readlink(link); target == executable {
			pid, err := strconv.Atoi(filepath.Base(filepath.Dir(link)))
			c.Require(err)
			c.Require(syscall.Kill(pid, syscall.SIGKILL))
		}
	}
}

func (d *desktop) evaluateScript(expression string) (string, error) {
	return chromedp.Run(d.browser, chromedp.Evaluate[string]("String("+expression+")"))
}

func (d *desktop) checkText(text string) error {
	actual, err := d.evaluateScript("document.body.innerText")
	if !strings.Contains(actual, text) {
		return errors.Join(err, fmt.Errorf("the page shows %q; expected %q", actual, text))
	}
	return nil
}

func (d *desktop) waitForText(text string) {
	d.T.Helper()
	d.WaitUntil(func() error { return d.checkText(text) })
}

func (d *desktop) waitForScript(expression string) {
	d.T.Helper()
	d.WaitUntil(func() error {
		if result, err := d.evaluateScript(expression); result != "true" {
			return errors.Join(err, fmt.Errorf("%s is %s; expected true", expression, result))
		}
		return nil
	})
}

// openPage opens the link file until the page shows text. An update replaces that file.
func (d *desktop) openPage(text string) {
	d.T.Helper()
	openedURL := ""
	d.WaitUntil(func() error {
		if url, token, err := d.readLink(); err == nil && url+token != openedURL {
			// The redirection may end the navigation early.
			_ = chromedp.Do(d.browser, chromedp.Navigate("file://"+d.linkPath))
			openedURL = url + token
		}
		return d.checkText(text)
	})
}

// pressKeys presses Tab until the element that matches selector has the focus, and then types keys.
func (d *desktop) pressKeys(selector, keys string) {
	d.T.Helper()
	d.WaitUntil(func() error {
		for range maxTabStops {
			if isFocused, _ := d.evaluateScript(fmt.Sprintf("document.activeElement.matches(%q)", selector)); isFocused == "true" {
				return nil
			} else if err := chromedp.Do(d.browser, chromedp.KeyEvent(kb.Tab)); err != nil {
				return err
			}
		}
		return fmt.Errorf("the Tab key does not reach %s", selector)
	})
	d.Require(chromedp.Do(d.browser, chromedp.KeyEvent(keys)))
}

// takeScreenshot does nothing without the flag -screenshots.
func (d *desktop) takeScreenshot(name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(d.browser, chromedp.FullScreenshot(100))
		d.Require(errors.Join(err, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o600)))
	}
}
