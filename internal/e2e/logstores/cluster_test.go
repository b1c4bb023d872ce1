//go:build unix

package logstores

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const (
	bucket      = "album"
	writerCount = 8
)

func TestMain(m *testing.M) {
	clustertest.Main(m, TestWipedStoreIsRefilled, TestStandaloneStoreIsUsedUntilItsRemoval)
}

// cluster records the objects that were acknowledged.
type cluster struct {
	*clustertest.Cluster
	contents [][]byte
}

func startCluster(t *testing.T, coordinatorCount, gatewayCount int, editors ...func(*localcluster.Options)) *cluster {
	c := &cluster{Cluster: clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.GatewayCount, options.Peers, options.Settings.Target = coordinatorCount, gatewayCount, localcluster.GeneratePeers(4), 3
		for _, editOptions := range editors {
			editOptions(options)
		}
	})}
	c.WaitUntil(func() error { return c.API.CreateBucket(t.Context(), bucket) })
	c.API = c.Connect(c.Manifest().Gateways[0])
	c.writeObjects()
	return c
}

func makeName(index int) client.Name {
	return client.Name{Bucket: bucket, Key: fmt.Sprint("photo-", index)}
}

// writeObjects adds objects concurrently. It repeats a refused request, as a client does.
func (c *cluster) writeObjects() {
	c.T.Helper()
	var writers errgroup.Group
	for range writerCount {
		name, content := makeName(len(c.contents)), clustertest.MakeContent(1000)
		c.contents = append(c.contents, content)
		writers.Go(func() error {
			return clustertest.Poll(clustertest.WaitTimeout, func() error {
				_, err := c.API.PutObject(c.T.Context(), name, bytes.NewReader(content), int64(len(content)), client.PutOptions{})
				return err
			})
		})
	}
	c.Require(writers.Wait())
}

// requireObjects waits while the cluster is unavailable. Any other answer must be right.
func (c *cluster) requireObjects() {
	c.T.Helper()
	for index, expected := range c.contents {
		c.WaitUntil(func() error {
			var actual bytes.Buffer
			_, err := c.API.GetObject(c.T.Context(), makeName(index), &actual)
			if !errors.Is(err, client.ErrUnavailable) && (err != nil || !bytes.Equal(actual.Bytes(), expected)) {
				c.T.Fatalf("object %d has %d bytes and error %v; expected its acknowledged content", index, actual.Len(), err)
			}
			return err
		})
	}
}

func (c *cluster) listLinkAddresses(names ...string) (addresses []string) {
	for _, name := range names {
		for _, argument := range c.GetNode(name).Command {
			if address, ok := strings.CutPrefix(argument, "--link-address="); ok {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

// extraServer is a process that the cluster's manifest does not list.
type extraServer struct {
	linkAddress string
	start, kill func()
}

// startServer starts a gateway or a log store with an empty disk at a new address.
func (c *cluster) startServer(role string, flags ...string) *extraServer {
	server := &extraServer{linkAddress: c.SelectAddress()}
	arguments := []string{role, "--cluster-file", c.Manifest().ClusterFile, "--data-directory", c.T.TempDir(), "--link-address", server.linkAddress}
	server.start = func() { server.kill = c.StartCommand(c.NewCommand(append(arguments, flags...)...)) }
	server.start()
	return server
}

func (c *cluster) refillStores() {
	c.T.Helper()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "log-stores", "refill", "--confirm-current", "--wait=1m")
}

// waitForGroups waits until log-stores list shows that every group passes isExpected.
func (c *cluster) waitForGroups(isExpected func(client.LogGroup) bool) (log client.CatalogLog) {
	c.T.Helper()
	c.WaitUntil(func() error {
		log = client.CatalogLog{}
		c.RequireOperatorCommand(cliutil.ExitSuccess, &log, "log-stores", "list")
		if len(log.Groups) == 0 || slices.ContainsFunc(log.Groups, func(group client.LogGroup) bool { return !isExpected(group) }) {
			return fmt.Errorf("a group is not in the expected state: %+v", log)
		}
		return nil
	})
	return log
}

// waitForStores waits until every group has exactly the stores at addresses, and all are current.
func (c *cluster) waitForStores(addresses ...string) client.CatalogLog {
	c.T.Helper()
	return c.waitForGroups(func(group client.LogGroup) bool {
		return group.State == client.LogHealthy && !group.IsChanging && len(group.Copies) == len(addresses) &&
			!slices.ContainsFunc(addresses, func(address string) bool { return findCopy(group, address).Address == "" })
	})
}

func findCopy(group client.LogGroup, address string) client.LogCopy {
	if index := slices.IndexFunc(group.Copies, func(logCopy client.LogCopy) bool { return logCopy.Address == address }); index >= 0 {
		return group.Copies[index]
	}
	return client.LogCopy{}
}
