package peer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/buildinfo"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const controlRetryDelay = 100 * time.Millisecond

// Status describes a peer. A stopped peer has only its identity, settings, Lifetime, UsedBytes, MeasuredUplink and TrafficBudgetBytes.
type Status struct {
	Running bool   `json:"running"`
	PeerID  string `json:"peer_id"`
	// Version is that of the running program. CanUpdate is false if its build, its directory or its command rules out updates.
	Version   string `json:"version,omitempty"`
	CanUpdate bool   `json:"can_update"`
	// IsOnTrial is true while the previous program runs this one, and can still return.
	IsOnTrial bool `json:"on_trial"`
	// FailsTrial asks that program to return, because this one fails the archive's audits.
	FailsTrial bool `json:"fails_trial,omitempty"`
	// FailedUpdate is set if the peer has given up a later version.
	FailedUpdate *UpdateAttempt `json:"failed_update,omitempty"`
	Settings
	ConnectedGateways []string `json:"connected_gateways"`
	// Serving is false while the disk is stalled or failing.
	Serving   bool `json:"serving"`
	Accepting bool `json:"accepting"`
	// Loading is true until the peer has read the indexes of its packs, and so knows FileCount.
	Loading   bool  `json:"loading"`
	UsedBytes int64 `json:"used_bytes"`
	FileCount int64 `json:"file_count"`
	// MeasuredUplink is the capacity of the link, which may exceed the volunteer's limit.
	MeasuredUplink link.Measurement `json:"measured_uplink"`
	// SentBytes and ReceivedBytes estimate the traffic since the peer started.
	SentBytes     int64  `json:"sent_bytes"`
	ReceivedBytes int64  `json:"received_bytes"`
	Lifetime      Totals `json:"lifetime"`
	// TrafficBudgetBytes is what remains of a monthly cap's daily budget.
	TrafficBudgetBytes int64 `json:"traffic_budget_bytes"`
	// Restriction is one of the Restriction constants while a pause, the cap or the quiet hours restrict the peer.
	Restriction string `json:"restriction,omitempty"`
	// Release is set while the peer leaves or exceeds its quota.
	Release *ReleaseProgress `json:"release,omitempty"`
}

// ReleaseProgress is what remains to be taken off a peer.
type ReleaseProgress struct {
	RemainingVolumes int64  `json:"remaining_volumes"`
	RemainingBytes   int64  `json:"remaining_bytes"`
	WaitReason       string `json:"wait_reason"`
}

func newStatus(settings Settings, stored *enrollment, diskBytes int64) Status {
	settings.QuotaBytes = capQuota(settings.QuotaBytes, diskBytes)
	status := Status{Settings: settings, ConnectedGateways: []string{}}
	if settings.FollowsLocalTimeZone {
		status.TimeZoneMinutes = new(GetStandardOffsetMinutes(time.Now()))
	}
	if stored != nil {
		status.PeerID = fmt.Sprintf("%016x", stored.principal.PeerID)
		if stored.PeerName != "" {
			status.Name = stored.PeerName
		}
	}
	return status
}

func (d *daemon) getStatus() Status {
	status, health := newStatus(*d.settings.Load(), d.enrollment.Load(), d.diskBytes), d.getHealth()
	status.Running, status.Serving, status.Accepting, status.UsedBytes = true, health.Serving, health.Accepting, health.UsedBytes
	status.MeasuredUplink = d.uplink.Load().GetMeasurement()
	budget := d.updateRestriction(time.Now())
	status.TrafficBudgetBytes, status.Restriction = int64(budget.getRemainingBytes()), d.getRestriction().String()
	status.SentBytes, status.ReceivedBytes = d.traffic.counter.GetBytes()
	status.Lifetime, status.Version = d.getTotals(), buildinfo.GetVersion()
	status.CanUpdate, status.IsOnTrial, status.FailedUpdate = d.updater.Updates != nil, d.isOnTrial, d.getFailedUpdate()
	status.FailsTrial = d.isOnTrial && d.updater.failsAudits.Load()
	select {
	case <-d.store.Loaded():
	default:
		status.Loading = true
	}
	if addresses := d.linkedAddresses.Load(); addresses != nil {
		status.ConnectedGateways = append(status.ConnectedGateways, *addresses...)
	}
	isExcess, progress := map[uint64]bool{}, &ReleaseProgress{WaitReason: d.releaser.getWaitReason()}
	d.releaser.mutex.Lock()
	for _, volumeID := range d.releaser.excessVolumeIDs {
		isExcess[volumeID] = true
	}
	d.releaser.mutex.Unlock()
	for _, volume := range d.store.ListUsage() {
		status.FileCount += volume.FileCount
		if volume.ExtentBytes > 0 && (status.Leaving || isExcess[volume.VolumeID]) {
			progress.RemainingVolumes++
			progress.RemainingBytes += volume.ExtentBytes
		}
	}
	if d.getRestriction() >= restrictionOffline {
		progress.WaitReason = "the peer is offline for a pause, its quiet hours or its traffic cap"
	} else if len(status.ConnectedGateways) == 0 {
		progress.WaitReason = "no gateway is connected"
	}
	if health.Releasing {
		status.Release = progress
	}
	return status
}

