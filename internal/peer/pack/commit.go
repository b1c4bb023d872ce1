package pack

import (
	"fmt"
	"io/fs"
	"runtime"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

type commitRequest struct {
	records []record
	// write, if set, has unsynced data that the records refer to.
	write *write
	done  chan struct{}
	err   error
}

// commitRecords makes records durable and then visible. It requires writeMu.
func (p *pack) commitRecords(records ...record) error { return p.commit(nil, records...) }

func (p *pack) commit(w *write, records ...record) error {
	if err := p.createFile(); err != nil {
		return err
	}
	request := &commitRequest{records: records, write: w}
	p.commitRequests(request)
	return request.err
}

// commitRequests is a group commit: the caller that obtains commitLock syncs once for every queued request.
// It requires an existing file, and sets each request's err.
func (p *pack) commitRequests(requests ...*commitRequest) {
	// The requests join one batch, which finishes them in order.
	done := make(chan struct{})
	requests[len(requests)-1].done = done
	p.mu.Lock()
	p.commitQueue = append(p.commitQueue, requests...)
	p.mu.Unlock()
	select {
	case <-done:
	case p.commitLock <- struct{}{}:
		select {
		case <-done:
		default:
			p.commitBatch()
		}
		p.unlockCommits()
	}
}

func (p *pack) commitBatch() {
	// Appends that have arrived but not yet run join this sync.
	runtime.Gosched()
	var records []record
	p.mu.Lock()
	batch := p.commitQueue
	p.commitQueue = nil
	for _, request := range batch {
		if request.write != nil && request.write.syncEpoch != p.syncEpoch {
			request.err = link.Errorf(link.CodeUnavailable, "a sync of %s failed during the write", p.path)
			continue
		}
		records = append(records, request.records...)
	}
	p.mu.Unlock()

	err := p.withFile(func(file File) error { return p.syncRecords(file, records) })

	p.mu.Lock()
	for _, request := range batch {
		if request.err == nil {
			if request.err = err; err == nil {
				request.err = p.applyRecords(request.records)
			}
		}
	}
	p.mu.Unlock()
	if err == nil {
		_ = p.saveIndexCopy() // The records are durable without it.
	}
	for _, request := range batch {
		if request.done != nil {
			close(request.done)
		}
	}
}

func (p *pack) syncRecords(file File, records []record) error {
	if err := p.checkUnchanged(file); err != nil {
		return err
	}
	if err := p.invalidateSection(); err != nil {
		return err
	}
	if err := p.log.writeRecords(file, records, p.allocateBlock); err != nil {
		return err
	}
	if err := p.syncFile(file); err != nil {
		return err
	}
	if err := p.syncDirectory(); err != nil {
		return err
	}
	_ = p.log.advance(file, len(records))
	return nil
}

// syncFile requires commitLock, or writeMu exclusively.
func (p *pack) syncFile(file File) error {
	err := file.Sync()
	if err != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.syncEpoch++
	}
	return err
}

// syncDirectory requires commitLock, or writeMu exclusively.
func (p *pack) syncDirectory() (err error) {
	if p.needsDirectorySync {
		err = p.store.fileSystem.SyncDirectory(p.store.directory)
		p.needsDirectorySync = err != nil
	}
	return err
}

// checkUnchanged detects a file that another program deleted, replaced or restored. It requires commitLock.
func (p *pack) checkUnchanged(file File) error {
	watermark := make([]byte, slotSize)
	if err := readPadded(file, watermark, watermarkOffset); err != nil {
		return err
	}
	if p.log.watermark != "" && p.log.watermark != string(watermark) {
		return fmt.Errorf("watermark of %s was overwritten: %w", p.path, fs.ErrNotExist)
	}
	return file.CheckLinked()
}

// applyRecords updates the index, and fails if a concurrent request made a copy obsolete. It requires mu.
func (p *pack) applyRecords(records []record) (err error) {
	for _, r := range records {
		previous, ok := p.applyRecord(r)
		if ok {
			p.noteRecord(r)
		}
		if ok && r.kind == kindCopy {
			p.noteNewCopy()
		}
		if r.kind == kindDrop {
			p.updateCopyCount(0)
		} else if ok && r.kind != kindVerified {
			p.updateCopyCount(p.copyCount - countExtents(previous) + countExtents(r))
		}
		switch {
		case !ok && (r.kind == kindCopy || r.kind == kindVerified):
			p.noteGarbage()
			err = link.Errorf(link.CodeFenced, "generation %d of file %s was removed or superseded", r.generation, r.fileID)
		case r.kind == kindDrop, ok && hasExtent(previous) && (r.kind == kindCopy || r.kind == kindRemoved):
			p.noteGarbage()
		case ok && r.kind == kindDamaged && previous.kind == kindCopy:
			p.store.inventoryVersion.Add(1)
		}
	}
	return err
}
