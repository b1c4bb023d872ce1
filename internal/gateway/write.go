package gateway

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A part is the unit of appends and proofs: 1 MiB of a file, aligned.
	partChunks = wire.PartSize / crypt.SealedChunkSize
	partBytes  = partChunks * crypt.ChunkSize
	// partWindow is the number of parts of one file that are in flight to or from one peer.
	partWindow = 3
	// partTimeout bounds the transfer of one part to or from a peer that still answers probes. The appends in a peer's
	// window share its downlink, so they end together, within appendTimeout.
	partTimeout   = 30 * time.Second
	appendTimeout = partTimeout * health.WriteWindowParts
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func getPartChunks(index, fileSize int64) crypt.ChunkRange {
	return crypt.CoverBytes(index*partBytes, 1).ExtendTo(partChunks, fileSize)
}

func countParts(fileSize int64) int64 {
	return (crypt.CountChunks(fileSize) + partChunks - 1) / partChunks
}

// sealedPart is the payload of one append.
type sealedPart struct {
	data   []byte
	crc32c uint32
}

func newSealedPart(data []byte) sealedPart {
	return sealedPart{data: data, crc32c: crc32.Checksum(data, castagnoliTable)}
}

// sealer encrypts an upload's parts. Those of an upload in memory are sealed once for all targets; those of a spooled
// one are sealed for each target, so that targets progress independently in bounded memory.
type sealer struct {
	upload *Upload
	cipher *crypt.FileCipher
	parts  []func() sealedPart
}

func newSealer(upload *Upload, id crypt.FileID) *sealer {
	s := &sealer{upload: upload, cipher: upload.gateway.key.NewFileCipher(id, upload.Size)}
	if upload.spooled == nil {
		for index := range countParts(upload.Size) {
			s.parts = append(s.parts, sync.OnceValue(func() sealedPart {
				part := s.sealPart(upload.data[index*partBytes:min((index+1)*partBytes, upload.Size)], index)
				upload.adoptBuffer(part.data)
				return part
			}))
		}
	}
	return s
}

// sealPart returns a part whose data is from bufferpool.
func (s *sealer) sealPart(plain []byte, index int64) sealedPart {
	buffer := bufferpool.Get(int(crypt.ComputeSealedSize(int64(len(plain)))))
	return newSealedPart(s.cipher.Seal(buffer[:0], plain, index*partChunks))
}

// usePart passes a part to use, which must not retain it.
func (s *sealer) usePart(ctx context.Context, index int64, use func(sealedPart) error) error {
	if s.upload.spooled == nil {
		return use(s.parts[index]())
	}
	buffers := s.upload.gateway.writeBuffers
	if err := buffers.Acquire(ctx, wire.PartSize); err != nil {
		return err
	}
	defer buffers.Release(wire.PartSize)
	chunks := getPartChunks(index, s.upload.Size)
	plain := bufferpool.Get(int(chunks.GetPlainLength(s.upload.Size)))
	if err := s.upload.spooled.readBlocks(plain, chunks.GetPlainOffset()); err != nil {
		return err
	}
	part := s.sealPart(plain, index)
	bufferpool.Put(plain)
	defer bufferpool.Put(part.data)
	return use(part)
}

// transferParts calls transfer for each part of a file, partWindow at a time, until one fails. While isYielding,
// which may be nil, is set, it transfers one part at a time.
func transferParts(ctx context.Context, fileSize int64, isYielding *atomic.Bool, transfer func(ctx context.Context, index int64) error) error {
	partCount := countParts(fileSize)
	if partCount == 1 {
		return transfer(ctx, 0)
	}
	group, ctx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for worker := range min(partWindow, partCount) {
		group.Go(func() error {
			for ctx.Err() == nil {
				if worker > 0 && isYielding != nil && isYielding.Load() && nextIndex.Load() < partCount {
					syncutil.Sleep(ctx, targetCheckInterval)
				} else if index := nextIndex.Add(1) - 1; index >= partCount {
					return nil
				} else if err := transfer(ctx, index); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// copyWriter appends one file's parts to one peer.
type copyWriter struct {
	peer                   *health.Peer
	volumeID, writerID     uint64
	placement              uint32
	file                   *wire.FileEntry
	isStaged, isBackground bool
	isSynced               atomic.Bool
	progress               health.FileWrite
}

func newCopyWriter(peer *health.Peer, volumeID uint64, placement uint32, file *wire.FileEntry) *copyWriter {
	return &copyWriter{peer: peer, volumeID: volumeID, writerID: rand.Uint64(), placement: placement, file: file}
}

func (w *copyWriter) appendPart(ctx context.Context, index int64, part sealedPart) error {
	return w.peer.RunWrite(ctx, int64(len(part.data)), &w.progress, func() error { return w.sendPart(ctx, index, part) })
}

// sendPart belongs inside RunWrite.
func (w *copyWriter) sendPart(ctx context.Context, index int64, part sealedPart) error {
	request := &wire.AppendRequest{
		VolumeId: w.volumeID, Placement: w.placement, File: w.file, WriterId: w.writerID,
		Offset: index * wire.PartSize, PayloadCrc32C: part.crc32c, Staged: w.isStaged,
	}
	timeout := appendTimeout
	if w.isBackground {
		timeout = backgroundPartTimeout
	}
	return w.peer.GuardCall(ctx, timeout, func(ctx context.Context, caller link.Caller) error {
		if w.isBackground {
			caller = link.WithBackground(caller)
		}
		answer, _, err := wire.Append.CallWithPayload(ctx, caller, request, part.data)
		if err == nil && answer.Complete {
			w.isSynced.Store(true)
		}
		return err
	})
}

// checkSynced is called after every part was appended.
func (w *copyWriter) checkSynced() error {
	if !w.isSynced.Load() {
		return fmt.Errorf("peer %016x accepted every part but did not confirm the file", w.peer.ID)
	}
	return nil
}

// writeCopy sends the upload to a target and returns once the target has synced it.
func (s *uploadSession) writeCopy(ctx context.Context, target *uploadTarget) error {
	writer := newCopyWriter(target.peer, s.volumeID, target.placement, s.file)
	target.expectProgress(writeStallTimeout)
	err := transferParts(ctx, s.size, &target.isYielding, func(ctx context.Context, index int64) error {
		// The peer's window comes first, so that the parts which wait for a slow peer hold none of the shared buffers.
		length := getPartChunks(index, s.size).GetSealedLength(s.size)
		if err := target.peer.RunWrite(ctx, length, &writer.progress, func() error {
			return s.sealer.usePart(ctx, index, func(part sealedPart) error { return writer.sendPart(ctx, index, part) })
		}); err != nil {
			return err
		}
		target.expectProgress(writeStallTimeout)
		target.writtenPartCount.Add(1)
		s.gateway.metrics.writtenBytes.Add(float64(length))
		return nil
	})
	if err != nil {
		return err
	}
	return writer.checkSynced()
}

// establishCopy returns nil once the target has a synced, correct copy.
func (s *uploadSession) establishCopy(ctx context.Context, target *uploadTarget) error {
	switch {
	case s.sealer == nil:
		return s.compareCopy(ctx, target)
	case !target.hasCopy && !s.isKnown:
		if err := s.writeCopy(ctx, target); err != nil {
			return err
		}
		return s.verifyNewCopy(ctx, target)
	case !target.hasCopy:
		return s.rewriteCopy(ctx, target)
	}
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
	if err := s.writeCopy(ctx, target); err != nil {
		return err
	}
	return s.verifyCopy(ctx, target)
}
