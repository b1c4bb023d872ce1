package selfupdate

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestPathHasProgramAfterEveryStepOfWindowsUpdate(t *testing.T) {
	directory := t.TempDir()
	newPath, executable := filepath.Join(directory, "new"), filepath.Join(directory, "program")
	testutil.RequireNoError(t, errors.Join(os.WriteFile(newPath, nil, 0o600), os.WriteFile(executable, nil, 0o600)))
	var symptom error
	testutil.RequireNoError(t, replaceInTwoRenames(newPath, executable, func(oldPath, newPath string) error {
		err := os.Rename(oldPath, newPath)
		_, statErr := os.Stat(executable)
		symptom = errors.Join(symptom, statErr)
		return err
	}))
	testutil.ExpectFailure(t, "a power loss during an update on Windows leaves no program", symptom)
}
