// Package childprocess runs a server as a child process that, on Linux, cannot outlive its parent.
// The methods of Process are safe for concurrent use.
package childprocess

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"time"
)

// Process is one run of a command.
type Process struct {
	handle *os.Process
	// exited is closed after the process is reaped.
	exited         chan struct{}
	isExitExpected atomic.Bool
}

// Start runs command with its output appended to the file at logPath. It calls onUnexpectedExit if the process exits
// before Kill or Stop is called.
func Start(command *exec.Cmd, logPath string, onUnexpectedExit func(*os.ProcessState)) (*Process, error) {
	return StartWithin(func(start func() error) error { return start() }, command, logPath, onUnexpectedExit)
}

// StartWithin is Start with the fork wrapped by run, which may change what the child inherits from the calling thread.
func StartWithin(run func(start func() error) error, command *exec.Cmd, logPath string, onUnexpectedExit func(*os.ProcessState)) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	started := &Process{exited: make(chan struct{})}
	startErrors := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the starting thread exits, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := run(command.Start)
		startErrors <- err
		if err != nil {
			return
		}
		_ = command.Wait() // ProcessState holds the result.
		if !started.isExitExpected.Load() {
			onUnexpectedExit(command.ProcessState)
		}
		close(started.exited)
	}()
	if err := <-startErrors; err != nil {
		return nil, err
	}
	started.handle = command.Process
	return started, nil
}

// GetPID returns the process ID.
func (p *Process) GetPID() int { return p.handle.Pid }

// HasExited reports whether the process has been reaped.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// Kill ends the process, if it is still running, and waits for it.
func (p *Process) Kill() error {
	if p.HasExited() {
		return nil
	}
	p.isExitExpected.Store(true)
	if err := p.handle.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-p.exited
	return nil
}

// Stop asks the process to exit, kills it after timeout, and waits for it.
func (p *Process) Stop(timeout time.Duration) error {
	p.isExitExpected.Store(true)
	if terminateProcess(p.handle) == nil {
		select {
		case <-p.exited:
		case <-time.After(timeout):
		}
	}
	return p.Kill()
}

// Pause suspends the process, and on Linux waits until it has stopped. Windows does not support it.
func (p *Process) Pause() error {
	if err := pauseProcess(p.handle); err != nil {
		return err
	}
	return WaitUntilPaused(p.GetPID())
}

// Resume continues a paused process.
func (p *Process) Resume() error { return resumeProcess(p.handle) }
