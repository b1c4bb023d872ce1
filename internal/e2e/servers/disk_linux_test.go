package servers

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestCoordinatorExitsWith1AfterFailedWrite(t *testing.T) {
	c := startCluster(t, 1)
	path := c.putObject()
	c.Require(c.KillNode("coordinator-0"))
	// The log goes to a pipe, which the limit on file sizes does not affect.
	var log strings.Builder
	command := c.NewCommand(c.GetNode("coordinator-0").Command[1:]...)
	command.Stderr = &log
	c.Require(command.Start())
	exited := make(chan struct{})
	go func() { defer close(exited); _ = command.Wait() }()
	c.RequireStatus(http.StatusOK, http.MethodPut, path, []byte("before the fault"))
	c.Require(unix.Prlimit(command.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	c.WaitUntil(func() error {
		select {
		case <-exited:
			return nil
		default:
			_, err := c.API.PutBytes(t.Context(), clustertest.MakeContent(100))
			return errors.Join(errors.New("the coordinator is still running"), err)
		}
	})
	if code := cliutil.ExitCode(command.ProcessState.ExitCode()); code != cliutil.ExitFailure || !strings.Contains(log.String(), unix.EFBIG.Error()) {
		t.Fatalf("the coordinator exited with %d; expected %d and the cause:\n%s", code, cliutil.ExitFailure, &log)
	}
	c.Require(c.StartNode("coordinator-0"))
	c.RequireStatus(http.StatusOK, http.MethodGet, path, nil)
}
