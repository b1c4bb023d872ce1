// Package peer is the daemon on a volunteer's computer. It stores encrypted copies in a pack.Store, and serves them
// over outbound links to two gateways.
//
// Only a pause, the quiet hours and the traffic budget depend on the wall clock. Pings and reconnection never wait for the disk.
package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/buildinfo"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/pendingcopy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// lockTimeout outlasts the lock that Control takes on a stopped peer.
const lockTimeout = 500 * time.Millisecond

// Config configures Run.
type Config struct {
	DataDirectory string
	// Invitation is needed only while DataDirectory has no identity.
	Invitation string
	// UpdateSettings, if not nil, modifies the stored settings. A personal invitation overrides their name.
	UpdateSettings func(*Settings)
	Logger         *slog.Logger
	// EnrollOnly makes Run return once the identity and the settings are stored.
	EnrollOnly bool
	// SharedProcess keeps Run from tuning the Go runtime, for a peer that runs inside another program.
	SharedProcess bool
	// SendDelay is link.Options.SendDelay for the links to gateways.
	SendDelay time.Duration
	// DialSocket, if not nil, is link.Options.DialSocket for those links, and replaces the environment's proxy.
	DialSocket func(ctx context.Context, address string) (net.Conn, error)
	// ComputerName, if not empty, replaces the host name and machine ID and extends the boot ID, so that a test can stand for several computers.
	ComputerName string
	// SkipsUplinkMeasurement sends no padding, for a peer on loopback, where a busy CPU would look like a modem.
	SkipsUplinkMeasurement bool
	// IgnoresDiskSize declares a quota above the disk's size unchanged, for a peer that stands for another computer.
	IgnoresDiskSize bool
	// WrapStore, if not nil, returns the store that the peer serves, so that a test can add copies that are on no disk.
	WrapStore func(*pack.Store) Store
	// Updates, if not nil, lets the archive update the program. Run then may return ErrUpdated.
	Updates *Updates
	// IsOnTrial reports that the previous program runs this one. Run then installs no update, and may return ErrSuperseded.
	IsOnTrial bool
}

// daemon is the state that a peer's links share.
type daemon struct {
	directory                    string
	directoryInfo                os.FileInfo
	diskBytes                    int64 // 0 if unknown or ignored
	logger                       *slog.Logger
	store                        Store
	uplink                       atomic.Pointer[link.Uplink]
	bootID                       uint64
	contact                      contactPeriod
	removals                     removalFence
	sendDelay                    time.Duration
	dialSocket                   func(ctx context.Context, address string) (net.Conn, error)
	computerName, computerBootID string
	startTime                    time.Time
	releaser                     releaser
	traffic                      trafficLimiter
	updater                      updater
	positions                    positionBuffer
	pendingCopies                pendingcopy.Table
	isOnTrial                    bool
	startTotals                  Totals
	stop                         context.CancelCauseFunc
	// defaultReserveBytes applies while Settings.FreeSpaceReserveBytes is 0.
	defaultReserveBytes int64

	// enrollment is replaced, never modified, with enrollmentMutex held. A signal on saveWakeup has it written to disk.
	enrollment      atomic.Pointer[enrollment]
	enrollmentMutex sync.Mutex
	saveWakeup      chan struct{}
	// settings is replaced, never modified, with settingsMutex held. A signal on specWakeup has the links declare it.
	settings         atomic.Pointer[Settings]
	settingsMutex    sync.Mutex
	specWakeup       chan struct{}
	uplinkSaveWakeup chan struct{}
	// linkWakeup is signalled when a session, the restriction or the fallback gateway changes.
	linkWakeup chan struct{}
	// quotaWakeup is signalled while the packs exceed the quota and no release is active.
	quotaWakeup chan struct{}
	// activityWakeup is signalled by work that needs more memory than heartbeats.
	activityWakeup  chan struct{}
	linkedAddresses atomic.Pointer[[]string]
	// reconnectSpread is the time.Duration of the last ping's reconnect_spread_ms.
	reconnectSpread atomic.Int64
}

