package upload

import (
	"context"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// sealer encrypts an upload's parts. Those of an upload in memory are sealed once for all targets; those of a spooled
// one are sealed for each target, so that targets progress independently in bounded memory.
type sealer struct {
	upload *Upload
	cipher *crypt.FileCipher
	parts  []func() peerwrite.Part
}

func newSealer(upload *Upload, id crypt.FileID) *sealer {
	s := &sealer{upload: upload, cipher: upload.uploader.config.Key.NewFileCipher(id, upload.Size)}
	if upload.spooled == nil {
		for index := range peerwrite.CountParts(upload.Size) {
			s.parts = append(s.parts, sync.OnceValue(func() peerwrite.Part {
				part := s.sealPart(upload.data[index*peerwrite.PartBytes:min((index+1)*peerwrite.PartBytes, upload.Size)], index)
				upload.adoptBuffer(part.Data)
				return part
			}))
		}
	}
	return s
}

// sealPart returns a part whose data is from bufferpool.
func (s *sealer) sealPart(plain []byte, index int64) peerwrite.Part {
	buffer := bufferpool.Get(int(crypt.ComputeSealedSize(int64(len(plain)))))
	return peerwrite.NewPart(s.cipher.Seal(buffer[:0], plain, index*peerwrite.PartChunks))
}

// usePart passes a part to use, which must not retain it.
func (s *sealer) usePart(ctx context.Context, index int64, use func(peerwrite.Part) error) error {
	if s.upload.spooled == nil {
		return use(s.parts[index]())
	}
	buffers := s.upload.uploader.WriteBuffers
	if err := buffers.Acquire(ctx, wire.PartSize); err != nil {
		return err
	}
	defer buffers.Release(wire.PartSize)
	chunks := peerwrite.GetPartChunks(index, s.upload.Size)
	plain := bufferpool.Get(int(chunks.GetPlainLength(s.upload.Size)))
	if err := s.upload.spooled.readBlocks(plain, chunks.GetPlainOffset()); err != nil {
		return err
	}
	part := s.sealPart(plain, index)
	bufferpool.Put(plain)
	defer bufferpool.Put(part.Data)
	return use(part)
}

// writeCopy sends the upload to a target and returns once the target has synced it. challenge and its digest may be nil.
func (s *uploadSession) writeCopy(ctx context.Context, target *uploadTarget, challenge *wire.Challenge) (digest []byte, err error) {
	writer := peerwrite.NewWriter(target.peer, s.volumeID, target.placement, s.file)
	writer.Challenge, writer.IsPending = challenge, !s.isKnown
	target.expectProgress(writeStallTimeout)
	err = peerwrite.TransferParts(ctx, s.size, &target.isYielding, func(ctx context.Context, index int64) error {
		// The peer's window comes first, so that the parts which wait for a slow peer hold none of the shared buffers.
		length := peerwrite.GetPartChunks(index, s.size).GetSealedLength(s.size)
		if err := writer.AppendLazily(ctx, index, length, func(send func(peerwrite.Part) error) error {
			return s.sealer.usePart(ctx, index, send)
		}); err != nil {
			return err
		}
		target.expectProgress(writeStallTimeout)
		target.writtenPartCount.Add(1)
		s.uploader.config.Metrics.WrittenBytes.Add(float64(length))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return writer.GetDigest(), writer.CheckSynced()
}

// establishCopy returns nil once the target has a synced, correct copy.
func (s *uploadSession) establishCopy(ctx context.Context, target *uploadTarget) error {
	switch {
	case s.sealer == nil:
		return s.compareCopy(ctx, target)
	case !target.hasCopy && !s.isKnown:
		// The earlier attempt's writes may have finished at another gateway.
		if s.isRetry && s.verifyCopy(ctx, target) == nil {
			return nil
		}
		challenge := s.drawChallenge()
		digest, err := s.writeCopy(ctx, target, challenge)
		if err != nil {
			return err
		}
		return s.verifyNewCopy(ctx, target, challenge, digest)
	case !target.hasCopy:
		return s.rewriteCopy(ctx, target)
	}
	return s.verifyOrRewriteCopy(ctx, target)
}

// verifyOrRewriteCopy is establishCopy for a copy that this request has not written.
func (s *uploadSession) verifyOrRewriteCopy(ctx context.Context, target *uploadTarget) error {
	damage := s.verifyCopy(ctx, target)
	err := damage
	if fetch.IsDamaged(damage) && !target.verifyOnly.Load() {
		err = s.rewriteCopy(ctx, target)
	}
	if err != nil {
		s.reportIfDamaged(target.peer, damage)
	}
	return err
}

// rewriteCopy writes known content. A peer with a damaged copy, even one that the catalog no longer lists, may confirm
// the append without replacing it, so a proof follows.
func (s *uploadSession) rewriteCopy(ctx context.Context, target *uploadTarget) error {
	if _, err := s.writeCopy(ctx, target, nil); err != nil {
		return err
	}
	return s.verifyCopy(ctx, target)
}
