//go:build unix

package collections

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// runManualCommands runs the first group of pattern in docs/applications.md, with the cluster's program and S3 keys.
func (c testCluster) runManualCommands(pattern, suffix string) string {
	c.T.Helper()
	manual, err := os.ReadFile("../../../docs/applications.md")
	c.Require(err)
	match := regexp.MustCompile(pattern).FindSubmatch(manual)
	if match == nil {
		c.T.Fatalf("the manual has no match for %s", pattern)
	}
	command, access := exec.CommandContext(c.T.Context(), "bash", "-ec", string(match[1])+suffix), c.Manifest().S3
	command.Dir = c.T.TempDir()
	c.Require(os.Symlink(clustertest.Executable, filepath.Join(command.Dir, "holdfast")))
	command.Env = []string{
		"PATH=" + command.Dir + ":" + os.Getenv("PATH"), "HOME=" + command.Dir, "HOLDFAST_CLUSTER=" + c.GetManifestPath(),
		"S3_ENDPOINT=" + access.Endpoints[0], "AWS_ACCESS_KEY_ID=" + access.AccessKey, "AWS_SECRET_ACCESS_KEY=" + access.SecretKey,
	}
	output, err := command.CombinedOutput()
	if err != nil {
		c.T.Fatalf("the commands failed with %v: %s", err, output)
	}
	return string(output)
}

func TestManualsProceduresAcceptUnusualNames(t *testing.T) {
	for _, program := range []string{"jq", "rclone", "sha256sum"} {
		if _, err := exec.LookPath(program); err != nil {
			testutil.ReportMissingPrerequisite(t, program+" is not installed")
		}
	}
	c := startCluster(t)
	c.putDirectory(c.writeFiles("Icon\r", "1", "two\nlines", "2", `back\nslash`, "3", "a\x01b", "4"), "photos")
	c.runManualCommands("without Holdfast:\n\n```sh\n([^`]*)", "")
	// Without retries, rclone fails instead of stalling on a listing that it cannot parse.
	log := c.runManualCommands(`(?m)^(rclone config create (.*\\\n)*.*)`, "\nrclone lsf -vv --retries 1 --low-level-retries 1 holdfast:photos")
	if regexp.MustCompile(`(?i)retry`).MatchString(regexp.MustCompile(`.*starting with parameters.*`).ReplaceAllString(log, "")) {
		t.Errorf("rclone repeated its listing: %s", log)
	}
	c.requireText(cliutil.ExitSuccess, []string{"fsck", "--cluster-file", c.Manifest().ClusterFile, "--prefix", "s3://photos/", "--json"}, `"file_count":4`)
}

func TestExpiredCursorIsReportedBeforeItIsReplaced(t *testing.T) {
	c := startCluster(t)
	next := []string{"changes", "family", "--json", "--cursor-file", filepath.Join(t.TempDir(), "cursor")}
	first := append(next[:len(next):len(next)], "--from-now")
	c.RequireCommand(cliutil.ExitSuccess, first...)
	backupPath := c.TakeBackup()
	c.DestroyNodes(c.ListServers()...)
	c.AcceptLoss(backupPath)
	c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets/family", nil)
	c.requireText(cliutil.ExitFailure, first, `"code":"cursor_expired"`)
	c.requireText(cliutil.ExitFailure, next, `"code":"cursor_expired"`)
	c.RequireCommand(cliutil.ExitSuccess, first...)
	c.RequireCommand(cliutil.ExitSuccess, next...)
}
