package cache

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	// RetentionTime is how long a segment of an unfinished transfer waits for a retry or a player.
	RetentionTime = 2 * time.Minute
	// The newest maxPartSegments segments (64 GiB) of multipart uploads wait up to partRetentionTime for their completions.
	partRetentionTime = 12 * time.Hour
	maxPartSegments   = 1 << 18
	// Operations beyond these limits skip the disk, so that a slow or stalled one costs only hits.
	maxConcurrentReads  = 256
	maxConcurrentOffers = 32
	maxConcurrentPins   = 512
	// The segments of responses use at most one in descriptorDivisor of the process's descriptors, and maxOpenFiles.
	descriptorDivisor = 16
	maxOpenFiles      = 1 << 16
)

// ErrNoSpace means that the disk cannot hold a transfer.
var ErrNoSpace = errors.New("the gateway's disk is full")

// Disk holds encrypted segments, one in each file. Cached segments stay within a capacity and outlast the process.
// The pinned and retained segments of transfers use free space beyond it.
type Disk struct {
	files               segmentFiles
	reads, offers, pins admission.Budget
	openFiles           admission.Budget
	errorCount          atomic.Int64

	mutex sync.Mutex
	index index
	// droppedFiles has the files whose segments the scan of the directory must remove. It is nil after the scan.
	droppedFiles map[crypt.FileID]bool
}

// OpenDisk returns a cache in directory. It is empty until Run has listed the directory.
func OpenDisk(directory string, capacityBytes int64) (*Disk, error) {
	d := &Disk{
		files: segmentFiles{directory: directory, processID: rand.Uint32(), guard: fsutil.StallGuard{Timeout: stallTimeout}},
		reads: admission.Budget{Limit: maxConcurrentReads}, offers: admission.Budget{Limit: maxConcurrentOffers},
		pins:         admission.Budget{Limit: maxConcurrentPins},
		openFiles:    admission.Budget{Limit: int64(min(fsutil.GetDescriptorLimit()/descriptorDivisor, maxOpenFiles))},
		droppedFiles: map[crypt.FileID]bool{},
		index: index{
			capacityBytes: capacityBytes, frequencies: newSketch(capacityBytes / SegmentBytes),
			entries: map[Key]*entry{}, largeFiles: map[crypt.FileID]map[*entry]struct{}{},
		},
	}
	return d, d.files.createDirectory()
}

// editIndex calls edit with the index locked, and then removes the files that it gave up. Those of a stalled disk
// wait for a later call, by when any late write of them has ended.
func (d *Disk) editIndex(edit func(*index)) {
	var garbage []*entry
	var unusedFiles []*os.File
	d.mutex.Lock()
	if edit(&d.index); !d.files.guard.IsStalled() {
		garbage, unusedFiles, d.index.garbage, d.index.unusedFiles = d.index.garbage, d.index.unusedFiles, nil, nil
	}
	d.mutex.Unlock()
	for len(unusedFiles) > 0 && d.files.closeFile(unusedFiles[0]) {
		unusedFiles = unusedFiles[1:]
		d.openFiles.Release(1)
	}
	for len(garbage) > 0 && d.files.removeFile(garbage[0].key, garbage[0].serial) {
		garbage = garbage[1:]
	}
	if len(garbage)+len(unusedFiles) > 0 {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.index.garbage, d.index.unusedFiles = append(d.index.garbage, garbage...), append(d.index.unusedFiles, unusedFiles...)
	}
}

// Run adopts the files of earlier processes, and then ends retentions and keeps space free until done is closed.
func (d *Disk) Run(done <-chan struct{}) {
	d.files.scanDirectory(done, func(key Key, serial uint64, sealedBytes int64) {
		d.editIndex(func(x *index) {
			if x.entries[key] != nil || d.droppedFiles[key.ID] {
				x.garbage = append(x.garbage, &entry{key: key, serial: serial})
				return
			}
			e := x.addEntry(key, serial, sealedBytes, 1)
			if e.isWritten = true; x.evictFor(key, e.diskBytes, e.cost) {
				// The segment has earned its admission once, and must not yield to a scan.
				x.frequencies.addAccess(key)
				x.cacheEntry(e)
			}
			x.collectIfUnused(e)
		})
	})
	d.editIndex(func(*index) { d.droppedFiles = nil })
	ticker := time.NewTicker(RetentionTime / 8)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			d.editIndex(func(x *index) { x.expireRetentions(now) })
			d.relieveShortage(math.MaxInt64)
		case <-done:
			return
		}
	}
}

