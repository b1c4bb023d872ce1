package replicate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// errNoDestination ends the reads of a file that has failed at every destination. Each has its own error.
var errNoDestination = errors.New("no destination takes the file")

// fileCopy reads each part of one file once, and appends it to all destinations that lack it. A part that has its buffer
// waits for nothing but those appends, so parts cannot deadlock.
type fileCopy struct {
	job    *copyJob
	file   *sourceFile
	writes []*fileWrite
}

// fileWrite is the state of one file at one destination.
type fileWrite struct {
	*destination
	writer    *peerwrite.Writer
	refresher writeRefresher
	// receivedParts has the parts that the peer has from an interrupted transfer. With isResumable it keeps the new ones too.
	receivedParts                  seqset.Set
	isResumable                    bool
	sentPartCount, storedPartCount atomic.Int64
	// failure is the first error. The file's other parts are then not sent to this destination.
	failure atomic.Pointer[error]
}

func (w *fileWrite) recordFailure(err error) {
	if err != nil {
		w.failure.CompareAndSwap(nil, &err)
	}
}

func (w *fileWrite) hasFailed() bool {
	w.recordFailure(w.ctx.Err())
	return w.failure.Load() != nil
}

// copyFile records the file's outcome for each destination.
func (j *copyJob) copyFile(ctx context.Context, file *sourceFile) {
	f := &fileCopy{job: j, file: file}
	var refreshes sync.WaitGroup
	defer refreshes.Wait()
	for _, target := range j.destinations {
		writer := peerwrite.NewWriter(target.peer, j.request.VolumeId, target.placement, file.entry)
		writer.IsBackground, writer.IsReserved = true, j.getUrgency() == health.CopyLast
		writer.IsStaged, writer.KeptFreeShare, writer.BootID = target.isStaged, target.keptFreeShare, target.bootID
		write := &fileWrite{destination: target, writer: writer, refresher: writeRefresher{writer: writer}}
		if f.writes = append(f.writes, write); file.countParts() > 1 {
			refreshContext, cancel := context.WithCancel(target.ctx)
			defer cancel()
			refreshes.Go(func() { write.refresher.run(refreshContext) })
		}
	}
	copyPart := f.copyPart
	if file.entry.IsResumable() {
		if f.resumeWrites(ctx); !j.request.DelaysActivation {
			copyPart = j.addSourceRetries(copyPart)
		}
	}
	err := peerwrite.TransferParts(ctx, file.cipher.GetFileSize(), nil, func(ctx context.Context, index int64) error {
		if !slices.ContainsFunc(f.writes, func(write *fileWrite) bool { return !write.receivedParts.Contains(uint64(index)) }) {
			file.progress.AddProgress(file.getPartLength(index))
			return nil
		}
		return copyPart(ctx, index)
	})
	for _, write := range f.writes {
		f.finishWrite(write, err)
	}
}

// runForEach calls run concurrently for each of writes, and waits for all.
func runForEach(writes []*fileWrite, run func(*fileWrite)) {
	var calls sync.WaitGroup
	for index, write := range writes {
		if index < len(writes)-1 {
			calls.Go(func() { run(write) })
		} else {
			run(write)
		}
	}
	calls.Wait()
}

// resumeWrites asks the destinations for the parts that they have of a large file.
func (f *fileCopy) resumeWrites(ctx context.Context) {
	runForEach(f.writes, func(write *fileWrite) {
		write.recordFailure(write.waitFor(ctx, func(ctx context.Context) (err error) {
			write.receivedParts, write.isResumable, err = write.writer.Resume(ctx)
			return err
		}))
		write.sentPartCount.Add(write.receivedParts.Count())
	})
}

// finishWrite records the outcome of a write, after the file's parts have ended with transferErr.
func (f *fileCopy) finishWrite(write *fileWrite, transferErr error) {
	write.recordFailure(transferErr)
	failure := write.failure.Load()
	if failure == nil {
		write.result.recordFile(f.file.entry, write.writer.CheckSynced())
		return
	}
	if write.isResumable {
		write.resumableBytes.Add((write.receivedParts.Count() + write.storedPartCount.Load()) * wire.PartSize)
	}
	write.result.recordFile(f.file.entry, *failure)
}

// listLackingWrites returns the writes that have not failed, and lack a part.
func (f *fileCopy) listLackingWrites(index int64) (writes []*fileWrite) {
	for _, write := range f.writes {
		if !write.receivedParts.Contains(uint64(index)) && !write.hasFailed() {
			writes = append(writes, write)
		}
	}
	return writes
}

