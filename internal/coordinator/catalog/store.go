// Package catalog holds the replicated state machines: Root for the directory and uptime history, and Shard for files
// and volumes.
//
// Commands are deterministic and read no clock. A Shard enforces these invariants whatever its leader proposes:
//
//   - Content belongs to one volume for as long as a counted holder may have a copy of it.
//   - No holder gets a slot for a write to a file that has the copy limit of slots; see slots.go.
//   - A file is committed only with three distinct active holders that have synced it.
//   - A live copy is ordered removed only while another active holder has one. A dead generation is never live again.
//   - A copy that was ordered removed does not count again before the peer has confirmed the order.
//
// Load, Apply and Publish run on one goroutine. Every other method is safe for concurrent use, and the values that
// they return are immutable.
package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
)

// FormatVersion is the version of the records and commands that this package writes.
const FormatVersion = 1

// The first byte of a key names its table. Integers in keys are big-endian.
const (
	prefixMeta      = 'm' // -> ShardMeta or RootMeta
	prefixFile      = 'f' // file ID -> FileRecord
	prefixVolume    = 'v' // volume ID -> VolumeRecord
	prefixManifest  = 'g' // volume ID, generation -> wire.FileEntry; kept until PurgeRecords
	prefixReference = 'r' // file ID, reference -> empty
	prefixDelete    = 'd' // delete count -> wire.LocatedFile; the latest deleteLogLength
	prefixPurged    = 'u' // -> seqset.Set of the IDs of purged volumes
	prefixDirectory = 'c' // -> wire.Directory
	prefixOperation = 'o' // operation ID -> empty; the updates that changed the directory
	prefixPeer      = 'p' // peer ID -> wire.PeerSpec
	prefixHistory   = 'h' // policy time in ms, observation count -> wire.Observation
)

func makeKey(prefix byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(numbers)), prefix)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// readRecord decodes the value of key into record, and reports whether the key exists.
func readRecord(reader pebble.Reader, key []byte, record proto.Message) (bool, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err == nil {
		err = errors.Join(proto.Unmarshal(value, record), closer.Close())
	}
	if err != nil {
		return false, fmt.Errorf("read catalog key %x: %w", key, err)
	}
	return true, nil
}

// scanRecords decodes and visits every record of a table, in key order.
func scanRecords[Record any, Pointer interface {
	*Record
	proto.Message
}](reader pebble.Reader, prefix byte, visit func(key []byte, record Pointer) error,
) error {
	iterator, err := pebbleutil.NewIterator(reader, &pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		record := Pointer(new(Record))
		if err = proto.Unmarshal(iterator.Value(), record); err == nil {
			err = visit(iterator.Key(), record)
		}
	}
	if err = errors.Join(err, iterator.Close()); err != nil {
		return fmt.Errorf("scan catalog table %q: %w", prefix, err)
	}
	return nil
}

func checkFormatVersion(version uint32) error {
	if version != FormatVersion {
		return fmt.Errorf("catalog format version is %d; this program reads version %d", version, FormatVersion)
	}
	return nil
}

// transaction is one command's access to the batch. It keeps the first storage error, which stops the replica.
type transaction struct {
	batch readWriter
	err   error
}

func (t *transaction) fail(err error) {
	if t.err == nil {
		t.err = err
	}
}

func (t *transaction) read(key []byte, record proto.Message) bool {
	found, err := readRecord(t.batch, key, record)
	t.fail(err)
	return found
}

func (t *transaction) write(key []byte, record proto.Message) {
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	t.fail(err)
	t.fail(t.batch.Set(key, value, nil))
}

func (t *transaction) remove(key []byte) { t.fail(t.batch.Delete(key, nil)) }
