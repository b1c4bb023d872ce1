package gateway

import (
	"strings"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	maxQueuedReports = 16384
	// reportInterval is the least time between a shard's batches; each batch costs the leader a Raft entry.
	reportInterval      = 200 * time.Millisecond
	reportRetryInterval = 500 * time.Millisecond
	maxReportAttempts   = 3
	maxReportBatch      = 1024
)

// copyKey identifies one copy of one generation.
type copyKey struct{ volumeID, generation, peerID uint64 }

// reportQueue batches copy reports for a shard's leader. A lost report costs only time: inventories correct the catalog.
type reportQueue struct {
	shard   *shard
	changed chan struct{}

	mutex   sync.Mutex
	pending map[copyKey]*wire.CopyReport
}

func newReportQueue(shard *shard) *reportQueue {
	return &reportQueue{shard: shard, changed: make(chan struct{}, 1), pending: map[copyKey]*wire.CopyReport{}}
}

func classifyDamage(err error) wire.CopyReport_Kind {
	if link.GetCode(err) == link.CodeNotFound {
		return wire.CopyReport_KIND_MISSING
	}
	return wire.CopyReport_KIND_CORRUPT
}

// reportDamage tells the leader of a copy that a read found missing or corrupt.
func (g *Gateway) reportDamage(file *fetch.File, peerID uint64, damage error) {
	if shard, err := g.getFileShard(g.ctx, file.ID); err == nil {
		shard.reports.addReport(classifyDamage(damage), copyKey{file.VolumeID, file.Generation, peerID}, 0)
	}
}

// addReport replaces any queued report about the same copy.
func (q *reportQueue) addReport(kind wire.CopyReport_Kind, key copyKey, placement uint32) {
	metrics := q.shard.gateway.metrics
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) >= maxQueuedReports {
		metrics.droppedReports.Inc()
		return
	}
	q.pending[key] = &wire.CopyReport{Kind: kind, VolumeId: key.volumeID, Generation: key.generation, PeerId: key.peerID, Placement: placement}
	metrics.reports.WithLabelValues(strings.ToLower(strings.TrimPrefix(kind.String(), "KIND_"))).Inc()
	syncutil.Notify(q.changed)
}

func (q *reportQueue) takeBatch() (batch []*wire.CopyReport) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for key, report := range q.pending {
		if len(batch) == maxReportBatch {
			syncutil.Notify(q.changed)
			break
		}
		batch = append(batch, report)
		delete(q.pending, key)
	}
	return batch
}

func (q *reportQueue) sendBatches() {
	g := q.shard.gateway
	for {
		select {
		case <-g.ctx.Done():
			return
		case <-q.changed:
		}
		if batch := q.takeBatch(); len(batch) > 0 {
			q.sendBatch(batch)
			syncutil.Sleep(g.ctx, reportInterval)
		}
	}
}

func (q *reportQueue) sendBatch(batch []*wire.CopyReport) {
	g := q.shard.gateway
	for attempt := 1; ; attempt++ {
		_, err := callLeader(g.ctx, q.shard, wire.ReportCopies, &wire.ReportCopiesRequest{Shard: q.shard.index, Reports: batch})
		if err == nil {
			return
		}
		if attempt == maxReportAttempts || !syncutil.Sleep(g.ctx, reportRetryInterval) {
			g.metrics.droppedReports.Add(float64(len(batch)))
			g.logger.Debug("dropped copy reports", "report_count", len(batch), "error", err)
			return
		}
	}
}
