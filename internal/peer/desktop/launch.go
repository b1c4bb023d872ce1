package desktop

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/mod/semver"

	"github.com/selwyn-commons/holdfast/internal/base/buildinfo"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/peer/selfupdate"
	"github.com/selwyn-commons/holdfast/internal/protocol/release"
)

const (
	startTimeout      = time.Minute
	startPollInterval = 50 * time.Millisecond
	// maxLogBytes is the size above which a start empties the log.
	maxLogBytes = 1 << 20
)

// Every later release must accept these arguments: the first from the login item, and the second from the program that it updates.
var (
	loginArguments = []string{"peer", "page", "--no-browser"}
	serveArguments = []string{"peer", "page", "serve"}
)

// Launch returns once the page is served. Unless it already is, Launch installs this program in the profile, where it can update
// itself and outlasts the downloaded archive, and starts it in the background.
func (p Profile) Launch(ctx context.Context) error {
	unlock, err := fsutil.LockDirectory(p.directory)
	if errors.Is(err, fsutil.ErrLocked) {
		return p.waitForLink(ctx, nil)
	} else if err != nil {
		return err
	}
	if err := errors.Join(p.removeLink(), p.installProgram(ctx), unlock()); err != nil {
		return err
	}
	return p.startServer(ctx)
}

func (p Profile) removeLink() error {
	if err := os.Remove(p.GetLinkPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// installProgram keeps an installed program that works and is not older than this one. It prefers the smaller program of
// this one's archive.
func (p Profile) installProgram(ctx context.Context) error {
	executable, err := selfupdate.GetExecutable()
	if err != nil {
		return err
	}
	own := buildinfo.GetVersion()
	if installed, err := selfupdate.ReadVersion(ctx, p.getProgramPath()); err == nil && semver.IsValid(own) && semver.Compare(installed, own) >= 0 {
		return nil
	}
	// The digest keeps a file that someone else has put beside this program from being installed.
	if digest, err := hex.DecodeString(buildinfo.GetPeerProgramSHA256()); err == nil && len(digest) == sha256.Size {
		peerProgram := filepath.Join(filepath.Dir(executable), release.PeerProgramName+filepath.Ext(p.getProgramPath()))
		if p.copyProgram(peerProgram, (*release.Digest)(digest)) == nil {
			return nil
		}
	}
	return p.copyProgram(executable, nil)
}

// copyProgram installs the file at path, unless digest is set and differs from the file's.
func (p Profile) copyProgram(path string, digest *release.Digest) error {
	return fsutil.WriteStreamAtomic(p.getProgramPath(), 0o700, func(destination io.Writer) error {
		program, err := os.Open(path)
		if err != nil {
			return err
		}
		defer program.Close()
		if digest != nil {
			return release.CheckDigest(io.TeeReader(program, destination), *digest)
		}
		_, err = io.Copy(destination, program)
		return err
	})
}

// startServer runs the installed program apart from the terminal, and ends it unless it serves the page.
func (p Profile) startServer(ctx context.Context) error {
	if info, err := os.Stat(p.getLogPath()); err == nil && info.Size() > maxLogBytes {
		_ = os.Truncate(p.getLogPath(), 0) // A longer log does no harm.
	}
	log, err := os.OpenFile(p.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.getProgramPath(), serveArguments...)
	command.Dir, command.Stderr, command.SysProcAttr = p.directory, log, newDetachedAttributes()
	if err := command.Start(); err != nil {
		return err
	}
	failed, exited := make(chan error, 1), make(chan struct{})
	go func() {
		// It exits successfully if a simultaneous launch has started another.
		if err := command.Wait(); err != nil {
			failed <- fmt.Errorf("the background program ended with %w; see %s", err, p.getLogPath())
		}
		close(exited)
	}()
	if err = p.waitForLink(ctx, failed); err != nil {
		_ = command.Process.Kill()
		<-exited
	}
	return err
}

func (p Profile) waitForLink(ctx context.Context, failed <-chan error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for syncutil.Sleep(ctx, startPollInterval) {
		if len(failed) > 0 {
			return <-failed
		} else if _, err := os.Stat(p.GetLinkPath()); err == nil {
			return nil
		}
	}
	return fmt.Errorf("the background program has not written %s; see %s: %w", p.GetLinkPath(), p.getLogPath(), ctx.Err())
}
