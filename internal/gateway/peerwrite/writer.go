// Package peerwrite divides a file into parts, and appends them to a peer. Uploads and repair share it.
package peerwrite

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// PartChunks is the number of chunks in a part, the unit of appends and proofs.
	PartChunks = wire.PartSize / crypt.SealedChunkSize
	// PartBytes is the plaintext size of a whole part: 1 MiB, aligned.
	PartBytes = PartChunks * crypt.ChunkSize
	// PartWindow is the number of parts of one file that are in flight to or from one peer.
	PartWindow = 3
	// PartTimeout bounds the transfer of one part to or from a peer that still answers probes.
	PartTimeout = 30 * time.Second
	// AppendTimeout is longer because the appends in a peer's window share its downlink, so they end together.
	AppendTimeout = PartTimeout * health.WriteWindowParts
	// BackgroundPartTimeout is long because background traffic waits for all foreground traffic.
	BackgroundPartTimeout = 5 * time.Minute
	yieldInterval         = 100 * time.Millisecond
)

// CastagnoliTable is the table of an append's checksum.
var CastagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// GetPartChunks returns the chunks of the part with an index.
func GetPartChunks(index, fileSize int64) crypt.ChunkRange {
	return crypt.CoverBytes(index*PartBytes, 1).ExtendTo(PartChunks, fileSize)
}

// CountParts returns the number of a file's parts.
func CountParts(fileSize int64) int64 {
	return (crypt.CountChunks(fileSize) + PartChunks - 1) / PartChunks
}

// Part is the payload of one append.
type Part struct {
	Data   []byte
	CRC32C uint32
}

// NewPart computes the checksum of data, which it retains.
func NewPart(data []byte) Part {
	return Part{Data: data, CRC32C: crc32.Checksum(data, CastagnoliTable)}
}

// TransferParts calls transfer for each part of a file, PartWindow at a time, until one fails. While isYielding,
// which may be nil, is set, it transfers one part at a time.
func TransferParts(ctx context.Context, fileSize int64, isYielding *atomic.Bool, transfer func(ctx context.Context, index int64) error) error {
	partCount := CountParts(fileSize)
	if partCount == 1 {
		return transfer(ctx, 0)
	}
	group, ctx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for worker := range min(PartWindow, partCount) {
		group.Go(func() error {
			for ctx.Err() == nil {
				if worker > 0 && isYielding != nil && isYielding.Load() && nextIndex.Load() < partCount {
					syncutil.Sleep(ctx, yieldInterval)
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

// Writer appends one file's parts to one peer.
type Writer struct {
	peer                   *health.Peer
	volumeID, writerID     uint64
	placement              uint32
	file                   *wire.FileEntry
	IsStaged, IsBackground bool
	// IsReserved is as in link.Request.
	IsReserved bool
	// IsPending, KeptFreeShare and BootID are as in wire.AppendRequest.
	IsPending     bool
	KeptFreeShare float64
	BootID        uint64
	// Challenge, if set, goes with the parts that can complete the file, so that its proof takes no further round trip.
	Challenge *wire.Challenge
	// confirmation is the response that completed the file.
	confirmation atomic.Pointer[wire.AppendResponse]
	progress     health.FileWrite
}

// NewWriter returns a writer with a random ID, under which the peer collects the parts.
func NewWriter(peer *health.Peer, volumeID uint64, placement uint32, file *wire.FileEntry) *Writer {
	return &Writer{peer: peer, volumeID: volumeID, writerID: rand.Uint64(), placement: placement, file: file}
}

// Resume precedes the first append. It returns the indexes of the parts that the peer has from an interrupted transfer,
// and whether the peer will keep this writer's parts after an interruption.
func (w *Writer) Resume(ctx context.Context) (receivedParts seqset.Set, isResumable bool, err error) {
	request := &wire.ResumeWriteRequest{VolumeId: w.volumeID, Placement: w.placement, File: w.file, WriterId: w.writerID, Staged: w.IsStaged}
	err = w.peer.GuardCall(ctx, BackgroundPartTimeout, func(ctx context.Context, caller link.Caller) error {
		response, err := wire.ResumeWrite.Call(ctx, caller, request)
		if err == nil {
			receivedParts, err = seqset.Parse(response.ReceivedParts)
		}
		return err
	})
	if link.GetCode(err) == link.CodeInvalid { // The peer's release lacks the method.
		return "", false, nil
	}
	partCount := (w.file.SealedSize + wire.PartSize - 1) / wire.PartSize
	return receivedParts.Intersect(seqset.Range(0, uint64(partCount))), err == nil, err
}

// AppendPart waits for room in the peer's window, and sends a part.
func (w *Writer) AppendPart(ctx context.Context, index int64, part Part) error {
	return w.AppendLazily(ctx, index, int64(len(part.Data)), func(send func(Part) error) error { return send(part) })
}

// AppendLazily is AppendPart for a part of sealedBytes that usePart produces only once the peer's window has room.
func (w *Writer) AppendLazily(ctx context.Context, index, sealedBytes int64, usePart func(send func(Part) error) error) error {
	return w.peer.RunWrite(ctx, sealedBytes, &w.progress, func() error {
		return usePart(func(part Part) error { return w.sendPart(ctx, index, part) })
	})
}

// sendPart belongs inside RunWrite.
func (w *Writer) sendPart(ctx context.Context, index int64, part Part) error {
	request := &wire.AppendRequest{
		VolumeId: w.volumeID, Placement: w.placement, File: w.file, WriterId: w.writerID, BootId: w.BootID,
		Offset: index * wire.PartSize, PayloadCrc32C: part.CRC32C, Staged: w.IsStaged, KeptFreeShare: w.KeptFreeShare, IsPending: w.IsPending,
	}
	if request.Offset+PartWindow*wire.PartSize >= w.file.SealedSize {
		request.Challenge = w.Challenge
	}
	timeout := AppendTimeout
	if w.IsBackground {
		timeout = BackgroundPartTimeout
	}
	return w.peer.GuardCall(ctx, timeout, func(ctx context.Context, caller link.Caller) error {
		if w.IsBackground {
			caller = link.WithBackground(caller)
		}
		if w.IsReserved {
			caller = link.WithReservedShare(caller)
		}
		answer, _, err := wire.Append.CallWithPayload(ctx, caller, request, part.Data)
		if err == nil && answer.Complete {
			w.confirmation.Store(answer)
		}
		return err
	})
}

// CheckSynced is called after every part was appended.
func (w *Writer) CheckSynced() error {
	if w.confirmation.Load() == nil {
		return fmt.Errorf("peer %016x accepted every part but did not confirm the file", w.peer.ID)
	}
	return nil
}

// GetDigest returns the peer's answer to Challenge, or nil if it gave none.
func (w *Writer) GetDigest() []byte { return w.confirmation.Load().GetDigest() }
