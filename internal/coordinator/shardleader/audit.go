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
	// A peer gets its random audits in one auditWindow of each auditPeriod, and in one after it connects, so that an idle
	// disk can spin down. The period does not divide a day, so the windows visit all hours at which a peer is online.
	auditWindow = 10 * time.Minute
	auditPeriod = 170 * time.Minute
	// minAuditBytes covers the messages of an audit.
	minAuditBytes = 256
	// maxQueuedAudits bounds the suspects that wait. Random audits find the rest later.
	maxQueuedAudits = 4096
	// suspectReportDelay is the time after a suspect's read-back in which reports of it can still arrive.
	suspectReportDelay = 5 * time.Second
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

// suspectRead is the one read-back of a holder that sent wrong bytes. The reports of its own failures start no other.
type suspectRead struct {
	task taskSlot
	// endTime is the last sweep at which the read-back was running, or zero before its start.
	endTime time.Time
}

// auditor reads copies back, and distrusts the peers that fail. Only the maintenance goroutine may use it.
type auditor struct {
	*shardAccess
	peerClient *peerClient
	copier     *copier
	runner     *taskRunner
	index      *stateIndex

	suspectReads map[holderKey]*suspectRead
	auditRecords map[*peerState]*auditRecord
	slowPeers    map[*peerState]*slowness
}

// suspectHolder follows up a failed read. A peer that admits a loss is asked for its inventory. One that sent wrong
// bytes has the rest of the volume read back, because its inventory cannot be trusted.
func (a *auditor) suspectHolder(key holderKey, kind wire.CopyReport_Kind) {
	peer := a.index.peers[key.peerID]
	switch {
	case peer == nil:
		return
	case kind == wire.CopyReport_KIND_MISSING:
		a.index.queueInventory(peer)
	case a.suspectReads[key] == nil && len(a.suspectReads) < maxQueuedAudits:
		a.suspectReads[key] = &suspectRead{}
	}
	if a.auditRecords[peer] == nil {
		a.scoreAudit(peer, false)
	}
}

// startAudits reads back one copy of each peer that recently failed, the copies of suspects, and random copies.
// The gateway reports each copy that fails.
func (a *auditor) startAudits(ctx context.Context) {
	for peer, record := range a.auditRecords {
		a.startFollowUpAudit(ctx, peer, record)
	}
	a.forgetOldSlowness()
	a.startSuspectReads(ctx)
	for range taskLimits[taskAudit] {
		a.startRandomAudit(ctx)
	}
}

// startSuspectReads reads one volume of each suspect at a time, so that one failing disk does not take all slots.
func (a *auditor) startSuspectReads(ctx context.Context) {
	isBusy := map[uint64]bool{}
	for key, read := range a.suspectReads {
		isBusy[key.peerID] = isBusy[key.peerID] || read.task.isRunning()
	}
	for key, read := range a.suspectReads {
		volume := a.getVolume(key.volumeID)
		switch holder := volume.FindPeer(key.peerID); {
		case read.task.isRunning():
			read.endTime = time.Now()
		case holder == nil || !read.endTime.IsZero() && time.Since(read.endTime) > suspectReportDelay:
			delete(a.suspectReads, key)
		case read.endTime.IsZero() && !isBusy[key.peerID] && a.startAudit(ctx, taskSuspectRead, &read.task, key, volume.ListCopies(holder), false):
			read.endTime, isBusy[key.peerID] = time.Now(), read.task.isRunning()
		}
	}
}

// startRandomAudit chooses a peer before a copy, so that a peer with few copies is audited as often as any other.
// Half of the audits prefer a copy whose loss would require a repair.
func (a *auditor) startRandomAudit(ctx context.Context) {
	now, wallTime, start, peerCount := a.index.getUptime(), time.Now(), 0, len(a.index.peerList)
	if peerCount > minPeerScan {
		start = a.random.IntN(peerCount)
	}
	peers := slices.DeleteFunc(a.index.listPeersFrom(start, min(peerCount, minPeerScan)), func(peer *peerState) bool {
		return len(peer.volumes) == 0 || now < peer.nextAudit || !peer.IsOnline() ||
			now-peer.connectionTime >= auditWindow && !isInAuditWindow(peer.ID, wallTime)
	})
	if len(peers) == 0 {
		return
	}
	peer := peers[a.random.IntN(len(peers))]
	volume, files := a.selectAuditedCopies(peer)
	if files.IsEmpty() || !a.startAudit(ctx, taskAudit, &taskSlot{}, holderKey{volume.ID, peer.ID}, a.sampleFiles(files, 1), true) {
		return
	}
	auditBytes := min(max(volume.LiveBytes/volume.Live.Count(), minAuditBytes), crypt.SealedChunkSize)
	interval := 24 * time.Hour / auditBytesPerDay * time.Duration(auditBytes*int64(a.Settings.ShardCount))
	peer.nextAudit = max(peer.nextAudit, now-auditPeriod) + a.PeerTable.ConvertToRealTime(interval, interval)
}

// isInAuditWindow is equal for all shards' leaders, and spreads the peers' windows evenly.
func isInAuditWindow(peerID uint64, now time.Time) bool {
	const period = uint64(auditPeriod / time.Second)
	return (uint64(now.Unix())+peerID%period)%period < uint64(auditWindow/time.Second)
}

