package reference

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/hostgroup"
	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
	"github.com/selwyn-commons/holdfast/internal/syncutil"
)

// preloadFiles uploads the files over ideal downlinks without delay. Uplinks keep their rates and loss, so that no peer
// measures a rate that it does not have.
func (h *host) preloadFiles(ctx context.Context) error {
	err := h.resetNodes(ctx, new(NewDefaultPhase()), h.population.findOnline(preloadTime), func(link homelink.Link) homelink.Link {
		link.HasIdealDownlink = true
		return link
	})
	if err != nil {
		return err
	}
	syncutil.Sleep(ctx, h.options.PreloadDelay)
	for _, n := range h.peers {
		n.link.RoundTrip = 0
		if err := n.home.SetLink(n.link); err != nil {
			return err
		}
	}
	if err := h.uploadFiles(ctx); err != nil {
		return err
	}
	// No process may remember the short round trips. Gateways end first, so that they report no departures.
	for _, nodes := range [][]*node{h.gateways, slices.Collect(maps.Values(h.peers))} {
		if err := errors.Join(killProcesses(nodes), h.group.WaitForAll(ctx)); err != nil {
			return err
		}
	}
	return nil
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
		if uploaded, err = h.client.PreloadFiles(ctx, h.files, max(1, preloadConcurrencyPerGateway*h.options.GatewayCount/slice.GetCount())); err != nil {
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
	h.options.Logger.Info("waiting for the remaining copies")
	return h.runOnFirst(ctx, h.waitForCopies)
}

// waitForCopies returns when every file has its target of copies, or no copy has been written or in transfer for a while.
func (h *host) waitForCopies(ctx context.Context) error {
	const idleTimeout = 15 * time.Second
	writtenBytes, changedAt := int64(0), time.Now()
	err := h.waitForStatus(ctx, 0, "the copies are written", func(status client.Status) bool {
		if status.WrittenBytesTotal != writtenBytes || status.ActiveTransfers > 0 {
			writtenBytes, changedAt = status.WrittenBytesTotal, time.Now()
		}
		return writtenBytes >= int64(h.options.Settings.Target)*status.StoredBytes || time.Since(changedAt) > idleTimeout
	})
	if err != nil {
		h.options.Logger.Warn("measuring with incomplete copies", "error", err)
	}
	return ctx.Err()
}
