//go:build unix

package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

// The cluster has one replica on three coordinators, as one that has grown. Its peers are never upgraded.
func TestOldReleaseGainsReplicasAndSites(t *testing.T) {
	c := startOldCluster(t, "--base-port=0", "--coordinators=3", "--replicas=1", "--gateways=6", "--peers=16")
	if !c.isCompatible("coordinator-0") {
		t.Skip("this release cannot be upgraded one server at a time")
	}
	file, sites := c.Upload(clustertest.MakeContent(1000)), map[string]string{}
	for _, names := range [][]string{c.listCoordinators(), c.listGateways()} {
		for index, name := range names {
			site, program := fmt.Sprint("site-", index%3), filepath.Join(t.TempDir(), name)
			sites[c.getAddress(name)] = site
			c.Require(os.WriteFile(program, fmt.Appendf(nil, "#!/bin/sh\nexec '%s' \"$@\" --site=%s\n", clustertest.Executable, site), 0o700))
			// A gateway would take the polls of its health for a balancer, and outlast the timeout of a stop.
			c.Require(c.KillNode(name))
			c.restartNodes(program, name)
			c.waitForService()
		}
	}
	c.WaitUntil(func() error {
		log, err := c.API.GetCatalogLog(t.Context())
		if tolerance := log.FaultTolerance; err == nil && (len(tolerance.Sites) != 3 || len(tolerance.ServersWithoutSite) > 0 ||
			slices.ContainsFunc(tolerance.Sites, func(site client.Site) bool { return !site.MayFail })) {
			return fmt.Errorf("the tolerance is %+v; expected that each of three sites may fail", *tolerance)
		}
		return err
	})
	for _, name := range c.listPeers() {
		c.WaitUntil(func() error {
			var status peer.Status
			c.Require(json.Unmarshal(c.RequireCommand(cliutil.ExitSuccess, "peer", "status", "--json", "--data-directory", c.GetNode(name).DataDirectory), &status))
			if links := status.ConnectedGateways; len(links) != 2 || sites[links[0]] == sites[links[1]] {
				return fmt.Errorf("%s has links to %v; expected two sites of %v", name, links, sites)
			}
			return nil
		})
	}
	c.ApplyToNodes(c.KillNode, "coordinator-1", "gateway-1", "gateway-4")
	c.API = c.Connect(c.Manifest().Gateways[0])
	c.Upload(clustertest.MakeContent(1000))
	c.WaitUntil(func() error { return c.CheckRead(file) })
}
