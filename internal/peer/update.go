package peer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/mod/semver"

	"github.com/selwyn-commons/holdfast/internal/base/buildinfo"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/peer/selfupdate"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/release"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	updateFileName = "holdfast-update.json"
	// TrialFlag makes 'holdfast peer' run as selfupdate.FollowTrial describes. Every later release must accept it.
	TrialFlag = "update-trial"
	// A trial that ends without service counts as a failure if the old program gets an offer within faultWindow, which
	// rules out the network as the cause. A version is given up after maxFailureCount of them, or at once if it crashes.
	faultWindow      = 2 * time.Minute
	maxFailureCount  = 3
	minTrialDuration = 2 * time.Second
	maxTrialDuration = 7 * 24 * time.Hour
)

// ErrUpdated is returned by Run once a new program has replaced Updates.Executable. The caller starts that.
var ErrUpdated = errors.New("the program was updated, and must be started again")

// ErrSuperseded is returned by Run for a program on trial that was offered a later release. The old program tries that instead.
var ErrSuperseded = errors.New("a later release has ended the trial")

var (
	errDeclinesUpdates = errors.New("the volunteer has turned updates off")
	errFailsAudits     = errors.New(wire.ReasonFailsAudits)
)

// Updates lets a peer replace its program by a later, signed one.
type Updates struct {
	Executable, Version string
	// ProgramName selects the program of an archive that replaces Executable.
	ProgramName string
	PublicKeys  []string
	// Flags are those of 'holdfast peer' that the data directory does not store.
	Flags []string
	// trialEndTime is when a trial last ended without a verdict. Only one goroutine at a time runs trials or stages programs.
	trialEndTime time.Time
}

// NewUpdates describes the running program. It returns nil for a build without a version or a key, and in a read-only directory.
func NewUpdates(programName string, flags ...string) *Updates {
	executable, err := selfupdate.GetExecutable()
	if err != nil || !semver.IsValid(buildinfo.GetVersion()) || len(buildinfo.ListUpdateKeys()) == 0 || !selfupdate.MayReplace(executable) {
		return nil
	}
	return &Updates{Executable: executable, Version: buildinfo.GetVersion(), ProgramName: programName, PublicKeys: buildinfo.ListUpdateKeys(), Flags: flags}
}

// BuildArguments returns the arguments with which a new program continues the peer in directory.
func (u *Updates) BuildArguments(directory string) []string {
	return append([]string{"peer", "--data-directory=" + directory}, u.Flags...)
}

// UpdateAttempt is the content of the update file. With the staged program, it lets a trial continue at the next start.
type UpdateAttempt struct {
	Version      string `json:"program_version"`
	TrialMs      int64  `json:"trial_ms"`
	ServedMs     int64  `json:"served_ms"`
	FailureCount int    `json:"failure_count"`
	Error        string `json:"error"`
}

// loadAttempt returns the zero value for a missing or unusable file.
func loadAttempt(directory string) (attempt UpdateAttempt) {
	if data, err := fsutil.ReadTextFile(filepath.Join(directory, updateFileName)); err != nil || json.Unmarshal(data, &attempt) != nil {
		return UpdateAttempt{}
	}
	return attempt
}

func (a UpdateAttempt) save(directory string) error {
	return pack.WriteWithReserve(directory, func() error { return fsutil.WriteJSONAtomic(filepath.Join(directory, updateFileName), a) })
}

// RejectUpdate records that the program which Run last installed did not start, so that the peer does not try it again.
func RejectUpdate(directory string, cause error) error {
	return UpdateAttempt{Version: loadAttempt(directory).Version, FailureCount: maxFailureCount, Error: cause.Error()}.save(directory)
}

// update is an accepted offer. As an error, it ends a daemon for the trial of its program.
type update struct {
	program *selfupdate.Program
	archive release.Archive
	gateway link.Caller
	attempt UpdateAttempt
}

func (u *update) Error() string { return "version " + u.program.Version + " is ready for its trial" }

// updater is a daemon's state of updates.
type updater struct {
	// Updates is nil if the program cannot be updated.
	*Updates
	// accepted has no buffer, so an offer is dropped while an earlier one is staged.
	accepted chan *update
	attempt  atomic.Pointer[UpdateAttempt]
	// stagingError answers the next offer.
	stagingError atomic.Pointer[error]
	failsAudits  atomic.Bool
}

