package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const statusTimeout = 5 * time.Second

func (h *Handler) serveStatus(current exchange) (int, error) {
	ctx, cancel := context.WithTimeout(current.request.Context(), statusTimeout)
	defer cancel()
	shards, err := h.config.Backend.GetShardStatuses(ctx)
	if err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, summarizeShards(shards)), nil
}

// summarizeShards adds up the shards' files. Each shard counts all peers, so the summary takes the lowest online
// counts: those then hold for an upload to any shard.
func summarizeShards(shards []*wire.ShardStatus) client.Status {
	status := client.Status{FilesByReachableCopies: []int64{0}}
	var countedCopies int64
	for index, shard := range shards {
		if index == 0 {
			status.PeersOnline, status.ChurnGroupsOnline, status.ChurnGroupsAccepting = shard.PeersOnline, shard.ChurnGroupsOnline, shard.ChurnGroupsAccepting
		}
		status.PeersOnline = min(status.PeersOnline, shard.PeersOnline)
		status.ChurnGroupsOnline = min(status.ChurnGroupsOnline, shard.ChurnGroupsOnline)
		status.ChurnGroupsAccepting = min(status.ChurnGroupsAccepting, shard.ChurnGroupsAccepting)
		status.PeersKnown = max(status.PeersKnown, shard.PeersKnown)
		status.MaxCountedCopies = max(status.MaxCountedCopies, shard.MaxCountedCopies)
		status.FileCount += shard.FileCount
		status.StoredBytes += shard.GetFileBytes()
		status.VolumeCount += shard.VolumeCount
		status.RepairBytesTotal += shard.RepairBytesTotal
		status.CompletionBytesTotal += shard.CompletionBytesTotal
		status.WrittenBytesTotal += shard.WrittenBytesTotal
		status.OverLimitFiles += shard.OverLimitFiles
		status.ActiveTransfers += shard.ActiveTransfers
		countedCopies += shard.CountedCopies
		for copyCount, fileCount := range shard.FilesByReachableCopies {
			if copyCount == len(status.FilesByReachableCopies) {
				status.FilesByReachableCopies = append(status.FilesByReachableCopies, 0)
			}
			status.FilesByReachableCopies[copyCount] += fileCount
		}
	}
	status.UnreachableFiles = status.FilesByReachableCopies[0]
	status.AcceptingUploads = status.ChurnGroupsAccepting >= wire.AcknowledgementGroups
	if status.FileCount > 0 {
		status.MeanCountedCopies = float64(countedCopies) / float64(status.FileCount)
	}
	return status
}

func (h *Handler) serveCopies(current exchange) (int, error) {
	fileID, copies, err := h.config.Backend.ListCopies(current.request.Context(), current.sha256)
	if err != nil {
		return 0, err
	}
	list := client.CopyList{FileID: fileID, Copies: make([]client.Copy, len(copies))}
	for index, entry := range copies {
		list.Copies[index] = client.Copy{
			Peer: entry.PeerName, PeerID: fmt.Sprintf("%016x", entry.PeerId), ChurnGroup: entry.ChurnGroup, State: entry.State,
		}
	}
	return h.writeJSON(current, http.StatusOK, list), nil
}

func (h *Handler) serveHealth(current exchange) (int, error) {
	if !h.config.IsReady() {
		return 0, newError(http.StatusServiceUnavailable, "unavailable", "the gateway is waiting for the cluster's directory or for peers to connect")
	}
	return h.writeJSON(current, http.StatusOK, map[string]string{"status": "ready"}), nil
}
