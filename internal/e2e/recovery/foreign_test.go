//go:build unix

package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// requireRefusedStart runs a server, which must exit with 6 and an error that has text.
func (c testCluster) requireRefusedStart(text string, arguments ...string) {
	c.T.Helper()
	var log strings.Builder
	command, result := c.NewCommand(arguments...), make(chan error, 1)
	command.Stderr = &log
	c.Require(command.Start())
	go func() { result <- command.Wait() }()
	defer func() { _ = command.Process.Kill() }() // It fails if the server has exited.
	c.WaitUntil(func() error {
		if len(result) == 0 {
			return fmt.Errorf("%v is running; expected a refusal", arguments)
		}
		return nil
	})
	if err := <-result; command.ProcessState.ExitCode() != int(cliutil.ExitConflict) || !strings.Contains(log.String(), text) {
		c.T.Fatalf("%v ended with %v; expected exit code 6 and %q in:\n%s", arguments, err, text, &log)
	}
}

func TestServersRefuseDirectoryOfAnotherCluster(t *testing.T) {
	c := startCluster(t, nil)
	contents := c.putObjects(namedContents{}, 1)
	other, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	otherPath := filepath.Join(t.TempDir(), "cluster-file.json")
	other.Key = crypt.NewKey()
	c.Require(other.Save(otherPath))
	c.ApplyToNodes(c.KillNode, c.ListServers()...)
	for _, name := range c.ListServers() {
		c.requireRefusedStart("belongs to another cluster", slices.Concat(c.GetNode(name).Command[1:], []string{"--cluster-file", otherPath})...)
	}
	c.startPeers(c.ListServers()...)
	c.requireObjects(contents)
}

func TestRemovedCoordinatorJoinsOnlyItsOwnCluster(t *testing.T) {
	c := startCluster(t, nil)
	address, dataDirectory := c.SelectAddress(), t.TempDir()
	kill := c.startServerAt("coordinator", address, dataDirectory)
	c.waitForExitCode(cliutil.ExitSuccess, "coordinators", "add", address)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "coordinators", "remove", address)
	c.WaitUntil(func() error {
		if databases, err := filepath.Glob(filepath.Join(dataDirectory, "groups", "group-?")); err != nil || len(databases) > 0 {
			return fmt.Errorf("the removed coordinator has the replicas %v, with error %w", databases, err)
		}
		return nil
	})
	for member, expected := range map[string]link.Code{c.getAddresses(c.coordinators...)[0]: link.CodeOK, c.SelectAddress(): link.CodeConflict} {
		directory, err := wire.NewDirectory([]string{member, address}, c.Options.Settings, nil)
		c.Require(err)
		if _, err := wire.Bootstrap.Call(t.Context(), c.GetPool().Get(address), &wire.BootstrapRequest{Directory: directory, DryRun: true}); link.GetCode(err) != expected {
			t.Errorf("the check for the cluster of %s returned %v; expected code %v", member, err, expected)
		}
	}
	kill()
	// Earlier releases did not write this file.
	c.Require(os.Remove(filepath.Join(dataDirectory, "cluster-id")))
	c.requireRefusedStart("does not show its cluster", "coordinator", "--cluster-file", c.Manifest().ClusterFile, "--data-directory", dataDirectory, "--link-address", address)
}
