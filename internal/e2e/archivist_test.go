//go:build unix

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/transfer"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func configureSmallCluster(options *localcluster.Options) {
	options.Peers, options.GatewayCount, options.Settings.Target = localcluster.GeneratePeers(4), 2, 3
}

// runClient returns a client command's standard output. No command may print an escape character.
func (c *testCluster) runClient(expected cliutil.ExitCode, arguments ...string) string {
	c.T.Helper()
	result := c.RunCommand(arguments...)
	if result.ExitCode != expected || strings.ContainsAny(string(result.Output)+result.Log, "\x1b\u009b") {
		c.T.Fatalf("holdfast %q has exit code %d; expected %d and no control characters\n%q\n%s", arguments, result.ExitCode, expected, result.Output, result.Log)
	}
	return string(result.Output)
}

// expectSummary runs a batch. counts are those of done, unchanged, ignored and failed files.
func (c *testCluster) expectSummary(expected cliutil.ExitCode, counts [4]int, arguments ...string) {
	c.T.Helper()
	var summary transfer.Summary
	c.Require(json.Unmarshal([]byte(c.runClient(expected, append(arguments, "--json")...)), &summary))
	if [4]int{summary.DoneCount, summary.UnchangedCount, len(summary.Ignored), len(summary.Failed)} != counts {
		c.T.Fatalf("holdfast %q: summary is %+v; expected the counts %v", arguments, summary, counts)
	}
}

func (c *testCluster) writeTree(files map[string]string) (directory string) {
	directory = c.T.TempDir()
	for path, content := range files {
		c.Require(os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o700))
		c.Require(os.WriteFile(filepath.Join(directory, path), []byte(content), 0o600))
	}
	return directory
}

// expectTree compares every regular file under directory.
func (c *testCluster) expectTree(directory string, expected map[string]string) {
	c.T.Helper()
	actual := map[string]string{}
	c.Require(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			content, err = os.ReadFile(path)
			actual[path[len(directory)+1:]] = string(content)
		}
		return err
	}))
	if !maps.Equal(actual, expected) {
		c.T.Fatalf("the content of %q differs from that of the expected %q", slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
	}
}

