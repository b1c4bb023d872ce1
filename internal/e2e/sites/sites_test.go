//go:build unix

package sites

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

const bucket = "archive"

func TestMain(m *testing.M) { clustertest.Main(m, TestStatusNamesSiteThatMayFail) }

type cluster struct{ *clustertest.Cluster }

func startCluster(t *testing.T, siteCount, serverCount int, replicaCount uint32) cluster {
	return cluster{clustertest.Start(t, func(options *localcluster.Options) {
		options.SiteCount, options.CoordinatorCount, options.GatewayCount = siteCount, serverCount, serverCount
		options.Settings.ShardCount, options.Settings.ReplicaCount = 5, replicaCount
	})}
}

func (c cluster) listSiteServers(site string) []string {
	return slices.DeleteFunc(c.ListServers(), func(name string) bool { return c.GetNode(name).Site != site })
}

// connectOutside returns a client of the first gateway that is not in site.
func (c cluster) connectOutside(site string) *client.Client {
	index := slices.IndexFunc(c.ListNodes(localcluster.RoleGateway), func(name string) bool { return c.GetNode(name).Site != site })
	return c.Connect(c.Manifest().Gateways[index])
}

// waitForTolerance returns once a gateway reports that exactly the sites in expected may fail, and that unreadyCount servers are not ready.
func (c cluster) waitForTolerance(gateway *client.Client, expected string, unreadyCount int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		log, err := gateway.GetCatalogLog(c.T.Context())
		if err != nil {
			return err
		}
		var sites []string
		for _, site := range log.FaultTolerance.Sites {
			if site.MayFail {
				sites = append(sites, site.Name)
			}
		}
		if strings.Join(sites, " ") != expected || len(log.FaultTolerance.UnreadyServers) != unreadyCount || log.FaultTolerance.MovingGroupCount > 0 {
			return fmt.Errorf("the tolerance is %+v; expected that %q may fail, with %d unready servers", *log.FaultTolerance, expected, unreadyCount)
		}
		return nil
	})
}

// checkPeerLinks fails unless each peer has links to two gateways in different sites.
func (c cluster) checkPeerLinks() error {
	directory := c.Client().GetDirectory()
	for _, name := range c.ListNodes(localcluster.RolePeer) {
		var status peer.Status
		if err := json.Unmarshal(c.RequireCommand(cliutil.ExitSuccess, "peer", "status", "--json", "--data-directory", c.GetNode(name).DataDirectory), &status); err != nil {
			return err
		}
		if links := status.ConnectedGateways; len(links) != 2 || directory.GetSite(links[0]) == directory.GetSite(links[1]) {
			return fmt.Errorf("%s has links to %v; expected two sites of %v", name, links, directory.ServerSites)
		}
	}
	return nil
}

// putObjects stores enough new objects to need every shard.
func (c cluster) putObjects(gateway *client.Client, contents map[client.Name][]byte) {
	for range 20 {
		name, content := client.Name{Bucket: bucket, Key: fmt.Sprint("photo-", len(contents))}, clustertest.MakeContent(1000)
		c.WaitUntil(func() error {
			_, err := gateway.PutObject(c.T.Context(), name, bytes.NewReader(content), int64(len(content)), client.PutOptions{})
			return err
		})
		contents[name] = content
	}
}

func (c cluster) requireObjects(gateway *client.Client, contents map[client.Name][]byte) {
	for name, content := range contents {
		var body bytes.Buffer
		c.WaitUntil(func() error {
			body.Reset()
			_, err := gateway.GetObject(c.T.Context(), name, &body)
			if errors.Is(err, client.ErrNotFound) {
				c.T.Fatalf("%v is lost", name)
			}
			return err
		})
		if !bytes.Equal(body.Bytes(), content) {
			c.T.Fatalf("%v has wrong bytes", name)
		}
	}
}

