//go:build race

package shardleader

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"testing"
)

// The simulations need one thread, as package singlethread explains. Together they take too long on one, so each gets its own process.
func init() { delegateSimulation = runInChildProcess }

// runInChildProcess ends t with the result of a process that runs only t. It returns if this process has one thread.
func runInChildProcess(t *testing.T) {
	t.Helper()
	if runtime.GOMAXPROCS(0) == 1 {
		return
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+pattern, "-test.timeout="+flag.Lookup("test.timeout").Value.String(),
		fmt.Sprint("-seeds=", *faultSeedCount), fmt.Sprint("-first-seed=", *firstFaultSeed), fmt.Sprint("-seed=", *faultSeed))
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0")
	output, err := command.CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte("=== CONT  "+t.Name()+"\n")) {
		t.Fatalf("the child process failed or did not run the test (%v):\n%s", err, output)
	}
	t.Skipf("ran in a child process:\n%s", output)
}
