package reference

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/hostgroup"
	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
)

const (
	placementDay, placementNoon = "day", "noon"
	uploadInterval              = 3 * time.Hour
	// The wait for copies ends when none has been written for this long: between two upload times, and after the last.
	stepIdleTimeout, finalIdleTimeout = 2 * time.Second, 15 * time.Second
)

// listUploadTimes returns the trace times at which equal parts of the files are uploaded.
func (o *Options) listUploadTimes() (times []time.Duration) {
	if o.Placement == placementNoon {
		return []time.Duration{noonTime}
	}
	for traceTime := placementDayTime; traceTime < placementDayTime+day; traceTime += uploadInterval {
		times = append(times, traceTime)
	}
	return times
}

// preloadFiles uploads the files over ideal downlinks without delay. Uplinks keep their rates and loss, so that no peer
// measures a rate that it does not have. The rival measures nothing and replicates over uplinks, so they have no limits.
func (h *host) preloadFiles(ctx context.Context) error {
	times := h.options.listUploadTimes()
	if err := h.measureUplinks(ctx, times); err != nil {
		return err
	}
	if slice, hasLoad := h.options.getSlice(h.options.HostIndex, roleLoad); hasLoad {
		h.client = workload.NewClient(h.system, workload.ClientOptions{
			GatewayCount: h.options.GatewayCount, Slice: slice, Seed: h.options.Seed, TLS: h.certificate.clientConfig,
			HasVisitorAddresses: h.options.IsSingleHost() && !h.options.UsesLoopback,
		})
	}
	parts := make([][]workload.File, len(times))
	for index, fileIndex := range rand.New(rand.NewPCG(h.options.Seed, 0x7061_7274)).Perm(len(h.files)) {
		parts[index%len(parts)] = append(parts[index%len(parts)], h.files[fileIndex])
	}
	var uploaded []workload.File
	for index, traceTime := range times {
		online := h.population.findOnline(traceTime)
		h.options.Logger.Info("preloading", "hour", (traceTime % day).Hours(), "peers_online", len(online), "files", len(parts[index]))
		part, err := h.uploadPart(ctx, parts[index], traceTime, online)
		if uploaded = append(uploaded, part...); err == nil && index < len(times)-1 {
			err = h.runOnFirst(ctx, func(ctx context.Context) error {
				return h.waitForCopies(ctx, (index+1)*len(h.files)/len(parts), stepIdleTimeout)
			})
		}
		if err != nil {
			return err
		}
	}
	if err := h.shareHashes(ctx, uploaded); err != nil {
		return err
	}
	return h.completeCopies(ctx)
}

// measureUplinks runs every member that is online at any of times, while the system's clock stands still. They then
// know their uplinks, as they would from the days of history.
func (h *host) measureUplinks(ctx context.Context, times []time.Duration) error {
	h.options.Logger.Info("starting gateways and peers", "members", h.options.MemberCount)
	online := map[int]bool{}
	for _, traceTime := range times {
		maps.Copy(online, h.population.findOnline(traceTime))
	}
	err := h.resetNodes(ctx, &Phase{Kind: kindPreload, Protocol: protocolHTTP}, online, func(link homelink.Link) homelink.Link {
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
	return nil
}

// uploadPart moves the system to traceTime, uploads this host's share of files, and returns that with its hashes.
func (h *host) uploadPart(ctx context.Context, files []workload.File, traceTime time.Duration, online map[int]bool) ([]workload.File, error) {
	if err := h.runOnFirst(ctx, func(ctx context.Context) error { return h.setClock(ctx, traceTime, 0) }); err != nil {
		return nil, err
	}
	if err := h.setOnlinePeers(ctx, online); err != nil {
		return nil, err
	}
	err := h.runOnFirst(ctx, func(ctx context.Context) error {
		return waitUntil(ctx, "uploads are accepted", h.system.prepareUploads)
	})
	if err != nil || h.client == nil {
		return nil, err
	}
	concurrency := min(preloadConcurrencyPerGateway*h.options.GatewayCount, maxPreloadConcurrency) / h.options.LoadHostCount
	return h.client.PreloadFiles(ctx, files, max(1, concurrency))
}

// shareHashes gives the hashes of all hosts' uploads to the load hosts and the first host.
func (h *host) shareHashes(ctx context.Context, uploaded []workload.File) error {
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
	for _, file := range uploaded {
		h.files[file.Index] = file
	}
	return err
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
	if err = h.runOnFirst(ctx, func(ctx context.Context) error { return h.waitForCopies(ctx, len(h.files), finalIdleTimeout) }); err != nil {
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
	return errors.Join(err, h.spendBudgets())
}

// waitForCopies returns when fileCount files have their target of copies, or no copy has been written for idleTimeout.
// The final wait also lasts while a copy is in transfer.
func (h *host) waitForCopies(ctx context.Context, fileCount int, idleTimeout time.Duration) error {
	isFinal, writtenBytes, changedAt := idleTimeout == finalIdleTimeout, int64(0), time.Now()
	var belowTargetCount int64
	err := h.waitForStatus(ctx, 0, "the copies are written", func(status client.Status) bool {
		isTransferring := isFinal && status.ActiveTransfers > 0
		if status.WrittenBytesTotal != writtenBytes || isTransferring {
			writtenBytes, changedAt = status.WrittenBytesTotal, time.Now()
		}
		belowTargetCount = 0
		for _, count := range status.FilesByCountedCopies[:min(len(status.FilesByCountedCopies), int(h.options.Settings.Target))] {
			belowTargetCount += count
		}
		return status.FileCount >= int64(fileCount) && belowTargetCount == 0 && !isTransferring || time.Since(changedAt) > idleTimeout
	})
	if isFinal && (err != nil || belowTargetCount > 0) {
		h.options.Logger.Warn("measuring with incomplete copies", "files_below_target", belowTargetCount, "error", err)
	}
	return ctx.Err()
}