// Control applies a change, which may be empty, to the peer of a data directory, running or not, and returns its status.
// The error wraps ErrNotEnrolled if the directory has no peer.
func Control(ctx context.Context, directory string, change Change) (Status, error) {
	if change.QuotaBytes != nil {
		if err := checkQuota(*change.QuotaBytes, getDiskBytes(directory)); err != nil {
			return Status{}, err
		}
	}
	if change.FreeSpaceReserveBytes != nil {
		if err := checkReserve(*change.FreeSpaceReserveBytes, getDiskBytes(directory)); err != nil {
			return Status{}, err
		}
	}
	for deadline := time.Now().Add(controlTimeout); ; {
		status, err := callControl(ctx, directory, change)
		if !errors.Is(err, errNoControl) {
			return status, err
		}
		// A locked directory without a control channel belongs to a peer that is starting, stopping or paused.
		if status, err = controlStoppedPeer(directory, change); !errors.Is(err, fsutil.ErrLocked) {
			return status, err
		}
		if time.Now().After(deadline) {
			return Status{}, fmt.Errorf("%w, but %w: %w", err, errNoControl, context.DeadlineExceeded)
		}
		if !syncutil.Sleep(ctx, controlRetryDelay) {
			return Status{}, ctx.Err()
		}
	}
}

func controlStoppedPeer(directory string, change Change) (Status, error) {
	stored, err := readPackOwner(directory)
	if err != nil {
		return Status{}, err
	}
	unlock, err := fsutil.LockDirectory(directory)
	if err != nil {
		return Status{}, err
	}
	defer func() { _ = unlock() }()
	if !hasFile(directory, IdentityFileName) && readIdentityCopy(directory) == nil { // The peer left between the read and the lock.
		removeLockFile(directory, unlock)
		return Status{}, newNotEnrolledError(directory)
	}
	settings, err := loadSettings(directory)
	if err == nil && change != (Change{}) {
		change.Apply(&settings)
		err = settings.save(directory)
	}
	status := newStatus(settings, stored, getDiskBytes(directory))
	status.UsedBytes, status.MeasuredUplink, status.Lifetime = pack.MeasureUsedBytes(directory), loadMeasurement(directory), loadTotals(directory)
	budget, _ := loadBudget(directory, settings.MonthlyTrafficBytes, time.Now()) // A start would use the same substitute.
	budget.chargeBytes(0, time.Now())
	budget.setCap(settings.MonthlyTrafficBytes)
	status.TrafficBudgetBytes = int64(budget.getRemainingBytes())
	return status, err
}

// WatchRemoval identifies the directory of a peer that is leaving. The function that it returns waits for a peer that has
// deleted its identity to delete the rest of its files.
func WatchRemoval(directory string) (waitForRemoval func(context.Context) error, err error) {
	original, err := statDirectory(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, newNotEnrolledError(directory)
	} else if err != nil {
		return nil, err
	}
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, controlTimeout)
		defer cancel()
		for hasFile(directory, settingsFileName) || hasFile(directory, fsutil.LockFileName) || pack.MeasureBytes(directory) > 0 {
			if !syncutil.Sleep(ctx, controlRetryDelay) {
				return fmt.Errorf("data directory %s has lost its identity, but not its other files: %w", directory, ctx.Err())
			}
		}
		// The mount point of a disconnected drive also has none of the files.
		if current, err := os.Stat(directory); err != nil || !os.SameFile(original, current) {
			return fmt.Errorf("data directory %s was disconnected or replaced, and may still have copies; connect its drive and repeat the command", directory)
		}
		return nil
	}, nil
}
