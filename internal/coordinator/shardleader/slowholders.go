package shardleader

// An audit reads in the background, so it is as slow on a busy peer as on a slow link. Foreground reads tell the two apart.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

const (
	// uplinkProbeCount is the number of consecutive foreground reads of a chunk that a slow peer leaves unfinished.
	uplinkProbeCount = 3
	// slownessLifetime ends the mark of a peer that no audit has reached since, as when it has no copies left.
	slownessLifetime = 6 * time.Hour
)

// slowness is what the probes have shown about one peer's uplink.
type slowness struct {
	probe    taskSlot
	markTime time.Time
	// restore is nil unless the peer is marked as slow.
	restore func()
}

// startUplinkProbe follows an audit of files that took readProbeTimeout or longer.
func (a *auditor) startUplinkProbe(ctx context.Context, peer *peerState, key holderKey, files seqset.Set) {
	record := a.slowPeers[peer]
	if record == nil {
		record = &slowness{}
		a.slowPeers[peer] = record
	}
	if isTooSlow(peer.Peer) && (record.restore == nil || time.Since(record.markTime) < slownessLifetime/2) {
		return
	}
	a.runner.startTask(ctx, taskFollowUpAudit, &record.probe, func(ctx context.Context) (err error) {
		for range uplinkProbeCount {
			if err = a.peerClient.probeRead(ctx, key, files, crypt.SealedChunkSize); !errors.Is(err, errReadUnanswered) {
				break
			}
		}
		return err
	}, func(err error) {
		if !errors.Is(err, errReadUnanswered) {
			return
		}
		if record.markTime = time.Now(); record.restore == nil {
			a.Logger.Warn("peer is too slow to read; its copies do not count and it gets no new ones", "peer_id", fmt.Sprintf("%016x", peer.ID))
			record.restore = a.PeerTable.MarkSlow(peer.ID)
		}
	})
}

func (a *auditor) forgetSlowness(peer *peerState) {
	if record := a.slowPeers[peer]; record != nil && record.restore != nil {
		record.restore()
		record.restore = nil
	}
}

func (a *auditor) forgetOldSlowness() {
	for peer, record := range a.slowPeers {
		if !record.probe.isRunning() && time.Since(record.markTime) > slownessLifetime {
			a.forgetSlowness(peer)
			delete(a.slowPeers, peer)
		}
	}
}
