package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"sync"
	"time"
)

const (
	progressFileName = "progress"
	progressVersion  = 1
	budgetPeriod     = 24 * time.Hour
)

// dailyBudget counts the bytes of background work in one budgetPeriod, which begins with its first byte.
type dailyBudget struct {
	StartSeconds, SpentBytes int64
}

// renew starts a new period if the last has ended. A clock that was set back extends the period by at most its length.
func (b *dailyBudget) renew(now time.Time) {
	if b.SpentBytes <= 0 || b.StartSeconds <= now.Add(-budgetPeriod).Unix() {
		*b = dailyBudget{StartSeconds: now.Unix()}
	}
	b.StartSeconds = min(b.StartSeconds, now.Unix())
}

// spend reports whether byteCount fits within limitBytes, and if so counts it. The first work of a period always fits.
func (b *dailyBudget) spend(byteCount, limitBytes int64) bool {
	if b.renew(time.Now()); b.SpentBytes > 0 && b.SpentBytes > limitBytes-byteCount {
		return false
	}
	b.SpentBytes += byteCount
	return true
}

// scrubPosition is the next byte to scrub.
type scrubPosition struct {
	VolumeID, Generation uint64
	Offset               int64
}

// progress is what background work keeps across restarts. The file has its fields in order, and a checksum.
type progress struct {
	Version                       uint32
	ScrubPosition                 scrubPosition
	ScrubBudget, CompactionBudget dailyBudget
}

// progressFile holds a store's progress. Its loss only repeats work, so it is never synced and its errors are ignored.
type progressFile struct {
	saveMu sync.Mutex // serializes saveProgress, and is taken before mu
	mu     sync.Mutex
	state  progress
}

func (f *progressFile) update(change func(*progress)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(&f.state)
}

func encodeProgress(state progress) []byte {
	state.Version = progressVersion
	data, _ := binary.Append(nil, binary.LittleEndian, state) // Every field has a fixed size.
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// parseProgress returns the zero value for damaged data or another version.
func parseProgress(data []byte) (state progress) {
	if _, err := binary.Decode(data, binary.LittleEndian, &state); err != nil || !bytes.HasPrefix(data, encodeProgress(state)) {
		return progress{}
	}
	return state
}

func (s *Store) loadProgress() {
	if file, err := s.fileSystem.Open(filepath.Join(s.directory, progressFileName)); err == nil {
		defer file.Close()
		if data := make([]byte, slotSize); readPadded(file, data, 0) == nil {
			s.progress.state = parseProgress(data)
		}
	}
}

func (s *Store) saveProgress() {
	s.progress.saveMu.Lock()
	defer s.progress.saveMu.Unlock()
	if s.isReadOnly.Load() || s.checkDirectory() != nil {
		return
	}
	if file, err := s.openOrCreateFile(progressFileName); err == nil {
		defer file.Close()
		var data []byte
		s.progress.update(func(state *progress) { data = encodeProgress(*state) })
		_ = writeAt(file, data, 0)
	}
}

// openOrCreateFile opens a file of the pack directory.
func (s *Store) openOrCreateFile(name string) (File, error) {
	path := filepath.Join(s.directory, name)
	file, err := s.fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s.fileSystem.Create(path)
	}
	return file, err
}