// relieveShortage reports whether the disk's space is low, and then removes as many bytes of parts and cached segments
// as it lacks, but stops after maxBytes.
func (d *Disk) relieveShortage(maxBytes int64) bool {
	shortageBytes := d.files.getSpace().getShortageBytes()
	if shortageBytes <= 0 || d.files.guard.IsStalled() {
		return shortageBytes > 0
	}
	d.editIndex(func(x *index) {
		for limit := x.totalBytes - min(shortageBytes, maxBytes); x.totalBytes > limit && x.partRetentions.Len()+len(x.cached) > 0; {
			if x.partRetentions.Len() > 0 {
				x.expireOldestRetention(&x.partRetentions)
			} else {
				victim, _ := x.selectVictim()
				x.evictEntry(victim)
			}
		}
	})
	return true
}

// HasCapacity reports whether the disk caches anything.
func (d *Disk) HasCapacity() bool { return d.index.capacityBytes > 0 }

// RecordAccess counts a client's read of a segment, wherever it is served from.
func (d *Disk) RecordAccess(key Key) {
	if d.HasCapacity() {
		d.index.frequencies.addAccess(key)
	}
}

func (d *Disk) findWritten(key Key) *entry {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if e := d.index.entries[key]; e != nil && e.isWritten {
		return e
	}
	return nil
}

// Contains reports whether Get is likely to succeed.
func (d *Disk) Contains(key Key) bool { return d.findWritten(key) != nil }

// Get returns a segment, or nil if it is absent or damaged, or the disk is busy.
func (d *Disk) Get(key Key, cipher *crypt.FileCipher) *Buffer {
	e := d.findWritten(key)
	if e == nil || !d.reads.TryAcquire(1) {
		return nil
	}
	defer d.reads.Release(1)
	return Pin{disk: d, entry: e}.Read(cipher)
}

// WouldAdmit reports whether Offer is likely to cache a whole segment after one more access to it.
func (d *Disk) WouldAdmit(key Key, cost float32) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.index.wouldAdmit(key, cost)
}

// Offer caches a segment if it is worth more than those that it would evict. plain is the whole segment.
func (d *Disk) Offer(key Key, cipher *crypt.FileCipher, plain []byte, cost float32) {
	if !d.HasCapacity() || !d.offers.TryAcquire(1) {
		return
	}
	defer d.offers.Release(1)
	if d.files.guard.IsStalled() || d.relieveShortage(1) {
		return
	}
	var pin Pin
	d.editIndex(func(x *index) {
		if sealedBytes := crypt.ComputeSealedSize(int64(len(plain))); x.entries[key] == nil && x.evictFor(key, roundToBlocks(sealedBytes), cost) {
			pin = Pin{disk: d, entry: x.addEntry(key, d.files.newSerial(), sealedBytes, cost)}
			x.pinEntry(pin.entry)
			x.cacheEntry(pin.entry)
		}
	})
	if pin.entry != nil && pin.writeFile(cipher, plain) == nil {
		pin.Release(false)
	}
}

// Pin keeps a segment on disk for a transfer.
type Pin struct {
	disk  *Disk
	entry *entry
	// file is the entry's open file, or nil.
	file *os.File
}

