//go:build unix

package localfiles

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const objectsPath = "/v1/buckets/family/objects/"

func TestMain(m *testing.M) { clustertest.Main(m) }

type testCluster struct {
	*clustertest.Cluster
	directory string
}

// startCluster creates the bucket "family", with each key as its own object's content.
func startCluster(t *testing.T, keys ...string) testCluster {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(4), 3
	})
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/family", nil)
	for _, key := range keys {
		c.RequireStatus(http.StatusOK, http.MethodPut, objectsPath+key, []byte(key))
	}
	return testCluster{c, t.TempDir()}
}

func (c testCluster) writeFile(relativePath, content string) {
	c.T.Helper()
	path := filepath.Join(c.directory, relativePath)
	c.Require(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)))
}

func (c testCluster) expectFile(relativePath, expected string) {
	c.T.Helper()
	if content, err := os.ReadFile(filepath.Join(c.directory, relativePath)); string(content) != expected {
		c.T.Errorf("%s has %q (%v); expected %q", relativePath, content, err, expected)
	}
}

func (c testCluster) expectObject(key, expected string) {
	c.T.Helper()
	if content := c.RequireCommand(cliutil.ExitSuccess, "get", key); string(content) != expected {
		c.T.Errorf("%s has %q; expected %q", key, content, expected)
	}
}

func TestParentOfALinkIsItsTargetsParent(t *testing.T) {
	c := startCluster(t, "notes")
	for _, path := range []string{"drive/2024/empty", "drive/scans/0001", "home/scans/0001", "home/notes"} {
		c.writeFile(path, path)
	}
	c.Require(os.Symlink("../drive/2024", filepath.Join(c.directory, "home/current")))
	parent := c.directory + "/home/current/.."
	c.RequireCommand(cliutil.ExitSuccess, "put", parent+"/scans", "family/scans")
	c.expectObject("family/scans/0001", "drive/scans/0001")
	c.RequireCommand(cliutil.ExitSuccess, "put", parent)
	c.expectObject("archive/drive/scans/0001", "drive/scans/0001")
	c.RequireCommand(cliutil.ExitSuccess, "get", "family/notes", parent+"/notes")
	c.expectFile("drive/notes", "notes")
	c.expectFile("home/notes", "home/notes")
}

func TestGetAppendsToADescriptor(t *testing.T) {
	c := startCluster(t, "notes")
	for path, flag := range map[string]int{"/dev/fd/1": 0, "/dev/fd/3": os.O_APPEND} {
		output, err := os.OpenFile(filepath.Join(c.directory, filepath.Base(path)), os.O_WRONLY|os.O_CREATE|flag, 0o600)
		c.Require(err)
		command := c.NewCommand("get", "family/notes", path)
		if command.ExtraFiles = []*os.File{output}; flag == 0 {
			command.Stdout = output
		}
		_, earlierErr := output.WriteString("earlier ")
		runErr := command.Run()
		_, laterErr := output.WriteString(" later")
		c.Require(errors.Join(earlierErr, runErr, laterErr, output.Close()))
		c.expectFile(filepath.Base(path), "earlier notes later")
	}
}

func TestGetToADescriptorLeavesNoExtraBytes(t *testing.T) {
	c := startCluster(t, "notes")
	c.writeFile("output", "longer, earlier content")
	output, err := os.OpenFile(filepath.Join(c.directory, "output"), os.O_RDWR, 0)
	c.Require(err)
	defer output.Close()
	command := c.NewCommand("get", "family/notes", "/dev/fd/3")
	command.ExtraFiles = []*os.File{output}
	c.Require(command.Run())
	c.expectFile("output", "notes")
	c.RequireCommand(cliutil.ExitUsage, "get", "--json", "family/notes", "/dev/fd/1")
}

func TestGetFetchesAKeyThatEndsWithASlash(t *testing.T) {
	c := startCluster(t, "alone/", "site/", "site/image")
	c.RequireCommand(cliutil.ExitSuccess, "get", "family/alone/", filepath.Join(c.directory, "alone"))
	c.expectFile("alone", "alone/")
	c.expectObject("family/site/", "site/")
	c.RequireCommand(cliutil.ExitFailure, "get", "family/site/", filepath.Join(c.directory, "site"))
	c.expectFile("site/image", "site/image")
}

func TestRepeatedMoveOfAPrefixIgnoresTheKeyThatItMade(t *testing.T) {
	// An interrupted run has moved album/album.
	c := startCluster(t, "album", "album/photo", "a/b/a/b")
	c.RequireCommand(cliutil.ExitSuccess, "mv", "-r", "family/album", "family/")
	c.expectObject("family/photo", "album/photo")
	c.RequireCommand(cliutil.ExitSuccess, "mv", "-r", "family/album", "family/")
	c.expectObject("family/album", "album")
	// A second run would move the new key a/b to b.
	c.RequireCommand(cliutil.ExitUsage, "mv", "-r", "family/a/b", "family/")
	c.RequireCommand(cliutil.ExitSuccess, "mv", "-r", "family/a/b/", "family/")
}

func TestPutKeepsADirectoryOfOnlyLinks(t *testing.T) {
	c := startCluster(t)
	c.Require(errors.Join(os.Mkdir(filepath.Join(c.directory, "links"), 0o700), os.Symlink("target", filepath.Join(c.directory, "links/link"))))
	c.RequireCommand(cliutil.ExitSuccess, "put", c.directory, "family/tree")
	c.RequireStatus(http.StatusOK, http.MethodGet, objectsPath+"tree/links/", nil)
}

