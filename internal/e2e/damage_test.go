//go:build unix

package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestFsckVerifyReportsExactlyTheDamagedCopiesOnEveryRun(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.ShardCount, options.Settings.Target = localcluster.GeneratePeers(4), 1, 4
	})
	for range 20 {
		c.uploadToAll(clustertest.MakeContent(20_000))
	}
	name := c.ListNodes(localcluster.RolePeer)[0]
	getSize := func(path string) int64 { return mustSucceed(os.Stat(path))(t).Size() }
	paths := mustSucceed(filepath.Glob(filepath.Join(c.GetNode(name).DataDirectory, "packs", "*.pack")))(t)
	path := slices.MaxFunc(paths, func(left, right string) int { return cmp.Compare(getSize(left), getSize(right)) })
	file := mustSucceed(os.OpenFile(path, os.O_WRONLY, 0))(t)
	_, err := file.WriteAt(clustertest.MakeContent(int(getSize(path)/4)), getSize(path)/2)
	c.Require(errors.Join(err, file.Close()))
	var damagedIDs []string
	for _, status := range mustSucceed(pack.Inspect(c.GetNode(name).DataDirectory))(t) {
		if !status.Intact {
			damagedIDs = append(damagedIDs, status.FileID.String())
		}
	}
	slices.Sort(damagedIDs)

	requireFindings := func() {
		t.Helper()
		var report operator.CheckReport
		c.RequireOperatorCommand(cliutil.ExitDegraded, &report, "fsck", "--verify")
		var listedIDs []string
		for _, finding := range report.Findings {
			if slices.Contains(finding.Problems, wire.ProblemBadCopy) {
				listedIDs = append(listedIDs, finding.FileID)
			}
		}
		if slices.Sort(listedIDs); !slices.Equal(listedIDs, damagedIDs) {
			t.Fatalf("the files with a bad copy are %v; expected %v", listedIDs, damagedIDs)
		}
	}
	requireFindings()
	c.WaitUntil(func() error {
		status, err := wire.GetShardStatus.Call(t.Context(), c.Client().GetLeader(wire.GetShardGroup(0)), &wire.ShardRequest{})
		if expected := int64(20*4 - len(damagedIDs)); err == nil && status.CountedCopies != expected {
			return fmt.Errorf("%d copies count; expected %d", status.CountedCopies, expected)
		}
		return err
	})
	requireFindings()
}
