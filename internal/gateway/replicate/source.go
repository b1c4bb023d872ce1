package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var errSourceOverloaded = errors.New("the source is overloaded")

// sourceFile is one file of a job, as its sources have it.
type sourceFile struct {
	entry    *wire.FileEntry
	cipher   *crypt.FileCipher
	progress *health.FileProgress
	// markBegun notes that a part has been admitted at its source.
	markBegun func()
}

func (f *sourceFile) countParts() int64 { return peerwrite.CountParts(f.cipher.GetFileSize()) }

func (f *sourceFile) getPartLength(index int64) int64 {
	return peerwrite.GetPartChunks(index, f.cipher.GetFileSize()).GetSealedLength(f.cipher.GetFileSize())
}

// waitForRateLimit precedes every other wait of a part.
func (j *copyJob) waitForRateLimit(ctx context.Context, length int64) error {
	if j.limiter == nil {
		return nil
	}
	return j.limiter.WaitN(ctx, int(length))
}

// readPart reads a part into a buffer of the gateway's budget. destination is nil for a verification. Without an error, the
// caller must call release.
func (j *copyJob) readPart(ctx context.Context, file *sourceFile, index int64, destination *health.Peer) (sealed []byte, release func(), err error) {
	grant := &partGrant{job: j, file: file, length: file.getPartLength(index), destination: destination}
	if err = grant.acquire(ctx); err == nil {
		sealed, err = j.readChunks(ctx, file.cipher, file.entry, peerwrite.GetPartChunks(index, file.cipher.GetFileSize()))
		file.progress.AddProgress(grant.length)
	}
	if grant.finishRead(); err != nil {
		grant.release()
		return nil, nil, err
	}
	return sealed, grant.release, nil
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
