package gatewayd

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// Catalog version 3 wrote positionsFileName, with the layout in ../README.md.
	positionsFileName   = "positions"
	positionMagic       = "HFP\x01"
	positionRecordBytes = 64

	// Earlier releases check no version in a gateway's data directory. They take downgradeMarkerName for a spooled body,
	// fail to remove it, and exit with an error that has this name.
	downgradeMarkerName = "spool-requires-a-later-holdfast-release"
)

// preventDowngrade keeps an earlier release from starting, which would ignore the log store and serve from outdated files.
func preventDowngrade(spoolDirectory string) error {
	return fsutil.CreateDirectory(filepath.Join(spoolDirectory, downgradeMarkerName, "keep"))
}

func (d *daemon) readStoredPosition(_ context.Context, request *wire.ShardRequest) (*wire.HistoryPosition, error) {
	data, err := os.ReadFile(filepath.Join(d.config.DataDirectory, positionsFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return decodePosition(data, request.Shard), nil
}

// decodePosition returns an empty position for a record that is absent or damaged.
func decodePosition(data []byte, shard uint32) *wire.HistoryPosition {
	if uint64(shard) >= uint64(len(data)/positionRecordBytes) {
		return &wire.HistoryPosition{}
	}
	record := data[int(shard)*positionRecordBytes:][:positionRecordBytes]
	fields, checksum := record[:positionRecordBytes-crc32.Size], record[positionRecordBytes-crc32.Size:]
	if !bytes.HasPrefix(fields, []byte(positionMagic)) || crc32.ChecksumIEEE(fields) != binary.BigEndian.Uint32(checksum) {
		return &wire.HistoryPosition{}
	}
	return &wire.HistoryPosition{
		Epoch: binary.BigEndian.Uint32(fields[4:]), TermId: binary.BigEndian.Uint64(fields[8:]), ChangeCount: binary.BigEndian.Uint64(fields[16:]),
		GenerationBase: binary.BigEndian.Uint64(fields[24:]), PlacementBase: binary.BigEndian.Uint32(fields[32:]),
	}
}
