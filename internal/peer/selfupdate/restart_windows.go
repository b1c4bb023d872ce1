package selfupdate

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const previousPrefix = ".holdfast-previous-"

// replaceExecutable moves the running program aside first, because Windows can rename but not replace or delete its file.
func replaceExecutable(newPath, executable string) error {
	directory := filepath.Dir(executable)
	names, _ := fs.Glob(os.DirFS(directory), previousPrefix+"*") // The pattern is valid.
	for _, name := range names {
		_ = os.Remove(filepath.Join(directory, name)) // It may still be running.
	}
	previousPath := filepath.Join(directory, fmt.Sprint(previousPrefix, os.Getpid()))
	if err := fsutil.Rename(executable, previousPath); err != nil {
		return err
	}
	if err := fsutil.Rename(newPath, executable); err != nil {
		return errors.Join(err, fsutil.Rename(previousPath, executable))
	}
	return nil
}

// Restart runs the program in executable until it ends, because Windows cannot replace the program of a process.
func Restart(executable string, arguments []string) error {
	command := exec.Command(executable, arguments...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}
