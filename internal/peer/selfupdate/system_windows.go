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

// MayReplace is true, because Windows has no such test short of a write. Stage reports a refusal.
func MayReplace(string) bool { return true }