func TestDirectoryRoundTrip(t *testing.T) {
	c := startCluster(t, configureSmallCluster)
	files := map[string]string{
		"empty": "", "a/b/video.mp4": string(clustertest.MakeContent(9<<20 + 1)), "日本語/Ünï 👩‍👧.txt": "1", `back\slash %2F?#+&`: "2", "esc\x1b[2J\u009b\n": "3", "-r": "4",
	}
	source, output, modTime := c.writeTree(files), t.TempDir(), time.Date(1965, 3, 4, 5, 6, 7, 250e6, time.UTC)
	c.Require(os.Mkdir(filepath.Join(source, "nothing"), 0o700))
	c.Require(os.Symlink("empty", filepath.Join(source, "link")))
	c.Require(syscall.Mkfifo(filepath.Join(source, "pipe"), 0o600))
	c.Require(os.Chtimes(filepath.Join(source, "-r"), modTime, modTime))
	c.expectSummary(cliutil.ExitSuccess, [4]int{7, 0, 2, 0}, "put", source, "family/1998")

	// The remaining gateway serves everything from here on.
	c.Require(c.KillNode(c.ListNodes(localcluster.RoleGateway)[0]))
	c.expectSummary(cliutil.ExitSuccess, [4]int{0, 7, 2, 0}, "put", source, "family/1998")
	c.expectSummary(cliutil.ExitSuccess, [4]int{6, 0, 0, 0}, "get", "family/1998", output)
	c.expectTree(output, files)
	if info, err := os.Stat(filepath.Join(output, "-r")); err != nil || !info.ModTime().Equal(modTime) {
		t.Errorf("the fetched file is %v, %v; expected the time %v", info, err, modTime)
	}
	c.Require(os.Remove(filepath.Join(output, "nothing")))
	if listing := c.runClient(cliutil.ExitSuccess, "ls", "-r", "family"); strings.Count(listing, "\n") != 7 || !strings.Contains(listing, "Ünï 👩‍👧") {
		t.Errorf("ls printed %q; expected 7 lines", listing)
	}
	c.runClient(cliutil.ExitSuccess, "ls", "family/1998", "--json")
	c.runClient(cliutil.ExitNotFound, "ls", "family/199")
	c.runClient(cliutil.ExitNotFound, "get", "family/\x1b[2J", output)
	if completions := c.runClient(cliutil.ExitSuccess, "__complete", "get", "family/1998/e"); !strings.HasPrefix(completions, "family/1998/empty\n:") {
		t.Errorf("the completions are %q; expected only family/1998/empty", completions)
	}

	// Different content of the same size is a conflict in both directions.
	c.Require(os.WriteFile(filepath.Join(source, "-r"), []byte("5"), 0o600))
	c.expectSummary(cliutil.ExitConflict, [4]int{0, 6, 2, 1}, "put", source, "family/1998")
	c.expectSummary(cliutil.ExitSuccess, [4]int{1, 6, 2, 0}, "put", source, "family/1998", "--overwrite")
	c.expectSummary(cliutil.ExitConflict, [4]int{0, 5, 0, 1}, "get", "family/1998", output)
	c.expectTree(output, files)
	c.expectSummary(cliutil.ExitSuccess, [4]int{1, 5, 0, 0}, "get", "family/1998", output, "--overwrite")
	files["-r"] = "5"
	c.expectTree(output, files)

	c.runClient(cliutil.ExitUsage, "mv", "family/1998", "family/1999")
	// A bare word is more likely a new name within the directory than a new bucket.
	c.runClient(cliutil.ExitUsage, "mv", "family/1998/-r", "renamed.txt")
	c.runClient(cliutil.ExitUsage, "mv", "-r", "family/1998", "1999")
	c.runClient(cliutil.ExitNotFound, "ls", "renamed.txt")
	c.runClient(cliutil.ExitSuccess, "cp", "family/1998/-r", "other/")
	c.runClient(cliutil.ExitSuccess, "cp", "family/1998/empty", "other")
	c.runClient(cliutil.ExitConflict, "mv", "family/1998/-r", "family/1998/empty")
	c.runClient(cliutil.ExitSuccess, "mv", "family/1998/-r", "family/1998/-r")
	c.expectSummary(cliutil.ExitSuccess, [4]int{7, 0, 0, 0}, "cp", "-r", "family/1998", "family/1998-old")
	c.expectSummary(cliutil.ExitSuccess, [4]int{7, 0, 0, 0}, "mv", "-r", "family/1998-old", "family/19980")
	c.runClient(cliutil.ExitNotFound, "ls", "family/1998-old")
	c.runClient(cliutil.ExitUsage, "rm", "family/1998")
	c.expectSummary(cliutil.ExitSuccess, [4]int{7, 0, 0, 0}, "rm", "-r", "family/1998")
	c.runClient(cliutil.ExitConflict, "bucket", "delete", "family")
	output = t.TempDir()
	c.expectSummary(cliutil.ExitSuccess, [4]int{6, 0, 0, 0}, "get", "family/19980/", output)
	c.expectTree(output, files)
	if description := c.runClient(cliutil.ExitSuccess, "stat", "family/19980/-r"); strings.Count(description, `"peer-`) < 3 {
		t.Errorf("stat printed %q; expected three holders", description)
	}
}