// selectAuditedCopies returns some of a peer's copies in one volume.
func (a *auditor) selectAuditedCopies(peer *peerState) (*catalog.Volume, seqset.Set) {
	first, searchCount := a.random.IntN(len(peer.volumes)), a.random.IntN(2)*len(peer.volumes)
	for step := range searchCount {
		state := peer.volumes[(first+step)%len(peer.volumes)]
		copies := state.volume.ListCopies(state.volume.FindPeer(peer.ID))
		if needed := copies.Intersect(state.reachable.listBelow(a.Settings.GetUrgentFloor() + 1)); !needed.IsEmpty() {
			return state.volume, needed
		}
	}
	volume := peer.volumes[first].volume
	return volume, volume.ListCopies(volume.FindPeer(peer.ID))
}

func (a *auditor) startFollowUpAudit(ctx context.Context, peer *peerState, record *auditRecord) {
	switch {
	case time.Since(record.scoreTime) > scoreHalfLife:
		a.scoreAudit(peer, true)
	case !peer.IsOnline():
		record.failingSince = time.Now()
	case record.task.isReady():
		for _, index := range a.random.Perm(len(peer.volumes)) {
			volume := peer.volumes[index].volume
			if copies := volume.ListCopies(volume.FindPeer(peer.ID)); !copies.IsEmpty() {
				a.startAudit(ctx, taskFollowUpAudit, &record.task, holderKey{volume.ID, peer.ID}, a.sampleFiles(copies, 1), true)
				return
			}
		}
	}
}

// startAudit reports false if too many audits are running.
func (a *auditor) startAudit(ctx context.Context, kind taskKind, slot *taskSlot, key holderKey, files seqset.Set, samplesChunk bool) bool {
	peer := a.index.peers[key.peerID]
	if files.IsEmpty() || !peer.IsOnline() {
		return true
	}
	job := &copyJob{volumeID: key.volumeID, files: files, sourcePeerIDs: []uint64{key.peerID}, samplesChunk: samplesChunk}
	runJob := a.copier.runCopyJob
	if !samplesChunk {
		runJob = a.copier.verifyAllBatches
	}
	var duration time.Duration
	// Only a lasting overload is worth a call to every gateway.
	asksAllGateways := a.auditRecords[peer] != nil && a.auditRecords[peer].overloadCount >= maxOverloadCount/2
	return a.runner.startTask(ctx, kind, slot, func(ctx context.Context) error {
		if err := a.peerClient.probeRead(ctx, key, files, 1); err != nil {
			return err
		}
		start := time.Now()
		err := runJob(ctx, job)
		if duration = time.Since(start); asksAllGateways && job.isSourceOverloaded && !job.isSourceServing {
			job.isSourceServing = a.Network.IsServingClients(ctx, key.peerID)
		}
		return err
	}, func(err error) {
		if samplesChunk && duration >= readProbeTimeout {
			a.startUplinkProbe(ctx, peer, key, files)
		} else if samplesChunk && err == nil && job.transferredBytes >= crypt.SealedChunkSize/2 {
			a.forgetSlowness(peer)
		}
		// A timeout of the job is no result: its reads wait behind clients' reads, so a busy peer would fail it.
		hasPeerFailed := job.hasPeerFailed || !job.damaged.IsEmpty() || errors.Is(err, errReadUnanswered)
		if err != nil && job.isSourceOverloaded && !job.isSourceServing {
			hasPeerFailed = a.recordOverload(peer) > maxOverloadCount || hasPeerFailed
		} else if record := a.auditRecords[peer]; record != nil && (!job.copied.IsEmpty() || job.isSourceServing || duration >= readProbeTimeout) {
			record.overloadCount = 0
		}
		if err == nil && !job.copied.IsEmpty() || err != nil && hasPeerFailed && peer.IsOnline() {
			a.scoreAudit(peer, err == nil)
		}
	})
}

// recordOverload returns the peer's overloadCount after another refusal. The record starts follow-up audits.
func (a *auditor) recordOverload(peer *peerState) int {
	record, now := a.auditRecords[peer], time.Now()
	if record == nil {
		record = &auditRecord{}
		a.auditRecords[peer] = record
	}
	if record.scoreTime = now; now.Sub(record.overloadTime) >= overloadInterval {
		record.overloadCount, record.overloadTime = record.overloadCount+1, now
	}
	return record.overloadCount
}

// scoreAudit updates a peer's score, and whether it is distrusted.
func (a *auditor) scoreAudit(peer *peerState, hasPassed bool) {
	record := a.auditRecords[peer]
	if record == nil {
		if hasPassed {
			return
		}
		record = &auditRecord{}
		a.auditRecords[peer] = record
	}
	if record.scoreTime = time.Now(); hasPassed {
		if record.score /= 2; record.score == 0 {
			a.forgetAudits(peer)
		}
		return
	}
	if record.score == 0 {
		record.failingSince = time.Now()
	}
	record.score = min(record.score+1, distrustScore)
	hasLasted := time.Since(record.failingSince) >= distrustHeartbeats*a.Settings.GetHeartbeatInterval()
	if record.score == distrustScore && hasLasted && record.restoreTrust == nil {
		a.Logger.Warn("peer fails audits; its copies do not count and it gets no new ones until it passes", "peer_id", fmt.Sprintf("%016x", peer.ID))
		record.restoreTrust = a.PeerTable.Distrust(peer.ID)
	}
}

func (a *auditor) forgetAudits(peer *peerState) {
	if record := a.auditRecords[peer]; record != nil && record.restoreTrust != nil {
		record.restoreTrust()
	}
	delete(a.auditRecords, peer)
}

// forgetAllAudits withdraws this leader's marks from the peer table, which outlives it.
func (a *auditor) forgetAllAudits() {
	for peer := range a.auditRecords {
		a.forgetAudits(peer)
	}
	for peer := range a.slowPeers {
		a.forgetSlowness(peer)
	}
}
