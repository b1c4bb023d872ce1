package consensus

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// restoreEpoch replaces the group with an empty one, and returns the replaced disks.
func (c *testCluster) restoreEpoch(restoreTime time.Time) (replaced []vfs.FS) {
	stopNodes(c.nodes...)
	for _, node := range c.nodes {
		replaced, node.filesystem = append(replaced, node.filesystem), makeEmptyDisk(node)
	}
	c.acknowledged = map[uint64][]byte{}
	startNodes(c.nodes...)
	for _, node := range c.nodes {
		testutil.RequireNoError(c.t, node.host.Load().Restore(testGroupID, RestoreOptions{
			Voters: listAddresses(c.nodes), Time: restoreTime,
			Seed: writeTestSeed,
		}))
	}
	c.changeStores(c.stores[:3]...)
	c.commitCommands(3)
	c.verifyReplicas(c.nodes...)
	for _, node := range c.nodes {
		testutil.WaitUntil(c.t, "the node has recovered", func() bool { return !node.getStatus().Recovering })
	}
	return replaced
}

func TestDiskOfReplacedEpochOverwritesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		clockChange                time.Duration
		restartCount, oldDiskCount int
	}{
		"earlier clock":                     {-time.Hour, 1, 1},
		"earlier clock and a full restart":  {-time.Hour, 3, 1},
		"earlier clock and a fenced store":  {-time.Hour, 3, 1},
		"later clock":                       {time.Hour, 1, 1},
		"later clock and a full restart":    {time.Hour, 3, 1},
		"later clock and a majority of old": {time.Hour, 2, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, now := newTestCluster(t, 3), time.Now()
			startStores(c.stores...)
			c.restoreEpoch(now)
			if test.clockChange < 0 { // A store that survived would have told the operator its ballot.
				ballot := c.nodes[0].getStatus().Ballot
				stopNodes(c.nodes...)
				wipeStores(c.stores...)
				if strings.Contains(name, "fenced") {
					_, err := logstore.FenceMethod.Call(t.Context(), c.stores[0], &logstorepb.FenceRequest{GroupId: testGroupID, Ballot: ballot})
					testutil.RequireNoError(t, err)
				}
			}
			replaced := c.restoreEpoch(now.Add(test.clockChange))
			stopNodes(c.nodes[:test.restartCount]...)
			for index, node := range c.nodes[:test.oldDiskCount] {
				node.filesystem = replaced[index]
			}
			startNodes(c.nodes[:test.restartCount]...)
			if test.clockChange < 0 {
				time.Sleep(observationPeriod)
				if !c.nodes[0].getStatus().Recovering {
					t.Fatal("the disk of the replaced epoch has recovered")
				}
				stopNodes(c.nodes[0])
				c.nodes[0].filesystem = makeEmptyDisk(c.nodes[0])
				startNodes(c.nodes[0])
			}
			c.commitCommands(3)
			c.verifyReplicas(c.nodes...)
		})
	}
}
