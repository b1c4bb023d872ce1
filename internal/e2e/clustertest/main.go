//go:build unix

package clustertest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
)

// Executable is the path of the holdfast program. It has the race detector if the tests have it.
var Executable string

// Main provides the holdfast program, runs the tests and exits.
//
// With -race, a race report of any process that a test started fails the package. Only raceTests run then, unless -run
// selects others. They are functions, so that the compiler notices a renamed or deleted one.
func Main(m *testing.M, raceTests ...func(*testing.T)) {
	if err := runTests(m, raceTests); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func runTests(m *testing.M, raceTests []func(*testing.T)) (err error) {
	directory, err := os.MkdirTemp("", "holdfast-e2e")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if Executable = os.Getenv(executableVariable); Executable == "" {
		Executable = filepath.Join(directory, "holdfast")
		if err := buildExecutable(); err != nil {
			return err
		}
	}
	reportPrefix := filepath.Join(directory, "race-report")
	if hasRaceDetector {
		// m.Run parses the command line later, so an explicit -run replaces this one.
		if err := flag.Set("test.run", formatTestPattern(raceTests)); err != nil {
			return err
		}
		if err := os.Setenv("GORACE", fmt.Sprintf("log_path='%s' atexit_sleep_ms=0", reportPrefix)); err != nil {
			return err
		}
	}
	if code := m.Run(); code != 0 {
		err = fmt.Errorf("the tests ended with exit code %d", code)
	}
	return errors.Join(err, checkRaceReports(reportPrefix))
}

func buildExecutable() error {
	build := exec.CommandContext(context.Background(), "go", "build", fmt.Sprint("-race=", hasRaceDetector), "-o", Executable,
		"github.com/selwyn-commons/holdfast/cmd/holdfast")
	if !hasRaceDetector {
		build.Env = append(os.Environ(), "CGO_ENABLED=0")
	}
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build holdfast: %w\n%s", err, output)
	}
	return nil
}

// formatTestPattern returns the value of -run that selects exactly tests.
func formatTestPattern(tests []func(*testing.T)) string {
	var names []string
	for _, test := range tests {
		qualifiedName := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		names = append(names, strings.TrimPrefix(path.Ext(qualifiedName), "."))
	}
	return "^(" + strings.Join(names, "|") + ")$"
}

// checkRaceReports returns the race detector's reports, which each process writes to prefix.PID, as an error.
func checkRaceReports(prefix string) error {
	paths, err := filepath.Glob(prefix + ".*")
	for _, reportPath := range paths {
		report, readErr := os.ReadFile(reportPath)
		err = errors.Join(err, readErr, fmt.Errorf("process %s reported a data race:\n%s", strings.TrimPrefix(reportPath, prefix+"."), report))
	}
	return err
}
