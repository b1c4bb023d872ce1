//go:build unix

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway/dashboard"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// fetchPage returns the body of a URL, or an error that starts with a status other than 200.
func (c *testCluster) fetchPage(url, token string) ([]byte, error) {
	request, err := http.NewRequestWithContext(c.T.Context(), http.MethodGet, url, nil)
	c.Require(err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%d: %s", response.StatusCode, body)
	}
	return body, err
}

// waitForDashboard waits until the last gateway's answer to path passes check.
func waitForDashboard[Body any](c *testCluster, path string, check func(Body) bool) {
	c.T.Helper()
	manifest := c.Manifest()
	c.WaitUntil(func() error {
		var body Body
		data, err := c.fetchPage(manifest.Gateways[len(manifest.Gateways)-1]+"/dashboard/api/"+path, manifest.Token)
		if err == nil && (json.Unmarshal(data, &body) != nil || !check(body)) {
			err = fmt.Errorf("%s is %s", path, data)
		}
		return err
	})
}

func TestDashboardReportsLoadAndRisk(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.GatewayCount, options.PublicRead, options.Peers = 2, true, localcluster.GeneratePeers(4)
		options.Settings.Target, options.Settings.Spare = 4, 0
	})
	if _, err := c.fetchPage(c.Manifest().Gateways[0]+"/dashboard/api/peers", ""); err == nil || !strings.HasPrefix(err.Error(), "401") {
		t.Fatalf("a request without a token under --public-read returned %v; expected 401", err)
	}
	c.WaitForPeersOnline(4)
	file := c.UploadOnce(clustertest.MakeContent(10_000))
	holders := c.WaitForHolders(file, "online", 4)
	// The read goes through the first gateway, and the second one reports it.
	c.API.Close()
	c.API = c.Connect(c.Manifest().Gateways[0])
	c.Require(c.CheckRead(file))
	waitForDashboard(c, "reads", func(reads dashboard.Reads) bool {
		return reads.ReadCount >= 1 && reads.FailedCount == 0 && reads.FetchedBytesPerSecond > 0 && len(reads.Gateways) == 2
	})
	var copyBytes int64
	waitForDashboard(c, "peers?sort=read_count", func(page dashboard.PeerPage) bool {
		if !page.IsComplete || len(page.Peers) != 4 {
			return false
		}
		copyBytes = page.Peers[0].StoredBytes
		return copyBytes > 10_000 && copyBytes < 10_100 && page.Peers[0].ReadCount >= 1 && page.Peers[0].ReadBytes == copyBytes*page.Peers[0].ReadCount &&
			!slices.ContainsFunc(page.Peers, func(peer *dashboard.Peer) bool { return peer.StoredBytes != copyBytes })
	})
	waitForDashboard(c, fmt.Sprintf("peers/%016x", c.GetPeerID(holders[0])), func(uptime dashboard.Uptime) bool {
		return len(uptime.Online) > 0 && slices.Max(uptime.Online) > 0
	})
	c.ApplyToNodes(c.KillNode, holders[:2]...)
	waitForDashboard(c, "overview", func(overview dashboard.Overview) bool {
		return overview.FilesAtRisk == 1 && overview.PeersByState["departed"] == 2 && !overview.AcceptingUploads &&
			len(overview.VolumesAtRisk) == 1 && overview.VolumesAtRisk[0].ReachableCopies == 2 && len(overview.VolumesAtRisk[0].Holders) == 4
	})
	var departedBytes int64
	for shard := range c.Options.Settings.ShardCount {
		usage, err := wire.GetShardUsage.Call(t.Context(), c.Client().GetLeader(wire.GetShardGroup(shard)), &wire.ShardUsageRequest{Shard: shard})
		c.Require(err)
		departedBytes += usage.DepartedBytes
	}
	if departedBytes < 2*copyBytes || departedBytes%copyBytes != 0 {
		t.Errorf("departed bytes are %d after two holders of %d bytes left", departedBytes, copyBytes)
	}
}

var startBrowser = clustertest.StartBrowser

