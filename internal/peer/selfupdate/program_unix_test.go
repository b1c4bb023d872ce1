//go:build unix

package selfupdate

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestInstallNeverLowersSharedProgram(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "holdfast")
	writeProgram := func(path, version string) {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(`#!/bin/sh`+"\n"+`echo '{"version": "`+version+`"}'`), programMode))
	}
	expectVersion := func(expected string) {
		t.Helper()
		if actual, err := ReadVersion(t.Context(), executable); actual != expected {
			t.Fatalf("the installed version is %q, %v; expected %s", actual, err, expected)
		}
	}
	writeProgram(executable, "v1.0.0")
	for _, version := range []string{"v1.10.0", "v1.9.0"} {
		program := NewProgram(executable, version, version)
		writeProgram(program.path, version)
		testutil.RequireNoError(t, program.Install(t.Context()))
		expectVersion("v1.10.0")
	}
	testutil.RequireNoError(t, Revert(executable))
	expectVersion("v1.0.0")
}
