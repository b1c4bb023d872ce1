package peer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The file of positions has one record for each Raft group, at record_index times positionRecordBytes: a length in one
// byte, and a position that only the coordinators can verify. It is not synced, because several peers have each position.
const (
	positionsFileName   = "holdfast-positions"
	positionRecordBytes = 128
)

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
	if err := checkPeerPosition(request); err != nil {
		return nil, err
	}
	// Without its settings, the directory is the mount point of a drive that is away.
	if _, err := os.Stat(filepath.Join(d.directory, settingsFileName)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(d.directory, positionsFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteAt(append([]byte{byte(len(request.Sealed))}, request.Sealed...), int64(request.RecordIndex)*positionRecordBytes)
	return nil, errors.Join(err, file.Close())
}
