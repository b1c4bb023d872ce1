package shardleader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// auditBytesPerDay is what the random audits of all shards read from one peer in a day of policy time.
	auditBytesPerDay = 32 << 20
	// minAuditBytes covers the messages of an audit.
	minAuditBytes = 256
	// maxQueuedAudits bounds the suspects that wait. Random audits find the rest later.
	maxQueuedAudits = 4096
	// A failed audit adds one to a peer's score, up to distrustScore. A passed one halves it, as does each
	// scoreHalfLife without an audit. A peer is distrusted from distrustScore until its score is zero.
	distrustScore = 4
	scoreHalfLife = time.Hour
	// distrustHeartbeats is the number of heartbeat intervals for which a peer must stay online while it fails.
	// A peer that is merely suspended goes offline sooner.
	distrustHeartbeats = 4
	// readProbeTimeout leaves a sleeping disk the time to spin up.
	readProbeTimeout = 20 * time.Second
	// A peer may refuse audits as overloaded in maxOverloadCount intervals in a row without serving clients through any
	// gateway. Further refusals are failures.
	maxOverloadCount = 60
	overloadInterval = 30 * time.Second
)

var errReadUnanswered = errors.New("the peer answers pings, but not reads")

// auditRecord is the state of a peer that recently failed or refused an audit. Such a peer is audited at every sweep.
type auditRecord struct {
	task                    taskSlot
	score                   int
	failingSince, scoreTime time.Time
	// overloadCount counts consecutive overload refusals, at most one in overloadInterval. overloadTime is that of the last.
	overloadCount int
	overloadTime  time.Time
	// restoreTrust is nil unless the peer is distrusted.
	restoreTrust func()
}

// suspectHolder follows up a failed read. A peer that admits a loss is asked for its inventory. One that sent wrong
// bytes has the rest of the volume read back, because its inventory cannot be trusted.
func (m *maintenance) suspectHolder(key holderKey, kind wire.CopyReport_Kind) {
	peer := m.peers[key.peerID]
	switch {
	case peer == nil:
		return
	case kind == wire.CopyReport_KIND_MISSING:
		m.queueInventory(peer)
	case len(m.auditQueue) < maxQueuedAudits:
		m.auditQueue[key] = struct{}{}
	}
	if m.auditRecords[peer] == nil {
		m.scoreAudit(peer, false)
	}
}

// startAudits reads back one copy of each peer that recently failed, the copies of suspects, and random copies.
// The gateway reports each copy that fails.
func (m *maintenance) startAudits(ctx context.Context) {
	for peer, record := range m.auditRecords {
		m.startFollowUpAudit(ctx, peer, record)
	}
	m.forgetOldSlowness()
	for key := range m.auditQueue {
		if state := m.volumes[key.volumeID]; state != nil {
			holder := state.volume.FindPeer(key.peerID)
			if holder != nil && !m.startAudit(ctx, taskAudit, &taskSlot{}, key, state.volume.ListCopies(holder), false) {
				return
			}
		}
		delete(m.auditQueue, key)
	}
	for range taskLimits[taskAudit] {
		m.startRandomAudit(ctx)
	}
}

// startRandomAudit chooses a peer before a copy, so that a peer with few copies is audited as often as any other.
// Half of the audits prefer a copy whose loss would require a repair.
func (m *maintenance) startRandomAudit(ctx context.Context) {
	now := time.Now()
	peers := slices.DeleteFunc(slices.Clone(m.peerList), func(peer *peerState) bool {
		return !peer.IsOnline() || len(peer.volumes) == 0 || now.Before(peer.nextAudit)
	})
	if len(peers) == 0 {
		return
	}
	peer := peers[m.random.IntN(len(peers))]
	volume, files := m.selectAuditedCopies(peer)
	if files.IsEmpty() || !m.startAudit(ctx, taskAudit, &taskSlot{}, holderKey{volume.ID, peer.ID}, m.sampleFiles(files, 1), true) {
		return
	}
	auditBytes := min(max(volume.LiveBytes/volume.Live.Count(), minAuditBytes), crypt.SealedChunkSize)
	interval := 24 * time.Hour / auditBytesPerDay * time.Duration(auditBytes*int64(m.Settings.ShardCount))
	peer.nextAudit = now.Add(m.Roster.ConvertToRealTime(interval, interval))
}

