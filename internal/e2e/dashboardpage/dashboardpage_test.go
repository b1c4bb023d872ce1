//go:build unix

package dashboardpage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

type testPage struct {
	*clustertest.Cluster
	browser context.Context
}

func startPage(t *testing.T, coordinatorCount int) testPage {
	return startPageWithGateways(t, coordinatorCount, 1)
}

func startPageWithGateways(t *testing.T, coordinatorCount, gatewayCount int) testPage {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.CoordinatorCount = localcluster.GeneratePeers(3), 3, coordinatorCount
		options.GatewayCount = gatewayCount
	})
	browser, cancel := context.WithTimeout(clustertest.StartBrowser(t), 4*clustertest.WaitTimeout)
	t.Cleanup(cancel)
	return testPage{c, browser}
}

// signIn opens a new history entry. query makes its URL differ from the previous one's.
func (p testPage) signIn(query, token string) {
	p.T.Helper()
	p.Require(chromedp.Do(p.browser, chromedp.Navigate(p.Manifest().Gateways[0]+"/dashboard/"+query), chromedp.SendKeys(chromedp.CSS("#token"), token+"\r")))
}

// waitForText waits until the value of a script contains text.
func (p testPage) waitForText(expression, text string) {
	p.T.Helper()
	p.WaitUntil(func() error {
		actual, err := chromedp.Run(p.browser, chromedp.Evaluate[string](expression))
		if !strings.Contains(actual, text) {
			return errors.Join(err, fmt.Errorf("%s is %q; expected %q", expression, actual, text))
		}
		return nil
	})
}

func (p testPage) waitForPanel(id, text string) {
	p.T.Helper()
	p.waitForText(fmt.Sprintf("document.getElementById(%q).innerText", id), text)
}

func TestSignOutEndsEarlierSignInsAndNamesItsReason(t *testing.T) {
	p := startPage(t, 1)
	var limited, reader struct {
		Token     string
		AccessKey string `json:"access_key"`
	}
	p.RequireOperatorCommand(cliutil.ExitSuccess, &limited, "credentials", "create", "limited", "--bucket", "family")
	p.RequireOperatorCommand(cliutil.ExitSuccess, &reader, "credentials", "create", "reader", "--read-only")
	p.WaitUntil(func() error {
		if result := p.RunCommand("status", "--token", reader.Token); result.ExitCode != cliutil.ExitSuccess {
			return errors.New(result.Log)
		}
		return nil
	})
	for _, query := range []string{"?first", "?second"} {
		p.signIn(query, reader.Token)
		p.waitForPanel("health", "Healthy")
	}
	const stateScript = `String([location.search, document.readyState, history.state, document.getElementById("login")?.id])`
	p.Require(chromedp.Do(p.browser, chromedp.Click(chromedp.CSS("#sign-out"))))
	p.waitForText(stateScript, "?second,complete,,login")
	_, err := chromedp.Run(p.browser, chromedp.Evaluate[string](`String(setTimeout(() => history.back()))`))
	p.Require(err)
	p.waitForText(stateScript, "?first,complete,,login")

	p.signIn("?limited", limited.Token)
	p.waitForPanel("login-error", "whole cluster")
	p.signIn("?revoked", reader.Token)
	p.waitForPanel("health", "Healthy")
	p.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", reader.AccessKey)
	p.waitForPanel("login-error", "Signed out")
}

func TestPageShowsFaultsAndNoPartialSum(t *testing.T) {
	p := startPage(t, 3)
	peers, coordinators := p.ListNodes(localcluster.RolePeer), p.ListNodes(localcluster.RoleCoordinator)
	p.Upload(clustertest.MakeContent(1000))
	p.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", p.GetNode(peers[0]).DataDirectory, "--quota", "0")
	p.signIn("", p.Manifest().Token)
	p.waitForPanel("peers", "unlimited")
	p.waitForPanel("tiles", "more of files fit")

	p.ApplyToNodes(p.KillNode, peers...)
	for _, name := range peers {
		p.Require(os.RemoveAll(filepath.Join(p.GetNode(name).DataDirectory, "packs")))
	}
	p.ApplyToNodes(p.StartNode, peers...)
	p.waitForPanel("health", "1 file without an intact copy")
	p.waitForPanel("risks", "None has an intact copy")

	p.Require(p.KillNode(coordinators[0]))
	p.waitForPanel("health", "1 of 3 coordinators did not answer")
	p.Require(p.KillNode(coordinators[1]))
	p.waitForPanel("peers", "–")
	p.waitForPanel("volunteers", "did not answer")
}

func TestPageReportsACoordinatorOutsideTheRootGroup(t *testing.T) {
	p := startPage(t, 4)
	p.signIn("", p.Manifest().Token)
	p.Require(p.KillNode(p.ListNodes(localcluster.RoleCoordinator)[3]))
	p.waitForPanel("health", "1 of 4 coordinators did not answer")
}

func TestSignInWorksWithoutSiteData(t *testing.T) {
	p := startPage(t, 1)
	p.Require(chromedp.Do(p.browser, chromedp.Navigate(p.Manifest().Gateways[0]+"/dashboard/")))
	p.waitForText(`String(Object.defineProperty(window, "sessionStorage", { get() { throw new DOMException("", "SecurityError"); } }))`, "Window")
	p.Require(chromedp.Do(p.browser, chromedp.SendKeys(chromedp.CSS("#token"), p.Manifest().Token+"\r")))
	p.waitForPanel("health", "Healthy")
	p.waitForText("String(history.state)", "null")
}
