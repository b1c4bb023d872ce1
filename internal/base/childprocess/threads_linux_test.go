package childprocess

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestPauseReturnsAfterProcessHasStopped(t *testing.T) {
	process, err := Start(exec.Command("sleep", "600"), filepath.Join(t.TempDir(), "log"), func(*os.ProcessState) {})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, process.Kill()) }()
	child, err := procfs.NewProc(process.GetPID())
	testutil.RequireNoError(t, err)
	requireStopped := func(call string, err error, isExpected bool) {
		t.Helper()
		testutil.RequireNoError(t, err)
		stat, err := child.Stat()
		testutil.RequireNoError(t, err)
		if (stat.State == "T") != isExpected {
			t.Fatalf("the process has state %s after %s", stat.State, call)
		}
	}
	for range 200 {
		requireStopped("Pause", process.Pause(), true)
		requireStopped("Resume", process.Resume(), false)
	}
}
