//go:build unix

package localfiles

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func TestPutRefusesWildcardAcrossDirectories(t *testing.T) {
	c := startCluster(t)
	for _, directory := range []string{"1998", "1999", "family"} {
		c.writeFile(directory+"/cover.jpg", directory)
	}
	for _, test := range []struct {
		destination string
		expected    cliutil.ExitCode
	}{{"1999/cover.jpg", cliutil.ExitUsage}, {"s3://1999/cover.jpg", cliutil.ExitSuccess}, {"family/cover.jpg", cliutil.ExitSuccess}} {
		command := c.NewCommand("put", "1998/cover.jpg", test.destination)
		command.Dir = c.directory
		if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != int(test.expected) {
			t.Errorf("the put to %s returned %v: %s; expected exit code %d", test.destination, err, output, test.expected)
		}
	}
	c.expectObject("family/cover.jpg", "1998")
}

func TestPutRefusesWildcardOfDirectoryAndFile(t *testing.T) {
	c := startCluster(t)
	for _, path := range []string{"scans/1998/cover.tif", "scans/notes.txt", "scans/slides/first.tif", "letter.txt"} {
		c.writeFile(path, path)
	}
	for _, test := range []struct {
		source, destination string
		expected            cliutil.ExitCode
	}{
		{"letter.txt", "scans", cliutil.ExitUsage},
		{"letter.txt", "s3://scans", cliutil.ExitSuccess},
		{"letter.txt", "scans", cliutil.ExitSuccess},
		{"scans/1998", "scans/notes.txt", cliutil.ExitUsage},
		{"scans/notes.txt", "scans/slides", cliutil.ExitUsage},
		{"scans/notes.txt", "scans/slides/", cliutil.ExitSuccess},
	} {
		command := c.NewCommand("put", test.source, test.destination)
		command.Dir = c.directory
		if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != int(test.expected) {
			t.Errorf("the put of %s to %s returned %v: %s; expected exit code %d", test.source, test.destination, err, output, test.expected)
		}
	}
}

func TestPutRefusesWildcardWithDanglingLinkOrAtTwoDepths(t *testing.T) {
	c := startCluster(t, "b.jpg")
	for _, path := range []string{"family/a.jpg", "1998/c.jpg", "1999/june/c.jpg", "d.jpg"} {
		c.writeFile(path, path)
	}
	c.Require(os.Symlink("absent", filepath.Join(c.directory, "family/b.jpg")))
	c.Require(os.Symlink("a.jpg", filepath.Join(c.directory, "family/alias.jpg")))
	c.Require(os.Symlink("absent", filepath.Join(c.directory, "unmounted")))
	for _, test := range []struct {
		source, destination string
		expected            cliutil.ExitCode
	}{
		{"family/a.jpg", "family/b.jpg", cliutil.ExitUsage},
		{"1998/c.jpg", "1999/june/c.jpg", cliutil.ExitUsage},
		{"1998/c.jpg", "1998/", cliutil.ExitSuccess},
		{"family/a.jpg", "family/alias.jpg", cliutil.ExitUsage},
		{"family/a.jpg", "family/a.jpg", cliutil.ExitSuccess},
		{"d.jpg", "s3://unmounted", cliutil.ExitSuccess},
		{"d.jpg", "unmounted", cliutil.ExitSuccess},
	} {
		command := c.NewCommand("put", "--overwrite", test.source, test.destination)
		command.Dir = c.directory
		if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != int(test.expected) {
			t.Errorf("the put of %s to %s returned %v: %s; expected exit code %d", test.source, test.destination, err, output, test.expected)
		}
	}
	c.expectObject("family/b.jpg", "b.jpg")
}
