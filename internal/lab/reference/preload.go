package reference

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/hostgroup"
	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
)

// preloadFiles uploads the files over ideal downlinks without delay. Uplinks keep their rates and loss, so that no peer
// measures a rate that it does not have. The rival measures nothing and replicates over uplinks, so they have no limits.
func (h *host) preloadFiles(ctx context.Context) error {
	h.options.Logger.Info("starting gateways and peers", "members", h.options.MemberCount)
	err := h.resetNodes(ctx, new(NewDefaultPhase()), h.population.findOnline(preloadTime), func(link homelink.Link) homelink.Link {
		if h.options.isRival() {
			link = homelink.Link{HasLargeMTU: true}
		}
		link.HasIdealDownlink = true
		return link
	})
	if err != nil {
		return err
	}
	if !h.options.isRival() {
		syncutil.Sleep(ctx, h.options.PreloadDelay)
	}
	for _, n := range h.peers {
		n.link.RoundTrip = 0
		if err := n.setLink(n.link); err != nil {
			return err
		}
	}
	if err := h.uploadFiles(ctx); err != nil {
		return err
	}
	return h.completeCopies(ctx)
}

// completeCopies removes the uplinks' limits, because peers supply the copies that a busy gateway gave up on.
// It then ends all gateways and peers and restores the stored measurements, so that nothing remembers the false links.
func (h *host) completeCopies(ctx context.Context) (err error) {
	h.options.Logger.Info("waiting for the remaining copies")
	measurements := map[string][]byte{}
	for _, n := range h.peers {
		for _, path := range h.system.listMeasurementFiles(n.dataDirectory) {
			if measurements[path], err = os.ReadFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		if err := n.setLink(homelink.Link{HasIdealDownlink: true}); err != nil {
			return err
		}
	}
	if err = h.runOnFirst(ctx, h.waitForCopies); err != nil {
		return err
	}
	// Gateways end first, so that they report no departures.
	for _, nodes := range [][]*node{h.gateways, slices.Collect(maps.Values(h.peers))} {
		err = errors.Join(err, killProcesses(nodes), h.group.WaitForAll(ctx))
	}
	for path, data := range measurements {
		if data == nil {
			err = errors.Join(err, os.RemoveAll(path))
		} else {
			err = errors.Join(err, os.WriteFile(path, data, 0o600))
		}
	}
	return err
}

// uploadFiles also gives the files' hashes to the load hosts and the first host.
func (h *host) uploadFiles(ctx context.Context) (err error) {
	if err := h.runOnFirst(ctx, func(ctx context.Context) error {
		return waitUntil(ctx, "uploads are accepted", h.system.prepareUploads)
	}); err != nil {
		return err
	}
	h.options.Logger.Info("preloading", "files", len(h.files), "bytes", h.sumFileSizes())
	var uploaded []workload.File
	if slice, hasLoad := h.options.getSlice(h.options.HostIndex, roleLoad); hasLoad {
		h.client = workload.NewClient(h.system, h.options.GatewayCount, slice, h.options.Seed)
		if uploaded, err = h.client.PreloadFiles(ctx, h.files, max(1, min(preloadConcurrencyPerGateway*h.options.GatewayCount, maxPreloadConcurrency)/slice.GetCount())); err != nil {
			return err
		}
	}
	parts, err := hostgroup.Gather(ctx, h.group, uploaded)
	if err != nil {
		return err
	}
	all := slices.Concat(parts...)
	uploaded, err = hostgroup.Scatter(ctx, h.group, func(hostIndex int) []workload.File {
		if _, hasLoad := h.options.getSlice(hostIndex, roleLoad); hasLoad || hostIndex == 0 {
			return all
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, file := range uploaded {
		h.files[file.Index] = file
	}
	return nil
}

// waitForCopies returns when every file has its target of copies, or no copy has been written or in transfer for a while.
func (h *host) waitForCopies(ctx context.Context) error {
	const idleTimeout = 15 * time.Second
	writtenBytes, changedAt := int64(0), time.Now()
	err := h.waitForStatus(ctx, 0, "the copies are written", func(status client.Status) bool {
		if status.WrittenBytesTotal != writtenBytes || status.ActiveTransfers > 0 {
			writtenBytes, changedAt = status.WrittenBytesTotal, time.Now()
		}
		belowTarget := status.FilesByReachableCopies[:min(len(status.FilesByReachableCopies), int(h.options.Settings.Target))]
		return !slices.ContainsFunc(belowTarget, func(count int64) bool { return count > 0 }) || time.Since(changedAt) > idleTimeout
	})
	if err != nil {
		h.options.Logger.Warn("measuring with incomplete copies", "error", err)
	}
	return ctx.Err()
}
