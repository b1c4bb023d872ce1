package selfupdate

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// runWindowsUpdate updates a program and reverts that. It returns an error if a step of the update left no program.
func runWindowsUpdate(t *testing.T, replace func(oldPath, newPath string) error) (symptom error) {
	directory := t.TempDir()
	newPath, executable := filepath.Join(directory, "new"), filepath.Join(directory, "program")
	testutil.RequireNoError(t, errors.Join(os.WriteFile(newPath, []byte("new"), 0o600), os.WriteFile(executable, []byte("old"), 0o600)))
	requireProgram := func(expected string) {
		if content, err := os.ReadFile(executable); string(content) != expected {
			t.Fatalf("reading the program returned %q, %v; expected %q", content, err, expected)
		}
	}
	testutil.RequireNoError(t, replaceRunningProgram(newPath, executable, replace, func(oldPath, newPath string) error {
		err := os.Rename(oldPath, newPath)
		_, statErr := os.Stat(executable)
		symptom = errors.Join(symptom, statErr)
		return err
	}))
	requireProgram("new")
	testutil.RequireNoError(t, Revert(executable))
	requireProgram("old")
	return symptom
}

func TestPathKeepsProgramIfWindowsReplacesLinkedProgram(t *testing.T) {
	testutil.RequireNoError(t, runWindowsUpdate(t, renameWithPOSIXSemantics))
}

func TestPathHasProgramAfterEveryStepOfWindowsUpdate(t *testing.T) {
	symptom := runWindowsUpdate(t, func(string, string) error { return os.ErrPermission })
	testutil.ExpectFailure(t, "a power loss during an update on Windows can leave no program", symptom)
}
