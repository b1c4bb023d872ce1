package replicate

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// copyResult is the outcome of a job for one destination, or of a verification. It is safe for concurrent use.
type copyResult struct {
	mutex       sync.Mutex
	generations []uint64
	failure     error
	// hasOtherFailure reports that a file failed with an error other than errSourceOverloaded.
	hasOtherFailure bool
	// sent has the generations of which every part may have reached the destination.
	sent []uint64
	// damaged and digests are only for a verification.
	damaged []uint64
	digests map[uint64][]byte
}

func (r *copyResult) edit(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

// recordFile notes the end of a file.
func (r *copyResult) recordFile(file *wire.FileEntry, err error) {
	if err != nil {
		r.recordCause(fmt.Errorf("generation %d: %w", file.GetGeneration(), err))
	}
	r.edit(func() {
		if err == nil {
			r.generations = append(r.generations, file.Generation)
		} else if !errors.Is(err, errSourceOverloaded) {
			r.hasOtherFailure = true
		}
	})
}

// recordCause sets the failure unless there is one.
func (r *copyResult) recordCause(err error) {
	r.edit(func() {
		if r.failure == nil {
			r.failure = err
		}
	})
}

// makeResponse is called once every file of job has ended.
func (r *copyResult) makeResponse(job *copyJob) *wire.CopyFilesResponse {
	response := &wire.CopyFilesResponse{
		Generations: []byte(seqset.Of(r.generations...)), DamagedGenerations: []byte(seqset.Of(r.damaged...)), Sha256: r.digests,
		TransferredBytes: job.transferredBytes.Load(), IsDeferred: errors.Is(r.failure, errDeferred),
	}
	if r.failure != nil {
		response.Failure, response.IsSourceOverloaded = strings.ToValidUTF8(r.failure.Error(), "?"), !r.hasOtherFailure
		source := job.copier.config.Health.GetPeer(job.request.SourcePeerIds[0])
		response.IsSourceServing = response.IsSourceOverloaded && source.IsServing(time.Now())
	}
	return response
}
