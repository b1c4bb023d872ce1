package replicate

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// CopyFileWindow lets the destination sync many small files in one group commit.
	CopyFileWindow = 32
	// verificationFileWindow applies without a destination. A surplus copy stays until the read-back of another has ended.
	verificationFileWindow = 128
	// copyWindowBytes bounds what one request queues on its source's uplink.
	copyWindowBytes = 4 * wire.PartSize
	// maxCopyAppendCount is the most appends that one request has in progress.
	maxCopyAppendCount = CopyFileWindow * peerwrite.PartWindow
)

var errSourceOverloaded = errors.New("the source is overloaded")

// copyJob is one CopyFiles request.
type copyJob struct {
	copier *Copier
	// shard is nil while recovery verifies a volume of a shard that a restore has left out.
	shard   *shardclient.Shard
	request *wire.CopyFilesRequest
	// abort ends the job when the destination fails.
	abort             context.CancelFunc
	transferredBytes  atomic.Int64
	resumableBytes    atomic.Int64
	isDestinationFull atomic.Bool
	// readingPartCount counts the parts that the destination has room for, and that have not been read.
	readingPartCount atomic.Int32
	// sourceFailures holds, by source index, the error of a source that is unreachable.
	sourceFailures []atomic.Pointer[error]
	// appends has one unit acquired for each append in progress.
	appends  *semaphore.Weighted
	deferral deferral
	// limiter is nil without max_bytes_per_second.
	limiter *rate.Limiter

	mutex       sync.Mutex
	generations []uint64
	damaged     []uint64
	digests     map[uint64][]byte
	failure     error
	// hasOtherFailure reports that a file failed with an error other than errSourceOverloaded.
	hasOtherFailure bool
	// sent has the generations of which every part may have reached the destination.
	sent []uint64
}

// CopyFiles serves wire.CopyFiles.
func (c *Copier) CopyFiles(ctx context.Context, request *wire.CopyFilesRequest) (*wire.CopyFilesResponse, error) {
	shards, err := c.config.Shards.ListShards(ctx)
	if err != nil {
		return nil, link.Errorf(link.CodeUnavailable, "%v", err)
	}
	shardIndex := wire.GetVolumeShard(request.VolumeId)
	var volumeShard *shardclient.Shard
	if int(shardIndex) < len(shards) {
		volumeShard = shards[shardIndex]
	} else if request.DestinationPeerId != 0 {
		return nil, link.Errorf(link.CodeInvalid, "volume_id %016x names shard %d; the cluster has %d", request.VolumeId, shardIndex, len(shards))
	}
	if len(request.SourcePeerIds) == 0 {
		return nil, link.Errorf(link.CodeInvalid, "source_peer_ids is empty")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.config.Context, cancel)()
	job := &copyJob{
		copier: c, shard: volumeShard, request: request, abort: cancel, digests: map[uint64][]byte{},
		sourceFailures: make([]atomic.Pointer[error], len(request.SourcePeerIds)), appends: semaphore.NewWeighted(maxCopyAppendCount),
	}
	if request.MaxBytesPerSecond > 0 {
		job.limiter = rate.NewLimiter(rate.Limit(request.MaxBytesPerSecond), wire.PartSize)
	}
	if request.DestinationPeerId != 0 {
		c.copyDestinations.Store(job, request.DestinationPeerId)
		defer c.copyDestinations.Delete(job)
	}
	var monitor sync.WaitGroup
	if request.AbandonsSlowDestination {
		monitor.Go(func() { job.abandonSlowDestination(ctx) })
	}
	if request.IsDeferrable {
		monitor.Go(func() { job.deferWhileSourceIsBusy(ctx) })
	}

	var files errgroup.Group
	if files.SetLimit(CopyFileWindow); request.DestinationPeerId == 0 {
		files.SetLimit(verificationFileWindow)
	}
	window := semaphore.NewWeighted(copyWindowBytes)
	for _, file := range request.Files {
		weight := min(max(file.GetSealedSize(), 1), peerwrite.PartWindow*wire.PartSize)
		if err := window.Acquire(ctx, weight); err != nil {
			job.recordResult(file, err)
			break
		}
		files.Go(func() error {
			defer window.Release(weight)
			job.recordResult(file, job.copyFile(ctx, file))
			return nil
		})
	}
	_ = files.Wait() // Failures are in job.failure.
	cancel()
	monitor.Wait()

	answer := &wire.CopyFilesResponse{Generations: []byte(seqset.Of(job.generations...)), TransferredBytes: job.transferredBytes.Load(), Sha256: job.digests}
	answer.DamagedGenerations = []byte(seqset.Of(job.damaged...))
	answer.IsDestinationFull, answer.ResumableBytes = job.isDestinationFull.Load(), job.resumableBytes.Load()
	answer.UnsentGenerations, answer.IsDeferred = []byte(job.listUnsentFiles()), errors.Is(job.failure, errDeferred)
	if job.failure != nil {
		answer.Failure = strings.ToValidUTF8(job.failure.Error(), "?")
		answer.IsSourceOverloaded = !job.hasOtherFailure
		answer.IsSourceServing = answer.IsSourceOverloaded && c.config.Health.GetPeer(request.SourcePeerIds[0]).IsServing(time.Now())
	}
	return answer, nil
}

