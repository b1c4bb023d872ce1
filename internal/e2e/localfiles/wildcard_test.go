//go:build unix

package localfiles

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cliutil"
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
	c.writeFile("scans/1998/cover.tif", "cover")
	c.writeFile("scans/notes.txt", "notes")
	command := c.NewCommand("put", "scans/1998", "scans/notes.txt")
	command.Dir = c.directory
	if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != int(cliutil.ExitUsage) {
		t.Errorf("the put returned %v: %s; expected exit code %d", err, output, cliutil.ExitUsage)
	}
}
