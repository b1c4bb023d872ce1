//go:build unix

package selfupdate

import (
	"os"
	"syscall"
)

// Restart continues this process as the program in executable. It returns only if that fails.
func Restart(executable string, arguments []string) error {
	return syscall.Exec(executable, append([]string{executable}, arguments...), os.Environ())
}
