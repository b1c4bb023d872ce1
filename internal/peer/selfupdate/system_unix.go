//go:build unix

package selfupdate

import (
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// Restart continues this process as the program in executable. It returns only if that fails.
func Restart(executable string, arguments []string) error {
	return syscall.Exec(executable, append([]string{executable}, arguments...), os.Environ())
}

// MayReplace reports whether the process can write to the directory of executable.
func MayReplace(executable string) bool {
	return unix.Access(filepath.Dir(executable), unix.W_OK) == nil
}
