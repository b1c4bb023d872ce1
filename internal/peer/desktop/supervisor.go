package desktop

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

const (
	// A missing drive is looked for after minRetryDelay. After other errors, the delay doubles up to maxRetryDelay.
	minRetryDelay = 2 * time.Second
	maxRetryDelay = 5 * time.Minute
)

// errMoveCancelled interrupts a move that is to be abandoned. After any other interruption, it starts again.
var errMoveCancelled = errors.New("the move was cancelled")

// snapshot is the supervisor's state, as the page receives it.
type snapshot struct {
	state
	// Problem is why the peer is not running. IsDirectoryMissing identifies the most common one.
	Problem            string `json:"problem"`
	IsDirectoryMissing bool   `json:"is_directory_missing"`
	// Notice is the outcome of the last move.
	Notice       string  `json:"notice"`
	MoveFraction float64 `json:"move_fraction"`
	HasLeft      bool    `json:"has_left"`
}

// supervisor does what the stored state calls for: nothing, a move, or running the peer.
type supervisor struct {
	profile Profile
	updates *peer.Updates
	logger  *slog.Logger

	mutex   sync.Mutex
	current snapshot
	// interrupt ends the current step, so that the next one follows the new state.
	interrupt context.CancelCauseFunc
}

func newSupervisor(profile Profile, updates *peer.Updates, logger *slog.Logger) *supervisor {
	s := &supervisor{profile: profile, updates: updates, logger: logger, interrupt: func(error) {}}
	var err error
	if s.current.state, err = profile.loadState(); err != nil {
		s.current.Notice = err.Error()
	}
	return s
}

func (s *supervisor) getSnapshot() snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current
}

// editSnapshot changes fields that are not stored.
func (s *supervisor) editSnapshot(edit func(*snapshot)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	edit(&s.current)
}

// replaceState stores the result of change, which may refuse, and starts the next step.
func (s *supervisor) replaceState(change func(current snapshot) (snapshot, error)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next, err := change(s.current)
	if next.Version = stateFileVersion; err == nil {
		err = fsutil.WriteJSONAtomic(s.profile.getStatePath(), next.state)
	}
	if err == nil {
		s.current = next
		s.interrupt(nil)
	}
	return err
}

func (s *supervisor) setState(next snapshot) error {
	return s.replaceState(func(snapshot) (snapshot, error) { return next, nil })
}

// run returns nil when ctx ends, or peer.ErrUpdated.
func (s *supervisor) run(ctx context.Context) error {
	for retryDelay := minRetryDelay; ctx.Err() == nil; {
		stepCtx, interrupt := context.WithCancelCause(ctx)
		s.mutex.Lock()
		current := s.current
		s.interrupt = interrupt
		s.mutex.Unlock()
		err := s.runStep(stepCtx, current.state)
		if errors.Is(err, peer.ErrUpdated) {
			interrupt(nil)
			return err
		}
		isDirectoryMissing := errors.Is(err, peer.ErrNotEnrolled)
		if err == nil || isDirectoryMissing {
			retryDelay = minRetryDelay
		}
		if err != nil && stepCtx.Err() == nil {
			if err.Error() != current.Problem {
				s.logger.Warn("the peer is not running", "error", err)
			}
			s.editSnapshot(func(next *snapshot) { next.Problem, next.IsDirectoryMissing = err.Error(), isDirectoryMissing })
			syncutil.Sleep(stepCtx, retryDelay)
			retryDelay = min(2*retryDelay, maxRetryDelay)
		}
		interrupt(nil)
	}
	return nil
}

func (s *supervisor) runStep(ctx context.Context, current state) error {
	switch {
	case current.DataDirectory == "":
		<-ctx.Done()
		return nil
	case current.Move == nil:
		return s.runPeer(ctx, current.DataDirectory)
	case current.Move.SourceDigest == nil:
		return s.copyFiles(ctx, *current.Move)
	}
	return s.finishMove(current.Move)
}

func (s *supervisor) runPeer(ctx context.Context, directory string) error {
	if err := peer.Run(ctx, peer.Config{DataDirectory: directory, Logger: s.logger, Updates: s.updates}); err != nil || ctx.Err() != nil {
		return err
	}
	if err := s.profile.setLoginItem(false); err != nil {
		s.logger.Warn("the peer has left, but its login item stays", "error", err)
	}
	return s.setState(snapshot{HasLeft: true})
}

func (s *supervisor) copyFiles(ctx context.Context, move peer.Move) error {
	err := move.CopyFiles(ctx, func(fraction float64) { s.editSnapshot(func(next *snapshot) { next.MoveFraction = fraction }) })
	switch {
	case err == nil:
		return s.setState(snapshot{state: state{DataDirectory: move.Destination, Move: &move}, MoveFraction: 1})
	case errors.Is(context.Cause(ctx), errMoveCancelled):
		err = errMoveCancelled
	case ctx.Err() != nil:
		return nil
	}
	notice := fmt.Sprintf("The copies stay in %s, because %v.", move.Source, errors.Join(err, move.Abandon()))
	return s.setState(snapshot{state: state{DataDirectory: move.Source}, Notice: notice})
}

func (s *supervisor) finishMove(move *peer.Move) error {
	if err := move.Activate(); err != nil {
		return err
	}
	notice := fmt.Sprintf("The copies were moved to %s.", move.Destination)
	if err := move.RemoveSource(); err != nil {
		notice += fmt.Sprintf(" The old files in %s were not deleted: %v.", move.Source, err)
	}
	return s.setState(snapshot{state: state{DataDirectory: move.Destination}, Notice: notice})
}

func (s *supervisor) startMove(destination string) error {
	return s.replaceState(func(current snapshot) (snapshot, error) {
		if current.DataDirectory == "" || current.Move != nil {
			return current, errors.New("there is no peer to move, or it is already moving")
		}
		move := &peer.Move{Source: current.DataDirectory, Destination: destination}
		return snapshot{state: state{DataDirectory: move.Source, Move: move}}, move.CheckDestination()
	})
}

func (s *supervisor) cancelMove() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current.Move != nil {
		s.interrupt(errMoveCancelled)
	}
}
