package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
)

// remainingQuotaBytes exceeds what a peer receives while its quota is being set, which would make it release volumes.
const remainingQuotaBytes = 300 << 10

// fillPeer gives a running peer a free-space reserve of nearly its whole disk, or else a quota just above its use. With
// that quota it reports that it accepts copies, and refuses large ones. Without random, it gets the quota.
func (t *testbed) fillPeer(name string, random *rand.Rand) (heal, error) {
	node := t.nodes[name]
	setLimit := func(formatFlag func() string) (err error) {
		// The command fails while the peer is starting.
		waitUntil(context.Background(), readinessTimeout, func() bool {
			err = runProgram(node.Command[0], "peer", "set", "--data-directory="+node.DataDirectory, formatFlag())
			return err == nil
		})
		return err
	}
	newReset := func(flag string) heal { return func() error { return setLimit(func() string { return flag }) } }
	// A peer does not count the packs that it failed to load, so it could pass the quota and then release volumes.
	if _, hadReadErrors := t.peersWithReadErrors.Load(name); (random == nil || random.IntN(2) == 0) && !hadReadErrors {
		return newReset("--quota=0"), setLimit(func() string {
			return fmt.Sprintf("--quota=%dB", pack.MeasureBytes(node.DataDirectory)+remainingQuotaBytes)
		})
	}
	_, diskBytes, err := fsutil.GetDiskSpace(filepath.Dir(node.DataDirectory))
	if err != nil {
		return nil, err
	}
	return newReset("--free-space-reserve=0"), setLimit(func() string { return fmt.Sprintf("--free-space-reserve=%dB", diskBytes-1) })
}

// failReads makes one in every 1 to 8 positioned reads of a peer fail with EIO. Half of the time the peer restarts first, so
// that the errors meet its start. If random is nil, every read fails and the peer does not restart.
func (t *testbed) failReads(name string, random *rand.Rand) (heal, error) {
	if t.peersWithReadErrors.Store(name, true); random != nil && random.IntN(2) == 0 {
		if err := errors.Join(t.KillNode(name), t.StartNode(name)); err != nil {
			return nil, err
		}
	}
	if err := t.PauseNode(name); err != nil {
		return nil, err
	}
	const calls = "pread64,preadv2"
	firstFailure, failureInterval := 1, 1
	if random != nil {
		firstFailure, failureInterval = 1+random.IntN(8), 1+random.IntN(8)
	}
	pid, logPath := t.findProcess(name), t.getPath("logs", name+"-strace.log")
	tracer, err := childprocess.Start(exec.Command("strace", "--follow-forks", "--output=/dev/null", fmt.Sprint("--attach=", pid), "--trace="+calls,
		fmt.Sprintf("--inject=%s:error=EIO:when=%d+%d", calls, firstFailure, failureInterval)), logPath, func(*os.ProcessState) {})
	if err != nil {
		return nil, errors.Join(err, t.ResumeNode(name))
	}
	isAttached := func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is valid.
		return len(paths) > 0 && !slices.ContainsFunc(paths, func(path string) bool {
			status, _ := os.ReadFile(path) // An empty status has no tracer.
			return !strings.Contains(string(status), fmt.Sprintf("TracerPid:\t%d\n", tracer.GetPID()))
		})
	}
	if waitUntil(context.Background(), readinessTimeout, func() bool { return isAttached() || tracer.HasExited() }); !isAttached() {
		return nil, errors.Join(fmt.Errorf("strace did not attach to %s: %s", name, childprocess.ReadLogTail(logPath)), tracer.Kill(), t.ResumeNode(name))
	}
	return func() error { return tracer.Stop(time.Second) }, t.ResumeNode(name)
}
