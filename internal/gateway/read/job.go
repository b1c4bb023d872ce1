package read

import (
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	// diskTimeout is the time after which the segments that a slow disk has not returned are fetched.
	diskTimeout = 300 * time.Millisecond
	// A segment whose holders have scarceCapacity bytes per second of uplink is worth twice as much in the cache as one
	// whose holders have plenty, and none more than maxCost times.
	scarceCapacity = 4e6
	maxCost        = 8
)

// job loads the flights that one read started, which lie in one block.
type job struct {
	reader  *Reader
	file    File
	request Request
	// isOwned means that the holders are asked rather than another gateway.
	isOwned, isReadAhead bool
	ctx                  context.Context
	cancel               context.CancelFunc
	// flights are in the order of their chunks.
	flights []*flight
	// readerCount is guarded by the flight table's mutex.
	readerCount int

	cipher *crypt.FileCipher
	// fetches is indexed by segment, from that of the first flight.
	fetches []segmentFetch
	cost    float32
}

// segmentFetch is the part of a fetch that completes one flight.
type segmentFetch struct {
	flight       *flight
	buffer       *cache.Buffer
	missingCount int64
}

func (r *Reader) newJob(file *File, request *Request, isOwned, isReadAhead bool) *job {
	j := &job{reader: r, file: *file, request: *request, isOwned: isOwned, isReadAhead: isReadAhead}
	j.ctx, j.cancel = context.WithCancel(r.Context)
	return j
}

func (j *job) run() {
	defer j.cancel()
	r := j.reader
	err := j.loadFlights()
	for _, f := range j.flights {
		if err != nil {
			j.finishFlight(f, piece{}, err)
		}
	}
	for _, f := range j.flights {
		j.storeFlight(f, err != nil)
	}
	r.flights.mutex.Lock()
	defer r.flights.mutex.Unlock()
	for _, f := range j.flights {
		if f.removeUser(); r.flights.entries[f.key] == f {
			delete(r.flights.entries, f.key)
		}
	}
}

func (j *job) loadFlights() error {
	j.cipher = j.reader.Key.NewFileCipher(j.file.ID, j.file.Size)
	pending := j.loadFromDisk()
	if len(pending) == 0 {
		return nil
	}
	chunks := crypt.ChunkRange{First: pending[0].chunks.First, End: pending[len(pending)-1].chunks.End}
	if !j.isOwned {
		j.request.Offset, j.request.Length = chunks.GetPlainOffset(), chunks.GetPlainLength(j.file.Size)
		if buffer, err := j.reader.askOwner(j.ctx, &j.file, &j.request); buffer != nil {
			defer buffer.Release()
			for _, f := range pending {
				j.finishFlight(f, piece{buffer: copySegment(buffer, f.chunks), source: sourceOwner}, nil)
			}
			return nil
		} else if err != nil {
			return err
		}
	}
	return j.loadFromHolders(pending, chunks)
}

func copySegment(buffer *cache.Buffer, chunks crypt.ChunkRange) *cache.Buffer {
	plain := buffer.SliceBytes(chunks.GetPlainOffset(), chunks.CountChunks()*crypt.ChunkSize)
	return cache.NewBuffer(chunks, append(bufferpool.Get(len(plain))[:0], plain...))
}

// loadFromDisk returns the flights that remain.
func (j *job) loadFromDisk() []*flight {
	r := j.reader
	if !slices.ContainsFunc(j.flights, func(f *flight) bool { return r.Disk.Contains(cache.GetKey(j.file.ID, f.chunks)) }) {
		return j.flights
	}
	done, timer := make(chan struct{}), time.NewTimer(diskTimeout)
	defer timer.Stop()
	r.StartGoroutine(func() {
		defer close(done)
		for _, f := range j.flights {
			if buffer := r.Disk.Get(cache.GetKey(j.file.ID, f.chunks), j.cipher); buffer != nil {
				j.finishFlight(f, piece{buffer: buffer}, nil)
			}
		}
	})
	select {
	case <-done:
	case <-timer.C:
	}
	r.flights.mutex.Lock()
	defer r.flights.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(j.flights), func(f *flight) bool { return f.isDone })
}

