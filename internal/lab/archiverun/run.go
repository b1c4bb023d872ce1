package archiverun

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	// startDelay lets the generator open its connections.
	startDelay  = 4 * time.Second
	stopTimeout = 20 * time.Second
)

// RunOptions describes a run on one machine. Plan.Hosts must name only Host.
type RunOptions struct {
	Plan    PlanOptions
	Measure MeasureOptions
	Host    string
	// Directory receives the subdirectories plan, data and output. data is removed afterwards.
	Directory string
	// Executable is the holdfast program.
	Executable   string
	ReadyTimeout time.Duration
	Logger       *slog.Logger
}

// Run plans, serves and measures a cluster. This program must have the command "archive serve". A violation is in the report.
func Run(ctx context.Context, options RunOptions) (*Report, error) {
	if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
		return nil, fmt.Errorf("directory %s is not empty; a run needs a new one", options.Directory)
	}
	options.Plan.Logger = options.Logger
	plan, err := WritePlan(ctx, filepath.Join(options.Directory, "plan"), options.Plan)
	if err != nil {
		return nil, err
	}
	machine := &Machine{
		Plan: plan, Host: options.Host, Logger: options.Logger,
		DataDirectory: filepath.Join(options.Directory, "data"), OutputDirectory: filepath.Join(options.Directory, "output"),
	}
	defer os.RemoveAll(machine.DataDirectory)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	process, err := startServe(machine, options.Executable, cancel)
	if err != nil {
		return nil, err
	}
	defer func() { _ = process.Stop(stopTimeout) }()
	options.Logger.Info("generating the archive", "files", plan.FileCount, "copies", fmt.Sprintf("%.2f", plan.MeanCopyCount), "logs", machine.OutputDirectory)
	readyContext, cancelWait := context.WithTimeout(ctx, options.ReadyTimeout)
	defer cancelWait()
	if _, err := WaitUntilReady(readyContext, plan, options.Logger); err != nil {
		return nil, err
	}
	options.Measure.StartTime = time.Now().Add(startDelay).Truncate(time.Second)
	if err := Measure(ctx, machine, options.Measure); ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if err != nil && !errors.Is(err, errViolation) {
		return nil, err
	}
	syncutil.Sleep(ctx, sampleInterval) // The last phase needs the sample at its end.
	return BuildReport(machine.OutputDirectory)
}

// startServe runs Serve in its own process, so that the generator's work is not mistaken for the machine's stalls.
func startServe(machine *Machine, executable string, onExit func(error)) (*childprocess.Process, error) {
	ownExecutable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(machine.OutputDirectory, 0o700); err != nil {
		return nil, err
	}
	command := exec.Command(ownExecutable, "archive", "serve", "--plan", machine.Plan.directory, "--host", machine.Host,
		"--data-directory", machine.DataDirectory, "--output-directory", machine.OutputDirectory, "--executable", executable)
	logPath := filepath.Join(machine.OutputDirectory, "serve.log")
	return childprocess.Start(command, logPath, func(state *os.ProcessState) {
		onExit(fmt.Errorf("archive serve ended with %v: %s", state, childprocess.ReadLogTail(logPath)))
	})
}
