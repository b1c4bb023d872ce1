package shardleader

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const maxOutdatedPeerNames = 100

// GetStatus returns the shard's summary. It reflects every command that was committed before the call.
func (l *Leader) GetStatus(ctx context.Context, _ *wire.ShardRequest) (*wire.ShardStatus, error) {
	if err := l.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	if err := l.maintenance.synchronize(ctx); err != nil {
		return nil, err
	}
	status, meta := proto.CloneOf(l.maintenance.status.Load()), l.Shard.GetMeta()
	status.RepairBytesTotal, status.CompletionBytesTotal = meta.RepairBytes, meta.CompletionBytes
	status.WrittenBytesTotal = meta.WrittenBytes
	status.VersionCount, status.VersionBytes = meta.Versions.GetCount(), meta.Versions.GetBytes()
	storedBytes := l.getStoredBytes()
	l.PeerTable.Read(func(table *peertable.Table) {
		status.Capacity = describeCapacity(table, storedBytes)
		status.PeersOnline, status.PeersKnown = int64(table.Population.CountOnline()), int64(len(table.Peers))
		outdated := slices.Sorted(maps.Keys(table.Summary.OutdatedPeers))
		status.OutdatedPeerCount = int64(len(outdated))
		for _, index := range outdated[:min(len(outdated), maxOutdatedPeerNames)] {
			status.OutdatedPeerNames = append(status.OutdatedPeerNames, getPeerName(&table.Peers[index]))
		}
		status.OnlineUplinkBytesPerSecond = table.Summary.OnlineUplinks.GetTotal()
		status.ChurnGroupsOnline = int64(table.Population.CountOnlineGroups())
		status.ChurnGroupsAccepting = int64(table.Population.CountAcceptingGroups())
	})
	return status, nil
}

// totals sums the shard's volumes as they were last assessed.
type totals struct {
	fileCount, fileBytes, sealedBytes, volumeCount int64
	// filesByReachable and filesByCounted are histograms of the files' copy counts.
	filesByReachable, filesByCounted []int64
}

// add adds a volume's assessment, or with weight -1 removes it.
func (t *totals) add(state *volumeState, weight int64) {
	if state.assessed == nil || state.assessed.Live.IsEmpty() {
		return
	}
	t.fileCount += weight * state.assessed.Live.Count()
	t.sealedBytes += weight * state.assessed.LiveBytes
	t.fileBytes += weight * state.assessed.FileBytes
	t.volumeCount += weight
	t.filesByReachable = state.reachable.addToHistogram(t.filesByReachable, weight)
	t.filesByCounted = state.counted.addToHistogram(t.filesByCounted, weight)
}

func (t *totals) summarize(copyLimit, activeTransfers int) *wire.ShardStatus {
	status := &wire.ShardStatus{
		FileCount: t.fileCount, FileBytes: t.fileBytes, SealedBytes: t.sealedBytes, VolumeCount: t.volumeCount,
		FilesByReachableCopies: slices.Clone(t.filesByReachable), FilesByCountedCopies: slices.Clone(t.filesByCounted), ActiveTransfers: int64(activeTransfers),
	}
	for copyCount, fileCount := range t.filesByCounted {
		status.CountedCopies += int64(copyCount) * fileCount
		if fileCount > 0 {
			status.MaxCountedCopies = int64(copyCount)
		}
		if copyCount > copyLimit {
			status.OverLimitFiles += fileCount
		}
	}
	return status
}

// ListCopies returns a file's holders and their states.
func (l *Leader) ListCopies(ctx context.Context, request *wire.LookupRequest) (*wire.ListCopiesResponse, error) {
	if err := l.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	file, err := l.readFile(request.FileId)
	if err != nil {
		return nil, err
	}
	response := &wire.ListCopiesResponse{}
	if file.State != catalogpb.FileRecord_STATE_COMMITTED {
		return response, nil
	}
	// The record can be a batch ahead of the volume in memory.
	if !l.isPublished(file) {
		if err := l.Group.ConfirmLeadership(ctx); err != nil || !l.isPublished(file) {
			return response, err
		}
	}
	response.Found, response.NameCount = true, uint64(file.NameReferenceCount)
	l.PeerTable.Read(func(table *peertable.Table) {
		for _, holder := range l.getVolume(file.VolumeId).Holders {
			if holder.HasFile(file.Generation) {
				response.Copies = append(response.Copies, describeCopy(table, &holder))
			}
		}
	})
	return response, nil
}

func describeCopy(table *peertable.Table, holder *catalog.Holder) *wire.Copy {
	peer := table.Find(holder.PeerID)
	result := &wire.Copy{PeerId: peer.ID, PeerName: getPeerName(peer), State: formatState(holder, classifyHolder(holder, peer))}
	if peer.Index >= 0 {
		result.ChurnGroup = table.Population.GetGroupName(peer.Index)
	}
	return result
}

func getPeerName(peer *peertable.Peer) string {
	return cmp.Or(peer.Spec.GetName(), fmt.Sprintf("%016x", peer.ID))
}
