package shardclient

import (
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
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

// reportQueue batches copy reports for a shard's leader. Inventories correct the catalog after a lost report, but none shows
// that a peer had a copy which it has lost since. So the report of a stored copy stays queued until a leader has it.
type reportQueue struct {
	shard   *Shard
	changed chan struct{}

	mutex   sync.Mutex
	pending map[copyKey]*wire.CopyReport
}

func newReportQueue(shard *Shard) *reportQueue {
	return &reportQueue{shard: shard, changed: make(chan struct{}, 1), pending: map[copyKey]*wire.CopyReport{}}
}

func classifyDamage(err error) wire.CopyReport_Kind {
	if link.GetCode(err) == link.CodeNotFound {
		return wire.CopyReport_KIND_MISSING
	}
	return wire.CopyReport_KIND_CORRUPT
}

// ReportDamage tells the leader of a copy that a read found missing or corrupt.
func (s *Shard) ReportDamage(volumeID, generation, peerID uint64, damage error) {
	s.reports.addReport(classifyDamage(damage), copyKey{volumeID, generation, peerID}, 0)
}

// ReportStored tells the leader of a copy that was synced after its upload's commit.
func (s *Shard) ReportStored(volumeID, generation, peerID uint64, placement uint32) {
	s.reports.addReport(wire.CopyReport_KIND_STORED, copyKey{volumeID, generation, peerID}, placement)
}

// addReport replaces any queued report about the same copy.
func (q *reportQueue) addReport(kind wire.CopyReport_Kind, key copyKey, placement uint32) {
	config := &q.shard.client.config
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) >= maxQueuedReports {
		config.DroppedReports.Inc()
		return
	}
	q.pending[key] = &wire.CopyReport{Kind: kind, VolumeId: key.volumeID, Generation: key.generation, PeerId: key.peerID, Placement: placement}
	config.Reports.WithLabelValues(strings.ToLower(strings.TrimPrefix(kind.String(), "KIND_"))).Inc()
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
	config := &q.shard.client.config
	for {
		select {
		case <-config.Context.Done():
			return
		case <-q.changed:
		}
		if batch := q.takeBatch(); len(batch) > 0 {
			q.sendBatch(batch)
			syncutil.Sleep(config.Context, reportInterval)
		}
	}
}

func (q *reportQueue) sendBatch(batch []*wire.CopyReport) {
	config := &q.shard.client.config
	for attempt := 1; ; attempt++ {
		_, err := Call(config.Context, q.shard, wire.ReportCopies, &wire.ReportCopiesRequest{Shard: q.shard.Index, Reports: batch})
		if err == nil {
			return
		}
		if attempt == maxReportAttempts || !syncutil.Sleep(config.Context, reportRetryInterval) {
			droppedCount := q.requeueStoredReports(batch)
			config.DroppedReports.Add(float64(droppedCount))
			config.Logger.Debug("failed to send copy reports", "report_count", len(batch), "dropped_count", droppedCount, "error", err)
			return
		}
	}
}

// requeueStoredReports queues the reports of stored copies again as late ones, unless a newer report is about the same copy.
func (q *reportQueue) requeueStoredReports(batch []*wire.CopyReport) (droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, report := range batch {
		key := copyKey{report.VolumeId, report.Generation, report.PeerId}
		if report.Kind != wire.CopyReport_KIND_STORED || q.pending[key] != nil || len(q.pending) >= maxQueuedReports {
			droppedCount++
			continue
		}
		q.pending[key] = proto.CloneOf(report)
		q.pending[key].IsLate = true
		syncutil.Notify(q.changed)
	}
	return droppedCount
}