func TestClusterServesWithoutEachSite(t *testing.T) {
	c, contents := startCluster(t, 3, 6, 3), map[client.Name][]byte{}
	c.WaitUntil(func() error { return c.API.CreateBucket(t.Context(), bucket) })
	c.putObjects(c.API, contents)
	for index, fault := range []struct{ begin, end func(name string) error }{
		{c.PauseNode, c.ResumeNode}, {c.KillNode, c.StartNode}, {c.WipeNode, c.StartNode},
	} {
		site := fmt.Sprint("site-", index)
		gateway, servers := c.connectOutside(site), c.listSiteServers(site)
		c.waitForTolerance(gateway, "site-0 site-1 site-2", 0)
		c.WaitUntil(c.checkPeerLinks)
		c.ApplyToNodes(fault.begin, servers...)
		c.waitForTolerance(gateway, site, len(servers))
		c.putObjects(gateway, contents)
		c.requireObjects(gateway, contents)
		c.ApplyToNodes(fault.end, servers...)
	}
	c.waitForTolerance(c.API, "site-0 site-1 site-2", 0)
	c.requireObjects(c.connectOutside("site-0"), contents)
	if status := c.GetStatus(); status.RepairBytesTotal > 0 {
		t.Errorf("repair copied %d bytes, although no peer left", status.RepairBytesTotal)
	}
}

func TestClusterConvergesWhenItsSitesChange(t *testing.T) {
	c, contents := startCluster(t, 0, 6, 3), map[client.Name][]byte{}
	c.WaitUntil(func() error { return c.API.CreateBucket(t.Context(), bucket) })
	for _, step := range []struct {
		siteCount int
		expected  string
	}{{2, "site-1"}, {3, "site-0 site-1 site-2"}} {
		c.putObjects(c.API, contents)
		c.Stop()
		c.Options.SiteCount = step.siteCount
		c.Open()
		c.waitForTolerance(c.API, step.expected, 0)
		c.WaitUntil(c.checkPeerLinks)
	}
	c.ApplyToNodes(c.KillNode, c.listSiteServers("site-0")...)
	c.requireObjects(c.connectOutside("site-0"), contents)
}

func (c cluster) waitForStatusText(exitCode cliutil.ExitCode, gatewayIndex int, expected ...string) {
	c.T.Helper()
	c.WaitUntil(func() error {
		result := c.RunCommand("status", "--attempts=1", "--gateway", c.Manifest().Gateways[gatewayIndex])
		if result.ExitCode != exitCode || slices.ContainsFunc(expected, func(text string) bool { return !bytes.Contains(result.Output, []byte(text)) }) {
			return fmt.Errorf("status exited with %d and printed:\n%s\nexpected %d and %q", result.ExitCode, result.Output, exitCode, expected)
		}
		return nil
	})
}

func TestStatusNamesSiteThatMayFail(t *testing.T) {
	c := startCluster(t, 2, 3, 3)
	c.waitForStatusText(cliutil.ExitSuccess, 0, "the loss of 1 coordinator or 1 log store or 1 gateway", "the loss of site site-1, but not of site site-0")
	c.ApplyToNodes(c.KillNode, c.listSiteServers("site-1")...)
	c.Upload(clustertest.MakeContent(100))
	c.waitForStatusText(cliutil.ExitSuccess, 0, "the loss of no server", "the loss of no further site", "site-1 has 0 of 2 servers ready")
	c.ApplyToNodes(c.StartNode, c.listSiteServers("site-1")...)
	c.waitForTolerance(c.API, "site-1", 0)
	c.ApplyToNodes(c.KillNode, c.listSiteServers("site-0")...)
	c.waitForStatusText(cliutil.ExitUnavailable, 2, "Catalog:  waiting", "the loss of no site", "site-0 has 0 of 4 servers ready")
}

func TestStatusCountsAvailableShards(t *testing.T) {
	c := startCluster(t, 0, 3, 1)
	c.waitForStatusText(cliutil.ExitSuccess, 0, "the loss of 1 log store or 1 gateway, but of no coordinator")
	c.ApplyToNodes(c.KillNode, "coordinator-1")
	c.waitForStatusText(cliutil.ExitUnavailable, 0, "Shards:   2 are unavailable", "12 of 12 online", "Unready:  "+c.GetNodeFlag("coordinator-1", "--link-address"))
	if _, err := c.API.GetStatus(t.Context()); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("the complete status returned %v; expected %v", err, client.ErrUnavailable)
	}
}