func TestPutEmptiesNoFileOfUnknownSize(t *testing.T) {
	const directory = "/proc/sys/fs/inotify"
	if _, err := os.Stat(directory); err != nil {
		t.Skipf("%s has no files of unknown size at %s", runtime.GOOS, directory)
	}
	c := startCluster(t)
	c.RequireCommand(cliutil.ExitFailure, "put", directory, "family/settings")
	c.RequireStatus(http.StatusNotFound, http.MethodGet, objectsPath+"settings/max_user_watches", nil)
}

func TestDryRunNeedsNoWritePermission(t *testing.T) {
	c := startCluster(t, "stored")
	c.writeFile("stored", "stored")
	var credential struct{ Token string }
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "credentials", "create", "reader", "--read-only")
	c.WaitUntil(func() error {
		if result := c.RunCommand("ls", "family", "--token", credential.Token); result.ExitCode != cliutil.ExitSuccess {
			return errors.New(result.Log)
		}
		return nil
	})
	c.RequireCommand(cliutil.ExitSuccess, "put", "--dry-run", "--token", credential.Token, c.directory, "family/")
}

func TestDryRunFailsForUnnamedFileThatWasTakenDown(t *testing.T) {
	const content = "blocked"
	c := startCluster(t)
	c.writeFile("file", content)
	path := filepath.Join(c.directory, "file")
	c.RequireCommand(cliutil.ExitSuccess, "takedown", c.Upload([]byte(content)).Hash, "--reason", "test")
	c.RequireCommand(cliutil.ExitDenied, "put", path)
	c.RequireCommand(cliutil.ExitDenied, "put", "--dry-run", path)
	c.writeFile("file", "other content")
	c.RequireCommand(cliutil.ExitSuccess, "put", "--dry-run", path)
}

// waitForExit ends the test unless a started command ends by itself.
func (c testCluster) waitForExit(command *exec.Cmd) {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.T.Context(), clustertest.WaitTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = command.Process.Kill() })
	if err := command.Wait(); !stop() || err == nil {
		c.T.Fatalf("%q ended with %v; expected it to fail by itself", command.Args[1:], err)
	}
}

func TestBlockedStreamEndsWithTheCommand(t *testing.T) {
	c := startCluster(t)
	c.RequireStatus(http.StatusOK, http.MethodPut, objectsPath+"video", clustertest.MakeContent(2<<20))
	pipePath := filepath.Join(c.directory, "pipe")
	c.Require(syscall.Mkfifo(pipePath, 0o600))
	for _, arguments := range []string{"put - family/stream", "put " + pipePath + " family/stream", "get family/video", "get family/video " + pipePath} {
		reader, writer, err := os.Pipe()
		c.Require(err)
		command := c.NewCommand(append(strings.Fields(arguments), "--timeout", "1s")...)
		command.Stdin, command.Stdout = reader, writer
		c.Require(command.Start())
		c.waitForExit(command)
		c.Require(errors.Join(reader.Close(), writer.Close()))
	}
}

func TestClosedOutputLeavesNoSpoolFile(t *testing.T) {
	c := startCluster(t)
	c.RequireStatus(http.StatusOK, http.MethodPut, objectsPath+"video", clustertest.MakeContent(2<<20))
	command := c.NewCommand("get", "family/video")
	command.Env = append(command.Env, "TMPDIR="+c.directory)
	output, err := command.StdoutPipe()
	c.Require(errors.Join(err, command.Start()))
	_, err = io.ReadFull(output, make([]byte, 1))
	c.Require(errors.Join(err, output.Close()))
	c.waitForExit(command)
	if entries, err := os.ReadDir(c.directory); err != nil || len(entries) > 0 {
		t.Errorf("the temporary directory has %v (%v)", entries, err)
	}
}

func TestRecursiveRemovalRefusesKeyThatIsAlsoPrefix(t *testing.T) {
	c := startCluster(t, "album", "album/photo", "single")
	for range 2 {
		c.RequireCommand(cliutil.ExitUsage, "rm", "-r", "family/album")
		c.RequireCommand(cliutil.ExitUsage, "mv", "-r", "family/album", "family/moved")
	}
	c.expectObject("family/album", "album")
	c.RequireCommand(cliutil.ExitSuccess, "rm", "family/album")
	c.RequireCommand(cliutil.ExitUsage, "rm", "family/album")
	c.expectObject("family/album/photo", "album/photo")
	c.RequireCommand(cliutil.ExitSuccess, "rm", "-r", "family/single")
	c.RequireStatus(http.StatusNotFound, http.MethodGet, objectsPath+"single", nil)
}

func TestMoveToTopOfBucketReportsMarker(t *testing.T) {
	c := startCluster(t, "album/photo")
	c.RequireStatus(http.StatusOK, http.MethodPut, objectsPath+"album/", []byte{})
	if result := c.RunCommand("mv", "-r", "family/album/", "other/"); result.ExitCode != cliutil.ExitSuccess || !strings.Contains(result.Log, "ignored family/album/") {
		t.Errorf("mv has exit code %d and the log %q; expected success, and the marker as ignored", result.ExitCode, result.Log)
	}
	c.expectObject("other/photo", "album/photo")
}