// selectAuditedCopies returns some of a peer's copies in one volume.
func (m *maintenance) selectAuditedCopies(peer *peerState) (*catalog.Volume, seqset.Set) {
	first, searchCount := m.random.IntN(len(peer.volumes)), m.random.IntN(2)*len(peer.volumes)
	for step := range searchCount {
		state := peer.volumes[(first+step)%len(peer.volumes)]
		copies := state.volume.ListCopies(state.volume.FindPeer(peer.ID))
		if needed := copies.Intersect(state.reachable.listBelow(m.Settings.GetUrgentFloor() + 1)); !needed.IsEmpty() {
			return state.volume, needed
		}
	}
	volume := peer.volumes[first].volume
	return volume, volume.ListCopies(volume.FindPeer(peer.ID))
}

func (m *maintenance) startFollowUpAudit(ctx context.Context, peer *peerState, record *auditRecord) {
	switch {
	case time.Since(record.scoreTime) > scoreHalfLife:
		m.scoreAudit(peer, true)
	case !peer.IsOnline():
		record.failingSince = time.Now()
	case record.task.isReady():
		for _, index := range m.random.Perm(len(peer.volumes)) {
			volume := peer.volumes[index].volume
			if copies := volume.ListCopies(volume.FindPeer(peer.ID)); !copies.IsEmpty() {
				m.startAudit(ctx, taskFollowUpAudit, &record.task, holderKey{volume.ID, peer.ID}, m.sampleFiles(copies, 1), true)
				return
			}
		}
	}
}

// startAudit reports false if too many audits are running.
func (m *maintenance) startAudit(ctx context.Context, kind taskKind, slot *taskSlot, key holderKey, files seqset.Set, samplesChunk bool) bool {
	peer := m.peers[key.peerID]
	if files.IsEmpty() || !peer.IsOnline() {
		return true
	}
	job := &copyJob{volumeID: key.volumeID, files: files, sourcePeerIDs: []uint64{key.peerID}, samplesChunk: samplesChunk}
	var duration time.Duration
	// Only a lasting overload is worth a call to every gateway.
	asksAllGateways := m.auditRecords[peer] != nil && m.auditRecords[peer].overloadCount >= maxOverloadCount/2
	return m.startTask(ctx, kind, slot, func(ctx context.Context) error {
		if err := m.probeRead(ctx, key, files, 1); err != nil {
			return err
		}
		start := time.Now()
		err := m.runCopyJob(ctx, job)
		if duration = time.Since(start); asksAllGateways && job.isSourceOverloaded && !job.isSourceServing {
			job.isSourceServing = m.Network.IsServingClients(ctx, key.peerID)
		}
		return err
	}, func(err error) {
		if samplesChunk && duration >= readProbeTimeout {
			m.startUplinkProbe(ctx, peer, key, files)
		} else if samplesChunk && err == nil && job.transferredBytes >= crypt.SealedChunkSize/2 {
			m.forgetSlowness(peer)
		}
		// A timeout of the job is no result: its reads wait behind clients' reads, so a busy peer would fail it.
		hasPeerFailed := job.hasPeerFailed || errors.Is(err, errReadUnanswered)
		if err != nil && job.isSourceOverloaded && !job.isSourceServing {
			hasPeerFailed = m.recordOverload(peer) > maxOverloadCount || hasPeerFailed
		} else if record := m.auditRecords[peer]; record != nil && (!job.copied.IsEmpty() || job.isSourceServing || duration >= readProbeTimeout) {
			record.overloadCount = 0
		}
		if err == nil && !job.copied.IsEmpty() || err != nil && hasPeerFailed && peer.IsOnline() {
			m.scoreAudit(peer, err == nil)
		}
	})
}

