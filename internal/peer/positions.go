package peer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The file of positions has one record for each Raft group, at record_index times positionRecordBytes: a length in one
// byte, and a position that only the coordinators can verify. It is not synced, because several peers have each position.
const (
	positionsFileName   = "holdfast-positions"
	positionRecordBytes = 128
	// maxUnsavedTime is how long an idle peer keeps positions only in memory. The root group's changes every few seconds,
	// which would keep the disk from spinning down.
	maxUnsavedTime = 12 * time.Hour
)

// positionBuffer has the positions that the file lacks, by record index.
type positionBuffer struct {
	mutex    sync.Mutex
	unsaved  map[uint32][]byte
	saveTime time.Time
}

func checkPeerPosition(request *wire.PeerPosition) error {
	if request.RecordIndex >= wire.MaxShardCount || len(request.Sealed) >= positionRecordBytes {
		return link.Errorf(link.CodeInvalid, "record_index is %d and sealed has %d bytes; expected less than %d and %d",
			request.RecordIndex, len(request.Sealed), wire.MaxShardCount, positionRecordBytes)
	}
	return nil
}

func (d *daemon) handleReadPosition(_ context.Context, request *wire.PeerPosition) (*wire.PeerPosition, error) {
	if err := checkPeerPosition(request); err != nil {
		return nil, err
	}
	d.positions.mutex.Lock()
	defer d.positions.mutex.Unlock()
	if sealed, isUnsaved := d.positions.unsaved[request.RecordIndex]; isUnsaved {
		return &wire.PeerPosition{Sealed: sealed}, nil
	}
	file, err := os.Open(filepath.Join(d.directory, positionsFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return &wire.PeerPosition{}, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	record := make([]byte, positionRecordBytes)
	if _, err := file.ReadAt(record, int64(request.RecordIndex)*positionRecordBytes); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return &wire.PeerPosition{Sealed: record[1:][:min(record[0], positionRecordBytes-1)]}, nil
}

func (d *daemon) handleStorePosition(_ context.Context, request *wire.PeerPosition) (*wire.Empty, error) {
	d.positions.mutex.Lock()
	isDeferred, err := d.bufferPosition(request)
	if d.positions.mutex.Unlock(); isDeferred || err != nil {
		return nil, err
	}
	return nil, d.savePositions()
}

// handleIdleStorePosition spares an idle peer a new goroutine every few seconds.
func (d *daemon) handleIdleStorePosition(request *wire.PeerPosition) (*wire.Empty, []byte, error) {
	if !d.positions.mutex.TryLock() {
		return nil, nil, link.ErrWouldBlock
	}
	defer d.positions.mutex.Unlock()
	if isDeferred, err := d.bufferPosition(request); isDeferred || err != nil {
		return nil, nil, err
	}
	return nil, nil, link.ErrWouldBlock
}

// bufferPosition reports whether the position may stay only in memory. It requires d.positions.mutex.
func (d *daemon) bufferPosition(request *wire.PeerPosition) (isDeferred bool, err error) {
	if err := checkPeerPosition(request); err != nil {
		return false, err
	}
	if d.positions.unsaved == nil {
		d.positions.unsaved = map[uint32][]byte{}
	}
	d.positions.unsaved[request.RecordIndex] = request.Sealed
	return d.store.IsIdle() && time.Since(d.positions.saveTime) < maxUnsavedTime, nil
}

func (d *daemon) savePositions() error {
	d.positions.mutex.Lock()
	defer d.positions.mutex.Unlock()
	if len(d.positions.unsaved) == 0 {
		return nil
	}
	file, err := d.openStateFile(positionsFileName)
	if err != nil {
		return err
	}
	for recordIndex, sealed := range d.positions.unsaved {
		_, writeErr := file.WriteAt(append([]byte{byte(len(sealed))}, sealed...), int64(recordIndex)*positionRecordBytes)
		err = cmp.Or(err, writeErr)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		d.positions.unsaved, d.positions.saveTime = nil, time.Now()
	}
	return err
}
