// Package seqset provides immutable sets of sequence numbers, stored as runs.
//
// The files of a volume are numbered consecutively, so what a holder has or lacks is usually one run or none.
package seqset

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
)

// Set is a set of numbers below MaxValue. Its bytes are also its disk and wire form: for each run, in ascending
// order, the distance from the previous run's end and the run's length, as unsigned varints.
// The zero value is empty, and equal sets compare equal.
type Set string

// MaxValue bounds the members of a set.
const MaxValue = math.MaxInt64

// Parse validates the encoded form of a set.
func Parse(data []byte) (Set, error) {
	var result builder
	for offset := 0; offset < len(data); {
		gap, gapSize := binary.Uvarint(data[offset:])
		length, lengthSize := binary.Uvarint(data[offset+max(gapSize, 0):])
		if gapSize <= 0 || lengthSize <= 0 || length == 0 || gap > MaxValue-result.end || length > MaxValue-result.end-gap {
			return "", fmt.Errorf("sequence set has an invalid run at byte %d", offset)
		}
		result.add(result.end+gap, result.end+gap+length)
		offset += gapSize + lengthSize
	}
	return result.build(), nil
}

// Of returns the set of the given values.
func Of(values ...uint64) Set {
	if !slices.IsSorted(values) {
		values = slices.Sorted(slices.Values(values))
	}
	var result builder
	for _, value := range values {
		result.add(value, value+1)
	}
	return result.build()
}

// Range returns the set of the values from start up to, but excluding, end.
func Range(start, end uint64) Set {
	var result builder
	result.add(start, end)
	return result.build()
}

// IsEmpty reports whether the set has no member.
func (s Set) IsEmpty() bool { return s == "" }

// Contains reports whether value is a member.
func (s Set) Contains(value uint64) bool {
	for run := (cursor{rest: s}); run.advance() && run.start <= value; {
		if value < run.end {
			return true
		}
	}
	return false
}

// GetMinimum returns the lowest member, or 0 if the set is empty.
func (s Set) GetMinimum() uint64 {
	for value := range s.All() {
		return value
	}
	return 0
}

// Count returns the number of members.
func (s Set) Count() (count int64) {
	for run := (cursor{rest: s}); run.advance(); {
		count += int64(run.end - run.start)
	}
	return count
}

// All yields the members in ascending order.
func (s Set) All() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for run := (cursor{rest: s}); run.advance(); {
			for value := run.start; value < run.end; value++ {
				if !yield(value) {
					return
				}
			}
		}
	}
}

// Union returns the members of either set.
func (s Set) Union(other Set) Set {
	if s == "" || other == "" {
		return s + other
	}
	return combine(s, other, func(inLeft, inRight bool) bool { return inLeft || inRight })
}

// Intersect returns the members of both sets.
func (s Set) Intersect(other Set) Set {
	if s == "" || other == "" {
		return ""
	}
	return combine(s, other, func(inLeft, inRight bool) bool { return inLeft && inRight })
}

// Subtract returns the members of s that are not in other.
func (s Set) Subtract(other Set) Set {
	if s == "" || other == "" {
		return s
	}
	return combine(s, other, func(inLeft, inRight bool) bool { return inLeft && !inRight })
}

func combine(leftSet, rightSet Set, keep func(inLeft, inRight bool) bool) Set {
	var result builder
	left, right := cursor{rest: leftSet}, cursor{rest: rightSet}
	for position := uint64(0); position < MaxValue; {
		inLeft, leftBoundary := left.seek(position)
		inRight, rightBoundary := right.seek(position)
		boundary := min(leftBoundary, rightBoundary)
		if keep(inLeft, inRight) {
			result.add(position, boundary)
		}
		position = boundary
	}
	return result.build()
}

// cursor decodes a set one run at a time.
type cursor struct {
	rest       Set
	start, end uint64
}

func (c *cursor) advance() bool {
	if c.rest == "" {
		return false
	}
	c.start = c.end + c.readUvarint()
	c.end = c.start + c.readUvarint()
	return true
}

func (c *cursor) readUvarint() uint64 {
	value, size := binary.Uvarint([]byte(c.rest[:min(len(c.rest), binary.MaxVarintLen64)]))
	c.rest = c.rest[size:]
	return value
}

// seek reports whether position is a member, and the next position at which that changes.
func (c *cursor) seek(position uint64) (isMember bool, boundary uint64) {
	for c.end <= position {
		if !c.advance() {
			return false, MaxValue
		}
	}
	if position < c.start {
		return false, c.start
	}
	return true, c.end
}

// builder encodes runs that arrive in ascending order, and merges those that touch.
type builder struct {
	data                   []byte
	encodedEnd, start, end uint64
}

func (b *builder) add(start, end uint64) {
	if start >= end {
		return
	}
	if start > b.end {
		b.flush()
		b.start = start
	}
	b.end = max(b.end, end)
}

func (b *builder) flush() {
	if b.start < b.end {
		b.data = binary.AppendUvarint(binary.AppendUvarint(b.data, b.start-b.encodedEnd), b.end-b.start)
		b.encodedEnd = b.end
	}
}

func (b *builder) build() Set {
	b.flush()
	return Set(b.data)
}
