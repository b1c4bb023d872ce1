package pebbleutil

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"
)

// Iterator is a pebble.Iterator that keeps its first error: it is then never valid again, and Close returns that error.
// Pebble's own forgets an error at the next seek, so a scan that seeks twice would take a damaged block for the end of a range.
type Iterator struct {
	inner *pebble.Iterator
	err   error
	// yield, if not nil, is called after every yieldInterval moves.
	yield     func()
	moveCount int
}

const yieldInterval = 32

// YieldingReader is a reader whose iterators call Yield every few moves, so that a long scan can pause.
type YieldingReader struct {
	pebble.Reader
	Yield func()
}

// NewIterator replaces reader.NewIter, which the linter forbids elsewhere.
func NewIterator(reader pebble.Reader, options *pebble.IterOptions) (*Iterator, error) {
	iterator, err := wrapIterator(reader.NewIter(options)) //nolint:forbidigo // This is the one permitted call.
	if yielding, ok := reader.(YieldingReader); ok && err == nil {
		iterator.yield = yielding.Yield
	}
	return iterator, err
}

func wrapIterator(inner *pebble.Iterator, err error) (*Iterator, error) {
	if err != nil {
		return nil, err
	}
	return &Iterator{inner: inner}, nil
}

// Clone returns an iterator over the same state of the database, with other options.
func (i *Iterator) Clone(options *pebble.IterOptions) (*Iterator, error) {
	return wrapIterator(i.inner.Clone(pebble.CloneOptions{IterOptions: options}))
}

// Error returns the first error of any earlier call.
func (i *Iterator) Error() error {
	if i.err == nil {
		i.err = i.inner.Error()
	}
	return i.err
}

// First moves to the first key.
func (i *Iterator) First() bool { return i.Error() == nil && i.inner.First() }

// Last moves to the last key.
func (i *Iterator) Last() bool { return i.Error() == nil && i.inner.Last() }

// SeekGE moves to the first key that is at least key.
func (i *Iterator) SeekGE(key []byte) bool {
	i.countMove()
	return i.Error() == nil && i.inner.SeekGE(key)
}

// Next moves to the next key.
func (i *Iterator) Next() bool {
	i.countMove()
	return i.Error() == nil && i.inner.Next()
}

func (i *Iterator) countMove() {
	if i.moveCount++; i.yield != nil && i.moveCount%yieldInterval == 0 {
		i.yield()
	}
}

// Valid reports whether the iterator is at a key.
func (i *Iterator) Valid() bool { return i.err == nil && i.inner.Valid() }

// SetBounds replaces the bounds. A seek must follow.
func (i *Iterator) SetBounds(lower, upper []byte) {
	if i.Error() == nil {
		i.inner.SetBounds(lower, upper)
	}
}

// Key is valid until the next move.
func (i *Iterator) Key() []byte { return i.inner.Key() }

// Value is valid until the next move. If it cannot be read, the iterator has an error.
func (i *Iterator) Value() []byte { return i.inner.Value() }

// ValueAndErr is Value for a caller that uses the value before Close.
func (i *Iterator) ValueAndErr() ([]byte, error) { return i.inner.ValueAndErr() }

// Close returns the first error.
func (i *Iterator) Close() error { return cmp.Or(i.Error(), i.inner.Close()) }