// getFailedUpdate returns the later version that the peer has given up, or nil.
func (d *daemon) getFailedUpdate() *UpdateAttempt {
	if attempt := d.updater.attempt.Load(); d.updater.Updates != nil && attempt.FailureCount >= maxFailureCount && wire.IsEarlierVersion(d.updater.Version, attempt.Version) {
		return attempt
	}
	return nil
}

func (d *daemon) handleOffer(ctx context.Context, request *wire.OfferUpdateRequest) (*wire.OfferUpdateResponse, error) {
	if request.FailsAudits {
		d.updater.failsAudits.Store(true)
		return &wire.OfferUpdateResponse{State: wire.PeerUpdate_STATE_FAILED}, nil
	}
	offered, err := d.verifyOffer(request)
	if err != nil {
		return &wire.OfferUpdateResponse{State: wire.PeerUpdate_STATE_DECLINED, Reason: err.Error()}, nil
	}
	if failed := d.getFailedUpdate(); failed != nil && failed.Version == offered.program.Version {
		return &wire.OfferUpdateResponse{State: wire.PeerUpdate_STATE_FAILED, Reason: failed.Error}, nil
	}
	if err := d.updater.stagingError.Swap(nil); err != nil {
		return &wire.OfferUpdateResponse{State: wire.PeerUpdate_STATE_DECLINED, Reason: (*err).Error()}, nil
	}
	offered.gateway = link.GetConn(ctx)
	select {
	case d.updater.accepted <- offered:
	default:
	}
	return &wire.OfferUpdateResponse{State: wire.PeerUpdate_STATE_OFFERED}, nil
}

// verifyOffer trusts only the signature. It refuses every release that is not later than the program, so a server cannot replay an old one.
func (d *daemon) verifyOffer(request *wire.OfferUpdateRequest) (*update, error) {
	switch settings := d.settings.Load(); {
	case d.updater.Updates == nil:
		return nil, errors.New("this program does not update itself")
	case settings.DeclinesUpdates:
		return nil, errDeclinesUpdates
	case settings.Leaving:
		return nil, errors.New("the peer is leaving")
	}
	manifest, err := release.VerifyManifest(request.Release, d.updater.PublicKeys)
	if err != nil {
		return nil, err
	}
	archive, hasArchive := manifest.Archives[buildinfo.GetPlatform()]
	if !hasArchive || !wire.IsEarlierVersion(d.updater.Version, manifest.Version) {
		return nil, fmt.Errorf("release %s has no program for %s that is later than %s", manifest.Version, buildinfo.GetPlatform(), d.updater.Version)
	}
	trialMs := min(max(request.TrialMs, minTrialDuration.Milliseconds()), maxTrialDuration.Milliseconds())
	return &update{program: d.newProgram(manifest.Version), archive: archive, attempt: UpdateAttempt{Version: manifest.Version, TrialMs: trialMs}}, nil
}

func (d *daemon) newProgram(version string) *selfupdate.Program {
	return selfupdate.NewProgram(d.updater.Executable, fmt.Sprintf("%016x", d.enrollment.Load().principal.PeerID), version)
}

// findInterruptedTrial returns the update whose trial the last process did not finish, or nil.
func (d *daemon) findInterruptedTrial(ctx context.Context) *update {
	attempt := d.updater.attempt.Load()
	if d.updater.Updates == nil || d.isOnTrial || d.enrollment.Load() == nil || attempt.Version == "" {
		return nil
	}
	program := d.newProgram(attempt.Version)
	if attempt.FailureCount < maxFailureCount && wire.IsEarlierVersion(d.updater.Version, attempt.Version) &&
		!d.settings.Load().DeclinesUpdates && (program.CheckVersion(ctx) == nil || ctx.Err() != nil) {
		return &update{program: program, attempt: *attempt}
	}
	program.Discard()
	return nil
}

// stageUpdates stops the daemon once an accepted update is staged.
func (d *daemon) stageUpdates(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case accepted := <-d.updater.accepted:
			if d.isOnTrial {
				d.stop(ErrSuperseded)
				return
			}
			err := d.stageUpdate(ctx, accepted)
			if err == nil {
				d.stop(accepted)
				return
			}
			if accepted.program.Discard(); accepted.attempt.FailureCount < maxFailureCount {
				d.updater.stagingError.Store(&err)
			}
			d.logger.Warn("the peer keeps its program", "offered_version", accepted.program.Version, "error", err)
		}
	}
}

