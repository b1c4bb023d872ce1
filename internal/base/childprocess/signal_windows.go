package childprocess

import (
	"errors"
	"fmt"
	"os"
)

func terminateProcess(process *os.Process) error { return process.Kill() }

func pauseProcess(*os.Process) error {
	return fmt.Errorf("pause a process on Windows: %w", errors.ErrUnsupported)
}

func resumeProcess(*os.Process) error {
	return fmt.Errorf("resume a process on Windows: %w", errors.ErrUnsupported)
}
