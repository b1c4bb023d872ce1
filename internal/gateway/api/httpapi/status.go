package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const statusTimeout = 5 * time.Second

func (h *Handler) serveStatus(current exchange) (int, error) {
	current.query = current.request.URL.Query() // The route ignores other parameters.
	allowsPartial, err := current.parseBoolean("partial", false)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(current.ctx, statusTimeout)
	defer cancel()
	shards, err := h.config.Backend.GetShardStatuses(ctx)
	available := slices.DeleteFunc(slices.Clone(shards), func(shard *wire.ShardStatus) bool { return shard == nil })
	if err != nil && (!allowsPartial || len(available) == 0) {
		return 0, err
	}
	status := summarizeShards(available)
	status.UnavailableShardCount = int64(len(shards) - len(available))
	if h.config.DescribeCapacity != nil && err == nil {
		status.Capacity = h.config.DescribeCapacity(wire.SumShardStatuses(shards))
	}
	return h.writeJSON(current, http.StatusOK, status), nil
}

func summarizeShards(shards []*wire.ShardStatus) client.Status {
	total := wire.SumShardStatuses(shards)
	status := client.Status{
		PeersOnline: total.PeersOnline, PeersKnown: total.PeersKnown, OutdatedPeerCount: total.OutdatedPeerCount, OutdatedPeers: total.OutdatedPeerNames,
		ChurnGroupsOnline: total.ChurnGroupsOnline, ChurnGroupsAccepting: total.ChurnGroupsAccepting, AcceptingUploads: total.IsAcceptingUploads(),
		FileCount: total.FileCount, StoredBytes: total.FileBytes, VolumeCount: total.VolumeCount,
		VersionCount: total.VersionCount, VersionBytes: total.VersionBytes,
		RepairBytesTotal: total.RepairBytesTotal, CompletionBytesTotal: total.CompletionBytesTotal, WrittenBytesTotal: total.WrittenBytesTotal,
		FilesByReachableCopies: total.FilesByReachableCopies, UnreachableFiles: total.FilesByReachableCopies[0], FilesByCountedCopies: total.FilesByCountedCopies,
		MaxCountedCopies: total.MaxCountedCopies, OverLimitFiles: total.OverLimitFiles, ActiveTransfers: total.ActiveTransfers,
	}
	if total.FileCount > 0 {
		status.MeanCountedCopies = float64(total.CountedCopies) / float64(total.FileCount)
	}
	return status
}

func (h *Handler) serveCopies(current exchange) (int, error) {
	fileID, answer, err := h.config.Backend.ListCopies(current.ctx, current.sha256)
	if err != nil {
		return 0, err
	}
	list := describeCopies(fileID, answer.Copies)
	list.NameCount = int64(answer.NameCount)
	return h.writeJSON(current, http.StatusOK, list), nil
}

func (h *Handler) serveHealth(current exchange) (int, error) {
	if err := h.config.CheckHealth(); err != nil {
		return 0, err
	}
	if h.isSlow() {
		return 0, newSlowError(http.StatusServiceUnavailable)
	}
	return h.writeJSON(current, http.StatusOK, map[string]string{"status": "ready"}), nil
}
