package replicate

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// verifyFile reads a file for a job without a destination, and records the outcome.
func (j *copyJob) verifyFile(ctx context.Context, file *sourceFile) {
	var err error
	switch size := file.cipher.GetFileSize(); {
	case j.request.SamplesChunk:
		index := rand.Int64N(crypt.CountChunks(size))
		_, err = j.readChunks(ctx, file.cipher, file.entry, crypt.ChunkRange{First: index, End: index + 1})
	case j.request.ComputesSha256:
		err = j.hashFile(ctx, file)
	default:
		err = peerwrite.TransferParts(ctx, size, nil, func(ctx context.Context, index int64) error {
			return j.verifyPart(ctx, file, index, func([]byte) error { return nil })
		})
	}
	result := j.results[0]
	if result.recordFile(file.entry, err); fetch.IsDamaged(err) {
		result.edit(func() { result.damaged = append(result.damaged, file.entry.Generation) })
	}
}

// verifyPart passes a part's verified ciphertext to visit, which must not retain it.
func (j *copyJob) verifyPart(ctx context.Context, file *sourceFile, index int64, visit func(sealed []byte) error) error {
	if err := j.waitForRateLimit(ctx, file.getPartLength(index)); err != nil {
		return err
	}
	sealed, release, err := j.readPart(ctx, file, index, nil)
	if err != nil {
		return err
	}
	defer release()
	defer bufferpool.Put(sealed)
	return visit(sealed)
}

// hashFile reads the parts in order, and records the SHA-256 of the content.
func (j *copyJob) hashFile(ctx context.Context, file *sourceFile) error {
	digest := sha256.New()
	for index := range file.countParts() {
		if err := j.verifyPart(ctx, file, index, func(sealed []byte) error {
			plain, err := file.cipher.Open(nil, sealed, index*peerwrite.PartChunks)
			digest.Write(plain)
			return err
		}); err != nil {
			return err
		}
	}
	result := j.results[0]
	result.edit(func() {
		if result.digests == nil {
			result.digests = map[uint64][]byte{}
		}
		result.digests[file.entry.Generation] = digest.Sum(nil)
	})
	return nil
}
