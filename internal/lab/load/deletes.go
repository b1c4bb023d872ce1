package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// DeleteReport covers the deletes of a run.
type DeleteReport struct {
	DeleteCount int64 `json:"deletes"`
	// UnconfirmedDeletes counts, by cause, the deletes that were not answered with 204. They are not repeated.
	UnconfirmedDeletes map[string]int64 `json:"deletes_unconfirmed"`
}

func (g *Generator) generateDeletes(ctx context.Context, results *recorder) {
	workers := newWorkerPool(g.options.MaxInFlight, func(f file) { results.recordDelete(g.deleteFile(f)) })
	defer workers.close()
	random := rand.New(rand.NewPCG(g.options.getSliceSeed(), streamDeletes))
	for scheduled := range stats.ListArrivals(random, g.options.DeleteRate/float64(g.options.Slice.GetCount()), results.start, g.options.Duration) {
		if !sleepUntil(ctx, scheduled) {
			return
		}
		if f, ok := g.selectDeletedFile(random); ok && !workers.submitTask(f) {
			results.recordDelete(outcome{cause: causeOverflow})
		}
	}
}

// deleteFile deletes a file, or its name if it has one. After a 204 it reads the file at the next gateway, and records a
// violation if that serves it.
func (g *Generator) deleteFile(f file) outcome {
	if f.isArchived {
		return g.deleteArchivedFile(f)
	}
	g.deletedIndexes.Store(f.index, struct{}{})
	return g.deletePath(g.getFilePath(f))
}

func (g *Generator) deletePath(path string) (result outcome) {
	deadline := time.Now().Add(uploadTimeout)
	status, body, err := g.exchange(http.MethodDelete, path, deadline)
	if err != nil || status != http.StatusNoContent {
		result.cause, result.detail = classifyFailure(err, deadline, status, body)
	} else if status, _, _ := g.exchange(http.MethodGet, path, deadline); status == http.StatusOK {
		result.cause = causeViolation
		g.RecordViolation(violationServedAfterDelete, fmt.Sprintf("GET %s after its DELETE was answered with 204", path))
	}
	return result
}

// isDeleted reports whether a delete of the file has begun, so that a read which was scheduled before may find no file.
func (g *Generator) isDeleted(f file) bool {
	if f.isArchived {
		return g.isNumberDeleted(uint32(f.index))
	}
	_, isDeleted := g.deletedIndexes.Load(f.index)
	return isDeleted
}

func (r *recorder) recordDelete(result outcome) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.report.DeleteCount++; result.cause != "" {
		r.report.UnconfirmedDeletes[result.cause]++
	}
}
