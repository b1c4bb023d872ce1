package consensus

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/flowcontrol"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	// exportIdleTimeout ends an export that is not read, because its view keeps compacted tables on disk.
	exportIdleTimeout = 2 * time.Minute
	// maxExports bounds a group's open exports.
	maxExports = 16
)

// Chunk is a run of a state machine's keys and values, in key order.
type Chunk struct {
	Sequence uint64
	IsLast   bool
	Records  []byte
}

// Export describes a view of a state machine.
type Export struct {
	// ID is the argument of ReadExport.
	ID       uint64
	Ancestry *logstorepb.Ancestry
}

type exportResult struct {
	chunk Chunk
	err   error
}

type openExport struct {
	results chan exportResult
	// idleTimer ends the export. Each chunk and each renewal resets it.
	idleTimer *time.Timer
	cancel    context.CancelFunc
}

// exportTable has the open exports by ID.
type exportTable struct {
	mutex sync.Mutex
	byID  map[uint64]*openExport
}

// BeginExport fixes a view of every key of the state machine. The view contains
// every command that was committed before the call. Only the leader exports.
func (g *Group) BeginExport(ctx context.Context) (Export, error) {
	if err := g.ConfirmLeadership(ctx); err != nil {
		return Export{}, err
	}
	return g.BeginLocalExport(ctx)
}

// BeginLocalExport is BeginExport for whatever this replica has applied, even if it is recovering or halted.
func (g *Group) BeginLocalExport(ctx context.Context) (Export, error) {
	exportID := rand.Uint64()
	var ancestry *logstorepb.Ancestry
	var beginErr error
	err := g.callInLoop(ctx, func(r *replica) error {
		g.exports.mutex.Lock()
		defer g.exports.mutex.Unlock()
		if len(g.exports.byID) >= maxExports {
			beginErr = link.Errorf(link.CodeOverloaded, "group %d has %d open exports; an abandoned one ends after %v", g.id, maxExports, exportIdleTimeout)
			return nil
		}
		if r.log.applied.Index == 0 {
			beginErr = link.Errorf(link.CodeNotFound, "the replica of group %d is empty", g.id)
			return nil
		}
		iterator, state, err := g.openState()
		if err != nil {
			return err
		}
		ancestry = describeAppliedState(state)
		if g.exports.byID == nil {
			g.exports.byID = map[uint64]*openExport{}
		}
		exportContext, cancel := context.WithCancel(g.ctx)
		export := &openExport{make(chan exportResult), time.NewTimer(exportIdleTimeout), cancel}
		g.exports.byID[exportID] = export
		r.goroutines.Go(func() { g.runExport(exportContext, exportID, iterator, export) })
		return nil
	})
	if err != nil {
		return Export{}, err
	}
	return Export{exportID, ancestry}, beginErr
}

// ReadLog returns some of this replica's entries after afterIndex, whether or not they are committed, and none at the log's end.
// An apply is not synced, so after a crash the log can have acknowledged commands that BeginLocalExport lacks.
func (g *Group) ReadLog(ctx context.Context, afterIndex uint64) ([]*logstorepb.Entry, error) {
	batch := &entryBatch{}
	var readErr error
	err := g.callInLoop(ctx, func(r *replica) error {
		err := r.drainWorkers()
		if err == nil && afterIndex < r.log.last.Index {
			batch, readErr = r.readEntries(afterIndex, r.log.last.Index, logstore.MaxBatchBytes)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if readErr != nil {
		return nil, link.Errorf(link.CodeAborted, "reading the entries of group %d after %d: %v", g.id, afterIndex, readErr)
	}
	return batch.entries, nil
}

// runExport reads one chunk ahead of the caller.
func (g *Group) runExport(ctx context.Context, exportID uint64, iterator *pebbleutil.Iterator, export *openExport) {
	defer func() {
		_ = iterator.Close() // readSnapshotPayload has returned any iterator error
		close(export.results)
		export.cancel()
		g.exports.mutex.Lock()
		defer g.exports.mutex.Unlock()
		delete(g.exports.byID, exportID)
	}()
	for sequence, isLast := uint64(0), false; !isLast; sequence++ {
		records, err := g.host.readSnapshotPayload(background.Backup, iterator, flowcontrol.MaxTurnBytes)
		isLast = err != nil || !iterator.Valid()
		select {
		case export.results <- exportResult{Chunk{sequence, isLast, records}, err}:
			export.idleTimer.Reset(exportIdleTimeout)
		case <-export.idleTimer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// ReadExport returns an export's next chunk. The export ends with its last chunk.
func (g *Group) ReadExport(ctx context.Context, exportID uint64) (Chunk, error) {
	if export := g.findExport(exportID); export != nil {
		select {
		case result, isOpen := <-export.results:
			if isOpen {
				return result.chunk, result.err
			}
		case <-ctx.Done():
			return Chunk{}, ctx.Err()
		}
	}
	return Chunk{}, link.Errorf(link.CodeAborted, "export %x of group %d has ended", exportID, g.id)
}

// RenewExport postpones the end of an export that is not being read yet.
func (g *Group) RenewExport(exportID uint64) {
	if export := g.findExport(exportID); export != nil {
		export.idleTimer.Reset(exportIdleTimeout)
	}
}

// CloseExport ends an export before its last chunk.
func (g *Group) CloseExport(exportID uint64) {
	if export := g.findExport(exportID); export != nil {
		export.cancel()
	}
}

func (g *Group) findExport(exportID uint64) *openExport {
	g.exports.mutex.Lock()
	defer g.exports.mutex.Unlock()
	return g.exports.byID[exportID]
}
