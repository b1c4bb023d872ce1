package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// formatVersion covers the database and the snapshot files that it names.
const formatVersion = 1

// The first byte of a key. Numbers are big-endian.
const (
	versionPrefix = 0x01 // formatVersion
	statePrefix   = 0x02 // then the group ID: a logstorepb.State
	entryPrefix   = 0x03 // then the group ID and the index: the entry's hash, then a logstorepb.Entry
)

// A snapshot file is a series of chunks. Each has a header with its length and its checksum, in four bytes each.
const chunkHeaderBytes = 8

var (
	errUnknownFormat = errors.New("unknown format version")
	// errDamaged marks damage to one snapshot or entry.
	errDamaged    = &link.Error{Code: link.CodeCorrupt, Message: "the log store is damaged"}
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

func makeStateKey(groupID uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{statePrefix}, groupID)
}

func makeEntryKey(groupID uint32, index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(append(make([]byte, 0, 13), entryPrefix), groupID), index)
}

// decodeState checks what the rules assume of a filled store.
func decodeState(value []byte) (*logstorepb.State, error) {
	state := &logstorepb.State{}
	if err := proto.Unmarshal(value, state); err != nil {
		return nil, fmt.Errorf("%w: decoding a group's state: %s", pebble.ErrCorruption, err.Error())
	}
	lacksPosition := func(snapshot *logstorepb.Snapshot) bool { return snapshot.Position == nil }
	if logstore.IsFilled(state) && (state.Last == nil || state.Applied == nil || len(state.Configurations) == 0 || slices.ContainsFunc(state.Snapshots, lacksPosition)) {
		return nil, fmt.Errorf("%w: a group's state lacks a position or a configuration", pebble.ErrCorruption)
	}
	return state, nil
}

func encodeEntry(stored logstore.StoredEntry) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(slices.Clip(stored.Position.Hash), stored.Entry)
}

func decodeEntry(index uint64, value []byte) (logstore.StoredEntry, error) {
	entry := &logstorepb.Entry{}
	if len(value) < logstore.HashSize || proto.Unmarshal(value[logstore.HashSize:], entry) != nil || entry.Index != index {
		return logstore.StoredEntry{}, fmt.Errorf("%w: entry %d is missing or malformed", errDamaged, index)
	}
	return logstore.StoredEntry{Entry: entry, Position: &logstorepb.Position{Term: entry.Term, Index: index, Hash: slices.Clone(value[:logstore.HashSize])}}, nil
}

func readEntry(reader pebble.Reader, groupID uint32, index uint64) (logstore.StoredEntry, error) {
	value, err := readValue(reader, makeEntryKey(groupID, index))
	if err != nil {
		return logstore.StoredEntry{}, err
	}
	return decodeEntry(index, value)
}

// makeChunkHeader checksums the file's ID and the offset too, so that a chunk is valid only where it was written.
func makeChunkHeader(fileID, offset uint64, chunk []byte) []byte {
	checksum := crc32.Checksum(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, fileID), offset), checksumTable)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(chunk))), crc32.Update(checksum, checksumTable, chunk))
}

// readChunk returns the chunk at offset in the file of snapshot, and the next offset.
func readChunk(file io.ReaderAt, snapshot *logstorepb.Snapshot, offset uint64) (chunk []byte, nextOffset uint64, err error) {
	reader, header := io.NewSectionReader(file, int64(offset), int64(snapshot.SizeBytes-offset)), make([]byte, chunkHeaderBytes)
	if _, err = io.ReadFull(reader, header); err == nil {
		chunk = make([]byte, min(int64(binary.BigEndian.Uint32(header)), link.MaxMessageSize, reader.Size()))
		_, err = io.ReadFull(reader, chunk)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || err == nil && !slices.Equal(header, makeChunkHeader(snapshot.FileId, offset, chunk)) {
		err = fmt.Errorf("%w: the snapshot at index %d has no valid chunk at offset %d", errDamaged, snapshot.Position.GetIndex(), offset)
	}
	return chunk, offset + chunkHeaderBytes + uint64(len(chunk)), err
}
