package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const statusTimeout = 5 * time.Second

func (h *Handler) serveStatus(current exchange) (int, error) {
	ctx, cancel := context.WithTimeout(current.ctx, statusTimeout)
	defer cancel()
	shards, err := h.config.Backend.GetShardStatuses(ctx)
	if err != nil {
		return 0, err
	}
	status := summarizeShards(shards)
	if h.config.DescribeCapacity != nil {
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
