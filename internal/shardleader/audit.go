package shardleader

import (
	"context"
	"math/rand/v2"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// auditBytes is the mean number of bytes, at most, that one random audit reads.
	auditBytes = 1 << 20
	// maxQueuedAudits bounds the suspects that wait. Random audits find the rest later.
	maxQueuedAudits = 4096
)

// suspectHolder follows up a failed read. A peer that admits a loss is asked for its inventory. One that sent wrong
// bytes has the rest of the volume read back, because its inventory cannot be trusted.
func (m *maintenance) suspectHolder(key holderKey, kind wire.CopyReport_Kind) {
	if peer := m.peers[key.peerID]; peer != nil && kind == wire.CopyReport_KIND_MISSING {
		m.queueInventory(peer)
	} else if len(m.auditQueue) < maxQueuedAudits {
		m.auditQueue[key] = struct{}{}
	}
}

// startAudits reads back the copies of suspects, and one random copy. The gateway reports each copy that fails.
func (m *maintenance) startAudits(ctx context.Context) {
	for key := range m.auditQueue {
		if state := m.volumes[key.volumeID]; state != nil {
			if holder := state.volume.FindPeer(key.peerID); holder != nil && !m.startAudit(ctx, state.volume, holder, state.volume.ListCopies(holder)) {
				return
			}
		}
		delete(m.auditQueue, key)
	}
	if len(m.volumeList) == 0 {
		return
	}
	volume := m.volumeList[rand.N(len(m.volumeList))].volume
	if volume.Live.IsEmpty() || len(volume.Holders) == 0 || rand.N(volume.LiveBytes/volume.Live.Count()+1) > auditBytes {
		return
	}
	holder := &volume.Holders[rand.N(len(volume.Holders))]
	m.startAudit(ctx, volume, holder, volume.ListCopies(holder).Intersect(seqset.Of(1+rand.N(volume.LastGeneration))))
}

// startAudit reports false if too many audits are running.
func (m *maintenance) startAudit(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder, files seqset.Set) bool {
	if files.IsEmpty() || !m.peers[holder.PeerID].IsOnline() {
		return true
	}
	job := &copyJob{volumeID: volume.ID, files: files, sourcePeerIDs: []uint64{holder.PeerID}}
	return m.startTask(ctx, taskAudit, &taskSlot{}, func(ctx context.Context) error { return m.runCopyJob(ctx, job) }, nil)
}
