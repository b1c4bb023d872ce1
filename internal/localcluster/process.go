package localcluster

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
)

const logTailBytes = 1024

// process is one run of a node.
type process struct {
	handle *os.Process
	// exited is closed after the process is reaped.
	exited         chan struct{}
	isExitExpected atomic.Bool
}

// startProcess runs the node's command with its output appended to its log file.
func startProcess(node Node, onUnexpectedExit func(*os.ProcessState)) (*process, error) {
	logFile, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(node.Command[0], node.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	if node.Role == RolePeer {
		// The peer lowers GOMAXPROCS itself, but only after the runtime has allocated state for every core.
		command.Env = append(os.Environ(), "GOMAXPROCS=1")
	}
	started := &process{exited: make(chan struct{})}
	startErrors := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the starting thread exits, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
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

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// kill ends the process, if it is still running, and waits for it.
func (p *process) kill() error {
	if p.hasExited() {
		return nil
	}
	p.isExitExpected.Store(true)
	if err := p.handle.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-p.exited
	return nil
}

// readLogTail returns the last complete lines of a log file, or the reason why it cannot.
func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	offset, _ := file.Seek(-logTailBytes, io.SeekEnd) // A shorter file is read from its start.
	data, err := io.ReadAll(io.LimitReader(file, logTailBytes))
	if err != nil {
		return err.Error()
	}
	tail := strings.TrimSpace(string(data))
	if _, completeLines, ok := strings.Cut(tail, "\n"); ok && offset > 0 {
		return completeLines
	}
	return tail
}