func (d *daemon) stageUpdate(ctx context.Context, u *update) (err error) {
	if previous := d.updater.attempt.Load(); previous.Version == u.attempt.Version {
		u.attempt.ServedMs, u.attempt.FailureCount, u.attempt.Error = previous.ServedMs, previous.FailureCount, previous.Error
		if time.Since(d.updater.trialEndTime) < faultWindow {
			u.attempt.FailureCount++
		}
	}
	if u.attempt.FailureCount >= maxFailureCount {
		err = errors.New(u.attempt.Error)
	} else if err = u.program.Stage(ctx, u.archive, d.updater.ProgramName, func(file io.Writer) error {
		return release.DownloadArchive(ctx, wire.ReadArchive, u.gateway, u.archive.SHA256, file)
	}); errors.Is(err, selfupdate.ErrBadProgram) {
		u.attempt.FailureCount, u.attempt.Error = maxFailureCount, err.Error()
	} else if err != nil {
		return err
	}
	if err != nil {
		d.updater.attempt.Store(&u.attempt)
	}
	if !d.isOwnDirectory(d.directory) {
		return errors.Join(err, fmt.Errorf("data directory %s was moved or replaced", d.directory))
	}
	return errors.Join(err, u.attempt.save(d.directory))
}

// getTrialHealth judges the status of the program that is on trial.
func getTrialHealth(status Status, version string) selfupdate.Health {
	switch {
	case !status.Serving || status.Version != version:
		return selfupdate.HealthDown
	case status.Restriction == RestrictionPaused || status.Restriction == RestrictionQuietHours || status.Restriction == RestrictionOffline:
		return selfupdate.HealthPaused
	case len(status.ConnectedGateways) == 0:
		return selfupdate.HealthDown
	case status.Loading:
		return selfupdate.HealthLoading
	}
	return selfupdate.HealthServing
}

// saveProgress writes nothing to a directory that the peer has left, or to the mount point of a drive that is away.
func (u *update) saveProgress(config Config, servedTime time.Duration) {
	if u.attempt.ServedMs = servedTime.Milliseconds(); hasFile(config.DataDirectory, IdentityFileName) {
		if err := u.attempt.save(config.DataDirectory); err != nil {
			config.Logger.Warn("cannot save the state of the update", "version", u.program.Version, "error", err)
		}
	}
}

// tryProgram runs the staged program on the data directory, which must be unlocked, and installs it once it has passed its
// trial. It returns ErrUpdated, errLeft, or nil if ctx has ended or the running program continues.
func (u *update) tryProgram(ctx context.Context, config Config) error {
	trialCtx, endTrial := context.WithCancelCause(ctx)
	defer endTrial(nil)
	trial := &selfupdate.Trial{
		Arguments: append(config.Updates.BuildArguments(config.DataDirectory), "--"+TrialFlag),
		Duration:  time.Duration(u.attempt.TrialMs) * time.Millisecond, ServedTime: time.Duration(u.attempt.ServedMs) * time.Millisecond,
		SaveProgress: func(servedTime time.Duration) { u.saveProgress(config, servedTime) },
		GetHealth: func() selfupdate.Health {
			status, _ := callControl(trialCtx, config.DataDirectory, Change{}) // The zero status is not serving.
			if status.DeclinesUpdates {
				endTrial(errDeclinesUpdates)
			} else if status.FailsTrial {
				endTrial(errFailsAudits)
			}
			return getTrialHealth(status, u.program.Version)
		},
	}
	config.Logger.Info("trying a new program", "version", u.program.Version, "remaining_time", max(0, trial.Duration-trial.ServedTime))
	err := u.program.RunTrial(trialCtx, trial)
	if err == nil {
		err = u.program.Install(ctx)
	}
	if ctx.Err() != nil {
		u.saveProgress(config, trial.ServedTime) // The staged program stays for the next start.
		return nil
	}
	defer u.program.Discard()
	switch {
	case err == nil:
		config.Logger.Info("installed a new program", "version", u.program.Version)
		return ErrUpdated
	case errors.Is(err, selfupdate.ErrTrialEnded) && !hasFile(config.DataDirectory, IdentityFileName):
		return errLeft
	case errors.Is(err, errDeclinesUpdates):
	case errors.Is(err, selfupdate.ErrBadProgram), errors.Is(err, errFailsAudits):
		u.attempt.FailureCount = maxFailureCount
	default:
		config.Updates.trialEndTime = time.Now()
	}
	u.attempt.Error = err.Error()
	u.saveProgress(config, trial.ServedTime)
	config.Logger.Warn("returning to the previous program", "tried_version", u.program.Version, "reason", err)
	return nil
}