func TestPutOfSingleFiles(t *testing.T) {
	c := startCluster(t, configureSmallCluster)
	directory := c.writeTree(map[string]string{"note": "text", "huge": ""})
	hash := strings.TrimSpace(c.runClient(cliutil.ExitSuccess, "put", filepath.Join(directory, "note")))
	c.runClient(cliutil.ExitSuccess, "cp", hash, "notes/first.txt")
	c.runClient(cliutil.ExitSuccess, "put", filepath.Join(directory, "note"), "notes/more/")
	c.runClient(cliutil.ExitSuccess, "put", filepath.Join(directory, "huge"), "notes/empty")
	c.runClient(cliutil.ExitConflict, "put", filepath.Join(directory, "note"), "notes/empty")
	c.runClient(cliutil.ExitConflict, "rm", hash)

	// Hashing this sparse file would outlast the timeout, whose exit code differs.
	c.Require(os.Truncate(filepath.Join(directory, "huge"), 1<<40))
	if output := c.runClient(cliutil.ExitFailure, "put", filepath.Join(directory, "huge"), "notes", "--json", "--timeout", clustertest.WaitTimeout.String()); !strings.Contains(output, "too large") {
		t.Errorf("put of 1 TiB printed %q; expected a refusal of its size", output)
	}
	output := t.TempDir()
	c.expectSummary(cliutil.ExitSuccess, [4]int{3, 0, 0, 0}, "get", "s3://notes", output)
	c.expectTree(output, map[string]string{"first.txt": "text", "more/note": "text", "empty": ""})
}

func TestKeysStayInOutputDirectory(t *testing.T) {
	c := startCluster(t, configureSmallCluster)
	c.Require(c.API.CreateBucket(t.Context(), "hostile"))
	parent := c.writeTree(map[string]string{"outside/kept": "kept", "output/inside/kept": "kept"})
	output := filepath.Join(parent, "output")
	for link, target := range map[string]string{"escape": "../outside", "escape-file": "../outside/kept", "alias": "inside", "dangling": "../created"} {
		c.Require(os.Symlink(target, filepath.Join(output, link)))
	}
	refusedKeys := []string{
		"../outside/kept", "..", ".", "a/../../created", parent + "/outside/kept", "a//b", "./valid", "data/", "clash",
		"escape/kept", "escape-file", "alias/kept", "dangling", ".holdfast-1.partial", strings.Repeat("n", 300),
	}
	for _, key := range append([]string{"valid", "clash/file"}, refusedKeys...) {
		_, err := c.API.PutObject(t.Context(), client.Name{Bucket: "hostile", Key: key}, strings.NewReader(key), int64(len(key)), client.PutOptions{})
		c.Require(err)
	}
	c.expectSummary(cliutil.ExitFailure, [4]int{2, 0, 0, len(refusedKeys)}, "get", "hostile", output, "--overwrite")
	c.expectSummary(cliutil.ExitFailure, [4]int{0, 0, 0, 1}, "get", "hostile/..", output)
	c.expectTree(parent, map[string]string{"outside/kept": "kept", "output/inside/kept": "kept", "output/valid": "valid", "output/clash/file": "clash/file"})
	if content := c.runClient(cliutil.ExitSuccess, "get", "hostile/a/../../created"); content != "a/../../created" {
		t.Errorf("get of one unsafe key printed %q; expected its content", content)
	}
}

