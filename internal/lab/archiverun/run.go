package archiverun

import (
	"cmp"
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

// LocalCluster is a plan that runs on this machine alone.
type LocalCluster struct {
	machine *Machine
	process *childprocess.Process
	// running ends with the cause when Serve has exited.
	running context.Context
}

// Run starts a cluster, measures it once, and stops it. A violation is in the report.
func Run(ctx context.Context, options RunOptions) (*Report, error) {
	cluster, err := StartLocalCluster(ctx, options)
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	return cluster.Measure(ctx, options.Measure)
}

// StartLocalCluster returns once the cluster is ready. This program must have the command "archive serve". The caller must call Stop.
func StartLocalCluster(ctx context.Context, options RunOptions) (*LocalCluster, error) {
	if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
		return nil, fmt.Errorf("directory %s is not empty; a run needs a new one", options.Directory)
	}
	options.Plan.Logger = options.Logger
	plan, err := WritePlan(ctx, filepath.Join(options.Directory, "plan"), options.Plan)
	if err != nil {
		return nil, err
	}
	running, onExit := context.WithCancelCause(context.WithoutCancel(ctx))
	c := &LocalCluster{running: running, machine: &Machine{
		Plan: plan, Host: options.Host, Logger: options.Logger,
		DataDirectory: filepath.Join(options.Directory, "data"), OutputDirectory: filepath.Join(options.Directory, "output"),
	}}
	if c.process, err = startServe(c.machine, options.Executable, onExit); err != nil {
		return nil, err
	}
	options.Logger.Info("generating the archive", "files", plan.FileCount, "logs", c.machine.OutputDirectory)
	ctx, cancel := context.WithTimeout(ctx, options.ReadyTimeout)
	defer cancel()
	err = c.runWhileServing(ctx, func(ctx context.Context) error {
		if _, err := WaitUntilReady(ctx, plan, options.Logger); err != nil {
			return err
		}
		return c.machine.preparePopulation(ctx, &options.Measure)
	})
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// runWhileServing cancels run if Serve exits, and then returns the cause of that.
func (c *LocalCluster) runWhileServing(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.running, cancel)()
	err := run(ctx)
	return cmp.Or(context.Cause(c.running), err)
}

// Measure starts a measurement at once, and returns the report of all so far. options.NameShare must be that of the start.
func (c *LocalCluster) Measure(ctx context.Context, options MeasureOptions) (*Report, error) {
	options.StartTime = time.Now().Add(startDelay).Truncate(time.Second)
	err := c.runWhileServing(ctx, func(ctx context.Context) error { return Measure(ctx, c.machine, options) })
	if err != nil && !errors.Is(err, errViolation) {
		return nil, err
	}
	syncutil.Sleep(ctx, sampleInterval) // The last phase needs the sample at its end.
	return BuildReport(c.machine.OutputDirectory)
}

// Stop ends every process, and removes the nodes' data.
func (c *LocalCluster) Stop() {
	if err := errors.Join(c.process.Stop(stopTimeout), os.RemoveAll(c.machine.DataDirectory)); err != nil {
		c.machine.Logger.Warn("cannot remove the cluster", "error", err)
	}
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
