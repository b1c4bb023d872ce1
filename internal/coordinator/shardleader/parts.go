package shardleader

import (
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/changeset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// sharedParts are those that both requests and maintenance tasks use. Each depends only on earlier ones.
type sharedParts struct {
	peerClient *peerClient
	history    *historyMonitor
	slots      *slotManager
	placer     *placer
	copier     *copier
	reconciler *reconciler
	guard      *removalGuard
	remover    *remover
	writer     *copyWriter
	trimmer    *trimmer
}

func newSharedParts(access *shardAccess, term *leaderTerm) (p sharedParts) {
	p.peerClient, p.history, p.slots = &peerClient{access}, newHistoryMonitor(access), &slotManager{shardAccess: access}
	p.placer = newPlacer(access, term)
	p.copier = &copier{shardAccess: access, peerClient: p.peerClient, slots: p.slots}
	p.reconciler = &reconciler{shardAccess: access, peerClient: p.peerClient, slots: p.slots, copier: p.copier, history: p.history}
	p.guard = &removalGuard{shardAccess: access, peerClient: p.peerClient, copier: p.copier}
	p.remover = &remover{access, p.peerClient, p.slots, p.placer, p.reconciler, p.guard}
	p.writer = &copyWriter{access, p.peerClient, p.slots, p.placer, p.copier, p.remover}
	p.trimmer = &trimmer{access, p.peerClient, p.slots, p.copier, p.reconciler, p.guard, p.remover}
	return p
}

func newMaintenance(access *shardAccess, p sharedParts) *maintenance {
	runner := &taskRunner{shardAccess: access, queue: &workQueue{shardCount: int(access.Settings.ShardCount)}, events: make(chan func()), stopped: make(chan struct{})}
	index := &stateIndex{
		shardAccess: access, volumes: map[uint64]*volumeState{}, peerIndex: newPeerIndex(), dirty: map[*volumeState]struct{}{},
		queue: runner.queue, releases: releaseTable{},
	}
	transfers := &transferScheduler{access, p.placer, runner, index}
	m := &maintenance{
		shardAccess: access, placer: p.placer, reconciler: p.reconciler, guard: p.guard, runner: runner, index: index, transfers: transfers,
		volumeChanges: changeset.New[uint64, *catalog.Volume](), suspects: changeset.New[holderKey, wire.CopyReport_Kind](),
	}
	m.auditor = &auditor{
		shardAccess: access, peerClient: p.peerClient, copier: p.copier, runner: runner, index: index,
		suspectReads: map[holderKey]*suspectRead{}, auditRecords: map[*peerState]*auditRecord{}, slowPeers: map[*peerState]*slowness{},
	}
	m.repairs = &repairScheduler{shardAccess: access, placer: p.placer, copier: p.copier, writer: p.writer, runner: runner, index: index, transfers: transfers, candidates: map[*volumeState]struct{}{}}
	m.readBacks = &readBackScheduler{shardAccess: access, reconciler: p.reconciler, runner: runner, index: index}
	m.cleanups = &cleanupScheduler{access, p.slots, p.remover, p.trimmer, runner, index}
	m.releaser = &releaseScheduler{access, p.copier, p.guard, p.remover, p.writer, p.trimmer, runner, index, transfers, m.applyChanges}
	return m
}
