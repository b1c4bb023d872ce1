package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// quotaMarginDivisor sets the share of the quota that a release frees beyond the excess, for the records that
// dropped volumes leave behind.
const quotaMarginDivisor = 64

const minQuotaCheckInterval = time.Second

// errLeft ends a peer that holds nothing any more.
var errLeft = errors.New("the peer has left")

// releaser is the peer's side of a release. It only asks: a copy ends by a shard leader's DropVolume.
type releaser struct {
	isActive atomic.Bool

	mutex sync.Mutex
	// excessVolumeIDs are the volumes to release for the quota.
	excessVolumeIDs []uint64
	// reports holds each shard's last report since the request changed.
	reports map[uint32]*wire.PollReleasesRequest
}

// selectExcessVolumes returns volumes whose release brings the packs within quotaBytes, freeing little beyond that.
// It returns none while the copies alone fit, so a full peer's tombstones and garbage cause no release.
func selectExcessVolumes(volumes []pack.VolumeUsage, quotaBytes int64) (volumeIDs []uint64) {
	var extentBytes, packBytes int64
	for _, volume := range volumes {
		extentBytes, packBytes = extentBytes+volume.ExtentBytes, packBytes+volume.PackBytes
	}
	if quotaBytes == 0 || extentBytes <= quotaBytes {
		return nil
	}
	volumes = slices.DeleteFunc(slices.Clone(volumes), func(volume pack.VolumeUsage) bool { return volume.ExtentBytes == 0 })
	slices.SortFunc(volumes, func(left, right pack.VolumeUsage) int { return cmp.Compare(right.PackBytes, left.PackBytes) })
	excessBytes := packBytes - quotaBytes + quotaBytes/quotaMarginDivisor
	for index, volume := range volumes {
		// A volume is skipped if the next, smaller one covers the excess too.
		if excessBytes > 0 && (index+1 == len(volumes) || volumes[index+1].PackBytes < excessBytes) {
			volumeIDs, excessBytes = append(volumeIDs, volume.VolumeID), excessBytes-volume.PackBytes
		}
	}
	return volumeIDs
}

// resetRelease derives the request from the current settings.
func (d *daemon) resetRelease() {
	r := &d.releaser
	r.mutex.Lock()
	defer r.mutex.Unlock()
	settings := d.settings.Load()
	r.excessVolumeIDs, r.reports = selectExcessVolumes(d.store.ListUsage(), settings.QuotaBytes), map[uint32]*wire.PollReleasesRequest{}
	r.isActive.Store(settings.Leaving || len(r.excessVolumeIDs) > 0)
}

// enforceQuota starts a release whenever the copies exceed the quota. Besides a change of the settings, the end of a
// transfer that began before it or the return of a pack can cause that.
func (d *daemon) enforceQuota(ctx context.Context) {
	select {
	case <-d.store.Loaded():
		d.resetRelease() // Only now is it known whether the quota is exceeded.
	case <-ctx.Done():
	}
	for syncutil.Sleep(ctx, minQuotaCheckInterval) {
		select {
		case <-ctx.Done():
		case <-d.quotaWakeup:
			if !d.releaser.isActive.Load() {
				d.resetRelease()
			}
		}
	}
}

func (d *daemon) getHealth() *wire.PeerHealth {
	health := d.store.GetHealth()
	health.Releasing = d.releaser.isActive.Load()
	if quotaBytes := d.settings.Load().QuotaBytes; quotaBytes > 0 && health.UsedBytes > quotaBytes && !health.Releasing {
		syncutil.Notify(d.quotaWakeup)
	}
	health.Accepting = health.Accepting && !health.Releasing && d.getRestriction() < restrictionReadOnly
	health.MeasuredUplinkBytesPerSecond = d.getUsableUplink()
	return health
}

func (d *daemon) handlePollReleases(_ context.Context, request *wire.PollReleasesRequest) (*wire.PollReleasesResponse, error) {
	if request.Shard >= request.ShardCount {
		return nil, link.Errorf(link.CodeInvalid, "shard is %d; expected less than shard_count %d", request.Shard, request.ShardCount)
	}
	r := &d.releaser
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reports[request.Shard] = request
	settings := d.settings.Load()
	if settings.Leaving {
		if r.isUnlisted() && isEmpty(d.store.ListUsage()) {
			d.stop(errLeft)
		}
		return &wire.PollReleasesResponse{AllVolumes: true}, nil
	}
	r.excessVolumeIDs = slices.DeleteFunc(r.excessVolumeIDs, func(volumeID uint64) bool {
		return wire.GetVolumeShard(volumeID) == request.Shard && !d.store.HasExtents(volumeID)
	})
	r.isActive.Store(len(r.excessVolumeIDs) > 0)
	return &wire.PollReleasesResponse{VolumeIds: slices.DeleteFunc(slices.Clone(r.excessVolumeIDs), func(volumeID uint64) bool {
		return wire.GetVolumeShard(volumeID) != request.Shard
	})}, nil
}

// isDirectoryEmpty reports whether the store has no copy, and its directory no pack that the store has not read.
func (d *daemon) isDirectoryEmpty() bool {
	volumes, packBytes := d.store.ListUsage(), int64(0)
	for _, volume := range volumes {
		packBytes += volume.PackBytes
	}
	return isEmpty(volumes) && pack.MeasureBytes(d.directory) <= packBytes
}

// isEmpty counts damaged copies too, because they may be the last bytes of their files.
func isEmpty(volumes []pack.VolumeUsage) bool {
	return !slices.ContainsFunc(volumes, func(volume pack.VolumeUsage) bool { return volume.ExtentBytes > 0 || volume.IsUnavailable })
}

// isUnlisted reports whether every shard has said that the peer holds none of its volumes. It requires mutex.
func (r *releaser) isUnlisted() bool {
	for _, report := range r.reports {
		if report.HeldVolumeCount > 0 || int(report.ShardCount) != len(r.reports) {
			return false
		}
	}
	return len(r.reports) > 0
}

// getWaitReason says why the release is not progressing, or returns "".
func (r *releaser) getWaitReason() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isUnlisted() {
		return "this disk has copies that are unreadable or that the catalog does not list; ask the archive's operators"
	}
	shardCount := 0
	for _, shard := range slices.Sorted(maps.Keys(r.reports)) {
		if shardCount = int(r.reports[shard].ShardCount); r.reports[shard].WaitReason != "" {
			return r.reports[shard].WaitReason
		}
	}
	switch {
	case shardCount == 0:
		return "no coordinator has responded yet"
	case len(r.reports) < shardCount:
		return fmt.Sprintf("%d of %d shards have responded", len(r.reports), shardCount)
	}
	return ""
}