// listUnsentFiles is called once every copyFile has returned.
func (j *copyJob) listUnsentFiles() seqset.Set {
	if j.request.DestinationPeerId == 0 {
		return ""
	}
	return wire.ListGenerations(j.request.Files).Subtract(seqset.Of(j.sent...))
}

func (j *copyJob) recordSent(file *wire.FileEntry) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.sent = append(j.sent, file.Generation)
}

func (j *copyJob) recordResult(file *wire.FileEntry, err error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if err != nil && !errors.Is(err, errSourceOverloaded) {
		j.hasOtherFailure = true
	}
	if j.request.DestinationPeerId == 0 && fetch.IsDamaged(err) {
		j.damaged = append(j.damaged, file.GetGeneration())
	}
	if err == nil {
		j.generations = append(j.generations, file.Generation)
	} else if j.failure == nil {
		j.failure = fmt.Errorf("generation %d: %w", file.GetGeneration(), err)
	}
}

func (j *copyJob) copyFile(ctx context.Context, file *wire.FileEntry) error {
	c, request := j.copier, j.request
	id, idErr := crypt.ParseFileID(file.GetFileId())
	size, sizeErr := crypt.ComputePlainSize(file.GetSealedSize())
	if err := errors.Join(idErr, sizeErr); err != nil {
		return err
	}
	var destination *health.Peer
	var writer *peerwrite.Writer
	if request.DestinationPeerId != 0 {
		destination = c.config.Health.GetPeer(request.DestinationPeerId)
		writer = peerwrite.NewWriter(destination, request.VolumeId, request.Placement, file)
		writer.IsReserved = j.getUrgency() == health.CopyLast
		writer.IsStaged, writer.IsBackground, writer.KeptFreeShare, writer.BootID = request.Staged, true, request.KeptFreeShare, request.DestinationBootId
	}
	cipher := c.config.Key.NewFileCipher(id, size)
	if request.SamplesChunk && writer == nil {
		index := rand.Int64N(crypt.CountChunks(size))
		_, err := j.readChunks(ctx, cipher, file, crypt.ChunkRange{First: index, End: index + 1})
		return err
	}
	refresher := &writeRefresher{writer: writer}
	progress := health.NewFileProgress(file.SealedSize, j.getUrgency())
	if writer != nil && peerwrite.CountParts(size) > 1 {
		refreshContext, cancel := context.WithCancel(ctx)
		var refreshes sync.WaitGroup
		refreshes.Go(func() { refresher.run(refreshContext) })
		defer refreshes.Wait()
		defer cancel()
	}
	markBegun, markEnded := j.deferral.trackFile()
	defer markEnded()
	var digest hash.Hash
	var sentPartCount atomic.Int64
	transferPart := func(ctx context.Context, index int64) error {
		chunks := peerwrite.GetPartChunks(index, size)
		length := chunks.GetSealedLength(size)
		if j.limiter != nil {
			if err := j.limiter.WaitN(ctx, int(length)); err != nil {
				return err
			}
		}
		// The peers' limits come first, so that the parts which wait for a slow one hold few of the shared buffers.
		source := c.config.Health.GetPeer(j.getFirstSource())
		var reservation *health.CopyReservation
		if writer != nil {
			var err error
			if reservation, err = destination.ReserveCopyBacklog(ctx, source, length, progress); err != nil {
				return err
			}
			defer reservation.Release()
			if destination.DestinationPace.IsSlow() {
				release, err := c.slowDestinationBuffers.Acquire(ctx, length, progress)
				if err != nil {
					return err
				}
				defer release()
			}
		}
		j.readingPartCount.Add(1)
		finishRead := sync.OnceFunc(func() { j.readingPartCount.Add(-1) })
		defer finishRead()
		releaseWindow, err := source.AcquireCopyWindow(ctx, length, progress)
		if err != nil {
			return err
		}
		markBegun()
		if source.SourcePace.IsSlow() {
			release, err := c.slowSourceBuffers.Acquire(ctx, length, progress)
			if err != nil {
				releaseWindow()
				return err
			}
			defer release()
		}
		if err := c.Buffers.Acquire(ctx, length); err != nil {
			releaseWindow()
			return err
		}
		defer c.Buffers.Release(length)
		sealed, err := j.readChunks(ctx, cipher, file, chunks)
		progress.AddProgress(length)
		releaseWindow()
		finishRead()
		reservation.Confirm()
		if err == nil && digest != nil {
			var plain []byte
			plain, err = cipher.Open(nil, sealed, chunks.First)
			digest.Write(plain)
		}
		if err != nil || writer == nil {
			return err
		}
		if err := j.appends.Acquire(ctx, 1); err != nil {
			return err
		}
		part, finishTransfer, start := peerwrite.NewPart(sealed), destination.DestinationPace.BeginTransfer(), time.Now()
		if err = writer.AppendPart(ctx, index, part); err == nil {
			refresher.recordAppend(index, part)
			finishTransfer(length)
			c.recordAppend(destination.ID, length, start)
		} else {
			finishTransfer(0)
		}
		j.appends.Release(1)
		isUnsent := presence.IsUnsent(err)
		if !isUnsent && sentPartCount.Add(1) == peerwrite.CountParts(size) {
			j.recordSent(file)
		}
		if code := link.GetCode(err); ctx.Err() == nil && (code == link.CodeUnavailable || code == link.CodeFull) {
			// The other files would use the source's uplink for nothing.
			j.isDestinationFull.CompareAndSwap(false, code == link.CodeFull)
			j.recordResult(file, err)
			// A cancelled append counts as sent, so those in progress first get their own results.
			if isUnsent && j.appends.Acquire(ctx, maxCopyAppendCount) == nil {
				defer j.appends.Release(maxCopyAppendCount)
			}
			j.abort()
		}
		return err
	}
	if request.ComputesSha256 && writer == nil {
		// A hash needs the parts in order.
		digest = sha256.New()
		for index := int64(0); index*wire.PartSize < file.SealedSize; index++ {
			if err := transferPart(ctx, index); err != nil {
				return err
			}
		}
		j.mutex.Lock()
		defer j.mutex.Unlock()
		j.digests[file.Generation] = digest.Sum(nil)
		return nil
	}
	if writer != nil && file.IsResumable() {
		return j.resumeFile(ctx, size, writer, progress, &sentPartCount, transferPart)
	}
	if err := peerwrite.TransferParts(ctx, size, nil, transferPart); err != nil || writer == nil {
		return err
	}
	return writer.CheckSynced()
}

