package desktop

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	joinTimeout   = 30 * time.Second
	statusTimeout = 2 * time.Second
)

// api has the page's actions.
type api struct {
	*supervisor
	quit func()
	// joinMutex keeps two tabs from enrolling two peers.
	joinMutex sync.Mutex
}

func (a *api) newMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("/api/view", handleJSON(func(request *http.Request, _ struct{}) (any, error) { return a.getView(request.Context()), nil }))
	mux.Handle("/api/disks", handleJSON(func(*http.Request, struct{}) (any, error) { return a.profile.listDisks(), nil }))
	mux.Handle("/api/join", handleJSON(a.joinArchive))
	mux.Handle("/api/change", handleJSON(a.changeSettings))
	mux.Handle("/api/login-item", handleJSON(func(_ *http.Request, isEnabled bool) (any, error) { return nil, a.profile.setLoginItem(isEnabled) }))
	mux.Handle("/api/move", handleJSON(func(_ *http.Request, text string) (any, error) {
		destination, err := a.profile.parseDirectory(text)
		if err != nil {
			return nil, err
		}
		return nil, a.startMove(destination)
	}))
	mux.Handle("/api/cancel-move", handleJSON(func(*http.Request, struct{}) (any, error) { a.cancelMove(); return nil, nil }))
	mux.Handle("/api/start-over", handleJSON(a.startOver))
	mux.Handle("/api/quit", handleJSON(func(*http.Request, struct{}) (any, error) { a.quit(); return nil, nil }))
	return mux
}

// view is everything that the page shows.
type view struct {
	snapshot
	// Status is absent unless the peer is running.
	Status       *peer.Status `json:"status,omitempty"`
	HasLoginItem bool         `json:"has_login_item"`
	LinkPath     string       `json:"link_path"`
}

func (a *api) getView(ctx context.Context) view {
	current := view{snapshot: a.getSnapshot(), HasLoginItem: a.profile.hasLoginItem(), LinkPath: a.profile.GetLinkPath()}
	if current.DataDirectory != "" && current.Move == nil {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		if status, err := peer.Control(ctx, current.DataDirectory, peer.Change{}); err == nil && status.Running {
			current.Status = &status
			a.editSnapshot(func(next *snapshot) { next.Problem, next.IsDirectoryMissing = "", false })
		} else if errors.Is(err, peer.ErrNotEnrolled) && current.Problem == "" {
			// A peer whose directory has gone keeps running, so the supervisor sees no error.
			current.IsDirectoryMissing = true
		}
	}
	return current
}

// parseDirectory accepts a path as file managers copy it, which may be in quotes.
func (p Profile) parseDirectory(text string) (string, error) {
	path := strings.Trim(strings.TrimSpace(text), `"`)
	if rest, hasTilde := strings.CutPrefix(path, "~"); hasTilde && (rest == "" || os.IsPathSeparator(rest[0])) {
		path = filepath.Join(p.home, rest)
	}
	if !filepath.IsAbs(path) {
		return "", fmt.Errorf("the directory is %q; expected a full path, such as %s", text, filepath.Join(p.home, suggestedDirectoryName))
	}
	return filepath.Clean(path), nil
}

type joinParameters struct {
	// Invitation may be empty for a directory that has a peer.
	Invitation string `json:"invitation"`
	Directory  string `json:"directory"`
	Name       string `json:"name"`
	// Defaults are all of the form's values, which a directory that has a peer ignores. Change has those that the volunteer chose.
	Defaults      peer.Change `json:"defaults"`
	Change        peer.Change `json:"change"`
	StartsAtLogin bool        `json:"starts_at_login"`
}

func (j *joinParameters) applySettings(settings *peer.Settings) {
	j.Defaults.Apply(settings)
	if j.Change.Apply(settings); j.Name != "" {
		settings.Name = j.Name
	}
}

// validate precedes every write, so that a typing error creates no directory and uses up no invitation.
func (j *joinParameters) validate() error {
	j.Invitation, j.Name = strings.TrimSpace(j.Invitation), strings.TrimSpace(j.Name)
	if _, err := identity.ParseInvitation(j.Invitation); err != nil && j.Invitation != "" {
		return err
	}
	var settings peer.Settings
	j.applySettings(&settings)
	return errors.Join(settings.Validate(), wire.ValidateLabel("the name", j.Name))
}

func (a *api) joinArchive(request *http.Request, parameters joinParameters) (any, error) {
	a.joinMutex.Lock()
	defer a.joinMutex.Unlock()
	if current := a.getSnapshot(); current.DataDirectory != "" {
		return nil, fmt.Errorf("this computer has already joined, in %s", current.DataDirectory)
	}
	directory, err := a.profile.parseDirectory(parameters.Directory)
	if err = errors.Join(err, parameters.validate()); err != nil {
		return nil, err
	}
	if peer.HasIdentity(directory) {
		parameters.Defaults = peer.Change{}
	}
	ctx, cancel := context.WithTimeout(request.Context(), joinTimeout)
	defer cancel()
	switch err := peer.Run(ctx, peer.Config{
		DataDirectory: directory, Invitation: parameters.Invitation, UpdateSettings: parameters.applySettings, EnrollOnly: true, Logger: a.logger,
	}); {
	case errors.Is(err, peer.ErrNotEnrolled):
		return nil, errors.New("paste the invitation that the archive sent you")
	case errors.Is(err, context.DeadlineExceeded):
		return nil, errors.New("the archive's servers did not answer; check your internet connection, and try again")
	case err != nil:
		return nil, err
	}
	next := snapshot{state: state{DataDirectory: directory}}
	if err := a.profile.setLoginItem(parameters.StartsAtLogin); err != nil {
		next.Notice = fmt.Sprintf("The start at login was not changed: %v.", err)
	}
	return nil, a.setState(next)
}

func (a *api) changeSettings(request *http.Request, change peer.Change) (any, error) {
	current := a.getSnapshot()
	if current.DataDirectory == "" || current.Move != nil {
		return nil, errors.New("the settings cannot change before joining or during a move")
	}
	return peer.Control(request.Context(), current.DataDirectory, change)
}

// startOver returns to the form for joining, if the peer cannot run. It deletes nothing.
func (a *api) startOver(request *http.Request, _ struct{}) (any, error) {
	if current := a.getView(request.Context()); current.Status != nil || current.Problem == "" {
		return nil, errors.New("the peer is running; leave the archive instead")
	}
	return nil, a.setState(snapshot{})
}