// Pin stores a segment, whose whole plaintext is plain, until the result is released.
func (d *Disk) Pin(key Key, cipher *crypt.FileCipher, plain []byte, cost float32) (Pin, error) {
	if d.files.guard.IsStalled() {
		return Pin{}, fsutil.ErrStalled
	}
	if !d.pins.TryAcquire(1) {
		return Pin{}, fmt.Errorf("the gateway's disk has %d unfinished writes", maxConcurrentPins)
	}
	defer d.pins.Release(1)
	pin, isWritten := Pin{disk: d}, false
	d.editIndex(func(x *index) {
		if pin.entry = x.entries[key]; pin.entry == nil {
			pin.entry = x.addEntry(key, d.files.newSerial(), crypt.ComputeSealedSize(int64(len(plain))), cost)
		}
		x.pinEntry(pin.entry)
		pin.entry.cost, isWritten = max(pin.entry.cost, cost), pin.entry.isWritten
	})
	if isWritten {
		return pin, nil
	}
	d.relieveShortage(int64(len(plain)))
	if err := d.ReclaimSpace(int64(len(plain))); err != nil {
		pin.discard()
		return Pin{}, err
	}
	return pin, pin.writeFile(cipher, plain)
}

// PinOpen is Pin for a response. While descriptors are free, the segment also outlasts the removal of its file.
func (d *Disk) PinOpen(key Key, cipher *crypt.FileCipher, plain []byte, cost float32) (Pin, error) {
	pin, err := d.Pin(key, cipher, plain, cost)
	if err != nil {
		return Pin{}, err
	}
	if d.editIndex(func(*index) { pin.file = pin.entry.file }); pin.file != nil || !d.openFiles.TryAcquire(1) {
		return pin, nil
	}
	file, err := d.files.openFile(key, pin.entry.serial)
	if errors.Is(err, fs.ErrNotExist) {
		// The segment was cached, and its file has been removed since.
		if err := pin.writeFile(cipher, plain); err != nil {
			d.openFiles.Release(1)
			return Pin{}, err
		}
		file, err = d.files.openFile(key, pin.entry.serial)
	}
	if err != nil {
		d.openFiles.Release(1)
		pin.discard()
		return Pin{}, err
	}
	d.editIndex(func(x *index) {
		if pin.entry.file == nil {
			pin.entry.file = file
		} else {
			x.unusedFiles = append(x.unusedFiles, file)
		}
		pin.file = pin.entry.file
	})
	return pin, nil
}

// writeFile releases the pin if it fails.
func (p Pin) writeFile(cipher *crypt.FileCipher, plain []byte) error {
	sealed := cipher.Seal(bufferpool.Get(int(crypt.ComputeSealedSize(int64(len(plain)))))[:0], plain, p.entry.key.Index*SegmentChunks)
	if err := p.disk.files.writeFile(p.entry.key, p.entry.serial, sealed); err != nil {
		p.disk.errorCount.Add(1)
		p.discard()
		return err
	}
	p.disk.editIndex(func(*index) { p.entry.isWritten = true })
	return nil
}

func (p Pin) discard() {
	p.disk.editIndex(func(x *index) {
		x.unpinEntry(p.entry)
		x.dropEntry(p.entry)
	})
}

// Read returns the segment, or nil if its file is damaged or the disk has stalled.
func (p Pin) Read(cipher *crypt.FileCipher) *Buffer {
	first, fileSize := p.entry.key.Index*SegmentChunks, cipher.GetFileSize()
	chunks := crypt.ChunkRange{First: first, End: first + 1}.ExtendTo(SegmentChunks, fileSize)
	sealed, err := p.disk.files.readFile(p.entry.key, p.entry.serial, p.file, chunks.GetSealedLength(fileSize))
	if errors.Is(err, fsutil.ErrStalled) {
		return nil
	}
	var plain []byte
	if err == nil {
		defer bufferpool.Put(sealed)
		plain, err = cipher.Open(bufferpool.Get(int(chunks.GetPlainLength(fileSize)))[:0], sealed, first)
	}
	if err != nil {
		p.disk.errorCount.Add(1)
		p.disk.editIndex(func(x *index) {
			p.entry.isWritten = false
			x.dropEntry(p.entry)
		})
		return nil
	}
	return NewBuffer(chunks, plain)
}

