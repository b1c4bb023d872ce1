package replicate

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// CopyFileWindow lets the destination sync many small files in one group commit.
	CopyFileWindow = 32
	// verificationFileWindow applies without a destination. A surplus copy stays until the read-back of another has ended.
	verificationFileWindow = 128
	// copyWindowBytes bounds what one request queues on its source's uplink.
	copyWindowBytes = 4 * wire.PartSize
	// maxExtraDestinations bounds a request's extra_destinations.
	maxExtraDestinations = 15
)

// copyJob is one CopyFiles request.
type copyJob struct {
	copier *Copier
	// shard is nil while recovery verifies a volume of a shard that a restore has left out.
	shard   *shardclient.Shard
	request *wire.CopyFilesRequest
	// destinations has the request's own first. It is empty for a verification.
	destinations []*destination
	// results has that of each destination, or the one of a verification.
	results []*copyResult
	// abort ends the job.
	abort            context.CancelFunc
	transferredBytes atomic.Int64
	// readingPartCount counts the parts that a destination has room for, and that have not been read.
	readingPartCount atomic.Int32
	// sourceFailures holds, by source index, the error of a source that is unreachable.
	sourceFailures []atomic.Pointer[error]
	deferral       deferral
	// limiter is nil without max_bytes_per_second.
	limiter *rate.Limiter
}

// CopyFiles serves wire.CopyFiles.
func (c *Copier) CopyFiles(ctx context.Context, request *wire.CopyFilesRequest) (*wire.CopyFilesResponse, error) {
	shards, err := c.config.Shards.ListShards(ctx)
	if err != nil {
		return nil, link.Errorf(link.CodeUnavailable, "%v", err)
	}
	if err := validateRequest(request, len(shards)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.config.Context, cancel)()
	job := &copyJob{copier: c, request: request, abort: cancel, sourceFailures: make([]atomic.Pointer[error], len(request.SourcePeerIds))}
	if shardIndex := wire.GetVolumeShard(request.VolumeId); int(shardIndex) < len(shards) {
		job.shard = shards[shardIndex]
	}
	if request.MaxBytesPerSecond > 0 {
		job.limiter = rate.NewLimiter(rate.Limit(request.MaxBytesPerSecond), wire.PartSize)
	}
	if request.DestinationPeerId == 0 {
		job.results = []*copyResult{{}}
	} else {
		job.addDestinations(ctx)
		c.copyDestinations.Store(job, request.DestinationPeerId)
		defer c.copyDestinations.Delete(job)
	}
	defer c.buffers.trackJob(job)()
	var monitor sync.WaitGroup
	if request.AbandonsSlowDestination && len(job.destinations) > 0 {
		monitor.Go(func() { job.abandonSlowDestination(ctx) })
	}
	if request.IsDeferrable {
		monitor.Go(func() { job.deferWhileSourceIsBusy(ctx) })
	}
	if len(job.destinations) > 1 {
		monitor.Go(func() { job.dropLaggingDestinations(ctx) })
	}
	job.processFiles(ctx)
	cancel()
	monitor.Wait()
	return job.makeResponse(), nil
}

func validateRequest(request *wire.CopyFilesRequest, shardCount int) error {
	if shardIndex := wire.GetVolumeShard(request.VolumeId); int(shardIndex) >= shardCount && request.DestinationPeerId != 0 {
		return link.Errorf(link.CodeInvalid, "volume_id %016x names shard %d; the cluster has %d", request.VolumeId, shardIndex, shardCount)
	}
	if len(request.SourcePeerIds) == 0 {
		return link.Errorf(link.CodeInvalid, "source_peer_ids is empty")
	}
	if count := len(request.ExtraDestinations); count > maxExtraDestinations || count > 0 && request.DestinationPeerId == 0 {
		return link.Errorf(link.CodeInvalid, "extra_destinations has %d entries; expected at most %d, and a destination_peer_id", count, maxExtraDestinations)
	}
	usedIDs := []uint64{0, request.DestinationPeerId}
	for _, extra := range request.ExtraDestinations {
		if slices.Contains(usedIDs, extra.PeerId) {
			return link.Errorf(link.CodeInvalid, "extra_destinations has peer_id %016x, which is zero or another destination's", extra.PeerId)
		}
		usedIDs = append(usedIDs, extra.PeerId)
	}
	return nil
}

// processFiles copies or verifies the request's files, and records the outcomes in results.
func (j *copyJob) processFiles(ctx context.Context) {
	var files errgroup.Group
	if files.SetLimit(CopyFileWindow); len(j.destinations) == 0 {
		files.SetLimit(verificationFileWindow)
	}
	window := semaphore.NewWeighted(copyWindowBytes)
	for _, file := range j.request.Files {
		weight := min(max(file.GetSealedSize(), 1), peerwrite.PartWindow*wire.PartSize)
		if err := window.Acquire(ctx, weight); err != nil {
			j.recordFailure(file, err)
			break
		}
		files.Go(func() error {
			defer window.Release(weight)
			j.processFile(ctx, file)
			return nil
		})
	}
	_ = files.Wait() // Failures are in results.
}

func (j *copyJob) processFile(ctx context.Context, entry *wire.FileEntry) {
	id, err := crypt.ParseFileID(entry.GetFileId())
	var size int64
	if err == nil {
		size, err = crypt.ComputePlainSize(entry.GetSealedSize())
	}
	if err != nil {
		j.recordFailure(entry, err)
		return
	}
	markBegun, markEnded := j.deferral.trackFile()
	defer markEnded()
	file := &sourceFile{entry, j.copier.config.Key.NewFileCipher(id, size), health.NewFileProgress(entry.SealedSize, j.getUrgency()), markBegun}
	if len(j.destinations) > 0 {
		j.copyFile(ctx, file)
	} else {
		j.verifyFile(ctx, file)
	}
}

// recordFailure notes an error that concerns every destination.
func (j *copyJob) recordFailure(file *wire.FileEntry, err error) {
	for _, result := range j.results {
		result.recordFile(file, err)
	}
}

// makeResponse is called once every file has ended.
func (j *copyJob) makeResponse() *wire.CopyFilesResponse {
	var responses []*wire.CopyFilesResponse
	for index, result := range j.results {
		response := result.makeResponse(j)
		if len(j.destinations) > 0 {
			j.destinations[index].describeOutcome(response, j.request.Files)
		}
		responses = append(responses, response)
	}
	responses[0].ExtraResults = responses[1:]
	return responses[0]
}

// getUrgency returns the class in which the job's parts wait. Files at risk that have one source are last copies, whatever is_last_copy says.
func (j *copyJob) getUrgency() health.CopyUrgency {
	switch request := j.request; {
	case !request.IsUrgent || request.DestinationPeerId == 0:
		return health.CopyRoutine
	case request.IsLastCopy || len(request.SourcePeerIds) == 1:
		return health.CopyLast
	}
	return health.CopyAtRisk
}
