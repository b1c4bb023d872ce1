// Package selfupdate replaces the file of the running program.
//
// A new program is staged beside that file, and replaces it only after it has worked in a trial under the old one. Until
// then every start runs the old program, so the new one needs no working code to be abandoned.
package selfupdate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/release"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	versionTimeout = time.Minute
	programMode    = 0o755
)

// ErrBadProgram is wrapped by the error for a staged program that does not work on this computer.
var ErrBadProgram = errors.New("the new program does not work")

// GetExecutable returns the path of the running program's file.
func GetExecutable() (string, error) {
	path, err := os.Executable()
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// ReadVersion runs a program to ask for its version.
func ReadVersion(ctx context.Context, path string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, versionTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, path, "version", "--json")
	command.WaitDelay = time.Second
	output, err := command.Output()
	var result struct{ Version string }
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	return result.Version, err
}

// Program is a new program that is staged beside the running one.
type Program struct {
	Version          string
	executable, path string
}

// NewProgram names a staged program. Processes that share executable must pass different owners.
func NewProgram(executable, owner, version string) *Program {
	return &Program{version, executable, filepath.Join(filepath.Dir(executable), ".holdfast-update-"+owner+filepath.Ext(executable))}
}

// Stage extracts the program programName from an archive, which download writes and verifies, and checks that it has its version.
func (p *Program) Stage(ctx context.Context, archive release.Archive, programName string, download func(io.Writer) error) error {
	if err := p.extractProgram(archive, programName, download); err != nil {
		return err
	}
	return p.CheckVersion(ctx)
}

// CheckVersion fails unless the staged program exists and reports its version.
func (p *Program) CheckVersion(ctx context.Context) error {
	version, err := ReadVersion(ctx, p.path)
	if err == nil && version != p.Version {
		err = fmt.Errorf("its version is %q; expected %s", version, p.Version)
	}
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: %w", ErrBadProgram, err)
	}
	return err
}

func (p *Program) extractProgram(archive release.Archive, programName string, download func(io.Writer) error) error {
	// The names are fixed, so that the next update replaces what a crash left behind.
	archiveFile, err := createFile(p.path+".archive", 0o600)
	if err != nil {
		return fmt.Errorf("the program's directory is not writable: %w", err)
	}
	defer func() { _, _ = archiveFile.Close(), os.Remove(archiveFile.Name()) }()
	if err := download(archiveFile); err != nil {
		return fmt.Errorf("download %s: %w", archive.Name, err)
	}
	programFile, err := createFile(p.path, programMode)
	if err != nil {
		return err
	}
	// A service's umask would otherwise take the program from the computer's other users.
	return errors.Join(archive.ExtractProgram(archiveFile, programName, programFile), programFile.Chmod(programMode), programFile.Sync(), programFile.Close())
}

func createFile(path string, mode os.FileMode) (*os.File, error) {
	_ = os.Remove(path) // The exclusive creation reports a failure.
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
}

// Install replaces the running program's file, unless another process has installed this version or a later one there.
func (p *Program) Install(ctx context.Context) error {
	installedVersion, err := ReadVersion(ctx, p.executable)
	if err != nil || !wire.IsEarlierVersion(installedVersion, p.Version) {
		return err
	}
	if err := replaceExecutable(p.path, p.executable); err != nil {
		return err
	}
	return fsutil.SyncDirectory(filepath.Dir(p.executable))
}

// Discard deletes the staged program, if it still exists.
func (p *Program) Discard() { _ = os.Remove(p.path) }
