// Package changeset passes changes from producers that must not block to one consumer.
//
// A later value for a key replaces an earlier one, so memory is bounded by the number of keys.
package changeset

import (
	"sync"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// Set holds the latest unconsumed value of each key.
type Set[Key comparable, Value any] struct {
	mutex  sync.Mutex
	values map[Key]Value
	ready  chan struct{}
}

// New returns an empty set.
func New[Key comparable, Value any]() *Set[Key, Value] {
	return &Set[Key, Value]{ready: make(chan struct{}, 1)}
}

// Put records a change.
func (s *Set[Key, Value]) Put(key Key, value Value) {
	s.mutex.Lock()
	if s.values == nil {
		s.values = map[Key]Value{}
	}
	s.values[key] = value
	s.mutex.Unlock()
	syncutil.Notify(s.ready)
}

// Ready receives a value after Put.
func (s *Set[Key, Value]) Ready() <-chan struct{} { return s.ready }

// Take removes and returns the changes.
func (s *Set[Key, Value]) Take() map[Key]Value {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	values := s.values
	s.values = nil
	return values
}
