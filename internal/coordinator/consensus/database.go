package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

const (
	// formatVersion is the version of entry data, snapshot chunks and tombstones.
	formatVersion = 1
	// databaseVersion is that of the database's keys. An earlier release's database keeps versionWithoutBallots until its
	// first ballot, after which that release refuses it.
	databaseVersion       = 2
	versionWithoutBallots = 1
)

// The first byte of each key in a replica's database.
const (
	versionPrefix    = 0x01 // databaseVersion, one byte
	hardStatePrefix  = 0x02 // raftpb.HardState
	appliedPrefix    = 0x03 // consensuspb.AppliedState
	compactedPrefix  = 0x04 // logstorepb.Position of the entry before the log's first
	logPrefix        = 0x05 // followed by the big-endian index: raftpb.Entry
	haltPrefix       = 0x07 // the reason for which the group halted; 0x06 is no longer used
	firstStatePrefix = 0x10 // this and above belong to the state machine
)

const (
	bloomBitsPerKey   = 10
	indexBlockBytes   = 32 << 10
	maxCompactionJobs = 3
)

// seedEntry is the entry that the seed stands for. No log contains it, so an empty replica always needs a snapshot.
var seedEntry = entryID{Term: 1, Index: 1}

type entryID = recovery.EntryID

func makeLogKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), logPrefix), index)
}

func (h *Host) newDatabaseOptions(groupID uint32) *pebble.Options {
	options := newDatabaseOptions(h.config.filesystem, h.cache.memTableBytes, h.config.Logger.With("group", groupID))
	options.Cache, options.Experimental.CompactionScheduler = h.cache.Cache, pebbleutil.NewCompactionScheduler()
	return options
}

func newDatabaseOptions(filesystem vfs.FS, memTableBytes int64, logger *slog.Logger) *pebble.Options {
	options := &pebble.Options{
		FS:                          pebbleutil.WrapFilesystem(filesystem),
		Logger:                      pebbleLogger{libraryLogger{logger.With("library", "pebble")}},
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		MemTableSize:                uint64(memTableBytes),
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (int, int) { return 1, maxCompactionJobs },
	}
	// A snapshot must be in the manifest, not only in the write-ahead log, when its installation returns.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
		options.Levels[level].IndexBlockSize = indexBlockBytes
	}
	// Get reads no filter of the last level.
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	options.EnsureDefaults()
	return options
}

// database is a replica's open database.
type database struct {
	*pebble.DB
	monitor *storageMonitor
}

// openDatabase opens or creates a replica's database and checks its format version.
func (h *Host) openDatabase(groupID uint32, suffix string) (*database, error) {
	path := h.getPath(groupID, suffix)
	if err := h.checkManifestMarker(path); err != nil {
		return nil, fmt.Errorf("opening database %s: %w", path, err)
	}
	options, monitor := h.newDatabaseOptions(groupID), &storageMonitor{ctx: h.ctx, logger: h.config.Logger.With("group", groupID)}
	monitor.observe(options)
	h.cache.extend(groupID)
	db, err := pebble.Open(path, options)
	if err != nil {
		return nil, fmt.Errorf("opening database %s: %w", path, err)
	}
	version, err := readValue(db, versionPrefix)
	if err == nil && version == nil {
		err = db.Set([]byte{versionPrefix}, []byte{databaseVersion}, pebble.Sync)
	} else if err == nil && !bytes.Equal(version, []byte{databaseVersion}) && !bytes.Equal(version, []byte{versionWithoutBallots}) {
		err = fmt.Errorf("format version is %v; this build supports %d and %d", version, versionWithoutBallots, databaseVersion)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening database %s: %w", path, err), db.Close())
	}
	monitor.isOpen.Store(true)
	return &database{db, monitor}, nil
}

// readValue returns a copy of the value of a one-byte key, or nil if the key is absent.
func readValue(reader pebble.Reader, prefix byte) ([]byte, error) {
	value, closer, err := reader.Get([]byte{prefix})
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

// readMessage decodes the value of a one-byte key. An absent key yields an empty message.
func readMessage(reader pebble.Reader, prefix byte, message proto.Message) error {
	value, err := readValue(reader, prefix)
	if err == nil {
		err = proto.Unmarshal(value, message)
	}
	if err != nil {
		return fmt.Errorf("reading key %#02x: %w", prefix, err)
	}
	return nil
}

func readAppliedState(reader pebble.Reader) (*consensuspb.AppliedState, error) {
	state := &consensuspb.AppliedState{}
	return state, readMessage(reader, appliedPrefix, state)
}

func writeMessage(batch *pebble.Batch, key []byte, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return batch.Set(key, value, nil)
}

// writeBaseKeys calls set, in key order, with the keys of a replica that has state and an empty log.
func writeBaseKeys(set func(key, value []byte) error, hardState *raftpb.HardState, state *consensuspb.AppliedState) error {
	if err := set([]byte{versionPrefix}, []byte{databaseVersion}); err != nil {
		return err
	}
	for _, record := range []struct {
		prefix  byte
		message proto.Message
	}{{hardStatePrefix, hardState}, {appliedPrefix, state}, {compactedPrefix, state.Entry}} {
		value, err := proto.Marshal(record.message)
		if err != nil {
			return err
		}
		if err := set([]byte{record.prefix}, value); err != nil {
			return err
		}
	}
	return nil
}

func writeSeed(db *pebble.DB, entry entryID, membership *logstorepb.Configuration, seed func(*pebble.Batch) error) error {
	batch := db.NewIndexedBatch()
	defer batch.Close()
	if seed != nil {
		if err := seed(batch); err != nil {
			return err
		}
	}
	hardState := &raftpb.HardState{Term: new(entry.Term), Commit: new(entry.Index)}
	state := &consensuspb.AppliedState{Entry: entry.Encode(), Membership: membership, BallotStarts: recordBallot(nil, entry)}
	state.Entry.Hash = make([]byte, logstore.HashSize)
	if err := writeBaseKeys(func(key, value []byte) error { return batch.Set(key, value, nil) }, hardState, state); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

// cutField splits off the first field that protowire.AppendBytes wrote: a varint length, then that many bytes.
func cutField(buffer []byte) (field, rest []byte, err error) {
	field, length := protowire.ConsumeBytes(buffer)
	if length < 0 {
		return nil, nil, fmt.Errorf("invalid field in a buffer of %d bytes: %v", len(buffer), protowire.ParseError(length))
	}
	return slices.Clip(field), buffer[length:], nil
}
