package clusterclient

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The file of positions has one record for each shard, at the shard's index times positionRecordBytes: positionMagic,
// the fields of wire.HistoryPosition, zeros, and the CRC-32 of those. Integers are big-endian. A record is overwritten
// in place, and crosses no sector boundary.
const (
	positionMagic       = "HFP\x01"
	positionRecordBytes = 64
	// positionWriteTimeout is the time after which a stalled disk no longer delays acknowledgements.
	positionWriteTimeout = time.Second
	// positionSyncInterval is the least time between two syncs, and between a failed write and its retry.
	positionSyncInterval = 100 * time.Millisecond
)

// PositionStore keeps the latest known position of each shard across restarts, which makes a gateway a witness of the
// catalog's history. A position is in the file before a change is acknowledged, and is synced right afterwards.
type PositionStore struct {
	file          *os.File
	logger        *slog.Logger
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
	writeRequests chan struct{}
	syncRequests  chan struct{}
	isStalled     atomic.Bool

	mutex     sync.Mutex
	positions map[uint32]*wire.HistoryPosition
	unwritten map[uint32]*wire.HistoryPosition
	// lastWrite and nextWrite are closed at the end of the latest write, and of the one that will take unwritten.
	lastWrite, nextWrite chan struct{}
}

// OpenPositionStore reads or creates the file at path. A damaged record counts as absent. The caller must call Close.
func OpenPositionStore(path string, logger *slog.Logger) (*PositionStore, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the shards' positions: %w", err)
	}
	data, err := io.ReadAll(io.LimitReader(file, wire.MaxShardCount*positionRecordBytes))
	if err = errors.Join(err, fsutil.SyncDirectory(filepath.Dir(path))); err != nil {
		return nil, errors.Join(fmt.Errorf("read the shards' positions: %w", err), file.Close())
	}
	s := &PositionStore{
		file: file, logger: logger, writeRequests: make(chan struct{}, 1), syncRequests: make(chan struct{}, 1),
		positions: decodePositions(data), unwritten: map[uint32]*wire.HistoryPosition{},
		lastWrite: make(chan struct{}), nextWrite: make(chan struct{}),
	}
	close(s.lastWrite)
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	s.goroutines.Go(func() { s.runOnRequest(ctx, s.writeRequests, 0, s.writePositions) })
	s.goroutines.Go(func() { s.runOnRequest(ctx, s.syncRequests, positionSyncInterval, file.Sync) })
	return s, nil
}

// Close syncs and closes the file.
func (s *PositionStore) Close() error {
	s.cancel()
	s.goroutines.Wait()
	return errors.Join(s.writePositions(), s.file.Sync(), s.file.Close())
}

func encodePosition(position *wire.HistoryPosition) []byte {
	record := binary.BigEndian.AppendUint32([]byte(positionMagic), position.Epoch)
	for _, number := range []uint64{position.TermId, position.ChangeCount, position.GenerationBase} {
		record = binary.BigEndian.AppendUint64(record, number)
	}
	record = binary.BigEndian.AppendUint32(record, position.PlacementBase)
	record = append(record, make([]byte, positionRecordBytes-crc32.Size-len(record))...)
	return binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record))
}

func decodePositions(data []byte) map[uint32]*wire.HistoryPosition {
	positions := map[uint32]*wire.HistoryPosition{}
	for shard, record := range slices.Collect(slices.Chunk(data[:len(data)-len(data)%positionRecordBytes], positionRecordBytes)) {
		position := &wire.HistoryPosition{
			Epoch: binary.BigEndian.Uint32(record[4:]), TermId: binary.BigEndian.Uint64(record[8:]), ChangeCount: binary.BigEndian.Uint64(record[16:]),
			GenerationBase: binary.BigEndian.Uint64(record[24:]), PlacementBase: binary.BigEndian.Uint32(record[32:]),
		}
		if bytes.Equal(encodePosition(position), record) {
			positions[uint32(shard)] = position
		}
	}
	return positions
}

// runOnRequest calls operation after each request, at most once in interval, and repeats it after a failure.
func (s *PositionStore) runOnRequest(ctx context.Context, requests chan struct{}, interval time.Duration, operation func() error) {
	for hasFailed := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-requests:
		}
		err, delay := operation(), interval
		if err != nil {
			if !hasFailed {
				s.logger.Error("the shards' positions were not stored; after a restart, this gateway may miss a rollback", "error", err)
			}
			syncutil.Notify(requests)
			delay = positionSyncInterval
		}
		if hasFailed = err != nil; delay > 0 {
			syncutil.Sleep(ctx, delay)
		}
	}
}

func (s *PositionStore) writePositions() (err error) {
	s.mutex.Lock()
	positions, done := s.unwritten, s.nextWrite
	s.unwritten, s.lastWrite, s.nextWrite = map[uint32]*wire.HistoryPosition{}, done, make(chan struct{})
	s.mutex.Unlock()
	defer close(done)
	for shard, position := range positions {
		if _, writeErr := s.file.WriteAt(encodePosition(position), int64(shard)*positionRecordBytes); writeErr != nil {
			err = writeErr
			s.mutex.Lock()
			s.unwritten[shard] = s.positions[shard]
			s.mutex.Unlock()
		}
	}
	s.isStalled.Store(err != nil)
	syncutil.Notify(s.syncRequests)
	return err
}

// getPosition returns nil if no position of shard is known.
func (s *PositionStore) getPosition(shard uint32) *wire.HistoryPosition {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.positions[shard]
}

// recordPosition takes the position with which a leader answered a request that reported sent. The leader has compared
// sent with its history, so received replaces that term even with a lower count. A delayed response changes nothing.
func (s *PositionStore) recordPosition(shard uint32, sent, received *wire.HistoryPosition) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.positions[shard]
	isNextTerm := current.GetTermId() == sent.GetTermId() && current.GetTermId() != received.TermId
	if isNextTerm || received.Epoch == current.GetEpoch() && received.ChangeCount > current.GetChangeCount() {
		s.positions[shard], s.unwritten[shard] = received, received
		syncutil.Notify(s.writeRequests)
	}
}

// waitForWrite returns once the recorded positions are in the file, unless the disk is stalled or failing.
func (s *PositionStore) waitForWrite() {
	s.mutex.Lock()
	done := s.lastWrite
	if len(s.unwritten) > 0 {
		done = s.nextWrite
	}
	s.mutex.Unlock()
	if s.isStalled.Load() {
		return
	}
	select {
	case <-done:
	case <-time.After(positionWriteTimeout):
		s.isStalled.Store(true)
	}
}