// Run serves until ctx ends or the peer has left, and then returns nil. It returns an error if the data directory is
// unusable or the cluster refuses the peer permanently. Unreachable gateways are retried without limit.
func Run(ctx context.Context, config Config) error {
	if config.DataDirectory == "" {
		return errors.New("data directory is empty; expected a path")
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.DialSocket == nil {
		config.DialSocket = dialWithoutKeepalive
	}
	if !config.SharedProcess {
		tuneRuntime()
	}
	for {
		wasEnrolled := hasFile(config.DataDirectory, IdentityFileName)
		err := runDaemon(ctx, config)
		if staged, isStaged := errors.AsType[*update](err); isStaged {
			if err := staged.tryProgram(ctx, config); errors.Is(err, ErrUpdated) {
				return err
			} else if errors.Is(err, errLeft) || ctx.Err() != nil {
				return nil
			}
			wasEnrolled = true
		} else if !errors.Is(err, errDirectoryReturned) {
			return err
		}
		config.Logger.Info("opening the data directory again", "directory", config.DataDirectory)
		if wasEnrolled {
			config.UpdateSettings = nil // The stored settings have the flags, and any later change.
		}
	}
}

// runDaemon locks and serves the files that are now at the data directory's path.
func runDaemon(ctx context.Context, config Config) error {
	d := &daemon{
		directory:        config.DataDirectory,
		logger:           config.Logger,
		bootID:           rand.Uint64(),
		startTime:        time.Now(),
		sendDelay:        config.SendDelay,
		dialSocket:       config.DialSocket,
		computerName:     cmp.Or(config.ComputerName, getComputerName()),
		computerBootID:   getKernelBootID() + config.ComputerName,
		saveWakeup:       make(chan struct{}, 1),
		specWakeup:       make(chan struct{}, 1),
		uplinkSaveWakeup: make(chan struct{}, 1),
		activityWakeup:   make(chan struct{}, 1),
		linkWakeup:       make(chan struct{}, 1),
		quotaWakeup:      make(chan struct{}, 1),
		traffic:          trafficLimiter{checkWakeup: make(chan struct{}, 1), saveWakeup: make(chan struct{}, 1)},
		updater:          updater{Updates: config.Updates, accepted: make(chan *update)},
		isOnTrial:        config.IsOnTrial,
	}
	if err := checkDirectory(d.directory, config.Invitation != ""); err != nil {
		return err
	}
	unlock, err := fsutil.WaitForLock(ctx, d.directory, lockTimeout)
	if err != nil {
		return err
	}
	defer func() { _ = unlock() }()
	if err := d.run(ctx, config); !errors.Is(err, errLeft) {
		return err
	}
	// The store is closed, so no late write and no cancellation can follow this check.
	if d.store != nil && (!d.isDirectoryEmpty() || !d.settings.Load().Leaving || !d.isOwnDirectory(d.directory)) {
		return errors.New("the peer's state changed as it finished leaving, so nothing was deleted; start it again")
	}
	if err := removePeerFiles(d.directory); err != nil {
		return fmt.Errorf("empty data directory %s after leaving: %w", d.directory, err)
	}
	removeLockFile(d.directory, unlock)
	d.logger.Info("left the archive; the peer's files are deleted", "directory", d.directory)
	return nil
}

// removeLockFile unlocks first, because Windows cannot delete an open file.
func removeLockFile(directory string, unlock func() error) {
	_ = unlock()
	_ = os.Remove(filepath.Join(directory, fsutil.LockFileName))
}

// run requires the directory's lock.
func (d *daemon) run(ctx context.Context, config Config) (err error) {
	settings, err := loadSettings(d.directory)
	if err != nil {
		return err
	}
	if settings.Leaving && !hasFile(d.directory, IdentityFileName) && pack.MeasureBytes(d.directory) == 0 {
		return errLeft
	}
	d.uplink.Store(link.NewUplink(0))
	d.uplink.Load().RestoreMeasurement(loadMeasurement(d.directory))
	d.startTotals = loadTotals(d.directory)
	d.restorePendingCopies()
	d.updater.attempt.Store(new(loadAttempt(d.directory)))
	storedQuotaBytes := settings.QuotaBytes
	if config.UpdateSettings != nil {
		config.UpdateSettings(&settings)
	}
	invitation, err := d.loadEnrollment(config.Invitation)
	if err != nil {
		return err
	}
	if d.directoryInfo, err = statDirectory(d.directory); err != nil {
		return err
	}
	diskBytes := getDiskBytes(d.directory)
	if !config.IgnoresDiskSize {
		d.diskBytes = diskBytes
	}
	// An unattended start must not fail for a quota that an earlier release or a larger disk allowed.
	if err := checkQuota(settings.QuotaBytes, d.diskBytes); err != nil && config.EnrollOnly && settings.QuotaBytes != storedQuotaBytes {
		return err
	} else if err != nil {
		d.logger.Warn("the quota is reduced to the disk's size", "reason", err)
	}
	if err := checkReserve(settings.FreeSpaceReserveBytes, d.diskBytes); err != nil && config.EnrollOnly {
		return err
	} else if err != nil {
		d.logger.Warn("the peer takes no copies", "reason", err)
	}
	if d.traffic.budget, err = loadBudget(d.directory, settings.MonthlyTrafficBytes, time.Now()); err != nil {
		d.logger.Warn("the traffic budget file is unusable, so most of the daily budget counts as spent", "error", err)
	}
	d.defaultReserveBytes = min(diskBytes/freeSpaceDivisor, maxKeptFreeBytes)
	options := pack.Options{QuotaBytes: settings.QuotaBytes, KeptFreeBytes: d.getReserveBytes(&settings), Logger: d.logger}
	if d.store, err = openStore(config, options); err != nil {
		return err
	}
	defer d.store.Close()
	if stored := d.enrollment.Load(); stored != nil && d.isOwnDirectory(d.directory) {
		if err := stored.completeIdentityFiles(d.directory); err != nil {
			d.logger.Warn("the identity is stored in only one file until the next start", "error", err)
		}
	}
	if err := d.adoptSettings(settings); pack.IsReadOnly(err) && !config.EnrollOnly && d.enrollment.Load() != nil {
		d.logger.Warn("the settings apply, but are not stored", "error", err)
		d.applySettings(settings)
	} else if err != nil {
		return err
	}
	if config.EnrollOnly {
		return d.prepareService(ctx, config.Invitation, invitation)
	}
	if interrupted := d.findInterruptedTrial(ctx); interrupted != nil {
		return interrupted
	}
	return d.serveWithWorkers(ctx, config, invitation)
}

// serveWithWorkers calls serve while the background work runs. It returns nil once ctx ends.
func (d *daemon) serveWithWorkers(ctx context.Context, config Config, invitation *identity.Invitation) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	serveCtx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	d.stop = stop
	linksClosed := make(chan struct{})
	defer close(linksClosed)
	workers.Go(func() { d.saveBudgetChanges(linksClosed) })
	workers.Go(func() { d.enforceTrafficLimits(serveCtx) })
	workers.Go(func() { d.saveEnrollmentChanges(serveCtx) })
	workers.Go(func() { d.enforceQuota(serveCtx) })
	workers.Go(func() { d.maintainControl(serveCtx) })
	if !config.SkipsUplinkMeasurement {
		workers.Go(func() { d.measureUplink(serveCtx) })
	}
	workers.Go(func() { d.saveMeasurements(serveCtx) })
	workers.Go(func() { d.watchDirectory(serveCtx) })
	workers.Go(func() { d.saveTotalsChanges(serveCtx) })
	workers.Go(func() { d.stageUpdates(serveCtx) })
	if !config.SharedProcess {
		workers.Go(func() { releaseIdleMemory(serveCtx, d.activityWakeup) })
	}
	err := d.serve(serveCtx, config.Invitation, invitation)
	if d.isOwnDirectory(d.directory) {
		_ = d.savePositions() // Other peers have them too.
	}
	switch cause := context.Cause(serveCtx); {
	case errors.Is(cause, errLeft):
		return errLeft
	case ctx.Err() != nil:
		return nil
	case cause != nil:
		return cause
	}
	return err
}

