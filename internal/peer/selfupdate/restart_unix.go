//go:build unix

package selfupdate

import (
	"os"
	"syscall"
)

func replaceExecutable(newPath, executable string) error { return os.Rename(newPath, executable) }

// Restart continues this process as the program in executable. It returns only if that fails.
func Restart(executable string, arguments []string) error {
	return syscall.Exec(executable, append([]string{executable}, arguments...), os.Environ())
}