func (c cluster) addCoordinator(site string) string {
	address := c.SelectAddress()
	c.StartCommand(c.NewCommand("coordinator", "--cluster-file", c.Manifest().ClusterFile, "--link-address", address, "--data-directory", c.T.TempDir(), "--site", site))
	c.WaitUntil(func() error {
		return clustertest.RunOperatorCommand(c.T.Context(), c.Manifest().ClusterFile, cliutil.ExitSuccess, nil, "coordinators", "add", address)
	})
	return address
}

// requireReplicaCount also checks that the replicas have moved, and that the earlier files are readable.
func (c cluster) requireReplicaCount(expected int, file clustertest.File) {
	c.T.Helper()
	var settings struct{ Replicas int }
	if c.RequireOperatorCommand(cliutil.ExitSuccess, &settings, "settings", "show"); settings.Replicas != expected {
		c.T.Fatalf("replicas is %d; expected %d", settings.Replicas, expected)
	}
	c.WaitUntil(func() error {
		log, err := c.API.GetCatalogLog(c.T.Context())
		if err == nil && log.FaultTolerance.CoordinatorCount != expected/2 {
			return fmt.Errorf("the tolerance is %+v; expected %d coordinators", *log.FaultTolerance, expected/2)
		}
		return errors.Join(err, c.CheckRead(file))
	})
}

func TestReplicasFollowCoordinatorsUnlessChosen(t *testing.T) {
	c := cluster{clustertest.Start(t, func(options *localcluster.Options) { options.Settings.ReplicasFollowCoordinators = true })}
	file := c.Upload(clustertest.MakeContent(100))
	second, _ := c.addCoordinator(""), c.addCoordinator("")
	c.requireReplicaCount(3, file)
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "coordinators", "remove", second)
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "settings", "replicas", "5")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "replicas", "1")
	c.addCoordinator("")
	c.addCoordinator("")
	c.requireReplicaCount(1, file)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "replicas", "default")
	c.requireReplicaCount(5, file)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "coordinators", "remove", second)
	c.requireReplicaCount(3, file)
	c.ApplyToNodes(c.KillNode, "coordinator-0")
	c.Upload(clustertest.MakeContent(100))
}

// This is the procedure of docs/recovery.md.
func TestDestroyedSiteIsReplacedByAnother(t *testing.T) {
	c := cluster{clustertest.Start(t, func(options *localcluster.Options) {
		options.SiteCount, options.CoordinatorCount, options.GatewayCount = 3, 6, 6
		options.Settings.ShardCount, options.Settings.ReplicasFollowCoordinators = 5, true
	})}
	file, gateway := c.Upload(clustertest.MakeContent(100)), c.connectOutside("site-2")
	c.waitForTolerance(gateway, "site-0 site-1 site-2", 0)
	c.ApplyToNodes(c.WipeNode, c.listSiteServers("site-2")...)
	getAddress := func(name string) string { return c.GetNodeFlag(name, "--link-address") }
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "coordinators", "remove", getAddress("coordinator-4"))
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "coordinators", "remove", getAddress("coordinator-4"), getAddress("coordinator-5"))
	for _, name := range []string{"gateway-4", "gateway-5"} {
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "gateways", "remove", "--confirm-stopped", getAddress(name))
	}
	c.waitForTolerance(gateway, "site-1", 0)
	c.addCoordinator("site-3")
	c.StartCommand(c.NewCommand("log-store", "--cluster-file", c.Manifest().ClusterFile, "--link-address", c.SelectAddress(),
		"--data-directory", t.TempDir(), "--site", "site-3"))
	c.waitForTolerance(gateway, "site-0 site-1 site-3", 0)
	c.ApplyToNodes(c.KillNode, c.listSiteServers("site-0")...)
	c.API = c.connectOutside("site-0")
	c.Upload(clustertest.MakeContent(100))
	c.WaitUntil(func() error { return c.CheckRead(file) })
}
