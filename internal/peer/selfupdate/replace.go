package selfupdate

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const previousPrefix = ".holdfast-previous-"

// getPreviousPath names the program that this process has replaced. It stays until the next update.
func getPreviousPath(executable string) string {
	return filepath.Join(filepath.Dir(executable), fmt.Sprint(previousPrefix, os.Getpid()))
}

func replaceExecutable(newPath, executable string) error {
	directory := filepath.Dir(executable)
	names, _ := fs.Glob(os.DirFS(directory), previousPrefix+"*") // The pattern is valid.
	for _, name := range names {
		_ = os.Remove(filepath.Join(directory, name)) // It may still be running.
	}
	if runtime.GOOS != "windows" {
		_ = os.Link(executable, getPreviousPath(executable)) // A file system without links only lacks Revert.
		return fsutil.Rename(newPath, executable)
	}
	return replaceInTwoRenames(newPath, executable, fsutil.Rename)
}

// replaceInTwoRenames is for Windows, which can rename, but not replace or delete, the file of a running program.
func replaceInTwoRenames(newPath, executable string, rename func(oldPath, newPath string) error) error {
	if err := rename(executable, getPreviousPath(executable)); err != nil {
		return err
	}
	if err := rename(newPath, executable); err != nil {
		return errors.Join(err, Revert(executable))
	}
	return nil
}

// Revert puts back the program that this process has replaced. The new one must not be running.
func Revert(executable string) error {
	if err := fsutil.Rename(getPreviousPath(executable), executable); err != nil {
		return err
	}
	return fsutil.SyncDirectory(filepath.Dir(executable))
}