// startNamedPeer starts a peer outside the launcher, which accepts only plain names.
func (c *testCluster) startNamedPeer(name, network string) {
	clusterFile, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	invitation, _ := identity.NewAuthority(clusterFile.Key).NewInvitation(identity.InvitationOptions{GatewayAddresses: c.Client().GetDirectory().GatewayAddresses})
	directory := c.T.TempDir()
	invitationPath := filepath.Join(directory, "invitation")
	c.Require(os.WriteFile(invitationPath, []byte(invitation), 0o600))
	peer := exec.CommandContext(c.T.Context(), clustertest.Executable, "peer", "--data-directory="+filepath.Join(directory, "data"),
		"--invitation-file="+invitationPath, "--quota=1000000000", "--name="+name, "--isp="+network)
	c.Require(peer.Start())
	c.T.Cleanup(func() { _ = peer.Wait() }) // The end of the test kills it.
}

func TestDashboardInBrowser(t *testing.T) {
	const markupName = `<img src=x onerror=alert(1)>"&amp;`
	browser := startBrowser(t)
	c := startCluster(t, func(options *localcluster.Options) { options.Peers = options.Peers[1:] })
	c.startNamedPeer(markupName, "<i>isp</i>")
	browser, cancel := context.WithTimeout(browser, 4*clustertest.WaitTimeout)
	defer cancel()
	console := chromedp.Console(browser)
	run := func(actions ...chromedp.Action[chromedp.Void]) {
		t.Helper()
		c.Require(chromedp.Do(browser, actions...))
	}
	waitForScript := func(expression string) {
		t.Helper()
		c.WaitUntil(func() error {
			text, err := chromedp.Run(browser, chromedp.Evaluate[string]("("+expression+") ? '' : 'page: ' + document.body.innerText"))
			if text != "" {
				err = fmt.Errorf("%s is false; %s", expression, text)
			}
			return err
		})
	}
	waitForText := func(id, text string) {
		t.Helper()
		waitForScript(fmt.Sprintf("document.getElementById(%q).innerText.includes(%q)", id, text))
	}
	c.WaitForPeersOnline(12)
	url := c.Manifest().Gateways[0] + "/dashboard"
	run(chromedp.Navigate(url), chromedp.SendKeys(chromedp.CSS("#token"), "wrong\r"))
	waitForText("login-error", "invalid")
	run(chromedp.Navigate(url), chromedp.SendKeys(chromedp.CSS("#token"), c.Manifest().Token+"\r"))
	waitForText("copies", "No files are stored yet")
	waitForText("page", "1–10 of 12")
	c.UploadOnce(clustertest.MakeContent(1000))
	run(chromedp.Click(chromedp.CSS("#next")))
	waitForText("page", "11–12 of 12")
	run(chromedp.SendKeys(chromedp.CSS("#search"), "<IMG"))
	waitForText("page", "1–1 of 1")
	waitForText("peers", markupName)
	waitForText("peers", "<i>isp</i>")
	waitForText("uptime", markupName)
	waitForText("health", "Healthy")
	waitForScript(`["#online path", "#copies rect.accent", "#counted-copies rect.accent", "#load rect.accent", "#uptime rect.online"].every((selector) => document.querySelector(selector))`)
	waitForScript(`!document.querySelector("main img, main i")`)
	waitForScript(fmt.Sprintf(`location.href === %q && !document.cookie && localStorage.length + sessionStorage.length === 0`, url+"/"))
	run(chromedp.Reload())
	waitForText("gateways", "serving")
	waitForText("page", "1–1 of 1")
	waitForText("uptime", markupName)
	waitForScript(`(window.selected = document.querySelector("#gateways td"), getSelection().selectAllChildren(selected), true)`)
	waitForScript(`!selected.isConnected && String(getSelection()).trim() === selected.textContent`)

	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RoleCoordinator)...)
	waitForText("health", "not available")
	waitForText("copies", "no coordinator")
	run(chromedp.Click(chromedp.CSS("#sign-out")))
	waitForScript(`document.getElementById("login") && history.state === null`)
	const endMarker = "end of test"
	waitForScript(fmt.Sprintf("!console.log(%q)", endMarker))
	for message, err := range console {
		c.Require(err)
		if message.Text == endMarker {
			break
		}
		// Responses 401 and 503 are expected; exceptions and violations of the content security policy are not.
		if message.IsException() || message.Source == "security" {
			t.Errorf("browser console: %s", message)
		}
	}
}
