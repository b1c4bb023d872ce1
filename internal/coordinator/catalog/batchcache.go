package catalog

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// readWriter is what a command needs of its batch.
type readWriter interface {
	pebble.Reader
	Set(key, value []byte, options *pebble.WriteOptions) error
	Delete(key []byte, options *pebble.WriteOptions) error
	DeleteRange(start, end []byte, options *pebble.WriteOptions) error
}

// cachedBatch answers repeated reads of a key from memory. Each change of a name reads the same few records of its shard and
// bucket, and each read of the database searches every memtable. All writes to the batch must go through it.
type cachedBatch struct {
	*pebble.Batch
	// values has the current value of each key that was read, and nil for an absent one.
	values map[string][]byte
}

func newCachedBatch(batch *pebble.Batch) *cachedBatch {
	return &cachedBatch{batch, map[string][]byte{}}
}

var noCloser = io.NopCloser(nil)

// Get implements pebble.Reader.
func (b *cachedBatch) Get(key []byte) ([]byte, io.Closer, error) {
	value, isCached := b.values[string(key)]
	if !isCached {
		stored, closer, err := b.Batch.Get(key)
		if err == nil {
			value = append([]byte{}, stored...)
			err = closer.Close()
		}
		if err != nil && !errors.Is(err, pebble.ErrNotFound) {
			return nil, nil, err
		}
		b.values[string(key)] = value
	}
	if value == nil {
		return nil, nil, pebble.ErrNotFound
	}
	return value, noCloser, nil
}

// Set implements readWriter.
func (b *cachedBatch) Set(key, value []byte, options *pebble.WriteOptions) error {
	if _, isCached := b.values[string(key)]; isCached {
		b.values[string(key)] = append([]byte{}, value...)
	}
	return b.Batch.Set(key, value, options)
}

// Delete implements readWriter.
func (b *cachedBatch) Delete(key []byte, options *pebble.WriteOptions) error {
	delete(b.values, string(key))
	return b.Batch.Delete(key, options)
}

// DeleteRange implements readWriter.
func (b *cachedBatch) DeleteRange(start, end []byte, options *pebble.WriteOptions) error {
	clear(b.values)
	return b.Batch.DeleteRange(start, end, options)
}