func (j *job) loadFromHolders(pending []*flight, chunks crypt.ChunkRange) error {
	j.fetches = make([]segmentFetch, (chunks.End-1)/cache.SegmentChunks-j.flights[0].chunks.First/cache.SegmentChunks+1)
	for _, f := range pending {
		*j.getFetch(f.chunks.First) = segmentFetch{flight: f, missingCount: f.chunks.CountChunks()}
	}
	return j.reader.Fetcher.Fetch(j.ctx, fetch.Range{
		Terms: j.request.Terms, File: j.file.File, Cipher: j.cipher, Chunks: chunks, IsReadAhead: j.isReadAhead, Sink: j,
		IsNeeded:   func(chunkIndex int64) bool { return j.getFetch(chunkIndex).flight != nil },
		OnCapacity: func(capacity float64) { j.cost = computeCost(capacity) },
	})
}

func (j *job) getFetch(chunkIndex int64) *segmentFetch {
	return &j.fetches[chunkIndex/cache.SegmentChunks-j.flights[0].chunks.First/cache.SegmentChunks]
}

// GetBuffer implements fetch.Sink.
func (j *job) GetBuffer(chunkIndex int64) []byte {
	s := j.getFetch(chunkIndex)
	if s.buffer == nil {
		s.buffer = cache.NewBuffer(s.flight.chunks, bufferpool.Get(int(s.flight.chunks.GetPlainLength(j.file.Size))))
	}
	return slices.Clip(s.buffer.SliceBytes(chunkIndex*crypt.ChunkSize, crypt.ChunkSize))
}

// FinishChunk implements fetch.Sink.
func (j *job) FinishChunk(chunkIndex int64) {
	s := j.getFetch(chunkIndex)
	if s.missingCount--; s.missingCount == 0 {
		j.finishFlight(s.flight, piece{buffer: s.buffer, source: sourceHolders, cost: j.cost}, nil)
	}
}

// finishFlight takes over result's buffer, and wakes the flight's readers. Only the first call for a flight counts.
func (j *job) finishFlight(f *flight, result piece, err error) {
	r := j.reader
	// Each byte of a download or a video is read once in a while, and would only displace photos.
	if err == nil && (j.file.Size <= MaxBufferedBytes || !j.request.IsBulk && !j.request.IsContinuation || !j.isOwned) {
		r.Memory.Put(j.file.ID, result.buffer)
	}
	r.flights.mutex.Lock()
	defer r.flights.mutex.Unlock()
	if f.isDone {
		releaseBuffers([]piece{result})
		return
	}
	f.isDone, f.buffer, f.source, f.cost, f.err = true, result.buffer, result.source, result.cost, err
	// Until the job has stored a flight, later readers may share it under the same conditions as the cache.
	if (err != nil || !r.Disk.HasCapacity() && !j.isReadAhead) && r.flights.entries[f.key] == f {
		delete(r.flights.entries, f.key)
	}
	close(f.done)
}

// storeFlight offers a fetched segment to the disk. It stays for a while in any case if a player or a retry will need it.
func (j *job) storeFlight(f *flight, hasFailed bool) {
	if f.source != sourceHolders || f.chunks != f.chunks.ExtendTo(cache.SegmentChunks, j.file.Size) {
		return
	}
	disk, key := j.reader.Disk, cache.GetKey(j.file.ID, f.chunks)
	if !j.isReadAhead && (!hasFailed || j.file.Size <= MaxBufferedBytes) {
		// The reader may have hashed the segment before the disk had it.
		if disk.Offer(key, j.cipher, f.buffer.Data, f.cost); j.request.Length == j.file.Size && j.file.IsHashed.Load() {
			disk.SetHashed(j.file.ID, f.chunks)
		}
	} else if pin, err := disk.Pin(key, j.cipher, f.buffer.Data, f.cost); err == nil {
		pin.Release(!f.isDelivered.Load())
	}
}
