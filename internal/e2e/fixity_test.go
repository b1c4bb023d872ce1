//go:build unix

package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/gateway/dashboard"
)

func TestFsckChecksPrefixAndSampleAndWritesFixityReport(t *testing.T) {
	c := startThreePeerCluster(t)
	files := map[string]string{"1970/a,b.txt": "first"}
	for index := range 39 {
		files[fmt.Sprint("1980/", index)] = fmt.Sprint("content ", index)
	}
	c.runClient(cliutil.ExitSuccess, "put", c.writeTree(files), "photos")
	var report operator.CheckReport
	for _, flag := range []string{"--verify", "--prefix=photos"} {
		// A sample of none or all has probability 2^-39.
		if c.RequireOperatorCommand(cliutil.ExitSuccess, &report, "fsck", "--sample=0.5", flag); report.FileCount == 0 || report.FileCount >= 40 {
			t.Errorf("--sample=0.5 %s checked %d of 40 files", flag, report.FileCount)
		}
	}
	for flag, expected := range map[string]cliutil.ExitCode{
		"--sample=0": cliutil.ExitUsage, "--sample=NaN": cliutil.ExitUsage, "--prefix=": cliutil.ExitUsage,
		"--prefix=photo": cliutil.ExitNotFound, "--report=" + c.Manifest().ClusterFile: cliutil.ExitConflict,
	} {
		c.RequireOperatorCommand(expected, nil, "fsck", flag)
	}
	path := filepath.Join(t.TempDir(), "fixity.csv")
	requireRow := func(code cliutil.ExitCode, expected ...string) {
		t.Helper()
		c.RequireOperatorCommand(code, &report, "fsck", "--prefix=photos/1970/", "--report="+path)
		rows := mustSucceed(csv.NewReader(bytes.NewReader(mustSucceed(os.ReadFile(path))(t))).ReadAll())(t)
		object := []string{"photos/1970/a,b.txt", fmt.Sprintf("%x", sha256.Sum256([]byte("first"))), "5"}
		if len(rows) != 2 || !slices.Equal(rows[1][:3], object) || !slices.Equal(rows[1][4:4+len(expected)], expected) {
			t.Fatalf("the report is %q; expected one row with %q and %q", rows, object, expected)
		}
	}
	requireRow(cliutil.ExitSuccess, "pass", "3", "0", "0", "")

	peers := c.ListNodes(localcluster.RolePeer)
	c.ApplyToNodes(c.KillNode, peers...)
	c.WaitForPeersOnline(0)
	requireRow(cliutil.ExitUnreadable, "unverified", "0", "0", "3", "unreachable")
	if holders := report.Findings[0].AbsentHolders; len(holders) != 3 || !slices.Contains(peers, holders[0].Name) {
		t.Errorf("the absent holders are %v; expected %v", holders, peers)
	}
	waitForDashboard(c, "risks", func(risks dashboard.Risks) bool {
		isMisnamed := func(file dashboard.FileAtRisk) bool { return files[strings.TrimPrefix(file.Name, "photos/")] == "" }
		return len(risks.Files) > 0 && !slices.ContainsFunc(risks.Files, isMisnamed) && len(risks.Volunteers) == 3 && risks.Volunteers[0].UnreachableFiles == 40
	})

	c.erasePacks(peers...)
	c.ApplyToNodes(c.StartNode, peers...)
	c.WaitForPeersOnline(3)
	requireRow(cliutil.ExitUnreadable, "fail", "0")
}
