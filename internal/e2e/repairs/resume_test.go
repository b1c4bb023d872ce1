//go:build unix

package repairs

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMain(m *testing.M) { clustertest.Main(m, TestLargeRepairResumes) }

const (
	// At slowUplink, the bytes after interruptionBytes take 15 s, so the interruption precedes the end of the repair.
	videoBytes = 48 << 20
	slowUplink = "20Mbit/s"
	// A repair is interrupted after interruptionBytes. Only the parts in flight, which are 3 MiB, may be read again.
	interruptionBytes = 12 << 20
	maxRepeatedBytes  = interruptionBytes / 2
)

var copiedBytesPattern = regexp.MustCompile(`(?m)^\w+_copied_bytes_total (\S+)$`)

type repairCluster struct {
	*clustertest.Cluster
	sources []string
	// destination is the only peer without a copy. The leader's simulation tests the choice among several.
	destination string
	// copiedBytes has each gateway's latest counter.
	copiedBytes map[string]float64
}

// sumCopiedBytes returns what the gateways have read from peers for repair, including those that have stopped.
func (c *repairCluster) sumCopiedBytes() (total int) {
	for index, name := range c.ListNodes(localcluster.RoleGateway) {
		if c.IsNodeRunning(name) {
			response, err := c.SendRequest(index, http.MethodGet, "/metrics", nil)
			c.Require(err)
			c.copiedBytes[name], err = strconv.ParseFloat(string(copiedBytesPattern.FindSubmatch(response.Body)[1]), 64)
			c.Require(err)
		}
		total += int(c.copiedBytes[name])
	}
	return total
}

func (c *repairCluster) waitForCopiedBytes(expected int) {
	c.WaitUntil(func() error {
		if total := c.sumCopiedBytes(); total < expected {
			return fmt.Errorf("repair has read %d bytes; expected %d", total, expected)
		}
		return nil
	})
}

func stopSources(c *repairCluster) {
	c.ApplyToNodes(c.KillNode, c.sources...)
	c.waitForEndOfTransfer()
	c.ApplyToNodes(c.StartNode, c.sources...)
}

func (c *repairCluster) waitForEndOfTransfer() {
	c.WaitUntil(func() error {
		if count := c.GetStatus().ActiveTransfers; count > 0 {
			return fmt.Errorf("%d repairs are running; expected 0", count)
		}
		return nil
	})
}

func (c *repairCluster) setSourceUplinks(rate string) {
	for _, name := range c.sources {
		c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", c.GetNode(name).DataDirectory, "--uplink", rate)
	}
}

func pauseDestination(c *repairCluster) {
	c.ApplyToNodes(c.PauseNode, c.destination)
	c.WaitForPeersOnline(len(c.Options.Peers) - 2)
	c.waitForEndOfTransfer()
	c.ApplyToNodes(c.ResumeNode, c.destination)
}

func killLeader(c *repairCluster) {
	leader, err := c.FindLeader(c.T.Context(), wire.GetShardGroup(0))
	c.Require(err)
	c.ApplyToNodes(c.KillNode, leader)
}

func killCopyingGateway(c *repairCluster) {
	c.ApplyToNodes(c.KillNode, slices.MaxFunc(c.ListNodes(localcluster.RoleGateway), func(left, right string) int {
		return cmp.Compare(c.copiedBytes[left], c.copiedBytes[right])
	}))
}

func TestLargeRepairResumes(t *testing.T) {
	for name, test := range map[string]struct {
		serverCount int
		interrupt   func(*repairCluster)
	}{
		"sources stop":            {1, stopSources},
		"destination disconnects": {1, pauseDestination},
		"leader changes":          {3, killLeader},
		"gateway changes":         {3, killCopyingGateway},
	} {
		t.Run(name, func(t *testing.T) {
			c := &repairCluster{copiedBytes: map[string]float64{}, Cluster: clustertest.Start(t, func(options *localcluster.Options) {
				options.CoordinatorCount, options.GatewayCount = test.serverCount, test.serverCount
				options.Settings.ShardCount, options.Settings.Target = 1, 3
				options.Peers = options.Peers[:4]
			})}
			video, holders := c.UploadWithoutSpares(clustertest.MakeContent(videoBytes))
			c.sources, c.destination = holders[1:], c.ListNodes(localcluster.RolePeer)[len(holders)]
			c.setSourceUplinks(slowUplink)
			initialBytes := c.sumCopiedBytes()
			c.ApplyToNodes(c.KillNode, holders[0])
			c.waitForCopiedBytes(initialBytes + interruptionBytes)
			test.interrupt(c)
			c.WaitForPeersOnline(len(c.Options.Peers) - 1)
			c.setSourceUplinks("1Gbit/s")
			c.WaitForHolders(video, "online", 3)
			repeatedBytes := c.sumCopiedBytes() - initialBytes - videoBytes
			if t.Logf("repair read %d bytes twice", repeatedBytes); repeatedBytes > maxRepeatedBytes {
				t.Errorf("expected at most %d", maxRepeatedBytes)
			}
			c.ApplyToNodes(c.KillNode, c.sources...)
			c.WaitUntil(func() error { return c.CheckRead(video) })
		})
	}
}