// resumeFile transfers the parts of a large file that the destination lacks, and adds the others to sentPartCount.
func (j *copyJob) resumeFile(ctx context.Context, size int64, writer *peerwrite.Writer, progress *health.FileProgress, sentPartCount *atomic.Int64,
	transferPart func(context.Context, int64) error,
) error {
	receivedParts, isResumable, err := writer.Resume(ctx)
	if err != nil {
		return err
	}
	sentPartCount.Add(receivedParts.Count())
	progress.AddProgress(receivedParts.Count() * wire.PartSize)
	if !j.request.DelaysActivation {
		transferPart = j.addSourceRetries(transferPart)
	}
	var storedPartCount atomic.Int64
	err = peerwrite.TransferParts(ctx, size, nil, func(ctx context.Context, index int64) error {
		if receivedParts.Contains(uint64(index)) {
			return nil
		}
		err := transferPart(ctx, index)
		if err == nil {
			storedPartCount.Add(1)
		}
		return err
	})
	if err == nil {
		return writer.CheckSynced()
	}
	if isResumable {
		j.resumableBytes.Add((receivedParts.Count() + storedPartCount.Load()) * wire.PartSize)
	}
	return err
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

// getFirstSource returns the first source that is not known to be unreachable, or else the last.
func (j *copyJob) getFirstSource() uint64 {
	index := 0
	for index < len(j.sourceFailures)-1 && j.sourceFailures[index].Load() != nil {
		index++
	}
	return j.request.SourcePeerIds[index]
}

// readChunks returns verified ciphertext from the first source that has it intact. If every source is damaged, it
// combines single chunks.
func (j *copyJob) readChunks(ctx context.Context, cipher *crypt.FileCipher, file *wire.FileEntry, chunks crypt.ChunkRange) ([]byte, error) {
	var failure error
	var unreachableIndexes []int
	corruptCount := 0
	for sourceIndex, peerID := range j.request.SourcePeerIds {
		if known := j.sourceFailures[sourceIndex].Load(); known != nil {
			failure, unreachableIndexes = cmp.Or(failure, *known), append(unreachableIndexes, sourceIndex)
			continue
		}
		sealed, err := j.readFromSource(ctx, cipher, file, peerID, chunks)
		if err == nil || ctx.Err() != nil {
			return sealed, err
		}
		failure = cmp.Or(failure, err)
		if fetch.IsDamaged(err) {
			if j.shard != nil {
				j.shard.ReportDamage(j.request.VolumeId, file.Generation, peerID, err)
			}
		}
		switch link.GetCode(err) {
		case link.CodeUnavailable:
			j.sourceFailures[sourceIndex].Store(&err)
			unreachableIndexes = append(unreachableIndexes, sourceIndex)
		case link.CodeCorrupt:
			corruptCount++
		default:
		}
	}
	if corruptCount < 2 || chunks.CountChunks() == 1 {
		return nil, &sourceReadError{failure, unreachableIndexes}
	}
	return readEachChunk(chunks, func(chunk crypt.ChunkRange) ([]byte, error) { return j.readChunks(ctx, cipher, file, chunk) })
}

// readEachChunk returns the concatenated results of read for the single chunks of a range.
func readEachChunk(chunks crypt.ChunkRange, read func(crypt.ChunkRange) ([]byte, error)) (combined []byte, err error) {
	for index := chunks.First; index < chunks.End; index++ {
		sealed, err := read(crypt.ChunkRange{First: index, End: index + 1})
		if err != nil {
			return nil, err
		}
		combined = append(combined, sealed...)
	}
	return combined, nil
}

// readFromSource reads from a slow source one chunk at a time, so that only a lack of progress times out.
func (j *copyJob) readFromSource(ctx context.Context, cipher *crypt.FileCipher, file *wire.FileEntry, peerID uint64, chunks crypt.ChunkRange) (sealed []byte, err error) {
	c, peer := j.copier, j.copier.config.Health.GetPeer(peerID)
	if chunks.CountChunks() > 1 && peer.IsSlowSource() {
		return readEachChunk(chunks, func(chunk crypt.ChunkRange) ([]byte, error) {
			return j.readFromSource(ctx, cipher, file, peerID, chunk)
		})
	}
	finishTransfer := peer.SourcePace.BeginTransfer()
	defer func(start time.Time) {
		peer.RecordCopyRead(time.Since(start))
		finishTransfer(int64(len(sealed)))
	}(time.Now())
	request := &wire.ReadRequest{
		VolumeId: j.request.VolumeId, FileId: file.FileId, Offset: chunks.GetSealedOffset(), Length: chunks.GetSealedLength(cipher.GetFileSize()),
		IsVerification: j.request.DestinationPeerId == 0,
	}
	err = peer.GuardCall(ctx, peerwrite.BackgroundPartTimeout, func(ctx context.Context, caller link.Caller) (err error) {
		if j.getUrgency() == health.CopyLast {
			sealed, err = peer.ReadLastCopy(ctx, caller, request)
		} else {
			_, sealed, err = wire.Read.CallWithPayload(ctx, link.WithBackground(caller), request, nil)
		}
		if err != nil {
			return err
		}
		j.transferredBytes.Add(int64(len(sealed)))
		c.config.CopiedBytes.Add(float64(len(sealed)))
		if int64(len(sealed)) != request.Length {
			return fetch.ErrCorruptCopy
		}
		buffer := bufferpool.Get(wire.PartSize)
		defer bufferpool.Put(buffer)
		if _, err := cipher.Open(buffer[:0], sealed, chunks.First); err != nil {
			return fetch.ErrCorruptCopy
		}
		return nil
	})
	if link.GetCode(err) == link.CodeOverloaded {
		err = fmt.Errorf("%w: %w", errSourceOverloaded, err)
	}
	return sealed, err
}
