package check

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	sampleInterval = 300 * time.Millisecond
	// One sample in fullSamplePeriod reads every byte. The others read the packs that have changed, because reading all of them
	// takes the CPU time that the proxies and clients in this process need.
	fullSamplePeriod = 50
	// A process that is not scheduled for stallThreshold may have missed heartbeats, and so may its neighbors.
	stallThreshold = time.Second
	stallPeriod    = 50 * time.Millisecond
)

func getFileKey(id crypt.FileID) FileKey { return FileKey(binary.BigEndian.Uint64(id[:])) }

// Sampler records the intact copies in one peer's data directory.
type Sampler struct {
	recorder      *Recorder
	name          string
	dataDirectory string

	// mutex is also held while a fault replaces the disk.
	mutex     sync.Mutex
	copies    map[FileKey]bool
	inspector pack.Inspector
}

// NewSampler declares the peer in the history.
func NewSampler(recorder *Recorder, name string, labels Peer, dataDirectory string) *Sampler {
	recorder.record(func(h *History) {
		if h.Peers == nil {
			h.Peers = map[string]Peer{}
		}
		h.Peers[name] = labels
	})
	return &Sampler{recorder: recorder, name: name, dataDirectory: dataDirectory}
}

// Run samples until ctx ends. A failed inspection leaves a gap in the history; it returns the last such error if no
// inspection succeeded.
func (s *Sampler) Run(ctx context.Context) error {
	hasSample := false
	for index := 0; ; index++ {
		var err error
		if index%fullSamplePeriod == 0 {
			err = s.takeSample()
		} else {
			err = s.sampleChanges()
		}
		hasSample = hasSample || err == nil
		if !syncutil.Sleep(ctx, sampleInterval) {
			if hasSample {
				return nil
			}
			return err
		}
	}
}

func (s *Sampler) takeSample() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.takeSampleLocked()
}

func (s *Sampler) takeSampleLocked() error {
	s.inspector = pack.Inspector{}
	return s.sampleChangesLocked()
}

func (s *Sampler) sampleChanges() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sampleChangesLocked()
}

func (s *Sampler) sampleChangesLocked() error {
	sample := Sample{Peer: s.name, Start: getTime(), IsFull: s.copies == nil}
	statuses, err := s.inspector.Inspect(s.dataDirectory)
	if err != nil {
		// A wiped peer has no directory until it starts.
		if _, statErr := os.Stat(s.dataDirectory); !errors.Is(statErr, fs.ErrNotExist) {
			return fmt.Errorf("inspect %s: %w", s.name, err)
		}
	}
	sample.End = getTime()
	copies := make(map[FileKey]bool, len(statuses))
	for _, status := range statuses {
		if key := getFileKey(status.FileID); status.Intact && !copies[key] {
			if copies[key] = true; !s.copies[key] {
				sample.Added = append(sample.Added, key)
			}
		}
	}
	for key := range s.copies {
		if !copies[key] {
			sample.Removed = append(sample.Removed, key)
		}
	}
	s.copies = copies
	s.recorder.record(func(h *History) { h.Samples = append(h.Samples, sample) })
	return nil
}

// RecordStalls records each time that this process was not scheduled as a fault of the nodes, or of every node, until
// ctx ends. A local run has its proxies in this process, so there such a stall is a real partition.
func RecordStalls(ctx context.Context, recorder *Recorder, nodes ...string) {
	for last := getTime(); syncutil.Sleep(ctx, stallPeriod); {
		now := getTime()
		if now-last > stallThreshold {
			recorder.recordFault(Fault{Kind: faultMachineStall, Nodes: nodes, Start: last, End: now})
		}
		last = now
	}
}
