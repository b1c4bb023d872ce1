//go:build unix

// Package collections tests the commands that search, follow and check a collection.
package collections

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m, TestFeedFollowsConcurrentWritesThroughARestart) }

// testCluster has three shards, two gateways and the bucket "family".
type testCluster struct{ *clustertest.Cluster }

func startCluster(t *testing.T) testCluster {
	c := testCluster{clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.ShardCount, options.GatewayCount = localcluster.GeneratePeers(4), 3, 3, 2
	})}
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/family", nil)
	return c
}

func computeHash(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

// writeFiles returns a new directory. files has pairs of a relative path and its content.
func (c testCluster) writeFiles(files ...string) (directory string) {
	directory = c.T.TempDir()
	for ; len(files) > 0; files = files[2:] {
		path := filepath.Join(directory, files[0])
		c.Require(os.MkdirAll(filepath.Dir(path), 0o700))
		c.Require(os.WriteFile(path, []byte(files[1]), 0o600))
	}
	return directory
}

// putDirectory repeats a put that is refused while the machine is slow.
func (c testCluster) putDirectory(arguments ...string) (result clustertest.CommandResult) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if result = c.RunCommand(append([]string{"put"}, arguments...)...); result.ExitCode != cliutil.ExitSuccess {
			return fmt.Errorf("put has exit code %d: %s", result.ExitCode, result.Log)
		}
		return nil
	})
	return result
}

// requireText checks a command's exit code, and that its two outputs together contain each of expected.
func (c testCluster) requireText(code cliutil.ExitCode, arguments []string, expected ...string) {
	c.T.Helper()
	result := c.RunCommand(arguments...)
	for _, text := range expected {
		if result.ExitCode != code || !strings.Contains(string(result.Output)+result.Log, text) {
			c.T.Fatalf("holdfast %+q has exit code %d; expected %d and %+q:\n%s%s", arguments, result.ExitCode, code, text, result.Output, result.Log)
		}
	}
}

// requireKeys checks the keys under a prefix of "family", without the prefix and separated by spaces.
func (c testCluster) requireKeys(prefix, expected string) {
	c.T.Helper()
	var keys []string
	for object, err := range c.API.ListObjects(c.T.Context(), client.Name{Bucket: "family", Key: prefix}) {
		c.Require(err)
		keys = append(keys, strings.TrimPrefix(object.Key, prefix))
	}
	if actual := strings.Join(keys, " "); actual != expected {
		c.T.Fatalf("the keys under %+q are %+q; expected %+q", prefix, actual, expected)
	}
}