func TestKilledDownloadResumes(t *testing.T) {
	c := startCluster(t, configureSmallCluster)
	const stallOffset = 8 << 20
	content := clustertest.MakeContent(stallOffset + 5<<20)
	c.runClient(cliutil.ExitSuccess, "put", filepath.Join(c.writeTree(map[string]string{"tape": string(content)}), "tape"), "videos")
	gatewayURL, err := url.Parse(c.Manifest().Gateways[0])
	c.Require(err)
	var isStalling atomic.Bool
	var earlyRangeCount atomic.Int64
	forwarder := httputil.NewSingleHostReverseProxy(gatewayURL)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var offset int
		if _, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &offset); offset >= stallOffset && isStalling.Load() {
			<-request.Context().Done()
			return
		} else if offset < stallOffset && strings.HasPrefix(request.URL.Path, "/v1/files/") {
			earlyRangeCount.Add(1)
		}
		forwarder.ServeHTTP(writer, request)
	}))
	defer proxy.Close()

	for _, isDamaged := range []bool{false, true} {
		output := t.TempDir()
		arguments := []string{"get", "videos", output, "--gateway", proxy.URL}
		isStalling.Store(true)
		command := c.NewCommand(arguments...)
		c.Require(command.Start())
		var partialPaths []string
		c.WaitUntil(func() error {
			if partialPaths, _ = filepath.Glob(filepath.Join(output, "*")); len(partialPaths) == 1 {
				if partial, _ := os.ReadFile(partialPaths[0]); bytes.Equal(partial, content[:stallOffset]) {
					return nil
				}
			}
			return fmt.Errorf("the output is %q; expected one file of %d bytes", partialPaths, stallOffset)
		})
		c.Require(command.Process.Kill())
		if command.Wait() == nil || filepath.Base(partialPaths[0]) == "tape" {
			t.Fatalf("the killed download succeeded, or left %s", partialPaths[0])
		}
		if isDamaged {
			c.Require(os.WriteFile(partialPaths[0], make([]byte, stallOffset), 0o600))
		}
		isStalling.Store(false)
		earlyRangeCount.Store(0)
		c.expectSummary(cliutil.ExitSuccess, [4]int{1, 0, 0, 0}, arguments...)
		c.expectTree(output, map[string]string{"tape": string(content)})
		if (earlyRangeCount.Load() > 0) != isDamaged {
			t.Errorf("with isDamaged=%t, the rerun fetched %d ranges below offset %d", isDamaged, earlyRangeCount.Load(), stallOffset)
		}
	}
}

func TestMistakenArgumentsChangeNothing(t *testing.T) {
	c := startCluster(t, configureSmallCluster)
	files := map[string]string{"one.jpg": "1", "two.jpg": "2", "scans/scans/page": "3"}
	directory := c.writeTree(files)
	expectExitCode := func(expected cliutil.ExitCode, line string) {
		t.Helper()
		command := c.NewCommand(strings.Fields(line)...)
		command.Dir = directory
		if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != int(expected) {
			t.Errorf("holdfast %s: %v; expected exit code %d\n%s", line, err, expected, output)
		}
	}
	expectExitCode(cliutil.ExitSuccess, "put . family")
	for _, line := range []string{
		"put one.jpg two.jpg", "put one.jpg family/.", "put one.jpg family//one.jpg", "put scans family/../scans",
		"mv family/one.jpg family/./", "mv -r family/scans family/scans/old", "mv -r family/scans family",
	} {
		expectExitCode(cliutil.ExitUsage, line)
	}
	if buckets := mustSucceed(c.API.ListBuckets(t.Context()))(t); len(buckets) != 1 {
		t.Errorf("the buckets are %v; expected only family", buckets)
	}
	output := t.TempDir()
	c.expectSummary(cliutil.ExitSuccess, [4]int{3, 0, 0, 0}, "get", "family", output)
	c.expectTree(output, files)
	expectExitCode(cliutil.ExitSuccess, "put one.jpg s3://two.jpg")
	expectExitCode(cliutil.ExitSuccess, "put scans scans")
}

func TestPutWithResendRestoresLostCopies(t *testing.T) {
	c := startCluster(t, configureSmallCluster)
	files := map[string]string{"note": "text"}
	source, peers := c.writeTree(files), c.ListNodes(localcluster.RolePeer)
	c.expectSummary(cliutil.ExitSuccess, [4]int{1, 0, 0, 0}, "put", source, "family")
	for _, arguments := range [][]string{{"put", source, "family"}, {"put", "--resend", filepath.Join(source, "note"), "family/"}} {
		c.ApplyToNodes(c.WipeNode, peers...)
		c.ApplyToNodes(c.StartNode, peers...)
		c.WaitUntil(func() error { return c.NewCommand(arguments...).Run() })
		output := t.TempDir()
		c.expectSummary(cliutil.ExitSuccess, [4]int{1, 0, 0, 0}, "get", "family", output)
		c.expectTree(output, files)
	}
	c.expectSummary(cliutil.ExitSuccess, [4]int{1, 0, 0, 0}, "put", "--resend", source, "family")
	c.runClient(cliutil.ExitConflict, "put", "--resend", filepath.Join(c.writeTree(map[string]string{"note": "other"}), "note"), "family/")
}
