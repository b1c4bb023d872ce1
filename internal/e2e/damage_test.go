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
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestFsckVerifyReportsExactlyTheDamagedCopiesOnEveryRun(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.ShardCount, options.Settings.Target = localcluster.GeneratePeers(4), 1, 4
	})
	for range 20 {
		c.uploadToAll(makeContent(20_000))
	}
	name := c.listNodes(localcluster.RolePeer)[0]
	getSize := func(path string) int64 { return mustSucceed(os.Stat(path))(t).Size() }
	paths := mustSucceed(filepath.Glob(filepath.Join(c.getDataDirectory(name), "packs", "*.pack")))(t)
	path := slices.MaxFunc(paths, func(left, right string) int { return cmp.Compare(getSize(left), getSize(right)) })
	file := mustSucceed(os.OpenFile(path, os.O_WRONLY, 0))(t)
	_, err := file.WriteAt(makeContent(int(getSize(path)/4)), getSize(path)/2)
	c.require(errors.Join(err, file.Close()))
	var damagedIDs []string
	for _, status := range mustSucceed(pack.Inspect(c.getDataDirectory(name)))(t) {
		if !status.Intact {
			damagedIDs = append(damagedIDs, status.FileID.String())
		}
	}
	slices.Sort(damagedIDs)

	requireFindings := func() {
		t.Helper()
		var report operator.CheckReport
		c.runOperatorCommand(cliutil.ExitDegraded, &report, "fsck", "--verify")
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
	c.waitUntil(func() error {
		status, err := wire.GetShardStatus.Call(t.Context(), c.Client().GetLeader(wire.GetShardGroup(0)), &wire.ShardRequest{})
		if expected := int64(20*4 - len(damagedIDs)); err == nil && status.CountedCopies != expected {
			return fmt.Errorf("%d copies count; expected %d", status.CountedCopies, expected)
		}
		return err
	})
	requireFindings()
}
