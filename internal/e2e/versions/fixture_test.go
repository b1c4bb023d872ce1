//go:build unix

package versions

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/transfer"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
)

func TestMain(m *testing.M) {
	clustertest.Main(m, TestUndeleteThatRacesWithEndOfVersionHasItsFileOrFails, TestUndeleteBringsBackRemovedAlbumAndItsBucket)
}

// testCluster has the bucket "family". Its methods take names as BUCKET/KEY.
type testCluster struct{ *clustertest.Cluster }

func startCluster(t *testing.T, configure func(*localcluster.Options)) testCluster {
	c := testCluster{clustertest.Start(t, func(options *localcluster.Options) {
		if options.Peers, options.Settings.Target = localcluster.GeneratePeers(4), 4; configure != nil {
			configure(options)
		}
	})}
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/family", nil)
	return c
}

func makeContent() []byte { return clustertest.MakeContent(1000) }

func computeHash(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func makeFilePath(content []byte) string { return "/v1/files/" + computeHash(content) }

func parseName(text string) (name client.Name) {
	name.Bucket, name.Key, _ = strings.Cut(text, "/")
	return name
}

func makePath(resource, name string) string {
	return "/v1/buckets/" + parseName(name).Bucket + "/" + resource + "/" + url.PathEscape(parseName(name).Key)
}

// putNewContent returns the random content that it has stored.
func (c testCluster) putNewContent(name string) []byte {
	c.T.Helper()
	content := makeContent()
	c.RequireStatus(http.StatusOK, http.MethodPut, makePath("objects", name), content)
	return content
}

func (c testCluster) deleteObject(name string) {
	c.T.Helper()
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, makePath("objects", name), nil)
}

func (c testCluster) requireContent(name string, expected []byte) {
	c.T.Helper()
	if body := c.RequireStatus(http.StatusOK, http.MethodGet, makePath("objects", name), nil).Body; !bytes.Equal(body, expected) {
		c.T.Fatalf("%s has SHA-256 %s; expected %s", name, computeHash(body), computeHash(expected))
	}
}

// requireVersions takes the contents of a name's retained versions, the latest first.
func (c testCluster) requireVersions(name string, expected ...[]byte) []client.Version {
	c.T.Helper()
	var page client.VersionPage
	path := "/v1/buckets/" + parseName(name).Bucket + "/versions?key=" + url.QueryEscape(parseName(name).Key)
	c.Require(json.Unmarshal(c.RequireStatus(http.StatusOK, http.MethodGet, path, nil).Body, &page))
	if !slices.EqualFunc(page.Versions, expected, func(version client.Version, content []byte) bool { return version.SHA256 == computeHash(content) }) {
		c.T.Fatalf("%s has the versions %+v; expected %d others", name, page.Versions, len(expected))
	}
	return page.Versions
}

// requireSummary runs a batch command that must succeed.
func (c testCluster) requireSummary(doneCount, unchangedCount int, arguments ...string) {
	c.T.Helper()
	var summary transfer.Summary
	c.Require(json.Unmarshal(c.RequireCommand(cliutil.ExitSuccess, append(arguments, "--json")...), &summary))
	if summary.DoneCount != doneCount || summary.UnchangedCount != unchangedCount {
		c.T.Fatalf("%v has %d done and %d unchanged; expected %d and %d", arguments, summary.DoneCount, summary.UnchangedCount, doneCount, unchangedCount)
	}
}

// requireNames compares the last field of each line of a command's output.
func (c testCluster) requireNames(expected []string, arguments ...string) {
	c.T.Helper()
	var actual []string
	for line := range strings.Lines(string(c.RequireCommand(cliutil.ExitSuccess, arguments...))) {
		fields := strings.Fields(line)
		actual = append(actual, fields[len(fields)-1])
	}
	if !slices.Equal(actual, expected) {
		c.T.Fatalf("%v lists %q; expected %q", arguments, actual, expected)
	}
}

// createCredential returns the header of a new credential.
func (c testCluster) createCredential(flags ...string) []string {
	c.T.Helper()
	var created struct {
		Token string `json:"token"`
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, &created, append([]string{"credentials", "create", "test"}, flags...)...)
	return []string{"Authorization", "Bearer " + created.Token}
}

// openStore returns a store in the test's process, whose Sweep can take any reference for an old one.
func (c testCluster) openStore() *names.Store {
	file, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	store := names.New(names.Config{Key: file.Key, Cluster: c.Client()})
	c.T.Cleanup(store.Close)
	return store
}

func (c testCluster) sweepAllReferences() {
	c.T.Helper()
	store := c.openStore()
	c.WaitUntil(func() error { return store.Sweep(c.T.Context(), time.Now(), time.Time{}) })
}

func (c testCluster) waitForCounts(fileCount, versionCount int64) {
	c.T.Helper()
	c.WaitUntil(func() error {
		status, err := c.API.GetStatus(c.T.Context())
		if err == nil && (status.FileCount != fileCount || status.VersionCount != versionCount) {
			err = fmt.Errorf("the cluster has %d files and %d versions; expected %d and %d", status.FileCount, status.VersionCount, fileCount, versionCount)
		}
		return err
	})
}

// markTime returns a time in a millisecond after those of all earlier changes, and before those of all later ones.
func markTime() string {
	time.Sleep(time.Millisecond)
	defer time.Sleep(time.Millisecond)
	return time.Now().Format(time.RFC3339Nano)
}