// recordOverload returns the peer's overloadCount after another refusal. The record starts follow-up audits.
func (m *maintenance) recordOverload(peer *peerState) int {
	record, now := m.auditRecords[peer], time.Now()
	if record == nil {
		record = &auditRecord{}
		m.auditRecords[peer] = record
	}
	if record.scoreTime = now; now.Sub(record.overloadTime) >= overloadInterval {
		record.overloadCount, record.overloadTime = record.overloadCount+1, now
	}
	return record.overloadCount
}

// probeRead asks a holder for up to maxLength bytes of a file, in the foreground. One byte overtakes all bulk data on a
// link, and a chunk shares it with clients' reads. The result is errReadUnanswered only if the same route then answers a ping, which
// rules out a stalled gateway or network. Any answer passes, because the copy job verifies the content.
func (l *Leader) probeRead(ctx context.Context, key holderKey, files seqset.Set, maxLength int64) error {
	entries, _, err := l.readManifest(key.volumeID, files.Intersect(l.getVolume(key.volumeID).Live), 1, unlimitedBytes)
	if err != nil || len(entries) == 0 {
		return err
	}
	route := l.Network.Route(key.peerID)
	readContext, cancelRead := context.WithTimeout(ctx, readProbeTimeout)
	defer cancelRead()
	request := &wire.ReadRequest{VolumeId: key.volumeID, FileId: entries[0].FileId, Length: min(maxLength, entries[0].SealedSize)}
	if _, _, err = wire.Read.CallWithPayload(readContext, route, request, nil); err == nil || readContext.Err() == nil {
		return nil
	}
	pingContext, cancelPing := context.WithTimeout(ctx, readProbeTimeout)
	defer cancelPing()
	if _, err = wire.Ping.Call(pingContext, route, &wire.PingRequest{HeartbeatIntervalMs: l.Settings.HeartbeatIntervalMs}); err == nil {
		err = errReadUnanswered
	}
	return fmt.Errorf("read %d bytes from peer %016x: %w", request.Length, key.peerID, err)
}

// scoreAudit updates a peer's score, and whether it is distrusted.
func (m *maintenance) scoreAudit(peer *peerState, hasPassed bool) {
	record := m.auditRecords[peer]
	if record == nil {
		if hasPassed {
			return
		}
		record = &auditRecord{}
		m.auditRecords[peer] = record
	}
	if record.scoreTime = time.Now(); hasPassed {
		if record.score /= 2; record.score == 0 {
			m.forgetAudits(peer)
		}
		return
	}
	if record.score == 0 {
		record.failingSince = time.Now()
	}
	record.score = min(record.score+1, distrustScore)
	hasLasted := time.Since(record.failingSince) >= distrustHeartbeats*m.Settings.GetHeartbeatInterval()
	if record.score == distrustScore && hasLasted && record.restoreTrust == nil {
		m.Logger.Warn("peer fails audits; its copies do not count and it gets no new ones until it passes", "peer_id", fmt.Sprintf("%016x", peer.ID))
		record.restoreTrust = m.Roster.Distrust(peer.ID)
	}
}

func (m *maintenance) forgetAudits(peer *peerState) {
	if restoreTrust := m.auditRecords[peer].restoreTrust; restoreTrust != nil {
		restoreTrust()
	}
	delete(m.auditRecords, peer)
}

// forgetAllAudits withdraws this leader's marks from the roster, which outlives it.
func (m *maintenance) forgetAllAudits() {
	for peer := range m.auditRecords {
		m.forgetAudits(peer)
	}
	for peer := range m.slowPeers {
		m.forgetSlowness(peer)
	}
}

// sampleFiles returns up to count random members of a set.
func (l *Leader) sampleFiles(files seqset.Set, count int) seqset.Set {
	generations := slices.Collect(files.All())
	l.random.Shuffle(len(generations), func(i, j int) { generations[i], generations[j] = generations[j], generations[i] })
	return seqset.Of(generations[:min(count, len(generations))]...)
}
