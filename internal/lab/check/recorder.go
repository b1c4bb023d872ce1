package check

import (
	"encoding/gob"
	"errors"
	"os"
	"sync"
	"time"
)

const flushInterval = 250 * time.Millisecond

// Recorder appends to a new history file. It is safe for concurrent use.
type Recorder struct {
	mutex   sync.Mutex
	pending History

	fileMutex sync.Mutex
	file      *os.File
	encoder   *gob.Encoder
	err       error

	stop chan struct{}
	done sync.WaitGroup
}

// NewRecorder creates a history file in directory. The caller must call Close.
func NewRecorder(directory string) (*Recorder, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "*"+historySuffix)
	if err != nil {
		return nil, err
	}
	recorder := &Recorder{file: file, encoder: gob.NewEncoder(file), stop: make(chan struct{})}
	recorder.done.Go(func() {
		for {
			select {
			case <-recorder.stop:
				return
			case <-time.After(flushInterval):
				_ = recorder.flush() // Close returns the first error.
			}
		}
	})
	return recorder, nil
}

func (r *Recorder) record(edit func(*History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	edit(&r.pending)
}

func (r *Recorder) recordFault(fault Fault) {
	r.record(func(h *History) { h.Faults = append(h.Faults, fault) })
}

// recordProbe records a probe that ends now.
func (r *Recorder) recordProbe(probe Probe) {
	probe.End = getTime()
	r.record(func(h *History) { h.Probes = append(h.Probes, probe) })
}

func (r *Recorder) flush() error {
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	var part History
	r.record(func(h *History) { part, *h = *h, History{} })
	if part.Version = historyVersion; r.err == nil {
		r.err = r.encoder.Encode(&part)
	}
	return r.err
}

// Close writes the remaining records and returns the first write error.
func (r *Recorder) Close() error {
	close(r.stop)
	r.done.Wait()
	return errors.Join(r.flush(), r.file.Close())
}
