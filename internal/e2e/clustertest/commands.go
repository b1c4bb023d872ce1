//go:build unix

package clustertest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// NewCommand returns a holdfast command that addresses this cluster. An operator's command also needs the arguments
// "--cluster-file" and Manifest().ClusterFile.
func (c *Cluster) NewCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.T.Context(), Executable, arguments...)
	command.Env = append(os.Environ(), "HOLDFAST_GATEWAY="+strings.Join(c.Manifest().Gateways, ","), "HOLDFAST_TOKEN="+c.Manifest().Token)
	return command
}

// CommandResult is the outcome of a command that has ended.
type CommandResult struct {
	ExitCode cliutil.ExitCode
	Output   []byte
	Log      string
}

// RunCommand runs a command of NewCommand to its end.
func (c *Cluster) RunCommand(arguments ...string) CommandResult {
	c.T.Helper()
	command := c.NewCommand(arguments...)
	var log strings.Builder
	command.Stderr = &log
	output, err := command.Output()
	if command.ProcessState == nil {
		c.T.Fatalf("holdfast %q: %v", arguments, err)
	}
	return CommandResult{cliutil.ExitCode(command.ProcessState.ExitCode()), output, log.String()}
}

// RequireCommand ends the test unless the command has the expected exit code. It returns the standard output.
func (c *Cluster) RequireCommand(expected cliutil.ExitCode, arguments ...string) []byte {
	c.T.Helper()
	result := c.RunCommand(arguments...)
	if result.ExitCode != expected {
		c.T.Fatalf("holdfast %q has exit code %d, expected %d:\n%s%s", arguments, result.ExitCode, expected, result.Log, result.Output)
	}
	return result.Output
}

// RunOperatorCommand runs holdfast with --json and --cluster-file, and decodes its output into result, unless that is
// nil. It returns an error unless the exit code is the expected one.
func RunOperatorCommand(ctx context.Context, clusterFile string, expected cliutil.ExitCode, result any, arguments ...string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*WaitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, Executable, slices.Concat(arguments, []string{"--json", "--cluster-file", clusterFile})...)
	var progress bytes.Buffer
	command.Stderr = &progress
	output, err := command.Output()
	if code := command.ProcessState.ExitCode(); code != int(expected) {
		return errors.Join(fmt.Errorf("holdfast %q has exit code %d, expected %d:\n%s%s", arguments, code, expected, &progress, output), err)
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(output, result)
}

// RequireOperatorCommand ends the test if RunOperatorCommand fails for this cluster.
func (c *Cluster) RequireOperatorCommand(expected cliutil.ExitCode, result any, arguments ...string) {
	c.T.Helper()
	c.Require(RunOperatorCommand(c.T.Context(), c.Manifest().ClusterFile, expected, result, arguments...))
}

// StartCommand starts a process, which runs until kill is called or the test ends.
func (c *Cluster) StartCommand(command *exec.Cmd) (kill func()) {
	c.T.Helper()
	c.Require(command.Start())
	kill = sync.OnceFunc(func() { _, _ = command.Process.Kill(), command.Wait() })
	c.T.Cleanup(kill)
	return kill
}

// CreateInvitation returns the output of holdfast invite with flags.
func (c *Cluster) CreateInvitation(flags ...string) string {
	c.T.Helper()
	arguments := append([]string{"invite", "--cluster-file", c.Manifest().ClusterFile}, flags...)
	return strings.TrimSpace(string(c.RequireCommand(cliutil.ExitSuccess, arguments...)))
}
