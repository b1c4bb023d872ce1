//go:build unix

package childprocess

import (
	"os"
	"syscall"
)

// terminateProcess also resumes the process, since a paused one cannot handle SIGTERM.
func terminateProcess(process *os.Process) error {
	if err := process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	return resumeProcess(process)
}

func pauseProcess(process *os.Process) error { return process.Signal(syscall.SIGSTOP) }

func resumeProcess(process *os.Process) error { return process.Signal(syscall.SIGCONT) }