// copyPart fails only if the file can be completed at no destination.
func (f *fileCopy) copyPart(ctx context.Context, index int64) error {
	length := f.file.getPartLength(index)
	if err := f.job.waitForRateLimit(ctx, length); err != nil {
		return err
	}
	if admitting, reservation := f.reserveAnyDestination(ctx, index); admitting != nil {
		err := f.copyAdmittedPart(ctx, index, admitting, reservation)
		if reservation.Release(); err != nil {
			return err
		}
	} else if err := ctx.Err(); err != nil {
		return err
	}
	if !slices.ContainsFunc(f.writes, func(write *fileWrite) bool { return write.failure.Load() == nil }) {
		return errNoDestination
	}
	return nil
}

// reserveAnyDestination waits until one of the destinations that lack a part has room for it. A wait for a particular one would
// count as its lag, although its reservations may only be waiting for their sources. It returns nil once ctx or all of them have ended.
func (f *fileCopy) reserveAnyDestination(ctx context.Context, index int64) (admitting *fileWrite, reservation *health.CopyReservation) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source := f.job.copier.config.Health.GetPeer(f.job.getFirstSource())
	var isAdmitted atomic.Bool
	runForEach(f.listLackingWrites(index), func(write *fileWrite) {
		err := write.waitFor(ctx, func(ctx context.Context) error {
			granted, err := write.peer.ReserveCopyBacklog(ctx, source, f.file.getPartLength(index), f.file.progress)
			if err != nil || !isAdmitted.CompareAndSwap(false, true) {
				granted.Release()
				return err
			}
			admitting, reservation = write, granted
			cancel()
			return nil
		})
		if ctx.Err() == nil {
			write.recordFailure(err)
		}
	})
	return admitting, reservation
}

// copyAdmittedPart reads and appends a part that has a reservation at the destination of admitting.
func (f *fileCopy) copyAdmittedPart(ctx context.Context, index int64, admitting *fileWrite, reservation *health.CopyReservation) error {
	length := f.file.getPartLength(index)
	sealed, release, err := f.job.readPart(ctx, f.file, index, admitting.peer)
	if err != nil {
		return err
	}
	defer release()
	reservation.Confirm()
	part := peerwrite.NewPart(sealed)
	var isRetained atomic.Bool
	runForEach(f.listLackingWrites(index), func(write *fileWrite) {
		if write != admitting {
			defer write.peer.AddCopyBacklog(length).Release()
		} else {
			defer reservation.Release()
		}
		err := write.waitFor(ctx, func(ctx context.Context) error { return f.appendPart(ctx, write, index, part) })
		// After ctx has ended, the cause is the error of another part.
		if err != nil && ctx.Err() == nil {
			write.recordFailure(err)
		} else if err == nil && f.file.countParts() > 1 && write.refresher.recordAppend(index, part) {
			isRetained.Store(true)
		}
	})
	if !isRetained.Load() {
		bufferpool.Put(sealed)
	}
	return ctx.Err()
}

// appendPart drops a destination that is full or unreachable, because the other files would be read for nothing.
func (f *fileCopy) appendPart(ctx context.Context, write *fileWrite, index int64, part peerwrite.Part) error {
	if err := write.appends.Acquire(ctx, 1); err != nil {
		return err
	}
	length, finishTransfer, start := int64(len(part.Data)), write.peer.DestinationPace.BeginTransfer(), time.Now()
	err := write.writer.AppendPart(ctx, index, part)
	if err == nil {
		write.storedPartCount.Add(1)
		finishTransfer(length)
		f.job.copier.recordAppend(write.peer.ID, length, start)
	} else {
		finishTransfer(0)
	}
	write.appends.Release(1)
	isUnsent := presence.IsUnsent(err)
	if !isUnsent && write.sentPartCount.Add(1) == f.file.countParts() {
		write.result.edit(func() { write.result.sent = append(write.result.sent, f.file.entry.Generation) })
	}
	if code := link.GetCode(err); ctx.Err() == nil && (code == link.CodeUnavailable || code == link.CodeFull) {
		write.isFull.CompareAndSwap(false, code == link.CodeFull)
		write.result.recordFile(f.file.entry, err)
		// A cancelled append counts as sent, so those in progress first get their own results.
		if isUnsent && write.appends.Acquire(ctx, maxCopyAppendCount) == nil {
			defer write.appends.Release(maxCopyAppendCount)
		}
		f.job.dropDestination(write.destination)
	}
	return err
}
