package selfupdate

import (
	"os"
	"os/exec"
)

// Restart runs the program in executable until it ends, because Windows cannot replace the program of a process.
func Restart(executable string, arguments []string) error {
	command := exec.Command(executable, arguments...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}