// Release ends the pin. The segment is cached if it is worth that. With isRetained, it also stays for RetentionTime;
// without, an earlier retention ends.
func (p Pin) Release(isRetained bool) {
	p.disk.editIndex(func(x *index) {
		x.unpinEntry(p.entry)
		x.settleEntry(p.entry, isRetained)
	})
}

// RetainPart stores a segment of a multipart upload's part until DropFile or partRetentionTime. It uses only plentiful
// free space, and is the first to be removed when that runs out.
func (d *Disk) RetainPart(key Key, cipher *crypt.FileCipher, plain []byte) error {
	if d.files.getSpace().isLow() {
		return ErrNoSpace
	}
	pin, err := d.Pin(key, cipher, plain, 0)
	if err != nil {
		return err
	}
	d.editIndex(func(x *index) {
		if x.unpinEntry(pin.entry); pin.entry.isWritten {
			x.retainEntry(pin.entry, &x.partRetentions, partRetentionTime)
		}
		if x.collectIfUnused(pin.entry); x.partRetentions.Len() > maxPartSegments {
			x.expireOldestRetention(&x.partRetentions)
		}
	})
	return nil
}

// EndRetention reports that a retained segment has reached its client.
func (d *Disk) EndRetention(key Key) {
	d.editIndex(func(x *index) {
		if e := x.entries[key]; e != nil && e.retention != nil {
			x.settleEntry(e, false)
		}
	})
}

func (x *index) settleEntry(e *entry, isRetained bool) {
	if x.endRetention(e); isRetained && e.isWritten {
		x.retainEntry(e, &x.retentions, RetentionTime)
	}
	if e.isWritten && e.cacheIndex < 0 && e.cost > 0 && x.evictFor(e.key, e.diskBytes, e.cost) {
		x.cacheEntry(e)
	}
	x.collectIfUnused(e)
}

// CheckSpace fails with ErrNoSpace if length bytes would not fit even after the removal of every segment that is not pinned.
func (d *Disk) CheckSpace(length int64) error {
	var unpinnedBytes int64
	d.editIndex(func(x *index) { unpinnedBytes = x.totalBytes - x.pinnedBytes })
	if usableBytes := d.files.getSpace().getUsableBytes() + unpinnedBytes; length > usableBytes {
		return fmt.Errorf("%w: the request needs %d bytes, and %d are free", ErrNoSpace, length, max(usableBytes, 0))
	}
	return nil
}

// ReclaimSpace precedes a write of length bytes for a transfer. If the disk is full, it removes as many bytes of
// retained and cached segments, or fails with ErrNoSpace.
func (d *Disk) ReclaimSpace(length int64) (err error) {
	if d.files.getSpace().getUsableBytes() >= length {
		return nil
	}
	d.editIndex(func(x *index) {
		for limit := x.totalBytes - length; x.totalBytes > limit && err == nil; {
			switch {
			case x.partRetentions.Len() > 0:
				x.expireOldestRetention(&x.partRetentions)
			case x.retentions.Len() > 0:
				x.expireOldestRetention(&x.retentions)
			case len(x.cached) > 0:
				victim, _ := x.selectVictim()
				x.evictEntry(victim)
			default:
				err = ErrNoSpace
			}
		}
	})
	return err
}

// DropFile removes a file's segments. Pinned ones stay readable through their pins.
func (d *Disk) DropFile(id crypt.FileID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.droppedFiles != nil {
		d.droppedFiles[id] = true
	}
	// A delete must not wait for the disk, so the next operation removes the files.
	for _, e := range d.index.listFileEntries(id) {
		e.isWritten = false
		d.index.dropEntry(e)
	}
}

// GetCachedBytes returns the disk space of the cached segments.
func (d *Disk) GetCachedBytes() (size int64) {
	d.editIndex(func(x *index) { size = x.cachedBytes })
	return size
}

// GetTransferBytes returns the disk space of the segments that are only pinned or retained.
func (d *Disk) GetTransferBytes() (size int64) {
	d.editIndex(func(x *index) { size = x.totalBytes - x.cachedBytes })
	return size
}

// CountErrors returns the number of failed writes and damaged files so far.
func (d *Disk) CountErrors() int64 { return d.errorCount.Load() }
