//go:build unix

package e2e

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway/dashboard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestAlertsNameExportedMetrics(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })
	c.WaitForPeersOnline(3)
	manifest := c.Manifest()
	// Some series appear only after a refusal, or after an hour of growth.
	clock := &wire.Clock{RealMs: time.Now().UnixMilli(), PolicyMs: time.Now().UnixMilli(), Scale: 3600}
	_, err := wire.UpdateDirectory.Call(t.Context(), c.Client().GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{Clock: clock})
	c.Require(err)
	waitForDashboard(c, "repair", func(chart dashboard.RepairChart) bool { return len(chart.RepairBytes) > 0 })
	c.WaitForPeersOnline(3)
	c.UploadOnce(clustertest.MakeContent(1000))
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RolePeer)...)
	c.WaitForPeersOnline(0)
	if _, err := c.API.PutBytes(t.Context(), clustertest.MakeContent(1000)); err == nil {
		t.Fatal("an upload without peers was acknowledged")
	}
	// The S3 series appear after the first request.
	if _, err := c.fetchPage(manifest.S3.Endpoints[0], manifest.Token); err == nil {
		t.Fatal("the S3 endpoint accepted a bearer token")
	}
	urls := []string{manifest.Gateways[0]}
	for _, node := range manifest.Nodes {
		for _, argument := range node.Command {
			if address, ok := strings.CutPrefix(argument, "--metrics-address="); ok {
				urls = append(urls, "http://"+address)
			}
		}
	}
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	c.Require(err)
	names := regexp.MustCompile(`holdfast_\w+[a-z]\b`).FindAllString(string(rules), -1)
	if len(names) == 0 {
		t.Fatal("alerts.yml names no metric")
	}
	c.WaitUntil(func() error {
		var exported []byte
		for _, url := range urls {
			body, err := c.fetchPage(url+"/metrics", manifest.Token)
			if err != nil {
				return err
			}
			exported = append(exported, body...)
		}
		for _, name := range names {
			if !bytes.Contains(exported, []byte("# TYPE "+name+" ")) {
				return fmt.Errorf("alerts.yml names %s, which no server exports", name)
			}
		}
		return nil
	})
}