// adoptSettings saves settings and then applies them.
func (d *daemon) adoptSettings(settings Settings) error {
	if settings.Leaving && settings.LeaveStartBytes == 0 {
		for _, volume := range d.store.ListUsage() {
			settings.LeaveStartBytes += volume.ExtentBytes
		}
	}
	if err := settings.save(d.directory); err != nil {
		return err
	}
	d.applySettings(settings)
	return nil
}

// applySettings makes settings those of the links, the store and the release.
func (d *daemon) applySettings(settings Settings) {
	d.settings.Store(&settings)
	d.updateRestriction(time.Now())
	syncutil.Notify(d.traffic.checkWakeup)
	syncutil.Notify(d.linkWakeup)
	d.store.SetKeptFreeBytes(d.getReserveBytes(&settings))
	d.store.SetQuota(settings.QuotaBytes)
	d.resetRelease()
}

// getSpec returns what the peer declares to a gateway.
func (d *daemon) getSpec() *wire.PeerSpec {
	status := newStatus(*d.settings.Load(), d.enrollment.Load(), d.diskBytes)
	return &wire.PeerSpec{
		Name: status.Name, TimeZoneMinutes: status.TimeZoneMinutes, Network: status.Network,
		QuotaBytes: status.QuotaBytes, UplinkBytesPerSecond: status.getSustainedUplink(), IsLeaving: status.Leaving,
		ProgramVersion: buildinfo.GetVersion(), Platform: buildinfo.GetPlatform(), AcceptsUpdates: d.updater.Updates != nil && !status.DeclinesUpdates,
		IsOnTrial: d.isOnTrial,
	}
}

// serve enrols if there is no identity, or if the stored one is refused and invitation is a new one.
func (d *daemon) serve(ctx context.Context, invitationText string, invitation *identity.Invitation) error {
	if stored := d.enrollment.Load(); stored != nil {
		err := d.maintainLinks(ctx, invitation)
		if link.GetCode(err) != link.CodeDenied || invitation == nil || invitation.ID == stored.principal.InvitationID {
			return err
		}
		d.logger.Warn("enrolling again with the new invitation", "error", err)
	}
	if err := d.enroll(ctx, invitationText, invitation); err != nil {
		return fmt.Errorf("enrol: %w", err)
	}
	return d.maintainLinks(ctx, invitation)
}

// Inspect verifies every copy in a data directory. It reads only the disk, and a peer may be running.
func Inspect(dataDirectory string) ([]pack.CopyStatus, error) { return pack.Inspect(dataDirectory) }

// EvictPacks makes the next Inspect read the disk instead of the page cache. It leaves errors for that call to report.
func EvictPacks(dataDirectory string) {
	paths, _ := pack.ListDurableFiles(dataDirectory)
	for _, path := range paths {
		_ = fsutil.EvictCache(filepath.Join(dataDirectory, path))
	}
}

// HasIdentity reports whether directory has a peer's identity, or the copy from which a start restores it.
func HasIdentity(directory string) bool {
	return hasFile(directory, IdentityFileName) || readIdentityCopy(directory) != nil
}
