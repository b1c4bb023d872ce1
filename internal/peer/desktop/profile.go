// Package desktop runs a volunteer's peer in the background, and serves the local page that controls it.
//
// The page listens on loopback. Every request for data needs a token that is new in each process, and that reaches the
// browser only through a file which other users cannot read: never in a process's arguments, and never in a cookie, which
// every local port would receive.
package desktop

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

const stateFileVersion = 1

// IsAvailable reports whether the process runs in a graphical session.
func IsAvailable() bool {
	hasDisplay := runtime.GOOS == "windows" || runtime.GOOS == "darwin" || cmp.Or(os.Getenv("DISPLAY"), os.Getenv("WAYLAND_DISPLAY")) != ""
	return hasDisplay && os.Getenv("SSH_CONNECTION") == ""
}

// Profile has the paths of one user's files.
type Profile struct {
	home string
	// directory has the installed program, its state and its log. Its lock belongs to the process that serves the page.
	directory string
}

// FindProfile returns the profile of the process's user.
func FindProfile() (Profile, error) {
	home, err := os.UserHomeDir()
	directory := filepath.Join(cmp.Or(os.Getenv("XDG_DATA_HOME"), filepath.Join(home, ".local", "share")), "holdfast")
	switch runtime.GOOS {
	case "windows":
		directory = filepath.Join(cmp.Or(os.Getenv("LOCALAPPDATA"), filepath.Join(home, "AppData", "Local")), "Holdfast")
	case "darwin":
		directory = filepath.Join(home, "Library", "Application Support", "Holdfast")
	}
	return Profile{home, directory}, err
}

// GetLinkPath returns the file that leads a browser to the page, while that is served. It is not in a hidden directory,
// which a browser in a Snap package could not read.
func (p Profile) GetLinkPath() string { return filepath.Join(p.home, "holdfast-page.html") }

func (p Profile) getProgramPath() string {
	if runtime.GOOS == "windows" {
		return filepath.Join(p.directory, "holdfast.exe")
	}
	return filepath.Join(p.directory, "holdfast")
}

func (p Profile) getLogPath() string   { return filepath.Join(p.directory, "holdfast.log") }
func (p Profile) getStatePath() string { return filepath.Join(p.directory, "desktop.json") }

// state is the content of the state file.
type state struct {
	Version int `json:"version"`
	// DataDirectory is empty before the volunteer joins, and after a leave.
	DataDirectory string     `json:"data_directory"`
	Move          *peer.Move `json:"move,omitempty"`
}

func (p Profile) loadState() (state, error) {
	stored := state{Version: stateFileVersion}
	data, err := fsutil.ReadTextFile(p.getStatePath())
	if errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	} else if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err == nil && stored.Version != stateFileVersion {
		err = fmt.Errorf("version is %d; this release reads version %d", stored.Version, stateFileVersion)
	}
	if err != nil {
		return state{Version: stateFileVersion}, fmt.Errorf("%s is unusable, so choose the peer's directory again: %w", p.getStatePath(), err)
	}
	return stored, nil
}
