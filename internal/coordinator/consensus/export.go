package consensus

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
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

type exportResult struct {
	chunk Chunk
	err   error
}

type openExport struct {
	results chan exportResult
	// idleTimer ends the export. Each chunk and each renewal resets it.
	idleTimer *time.Timer
}

// exportTable has the open exports by ID.
type exportTable struct {
	mutex sync.Mutex
	byID  map[uint64]*openExport
}

// BeginExport fixes a view of every key of the state machine, and returns its ID for ReadExport. The view contains
// every command that was committed before the call. Only the leader exports.
func (g *Group) BeginExport(ctx context.Context) (exportID uint64, err error) {
	if err := g.ConfirmLeadership(ctx); err != nil {
		return 0, err
	}
	return g.BeginLocalExport(ctx)
}

// BeginLocalExport is BeginExport for whatever this replica has applied, even if it is recovering or halted.
func (g *Group) BeginLocalExport(ctx context.Context) (exportID uint64, err error) {
	exportID = rand.Uint64()
	var beginErr error
	err = g.callInLoop(ctx, func(r *replica) error {
		g.exports.mutex.Lock()
		defer g.exports.mutex.Unlock()
		if len(g.exports.byID) >= maxExports {
			beginErr = link.Errorf(link.CodeOverloaded, "group %d has %d open exports; an abandoned one ends after %v", g.id, maxExports, exportIdleTimeout)
			return nil
		}
		iterator, err := pebbleutil.NewIterator(g.db, &pebble.IterOptions{LowerBound: []byte{firstStatePrefix}})
		if err != nil {
			return err
		}
		if g.exports.byID == nil {
			g.exports.byID = map[uint64]*openExport{}
		}
		export := &openExport{make(chan exportResult), time.NewTimer(exportIdleTimeout)}
		g.exports.byID[exportID] = export
		r.goroutines.Go(func() { g.runExport(exportID, iterator, export) })
		return nil
	})
	if err != nil {
		return 0, err
	}
	return exportID, beginErr
}

// runExport reads one chunk ahead of the caller.
func (g *Group) runExport(exportID uint64, iterator *pebbleutil.Iterator, export *openExport) {
	defer func() {
		_ = iterator.Close() // readSnapshotPayload has returned any iterator error
		close(export.results)
		g.exports.mutex.Lock()
		defer g.exports.mutex.Unlock()
		delete(g.exports.byID, exportID)
	}()
	iterator.First()
	for sequence, isLast := uint64(0), false; !isLast; sequence++ {
		records, err := readSnapshotPayload(iterator)
		isLast = err != nil || !iterator.Valid()
		select {
		case export.results <- exportResult{Chunk{sequence, isLast, records}, err}:
			export.idleTimer.Reset(exportIdleTimeout)
		case <-export.idleTimer.C:
			return
		case <-g.ctx.Done():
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

func (g *Group) findExport(exportID uint64) *openExport {
	g.exports.mutex.Lock()
	defer g.exports.mutex.Unlock()
	return g.exports.byID[exportID]
}
