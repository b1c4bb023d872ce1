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
	// maxTrialCount bounds the trials of one version that a shutdown, a crash or an outage interrupts.
	maxTrialCount    = 3
	minTrialDuration = 2 * time.Second
	maxTrialDuration = time.Minute
)

// ErrUpdated is returned by Run once a new program has replaced Updates.Executable. The caller starts that.
var ErrUpdated = errors.New("the program was updated, and must be started again")

// Updates lets a peer replace its program by a later, signed one.
type Updates struct {
	Executable, Version string
	PublicKeys          []string
	// Flags are those of 'holdfast peer' that the data directory does not store.
	Flags []string
}

// NewUpdates describes the running program. It returns nil for a build without a version or a key, and in a read-only directory.
func NewUpdates(flags ...string) *Updates {
	executable, err := selfupdate.GetExecutable()
	if err != nil || !semver.IsValid(buildinfo.GetVersion()) || len(buildinfo.ListUpdateKeys()) == 0 || !selfupdate.MayReplace(executable) {
		return nil
	}
	return &Updates{executable, buildinfo.GetVersion(), buildinfo.ListUpdateKeys(), flags}
}

// BuildArguments returns the arguments with which a new program continues the peer in directory.
func (u *Updates) BuildArguments(directory string) []string {
	return append([]string{"peer", "--data-directory=" + directory}, u.Flags...)
}

// UpdateAttempt is the content of the update file. It is written before each trial, so it outlasts one that crashes the computer.
type UpdateAttempt struct {
	Version    string `json:"program_version"`
	TrialCount int    `json:"trial_count"`
	Error      string `json:"error"`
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
	return UpdateAttempt{loadAttempt(directory).Version, maxTrialCount, cause.Error()}.save(directory)
}

// update is an accepted offer. As an error, it ends a daemon for the trial of its program.
type update struct {
	program       *selfupdate.Program
	archive       release.Archive
	gateway       link.Caller
	trialDuration time.Duration
	attempt       UpdateAttempt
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
}

// getFailedUpdate returns the later version that the peer has given up, or nil.
func (d *daemon) getFailedUpdate() *UpdateAttempt {
	if attempt := d.updater.attempt.Load(); d.updater.Updates != nil && attempt.TrialCount >= maxTrialCount && wire.IsEarlierVersion(d.updater.Version, attempt.Version) {
		return attempt
	}
	return nil
}

func (d *daemon) handleOffer(ctx context.Context, request *wire.OfferUpdateRequest) (*wire.OfferUpdateResponse, error) {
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
		return nil, errors.New("the volunteer has turned updates off")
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
	return &update{
		program: selfupdate.NewProgram(d.updater.Executable, fmt.Sprintf("%016x", d.enrollment.Load().principal.PeerID), manifest.Version),
		archive: archive, trialDuration: time.Duration(trialMs) * time.Millisecond,
	}, nil
}

// stageUpdates stops the daemon once an accepted update is staged.
func (d *daemon) stageUpdates(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case accepted := <-d.updater.accepted:
			err := d.stageUpdate(ctx, accepted)
			if err == nil {
				d.stop(accepted)
				return
			}
			if accepted.program.Discard(); !errors.Is(err, selfupdate.ErrBadProgram) {
				d.updater.stagingError.Store(&err)
			}
			d.logger.Warn("the peer keeps its program", "offered_version", accepted.program.Version, "error", err)
		}
	}
}

func (d *daemon) stageUpdate(ctx context.Context, u *update) error {
	err := u.program.Stage(ctx, u.archive, func(file io.Writer) error {
		return release.DownloadArchive(ctx, wire.ReadArchive, u.gateway, u.archive.SHA256, file)
	})
	u.attempt = UpdateAttempt{Version: u.program.Version, TrialCount: 1, Error: "its trial was interrupted"}
	switch previous := d.updater.attempt.Load(); {
	case errors.Is(err, selfupdate.ErrBadProgram):
		u.attempt.TrialCount, u.attempt.Error = maxTrialCount, err.Error()
		d.updater.attempt.Store(&u.attempt)
	case err != nil:
		return err
	case previous.Version == u.attempt.Version:
		u.attempt.TrialCount += previous.TrialCount
	}
	if !d.isOwnDirectory(d.directory) {
		return errors.Join(err, fmt.Errorf("data directory %s was moved or replaced", d.directory))
	}
	return errors.Join(err, u.attempt.save(d.directory))
}

// tryProgram runs the staged program on the data directory, which must be unlocked, and installs it if it serves there.
// It returns ErrUpdated, errLeft, or nil if the running program continues.
func (u *update) tryProgram(ctx context.Context, config Config) error {
	defer u.program.Discard()
	config.Logger.Info("trying a new program", "version", u.program.Version)
	arguments := append(config.Updates.BuildArguments(config.DataDirectory), "--"+TrialFlag)
	var status Status
	err := u.program.RunTrial(ctx, arguments, u.trialDuration, func() selfupdate.Health {
		status, _ = callControl(ctx, config.DataDirectory, Change{}) // The zero status is not serving.
		if !status.Serving || status.Version != u.program.Version || len(status.ConnectedGateways) == 0 {
			return selfupdate.HealthDown
		} else if status.Loading {
			return selfupdate.HealthLoading
		}
		return selfupdate.HealthServing
	})
	switch {
	case err == nil && status.DeclinesUpdates:
		return nil
	case err == nil:
		if err = u.program.Install(ctx); err == nil {
			config.Logger.Info("installed a new program", "version", u.program.Version)
			return ErrUpdated
		}
	case errors.Is(err, selfupdate.ErrTrialEnded) && !hasFile(config.DataDirectory, IdentityFileName):
		return errLeft
	case errors.Is(err, selfupdate.ErrBadProgram):
		u.attempt.TrialCount = maxTrialCount
	}
	if u.attempt.Error = err.Error(); hasFile(config.DataDirectory, IdentityFileName) {
		config.Logger.Warn("returning to the previous program", "failed_version", u.program.Version, "error", errors.Join(err, u.attempt.save(config.DataDirectory)))
	}
	return nil
}
