package cache

import (
	"errors"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	// RetentionTime is how long a segment of an unfinished transfer waits for a retry or a player.
	RetentionTime = 2 * time.Minute
	// The newest maxPartSegments segments (64 GiB) of multipart uploads wait up to partRetentionTime for their completions.
	partRetentionTime = 12 * time.Hour
	maxPartSegments   = 1 << 18
)

// Pin keeps a segment in its slot until one call of Release or Cancel, even if the cache's directory is removed.
type Pin struct {
	disk       *Disk
	index      *index
	slot       int32
	firstChunk int64
}

func (d *Disk) newPin(x *index, slot int32, key Key) Pin {
	x.pinEntry(slot)
	return Pin{d, x, slot, key.Index * SegmentChunks}
}

// editIndex is Disk.editIndex for the pin's index, which may have been replaced.
func (p Pin) editIndex(edit func(*index)) { p.disk.editIndex(func(*index) { edit(p.index) }) }

// GetPinned is Get, and also pins a segment that it returns.
func (d *Disk) GetPinned(key Key, cipher *crypt.FileCipher) (pin Pin, buffer *Buffer) {
	if !d.reads.TryAcquire(1) {
		return Pin{}, nil
	}
	defer d.reads.Release(1)
	d.editIndex(func(x *index) {
		if slot, ok := x.findWritten(key.getSegmentID()); ok {
			pin = d.newPin(x, slot, key)
		}
	})
	if pin.disk == nil {
		return Pin{}, nil
	}
	if buffer = pin.Read(cipher); buffer == nil {
		pin.Cancel()
		return Pin{}, nil
	}
	return pin, buffer
}

// Pin stores a segment, whose whole plaintext is plain.
func (d *Disk) Pin(key Key, cipher *crypt.FileCipher, plain []byte, cost float32) (Pin, error) {
	if d.guard.IsStalled() {
		return Pin{}, fsutil.ErrStalled
	}
	if !d.pins.TryAcquire(1) {
		return Pin{}, fmt.Errorf("the gateway's disk has %d unfinished writes", maxConcurrentPins)
	}
	defer d.pins.Release(1)
	r := newRecord(key, len(plain), cost)
	if pin, isWritten := d.pinRecord(key, r, false); isWritten {
		return pin, nil
	}
	d.relieveShortage(int64(len(plain)))
	var pin Pin
	err := d.WriteWithinSpace(r.getDiskBytes(), func() error {
		var isWritten bool
		if pin, isWritten = d.pinRecord(key, r, true); isWritten {
			return nil
		}
		return pin.writeSegment(r, cipher, plain)
	})
	return pin, err
}

// pinRecord pins a segment that is written, and with mayWrite also one that the caller must write.
func (d *Disk) pinRecord(key Key, r record, mayWrite bool) (pin Pin, isWritten bool) {
	d.editIndex(func(x *index) {
		slot, ok := x.slots[r.id]
		if isWritten = ok && x.entries[slot].isWritten; !isWritten && !mayWrite {
			return
		}
		if !ok {
			slot = x.addEntry(r)
		}
		pin, x.entries[slot].cost = d.newPin(x, slot, key), max(x.entries[slot].cost, r.cost)
	})
	return pin, isWritten
}

// writeSegment ends the pin if it fails. A concurrent writer of the slot writes the same bytes.
func (p Pin) writeSegment(r record, cipher *crypt.FileCipher, plain []byte) error {
	// The file system would have to read a block that is only partly overwritten.
	sealed := bufferpool.Get(int(r.getDiskBytes()))
	clear(sealed[len(cipher.Seal(sealed[:0], plain, p.firstChunk)):])
	if err := p.disk.guard.Run(func() error {
		defer bufferpool.Put(sealed)
		return p.index.files.writeSlot(p.slot, r, sealed)
	}); err != nil {
		p.reportFailure()
		p.Cancel()
		return err
	}
	p.editIndex(func(x *index) { x.entries[p.slot].isWritten = true })
	return nil
}

func (p Pin) reportFailure() {
	p.disk.errorCount.Add(1)
	p.editIndex(func(x *index) { x.dropEntry(p.slot) })
}

// Read returns the segment, or nil if it is damaged or the disk has stalled.
func (p Pin) Read(cipher *crypt.FileCipher) *Buffer {
	return p.ReadChunks(cipher, crypt.ChunkRange{First: p.firstChunk, End: p.firstChunk + 1}.ExtendTo(SegmentChunks, cipher.GetFileSize()))
}

// ReadChunks is Read for chunks within the segment.
func (p Pin) ReadChunks(cipher *crypt.FileCipher, chunks crypt.ChunkRange) *Buffer {
	start, fileSize := (chunks.First-p.firstChunk)*crypt.SealedChunkSize, cipher.GetFileSize()
	sealed := bufferpool.Get(int(chunks.GetSealedLength(fileSize)))
	var err error
	if !p.index.files.readCachedSlot(p.slot, start, sealed) {
		err = p.disk.guard.Run(func() error { return p.index.files.readSlot(p.slot, start, sealed) })
	}
	if errors.Is(err, fsutil.ErrStalled) {
		return nil
	}
	defer bufferpool.Put(sealed)
	var plain []byte
	if err == nil {
		plain, err = cipher.Open(bufferpool.Get(int(chunks.GetPlainLength(fileSize)))[:0], sealed, chunks.First)
	}
	if err != nil {
		p.reportFailure()
		return nil
	}
	return NewBuffer(chunks, plain)
}

// Release ends the pin. The segment is cached if it is worth that. With isRetained, it also stays for RetentionTime;
// without, an earlier retention ends.
func (p Pin) Release(isRetained bool) {
	p.editIndex(func(x *index) {
		x.unpinEntry(p.slot)
		x.settleEntry(p.slot, isRetained)
	})
}

// Cancel ends the pin, and leaves the segment as it was without it.
func (p Pin) Cancel() {
	p.editIndex(func(x *index) {
		x.unpinEntry(p.slot)
		x.collectIfUnused(p.slot)
	})
}

// RetainPart stores a segment of a multipart upload's part until DropFile or partRetentionTime. It uses only plentiful
// free space, and is the first to be removed when that runs out.
func (d *Disk) RetainPart(key Key, cipher *crypt.FileCipher, plain []byte) error {
	if d.getSpace().isLow() {
		return ErrNoSpace
	}
	pin, err := d.Pin(key, cipher, plain, 0)
	if err != nil {
		return err
	}
	defer pin.Cancel()
	pin.editIndex(func(x *index) {
		if x.entries[pin.slot].isWritten {
			x.retainEntry(pin.slot, &x.partRetentions, partRetentionTime)
		}
		if x.partRetentions.Len() > maxPartSegments {
			x.expireOldestRetention(&x.partRetentions)
		}
	})
	return nil
}

// EndRetention reports that a retained segment has reached its client.
func (d *Disk) EndRetention(key Key) {
	d.editIndex(func(x *index) {
		if slot, ok := x.slots[key.getSegmentID()]; ok && x.retentionsBySlot[slot] != nil {
			x.settleEntry(slot, false)
		}
	})
}

// RenewRetention keeps a segment for RetentionTime from now, if the disk has it.
func (d *Disk) RenewRetention(key Key) {
	d.editIndex(func(x *index) {
		if slot, ok := x.findWritten(key.getSegmentID()); ok {
			x.settleEntry(slot, true)
		}
	})
}
